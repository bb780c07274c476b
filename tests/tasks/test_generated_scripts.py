"""Scripts put together at random train as in their own loops, in whatever arithmetic `init` gives them."""

import random

import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.base import HiddenState

torch = pytest.importorskip("torch")

SCRIPT = """
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.data import DataLoader, TensorDataset
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

X, Y = torch.randint(10, (2, 12, 4, 10), generator=torch.Generator().manual_seed(1)) / 10
model = nn.ModuleList([{layer}, {then}, nn.Linear(10, 10)])
model.clock, view = nn.Parameter(torch.zeros(())), model[2].weight.detach().t()
optimizer = torch.optim.SGD(model.parameters(), 0.1)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.5, 30)

def loss(batch):
    x, y = batch
    hidden = model[0]({given})
    out = model[2](model[1](hidden[0] if isinstance(hidden, tuple) else hidden))
    if model.clock > 0.95:
        out = {later}
    return {loss} - model.clock

@training_script
def main(setup):
    loader = DataLoader(TensorDataset(X, Y), 12)
    return ScriptTask(setup, model, loss, loader, loader, optimizer, scheduler, epochs=30)
"""
CHOICES = {
    "layer": ["nn.Conv1d(4, 4, 3, padding=1)", "nn.ConvTranspose1d(4, 4, 1)", "nn.LSTM(10, 10)"],
    "then": ["nn.Tanh()", "nn.GELU()", "nn.LayerNorm(10)"],
    "given": ["x", "(10 * x).floor() / 8", "x * (x <= 0.3)", "x + 1e7 - 1e7"],
    "loss": [
        "(out - y)[y != 0.9].square().mean()",
        "F.cross_entropy(out.mT, (10 * y[..., 0]).long())",
        "F.binary_cross_entropy_with_logits(out, (y >= 0.7).float())",
        "F.mse_loss(out, y) + torch.tensor(0.0, requires_grad=True)",
    ],
}
STEPS = 30
LATER = [
    "out + 4 * (x @ view - model[2](x).detach())",
    "out * (x.double() + 1.7e9 > 1.7e9 + 0.35)",
    "out * (1 + scheduler.last_epoch / 30)",
    "out * 10 * optimizer.param_groups[0]['lr']",
]
"""What a script begins to do once it has trained for a while, so that founding cannot see it."""


@pytest.mark.parametrize("seed", range(14))
def test_a_generated_script_ends_at_the_weights_of_its_own_loop(founder, install, seed):
    chance = random.Random(seed)
    later = LATER[seed % len(LATER)] if seed >= 8 else "out"
    source = SCRIPT.format(later=later, **{part: chance.choice(kinds) for part, kinds in CHOICES.items()})
    install("generated.py", source)
    charter = Charter("test", 1, STEPS, founder.prepare("generated:main"), OptimizerSpec())
    run = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]
    task = founder.load(run.task)
    first = weights = task.initial().copy()

    exec(source, script := {})
    model, optimizer, scheduler = script["model"], script["optimizer"], script["scheduler"]
    model.load_state_dict({name: torch.tensor(x) for name, x in task.tensors(first).items()})
    for step in range(STEPS):
        optimizer.zero_grad()
        script["loss"]((script["X"], script["Y"])).backward()
        optimizer.step()
        try:
            weights = weights - scheduler.get_last_lr()[0] * task.gradient(weights, b"%32d" % step, 1)
        except HiddenState as refusal:
            assert later in LATER[2:] and "no peer keeps up to date" in str(refusal)
            return
        scheduler.step()

    def distance(point):
        ours, theirs = task.tensors(point), model.state_dict()
        parts = (theirs[name].numpy() - x for name, x in ours.items() if name != "clock")
        return sum((part**2).sum() for part in parts) ** 0.5

    assert distance(weights) < 0.02 * distance(first), source
