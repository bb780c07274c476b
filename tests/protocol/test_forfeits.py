"""What a member lets lapse has an effect only beyond what chance does to the others."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.parts.forfeits import excess
from swarmgrad.protocol.rules.state.leaders import SPARE_TURNS


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ({}, {}),
        ({0: 3, 1: 1}, {0: 3, 1: 1}),
        ({0: 9, 1: 4, 2: 2}, {0: 5}),
        (dict.fromkeys(range(9), 50), {}),
    ],
    ids=["nobody", "a few", "over a third", "everybody"],
)
def test_the_allowance_is_twice_what_a_third_of_the_members_have_reached(counts, expected):
    assert excess(counts, range(9)) == expected


def test_a_leader_that_gives_up_its_turns_gets_no_more():
    swarm = WatchedSwarm(8, hostile=[7], attack="stall")
    swarm.advance(100)
    assert swarm.checker.view.state.lost_turns == {7: SPARE_TURNS + 1}
    assert not any(block.round for block in swarm.checker.blocks[-30:])


def test_members_without_a_vote_do_not_raise_their_own_allowance():
    counts = dict.fromkeys(range(6, 24), 5) | {0: 1, 1: 1}
    assert excess(counts, range(6)) == dict.fromkeys(range(6, 24), 3)
