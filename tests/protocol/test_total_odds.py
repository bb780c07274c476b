"""The odds that the README gives, added up from what a swarm's views ask for."""

from fractions import Fraction
from unittest.mock import patch

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.parts.grid import hostile_odds
from swarmgrad.protocol.rules.parts.lines import capture
from swarmgrad.protocol.rules.training.attesters import Attesters

ODDS = Fraction(2, 10_000)
PEERS, HOSTILE = 100, 15


@pytest.fixture(scope="module", params=[150, 1500, 15_000])
def view(request):
    """With open pledges, in a run of so many steps."""
    with patch("swarmgrad.lab.watched.ENDLESS", request.param):
        swarm = WatchedSwarm(PEERS, gradient=0.3, options={"floats": 64})
    assert swarm.run_until(lambda: bool(swarm.checker.view.pledged), 60)
    return swarm.checker.view


def test_late_lines_their_rings_and_their_coin_share_the_odds_of_early_lines(view):
    """All the hostile try each way at every step, and a key is drawn as often as the first one was."""
    training, steps = view.state.training, view.run.steps
    account, key, short = training.pledges.account, training.key, Fraction()
    for _ in range(3000):
        short += capture(PEERS, HOSTILE, account.lead(PEERS, HOSTILE))
        account = account.charged([(PEERS, HOSTILE)])
    full = steps * PEERS * capture(PEERS - 1, HOSTILE, view.late_lines(0, b"a coin")[0].overruling.lead)
    lost = hostile_odds(PEERS, len(key.keepers), key.needed, HOSTILE) + capture(PEERS, HOSTILE, key.lead)
    assert ODDS / 4 < short + full + lost * steps / key.step < ODDS


def test_tiles_keep_their_odds_although_the_hostile_own_them_all(view):
    lead, tiles = Attesters(view, 0, 0)._standard.lead, view.grid.rows * view.grid.columns
    assert 0 < view.run.steps * tiles * capture(PEERS - 1, HOSTILE - 1, lead) < ODDS
