"""Stand-ins own the tiles of those who cannot, and a large committee serves several columns."""

from collections import Counter

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.rules.parts.grid import BUNDLE_GRADIENTS, MIN_TILES, Grid, draw_layout
from swarmgrad.protocol.types import bitmap

PEERS = 40


def half_behind_nat():
    return [Profile(dialable=peer % 2 == 0) for peer in range(PEERS)]


def run(steps, **options):
    simulation = Simulation(half_behind_nat(), steps=steps, **options)
    assert simulation.run_until(lambda: all(simulation.step_of(h) == steps for h in simulation.hosts), 120)
    return simulation


@pytest.mark.parametrize("peers, dialable", [(5, 1), (16, 8), (40, 2), (40, 40), (103, 60)])
@pytest.mark.parametrize("newcomers", [0, 4])
def test_the_fit_members_of_a_committee_share_its_bounded_tiles_evenly(peers, dialable, newcomers):
    layout = draw_layout(range(peers), range(dialable), range(peers, peers + newcomers), b"seed", 0)
    grid = Grid(layout, frozenset(), frozenset(range(dialable, peers)))
    assert grid.rows >= min(MIN_TILES, peers // layout.committees)
    assert max(map(len, grid.row_members)) <= BUNDLE_GRADIENTS * grid.columns
    for committee in grid.committees:
        load = Counter(owner for column in grid.columns_of(committee[0]) for owner in grid.owners(column))
        fit = [load[peer] for peer in committee if peer < dialable]
        assert sum(fit) == load.total() and max(fit) - min(fit) <= 1


def test_the_archives_hold_the_tiles_of_each_of_a_committees_columns():
    records = list(simulated_records(run(3, archive=True)).steps())
    assert len(records) == 3
    for record in records:
        assert len(record.slices) == 2 * len(record.view.grid.committees)
        for part in record.slices:
            assert all(tile.sound for tile in part.tiles)
            assert sorted(given.peer for given in part.inputs) == bitmap.unpack(part.result.contributors)


@pytest.mark.parametrize("attack", ["sign-flip", "bad-tile"])
def test_a_stand_in_that_lies_is_banned(attack):
    profiles, hostile = half_behind_nat(), {2, 4}
    for peer in hostile:
        profiles[peer].parts = parts_for(attack, first_step=1, settings={}, allies=sorted(hostile))
    simulation = Simulation(profiles, steps=200)
    Checker(simulation, frozenset(hostile))
    ctx = simulation.hosts[0].peer.ctx
    assert all(len(ctx.view.grid.tiles_owned(peer)) >= 1 for peer in hostile)
    assert simulation.run_until(lambda: ctx.view.state.membership.banned == hostile, 120)
