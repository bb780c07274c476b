"""Going on from a signed state, when the blocks that lead to it are pruned or very many."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from math import inf
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.core_jobs import SaveBase
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.pace import SLOW_SECONDS_PER_BYTE
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules import ledger, proofs, snapshots
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.sync.base_server import BaseServer
from swarmgrad.protocol.sync.freshness import Freshness
from swarmgrad.protocol.sync.sync import NEAR_BLOCKS
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import (
    MAX_COMMITS,
    MAX_PIECE_BYTES,
    Base,
    Commits,
    Pruned,
    Status,
    Trust,
    WantBase,
    WantCommits,
)

FAR_BLOCKS = 1024
"""From so far behind, only an archive replays the blocks."""
STILL_SECONDS, ARCHIVE_STILL_SECONDS = 0.5, 30.0
"""How long others have to send a block that one peer has pruned."""
SOURCES = 3
FIRST_PATIENCE_SECONDS, LAST_PATIENCE_SECONDS = 2.0, 64.0
SLOWEST_STATE = 8
"""In patiences. A false state shows only at its end, so others get a turn before a slow one is awaited."""
LIKELY_BYTES_PER_MEMBER = 10_000
"""Twice what a state takes. With a piece to spare, a larger offer waits until smaller ones have failed."""
RENEW = "ask a member whom you trust for a line from `swarmgrad invite --renew`, and join with that"
NOT_MINE = "it is of another ledger than mine"
TWO_LEDGERS = "members have signed two ledgers of this run"


class _Proved(NamedTuple):
    height: int
    step: int
    state_hash: bytes | None

    def excludes(self, other: "_Proved") -> bool:
        """Of two different blocks. One ledger may publish a step's hash in many."""
        return self.height == other.height or (
            self.step == other.step and self.state_hash != other.state_hash
        )


def certifiers(ctx: Core, view: View, commit: Commit) -> bytes:
    """Who could certify a block, as a bitmap. It is empty if only the block's parent can tell."""
    block = decode_block(commit.block)
    if block.height == 1:
        return bitmap.pack(ledger.first_view(view).voters)
    return block.certifiers


class _Transfer:
    """One peer's offer: its state, and then the blocks before it that its checkpoint needs, last first."""

    def __init__(
        self,
        ctx: Core,
        fetcher: Fetcher,
        scope: Scope,
        known: Trust,
        offer: tuple[PeerId, Base],
        patience: float,
        then: Callable[["_Transfer", str], None],
    ) -> None:
        """`then` gets what was wrong, if anything."""
        self._ctx, self._fetcher, self._scope, self._known = ctx, fetcher, scope, known
        (self.source, self.base), self._patience, self._then = offer, patience, then
        self._pieces: list[Blob] = []
        self._wait, self._span = scope.child(), MAX_COMMITS
        self.view: View | None = None
        self.tail = list(self.base.commits[:1])
        self.awaited = 0
        """Where the page begins that I have asked for."""
        share = SLOWEST_STATE if patience < LAST_PATIENCE_SECONDS else inf
        self._last_piece_by = ctx.now + share * patience
        scope.after(0, partial(self._try, self._ask_for_piece))

    def _try(self, work: Callable[[], None]) -> None:
        self._wait.close()
        self._wait, self.awaited = self._scope.child(), 0
        try:
            work()
        except Invalid as error:
            self._then(self, str(error))

    def _allow_for(self, size: int) -> None:
        late = partial(self._try, partial(require, False, "it did not arrive"))
        self._wait.after(self._patience + 2 * size * SLOW_SECONDS_PER_BYTE, late)

    def _ask_for_piece(self) -> None:
        def arrived(piece: Blob) -> None:
            self._pieces.append(piece)
            self._try(self._ask_for_piece)

        for name, size in self.base.pieces[len(self._pieces) :]:
            require(self._ctx.now <= self._last_piece_by, "it came too slowly")
            self._allow_for(size)
            return self._fetcher.get(name, size, self._wait, arrived, [self.source], bulk=True)
        data = b"".join(piece.data for piece in self._pieces)
        self._pieces.clear()
        self.view = snapshots.proved(self._ctx.view, self._known, self.base, data)
        return self._ask_for_page(self.view)

    def _ask_for_page(self, view: View) -> None:
        block, first = decode_block(self.tail[0].block), self.base.first
        needed = stripes.first_step(view.run, view.checkpoint[0])
        if not first:
            return self._then(self, "")
        if block.hashed_step >= needed:
            require(first < block.height, "it lacks the blocks of its checkpoint")
        elif voters := certifiers(self._ctx, view, self.tail[0]):
            proofs.check_certificates(view, self.tail[:1], voters)
            return self._then(self, "")
        self.awaited = max(min(first, block.height - 1), block.height - self._span)
        self._allow_for(MAX_BLOCK_BYTES)
        return self._ctx.send([self.source], WantCommits(self.awaited))

    def on_page(self, page: Commits) -> None:
        def take(view: View) -> None:
            lacking = decode_block(self.tail[0].block).height - page.start
            if len(page.commits) < lacking:
                require(page.commits, "it lacks the blocks of its checkpoint")
                self._span = min(len(page.commits), lacking // 2)
            else:
                joined = [*page.commits[:lacking], self.tail[0]]
                require(proofs.are_linked(joined), "its blocks are out of order")
                proofs.check_certificates(view, joined[1:], bitmap.pack(proofs.seated_by(joined[0])))
                self.tail[:1] = joined
            self._ask_for_page(view)

        if self.view:
            self._try(partial(take, self.view))


class Snapshots:
    """I ask a few peers for the latest base that my roll proves. An older one gives me a later roll."""

    def __init__(
        self,
        ctx: Core,
        fetcher: Fetcher,
        jump: Callable[[SaveBase], None],
        freshness: Freshness,
        spare_steps: int,
    ) -> None:
        self._ctx, self._fetcher, self._jump, self._freshness = ctx, fetcher, jump, freshness
        self._new, self._spare_steps = not ctx.view.last_height, spare_steps
        self._stuck = (0, 0.0)
        """The height at which I last met a pruned block, and when."""
        self._heard: dict[PeerId, Status] = {}
        self._pruned: dict[PeerId, Pruned] = {}
        self._callers: set[PeerId] = set()
        self._failed: set[PeerId] = set()
        self._tries: Counter[PeerId] = Counter()
        self._proved: dict[bytes, _Proved] = {}
        """By the digest of each base."""
        self._searches = 0
        self._reached: Trust | None = None
        self._scope: Scope | None = None
        self._asked: set[PeerId] = set()
        self._offers: list[tuple[PeerId, Base]] = []
        self._transfer: _Transfer | None = None
        self._patience, self._fault = FIRST_PATIENCE_SECONDS, ""
        self._retry_at = 0.0
        self.serve = BaseServer(ctx).serve

    def link_changed(self, peer: PeerId, *, incoming: bool = False) -> None:
        for known in self._heard, self._pruned, self._tries:
            known.pop(peer, None)
        self._failed &= self._ctx.links
        (self._callers.add if incoming else self._callers.discard)(peer)

    def hear(self, peer: PeerId, status: Status) -> None:
        self._heard[peer] = status

    def on_pruned(self, peer: PeerId, said: Pruned) -> None:
        self._pruned[peer] = said

    def _ahead(self, blocks: int) -> set[PeerId]:
        return {peer for peer, said in self._heard.items() if said.height > self._ctx.view.height + blocks}

    @property
    def _pruners(self) -> set[PeerId]:
        return {peer for peer, said in self._pruned.items() if said.first > self._ctx.view.height}

    @property
    def has_the_line(self) -> bool:
        """Pages of blocks would hold up a transfer. They wait only once, and never on a minority's word."""
        if self._scope is None or self._searches > 1:
            return False
        return self._are_most(self._ahead(FAR_BLOCKS) | self._pruners)

    @property
    def _prefers_blocks(self) -> bool:
        """Where nobody may be hostile, few signers prove a base."""
        return not (self._new or self._ctx.view.hostile)

    def steps_at_once(self) -> int | None:
        """How far my ledger may lead my model, if I am replaying more blocks than may fit on my disk."""
        replays = self._prefers_blocks and not self._ctx.options.archive
        # A stretch is pruned only as the next ends, and all of the rest must fit beside the last two.
        stretch = self._spare_steps // 3
        return stretch if replays and self._are_most(self._ahead(max(FAR_BLOCKS, stretch))) else None

    def _are_most(self, peers: set[PeerId]) -> bool:
        asked = {peer for peer in self._heard if peer >= 0 or peer not in self._callers}
        return 2 * len(asked & peers) > len(asked)

    @property
    def _known(self) -> Trust:
        """Short of my invitation's block, my own may be a second ledger's."""
        view, options = self._ctx.view, self._ctx.options
        named = options.anchor[0] if options.anchor else options.trust.height if options.trust else 0
        own = (view.last_height < named and options.trust) or snapshots.trust_in(view)
        return self._reached if self._reached and self._reached.height > (own.later or own).height else own

    @property
    def complaint(self) -> str:
        if not self._pruners or not (self._freshness.expired or self._fault):
            return ""
        if 2 * len(self._ahead(NEAR_BLOCKS)) < len(self._heard):
            return ""
        if all(said.banned for said in self._pruned.values()):
            return (
                "others say that this peer has been banned, which `swarmgrad verify` shows on their folders"
            )
        cause = f"I cannot use the state that they offer, since {self._fault}"
        if self._freshness.expired:
            cause = f"my invitation and my last news of the run are over {proofs.TRUST_DAYS} days old"
        return f"others have pruned block {self._ctx.view.height:,}, and {cause}: {RENEW}"

    def review(self, status: Callable[[], Status], neighbours: set[PeerId], *, taking_part: bool) -> None:
        """Call on each heartbeat. While a quorum is level with me, whoever says that I am behind is lying."""
        ctx, view = self._ctx, self._ctx.view

        def level() -> set[PeerId]:
            told, near = (self._heard | {ctx.me: status()}).items(), view.height + NEAR_BLOCKS
            return {peer for peer, said in told if said.height <= near and not said.blank}

        def quorum_is_level() -> bool:
            # I may have voted for a handover without saving it. Then only those whom it seats can tell.
            coming, ahead = () if taking_part else view.successors, self._ahead(NEAR_BLOCKS)
            if any(len(group - ahead) < quorum(len(group)) for group in coming):
                return False
            groups = view.voters, view.voters.intersection(neighbours if taking_part else ())
            return any(len(group & level()) >= quorum(len(group)) for group in groups)

        # A few contacts could all be former members, so they cannot revive a roll that has expired.
        self._freshness.review(
            lambda: quorum_is_level() or (not self._freshness.expired and self._are_most(level()))
        )
        sources = self._ahead(FAR_BLOCKS)
        if ctx.options.archive or self._prefers_blocks:
            sources = set()
        still = ARCHIVE_STILL_SECONDS if ctx.options.archive else STILL_SECONDS
        self._stuck = (
            self._stuck if self._pruners and self._stuck[0] == view.height else (view.height, ctx.now)
        )
        if ctx.now >= self._stuck[1] + still:
            sources = self._pruners | self._ahead(NEAR_BLOCKS)
        if not (sources or self._pruners):
            self._patience, self._fault = FIRST_PATIENCE_SECONDS, ""
        if (
            self._scope
            or ctx.now < self._retry_at
            or self._freshness.expired
            or not (sources := sources & ctx.links)
        ):
            return
        if not quorum_is_level():
            self._ask(ctx.random.sample(sorted(sources), len(sources)))

    def _ask(self, sources: list[PeerId]) -> None:
        """Callers may be any number of liars, so they get one place at most while there are others."""
        sources.sort(key=self._tries.__getitem__)
        dialled = [peer for peer in sources if peer not in self._callers][: SOURCES - 1]
        self._asked = set([*dict.fromkeys(dialled + sources)][:SOURCES])
        self._tries.update(self._asked)
        self._searches += 1
        self._scope, self._offers = self._ctx.forever.child(), []
        self._ctx.send(sorted(self._asked), WantBase(self._known))
        self._scope.after(self._patience, lambda: self._choose() if self._asked else None)

    def on_base(self, peer: PeerId, base: Base) -> None:
        if peer in self._asked:
            passed = self._ctx.view.last_height if base.first else (self._known.later or self._known).height
            block = decode_block(base.commits[0].block) if base.commits else None
            if block and block.checkpoint and block.height > passed:
                self._offers.append((peer, base))
            self._asked.remove(peer)
            if not self._asked:
                self._choose()

    def _choose(self) -> None:
        counts = Counter(base.commits[0].block for _, base in self._offers)

        def rank(offer: tuple[PeerId, Base]) -> tuple[int, ...]:
            """A false offer shows only once it is downloaded."""
            (peer, base), block = offer, offer[1].commits[0].block
            doubt = peer in self._failed, -proofs.support(self._known, base), -counts[block]
            return *doubt, not base.first, len(base.pieces), -self._step_of(base)

        likely = max(MAX_PIECE_BYTES, LIKELY_BYTES_PER_MEMBER * (self._known.later or self._known).members)
        room = likely * self._patience / FIRST_PATIENCE_SECONDS
        fitting = [offer for offer in self._offers if sum(size for _, size in offer[1].pieces) <= room]
        fault = (
            "it is unusually large" if self._offers else "too few of the members that I know have signed it"
        )
        self._asked, self._offers = set(), sorted(fitting, key=rank)
        self._go_on(None, fault)

    def _go_on(self, best: _Transfer | None, fault: str) -> None:
        if self._offers and self._scope:
            ended, offer = partial(self._ended, best), self._offers.pop(0)
            self._transfer = _Transfer(
                self._ctx, self._fetcher, self._scope, self._known, offer, self._patience, ended
            )
            return
        if self._scope:
            self._scope.close()
        self._scope, self._transfer, self._fault = None, None, "" if best else fault
        if best is None or best.view is None:
            self._retry_at = max(self._retry_at, self._ctx.now + self._patience / 8)
            self._patience = min(2 * self._patience, LAST_PATIENCE_SECONDS)
        elif not self._objection(best, best.view):
            self._reached = snapshots.trust_in(best.view)
            if best.base.first:
                members = len(best.view.membership.members)
                self._jump(SaveBase(best.tail, best.view, proofs.checkable(best.base.handovers, members)))

    def _ended(self, best: _Transfer | None, transfer: _Transfer, fault: str) -> None:
        """Once one base is proved, I look only at others of its step."""
        block, step = transfer.base.commits[0].block, self._step_of(transfer.base)
        if transfer.view and (rival := self._rival_of(block)):
            self._ctx.note("forked", step=step, blocks=[rival.hex(), digest(block).hex()])
            self._ctx.refused(TWO_LEDGERS, Turn.TWO_LEDGERS)
            best, self._offers, self._retry_at = None, [], inf
        elif fault := fault or (self._objection(transfer, transfer.view) if transfer.view else ""):
            self._failed.add(transfer.source)
            self._ctx.note("rejected", peer=transfer.source, step=step, reason=fault)
            if fault == NOT_MINE:
                reason = f"members signed a second ledger, whose step {step:,} cannot follow from this one"
                self._ctx.note("rival", height=decode_block(block).height, peers=[], reason=reason)
        else:
            others = (offer for offer in self._offers if offer[1].commits[0].block != block)
            best, self._offers = transfer, [offer for offer in others if self._step_of(offer[1]) == step]
        self._go_on(best, fault)

    def _step_of(self, base: Base) -> int:
        return decode_block(base.commits[0].block).hashed_step

    def _rival_of(self, proved: bytes) -> bytes | None:
        """The digest of an earlier proved base that cannot be on its ledger."""
        block, name = decode_block(proved), digest(proved)
        new = self._proved[name] = _Proved(block.height, block.hashed_step, block.state_hash)
        return next(
            (other for other, old in self._proved.items() if other != name and new.excludes(old)), None
        )

    def _objection(self, transfer: _Transfer, view: View) -> str:
        """Why a proved state is of no use, if so."""
        mine, anchor, base = self._ctx.view, self._ctx.options.anchor, transfer.base
        blocks = (commit.block for commit in (*transfer.tail, *base.commits))
        if anchor and any(decode_block(b).height == anchor[0] and digest(b) != anchor[1] for b in blocks):
            return "it is of another ledger than my invitation"
        if view.height <= mine.height:
            return "I have passed it"
        return "" if snapshots.could_follow(mine, view) else NOT_MINE

    def takes(self, peer: PeerId, page: Commits) -> bool:
        """Whether the page was for a transfer."""
        transfer = self._transfer
        if transfer and page.start and (peer, page.start) == (transfer.source, transfer.awaited):
            transfer.on_page(page)
            return True
        return False
