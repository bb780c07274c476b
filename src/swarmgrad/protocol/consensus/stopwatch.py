"""This peer's own measure of the time since the ledger's clock last advanced."""

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.rules.clock import MAX_TICK_SECONDS, MIN_TICK_SECONDS

TOLERANCE_SECONDS = 1.0
"""A leader may have seen the last tick so much earlier than I have."""


class Stopwatch:
    def __init__(self, ctx: Core) -> None:
        self._ctx, self._since, self._is_exact = ctx, 0.0, False

    def restart(self, *, exact: bool) -> None:
        """It is not `exact` after a start or while I catch up, when the last tick may be long past."""
        self._since, self._is_exact = self._ctx.now, exact

    @property
    def due_at(self) -> float:
        """When the next tick should be proposed."""
        return self._since + MIN_TICK_SECONDS

    def seconds(self, round: int) -> int:
        """What a new block should add to the clock.

        Voters who have restarted cannot vouch for a long tick. So only the first round tries one, and only
        until a block has done without it.
        """
        if self._ctx.now < self.due_at:
            return 0
        elapsed = max(int(self._ctx.now - self._since), MIN_TICK_SECONDS)
        is_refused = round or self._ctx.committed_at > self.due_at + TOLERANCE_SECONDS
        return MIN_TICK_SECONDS if is_refused else min(elapsed, MAX_TICK_SECONDS)

    def allowed_at(self, seconds: int) -> float:
        """From when I vote for a block that adds so many seconds."""
        return self._since + seconds - (TOLERANCE_SECONDS if self._is_exact else MIN_TICK_SECONDS)
