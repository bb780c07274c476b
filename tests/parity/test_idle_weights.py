"""A run leaves a weight alone in the steps that give it no gradient, just as PyTorch's optimizers do."""

import sys

import numpy as np
import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import Workload

torch = pytest.importorskip("torch")

STEPS = 90
SCRIPT = """
import torch
from torch import nn
from torch.optim import SGD, Adam, AdamW
from torch.utils.data import DataLoader, TensorDataset
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

X = torch.randint(-20, 21, (8 * {batches}, 6), generator=torch.Generator().manual_seed(0)) / 10
ROWS = TensorDataset(X, X[:, :2] * X[:, 2:4] + X[:, 4:], torch.arange(len(X)) // 8)

def build():
    model = nn.ModuleDict(dict(body=nn.Linear(6, 9), heads=nn.ModuleList(nn.Linear(9, 2) for _ in range(3))))

    def loss(batch):
        x, y, numbers = batch
        number = int(numbers[0])
        return (model.heads[{head}](model.body(x).tanh()) - y).square().mean() * {gain}

    return model, loss, DataLoader(ROWS, 8), {optimizer}

@training_script
def main(setup):
    model, loss, loader, optimizer = build()
    yield ScriptTask(setup, model, loss, loader, DataLoader(ROWS, 64), optimizer)
    for batch in loader:
        optimizer.zero_grad({clearing})
        loss(batch).backward()
        optimizer.step()
"""
USUAL = {
    "head": "0 if number % 7 else 1 + number % 2",
    "optimizer": "AdamW(model.parameters(), 0.003, weight_decay=0)",
    "clearing": "",
    "gain": 1,
}
CASES = {
    "rare heads under Adam": {},
    "momentum": {"optimizer": "SGD(model.parameters(), 0.01, 0.9)"},
    "late": {
        "head": "min(number % 3, 2 * (number < 65))",
        "optimizer": "SGD(model.parameters(), 0.01, 0.98)",
    },
    "zeros": {"clearing": "set_to_none=False", "optimizer": "SGD(model.parameters(), 0.01, 0.9)"},
    "true zeros": {"gain": "(number % 4 < 3)", "head": "0"},
    "shared steps": {"size": 2},
    "float64": {"arithmetic": "float64"},
    "exact": {"arithmetic": "exact"},
}


@pytest.mark.parametrize("case", CASES)
def test_a_swarm_exports_pytorchs_heads(case, tmp_path, monkeypatch):
    parts = USUAL | CASES[case]
    size, options = parts.get("size", 1), {"arithmetic": parts.get("arithmetic", "plain")}
    (tmp_path / "headed.py").write_text(SCRIPT.format(**parts, batches=STEPS * size))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delitem(sys.modules, "headed", raising=False)
    monkeypatch.setattr("swarmgrad.node.setup.founding.Twin", lambda *_: None)
    rules = {"workload": Workload(size, 2), "checkpoint_steps": 8}
    swarm = WatchedSwarm(
        4, steps=STEPS, rules=rules, task="headed:main", options=options, precision=Precision()
    )
    swarm.advance(30, swarm.hosts)
    swarm.restart(swarm.hosts[-1:], wipe=True)
    swarm.expect(lambda: all(swarm.step_of(host) == STEPS for host in swarm.hosts), 3000)
    assert not swarm.noted("diverged") and not any("kept" in note for note in swarm.noted("applied"))
    first, ours = map(swarm.task.tensors, (swarm.task.initial(), swarm.hosts[-1].engine.model.parameters))

    model, loss, loader, optimizer = sys.modules.pop("headed").build()
    model.load_state_dict({name: torch.tensor(values) for name, values in first.items()})
    batches = iter(loader)
    for _ in range(STEPS):
        optimizer.zero_grad(set_to_none=not parts["clearing"])
        (sum(loss(next(batches)) for _ in range(size)) / size).backward()
        optimizer.step()
    for name, theirs in model.state_dict().items():
        moved = np.linalg.norm(theirs.numpy() - first[name])
        assert np.linalg.norm(ours[name] - theirs.numpy()) <= 0.05 * moved, name
