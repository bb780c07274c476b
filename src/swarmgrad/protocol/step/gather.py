"""Waiting for most of a group without letting any member set the pace."""

from collections.abc import Callable, Iterable, Mapping
from typing import TypeVar

from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.types.run import PeerId

T = TypeVar("T")
JITTER_SECONDS = 0.04
MOST = 0.8
SLOW_FACTOR = 2.5


def stragglers(seconds: Mapping[T, float]) -> list[T]:
    """Those that took far longer than the quickest."""
    limit = JITTER_SECONDS + SLOW_FACTOR * min(seconds.values(), default=0)
    return [name for name, took in seconds.items() if took > limit]


class Gather:
    """Closes when the recently punctual have arrived, or when arrivals dry up.

    The clock starts only once half of the others are here, so the hostile can neither start it early nor
    hold it back. `slack` is the extra wait, as a share of the time that this half took.
    """

    def __init__(
        self,
        ctx: Context,
        scope: Scope,
        duty: str,
        peers: Iterable[PeerId],
        slack: float,
        then: Callable[[], None],
    ) -> None:
        self._ctx, self._scope, self._duty, self._slack, self._then = ctx, scope, duty, slack, then
        # From the last commit, since a peer that was slow to apply it finds half of the others here at once.
        self._start = max(ctx.height_began, ctx.now - ctx.step_seconds / 2)
        self._deadline: float | None = None
        self._tier = 0
        self._arrived: set[PeerId] = set()
        self.closed = False
        reachable = [peer for peer in peers if peer not in ctx.down]
        tardy = sorted(filter(self._is_tardy, reachable), key=lambda peer: -ctx.strikes[duty, peer])
        silent = [peer for peer in tardy if not ctx.is_lively(peer)]
        slow = [peer for peer in tardy if ctx.is_lively(peer)]
        self._expected = set(reachable)
        # Of the slow I give up on a third at most, since a quorum needs the rest anyway.
        self._missing = self._expected.difference(
            silent, slow[: max(0, (len(reachable) + 1) // 3 - len(silent))]
        )
        self._others = len(self._missing - {ctx.me})
        scope.after(0, self._review)

    @property
    def hopeless(self) -> bool:
        return not (self._missing or self._arrived)

    @property
    def complete(self) -> bool:
        """Everybody that I wait for has arrived."""
        return not self._missing

    @property
    def outstanding(self) -> set[PeerId]:
        return self._expected - self._arrived

    @property
    def exhausted(self) -> bool:
        """Nobody is left who could still arrive."""
        return self._expected <= self._arrived

    def _is_tardy(self, peer: PeerId) -> bool:
        """A stand-in has no record yet of its new row, where the silent owner that it replaces still sits."""
        ctx = self._ctx
        return peer != ctx.me and (ctx.is_tardy(self._duty, peer) or ctx.is_silent(peer))

    def arrive(self, peer: PeerId, *, head_start: bool = False) -> None:
        """Also call this after the close: it is how a tardy peer is found punctual again.

        A peer with a `head_start` says nothing of how long the others need, so it does not start the clock.
        """
        if head_start and peer in self._missing:
            self._others -= peer != self._ctx.me
        if peer not in self._arrived and (self._deadline is None or self._ctx.now <= self._deadline):
            self._ctx.forgive(self._duty, peer, struck=self.closed)
        self._arrived.add(peer)
        self._missing.discard(peer)
        self._review()

    def excuse(self, peer: PeerId) -> None:
        self._expected.discard(peer)
        if peer in self._missing:
            self._missing.remove(peer)
            self._others -= peer != self._ctx.me
            self._review()

    def hurry(self) -> None:
        """The rest of the swarm is moving on."""
        self._limit(self._slack / 4)

    def _review(self) -> None:
        if self.closed:
            return
        waiting = len(self._missing - {self._ctx.me})
        here = 1 - waiting / self._others if self._others else 0
        tier = (here >= 0.5) + (here >= MOST)
        if not self._missing and self._arrived:
            self.close()
        elif tier > self._tier:
            self._tier = tier
            self._limit(self._slack if tier == 1 else self._slack / 2)

    def _limit(self, slack: float) -> None:
        # A peer that heard of the last commit late has seen little time pass, however slow the links are.
        delay = JITTER_SECONDS + slack * max(self._ctx.now - self._start, self._ctx.step_seconds / 8)
        if self._deadline is None or self._ctx.now + delay < self._deadline:
            self._deadline = self._ctx.now + delay
            self._scope.after(delay, self.close)

    def close(self) -> None:
        if self.closed:
            return
        if not self._arrived:
            # There is nothing to work on, so the first arrival closes.
            self._missing.clear()
            return
        self.closed = True
        for peer in self.outstanding:
            self._ctx.strike(self._duty, peer)
        self._then()
