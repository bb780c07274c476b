"""A quadratic loss whose minimum each batch moves at random."""

import numpy as np

from swarmgrad.tasks import Task, task_factory

FLOATS = 256
MINIMUM = np.linspace(-2, 2, FLOATS, dtype=np.float32)


def slope(parameters, seed, noise):
    shift = np.random.default_rng(list(seed)).uniform(-noise, noise, FLOATS).astype(np.float32)
    return parameters - MINIMUM + shift


class NoisyBowl(Task):
    bit_reproducible = portable_initial = True

    def __init__(self, noise):
        self._noise = noise

    def initial(self):
        return np.zeros(FLOATS, np.float32)

    def gradient(self, parameters, seed, share):
        return slope(parameters, seed, self._noise)

    def loss(self, parameters):
        return float(np.square(parameters - MINIMUM).mean())


@task_factory
def make(setup):
    return NoisyBowl(setup.options["noise"])
