"""Exact gradients that are far from PyTorch's in one tensor, in some batches, or only for later weights."""

from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

pytest.importorskip("torch")

from swarmgrad.errors import Inexact
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.accuracy import AccuracyCheck
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.exact import attention, compute, mode, operators
from swarmgrad.tasks.exact.kernels import Kernels
from swarmgrad.tasks.pytorch import torch_task

TASK = """
import torch
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

@task_factory
def make(setup):
    def loss(model, rare=False):
        x = torch.randn(64, 16)
        return EXPRESSION

    build = lambda: torch.nn.Linear(16, 16)
    return TorchTask(setup, build, lambda model, batch: loss(model, batch.seed[0] > 127), loss)
"""


@pytest.fixture
def task_of(founder, install, monkeypatch):
    """The exact sine of these tasks has the wrong sign."""

    def load(expression):
        install("blind.py", TASK.replace("EXPRESSION", expression))
        return founder.task("blind:make", arithmetic="exact")

    sine = operators.FLOAT32["sin"]
    monkeypatch.setitem(operators.FLOAT32, "sin", lambda x: -sine(x))
    mode._exact_version.cache_clear()
    yield load
    mode._exact_version.cache_clear()


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("(model(x) - x.sin()).square().mean()", id="everywhere"),
        pytest.param(
            "(x @ model.weight).square().mean() + (model.bias * x.sin()).mean() / 10",
            id="in one tensor",
        ),
        pytest.param(
            "(model(x) - (x.sin() if rare else x)).square().mean()",
            id="in half of the batches",
        ),
    ],
)
def test_founding_notices_a_reversed_gradient(task_of, expression):
    task = task_of(expression)
    with pytest.raises(Inexact, match="% off"):
        task.test_accuracy(task.initial())


SEEDS = [bytes([number]) * 32 for number in range(4)]


@pytest.mark.parametrize(("local_steps", "steps"), [(1, 64), (32, 2)])
def test_a_run_stops_with_the_cause_once_its_weights_make_exact_gradients_wrong(
    task_of, monkeypatch, local_steps, steps
):
    monkeypatch.setattr(torch_task, "prove", lambda device: None)
    task_of("((y := model(x)) - 1 - (9 * y.sin() if model.bias.mean() > 0.26 else 0)).square().mean()")
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: OptimizerSpec(learning_rate=0.01))
    options, full_steps = {"arithmetic": "exact", "local_steps": local_steps}, {"workload": Workload(2, 2)}
    swarm = WatchedSwarm(1, task="blind:make", options=options, rules=full_steps)
    with pytest.raises(Inexact, match=rf"by step {steps + 2} .*% off.*float64"):
        swarm.advance(steps + 8, swarm.hosts)


def test_a_check_that_runs_out_of_memory_is_made_later(task_of, monkeypatch):
    task, tried = task_of("(model.weight * (1 + 0 * model.weight).sin()).sum()"), []
    probe, spec = task._gradient_in, SimpleNamespace(arithmetic="exact", local_steps=1, has_rounds=False)

    def cramped(*arguments):
        if step < 72:
            raise MemoryError
        return probe(*arguments)

    monkeypatch.setattr(task, "_gradient_in", cramped)
    check = AccuracyCheck(SimpleNamespace(task=spec, start=0))
    with pytest.raises(Inexact, match="% off"):
        for step in range(65, 129):
            if check.is_due(step):
                tried.append(step)
                with suppress(MemoryError):
                    check.check(step, bytes(32), task.initial(), task)
    assert tried == [65, 66, 68, 72, 73, 74]


def test_one_reversed_tensor_is_named_during_a_run(task_of):
    task = task_of("(x @ model.weight).square().mean() + (model.bias * model.bias.detach().sin()).mean()")
    assert "'bias' is then 200% off" in task.inaccuracy(task.initial(), SEEDS)


@pytest.mark.parametrize(("of", "stops"), [("torch.ones(16, 16)", True), ("x[:16]", False)])
def test_an_error_of_a_third_stops_a_run_unless_it_averages_away(task_of, of, stops):
    task = task_of(f"(model.weight * (x[16:32] + ({of} + 0 * model.weight).sin() / 5)).sum()")
    assert bool(task.inaccuracy(task.initial(), SEEDS)) == stops


def test_weights_whose_terms_have_come_to_cancel_are_noticed(task_of):
    task = task_of("(model(x[:, :8].repeat(1, 2) * torch.tensor([1.0] * 8 + [3.0] * 8)) - x).square().mean()")
    point = task.initial()
    assert task.inaccuracy(point, SEEDS) is None
    weight = point[:256].reshape(16, 16)
    weight[:, :8] *= 1e6
    weight[:, 8:] = weight[:, :8] / -3
    assert "magnifies their rounding" in task.inaccuracy(point, SEEDS)


@pytest.mark.parametrize("dropout", [0.0, 0.1])
def test_attention_is_judged_rightly_where_float32_itself_loses_the_scores(task_of, monkeypatch, dropout):
    """All keys share a large part, as in Pythia."""
    names = "y := model(x)[None, None], first := (torch.arange(16) == 0) * 3e4"
    attend = "torch.nn.functional.scaled_dot_product_attention"
    output = f"{attend}(y + first, y.roll(1, -1) * (first == 0) + first, y, dropout_p={dropout})"
    task = task_of(f"({names}, ({output} - x).square().mean())[-1]")
    assert task.inaccuracy(task.initial(), SEEDS) is None
    task.test_accuracy(task.initial())
    monkeypatch.setattr(attention, "conditioning", lambda query, key: (query.new_ones(()), 0))
    with compute.using(Kernels()):
        assert "magnifies their rounding" in task.inaccuracy(task.initial(), SEEDS)


@pytest.mark.parametrize("distance", [0, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3])
@pytest.mark.parametrize(
    "expression",
    [
        "(model(x) - x).square().mean()",
        "(model(x) - x).abs().mean()",
        "(model(x) - x).square().mean().sqrt()",
        "torch.nn.functional.cross_entropy(model(torch.eye(16) + x[:16] / 99) * 18, torch.arange(16))",
    ],
)
def test_a_model_at_its_optimum_is_not_stopped(task_of, expression, distance):
    task = task_of(expression)
    best = np.append(np.eye(16), np.zeros(16)) + distance * np.random.default_rng(0).normal(size=272)
    assert task.inaccuracy(best.astype(np.float32), SEEDS) is None


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "error",
    ["x @ w - x @ t", "(x @ w).tanh() - (x @ t).tanh()", "unit(x @ w) - unit(x @ t)", "x @ w - labels"],
)
def test_a_student_with_rounded_weights_that_matches_its_teacher_is_not_stopped(task_of, error, seed):
    """Against `labels` only one residual is left in PyTorch, and the exact product leaves its rounding."""
    names = {
        "x": "(x * 32).round() / 32",
        "w": "model.weight + ((model.weight * 128).round() / 128 - model.weight).detach()",
        "t": "(torch.arange(256).view(16, 16) ** 2 % 127 - 63) / 128",
        "unit": "torch.nn.functional.normalize",
        "labels": "(x[:, :, None] * t).sum(1) + (torch.arange(len(x) * 16).view(-1, 16) == 0)",
    }
    steps = "".join(f"{name} := {value}, " for name, value in names.items())
    task = task_of(f"({steps}({error}).abs().mean())[-1]")
    best = np.append((np.arange(256) ** 2 % 127 - 63) / 128, np.zeros(16))
    best += np.random.default_rng(seed).uniform(-1e-3, 1e-3, 272)
    assert task.inaccuracy(best.astype(np.float32), SEEDS[seed:] + SEEDS[:seed]) is None


def test_checks_that_fail_now_and_then_end_no_run(task_of, monkeypatch):
    monkeypatch.setattr(torch_task, "prove", lambda device: None)
    verdicts = iter(["off", "off", None, "off", "off", None])
    monkeypatch.setattr(torch_task, "later_fault", lambda *_: next(verdicts))
    task_of("model(x).square().mean()")
    swarm = WatchedSwarm(1, task="blind:make", options={"arithmetic": "exact", "local_steps": 16})
    swarm.advance(11, swarm.hosts)
    assert not list(verdicts)
