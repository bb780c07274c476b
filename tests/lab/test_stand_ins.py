"""On a tall grid a stand-in clips two rows into one tile, which must be as checkable as any other."""

from collections import Counter

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.rules.grid import BUNDLE_GRADIENTS, Grid, draw_layout
from swarmgrad.protocol.step.audit import Audit
from swarmgrad.protocol.types import bitmap

PEERS = 32


def half_behind_nat():
    return [Profile(dialable=peer % 2 == 0) for peer in range(PEERS)]


def run(steps, **options):
    simulation = Simulation(half_behind_nat(), steps=steps, **options)
    assert simulation.run_until(lambda: all(simulation.step_of(h) == steps for h in simulation.hosts), 120)
    return simulation


@pytest.mark.parametrize("peers, dialable", [(5, 1), (16, 8), (40, 2), (40, 40), (103, 60)])
@pytest.mark.parametrize("newcomers", [0, 4])
def test_each_row_goes_into_one_bounded_tile_of_its_owner(peers, dialable, newcomers):
    layout = draw_layout(range(peers), range(dialable), range(peers, peers + newcomers), b"seed", 0)
    grid = Grid(layout, frozenset(), frozenset(range(dialable, peers)))
    for column, tiles in enumerate(grid.tiles):
        assert sorted(row for rows in tiles.values() for row in rows) == list(range(grid.rows))
        for tile, rows in tiles.items():
            assert len(rows) <= 2 and len(grid.senders(tile, column)) <= BUNDLE_GRADIENTS * grid.columns
            assert {grid.owner(row, column) for row in rows} == {grid.owner(tile, column)}
            assert {grid.tile_of(row, column) for row in rows} == {tile}


def test_a_stand_in_sends_one_tile_and_the_archives_hold_both_of_its_rows():
    records = list(simulated_records(run(3, archive=True)).steps())
    assert len(records) == 3
    for record in records:
        place = record.view.grid.place
        for part in record.slices:
            assert max(Counter(tile.owner for tile in part.tiles).values()) == 1
            assert max(len({place[given.peer][0] for given in tile.inputs}) for tile in part.tiles) == 2
            assert all(tile.sound for tile in part.tiles)
            assert sorted(given.peer for given in part.inputs) == bitmap.unpack(part.result.contributors)


def test_a_wide_audit_finds_its_target_in_the_second_row_of_a_tile(monkeypatch):
    inspect, found = Audit.inspect, []

    def watched(audit, held, attestation, *, thorough):
        if attestation is None:  # Only another column's tile comes without one.
            found.append((held.tile, audit.target))
        inspect(audit, held, attestation, thorough=thorough)

    monkeypatch.setattr(Audit, "inspect", watched)
    place = run(6).hosts[0].peer.ctx.view.grid.place
    assert {tile.row == place[target][0] for tile, target in found} == {True, False}


@pytest.mark.parametrize("attack", ["sign-flip", "bad-tile"])
def test_a_stand_in_that_lies_is_banned(attack):
    profiles, hostile = half_behind_nat(), {2, 4}
    for peer in hostile:
        profiles[peer].parts = parts_for(attack, first_step=1, settings={}, allies=sorted(hostile))
    simulation = Simulation(profiles, steps=200)
    Checker(simulation, frozenset(hostile))
    ctx = simulation.hosts[0].peer.ctx
    assert all(len(ctx.view.grid.rows_owned(peer)) == 2 for peer in hostile)
    assert simulation.run_until(lambda: ctx.view.state.banned == hostile, 120)
