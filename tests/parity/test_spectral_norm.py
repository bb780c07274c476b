"""The vectors of spectral norm are buffers that turn quickly, and whose values often cross zero."""

import pytest

from swarmgrad.lab.simulator import simulation
from swarmgrad.numeric.specs import OptimizerSpec

from . import calm

torch = pytest.importorskip("torch")

STEPS, RATE = 4, 0.1
TASK = """
import torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

X = torch.randint(-16, 17, (64, 16), generator=torch.Generator().manual_seed(0)) / 8

def build():
    return nn.utils.parametrizations.spectral_norm(nn.Linear(16, 4))

def loss(model, batch=None):
    return nn.functional.mse_loss(model(X), X[:, :4])

@task_factory
def make(setup):
    return TorchTask(setup, build, loss, loss)
"""


def test_a_run_has_pytorchs_vectors(tmp_path, monkeypatch):
    (tmp_path / "normed.py").write_text(TASK)
    monkeypatch.syspath_prepend(tmp_path)
    import normed

    sgd = OptimizerSpec("sgd", RATE, momentum=0.9, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: sgd)
    swarm, model = calm.train(2, STEPS, "normed:make", {"arithmetic": "plain"})
    alone, first = normed.build(), swarm.task.tensors(swarm.task.initial())
    alone.load_state_dict({name: torch.tensor(array) for name, array in first.items()})
    optimizer = torch.optim.SGD(alone.parameters(), RATE, 0.9)
    for _ in range(STEPS):
        optimizer.zero_grad()
        normed.loss(alone).backward()
        optimizer.step()
    last = {name: torch.tensor(array) for name, array in swarm.task.tensors(model.parameters).items()}
    if any(torch.dist(last[name], weight) > 0.02 for name, weight in alone.named_parameters()):
        pytest.fail("even the weights differ, which has another cause")
    for name, vector in alone.named_buffers():
        assert torch.dist(last[name], vector) < 0.01, name
