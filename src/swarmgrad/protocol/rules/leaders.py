"""Who leads each round. Voters take turns in an order that is shuffled by each new seed, and now and then."""

from functools import lru_cache

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import roll
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.run import PeerId

ORDER_BLOCKS = 256
"""One order lasts so long. Before any seed it follows from the run's id, which the organizer can choose
so that its allies lead in a row. It cannot find an id that does this in more than a few orders."""
SILENT_BLOCKS = 8
"""So many certificates are the work of several leaders, so no single one can make a voter seem silent."""


@lru_cache(maxsize=1 << 15)
def rank(seed: bytes, number: int) -> bytes:
    return derive("rank", seed, number)


def turn_of(state: State, voter: PeerId) -> bytes:
    """The voter's rank in the present order."""
    return rank(state.rings.seed, state.height // ORDER_BLOCKS << 32 | voter)


def is_silent(state: State, voter: PeerId) -> bool:
    """Whether it has lately been in no block's certificate."""
    return state.roll.voted[voter] < state.height - SILENT_BLOCKS


def demoted(state: State) -> list[PeerId]:
    """Voters that are likely to waste their turn. There is room for all the hostile, and for no more."""
    scores = state.workers.scores
    late = sorted(scores, key=lambda member: (-scores[member], member))
    suspects = [*(member for member in late if scores[member] > 1), *state.skipped, *late]
    if state.revision >= 2:
        silent = (voter for voter in state.seats.voters if is_silent(state, voter))
        suspects += sorted(silent, key=lambda voter: (state.roll.voted[voter], voter))
    awake = (peer for peer in dict.fromkeys(suspects) if roll.is_here(state, peer))
    return [peer for peer in awake if peer in state.seats.voters][: state.seats.hostile]


def pass_turn(state: State, leaders: list[PeerId], maker: PeerId) -> None:
    """The `leaders` are those of the block that the maker has just made."""
    skipped = dict.fromkeys([*leaders[: leaders.index(maker)], *state.skipped])
    state.skipped = tuple(peer for peer in skipped if peer != maker)[: state.seats.hostile]
    state.turn = turn_of(state, maker)


def order(state: State) -> list[PeerId]:
    """The leaders of the next block's rounds.

    Absent voters come last. They must have a turn too, since it takes a block to show that they are back.
    If the others are few, all take turns alike. Otherwise attackers could have every turn, and keep them out.
    """
    absent = {voter for voter in state.seats.voters if not roll.is_here(state, voter)}
    are_few = len(state.seats.voters) - len(absent) <= 2 * state.seats.hostile
    lateness = {} if are_few else dict.fromkeys(demoted(state), 1) | dict.fromkeys(absent, 2)

    def place(voter: PeerId) -> tuple[int, bool, bytes]:
        own = turn_of(state, voter)
        return lateness.get(voter, 0), own <= state.turn, own

    return sorted(state.seats.voters, key=place)
