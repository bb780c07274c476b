"""The engine's answers to the jobs of training, with real arithmetic."""

from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Diverged, UserError
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import failures, updates
from swarmgrad.node.compute.checkpoints import Checkpoint
from swarmgrad.node.compute.engine import Engine
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules.order import seeds
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.training.jobs import (
    ComputeSlice,
    ComputeUpdate,
    OpenInput,
    TaskFailed,
    Unable,
    Unsteady,
)
from swarmgrad.protocol.types.jobs import Plan, Update, UpdateJob
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.builtin import synthetic

BATCHES = 1000, 1001, 1002


def engine_at(step, **options):
    swarm = WatchedSwarm(1, options={"floats": 3000}, precision=Precision(), **options)
    swarm.advance(step, swarm.hosts)
    assert swarm.step_of(swarm.hosts[0]) == step
    return swarm.hosts[0].engine


def compute(engine, *, age=0, columns=1, twice=False, wanted=lambda: True, batches=BATCHES):
    job = UpdateJob(engine.model.step - age, 0, batches)
    return engine.perform(ComputeUpdate(job, b"job", columns, twice, wanted))


def spoil(engine, change):
    """`change` gets each batch's seed and true gradient."""
    true = engine.task.gradient
    engine.task.gradient = lambda parameters, seed, share: change(seed, true(parameters, seed, share))


def test_an_update_is_the_mean_of_its_batches_under_one_root_for_any_columns():
    engine = engine_at(3)
    made, batches = compute(engine, columns=4), seeds(engine.run, UpdateJob(3, 0, BATCHES))
    assert made.root == compute(engine, twice=True).root
    for column, (blob, path) in enumerate(zip(made.inputs, made.paths, strict=True)):
        assert engine.perform(OpenInput(b"job", made.root, column, 4, path, blob))
        assert not engine.perform(OpenInput(b"other", made.root, column, 4, path, blob))
    mean = np.mean([engine.task.gradient(engine.model.parameters, seed, 1).copy() for seed in batches], 0)
    sent = updates.codec_of(engine.run, 1).decode("input", 0, compute(engine).inputs[0].data)[: len(mean)]
    assert np.linalg.norm(sent - mean) < 0.03 * np.linalg.norm(mean)


def test_a_trial_can_repeat_a_job_of_the_last_step_but_no_older():
    later = engine_at(4)
    assert compute(later, age=1).root == compute(engine_at(3)).root != compute(later).root
    assert compute(later, age=2) is None and compute(later, age=-1) is None


def test_an_update_that_nobody_wants_any_more_is_abandoned():
    engine, calls = engine_at(1), count()
    assert compute(engine, wanted=lambda: next(calls) < 2) is None
    assert compute(engine).root


@pytest.mark.parametrize("fault", [lambda _: 1 / 0, lambda gradient: gradient * np.nan])
def test_only_the_batches_that_fail_are_named(fault):
    engine = engine_at(1)
    bad = seeds(engine.run, UpdateJob(1, 0, BATCHES))[1]
    spoil(engine, lambda seed, gradient: fault(gradient) if seed == bad else gradient)
    assert isinstance(outcome := compute(engine), TaskFailed) and outcome.places == [1]


@pytest.mark.parametrize(("fault", "error"), [(lambda _: 1 / 0, UserError), (lambda x: x * np.nan, Diverged)])
def test_a_peer_on_which_every_batch_fails_stops_and_blames_none(fault, error):
    spoil(engine := engine_at(1), lambda _, gradient: fault(gradient))
    with pytest.raises(error):
        compute(engine)


def slow_and_failing(monkeypatch, fault, is_bad):
    """An engine whose batches take a second by its clock, and a list of those that it computes."""
    engine, calls = engine_at(1), []
    monkeypatch.setattr(failures, "time", SimpleNamespace(monotonic=lambda: len(calls)))
    spoil(
        engine, lambda seed, gradient: calls.append(seed) or (fault(gradient) if is_bad(seed) else gradient)
    )
    return engine, calls


LATE_FAULTS = [lambda _: 1 / 0, lambda gradient: np.append(gradient[1:], np.float32("nan"))]


@pytest.mark.parametrize("fault", LATE_FAULTS)
@pytest.mark.parametrize(
    ("size", "places"), [(1, [0]), (3, [0]), (3, [2]), (3, [0, 2]), (8, [1, 5]), (2, [0, 1])]
)
def test_naming_the_batches_that_fail_takes_no_longer_than_the_deadline_allows(
    monkeypatch, fault, size, places
):
    bad, batches = set(), tuple(range(1000, 1000 + size))
    engine, calls = slow_and_failing(monkeypatch, fault, bad.__contains__)
    assert compute(engine, batches=batches).root
    bad.update(seeds(engine.run, UpdateJob(1, 0, batches))[place] for place in places)
    for _ in range(2):
        calls.clear()
        assert compute(engine, batches=batches).places == places and len(calls) <= 1.3 * size


@pytest.mark.parametrize("fault", LATE_FAULTS)
def test_a_slow_peer_on_which_every_batch_fails_stops_at_its_second_job(monkeypatch, fault):
    engine, _ = slow_and_failing(monkeypatch, fault, lambda _: True)
    assert compute(engine, batches=(1,)).places == [0]
    with pytest.raises(UserError):
        compute(engine, batches=(2,))


def test_a_lack_of_memory_blames_no_batch(monkeypatch):
    def exhausted(*_):
        raise MemoryError

    monkeypatch.setattr(failures, "MEMORY_WAITS", (0,))
    spoil(engine := engine_at(1), exhausted)
    assert isinstance(compute(engine), Unable)


def test_a_machine_that_does_not_repeat_itself_finds_out_when_it_computes_twice():
    engine, calls = engine_at(1), count(1)
    spoil(engine, lambda _, gradient: gradient * next(calls))
    assert compute(engine).root and isinstance(compute(engine, twice=True), Unsteady)


def test_parameters_that_have_changed_in_memory_give_no_update_and_are_replayed():
    root = compute(engine := engine_at(5)).root
    engine.model.parameters[7] += 1
    assert compute(engine) is None and compute(engine).root == root


def test_a_slice_is_not_signed_if_an_input_has_changed_in_memory():
    made = compute(engine := engine_at(2))
    plan, blob = Plan((Update(UpdateJob(2, 0, BATCHES), made.root),), 1, 4), made.inputs[0]
    blob = Blob(blob.digest, bytearray(blob.data))
    job = ComputeSlice(plan, b"slice", 0, [blob], twice=True)
    assert engine.perform(job).size == updates.codec_of(engine.run, 1).size("slice")
    blob.data[100] ^= 1
    assert isinstance(engine.perform(job), Unsteady)


@pytest.mark.parametrize("piece_bytes", [1 << 22, 1024], ids=["one stripe", "stripes of several steps"])
def test_the_radii_of_every_step_come_back_from_the_checkpoints(monkeypatch, piece_bytes):
    monkeypatch.setattr(stripes, "CHUNK_BYTES", piece_bytes)
    engine = engine_at(40, archive=True, rules={"checkpoint_steps": 16})
    history, model = engine.history, engine.history.model_at(0)
    for step in range(1, 41):
        work, _, radii = next(history.radii_from(step))
        assert work.number == step and radii == model.radii.published(history.tune(model, work), model.spec)
        history.advance(model, work)
    assert history.checkpoint_steps() == [0, 16, 32]
    assert history.model_at(40).radii.to_bytes() == model.radii.to_bytes() == engine.model.radii.to_bytes()


def test_peers_that_may_not_compute_still_vouch_for_the_steps_that_they_store():
    swarm = WatchedSwarm(4, options={"floats": 300})
    swarm.advance(2)
    for host in swarm.hosts[2:]:
        host.engine._update_once = lambda *_: Unsteady("a faulty chip")
    swarm.advance(10, swarm.hosts)
    assert sum(note.event == "unfit" for *_, note in swarm.notes) == 2


def test_a_peer_whose_memory_is_full_leaves_the_crews_until_it_can_compute_again(monkeypatch):
    def exhausted(*_, **__):
        raise MemoryError

    monkeypatch.setattr(failures, "MEMORY_WAITS", ())
    swarm = WatchedSwarm(3, options={"floats": 300})
    swarm.advance(2)
    engine = (full := swarm.hosts[swarm.view.crews[0][1]]).engine
    with monkeypatch.context() as patch:
        patch.setattr(engine, "_on_sound_data", exhausted)
        swarm.advance(10, swarm.hosts)
        assert not swarm.contributed(full)
    swarm.wait(10)
    swarm.expect(lambda: swarm.contributed(full))
    assert not swarm.view.state.workers.notices


def test_a_peer_whose_radii_have_changed_in_memory_finds_out_at_the_next_step():
    swarm = WatchedSwarm(4, options={"floats": 300}, rules={"checkpoint_steps": 1000})
    swarm.advance(3, swarm.hosts)
    swarm.hosts[3].engine.model.radii.rare[0] = swarm.hosts[3].engine.model.radii.first / 1000
    swarm.advance(4, swarm.hosts)
    assert [number for _, number, note in swarm.notes if note.event == "diverged"] == [3]
    swarm.expect(lambda: len({host.engine.model.radii.digest for host in swarm.hosts}) == 1)


@pytest.mark.parametrize("local_steps", [1, 2])
def test_a_run_by_batches_follows_its_schedule_by_batches(local_steps, monkeypatch):
    """One member fills a quarter of each step, so the ten steps of the schedule take forty."""
    falling = OptimizerSpec(decay_steps=10, final_rate_share=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: falling)
    rules, options = {"workload": Workload(4, 1, 40)}, {"floats": 300, "local_steps": local_steps}
    swarm = WatchedSwarm(1, steps=10, options=options, rules=rules, archive=True)
    swarm.advance(40, swarm.hosts)
    models = [model.parameters.copy() for model in swarm.hosts[0].engine.history.models_from(0)]
    moves = np.linalg.norm(np.diff(models, axis=0), axis=1)
    assert moves[39] < moves[20] / 2 and moves[20] > moves[8] / 4


def test_a_quick_machine_that_fails_its_batches_keeps_no_slower_pair_from_training():
    swarm = WatchedSwarm(3, options={"floats": 300})
    swarm.hosts[2].profile.gradient_seconds *= 3
    swarm.advance(10)
    assert swarm.view.crews in (((0, 1),), ((1, 0),))
    swarm.hosts[0].engine._update_once = lambda job, _: TaskFailed([0], "a rare operator")
    swarm.advance(5)
    assert not swarm.view.state.training.queue.left_out


def test_nobody_vouches_for_a_certified_slice_of_another_size():
    """Two liars are a whole crew here, so the ring is captured."""
    swarm = WatchedSwarm(4, options={"floats": 300})
    swarm.advance(3, swarm.hosts)
    swarm.observers.clear()  # The promises do not hold against so many liars.
    liars = [swarm.hosts[peer] for peer in swarm.hosts[0].peer.ctx.view.crews[0]]
    for engine in (host.engine for host in liars):
        true = engine.perform
        engine.perform = lambda job, true=true: (
            Blob.of(b"short") if isinstance(job, ComputeSlice) else true(job)
        )
    swarm.wait(20)
    for host in swarm.hosts:
        stored = [host.store.pack_digests("aggregate", step) for step, _ in host.store.packs("aggregate")]
        assert host in liars or not any(Blob.of(b"short").digest in names for names in stored)
        assert swarm.step_of(host) >= host.peer.ctx.view.step - 1


OPTIMIZERS = {
    "adamw with an average": OptimizerSpec("adamw", average_decay=0.9),
    "sgd with a short momentum": OptimizerSpec("sgd", weight_decay=0.1, short_momentum=True),
}


@pytest.mark.parametrize("optimizer", OPTIMIZERS)
@pytest.mark.parametrize("array", ["parameters", "previous", "moments", "average"])
@pytest.mark.parametrize("step", [5, 7, 8])
def test_a_bit_that_flips_in_any_array_of_the_model_reaches_no_hash(optimizer, array, step, monkeypatch):
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: OPTIMIZERS[optimizer])

    def published(flipped):
        swarm = WatchedSwarm(1, options={"floats": 3001}, rules={"checkpoint_steps": 8})
        swarm.advance(step, swarm.hosts)
        # The simulator's store does not hash what it reads, so a checkpoint must be written first.
        swarm.expect(lambda: step < 8 or swarm.hosts[0].store.packs("checkpoint"))
        versions = swarm.hosts[0].engine._versions
        owners = {"parameters": versions.model, "previous": versions.held(step - 1)}
        values = owners[array].parameters if array in owners else getattr(versions.model, f"_{array}")
        if flipped:
            values.view(np.uint8)[-2:-1] ^= 0x40
        swarm.advance(18 - step, swarm.hosts)
        return {block.hashed_step: (block.state_hash, block.checkpoint) for block in swarm.checker.blocks}

    assert published(flipped=True) == published(flipped=False)


def test_an_only_member_computes_its_first_parameters_again_if_one_piece_is_lost(monkeypatch):
    monkeypatch.setattr(synthetic.SyntheticTask, "portable_initial", False)
    swarm = WatchedSwarm(1, options={"floats": 3000}, rules={"checkpoint_steps": 4})
    swarm.advance(6, swarm.hosts)
    (host,) = swarm.hosts
    _, piece = host.store.pack_digests("initial", 0)
    del host.store._blobs["initial", 0][piece]
    swarm.restart([host])
    swarm.advance(3, [host])
    assert host.store.has(piece)


@pytest.mark.parametrize("array", [0, 1])
@pytest.mark.parametrize("sound_loads", [0, 1])
def test_a_bit_that_flips_while_a_model_is_loaded_reaches_no_hash(monkeypatch, array, sound_loads):
    loads = []

    def load_and_flip(checkpoint, advance, assemble=Checkpoint.assemble):
        model, right = assemble(checkpoint, advance)
        if len(loads) == sound_loads:
            model.arrays[array].view(np.uint8)[-2] ^= 0x40
        loads.append(checkpoint.step)
        return model, right

    swarm = WatchedSwarm(1, options={"floats": 3001}, rules={"checkpoint_steps": 8})
    swarm.advance(11, swarm.hosts)
    monkeypatch.setattr(Checkpoint, "assemble", load_and_flip)
    swarm.restart(swarm.hosts)
    swarm.advance(4, swarm.hosts)
    assert swarm.step >= 15 and loads == [8] * (3 + sound_loads)


@pytest.mark.parametrize("array", [0, 1, 2])
def test_a_bit_that_flips_in_the_first_model_reaches_no_hash(monkeypatch, array):
    def admit_and_flip(engine, first, admit=Engine._admit):
        admit(engine, first)
        patch.undo()
        first.arrays[array].view(np.uint8)[-2] ^= 0x40

    def last_state():
        swarm = WatchedSwarm(1, steps=4, options={"floats": 3001})
        swarm.advance(4, swarm.hosts)
        return [each.tobytes() for each in swarm.hosts[0].engine.model.arrays]

    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: OptimizerSpec(average_decay=0.9))
    with monkeypatch.context() as patch:
        patch.setattr(Engine, "_admit", admit_and_flip)
        assert last_state() == last_state()
