"""Batches of a dataset that fail hold up no epoch, and failed tries cost no sound batch."""

import random
from collections import Counter
from pathlib import Path

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import failures
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.types.run import Workload


@pytest.fixture
def streaming(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    monkeypatch.setattr(failures, "MEMORY_WAITS", ())

    def start(peers, count, total=0, **options):
        (data := tmp_path / "data").write_bytes(random.Random(0).randbytes(2048 * (count + 1)))
        rules = {"workload": Workload(peers, peers, total)}
        return WatchedSwarm(peers, rules=rules, task="records:make", options={}, data=[data], **options)

    return start


def fail(swarm, chosen, error=ValueError):
    """`chosen` is given the numbers of a job's batches, and its step."""
    for host in swarm.hosts:

        def gradient(parameters, seeds, step, sound=host.engine.gradient):
            if chosen({swarm.run.task.dataset.batch(seed).number for seed in seeds}, step):
                raise error("this record cannot be decoded")
            return sound(parameters, seeds, step)

        host.engine.gradient = gradient


def finish(swarm):
    """How often each batch has counted, and has been left out."""
    swarm.expect(lambda: swarm.view.state.training.ending, 100_000)
    swarm.wait(1)
    training = swarm.view.state.training
    assert training.ending == "finished"
    return (
        Counter(order.batch_at(swarm.run, position) for position in positions)
        for positions in (swarm.checker._counted, training.queue.first_left_out)
    )


@pytest.mark.parametrize(
    ("peers", "count", "bad"),
    [
        pytest.param(1, 48, {17}, id="alone"),
        pytest.param(1, 100, set(range(3, 100, 10)), id="a tenth"),
        pytest.param(4, 200, set(range(96, 112)), id="sixteen in a row"),
        pytest.param(7, 50, set(range(3, 50, 10)), id="several crews"),
        pytest.param(4, 160, set(range(0, 160, 3)), id="a third"),
    ],
)
def test_epochs_end_although_some_batches_always_fail(streaming, peers, count, bad):
    swarm = streaming(peers, count, total=2 * count)
    fail(swarm, lambda numbers, _: numbers & bad)
    used, left_out = finish(swarm)
    assert used == dict.fromkeys(set(range(count)) - bad, 2) and left_out == dict.fromkeys(bad, 2)
    assert len(swarm.noted("left_out", swarm.hosts[0])) == 2 * len(bad)


def test_a_batch_that_always_fails_costs_four_tries_in_each_epoch(streaming):
    swarm = streaming(1, 20, total=400)
    fail(swarm, lambda numbers, _: numbers == {17})
    finish(swarm)
    assert len(swarm.noted("batch_failed")) == 4 * 20


@pytest.mark.parametrize("peers", [1, 4, 7])
@pytest.mark.parametrize(("at", "tries"), [(28, 20), (39, 5), (40, 1), (40, 3)])
def test_an_outage_near_the_end_costs_no_batch(streaming, peers, at, tries):
    swarm = streaming(peers, 40 * peers, total=40 * peers)
    fail(swarm, lambda _, step: step == at and swarm.view.state.training.setbacks < tries, MemoryError)
    used, left_out = finish(swarm)
    assert used == dict.fromkeys(range(40 * peers), 1) and not left_out
    assert swarm.view.state.training.tries >= 40 + tries


def fail_at_first(swarm, steps, tries):
    """The task raises an error in the first `tries` at each of these steps."""
    failed = {}

    def fails(_, step):
        seen = failed.setdefault(step, set())
        seen.add(swarm.view.state.training.tries)
        return step in steps and len(seen) <= tries

    fail(swarm, fails)


@pytest.mark.parametrize(
    ("peers", "at", "tries"),
    [
        *((peers, *spell) for peers in (1, 4) for spell in ((28, 20), (28, 21), (39, 5), (40, 1), (40, 2))),
        (7, 40, 3),
        (1, 40, 4),
    ],
)
def test_a_spell_of_errors_near_the_end_costs_no_batch(streaming, peers, at, tries):
    swarm = streaming(peers, 40 * peers, total=40 * peers)
    fail_at_first(swarm, {at}, tries)
    used, left_out = finish(swarm)
    assert len(swarm.noted("batch_failed")) >= tries
    assert not left_out and used == dict.fromkeys(range(40 * peers), 1)


@pytest.mark.parametrize(("steps", "tries"), [(1, 50), (1, 150), (40, 1)])
def test_a_spell_of_errors_gives_up_no_sound_batch(streaming, steps, tries):
    swarm = streaming(1, 60, total=400)
    fail_at_first(swarm, range(steps + 1), tries)
    used, left_out = finish(swarm)
    assert len(swarm.noted("batch_failed")) >= steps * tries
    assert used.total() == 400 and not left_out


@pytest.mark.parametrize(("peers", "at"), [(1, 2), (1, 100), (4, 100)])
@pytest.mark.parametrize("seconds", [15, 10**6])
def test_errors_are_waited_out_but_not_for_long(streaming, peers, at, seconds):
    swarm, times = streaming(peers, 100 * peers, total=100 * peers), []

    def fails(_, step):
        if step == at:
            times.append(swarm.now)
        return step == at and swarm.now < times[0] + seconds

    fail(swarm, fails)
    swarm.expect(lambda: swarm.view.state.training.ending, 1000)
    training = swarm.view.state.training
    expected = ("finished", 0) if seconds == 15 else ("finished", peers) if at == 100 else ("failed", 0)
    assert (training.ending, training.queue.left_out) == expected
    assert times[-1] - times[0] < 60 and training.tries < 400


@pytest.mark.parametrize("peers", [1, 3, 6])
def test_a_run_by_steps_ends_although_its_last_batches_always_fail(streaming, peers):
    swarm = streaming(peers, 10 * peers, steps=10)
    bad = {order.batch_at(swarm.run, position) for position in range(9 * peers, 10 * peers)}
    fail(swarm, lambda numbers, _: numbers & bad)
    used, _ = finish(swarm)
    assert swarm.step == 10 and bad.isdisjoint(used) and len(swarm.noted("batch_failed")) <= 3 * peers


def fail_for(swarm, spells):
    """At each of these steps the task raises errors for so many seconds."""
    began = {}
    fail(swarm, lambda _, step: swarm.now < began.setdefault(step, swarm.now) + spells.get(step, 0))


@pytest.mark.parametrize("peers", [1, 4])
@pytest.mark.parametrize("at", [20, 100])
def test_an_older_run_waits_out_longer_errors(streaming, peers, at):
    swarm = streaming(peers, 100 * peers, total=100 * peers)
    swarm.advance(2)
    age(swarm, 1800)
    fail_for(swarm, {at: 300})
    used, left_out = finish(swarm)
    assert used == dict.fromkeys(range(100 * peers), 1) and not left_out
    assert len({fields["step"] for fields in swarm.noted("batch_failed")}) == 1


def age(swarm, seconds):
    """Two steps take so long each."""
    usual = swarm.hosts[0].profile.gradient_seconds
    for each in seconds, usual:
        for host in swarm.hosts:
            host.profile.gradient_seconds = each
        swarm.advance(2, seconds=20 * seconds)


@pytest.mark.parametrize("peers", [1, 4])
def test_errors_that_come_back_after_one_step_cost_no_batch(streaming, peers):
    swarm = streaming(peers, 40 * peers, total=40 * peers)
    fail_for(swarm, {37: 15, 38: 15})
    used, left_out = finish(swarm)
    assert used == dict.fromkeys(range(40 * peers), 1) and not left_out


def magnify(swarm, number, factor):
    sound, dataset = swarm.task.gradient, swarm.run.task.dataset

    def gradient(parameters, seed, share):
        return sound(parameters, seed, share) * (factor if dataset.batch(seed).number == number else 1)

    swarm.task.gradient = gradient


def test_a_batch_whose_gradient_the_packing_would_cut_is_left_out_and_named(streaming):
    magnify(swarm := streaming(4, 48, 48), 17, 1e18)
    counted, left_out = finish(swarm)
    assert set(left_out) == {17} and set(counted) == set(range(48)) - {17}
    assert {note["reason"] for note in swarm.noted("batch_failed")} == {failures.TOO_LARGE}


def test_a_step_that_the_radii_shorten_is_named(streaming):
    magnify(swarm := streaming(4, 48, 48), order.batch_at(swarm.run, 21), 1000)
    finish(swarm)
    assert {note["step"] for note in swarm.noted("applied") if note.get("kept", 1) < 0.5} == {6}
