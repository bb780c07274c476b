"""Who leads each round. Voters take turns in the order of their ranks, which each new seed shuffles."""

from functools import lru_cache

from swarmgrad.crypto.hashing import derive
from swarmgrad.format7.rules import roll
from swarmgrad.format7.rules.state import State
from swarmgrad.protocol.types.run import PeerId


@lru_cache(maxsize=1 << 15)
def rank(seed: bytes, member: PeerId) -> bytes:
    return derive("rank", seed, member)


def order(state: State) -> list[PeerId]:
    """The leaders of the next block's rounds.

    Absent voters come last. They must have a turn too, since it takes a block to show that they are back.
    """

    def place(voter: PeerId) -> tuple[bool, bool, bytes]:
        own = rank(state.rings.seed, voter)
        return not roll.is_here(state, voter), own <= state.turn, own

    return sorted(state.seats.voters, key=place)
