"""What an evaluation leaves behind never reaches a gradient that a peer signs."""

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.tasks.base import DamagedData

pytest.importorskip("torch")

SCRIPT = """
import torch
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

class Rows:
    def __len__(self):
        return 4
    def __getitem__(self, at):
        return torch.eye(4)[at] * (1 + (self.augment and torch.rand(()) < 0.2))

@training_script
def main(setup):
    data, model, scores = Rows(), torch.nn.Linear(4, 1), []
    data.augment = True

    def evaluate(model):
        ACT
        return {}

    loader, optimizer = torch.utils.data.DataLoader(data, 1), torch.optim.SGD(model.parameters(), 0.1)
    return ScriptTask(setup, model, lambda x: model(x).mean(), loader, loader, optimizer, metrics=evaluate)
"""
SEEDS = [b"%32d" % number for number in range(12)]


@pytest.mark.filterwarnings("ignore:the script's metrics", "ignore:an evaluation changed")
@pytest.mark.parametrize("local_steps", [1, 2])
@pytest.mark.parametrize(
    ("act", "rebuilds"),
    [
        ("data.augment = False; 1 / model.bias.item(); data.augment = True", 12),
        ("data.augment = bool(model.bias)", 12),
        ("data.augment = False; data.augment = True", 0),
        ("scores.append(model.bias.item())", 1),
    ],
)
def test_a_peer_that_evaluates_gives_the_gradients_of_one_that_does_not(
    founder, install, tmp_path, act, rebuilds, local_steps
):
    install("ported.py", SCRIPT.replace("ACT", act))
    spec, point = founder.prepare("ported:main", local_steps=local_steps), np.zeros(5, np.float32)
    spec = replace(spec, tensors=founder.load(spec).table())
    other = founder.load(spec)
    expected = [other.gradient(point, seed, 1).tobytes() for seed in SEEDS]
    task, found, built = founder.load(spec, files=tmp_path / "files"), [], 0
    for seed in SEEDS:
        task.metrics(point)
        try:
            found.append(task.gradient(point, seed, 1).tobytes())
        except DamagedData:
            task, built = founder.load(spec, files=tmp_path / "files"), built + 1
            found.append(task.gradient(point, seed, 1).tobytes())
    assert found == expected and built == rebuilds
