"""A class that one batch in two hundred holds is learnt as well by a calm swarm as by one process."""

import numpy as np

from swarmgrad.lab.simulator import simulation
from swarmgrad.numeric.specs import OptimizerSpec

from . import calm

PEERS, STEPS, RATE = 4, 800, 0.05
TASK = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

SHARE = 3e-4

def points(random, labels):
    return np.c_[random.normal(size=(len(labels), 8)) + 0.5 * labels[:, None], np.ones(len(labels))]

class Logistic(Task):
    def initial(self):
        return np.zeros(9, np.float32)

    def gradient(self, parameters, seed, share):
        random = np.random.default_rng(list(seed))
        x = points(random, labels := random.random(16) < SHARE)
        return ((1 / (1 + np.exp(-x @ parameters)) - labels) @ x / 16).astype(np.float32)

    def loss(self, parameters):
        random = np.random.default_rng(0)
        usual, rare = (points(random, np.full(20_000, label)) @ parameters for label in (0, 1))
        return float((1 - SHARE) * np.logaddexp(0, usual).mean() + SHARE * np.logaddexp(0, -rare).mean())

@task_factory
def make(setup):
    return Logistic()
"""


def excess_loss(seed):
    """Over that of Adam on the plain mean of the same batches."""
    swarm, model = calm.train(PEERS, STEPS, "logistic:make", {}, seed)
    task, mean, square = swarm.task, 0, 0
    alone = task.initial()
    for step, seeds in enumerate(calm.batch_seeds(swarm.run), 1):
        slope = np.mean([task.gradient(alone, seed, 1) for seed in seeds], 0)
        mean, square = 0.9 * mean + 0.1 * slope, 0.95 * square + 0.05 * slope**2
        alone = alone - RATE * mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.95**step)) + 1e-8)
    return task.loss(model.parameters) / task.loss(alone) - 1


def test_a_very_rare_class_costs_at_most_two_percent(tmp_path, monkeypatch):
    (tmp_path / "logistic.py").write_text(TASK)
    monkeypatch.syspath_prepend(tmp_path)
    adam = OptimizerSpec(learning_rate=RATE, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: adam)
    assert excess_loss(0) < 0.02
