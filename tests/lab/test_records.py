"""Reading each step's signed inputs, aggregate and radii from outside."""

import subprocess
import sys

import numpy as np
import pytest
from msgspec import structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid, UserError
from swarmgrad.lab.attacks import Attack, parts_for
from swarmgrad.lab.comparison import UNCHECKED
from swarmgrad.lab.records import open_records, simulated_records
from swarmgrad.lab.shift import honest_aggregate, shifts
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import ledger, order
from swarmgrad.protocol.training.jobs import ComputeSlice
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.entries import Tally
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Rules

STEPS = 4
HOSTILE = [0, 1]


def simulate(attack=None, *, archive=True, rules=None, steps=STEPS, **settings):
    profiles = [Profile() for _ in range(14)]
    for profile in profiles[:2] if attack else ():
        profile.parts = parts_for(attack, first_step=1, settings=settings, allies=HOSTILE)
    simulation = Simulation(profiles, steps=steps, rules=rules, options={"floats": 3000}, archive=archive)
    honest = simulation.hosts[2:]
    assert simulation.run_until(lambda: all(simulation.step_of(host) == steps for host in honest), 120)
    return simulation


def test_records_hold_the_true_gradients_and_replay_to_the_same_model():
    simulation = simulate("sign-flip")
    run, task = simulation.run, simulation.task
    model = Model(run.optimizer, run.calibration.trainable, task.initial())
    for record in simulated_records(simulation).steps():
        assert record.step == model.step + 1 and np.array_equal(record.parameters, model.parameters)
        assert all(update.sound for update in record.updates)
        assert all(len(update.signers) > record.view.hostile for update in record.updates)
        for part in record.slices:
            assert part.sound
            for given in part.inputs:
                (seed,) = order.seeds(run, given.update.update.job)
                name = given.update.update.job.name(record.view.domain.run_id)
                true = record.codec.encode(task.gradient(model.parameters, seed, 1), name)[part.column]
                assert np.array_equal(given.values, record.codec.decode("input", part.column, true))
        assert np.array_equal(honest_aggregate(record, HOSTILE), record.aggregate)
        model.apply(record.codec, [part.packed for part in record.slices], record.radii)
    assert model.state_hash() == simulation.hosts[2].engine.model.state_hash()


def test_each_input_comes_with_signatures_that_can_be_checked():
    record = next(simulated_records(simulate()).steps())
    for update in record.updates:
        update.check_signatures()
    first, second = record.updates[:2]
    first.tallies[0] = structs.replace(first.tallies[0], signed=second.tallies[0].signed)
    with pytest.raises(Invalid, match="bad BLS signature"):
        first.check_signatures()


def test_true_updates_pass_although_a_leader_has_swapped_their_signatures(monkeypatch):
    build = ledger.build

    def swap(*given):
        block = decode_block(build(*given))
        entries = list(block.entries)
        places = [at for at, entry in enumerate(entries) if isinstance(entry, Tally)]
        for at, other in zip(places, reversed(places), strict=True):
            signed = structs.replace(entries[at].signed, signature=block.entries[other].signed.signature)
            entries[at] = structs.replace(entries[at], signed=signed)
        return encode(structs.replace(block, entries=tuple(entries)))

    monkeypatch.setattr(ledger, "build", swap)
    record = next(simulated_records(simulate()).steps())
    first, domain = record.updates[0], record.view.domain
    tally = first.tallies[0]
    message = domain.share(tally.try_number, tally.job, tally.result)
    assert not record.view.certificates.verify_bls(tally.signed.signers, message, tally.signed.signature)
    for update in record.updates:
        update.check_signatures()
    first.tallies[0] = structs.replace(tally, signed=record.updates[1].tallies[0].signed)
    with pytest.raises(Invalid, match="bad BLS signature"):
        first.check_signatures()


def test_reading_can_begin_at_a_later_step():
    assert [record.step for record in simulated_records(simulate()).steps(3)] == [3, 4]


def test_huge_lies_that_count_show_and_shift_no_slice_by_more_than_its_radius():
    records = list(simulated_records(simulate("sign-flip", rules=UNCHECKED, scale=1000)).steps())
    assert all(update.sound != (update.signers[0] in HOSTILE) for r in records for update in r.updates)
    found = [shift for record in records for shift in shifts(record, HOSTILE)]
    assert all(shift.hostile_inputs == 2 and 0.3 < shift.distance / shift.radius <= 1 for shift in found)


class LongSlice(Attack):
    def result(self, job, result):
        return Blob.of(b"\xff\xff\x88\xff" * (result.size // 4)) if isinstance(job, ComputeSlice) else result


def test_a_false_slice_that_counts_shows_and_stays_within_its_radius():
    records = list(simulated_records(simulate(f"{__name__}:LongSlice", rules=UNCHECKED)).steps())
    parts = [part for record in records for part in record.slices]
    assert all(part.sound != (part.result.signed.signers[0] in HOSTILE) for part in parts)
    assert 0.3 < max(shift.distance / shift.radius for r in records for shift in shifts(r, HOSTILE)) <= 1


def test_a_swarm_that_has_pruned_its_steps_is_refused():
    with pytest.raises(UserError, match="--archive"):
        next(simulated_records(simulate(archive=False, rules=Rules(checkpoint_steps=2), steps=12)).steps())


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
