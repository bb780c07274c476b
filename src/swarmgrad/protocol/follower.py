"""The parts of `protocol.sync` in one peer. They keep its ledger and its model level with the others'."""

from collections.abc import Callable, Sequence
from functools import partial
from math import inf
from typing import Protocol

from msgspec.structs import asdict, replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.containment import own_state
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import SaveBase
from swarmgrad.protocol.network import Network
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.stragglers import Stragglers
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.sync.backfill import Backfill
from swarmgrad.protocol.sync.chain import Chain
from swarmgrad.protocol.sync.freshness import Freshness
from swarmgrad.protocol.sync.full_disk import FullDisk
from swarmgrad.protocol.sync.memory import Memory
from swarmgrad.protocol.sync.old_blocks import OldBlocks
from swarmgrad.protocol.sync.recovery import Recovery
from swarmgrad.protocol.sync.replica import Replica
from swarmgrad.protocol.sync.rivals import Rivals
from swarmgrad.protocol.sync.snapshots import Snapshots
from swarmgrad.protocol.sync.status_poll import StatusPoll
from swarmgrad.protocol.sync.sync import Sync
from swarmgrad.protocol.types import sync_messages as sync
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.net_messages import Give, Want
from swarmgrad.protocol.types.records import Record
from swarmgrad.protocol.types.run import PeerId

DOUBTS = 3
"""After so many failed tries, or ticks without one, I compute my model again from its checkpoint."""


class FollowerHost(Protocol):
    @property
    def takes_part(self) -> bool:
        """Whether I follow the rounds of my height, and so hear of its block without asking."""

    def round_status(self) -> sync.Status:
        """Where I stand within my height."""

    def on_status(self, peer: PeerId, said: sync.Status, *, repair: bool) -> None:
        """A member of my height has said where it stands. It may have asked me to `repair` its gaps."""

    @property
    def marks(self) -> dict[str, float]:
        """For the log: when I reached each phase of my height."""

    def on_view(self, block: Block | None) -> None:
        """My view has moved past this block, or has jumped to a snapshot."""

    def reconsider(self) -> None:
        """My disk, my model or my standing may now allow more."""


class Follower:
    def __init__(self, ctx: Core, network: Network, memory: Memory, host: FollowerHost) -> None:
        self._ctx, self._network, self._host = ctx, network, host
        fetcher, reconsider = network.fetcher, partial(ctx.attempt, host.reconsider)
        self.sync = Sync(
            ctx,
            network.router.relayed,
            self.status,
            lambda: self._snapshots.has_the_line or self.replica.holds_up_blocks,
        )
        self.poll = StatusPoll(ctx, network.router, self.status)
        self.greet: Callable[[list[PeerId]], None] = partial(self.sync.say, "hello")
        self.ask: Callable[[list[PeerId]], None] = partial(self.sync.say, "ask")
        self.recovery = Recovery(ctx, self.poll, self.greet, reconsider, memory)
        self._rivals = Rivals(ctx, network.router.relayed, lambda: self.recovery.done)
        self.freshness = freshness = Freshness(ctx, memory.age, memory.elapsed)
        self._snapshots: Snapshots = Snapshots(ctx, fetcher, self._jump, freshness, memory.spare_steps)
        self.replica: Replica = Replica(
            ctx,
            fetcher,
            AggregateStore(ctx, fetcher),
            [decode_block(commit.block) for commit in memory.tail],
            reconsider,
            lambda: self.is_abreast,
            self._snapshots.steps_at_once,
            Backfill(ctx, fetcher, network.searches[0]),
        )
        last = memory.tail[-1] if memory.tail else None
        self.chain = Chain(ctx, last, self._on_block, self._on_saved, memory.gaps, self.commit)
        self._supplied_at = inf
        self._excused = 0
        """The tries that failed before my model had reached their step."""
        self._contacts: dict[PeerId, sync.Status] = {}
        """The last word of the peers that I have dialled and my ledger does not list."""
        self.stragglers = Stragglers(ctx)
        self.full_disk = FullDisk(ctx, reconsider)
        self._old_blocks = OldBlocks(ctx, network.searches[1], self.replica.backfill.look_again)
        self._began_pruned = memory.pruned
        self.recovery.see(last)

    def start(self) -> None:
        self.chain.compare_with_invitation(self._host.reconsider)
        if self._began_pruned:
            self._old_blocks.begin()

    def on_full_disk(self) -> None:
        if not self.chain.mending:
            self.full_disk.on_failure(self.poll.unsaved)

    @property
    def is_abreast(self) -> bool:
        return self.sync.is_abreast(self._network.links.wanted)

    @property
    def complaint(self) -> str:
        ctx, anchor = self._ctx, self._ctx.options.anchor
        if self.full_disk.is_stuck:
            return "I cannot save anything. Make room on my disk"
        said = [self.poll.latest[peer] for peer in ctx.links if peer in self.poll.latest]
        said += self._contacts.values()
        if 2 * sum(status.revision > ctx.options.revision for status in said) > len(said):
            return "other peers say that the run has new rules: install the latest swarmgrad, and join again"
        is_short = self.recovery.barred and not (self.chain.anchored or self._snapshots.complaint)
        if anchor and is_short and ctx.links:
            return f"my invitation names block {anchor[0]:,}, and no peer has sent me the ledger that far"
        parts = self._snapshots, self.chain, self.recovery, self.replica
        return next((part.complaint for part in parts if part.complaint), "")

    def status(self) -> sync.Status:
        ctx, model = self._ctx, self.replica.model
        status = replace(
            self._host.round_status(),
            step_seconds=ctx.step_seconds,
            saved_height=self.sync.saved_height if ctx.held_after is None else ctx.held_after,
            model_step=model.step if model else 0,
            # No block takes a notice after the run's end, so two leavers would rely on each other's copy.
            held_step=0 if ctx.membership.for_good and ctx.has_ended else self.replica.held_step,
            revision=ctx.view.revision,
        )
        closed = self.recovery.closed_through
        return status if closed < 0 else sync.ClosedStatus(**asdict(status), closed_through=closed)

    def commit(self, commits: Sequence[Commit]) -> bool:
        """Returns whether my ledger has taken any of them."""
        with own_state():
            has_grown = self._ctx.life.takes_blocks and self.chain.extend(commits)
        if has_grown:
            self._sweep()
        return has_grown

    def _on_block(self, block: Block) -> dict[str, float]:
        marks = self._host.marks
        self._host.on_view(block)
        self.recovery.end()
        self.recovery.see(self.chain.last)
        self.replica.learn(block)
        self._review_supply()
        self._network.server.learn(block)
        return marks

    def _on_saved(self, view: View, commit: Commit) -> None:
        self.sync.saved(view.last_height, commit)
        self.full_disk.saved(view)
        self.replica.saved(view)
        self._ctx.attempt(self._host.reconsider)

    def _jump(self, base: SaveBase) -> None:
        if self._ctx.life.takes_blocks:
            with own_state():
                self.recovery.end()
                self.recovery.skip_to(base.view)
                self.replica.halt()
                blocks = [decode_block(commit.block) for commit in base.commits]
                self.chain.jump(base, partial(self.replica.begin_at, base.view, blocks))
                self._host.on_view(None)
            self._old_blocks.begin()
            self._sweep()

    def _sweep(self) -> None:
        self._ctx.forget_old()
        self._network.on_commit()

    def link_changed(self, peer: PeerId, *, incoming: bool = False) -> None:
        self._snapshots.link_changed(peer, incoming=incoming)
        if peer in self._ctx.links:
            self.greet([peer])
        else:
            self.sync.forget(peer)
            self._contacts.pop(peer, None)

    def on_message(self, sender: PeerId, message: Record, blob: Blob | None = None) -> None:
        ctx, network = self._ctx, self._network
        match message:
            case sync.Status():
                self._on_status(sender, message)
            case sync.Commits():
                if not (self._snapshots.takes(sender, message) or self._old_blocks.takes(sender, message)):
                    self._on_commits(sender, message)
            case sync.WantCommits(start) if ctx.serves(sender) and network.may_reply(sender):
                if start <= self.sync.saved_height and self._may_read(sender, start):
                    self.sync.send_commits(sender, start)
            case Want(name):
                self.stragglers.on_request(sender)
                self._rivals.skipped.on_request(sender, name)
            case Give() if blob:
                self._rivals.skipped.on_blob(sender, blob)
            case sync.Pruned():
                self._snapshots.on_pruned(sender, message)
                network.guests.on_welcome(sender)
            case sync.WantBase(trust) if ctx.serves(sender):
                self._snapshots.serve(sender, trust)
            case sync.Base():
                self._snapshots.on_base(sender, message)
            case sync.Compare() | sync.Rival():
                self._rivals.on_message(sender, message)

    def _on_commits(self, sender: PeerId, page: sync.Commits) -> None:
        height, took_part = self._ctx.view.height, self._host.takes_part
        if page.start > height or not self._ctx.life.takes_blocks:
            return
        self.sync.mender.offer(sender, page)
        if not (news := page.commits[height - page.start :]):
            return
        if self.commit(news):
            self.sync.answered(sender)
            self._network.guests.on_welcome(sender)
            if not took_part and not self.sync.is_ahead(sender):
                self.sync.say("follow", [sender])
        else:
            self._rivals.on_stray(sender, news[0])

    def _on_status(self, sender: PeerId, said: sync.Status) -> None:
        ctx, network, mine = self._ctx, self._network, self._ctx.view.height
        self.sync.hear(sender, said.height, chosen=sender in network.links.wanted)
        self._snapshots.hear(sender, said)
        if sender < 0 and sender in ctx.dialled:
            self._contacts[sender] = said
        self._rivals.on_status(sender, said, self.chain.last)
        if said.mode == "hello" and not said.model_step:
            network.server.lacks_model(sender)
        is_request = said.mode != "tell" and network.may_reply(sender)
        if is_request and (said.mode == "hello" or said.height > mine):
            self.sync.say("tell", [sender])
        may_read = ctx.serves(sender) or said.height <= ctx.view.membership.banned_at.get(sender, -1)
        wants_blocks = said.mode == "follow" or (said.mode == "ask" and said.height < mine)
        if (
            is_request
            and wants_blocks
            and may_read
            and (said.height + 1 >= mine or self._may_read(sender, said.height))
        ):
            self.sync.send_commits(sender, said.height)
            if said.height + sync.MAX_COMMITS < mine:
                self.stragglers.on_request(sender)
        self.learn(sender, said, repair=is_request and not wants_blocks and ctx.serves(sender))

    def learn(self, peer: PeerId, said: sync.Status, *, repair: bool = False) -> None:
        """A status counts only after its locks, since a fence relies on my having adopted them."""
        if said.height == self._ctx.view.height:
            self._host.on_status(peer, said, repair=repair)
        self.recovery.hear(peer, said)
        self._host.reconsider()

    def _may_read(self, peer: PeerId, start: int) -> bool:
        return not self.sync.is_reading_for(peer) and self._network.server.allow_page(peer, start)

    def on_heartbeat(self) -> None:
        ctx, takes_part = self._ctx, self._host.takes_part
        self._snapshots.review(self.status, set(ctx.links), taking_part=takes_part and self.recovery.done)
        if not takes_part or self._network.links.is_stalled:
            self.sync.say("ask" if takes_part else "follow", ctx.some_links(1))
        self._review_supply()
        setbacks = ctx.view.state.training.setbacks
        self._excused = min(self._excused, setbacks) if self.replica.current else setbacks
        if self._is_model_in_doubt:
            self.replica.rebuild()
        self.replica.advance()

    def _review_supply(self) -> None:
        """Once tries fail, the ledger gets no further ahead of a model that is holding them up."""
        ctx, model, training = self._ctx, self.replica.model, self._ctx.view.state.training
        holds_up = training.setbacks and model and model.step + 1 < training.step
        if (self.replica.nearly_current and not holds_up) or ctx.now < self._supplied_at:
            self._supplied_at = ctx.now
        ctx.membership.is_behind = ctx.now > self._supplied_at + MIN_TICK_SECONDS

    @property
    def _is_model_in_doubt(self) -> bool:
        """If the run cannot outvote a model that has gone bad in memory, no hash shows whose it is."""
        state, training = self._ctx.view.state, self._ctx.view.state.training
        if not self.replica.current or (training.published and training.published[0] == training.step):
            return False
        is_idle = training.current is None and state.ticks[-DOUBTS:][0].height > training.stepped_at > 0
        return is_idle or training.setbacks >= self._excused + DOUBTS
