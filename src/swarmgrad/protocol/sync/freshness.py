"""When a peer last knew its roll to be the present one. An old one proves no snapshot."""

from collections.abc import Callable
from datetime import timedelta
from math import inf

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.rules.proofs import TRUST_DAYS

LEAP_SECONDS = 3600.0
"""A wall clock that gains so much between two heartbeats shows a suspend, or has been set."""
WAKING_SECONDS = 120.0
"""For so long after a leap, my links and what they bring may date from before it."""


class Freshness:
    """It goes by the wall clock, since the protocol's own stands still in a suspend."""

    def __init__(self, ctx: Core, age: float, elapsed: Callable[[], float] | None) -> None:
        """The arguments are those of `Memory`."""
        self._ctx, self._elapsed = ctx, elapsed or self._running_seconds
        self._informed_at, self._looked_at, self._started_at = -age, 0.0, inf
        self._awake_at, self._height = -inf, ctx.view.height

    def _running_seconds(self) -> float:
        self._started_at = min(self._started_at, self._ctx.now)
        return self._ctx.now - self._started_at

    @property
    def age(self) -> float:
        return self._elapsed() - self._informed_at

    @property
    def expired(self) -> bool:
        return self.age > timedelta(days=TRUST_DAYS).total_seconds()

    def review(self, is_abreast: Callable[[], bool]) -> None:
        """Call on each heartbeat. It takes a new block, and others who know of no much later one."""
        ctx, now = self._ctx, self._elapsed()
        if now > self._looked_at + LEAP_SECONDS:
            self._awake_at = ctx.now + WAKING_SECONDS
        if ctx.view.height > self._height and ctx.now >= self._awake_at and is_abreast():
            self._informed_at = now
        self._looked_at, self._height = now, ctx.view.height
