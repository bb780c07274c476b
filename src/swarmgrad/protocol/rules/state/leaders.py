"""Which voter leads each round of one height."""

from collections.abc import Collection
from typing import NamedTuple

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.protocol.rules.parts import forfeits
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types.run import PeerId

FAVOURED_ROUNDS = 4
"""The first rounds of a height, which only recent and reliable voters lead."""
SPARE_TURNS = 1
"""A voter that has lost more turns than this, beyond the usual allowance, is not among the first leaders."""
LIVELY_BLOCKS = 12
"""Peers seen this lately lead first. To bar honest ones, the hostile must lead as many blocks in a row."""


class LeaderOrder(NamedTuple):
    """Recent and reliable voters lead first. Later rounds go through everybody.

    Those who are away come last. They must come, since it takes a block to show that they are back.
    """

    favoured: list[PeerId]
    everybody: list[PeerId]

    def leader(self, round: int) -> PeerId:
        order = self.favoured if round < len(self.favoured) else self.everybody
        return order[round % len(order)]


def leader_order(
    state: State, voters: frozenset[PeerId], at_odds: Collection[PeerId], *, owners_are_scarce: bool
) -> LeaderOrder:
    """Those `at_odds` have twice left out one of this step's trainers."""
    # The last leader knew the beacon as it chose its block. So each peer has a rank of its own, which
    # no change to the list can move, and being left out of a few certificates costs it no turn.
    seed = derive("leaders", state.beacon)
    everybody = sorted(
        voters, key=lambda peer: (peer in state.membership.away, digest(seed + peer.to_bytes(8)))
    )
    able = [peer for peer in everybody if peer not in state.membership.away] or everybody
    oldest = max(0, state.height - LIVELY_BLOCKS)
    # A leader knows its beacon first, and could give up each turn whose beacon it dislikes.
    unreliable = set(forfeits.excess(state.lost_turns, voters, SPARE_TURNS))
    # It could also leave out each trainer whose rounding error it dislikes. A step's worth may be chance.
    unreliable.update(forfeits.excess(state.training.omissions, voters, round(state.training.turnout)))
    # A rest counts from its second block, since the last leader may have chosen to cause it.
    slow = (state.training.resting.keys() - state.training.missed.keys()) | state.lapsed().keys()
    slow.update(() if owners_are_scarce else state.training.speeds.laggards)
    alive = [peer for peer in able if state.membership.seen[peer] > oldest and peer not in unreliable]
    quick = [peer for peer in alive if peer not in slow]
    # The hostile need never be slow, and must not be left with over a third of the turns.
    if state.follows(2) and len(quick) < 3 * state.membership.layout.hostile:
        quick = alive
    # Nobody can tell which of such a pair has chosen so. Kept apart, neither has the choice again.
    if len(neutral := [peer for peer in quick if peer not in at_odds]) >= 3 * state.membership.layout.hostile:
        quick = neutral
    return LeaderOrder((quick or able)[:FAVOURED_ROUNDS], everybody)
