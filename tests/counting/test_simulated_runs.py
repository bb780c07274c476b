"""Every batch counts once, whole and at one weight, or the run names it. An outside count checks that."""

import msgspec
import pytest
from msgspec.structs import replace

from swarmgrad.errors import Inexact, UserError
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import failures
from swarmgrad.node.usage import expected_steps, usage_of
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.training.repeats import Repeats
from swarmgrad.protocol.types.amendments import Change, Data
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.founding.calibrate import proven_batches
from tests.counting.count import FOLDER, OPTIMIZER, Count


@pytest.fixture
def one_epoch(tmp_path, monkeypatch):
    """Starts a swarm with data for so many full steps. Unless it is `by_steps`, it asks for an epoch."""
    monkeypatch.syspath_prepend(FOLDER)
    monkeypatch.setattr(failures, "MEMORY_WAITS", ())
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: OptimizerSpec(**OPTIMIZER))

    def start(peers, steps, local_steps=1, by_steps=False, rules=None, **others):
        (data := tmp_path / "data").write_text(str(peers * steps * local_steps))
        task = {"task": "tally:make", "options": {"local_steps": local_steps}, "data": [data]}
        rules = {"workload": Workload(peers, 4, 0 if by_steps else peers * steps), **(rules or {})}
        return WatchedSwarm(peers, steps=steps, rules=rules, precision=Precision(), **task, **others)

    return start


def finish(swarm):
    """The usage and the outside count, once it has checked that no batch is flawed without being named."""
    host = swarm.hosts[0]
    swarm.expect(lambda: swarm.view.state.training.ending and swarm.step_of(host) == swarm.step, 3000)
    usage, count = usage_of(swarm.view), Count.of(host.engine.model.parameters)
    assert count.false_figures(msgspec.to_builtins(usage)) == [], usage
    return usage, count


def fail(swarm, monkeypatch, error, chosen):
    """The task raises `error` wherever `chosen` holds for a seed."""
    sound = swarm.task.gradient

    def gradient(parameters, seed, share):
        if chosen(seed):
            raise error
        return sound(parameters, seed, share)

    monkeypatch.setattr(swarm.task, "gradient", gradient)


def fail_on(swarm, monkeypatch, error, position):
    """On the batch at this position of the run's order, whose number it returns."""
    number = order.batch_at(swarm.run, position)
    fail(swarm, monkeypatch, error, lambda seed: swarm.run.task.dataset.batch(seed).number == number)
    return number


def failed_tries(swarm):
    """A set that grows."""
    found = set()

    def observe(*_):
        if (last := swarm.view.state.training.previous) and last.phase == "failed":
            found.add(last.number)

    swarm.observers.append(observe)
    return found


@pytest.mark.parametrize("peers", [1, 5, 16])
def test_a_calm_swarm_uses_every_batch(one_epoch, peers):
    usage, count = finish(one_epoch(peers, 21))
    assert (usage.used, usage.left_out, count.never) == (21 * peers, 0, set())


def without_helpers(monkeypatch):
    """So that steps go on without late jobs."""
    monkeypatch.setattr(Repeats, "review", lambda _: None)


@pytest.mark.parametrize("has_helpers", [True, False])
def test_every_batch_counts_once_whole_and_at_one_weight_despite_faults(one_epoch, monkeypatch, has_helpers):
    if not has_helpers:
        without_helpers(monkeypatch)
    swarm = one_epoch(7, 30, hostile=[6], attack="selective")
    swarm.advance(5)
    swarm.crash(swarm.hosts[2])
    swarm.hosts[3].profile.gradient_seconds *= 20
    swarm.advance(8)
    swarm.start(swarm.hosts[2])
    usage, count = finish(swarm)
    assert (usage.used, count.never) == (210, set())
    assert any(note["batches"] < 7 for note in swarm.noted("applied")) != has_helpers


@pytest.mark.parametrize("attack", ["withhold", "shirk", "veto"])
def test_tries_that_fail_forgive_no_batch_that_attackers_have_held_back(one_epoch, monkeypatch, attack):
    without_helpers(monkeypatch)
    swarm, until = one_epoch(14, 12, hostile=[12, 13], attack=attack), 0
    failed = failed_tries(swarm)
    fail(swarm, monkeypatch, MemoryError(), lambda _: len(failed) < until)
    swarm.expect(lambda: (last := swarm.view.state.training.last_step) and last.batches < 14)
    until = len(failed) + 4
    usage, count = finish(swarm)
    assert (usage.used, count.never) == (168, set()) and len(failed) >= until


@pytest.mark.parametrize("peers", [1, 6, 7])
def test_outages_near_the_end_cost_no_batch(one_epoch, monkeypatch, peers):
    swarm, until = one_epoch(peers, 8), 0
    fail(swarm, monkeypatch, MemoryError(), lambda _: swarm.now < until)
    failed = failed_tries(swarm)
    for step in 5, 6:
        swarm.advance(step - swarm.step, seconds=1000)
        until = swarm.now + 50
        swarm.wait(50)
    usage, count = finish(swarm)
    assert (usage.used, usage.left_out, count.never) == (8 * peers, 0, set()) and failed


def test_an_outage_that_makes_every_batch_raise_stops_the_peers_and_costs_no_batch(one_epoch, monkeypatch):
    (swarm := one_epoch(7, 8)).advance(6)
    with monkeypatch.context() as patch, pytest.raises(UserError, match="every batch fails on this machine"):
        fail(swarm, patch, OSError(5, "Input/output error"), lambda _: True)
        swarm.advance(2)
    swarm.restart(swarm.hosts)
    assert finish(swarm)[1].never == set()


@pytest.mark.parametrize("by_steps", [False, True])
@pytest.mark.parametrize("error", [KeyError("a rare class"), Inexact("it needs a rare operator")], ids=repr)
def test_a_rare_batch_stops_no_peer_and_every_peer_names_it(one_epoch, monkeypatch, by_steps, error):
    swarm = one_epoch(4, 30, by_steps=by_steps)
    rare = fail_on(swarm, monkeypatch, error, 22)
    _, count = finish(swarm)
    assert rare in count.never and (by_steps or count.never == {rare})
    assert all(map(swarm.contributed, swarm.hosts)) and not swarm.noted("convicted")
    swarm.wait(5)
    for host in swarm.hosts:
        with pytest.raises(UserError, match=f"has left out 1 batch, .* Its number is {rare}\\."):
            usage_of(host.peer.ctx.view).require_enough()


def test_a_batch_that_fails_just_before_the_last_step_is_named_too(one_epoch, monkeypatch):
    swarm = one_epoch(4, 10, by_steps=True)
    late = fail_on(swarm, monkeypatch, KeyError("a rare class"), 35)
    usage, _ = finish(swarm)
    assert (swarm.view.state.training.queue.left_out, usage.left_out_numbers) == (0, (late,))
    with pytest.raises(UserError, match="has left out 1 batch"):
        usage.require_enough()


def test_missing_data_fails_a_run_by_steps_unless_it_was_only_late_at_the_end(one_epoch):
    finish(swarm := one_epoch(4, 10, by_steps=True))
    queue = swarm.view.state.training.queue
    queue.postponed = [queue.next - 1]
    usage_of(swarm.view).require_enough()
    queue.postponed.append(3)
    with pytest.raises(UserError, match=r"before a second try at 1 batch\. Nobody sent the data of 1 batch"):
        usage_of(swarm.view).require_enough()


def test_a_task_that_fails_on_batch_after_batch_ends_the_run_whatever_it_allows(one_epoch, monkeypatch):
    (swarm := one_epoch(2, 200, rules={"max_left_out": 1000})).advance(5)
    fail(
        swarm, monkeypatch, KeyError("a broken file"), lambda seed: seed not in proven_batches(swarm.run.seed)
    )
    with pytest.raises(UserError, match="fails on batch after batch"):
        finish(swarm)[0].require_enough()


def test_a_run_with_too_few_members_takes_more_steps_and_says_so(one_epoch):
    swarm = one_epoch(4, 40, rules={"workload": Workload(4, 1, 160)})
    swarm.advance(12)
    assert (usage_of(swarm.view).used, expected_steps(swarm.view)) == (24, 12 + 34)
    assert (finish(swarm)[0].used, expected_steps(swarm.view)) == (160, 80)


def test_a_run_that_its_organizer_ends_early_has_not_failed(one_epoch):
    swarm = one_epoch(4, 40)
    swarm.propose(at=20, then="end")
    swarm.advance(20 - swarm.step)
    usage = usage_of(swarm.view)
    assert (usage.ended, usage.used, usage.left_out) == (True, 80, 0)


def test_a_round_counts_as_one_batch(one_epoch):
    swarm = one_epoch(1, 4, local_steps=3)
    swarm.advance(3)
    usage = usage_of(swarm.view)
    assert (usage.epoch, usage.used) == (4, 3)


def test_new_data_is_counted_from_its_amendment(one_epoch):
    swarm = one_epoch(4, 40)
    task = swarm.run.task
    swarm.propose(Change(data=Data(0, (), replace(task.dataset, batches=150), 0, 0, 0, 1.0)), at=20)
    swarm.advance(20 - swarm.step)
    usage = usage_of(swarm.view)
    assert (usage.epoch, usage.used, usage.left_out) == (150, 0, 0)
