"""A run's account of its batches agrees with an outside count, after each kind of loss."""

import msgspec
import pytest
from msgspec.structs import replace

from swarmgrad.lab import watched
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import calculator
from swarmgrad.node.usage.format6 import usage_of
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.types.amendments import Change, Data
from tests.counting.count import FOLDER, OPTIMIZER, Count
from tests.faults.test_failing_batches import fail


@pytest.fixture
def one_epoch(tmp_path, monkeypatch):
    """Starts a swarm whose run file asks for one epoch, in as many steps as calm peers need."""
    monkeypatch.syspath_prepend(FOLDER)
    monkeypatch.setattr(calculator, "MEMORY_WAITS", ())
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: OptimizerSpec(**OPTIMIZER))
    prepare = simulation.prepare_task
    monkeypatch.setattr(simulation, "prepare_task", lambda *given: replace(prepare(*given), epochs=1))

    def start(peers, steps, few_train=False, local_steps=1, **others):
        monkeypatch.setattr(watched, "ENDLESS", steps)
        (data := tmp_path / "data").write_text(str(peers * steps))
        task = {"task": "tally:make", "options": {"local_steps": local_steps}, "data": [data]}
        return WatchedSwarm(peers, rules={"few_train": few_train}, precision=Precision(), **task, **others)

    return start


def finish(swarm):
    """The usage and the outside count. It first checks that they agree."""
    swarm.advance(swarm.run.steps - swarm.step, swarm.hosts[:1], seconds=100_000)
    usage, count = usage_of(swarm.checker.view, []), Count.of(swarm.hosts[0].engine.model.parameters)
    if false_figures := count.false_figures(msgspec.to_builtins(usage)):
        pytest.fail(f"{false_figures}, but the run says {usage}")  # No expected failure excuses this.
    return usage, count


@pytest.mark.parametrize(("peers", "few_train"), [(1, False), (5, False), (6, True)])
def test_a_calm_swarm_leaves_out_nothing(one_epoch, peers, few_train):
    usage, count = finish(one_epoch(peers, 21, few_train))
    assert (usage.left_out, usage.steps_needed, count.unnamed(msgspec.to_builtins(usage))) == (0, 0, set())


@pytest.mark.parametrize(("peers", "few_train", "step", "tries"), [(7, False, 8, 3), (6, True, 5, 24)])
def test_the_batches_that_an_outage_costs_are_counted(one_epoch, peers, few_train, step, tries):
    swarm = one_epoch(peers, 8, few_train)
    ctx = swarm.hosts[0].peer.ctx
    fail(swarm, lambda spec: spec.step == step and ctx.view.state.membership.redraws < tries)
    usage, count = finish(swarm)
    assert usage.left_out == len(count.never) > 0 and usage.steps_needed > 8


def test_a_run_that_will_end_too_soon_says_so_in_time(one_epoch):
    swarm = one_epoch(4, 40)
    swarm.crash(swarm.hosts[3])
    swarm.advance(12)
    usage = usage_of(swarm.checker.view, [])
    usage.require_enough()
    assert (usage.used, usage.steps_needed) == (36, 54)
    assert "`steps = 54` in the run file, and runs `swarmgrad amend RUN.toml`" in usage.sentences()[-1]


def test_a_run_that_its_organizer_ends_early_has_not_failed(one_epoch):
    swarm = one_epoch(4, 40)
    swarm.propose(at=20, then="end")
    swarm.advance(20 - swarm.step)
    usage = usage_of(swarm.checker.view, [])
    assert (usage.ended, usage.used, usage.left_out) == (True, 80, 0)


def test_a_round_counts_as_one_batch(one_epoch):
    swarm = one_epoch(1, 12, local_steps=3)
    swarm.advance(3)
    usage = usage_of(swarm.checker.view, [])
    assert (usage.epoch, usage.used, usage.dropped) == (4, 3, 0)


def test_new_data_is_counted_from_its_amendment(one_epoch):
    swarm = one_epoch(4, 40)
    task = swarm.run.task
    swarm.propose(Change(data=Data(0, (), replace(task.dataset, batches=150), 0, 0, 0, 1.0)), at=20)
    swarm.advance(20 - swarm.step)
    usage = usage_of(swarm.checker.view, [])
    assert (usage.epoch, usage.used, usage.dropped, usage.left_out) == (150, 0, None, 0)


def under_faults(one_epoch):
    swarm = one_epoch(7, 30, hostile=[6], attack="selective")
    swarm.advance(5)
    swarm.crash(swarm.hosts[2])
    swarm.advance(8)
    swarm.start(swarm.hosts[2])
    return finish(swarm)


def test_what_faults_and_attackers_cost_is_counted(one_epoch):
    usage, count = under_faults(one_epoch)
    assert usage.left_out >= len(count.never) > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/batches-count-unevenly.md")
def test_every_batch_counts_once_whole_and_at_one_weight_despite_faults(one_epoch):
    usage, count = under_faults(one_epoch)
    assert count.unnamed(msgspec.to_builtins(usage)) == set()
