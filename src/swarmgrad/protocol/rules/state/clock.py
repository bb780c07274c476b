"""The ledger's clock, which blocks advance by no more than their voters have measured.

It decides when absent members lose their seats and expire. No rule that keeps two blocks apart reads it.
"""

from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types.blocks import Block, require
from swarmgrad.protocol.types.run import Rules

MIN_TICK_SECONDS, MAX_TICK_SECONDS = 30, 3600
"""A block advances the clock within these bounds, or not at all. So a long pause counts as an hour."""
SLACK_SECONDS = 3
"""How far a tick may exceed a voter's own measure. Hostile leaders can so run the clock a ninth fast."""
PACE_BLOCKS = 8
"""The recent blocks from which the ledger's pace is taken."""
ABSENCE_SECONDS = 1800
"""The silence that costs a seat, if `absence_blocks` would take longer."""
MIN_ABSENCE_BLOCKS = 4
PRESENCES_PER_BLOCK = 128


def advance(state: State, block: Block) -> None:
    seconds = block.seconds
    require(seconds == 0 or MIN_TICK_SECONDS <= seconds <= MAX_TICK_SECONDS, "a tick of a wrong length")
    state.clock += seconds
    if seconds or block.work:
        state.recent_ticks = [*state.recent_ticks[1 - PACE_BLOCKS :], seconds]


def pace(state: State) -> int:
    """The seconds that a step takes, or 0 if steps are quicker than a tick.

    It is the second longest of the last ticks, which neither one pause nor a leader's zero can move.
    """
    return sorted([0, 0, *state.recent_ticks])[-2]


def absence_blocks(rules: Rules, state: State) -> int:
    """A member loses its seat after so many blocks unheard: fewer where they would take over half an hour."""
    if not (seconds := pace(state)):
        return rules.absence_blocks
    fewest = MIN_ABSENCE_BLOCKS + len(state.membership.layout.seats) // PRESENCES_PER_BLOCK
    return min(rules.absence_blocks, max(fewest, ABSENCE_SECONDS // seconds))


class Stopwatch:
    """One peer's own measure of the time since the ledger's clock last advanced."""

    def __init__(self) -> None:
        self._since: float | None = None
        self._exact = False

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
