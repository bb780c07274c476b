"""SGD with momentum converges in a calm swarm wherever it does on the plain mean of the same batches."""

from pathlib import Path

import numpy as np
import pytest

from swarmgrad.lab.simulator import simulation
from swarmgrad.numeric.specs import OptimizerSpec

from . import calm

PEERS = 2


@pytest.mark.parametrize(
    ("momentum", "share", "steps"), [(0.9, 0.25, 100), (0.9, 0.73, 100), (0.98, 0.11, 250)]
)
def test_sgd_converges_at_a_share_of_its_highest_stable_rate(momentum, share, steps, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)
    sgd = OptimizerSpec("sgd", share * 2 * (1 + momentum), momentum, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: sgd)
    swarm, model = calm.train(PEERS, steps, "steep:make", {})
    task, velocity = swarm.task, 0
    alone = task.initial()
    for seeds in calm.batch_seeds(swarm.run):
        velocity = momentum * velocity + np.mean([task.gradient(alone, seed, 1) for seed in seeds], 0)
        alone = alone - sgd.learning_rate * velocity
    assert task.loss(model.parameters) < 2 * task.loss(alone)
