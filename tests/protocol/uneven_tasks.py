"""Tasks whose gradients are uneven: between coordinates, and between batches."""

import math

import numpy as np

from swarmgrad.tasks import Setup, Task, task_factory


class LoudBlock(Task):
    """Four floats have 200 times the others' noise."""

    def initial(self):
        return np.ones(4096, np.float32)

    def gradient(self, parameters, seed, share):
        noise = np.random.default_rng(list(seed)).standard_normal(len(parameters), np.float32)
        noise[:4] *= 200
        return np.float32(0.1) * parameters + noise

    def loss(self, parameters):
        return float(np.mean(parameters**2))


class RareClass(Task):
    """Logistic regression with one positive in a hundred. Always answering 1% scores 0.056."""

    def examples(self, chance, count):
        labels = (chance.random(count) < 0.01).astype(np.float32)
        return np.c_[np.ones(count), chance.standard_normal((count, 8)) + 0.5 * labels[:, None]], labels

    def initial(self):
        return np.zeros(9, np.float32)

    def gradient(self, parameters, seed, share):
        x, y = self.examples(np.random.default_rng(list(seed)), math.ceil(16 * share))
        return (x.T @ (1 / (1 + np.exp(-x @ parameters)) - y) / len(y)).astype(np.float32)

    def loss(self, parameters):
        x, y = self.examples(np.random.default_rng(0), 50_000)
        return float(np.mean(np.logaddexp(0, x @ parameters) - y * (x @ parameters)))


class Saddle(Task):
    """Its weights begin near zero, where the gradient vanishes, and belong at one."""

    def initial(self):
        return np.full(64, 1e-5, np.float32)

    def gradient(self, parameters, seed, share):
        noise = np.random.default_rng(list(seed)).uniform(0.9, 1.1, len(parameters))
        return np.float32(parameters * (parameters**2 - 1) * noise)

    def loss(self, parameters):
        return float(np.mean((parameters**2 - 1) ** 2))


@task_factory
def make(setup: Setup) -> Task:
    return {"loud": LoudBlock, "rare": RareClass, "saddle": Saddle}[setup.options["kind"]]()
