"""The counts that safety rests on, for every roll and however few of it are seated."""

import pytest
from swarmgrad.protocol.rules.parts.grid import CAPTURE_ODDS, capture_odds, draw_layout, hostile_odds
from swarmgrad.protocol.rules.state.state import Case
from swarmgrad.protocol.rules.trials import juries
from swarmgrad.protocol.types.statements import Charge

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.quorums import fewest_voters, most_hostile, quorum, tolerated
from swarmgrad.protocol.types.records import Signed


def test_every_roll_fills_its_floor_and_goes_on_there_without_the_faulty():
    for members in range(1, 2501):
        hostile = most_hostile(members)
        floor, faulty = fewest_voters(hostile), tolerated(hostile)
        assert hostile <= faulty and 3 * faulty < floor <= members and floor - faulty >= quorum(floor)


@pytest.mark.parametrize("members", [7, 40, 130, 200, 1800])
@pytest.mark.parametrize("seated", [0, 0.5, 0.9])
def test_neither_a_column_nor_a_jury_falls_to_the_hostile_of_the_whole_roll(members, seated):
    hostile = most_hostile(members)
    voters = list(range(max(fewest_voters(hostile), int(seated * members))))
    state = Simulation([Profile()]).hosts[0].peer.ctx.view.state.draft()
    state.membership.layout = draw_layout(voters, voters, (), b"seed", 0, hostile)
    assert capture_odds(len(voters), state.membership.layout.committees, hostile) <= CAPTURE_ODDS
    case = Case(Signed(0, bytes(8), b"", bytes(64)), Charge.GRADIENT, True, (1,), 1, 1)
    for _ in range(4):
        case = juries.with_new_panel(state, case, voters)
        panel, needs = case.panels[-1], case.thresholds[-1]
        for size, votes in (
            (len(panel), needs.votes),
            (min(len(panel), juries.FIRST_JURORS), needs.first_votes),
        ):
            assert hostile_odds(len(voters), size, votes, tolerated(hostile)) < juries.FALSE_VERDICT_ODDS
    # The last panel is decided by the honest alone, with a tenth of them asleep.
    assert needs.votes <= 0.9 * len(panel) * (1 - hostile / len(voters))
