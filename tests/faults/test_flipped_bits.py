"""A machine that flips a bit, in a sum or in memory, is never banned, and that bit never counts."""

from dataclasses import replace
from itertools import count

import pytest

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol import jobs
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import evidence, ladder
from swarmgrad.protocol.step.rota import Rota


@pytest.fixture(params=[False, True], ids=["clean", "marked"])
def marked(request):
    return request.param


def started(*, marked, **options):
    made = WatchedSwarm(8, **options)
    made.advance(2, made.hosts)
    if marked:
        engine, faults = made.hosts[0].engine, [1]
        sound = engine.gradient
        engine.gradient = lambda at, spec: sound(at, spec) + (faults.pop() if faults and not spec.peer else 0)
        made.advance(14 + ladder.NOTICE_STEPS[0], made.hosts)
        assert made.contributed(made.hosts[0]) and made.hosts[0].peer.ctx.marked
        made.notes.clear()
    return made


@pytest.fixture
def swarm(marked):
    return started(marked=marked)


def flipped(data, bit=0):
    changed = bytearray(data)
    changed[len(changed) // 2 + bit // 8] ^= 1 << bit % 8
    return bytes(changed)


def spoil(monkeypatch, swarm, kinds, owner, name, change, times=1):
    """In host 0's jobs of these `kinds`, the next results of a function each get another wrong bit."""
    engine, sound, calls, spoiled = swarm.hosts[0].engine, getattr(owner, name), count(), []
    perform = engine.perform

    def faulty(*given, **named):
        if (call := next(calls)) >= times:
            return sound(*given, **named)
        spoiled.append(change(sound(*given, **named), call))
        return spoiled[-1]

    def flaky(job):
        with monkeypatch.context() as patch:
            if isinstance(job, kinds):
                patch.setattr(owner, name, faulty)
            return perform(job)

    engine.perform = flaky
    return spoiled


def in_sum(clipped, bit):
    return replace(clipped, data=flipped(clipped.data, bit))


def in_inputs(inputs, bit):
    return [flipped(data, bit) for data in inputs]


def assert_no_harm(swarm, steps=30):
    """A clean machine may be marked, and a marked one is not even accused. No wrong tile or slice counts."""
    may_err = set() if swarm.hosts[0].peer.ctx.marked else {0}
    recipes, true = {}, set()

    def witness(host, effect):
        job = getattr(effect, "job", None) if host.number else None
        if isinstance(job, jobs.ClipSlice):
            recipes[digest(evidence.combine_tiles(job.view, job.recipe, job.tiles).data)] = job.recipe
        elif isinstance(job, jobs.RemakeTile) and evidence.remake(job.view, job.tile, job.bundle):
            true.add(job.tile.outcome.digest)
        elif isinstance(job, jobs.ClipTile):
            true.add(host.engine.perform(job).outcome.digest)
        elif isinstance(job, jobs.Repeat | jobs.Contribute) and (view := host.peer.ctx.view).few_train:
            own = gradients.due(view, host.number, host.peer.replica.model.state_hash)
            again = jobs.Repeat(getattr(job, "spec", own), lambda: True, columns=view.grid.columns)
            true.update(blob.digest for blob in host.engine.perform(again).inputs)

    swarm.observers.append(witness)
    first = swarm.step + 2
    swarm.advance(steps, swarm.hosts)
    events = "suspect", "accused", "suspended"
    assert {note["peer"] for event in events for note in swarm.noted(event)} <= may_err
    for block in swarm.checker.blocks:
        for name in block.work.digests if block.work and block.step >= first else ():
            assert true.issuperset(recipes[name].tiles)


@pytest.mark.parametrize(("job", "function"), [(jobs.ClipTile, "clip"), (jobs.ClipSlice, "combine_tiles")])
def test_a_machine_that_spoils_one_sum_is_not_banned(monkeypatch, swarm, job, function):
    spoiled = spoil(monkeypatch, swarm, job, evidence, function, in_sum)
    assert_no_harm(swarm)
    assert spoiled


def test_a_machine_that_spoils_the_packing_of_a_gradient_is_not_banned(monkeypatch, swarm):
    spoiled = spoil(monkeypatch, swarm, jobs.Contribute, Codec, "encode", in_inputs, times=3)
    assert_no_harm(swarm)
    assert spoiled


def test_an_attester_that_spoils_three_sums_in_a_row_accuses_nobody(monkeypatch, swarm):
    spoiled = spoil(monkeypatch, swarm, (jobs.RemakeTile, jobs.Check), evidence, "clip", in_sum, times=40)
    assert_no_harm(swarm)
    assert len(spoiled) >= 3 and swarm.noted("unfit", swarm.hosts[0])


def rotten(blob):
    return Blob(blob.digest, flipped(blob.data))


ROT = {
    jobs.ClipTile: lambda job: replace(job, inputs=[rotten(blob) for blob in job.inputs]),
    jobs.ClipSlice: lambda job: replace(job, tiles=[rotten(blob) for blob in job.tiles]),
    jobs.RemakeTile: lambda job: replace(job, bundle=rotten(job.bundle)),
    jobs.Check: lambda job: replace(
        job, claim=replace(job.claim, exhibits=[rotten(blob) for blob in job.claim.exhibits])
    ),
}


@pytest.mark.parametrize("kinds", [(jobs.ClipTile,), (jobs.ClipSlice,), (jobs.RemakeTile, jobs.Check)])
def test_bytes_that_go_bad_in_memory_bring_no_ban(swarm, kinds):
    engine, swarm.strict = swarm.hosts[0].engine, False
    perform = engine.perform
    engine.perform = lambda job: perform(ROT[type(job)](job) if isinstance(job, kinds) else job)
    assert_no_harm(swarm)
    noticed = swarm.hosts[0].peer.ctx.marked or jobs.Check in kinds
    assert {note["type"] for note in swarm.noted("mishandled")} == ({"FaultyMachine"} if noticed else set())


def test_a_gradient_from_parameters_that_went_bad_is_not_signed(swarm):
    engine, bad = swarm.hosts[0].engine, []
    perform = engine.perform

    def flaky(job):
        if isinstance(job, jobs.Contribute) and not bad:
            bad.append(engine.model.parameters.copy())
            engine.model.parameters[:] += 1
            result = perform(job)
            engine.model.parameters[:] = bad[0]
            return result
        return perform(job)

    engine.perform = flaky
    assert_no_harm(swarm)
    assert "their hash" in swarm.noted("skipped", swarm.hosts[0])[0]["reason"]


@pytest.fixture
def rounds():
    made = started(marked=False, options={"floats": 64, "local_steps": 4})
    assert made.checker.view.run.task.has_rounds
    return made


def test_a_checker_that_spoils_the_packing_of_a_round_is_not_banned(monkeypatch, rounds):
    spoiled = spoil(monkeypatch, rounds, jobs.Repeat, Codec, "encode", in_inputs, times=1)
    assert_no_harm(rounds, 12)
    assert spoiled


def test_a_checker_that_cannot_repeat_a_round_vouches_for_nothing(rounds):
    engine, noise = rounds.hosts[0].engine, count(1)
    sound = engine.gradient
    engine.gradient = lambda parameters, spec: sound(parameters, spec) + (spec.peer != 0) * next(noise)
    assert_no_harm(rounds, 12)
    assert rounds.checker.view.state.trials.unfit == {0}


def test_a_marked_checker_that_is_needed_signs_no_root_that_it_has_got_only_once(monkeypatch):
    swarm = started(marked=True)
    monkeypatch.setattr(Rota, "counts_on", lambda *_: True)
    spoiled = spoil(monkeypatch, swarm, jobs.Repeat, Codec, "encode", in_inputs)
    assert_no_harm(swarm, 12)
    assert spoiled and swarm.checker.view.state.trials.unfit == {0}
