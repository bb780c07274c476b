"""Seating, and the counts that safety rests on."""

from collections import Counter
from itertools import combinations
from types import SimpleNamespace

import pytest
from swarmgrad.protocol.rules.membership.membership import deal_odds
from swarmgrad.protocol.rules.parts.grid import CAPTURE_ODDS, Grid, capture_odds, committee_count, draw_layout
from swarmgrad.protocol.rules.parts.lines import RUN_ODDS

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.quorums import fewest_witnesses, majority, quorum
from swarmgrad.protocol.types.run import Rules


def grid(peers, *, hidden=(), banned=(), probationers=(), squeeze=0):
    layout = draw_layout(range(peers), set(range(peers)) - set(hidden), probationers, b"seed", squeeze)
    return Grid(layout, frozenset(banned), frozenset(hidden))


def test_two_quorums_share_more_than_a_third():
    for voters in range(1, 2000):
        assert voters >= quorum(voters) and 3 * (2 * quorum(voters) - voters) > voters
        assert 3 * (quorum(voters) - 1) <= 2 * voters


def test_the_fewest_witnesses_meet_every_quorum_and_every_saved_step():
    for voters, hostile in ((v, h) for v in range(1, 2000) for h in (v * 15 // 100, (v - 1) // 3)):
        witnesses = fewest_witnesses(voters, hostile)
        assert witnesses + quorum(voters) - voters > hostile
        assert witnesses - hostile + majority(voters - hostile) > voters - hostile
        assert witnesses <= quorum(voters)


@pytest.mark.parametrize("peers", [6, 8, 20, 32, 64, 100, 1000])
def test_a_hostile_column_is_unlikely(peers):
    assert capture_odds(peers, committee_count(peers, peers)) <= CAPTURE_ODDS


def test_capture_odds_bound_an_exact_count():
    columns = [set(range(column, 20, 5)) for column in range(5)]
    trios = list(combinations(range(20), 3))
    captured = sum(any(len(column.intersection(trio)) >= 3 for column in columns) for trio in trios)
    assert float(capture_odds(20, 5)) == pytest.approx(captured / len(trios))


@pytest.mark.parametrize("peers", range(1, 60))
def test_everybody_has_one_seat_and_is_its_neighbours_neighbour(peers):
    seated = grid(peers, hidden=range(0, peers - 1, 3), probationers=[peers])
    assert sorted(peer for row in seated.row_members for peer in row) == list(range(peers + 1))
    assert sorted(peer for column in seated.committees for peer in column) == list(range(peers))
    for one, other in combinations(seated.place, 2):
        assert (one in seated.neighbours(other)) == (other in seated.neighbours(one))


def test_the_banned_and_the_hidden_own_no_tile():
    seated = grid(40, hidden=range(10), banned=[20, 21])
    owners = {seated.owner(row, column) for row in range(seated.rows) for column in range(seated.columns)}
    assert not owners & {*range(10), 20, 21}
    assert seated.voters == set(range(40)) - {20, 21}


def test_committees_are_limited_by_dialable_peers_and_by_squeezing():
    assert len(grid(40, hidden=range(38)).committees) == 2
    assert len(grid(40, squeeze=1).committees) == len(grid(40).committees) // 2
    assert len(grid(40, squeeze=9).committees) == 1


@pytest.mark.parametrize("seed", range(20))
def test_each_committee_gets_its_share_of_the_dialable_and_of_the_willing(seed):
    layout = draw_layout(range(100), range(80), (), bytes([seed]), 0, dialable=range(10))
    committees = Grid(layout, frozenset(), frozenset()).committees
    for group in set(range(10)), set(range(80)):
        shares = [len(group.intersection(committee)) for committee in committees]
        assert len(shares) > 1 and max(shares) - min(shares) <= 1


@pytest.mark.parametrize("peers", [100, 1000])
def test_the_committees_of_a_long_run_stay_within_its_odds_even_with_a_layout_for_each_step(peers):
    run = SimpleNamespace(steps=100_000, start=0, rules=Rules())
    run.founded = run
    deals = Counter(deal_odds(run, deal) for deal in range(1, 100_001))
    counts = {odds: committee_count(peers, peers, None, odds) for odds in deals}
    assert sum(deals[odds] * capture_odds(peers, count) for odds, count in counts.items()) < RUN_ODDS
    assert min(counts.values()) > 1


def test_a_longer_run_is_dealt_larger_committees():
    views = [
        Simulation([Profile() for _ in range(100)], steps=n).hosts[0].peer.ctx.view for n in (10, 100_000)
    ]
    assert [(len(view.grid.committees), view.state.membership.deals) for view in views] == [(5, 1), (3, 1)]
