"""A `TorchTask` has no loop to be tested against, so founding looks for what a run would leave out."""

import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.signing import member_of

pytest.importorskip("torch")

TASK = """
import torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

@task_factory
def make(setup):
    rows, head = torch.eye(4), nn.Linear(2, 1).requires_grad_({learns})
    def build():
        model = nn.Linear(4, 2)
        model.register_buffer("origin", torch.tensor({origin}, dtype=torch.float64))
        return model
    def loss(model, batch):
        return head(model({rows})).square().mean()
    return TorchTask(setup, build, loss, lambda model: model(rows).square().mean())
"""
SOUND = {"learns": False, "origin": 2.0**31, "rows": "rows[batch.indices(8, 4)]"}


@pytest.fixture
def init(founder, install, monkeypatch):
    def run(**parts):
        install("omitting.py", TASK.format(**SOUND | parts))
        charter = Charter("test", 1, 10, founder.prepare("omitting:make"), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    monkeypatch.setattr("swarmgrad.node.setup.founding.Twin", lambda *_: None)
    return run


@pytest.mark.parametrize(
    ("parts", "message"),
    [
        ({"learns": True}, r"`head\.weight` gets a gradient, and would never learn"),
        ({"origin": 1_700_000_060.0}, "would round 'origin'"),
        ({"rows": "rows[batch.indices(8, 4)] + rows[batch.indices(8, 4)]"}, "calls `batch.indices` twice"),
    ],
)
def test_what_a_run_would_leave_out_is_refused(init, parts, message):
    with pytest.raises(UserError, match=message):
        init(**parts)


def test_the_sound_forms_of_those_are_founded(init):
    assert init().task.arithmetic == "exact"
