"""The ledger's clock, and who has been heard by it.

Voters refuse a tick that is longer than the time they have measured. The clock decides when silent members
lose their seats and expire. No rule that keeps two blocks or two results apart depends on it.
"""

from collections.abc import Iterable

from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import State, Tick
from swarmgrad.protocol.types.entries import Presence
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId

MIN_TICK_SECONDS, MAX_TICK_SECONDS = 10, 3600
"""However long the run has stood still, one block advances the clock by an hour at most."""
HEARD_TICKS = 6
HOUR_SECONDS, DAY_SECONDS = 3600, 86_400


def advance(state: State, seconds: int) -> None:
    require(seconds == 0 or MIN_TICK_SECONDS <= seconds <= MAX_TICK_SECONDS, "a tick of a wrong length")
    if seconds:
        state.ticks = [*state.ticks[-HEARD_TICKS:], Tick(state.height, state.clock + seconds)]


def is_heard(state: State, member: PeerId, ticks: int = HEARD_TICKS) -> bool:
    """Whether a block shows that the member has signed something within so many ticks."""
    return state.roll.heard[member] >= state.ticks[-1 - ticks :][0].clock


def hear(state: State, members: Iterable[PeerId], clock: int) -> None:
    heard = state.roll.heard
    for member in members:
        heard[member] = max(heard[member], clock)


def is_recent(state: State, height: int) -> bool:
    """Whether an earlier block lies within the ticks for which a member counts as heard."""
    return state.ticks[0].height <= height < state.height


def time_of(state: State, height: int) -> int:
    """The ledger's time at a recent block."""
    return max(tick.clock for tick in state.ticks if tick.height <= height)


def enter_presence(draft: Draft, presence: Presence) -> None:
    state, signers = draft.state, draft.signers_of(presence.signed)
    require(any(tick.clock == presence.clock for tick in state.ticks), "a presence at no recent tick")
    require(any(state.roll.heard[signer] < presence.clock for signer in signers), "a presence without news")
    draft.check_shares([(presence.signed, draft.domain.heard(presence.clock))])
    hear(state, signers, presence.clock)
