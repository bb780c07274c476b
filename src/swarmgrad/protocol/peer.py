"""One peer, as a state machine: `handle(event, now)` returns what to send, store and compute."""

import heapq
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import ledger
from swarmgrad.protocol import messages as wire
from swarmgrad.protocol.auditor import Auditor
from swarmgrad.protocol.blocks import MAX_ENTRIES, Block, Commit, Signed, decode_block
from swarmgrad.protocol.context import NOBODY, Context, Options
from swarmgrad.protocol.contributor import Contributor
from swarmgrad.protocol.court import Court
from swarmgrad.protocol.fetch import Fetcher, Server
from swarmgrad.protocol.height import Height, Services
from swarmgrad.protocol.jobs import CHUNK_BYTES, Promises, SaveCommits
from swarmgrad.protocol.neighbourhood import Neighbourhood
from swarmgrad.protocol.petitions import Petitions
from swarmgrad.protocol.recovery import Recovery
from swarmgrad.protocol.replica import Replica
from swarmgrad.protocol.routing import Router
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.stage import Stage, expiry
from swarmgrad.protocol.statements import Certified, Docket, read
from swarmgrad.protocol.sync import Sync
from swarmgrad.protocol.vault import Vault
from swarmgrad.protocol.view import View

EARLY_MESSAGES, EARLY_BLOBS = 256, 8
"""How much one neighbour may send ahead of my height."""
HEARTBEAT_SECONDS = 0.5


@dataclass(frozen=True)
class Memory:
    """What a starting peer found on its disk."""

    view: View
    tail: Sequence[Commit]
    """The commits since the last published checkpoint, and at least the last one."""
    promises: Promises | None
    blank: bool
    """The disk was lost or damaged."""


class Peer:
    def __init__(self, options: Options, memory: Memory) -> None:
        self.ctx = ctx = Context(options, memory.view)
        self._promises = memory.promises
        self._parent = memory.tail[-1].certificate if memory.tail else None
        self._saved_height = ctx.view.state.height
        self._committed_at: float | None = None
        self._height: Height | None = None
        self._begun = 0
        self._auditor: Auditor | None = None
        self._early: defaultdict[PeerId, list[tuple[int, wire.Message, Blob | None]]] = defaultdict(list)
        self._docket_due = False
        self.fetcher, self._server, self._router = Fetcher(ctx), Server(ctx), Router(ctx)
        self._vault = Vault(ctx, self.fetcher)
        self._court = Court(ctx, self.fetcher, self._docket_changed)
        self._petitions = Petitions(ctx, self._docket_changed)
        self._contributor = Contributor(ctx)
        self._recovery = Recovery(ctx, blank=memory.blank)
        self._sync = Sync(ctx, self._status)
        self._neighbourhood = Neighbourhood(ctx, self._court)
        tail = [decode_block(commit.block) for commit in memory.tail]
        self.replica = Replica(ctx, self.fetcher, self._vault, tail, self._begin)
        ask = lambda peers: self._sync.say("ask", peers)  # noqa: E731
        self._services = Services(
            self.fetcher, self._server, self._vault, self._court, self._contributor, self._decide, ask
        )
        self._find_myself(0)

    @property
    def deadline(self) -> float | None:
        """When the host owes me a `Tick`."""
        return self.ctx.timers[0][0] if self.ctx.timers else None

    def handle(self, event: fx.Event, now: float) -> list[fx.Effect]:
        ctx = self.ctx
        ctx.now = now
        self._dispatch(event)
        while True:
            if ctx.loopback:
                self._receive(ctx.me, *ctx.loopback.popleft())
            elif self._height and self._height.dirty:
                self._height.review()
            elif ctx.timers and ctx.timers[0][0] <= now and isinstance(event, fx.Tick):
                _, _, scope, action = heapq.heappop(ctx.timers)
                if scope.open:
                    action()
            else:
                effects, ctx.effects = ctx.effects, []
                return effects

    def _dispatch(self, event: fx.Event) -> None:
        ctx = self.ctx
        match event:
            case fx.Received(sender, message, blob):
                if sender in ctx.view.state.banned and not isinstance(message, wire.Status):
                    return
                if blob:
                    self.fetcher.arrived(sender, blob)
                self._receive(sender, message, blob)
            case fx.Done(request, result):
                request.then(result)
            case fx.LinkUp(peer):
                ctx.links.add(peer)
                ctx.down.discard(peer)
                ctx.heard[peer] = ctx.view.height
                self._sync.say("hello", [peer])
                if self._height:
                    self._height.stage.repost(peer)
                    if peer == self._height.stage.leader:
                        self._height.stage.retell_leader(detour=False)
            case fx.LinkDown(peer):
                self._neighbourhood.lost(peer)
                self._early.pop(peer, None)
                self.fetcher.refused(peer)
                if self._height and peer in ctx.down:
                    self._height.on_link_down(peer)
            case fx.Need(digest):
                obtained = lambda blob: ctx.effects.append(fx.Obtained(blob))  # noqa: E731
                self.fetcher.get(digest, range(CHUNK_BYTES + 1), ctx.forever, obtained)
            case fx.Leave():
                self._petitions.leaving = True
                self._docket_changed()
            case fx.Start():
                self._neighbourhood.update()
                self._court.review()
                self.replica.advance()
                self._heartbeat()

    def _receive(self, sender: PeerId, message: wire.Message, blob: Blob | None) -> None:
        try:
            self._route(sender, message, blob)
        except Invalid as error:
            # The sender may only have relayed it, so it is dropped and nobody is blamed.
            self._neighbourhood.rejected(sender, str(error))

    def _route(self, sender: PeerId, message: wire.Message, blob: Blob | None) -> None:
        ctx, height = self.ctx, self._height
        ctx.heard[sender] = ctx.view.height
        match message:
            case Signed():
                statement = read(message)
                if height and statement.height == height.stage.height:
                    height.on_statement(sender, message, statement, blob)
                else:
                    self._defer(sender, statement.height, message, blob)
            case Certified() | wire.Abstain() | wire.Inspect() | wire.Offer() | wire.Push() | wire.WantTile():
                if height and message.height == height.stage.height:
                    height.on_message(sender, message, blob)
                else:
                    self._defer(sender, message.height, message, blob)
            case wire.Routed():
                self._router.relay(sender, message)
            case wire.Bounce() if height:
                height.on_bounce(message.peer)
            case wire.Want():
                self._server.want(sender, message.digest)
            case wire.Lack():
                self.fetcher.refused(sender, message.digest)
            case wire.Submit() if self._sync.may_reply(sender):
                self._petitions.submit(message.entry)
            case wire.Status():
                self._on_status(sender, message)
            case wire.Commits():
                fresh = (
                    message.commits[ctx.view.height - message.start :]
                    if message.start <= ctx.view.height
                    else ()
                )
                if self._commit(fresh):
                    self._sync.answered(sender)

    def _defer(self, sender: PeerId, height: int, message: wire.Message, blob: Blob | None) -> None:
        """Keep what I will need at this height or the next, and catch up if the sender is past mine."""
        mine = self.ctx.view.height
        if sender == self.ctx.me or height < mine:
            return
        decided = isinstance(message, Certified) and message.audit is not None
        if height + decided > mine:
            self._sync.notice(sender, height + decided)
        queue = self._early[sender]
        room = len(queue) < EARLY_MESSAGES and (
            not blob or sum(bool(item[2]) for item in queue) < EARLY_BLOBS
        )
        if height <= mine + 1 and room and sender >= 0:
            queue.append((height, message, blob))

    def _status(self) -> wire.Status:
        if self._height:
            return self._height.status()
        promises, height = self._promises, self.ctx.view.height
        kept = (promises.entry, promises.lock) if promises and promises.height == height else ()
        return wire.Status(
            "tell", height, proofs=tuple(proof for proof in kept if proof), blank=self._recovery.blank
        )

    def _on_status(self, sender: PeerId, status: wire.Status) -> None:
        mine = self.ctx.view.height
        self._recovery.hear(sender, status)
        if status.height > mine:
            self._sync.notice(sender, status.height)
        if status.mode != "tell" and self._sync.may_reply(sender):
            if status.mode == "hello" or self._height is None:
                self._sync.say("tell", [sender])
            if status.mode == "ask" and status.height < mine:
                self._sync.send_commits(sender, status.height)
            elif status.height == mine and self._height:
                self._height.repair(sender, status)
        if self._height and status.height == mine:
            for proof in status.proofs:
                self._height.agreement.on_certified(proof)
        self._begin()

    def _decide(self, commit: Commit) -> None:
        """My own agreement has ended. If its certificate came without a sound audit, others have one."""
        if not self._commit([commit]) and self._height:
            self._height.agreement.decided = None
            self._sync.say("ask", self.ctx.some_links(2))

    def _commit(self, commits: Sequence[Commit]) -> bool:
        ctx, accepted = self.ctx, []
        for commit in commits:
            try:
                block, after = ledger.accept(ctx.view, commit)
            except Invalid:
                break
            accepted.append(commit)
            self._advance(commit, block, after)
        if not accepted:
            return False
        view = ctx.view

        def saved(_: None) -> None:
            self._saved_height = view.state.height
            self.replica.saved(view.state.step)

        ctx.forever.run(SaveCommits(accepted, view), saved)
        ctx.effects.append(fx.Expire(expiry(view.height, planned=False)))
        ctx.sweep()
        self.fetcher.sweep()
        self._router.refill()
        self._court.review()
        self._neighbourhood.update()
        for queue in self._early.values():
            queue[:] = [item for item in queue if item[0] >= view.height]
        return True

    def _advance(self, commit: Commit, block: Block, after: View) -> None:
        ctx, known, marks = self.ctx, len(self.ctx.view.state.members), {}
        if self._auditor:
            self._auditor.retire()
        self._auditor = self._height.auditor if self._height else None
        if self._height:
            marks = self._height.stage.marks | {"commit": self._height.stage.elapsed}
            if block.work and (self._committed_at is not None or block.step == 1):
                ctx.pace.record("step", ctx.now - (self._committed_at or self._height.stage.started))
            self._height.stage.close()
        self._committed_at = ctx.now if self._height else None
        self._height, self._parent, ctx.view = None, commit.certificate, after
        self._find_myself(known)
        self._sync.committed(commit)
        self.replica.learn(block)
        if block.work:
            self._contributor.learn(block.work)
        ctx.note(
            "committed", height=block.height, step=block.step, round=commit.certificate.round, marks=marks
        )
        for news in after.news:
            ctx.note(news.event, peer=news.peer, reason=news.reason, height=block.height, step=block.step)

    def _find_myself(self, start: int) -> None:
        ctx, members = self.ctx, self.ctx.view.state.members
        if ctx.me == NOBODY:
            key = ctx.options.identity.key
            ctx.me = next(
                (PeerId(peer) for peer in range(start, len(members)) if members[peer].key == key), NOBODY
            )

    def _begin(self) -> None:
        """Take part in the current height, once my ledger, my model and my standing allow it."""
        ctx, model, recovery = self.ctx, self.replica.current, self._recovery
        if self._begun >= ctx.view.height or not model or self._saved_height < ctx.view.state.height:
            return
        if not recovery.done:
            if not ctx.seated or not recovery.try_finish(self._neighbourhood.seated):
                return
            ctx.note("resumed", step=model.step, height=ctx.view.state.height)
            self._sync.say("tell", sorted(ctx.links))
        self._begun = ctx.view.height
        if model.step >= ctx.options.stop_at and ctx.view.settled:
            ctx.note("finished", step=model.step)
        if not ctx.seated:
            self._early.clear()
            return
        stage = Stage(ctx, self._router, model, self._petitions.submit)
        height = self._height = Height(stage, self._services, self._promises, self._parent)
        for proof in recovery.proofs():
            self._receive(NOBODY, proof, None)
        height.agreement.muted_through = recovery.muted_through(stage.height, stage.round)
        self._send_docket()
        early, self._early = self._early, defaultdict(list)
        for sender, queue in early.items():
            for _, message, blob in queue:
                self._receive(sender, message, blob)

    def _docket_changed(self) -> None:
        if not self._docket_due:
            self._docket_due = True
            self.ctx.forever.after(0.005, self._send_docket)

    def _send_docket(self) -> None:
        self._docket_due = False
        if self._height:
            entries, ballots = (
                self._court.accusations()[:2] + self._petitions.entries(),
                self._court.ballots(),
            )
            if entries or ballots:
                self._height.stage.tell_leader(
                    Docket(self.ctx.view.height, tuple(entries), tuple(ballots[:MAX_ENTRIES]))
                )

    def _heartbeat(self) -> None:
        """The slow path that mends whatever a lost message has left undone."""
        ctx = self.ctx
        ctx.forever.after(HEARTBEAT_SECONDS, self._heartbeat)
        self._router.refill()
        self._sync.refill()
        stalled = self._neighbourhood.watch()
        if stalled or self._height is None or self._height.stage.settled:
            self._sync.say("ask", ctx.some_links(1))
            self.replica.advance()
        if not ctx.seated:
            self._petitions.knock()
