import subprocess
import sys

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab import weakened
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.records import open_records, simulated_records
from swarmgrad.lab.shift import honest_aggregate, shifts
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import claims
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Finding

STEPS = 4


def simulate(attack=None, *, archive=True, **settings):
    """Peers 0 and 1 of 14 attack."""
    profiles = [Profile() for _ in range(14)]
    for profile in profiles[:2] if attack else ():
        profile.parts = parts_for(attack, first_step=1, settings=settings, allies=[0, 1])
    simulation = Simulation(profiles, steps=STEPS, options={"floats": 3000}, archive=archive)
    assert simulation.run_until(lambda: all(simulation.step_of(h) == STEPS for h in simulation.hosts), 60)
    return simulation


@pytest.fixture
def blind_audits(monkeypatch):
    monkeypatch.setattr(claims, "check", lambda _: Finding.INNOCENT)
    with weakened.checkers(0):
        yield


def test_records_hold_the_true_gradients_and_replay_to_the_same_model():
    simulation = simulate()
    run, task = simulation.run, simulation.task
    model = Model(run.optimizer, run.calibration.trainable, task.initial())
    before = {}
    for record in simulated_records(simulation).steps():
        assert record.step == model.step + 1
        before[record.step] = model.parameters.copy()
        for part in record.slices:
            assert sorted(given.peer for given in part.inputs) == bitmap.unpack(part.result.contributors)
            assert all(tile.sound for tile in part.tiles)
            for given in part.inputs:
                record.view.check_signed(given.signed)
                spec = gradients.owed(record.view, given.peer, part.column, model.state_hash())
                gradient = task.gradient(before[spec.step], spec.batch_seed, 1)
                true = record.codec.encode(gradient, spec.batch_seed)[part.column]
                assert np.array_equal(given.values, record.codec.decode("input", part.column, true))
        assert np.array_equal(honest_aggregate(record, []), record.aggregate)
        model.apply(record.codec, [part.packed for part in record.slices], record.radii)
    assert model.state_hash() == simulation.hosts[0].engine.model.state_hash()


def test_reading_can_begin_at_a_later_step():
    assert [record.step for record in simulated_records(simulate()).steps(3)] == [3, 4]


def test_huge_lies_shift_each_slice_by_a_small_share_of_the_radius(blind_audits):
    records = simulated_records(simulate("sign-flip", scale=1000))
    found = [shift for record in records.steps() for shift in shifts(record, [0, 1])]
    assert all(shift.hostile_inputs == 2 for shift in found)
    assert all(0.02 < shift.distance / shift.radius < 0.5 for shift in found)
    assert all(1 < shift.radius / shift.spread < 10 for shift in found)


def test_a_false_tile_that_was_committed_shows_as_unsound(blind_audits):
    records = simulated_records(simulate("bad-tile"))
    tiles = [tile for record in records.steps() for part in record.slices for tile in part.tiles]
    assert {tile.sound for tile in tiles if tile.owner < 2} == {False}
    assert {tile.sound for tile in tiles if tile.owner >= 2} == {True}


def test_a_swarm_without_archives_is_refused():
    with pytest.raises(UserError, match="--archive"):
        next(simulated_records(simulate(archive=False)).steps())


def test_a_folder_without_a_swarm_is_refused(tmp_path):
    with pytest.raises(UserError, match="holds no swarm"), open_records(tmp_path):
        pass


def test_records_of_real_processes(tmp_path):
    options = f"--task synthetic --floats 3000 --peers 4 --steps {STEPS} --archive --dir".split()
    subprocess.run([sys.executable, "-m", "swarmgrad", "local", *options, tmp_path / "run"], check=True)
    with open_records(tmp_path / "run") as records:
        steps = list(records.steps())
    assert [record.step for record in steps] == [1, 2, 3, 4]
    assert all(np.array_equal(honest_aggregate(record, []), record.aggregate) for record in steps)
