"""The ledger's clock, which blocks advance by no more than their voters have measured.

It decides when absent members lose their seats and expire. No rule that keeps two blocks apart reads it.
"""

from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types.blocks import Block, require

MIN_TICK_SECONDS, MAX_TICK_SECONDS = 20, 3600
"""A block advances the clock within these bounds, or not at all. So a long pause counts as an hour."""
SLACK_SECONDS = 2
"""How far a tick may exceed a voter's own measure. Hostile leaders can so run the clock a ninth fast."""
ABSENCE_TICKS = 6
"""The silence that costs a seat: two minutes or more. To feign it, the hostile must lead all its blocks."""
REMINDER_TICKS = 1
"""A member that no block has shown for so long says that it is there."""
REMINDER_BLOCKS = 3
"""A voter does so as soon as so many blocks have followed a tick."""


def stands(state: State) -> bool:
    """During the organizer's pause, in which any member can still call for blocks."""
    return state.follows(2) and bool(state.amendments.paused_at)


def advance(state: State, block: Block) -> None:
    seconds = block.seconds
    require(seconds == 0 or MIN_TICK_SECONDS <= seconds <= MAX_TICK_SECONDS, "a tick of a wrong length")
    state.clock += 0 if stands(state) else seconds
    if seconds:
        state.recent_ticks = [*state.recent_ticks[-ABSENCE_TICKS:], state.height]


def ticks_ago(state: State, ticks: int, blocks: int = 0) -> int:
    """The last block after which the clock has advanced so often, and then so many `blocks` have come."""
    heights = [height for height in state.recent_ticks if height + blocks <= state.height]
    return heights[-1 - ticks] if len(heights) > ticks else 0


def missing_before(state: State) -> int:
    """A voter is *missing* if no block from this one on has shown it. Two hostile leaders can feign that."""
    return max(ticks_ago(state, REMINDER_TICKS), ticks_ago(state, 0, REMINDER_BLOCKS))


def absent_before(state: State, *, hurried: bool) -> int:
    """Likewise for the loss of its seat. That takes as many leaders as ever, but quick ones will do."""
    ticks = 0 if hurried else REMINDER_TICKS
    return ticks_ago(state, ticks, ABSENCE_TICKS - ticks)


def pace(state: State) -> int:
    """The least seconds that blocks take, or 0 if they are quicker than a tick."""
    recent = ticks_ago(state, 2)
    return MIN_TICK_SECONDS if recent and state.height - recent <= ABSENCE_TICKS else 0


class Stopwatch:
    """One peer's own measure of the time since the ledger's clock last advanced."""

    def __init__(self) -> None:
        self._since: float | None = None
        self._exact = False
        self.defers = False
        """My next block leaves the tick to the one after it."""

    def restart(self, now: float, *, exact: bool) -> None:
        """It is `exact` if I have taken part in the block that advanced the clock."""
        self._since, self._exact = now, exact

    def tick(self, now: float) -> int:
        """What my next block may add to the clock."""
        seconds = 0 if self._since is None else int(now - self._since)
        return min(seconds, MAX_TICK_SECONDS) if seconds >= MIN_TICK_SECONDS else 0

    def allows(self, seconds: int, now: float) -> bool:
        """A peer that has not seen the last tick leaves the check to those that have."""
        return self._since is None or not self._exact or seconds <= now - self._since + SLACK_SECONDS
