"""One peer, as a state machine: `handle(event, now)` returns what to send, store and compute."""

import heapq
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.agreement import Candidate
from swarmgrad.protocol.consensus.departures import Departures
from swarmgrad.protocol.consensus.pacemaker import OUTLIER
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.context import NOBODY, Context, Options
from swarmgrad.protocol.disputes.arrears import Arrears
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.disputes.petitions import Petitions
from swarmgrad.protocol.height import Height
from swarmgrad.protocol.inbox import Inbox
from swarmgrad.protocol.jobs import ModelState, Promises
from swarmgrad.protocol.neighbourhood import Neighbourhood
from swarmgrad.protocol.net.courier import Courier
from swarmgrad.protocol.net.doorman import Doorman
from swarmgrad.protocol.net.early import Early
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.loader import Loader
from swarmgrad.protocol.net.punching import Puncher
from swarmgrad.protocol.net.reachability import Reachability
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.services import Services
from swarmgrad.protocol.step.auditor import Auditor
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.sync.census import Census
from swarmgrad.protocol.sync.chain import Chain
from swarmgrad.protocol.sync.recovery import Recovery
from swarmgrad.protocol.sync.replica import Replica
from swarmgrad.protocol.sync.sync import Sync
from swarmgrad.protocol.sync.vault import Vault
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types.blocks import MAX_ENTRIES, Block, Commit, decode_block
from swarmgrad.protocol.types.statements import Docket

HEARTBEAT_SECONDS = 0.5
LAST_WORD_SECONDS = 3.0
"""How long proof of a lie delays my finish, since the last blocks' leaders may have kept it out."""


@dataclass(frozen=True)
class Memory:
    """What a starting peer found on its disk."""

    view: View
    tail: Sequence[Commit]
    """The commits since the first step of the last published checkpoint, and at least the last one."""
    promises: Promises | None
    blank: bool
    """The disk was lost or damaged."""


class Peer:
    def __init__(self, options: Options, memory: Memory) -> None:
        self.ctx = ctx = Context(options, memory.view)
        self._promises = memory.promises
        self._committed_at: float | None = None
        self._height: Height | None = None
        self._ahead: Height | None = None
        """The next height, which I have begun on a proposal and have yet to confirm."""
        self._foreseen: tuple[tuple[bytes, ...], bytes] | None = None
        """The slices that I have run ahead on at this height, and the hash that they gave."""
        self._begun = 0
        """The last height that I have taken part in."""
        self._finished = False
        self._last_auditor: Auditor | None = None
        self._early = Early()
        self._docket_due = False
        self.fetcher, self._server, self._router = Fetcher(ctx), Server(ctx), Router(ctx)
        self._doorman, self._reachability = Doorman(ctx), Reachability(ctx, self._address_changed)
        self._courier = Courier(ctx, self._router)
        ctx.relay = self._courier.send
        self._puncher = Puncher(ctx, self._courier, self._docket_changed)
        self._vault = Vault(ctx, self.fetcher)
        self._court = Court(ctx, self.fetcher, self._docket_changed)
        self._petitions = Petitions(ctx, self._docket_changed)
        self._departures = Departures(ctx, self._router, self._reconsider)
        self._contributor = Contributor(ctx)
        self._sync = Sync(ctx, self._status)
        self._census = Census(ctx, self._router, self._status)
        self._recovery = Recovery(
            ctx, self._census, partial(self._sync.say, "hello"), self._reconsider, blank=memory.blank
        )
        self._loader = Loader(ctx, self.fetcher, lambda: self._neighbourhood.update())
        ctx.submit = self._loader.submit
        self._neighbourhood: Neighbourhood = Neighbourhood(ctx, self._court, self._loader, self._puncher)
        self._arrears = Arrears(ctx, self._court.exhibits, self._neighbourhood.update)
        tail = [decode_block(commit.block) for commit in memory.tail]
        self.replica = Replica(ctx, self.fetcher, self._vault, tail, self._begin)
        self._services = Services(
            self.fetcher, self._server, self._vault, self._court, self._contributor, self._census,
            self._recovery, self._router, self._courier, self._sync, self._petitions, self._departures,
            self._neighbourhood, self._doorman, self._decide, self._run_ahead, self._rebuild,
        )  # fmt: skip
        self._inbox = Inbox(
            ctx, self._services, self._early,
            height=lambda: self._height, ahead=lambda: self._ahead,
            commit=self._commit, reconsider=self._reconsider,
        )  # fmt: skip
        last = memory.tail[-1] if memory.tail else None
        self._chain = Chain(ctx, last, self._end_height, self._saved)

    @property
    def deadline(self) -> float | None:
        """When the host owes me a `Tick`."""
        return self.ctx.timers[0][0] if self.ctx.timers else None

    @property
    def _heights(self) -> list[Height]:
        return [height for height in (self._height, self._ahead) if height]

    def handle(self, event: fx.Event, now: float) -> list[fx.Effect]:
        ctx = self.ctx
        ctx.now = now
        self._guarded(self._dispatch, event)
        while True:
            if ctx.loopback:
                self._inbox.receive(ctx.me, *ctx.loopback.popleft())
            elif self._height and self._height.dirty:
                self._guarded(self._height.review)
            elif self._ahead and self._ahead.dirty:
                self._guarded(self._ahead.review)
            elif ctx.timers and ctx.timers[0][0] <= now and isinstance(event, fx.Tick):
                _, _, scope, action = heapq.heappop(ctx.timers)
                if scope.open:
                    self._guarded(action)
            else:
                effects, ctx.effects = ctx.effects, []
                return effects

    def _guarded(self, action: Callable[..., None], *arguments: object) -> None:
        """What a stranger sent may be found wanting long after it came, in a timer or a job's callback."""
        try:
            action(*arguments)
        except Invalid as error:
            self.ctx.note("ignored", reason=str(error))

    def _dispatch(self, event: fx.Event) -> None:
        ctx = self.ctx
        match event:
            case fx.Received(sender, message, blob):
                if sender in ctx.view.state.banned and not isinstance(message, wire.Status):
                    return
                if blob:
                    self.fetcher.arrived(sender, blob)
                self._inbox.receive(sender, message, blob)
            case fx.Done(request, result):
                request.then(result)
            case fx.LinkUp(peer):
                ctx.links.add(peer)
                ctx.down.discard(peer)
                ctx.heard[peer] = ctx.linked[peer] = ctx.view.height
                self._doorman.link_up(event)
                self._reachability.link_up(event)
                self._puncher.link_changed(peer)
                self._sync.say("hello", [peer])
                self._neighbourhood.addresses.tell(peer)
                for height in self._heights:
                    height.stage.repost(peer)
                    if peer == height.stage.leader:
                        height.stage.retell_leader(detour=False)
            case fx.LinkDown(peer):
                self._neighbourhood.lost(peer)
                self._doorman.link_down(peer)
                self._reachability.link_down(peer)
                self._puncher.link_changed(peer)
                self._early.forget(peer)
                self._inbox.spare_copies.forget(peer)
                self._sync.forget(peer)
                self.fetcher.refused(peer)
                if self._height and peer in ctx.down:
                    self._height.on_link_down(peer)
            case fx.PortOpen():
                self._puncher.on_port(event)
            case fx.Need(digest):
                self._loader.need(digest)
            case fx.Load(busy):
                ctx.busy = busy
            case fx.Leave(for_good):
                ctx.leaving, ctx.for_good = True, for_good
                self._review_departures()
                self._docket_changed()
            case fx.Issued():
                ctx.issued = event
                self._docket_changed()
            case fx.Start():
                ctx.stopwatch.restart(ctx.now, exact=False)
                self._loader.start()
                self._neighbourhood.update()
                self._court.review()
                self.replica.advance()
                self._arrears.search()
                self._heartbeat()

    def _status(self) -> wire.Status:
        if self._height:
            return self._height.status()
        promises, height = self._promises, self.ctx.view.height
        kept = (promises.entry, promises.lock) if promises and promises.height == height else ()
        proofs, seconds = tuple(proof for proof in kept if proof), self.ctx.step_seconds
        return wire.Status("tell", height, proofs=proofs, blank=self._recovery.blank, step_seconds=seconds)

    def _reconsider(self) -> None:
        if self._height:
            self._height.touch()
        self._begin()

    def _rebuild(self) -> None:
        """Begin this height again with a model computed afresh."""
        if self._height and self.replica.rebuild():
            self._promises = self._height.agreement.promises
            self._height.close()
            self._height, self._begun = None, 0
            self._drop_ahead()
            self._renew_nonce()

    def _renew_nonce(self) -> None:
        """What I sign from now on may differ from what I have signed, as after a restart."""
        self.ctx.nonce = derive("nonce", self.ctx.nonce, self.ctx.options.secret)[:8]

    def _run_ahead(self, candidate: Candidate, model: ModelState) -> None:
        """Begin the next height on a proposal. Its work counts only if that block commits."""
        ctx, view, state, work = self.ctx, candidate.after, candidate.after.state, candidate.block.work
        steady = state.layout is ctx.view.state.layout and ctx.me in view.grid.place
        trains = state.step < ctx.options.stop_at and not (view.handing_over or state.halted_at)
        # Where a step has time for one gradient only, a juror or a checker must know its duty as it begins.
        free = not view.lineup and not (state.cases and self._contributor.compute_bound)
        unpromised = self._promises is None or self._promises.height < view.height
        if work and steady and trains and free and unpromised and self._contributor.gains_by_head_start:
            self._foreseen = work.digests, model.state_hash
            ctx.ahead, ctx.height_began = view, ctx.now
            self._ahead = self._new_height(model)
            self._send_docket()
            self._replay(self._early)

    def _drop_ahead(self) -> None:
        if self._ahead:
            self._ahead.close()
            self._ahead.auditor.cancel()
        self._ahead = self.ctx.ahead = None

    def _new_height(self, model: ModelState) -> Height:
        stage = Stage(self.ctx, self._router, self.fetcher, model, self._petitions.submit)
        return Height(stage, self._services, self._promises)

    def _replay(self, kept: Early) -> None:
        for sender, message, blob in kept.take():
            self._inbox.receive(sender, message, blob)

    def _decide(self, commit: Commit) -> None:
        self._commit([commit])

    def _commit(self, commits: Sequence[Commit]) -> bool:
        if not self._chain.extend(commits):
            return False
        ctx, view = self.ctx, self.ctx.view
        ctx.effects.append(fx.Expire(fx.expiry(view.height, planned=False)))
        ctx.sweep()
        self.fetcher.sweep()
        self._router.refill()
        self._courier.on_commit()
        self._loader.review()
        self._court.review()
        self._neighbourhood.update()
        self._doorman.on_commit()
        self._early.expire(view.height)
        self._inbox.spare_copies.expire(view.height)
        self._review_departures()
        return True

    def _review_departures(self) -> None:
        self._departures.review(paused=self._neighbourhood.paused)

    def _end_height(self, block: Block) -> dict[str, float]:
        """Returns the height's marks, which are none if I took no part in it."""
        ctx, height, marks = self.ctx, self._height, {}
        if self._last_auditor:
            self._last_auditor.retire()
        if height:
            marks = height.stage.marks | {"commit": height.stage.elapsed}
            if block.work and marks["commit"] and (self._committed_at is not None or block.step == 1):
                seconds = ctx.now - (self._committed_at or height.stage.started)
                ctx.pace.record("step", min(seconds, OUTLIER * ctx.step_seconds))
            if block.work and "proposal" in marks:
                ctx.pace.record("agreement", marks["commit"] - marks["proposal"])
            height.close(block)
        self._last_auditor, self._committed_at = (height.auditor, ctx.now) if height else (None, None)
        if block.seconds:
            ctx.stopwatch.restart(ctx.now, exact=height is not None)
        if self._ahead and self._ahead.stage.view.state.tip != ctx.view.state.tip:
            self._drop_ahead()
        if self._foreseen and self._foreseen[0] != (block.work and block.work.digests):
            self._court.void(self._foreseen[1])
        self._height = self._foreseen = ctx.ahead = None
        self._recovery.end()
        if ctx.view.awaits_seat(ctx.me):
            # Once newcomers are most of the voters, the median would be their own default.
            self._census.adopt_pace()
        self._court.exhibits.record(ctx.view.news, self._arrears.attempted)
        self._loader.keep_evidence()
        self.replica.learn(block)
        if block.work:
            self._contributor.learn(block.work)
        return marks

    def _saved(self, state: State, commit: Commit) -> None:
        self._sync.saved(state.height, commit)
        self.replica.saved(state)

    def _begin(self) -> None:
        """Take part in the current height, once my ledger, my model and my standing allow it."""
        ctx, model, recovery = self.ctx, self.replica.current, self._recovery
        if self._begun >= ctx.view.height or not model or not self._chain.durable:
            return None
        self._check_finished()
        if not ctx.seated:
            return self._knock()
        was_blank = recovery.blank
        if not recovery.done:
            if not recovery.try_finish(self._neighbourhood.seated, self._status()):
                return None
            if ctx.view.state.step > ctx.view.run.start:
                self._census.adopt_pace()
            # Waits are a share of the time since the last commit, which for all I have seen is now.
            ctx.committed_at = ctx.now
            ctx.note("resumed", step=model.step, height=ctx.view.state.height)
            if not was_blank:
                self._sync.say("tell", sorted(ctx.links))
        self._begun = ctx.view.height
        if self._ahead and self._ahead.stage.model.state_hash != model.state_hash:
            # My memory has gone bad at some point.
            self._drop_ahead()
            self._renew_nonce()
        if self._ahead:
            self._inbox.spare_copies = Early()
        else:
            ctx.height_began = ctx.committed_at
        self._height, self._ahead = self._ahead or self._new_height(model), None
        self._height.confirm(model, self._chain.last.certificate if self._chain.last else None)
        stage = self._height.stage
        for proof in recovery.proofs():
            self._inbox.receive(NOBODY, proof, None)
        recovery.begin(stage.round)
        if was_blank:
            # Not sooner: I am now a witness, and one without a lock tells others that no redraw has passed.
            self._sync.say("tell", sorted(ctx.links))
        self._send_docket()
        self._replay(self._inbox.spare_copies)
        self._replay(self._early)
        return None

    def _check_finished(self) -> None:
        ctx, model = self.ctx, self.replica.current
        saved = self._chain.durable and not self._court.exhibits.recording
        if model and model.step >= ctx.options.stop_at and ctx.view.settled and saved and not self._finished:
            if self._petitions.holds_proof and ctx.now < ctx.committed_at + LAST_WORD_SECONDS:
                return
            self._finished = True
            ctx.note("finished", step=model.step)

    def _knock(self) -> None:
        if not self.ctx.seated:
            abreast = self._sync.is_abreast(self._neighbourhood.wanted)
            current = self.replica.nearly_current and abreast and self._chain.anchored
            self._petitions.knock(ready=current and not self._reachability.checking)

    def _address_changed(self) -> None:
        for peer in sorted(self.ctx.links):
            self._neighbourhood.addresses.tell(peer)
        self._docket_changed()
        self._knock()

    def _docket_changed(self) -> None:
        if not self._docket_due:
            self._docket_due = True
            self.ctx.forever.after(0.005, self._send_docket)

    def _send_docket(self) -> None:
        self._docket_due = False
        for stage in (height.stage for height in self._heights):
            entries = self._court.accusations(stage.view)[:2] + self._petitions.entries(stage.view)
            ballots = self._court.juror.ballots()
            if entries or ballots:
                stage.tell_leader(Docket(stage.height, tuple(entries), tuple(ballots[:MAX_ENTRIES])))

    def _heartbeat(self) -> None:
        """The slow path that mends whatever a lost message has left undone."""
        ctx = self.ctx
        ctx.forever.after(HEARTBEAT_SECONDS, self._heartbeat)
        self._router.refill()
        self._courier.refill()
        self._sync.refill()
        self._doorman.review()
        self._reachability.review()
        self._puncher.review()
        self._neighbourhood.watch(self._recovery.complaint, self._census.look_for)
        if self._neighbourhood.stalled or self._height is None or self._height.stage.settled:
            self._sync.say("ask" if self._height else "follow", ctx.some_links(1))
            self.replica.advance()
        self._check_finished()
        self._review_departures()
        self._knock()
