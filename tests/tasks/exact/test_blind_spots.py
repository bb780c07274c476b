"""Exact gradients that are far from PyTorch's, where the comparison at founding does not look."""

import pytest

pytest.importorskip("torch")

from swarmgrad.errors import Inexact
from swarmgrad.tasks.exact import mode, operators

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


def unnoticed(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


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
            marks=unnoticed("only the whole gradient is compared"),
        ),
        pytest.param(
            "(model(x) - (x.sin() if rare else x)).square().mean()",
            id="in half of the batches",
            marks=unnoticed("only one batch is compared"),
        ),
    ],
)
def test_founding_notices_a_reversed_gradient(task_of, expression):
    task = task_of(expression)
    with pytest.raises(Inexact, match="% off"):
        task.test_accuracy(task.initial())
