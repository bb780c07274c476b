"""The vectors of spectral norm are buffers that turn quickly, and a run cannot follow them."""

import pytest

from swarmgrad.errors import UserError

from . import calm

pytest.importorskip("torch")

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


def test_spectral_norm_is_refused(tmp_path, monkeypatch):
    (tmp_path / "normed.py").write_text(TASK)
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(UserError, match=r"\._u' is a direction that each batch turns, as in spectral norm"):
        calm.train(2, 4, "normed:make", {"arithmetic": "plain"})
