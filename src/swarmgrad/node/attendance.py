"""When a volunteer's peer stops: it gives up its seat first, and lets its neighbours catch up."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.breaks import Breaks
from swarmgrad.node.events import Event, recent_events
from swarmgrad.node.farewell import Farewell, not_left
from swarmgrad.node.home import Home
from swarmgrad.node.setup import register
from swarmgrad.node.shell import Parts, Shell
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.context import NOBODY, Options
from swarmgrad.protocol.peer import Peer, RecoveredState
from swarmgrad.protocol.rules.membership.membership import NO_ROOM_ON_PROBATION
from swarmgrad.protocol.sync.chain import HELD_LEDGER, SECOND_LEDGER
from swarmgrad.protocol.sync.rivals import VOTED_ELSEWHERE
from swarmgrad.protocol.sync.snapshots import RENEW, TWO_LEDGERS
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.messages import Status, Want
from swarmgrad.protocol.types.run import PeerId

POLL_SECONDS, BREAK_POLL_SECONDS = 0.05, 1.0
LEAVE_SECONDS = 60.0
"""The longest that a leaver waits, which it does only while the others need its vote and fail to use it."""
LINGER_SECONDS = 120.0
"""A finished peer waits this long for a neighbour that lacks the model and is fetching nothing from it."""
ABSENT_SECONDS, LATELY_SECONDS = 90.0, 3600
"""A finished peer that can be dialled waits for the first, for members that were there within the second."""
SERVING_SECONDS = 3600.0
"""The longest that it serves one, which may only pretend to lack it."""
REPORT_SECONDS = 5.0
QUIET_SECONDS = 3.0
"""Longer than a peer that lacks something waits between two requests."""


class _Listener(Peer):
    """A peer that notes how far its neighbours have come, and when one last asked for data."""

    def __init__(self, options: Options, memory: RecoveredState) -> None:
        super().__init__(options, memory)
        self.heights: dict[PeerId, int] = {}
        self.steps: dict[PeerId, int] = {}
        self.asked_at = 0.0

    def handle(self, event: fx.Event, now: float) -> list[fx.Effect]:
        if isinstance(event, fx.Received):
            if isinstance(event.message, Want):
                self.asked_at = now
            elif isinstance(event.message, Status) and event.sender >= 0:
                self.heights[event.sender] = event.message.height
                self.steps[event.sender] = event.message.model_step
        return super().handle(event, now)

    @property
    def greeting(self) -> Status:
        return replace(self._status(), mode="hello")

    @property
    def awaits_heirs(self) -> bool:
        return bool(self._departures.awaited_heirs)

    @property
    def cut_off(self) -> bool:
        """An heir that has crashed may be back in a moment, and need my last block."""
        return not (self.ctx.links or self.awaits_heirs)

    def has_left(self, farewell: Farewell) -> bool:
        near = self._neighbourhood
        abreast, behind = self._is_abreast(), self._sync.is_behind(near.wanted)
        level = self._sync.level_with(near.wanted & self.ctx.view.grid.voters)
        return farewell.is_done(
            time.monotonic(),
            abreast=abreast,
            behind=behind,
            paused=near.blocked,
            level_voters=level,
            lag=self._sync.lag(near.wanted),
            awaits_heirs=bool(self._departures.awaited_heirs),
        )


class Attendance:
    """Make it inside a running event loop."""

    def __init__(
        self,
        home: Home,
        observers: list[Callable[[Event], None]],
        *,
        leave_at: int | None,
        stay: bool,
        for_good: bool = False,
        breaks: Breaks | None = None,
        moved: bool = False,
    ) -> None:
        """Among others it trains on past `leave_at` until its seat is gone: an idle one could stall them."""
        self.shell = Shell(
            home, Parts(peer=self._make_peer, observers=observers, on_outcome=self._on_outcome), moved=moved
        )
        self._ctx, self._leave_at, self._stay = self._peer.ctx, leave_at, stay
        self._home, self._reported_at = home, time.monotonic()
        self._interrupted = self._for_good = for_good
        self._register: tuple[int, int] | None = None
        self._refusal = ""
        self._breaks, self._asked_at, self._break_reason = breaks, time.monotonic(), ""
        self._finished = self._departed = self._ended_alone = False

    def _make_peer(self, options: Options, memory: RecoveredState) -> Peer:
        self._peer = _Listener(options, memory)
        return self._peer

    def _on_outcome(self, effect: fx.Reached | fx.Refused) -> None:
        # Room on probation comes with time. Nothing else that the ledger objects to ever changes.
        if isinstance(effect, fx.Refused) and effect.reason != NO_ROOM_ON_PROBATION:
            self._refusal = effect.reason
        elif isinstance(effect, fx.Reached):
            self._finished |= effect.milestone is fx.Milestone.FINISHED
            self._departed |= effect.milestone is fx.Milestone.DEPARTED
            # Nobody needs this seat, and further steps would be committed before the next poll.
            if (
                effect.step == self._ctx.view.state.training.step
                and self._has_done_its_part()
                and self._is_alone()
            ):
                self._ended_alone = True
                self._peer.wind_down()

    @property
    def left_for_a_break(self) -> bool:
        return bool(self._break_reason) and not self._interrupted and (self._stay or not self._finished)

    def interrupt(self) -> None:
        """The first call leaves cleanly, and the second stops at once."""
        if self._interrupted:
            self.shell.stop()
        self.ask_to_leave()

    def ask_to_leave(self) -> None:
        self._interrupted = True

    async def run(self) -> None:
        self._pass_on_invitations()
        if self._for_good:
            # Before the peer starts, or it would first ask for its seat back.
            self.shell.feed(fx.Leave(for_good=True))
        running, deciding = asyncio.create_task(self.shell.run()), asyncio.create_task(self._attend())
        await asyncio.wait([running, deciding], return_when=asyncio.FIRST_COMPLETED)
        deciding.cancel()
        failure = deciding.exception() if deciding.done() and not running.done() else None
        if failure and self._ctx.me not in self._ctx.view.state.membership.banned:
            self.shell.note_failure(failure)
        self.shell.stop()
        if self._breaks:
            self._breaks.save(self.shell.transport.sent_bytes)
        await running
        if deciding.done() and not deciding.cancelled():
            deciding.result()
        elif self._for_good:
            raise not_left("it was stopped")

    async def _attend(self) -> None:
        while not (self._interrupted or self._finished or self._has_done_its_part() or self._needs_break()):
            self._check_standing()
            self._pass_on_invitations()
            self._report_data()
            await asyncio.sleep(POLL_SECONDS)
        if not self._finished:
            return await self._leave()
        self.shell.note("lingering", step=self._ctx.view.state.training.step, stay=self._stay)
        if self._stay:
            await self._until(lambda: self._interrupted or self._needs_break(), float("inf"))
        return None if self._stay else await self._linger()

    def _needs_break(self) -> bool:
        if self._breaks and time.monotonic() > self._asked_at + BREAK_POLL_SECONDS:
            self._asked_at, sent = time.monotonic(), self.shell.transport.sent_bytes
            self._break_reason = self._breaks.reason(sent)
        return bool(self._break_reason)

    def _pass_on_invitations(self) -> None:
        if (version := register.version(self._home)) != self._register:
            self._register = version
            self.shell.feed(register.read_register(self._home).summary)

    def _check_standing(self) -> None:
        if self._ctx.me in self._ctx.view.state.membership.banned:
            raise UserError(
                "this peer has been banned: `swarmgrad verify` on any peer's folder shows the verdict, "
                "and a new invitation with a new --home starts afresh"
            )
        if self._refusal == VOTED_ELSEWHERE:
            self.shell.stop()
            self.shell.marks.forfeit()
            raise UserError(
                f"{VOTED_ELSEWHERE}, so two copies of its folder have gone on: stop both, and agree with the "
                "members which one is to found a successor with `swarmgrad init --from`"
            )
        if self._refusal == SECOND_LEDGER:
            raise UserError(f"{SECOND_LEDGER}: tell the other members, and join with a new --home")
        if self._refusal == HELD_LEDGER:
            raise UserError(
                f"{HELD_LEDGER}: {RENEW}. If that fails too, tell the members, and join with a new --home"
            )
        if self._refusal == TWO_LEDGERS:
            raise UserError(f"{TWO_LEDGERS}: tell the organizer, then {RENEW}")
        if self._refusal:
            raise UserError(
                f"{self._refusal}: ask the organizer for a new one, or resume your peer with its --home"
                if "invitation" in self._refusal
                else f"the run refuses this peer ({self._refusal}): ask its organizer"
            )

    def _report_data(self) -> None:
        """A pretrained model's shards can take many minutes."""
        due = time.monotonic() - REPORT_SECONDS
        if self._reported_at < due and self._peer.replica.model is None:
            self._reported_at, shards = time.monotonic(), set(self._ctx.view.run.task.shards)
            held = sum((self._home.shards / shard.hex()).exists() for shard in shards)
            if held < len(shards):
                self.shell.note("stocking", held=held, shards=len(shards))

    def _has_done_its_part(self) -> bool:
        model, last = self._peer.replica.model, self._ctx.view.run.steps
        return bool(model and self._leave_at and self._leave_at <= model.step < last)

    def _is_alone(self) -> bool:
        """The last voter can hand over only to somebody who has called."""
        return self._ctx.view.grid.voters == {self._ctx.me} and not self._ctx.links

    async def _leave(self) -> None:
        ctx = self._ctx
        self.shell.note("leaving", reason=self._break_reason)
        if self._for_good:
            asked = [e["height"] for e in recent_events(self._home.events_file) if e.get("event") == "asking"]
            farewell = Farewell(ctx, time.monotonic(), asked[-1] if asked else 0)
            await self._until(partial(self._peer.has_left, farewell), float("inf"))
        alone = self._ended_alone or self._is_alone()
        if (ctx.me != NOBODY or ctx.membership.applied_at) and not alone:
            self.shell.feed(fx.Leave(self._for_good))
            # Without links no block can come, but a peer that has only just started may get them yet.
            await self._until(lambda: self._departed or bool(ctx.links), QUIET_SECONDS)
            await self._until(lambda: self._departed or self._finished or self._peer.cut_off, LEAVE_SECONDS)
            # The block that released me may have come from me, and others cannot go on without it.
            await self._neighbours_reach(ctx.view.height, QUIET_SECONDS)
            await self._pass_on_the_last_step()
        self._peer.wind_down()
        if ((replica := self._peer.replica).model or self._peer.recovery.done) and not self._for_good:
            await self._until(lambda: not replica.stocking, LEAVE_SECONDS)
        released = ctx.me not in ctx.view.grid.voters and not self._peer.awaits_heirs
        self.shell.note("stopped", seat_released=released, for_good=self._for_good, reason=self._break_reason)

    async def _pass_on_the_last_step(self) -> None:
        """A voter that has only just got its seat did not vote on that step, and has still to fetch it."""
        ctx, step, start = self._ctx, self._ctx.view.state.training.step, time.monotonic()
        while heirs := sorted(ctx.view.grid.voters & ctx.links):
            now = time.monotonic()
            sending = any(self.shell.transport.is_sending(self._key_of(peer)) for peer in heirs)
            wanted = sending or now < max(start, self._peer.asked_at) + QUIET_SECONDS
            held = any(self._peer.steps.get(peer, 0) >= step for peer in heirs)
            if held or not wanted or now > start + LEAVE_SECONDS:
                return
            self._greet(heirs)
            await asyncio.sleep(4 * POLL_SECONDS)

    async def _linger(self) -> None:
        start = time.monotonic()

        def unwanted() -> bool:
            quiet = time.monotonic() - max(start, self._peer.asked_at) > QUIET_SECONDS
            measured = self.shell.evaluator.step >= self._ctx.view.state.training.step
            return self._interrupted or (quiet and (measured or not self.shell.settings.evaluate))

        # Or they could take my exit for a crash, and wait for me.
        self._greet(sorted(peer for peer in self._ctx.links if peer >= 0))
        await self._neighbours_reach(self._ctx.view.height, LINGER_SECONDS, lambda: self._interrupted)
        served_at = await self._serve_the_model(start)
        await self._until(unwanted, served_at + LINGER_SECONDS - time.monotonic())
        await self._await_the_absent(start + ABSENT_SECONDS)
        await self._serve_the_model(start)  # To neighbours that have linked meanwhile.
        if absent := self._absent():
            self.shell.note("left_behind", peers=absent)

    def _absent(self) -> list[PeerId]:
        """Members that may be back, and have not told me that they have the model."""
        ctx, state = self._ctx, self._ctx.view.state
        # The ledger does not show yet that a neighbour has crashed in its last blocks.
        lost = ctx.view.quiet.union(self._peer.steps).intersection(ctx.down)
        gone = state.membership.away_since.keys() | (lost - state.membership.away)
        return [
            p
            for p in sorted(gone - state.membership.banned - {ctx.me})
            if self._peer.steps.get(p, 0) < state.training.step
        ]

    async def _await_the_absent(self, end: float) -> None:
        ctx, state = self._ctx, self._ctx.view.state

        def expected() -> list[PeerId]:
            since = state.clock - LATELY_SECONDS
            return [
                p
                for p in self._absent()
                if state.membership.seen[p] and state.membership.away_since.get(p, since) >= since
            ]

        if ctx.options.address and not self._interrupted and expected() and time.monotonic() < end:
            self.shell.note("expecting", peers=expected(), seconds=round(end - time.monotonic()))
            while (peers := expected()) and not self._interrupted and time.monotonic() < end:
                self._greet([peer for peer in peers if peer in ctx.links])
                await asyncio.sleep(0.5)

    async def _serve_the_model(self, start: float) -> float:
        """Until my neighbours have it. Returns when I last served one that had not."""
        served_at, state, transport = start, self._ctx.view.state, self.shell.transport
        while not self._interrupted and (peers := self._behind(self._peer.steps, state.training.step)):
            now = time.monotonic()
            sending = any(transport.is_sending(self._key_of(peer)) for peer in peers)
            served_at = now if sending else max(served_at, self._peer.asked_at)
            if now > min(served_at + LINGER_SECONDS, start + SERVING_SECONDS):
                break
            self._greet(peers)
            await asyncio.sleep(0.5)
        return served_at

    def _key_of(self, peer: PeerId) -> bytes:
        return self._ctx.view.state.membership.members[peer].key

    def _behind(self, said: dict[PeerId, int], goal: int) -> list[PeerId]:
        members = (
            peer
            for peer in self._ctx.links
            if peer >= 0 and peer not in self._ctx.view.state.membership.banned
        )
        return [peer for peer in members if said.get(peer, 0) < goal]

    def _greet(self, peers: list[PeerId]) -> None:
        for peer in peers:
            self.shell.transport.send(self._key_of(peer), encode(self._peer.greeting))

    async def _neighbours_reach(
        self, height: int, seconds: float, give_up: Callable[[], bool] = lambda: False
    ) -> None:
        behind, end = partial(self._behind, self._peer.heights, height), time.monotonic() + seconds
        while (peers := behind()) and time.monotonic() < end and not give_up():
            self._greet(peers)
            await self._until(lambda: not behind() or give_up(), 0.5)

    @staticmethod
    async def _until(done: Callable[[], bool], seconds: float) -> None:
        end = time.monotonic() + seconds
        while not done() and time.monotonic() < end:
            await asyncio.sleep(POLL_SECONDS)
