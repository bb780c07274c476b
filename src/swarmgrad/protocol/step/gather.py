"""Waiting for most of a group without letting any member set the pace."""

from collections.abc import Callable, Collection, Iterable, Mapping
from math import inf
from typing import TypeVar

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.types.run import FULL_EFFORT

T = TypeVar("T")
JITTER_SECONDS = 0.04
TIMER_SLACK_SECONDS = 1e-6
"""A timer may fire this early, by rounding."""
HALF_OF_THE_TILES = "half of the tiles"
"""The `Pace` of the time until half of a committee's tiles are here. Late peers cannot lengthen it."""
FIRST_STEP_FACTOR = 3
MOST = 0.8
SLOW_FACTOR = 2.5
PATIENCE, SUSPECTS_PATIENCE = 1 / 8, 1 / 32
"""In steps. A trusted part may overrun the limit by the first, and a suspect its habit by the second."""
WORTH = 1.25
"""A share of the parts is worth a wait, beyond their habit, of this many times that share of a step."""
SILENCE = 3
"""Whatever their habit, the wait since the last arrival is at most this many times their worth."""
CROWD_GRADIENTS = 1.5
"""In a crowd without votes, voters are awaited for so many times as long as my own gradient takes."""
SMALL_SWARM_STEPS = 3
"""Divided among the members, it gives a longer limit to so few that each is a large part of the work."""


def stragglers(seconds: Mapping[T, float]) -> list[T]:
    """Those that took far longer than the quickest."""
    limit = JITTER_SECONDS + SLOW_FACTOR * min(seconds.values(), default=0)
    return [name for name, took in seconds.items() if took > limit]


class Gather:
    """Closes once each part has come or is overdue. Parts that are usually too late are not waited for.

    Lateness counts from the *middle*, when half of the others' parts are here, so the hostile can neither
    start the clock early nor hold it back.
    """

    def __init__(
        self,
        stage: Stage,
        parts: Iterable[Duty],
        limit: float,
        then: Callable[[], None],
        *,
        earliest: float = 0,
        fewest: int = 0,
    ) -> None:
        """A part is worth waiting for if it is usually late by at most `limit` steps.

        The middle is no sooner than `earliest` seconds into the height.
        Until `fewest` parts are here, I wait for the others whatever their habits.
        """
        self._stage, self._ctx, self._then = stage, (ctx := stage.ctx), then
        self.closed = False
        # A peer that was slow to apply the last block finds half of the others here at once.
        self._start = min(stage.started, max(ctx.committed_at, ctx.now - ctx.step_seconds / 2))
        self._fewest = fewest
        self._earliest = stage.started + earliest
        self._middle: float | None = None
        """The time from which lateness counts."""
        self._cap = self._timer = inf
        self._latest = 0.0
        """When the last part came."""
        self._arrived: set[Duty] = set()
        self.outstanding = {part for part in parts if part.peer not in ctx.down}
        self._detours = {
            part for part in self.outstanding if part.peer not in ctx.links and part.peer != ctx.me
        }
        """Relayed parts get a round trip more, as their peers hear of each height through relays too."""
        self._usual = {part: ctx.detector.usual(part) for part in self.outstanding}
        self._timed = ctx.pace.typical(HALF_OF_THE_TILES, 0) > 0
        self._suspects = {part for part in self.outstanding if self._is_suspect(part)}
        self._known_step = min(ctx.step_seconds, 2 * ctx.pace.typical(HALF_OF_THE_TILES, inf))
        """A step's seconds, without its waits for those who fail. Those would lengthen each other."""
        self._limit_steps = max(limit, SMALL_SWARM_STEPS / len(stage.grid.place))
        self.awaited = {part for part, usual in self._usual.items() if (usual or 0) <= self._limit}
        """The outstanding parts that are worth waiting for."""
        voters = stage.grid.voters if 2 * len(stage.grid.voters) <= len(stage.grid.place) else ()
        self._outnumbered = {part for part in self.outstanding if part.peer in voters}
        """Those of voters beside a crowd that may be hostile. Its checks take longer than I wait for them."""
        self.awaited |= self._outnumbered
        self._count = len(self.outstanding)
        self._trusted = len(self.awaited - self._suspects)
        absent = stage.view.state.training.speeds.laggards | {ctx.me}
        self._others = {part for part in self.outstanding if part.peer not in absent}
        """Those whose arrival tells the time."""
        self._alone = stage.grid.voters == {ctx.me}
        """The only voter needs none of the others, who may all be slow."""
        if self._alone:
            self._others &= self.awaited
        stage.scope.after(0, self._review)

    def _is_suspect(self, part: Duty) -> bool:
        """A clean record with me outweighs what the ledger says."""
        clean = self._usual[part] is not None and not self._ctx.detector.failures(part.peer)
        return self._ctx.suspects(part.peer) and not clean

    @property
    def _step(self) -> float:
        """Until one has been timed, it goes by the first half. Where few train, no checks follow that."""
        if self._middle is None or (self._timed and self._ctx.untimed_seconds <= self._known_step):
            return self._known_step
        return (1 if self._stage.view.few_train else FIRST_STEP_FACTOR) * (self._middle - self._start)

    @property
    def _limit(self) -> float:
        return self._limit_steps * self._step

    @property
    def hopeless(self) -> bool:
        return not (self.awaited or self._arrived)

    def is_trusted(self, part: Duty) -> bool:
        """It is outstanding, and I have reason to expect it."""
        return part in self.awaited and part not in self._suspects

    def arrive(self, part: Duty, *, head_start: bool = False) -> None:
        """Also call this after the close: it is how a late peer is found punctual again.

        A part with a `head_start` says nothing of how long the others need, nor of its peer.
        """
        if part in self.outstanding and not head_start:
            lateness = (
                0 if self._middle is None else max(0, self._ctx.now - self._middle - self._detour([part]))
            )
            failed = lateness > self._allowance
            self._ctx.detector.record(part, self._ctx.exchanges, lateness, failed=failed)
        if head_start:
            self._others.discard(part)
        if self._alone and not self._arrived:
            patience = JITTER_SECONDS + SLOW_FACTOR * (self._ctx.now - self._start)
            self._stage.scope.after(patience, self._go_by_myself)
        self._arrived.add(part)
        self._latest = self._ctx.now
        self.outstanding.discard(part)
        self.awaited.discard(part)
        self._review()

    def _go_by_myself(self) -> None:
        self._others.clear()
        self._review()

    def excuse(self, part: Duty) -> None:
        """It will not come, and that is no failure."""
        if part in self.outstanding:
            self._trusted -= self.is_trusted(part)
            for parts in self.outstanding, self.awaited, self._others:
                parts.discard(part)
            self._review()

    def hurry(self) -> None:
        """The rest of the swarm is moving on."""
        self._cap = min(self._cap, self._ctx.now + JITTER_SECONDS + self._span(self._ctx.now) / 4)
        self._review()

    def _span(self, until: float) -> float:
        """A peer that began the height late has seen little time pass, however slow the links are."""
        return max(until - self._start, self._step / 8)

    @property
    def _allowance(self) -> float:
        """The latest that a trusted part may be."""
        return JITTER_SECONDS + self._limit + PATIENCE * self._step

    def _worth(self, parts: Collection[Duty]) -> float:
        return max(WORTH * len(parts) / max(self._count, 1), 2 * SUSPECTS_PATIENCE) * self._step

    def _detour(self, parts: Iterable[Duty]) -> float:
        round_trip = min(self._ctx.pace.typical("attest", 0), self._step / 2)
        return 0 if self._detours.isdisjoint(parts) else round_trip

    def _review(self) -> None:
        ctx = self._ctx
        if self.closed:
            return
        if self._middle is None:
            unlikely = min(len(self._others & self._suspects), len(self._others) // 2)
            here = len(self._others & self._arrived)
            if self._arrived and 2 * here >= len(self._others) - unlikely:
                self._middle = max(ctx.now, self._earliest)
        deadline = max(min(self._deadline(), self._cap), self._voters_due)
        if deadline <= ctx.now + TIMER_SLACK_SECONDS or not self.outstanding:
            self.close()
        elif deadline < self._timer:
            self._timer = deadline
            self._stage.scope.after(deadline - ctx.now, self._wake)

    @property
    def _voters_due(self) -> float:
        if self._outnumbered.isdisjoint(self.outstanding):
            return -inf
        return self._stage.started + CROWD_GRADIENTS * FULL_EFFORT * self._ctx.pace.typical("gradient", 0)

    def _wake(self) -> None:
        if self._timer <= self._ctx.now + TIMER_SLACK_SECONDS:
            self._timer = inf
            self._review()

    def _deadline(self) -> float:
        if self._middle is None or len(self._arrived) < self._fewest:
            return inf
        trusted, grace = self.awaited - self._suspects, SUSPECTS_PATIENCE * self._step
        allowances = [
            min(self._ctx.detector.worst(part), self._limit) + grace for part in self.awaited - trusted
        ]
        if trusted:
            habit = max(map(self._ctx.detector.worst, trusted))
            allowances.append(min(JITTER_SECONDS + habit + self._worth(trusted), self._allowance))
        if 3 * len(trusted) > self._trusted:
            # Over a third do not fail at once. They may take as long again as the first half.
            allowances.append(JITTER_SECONDS + self._span(self._middle))
        dry = max(self._latest, self._middle) + JITTER_SECONDS + SILENCE * self._worth(self.awaited)
        return min(self._middle + max(allowances, default=0), dry) + self._detour(self.awaited)

    def close(self) -> None:
        if self.closed:
            return
        if not self._arrived:
            # There is nothing to work on, so the first arrival closes.
            self._cap = 0
            return
        if self._voters_due > self._ctx.now + TIMER_SLACK_SECONDS:
            self._cap = 0
            self._review()
            return
        self.closed = True
        for part in self.outstanding:
            self._ctx.detector.record(part, self._ctx.exchanges, inf, failed=True)
        self._then()
