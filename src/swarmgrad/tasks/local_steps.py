"""Several optimizer steps for each exchange, as a task whose "gradient" is the distance travelled.

The inner optimizer starts afresh each time, so the result depends only on the parameters and the seed, and an
auditor can repeat it. The protocol needs no change. Pair it with an outer `sgd` of rate about 1.
"""

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks.base import Task, Vector

BETA = 0.95


class LocalSteps(Task):
    def __init__(self, inner: Task, count: int, rate: float, epsilon: float) -> None:
        self._inner, self._count, self._rate, self._epsilon = inner, count, rate, epsilon

    def initial(self) -> Vector:
        return self._inner.initial()

    def loss(self, parameters: Vector) -> float:
        return self._inner.loss(parameters)

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        point, square = parameters.copy(), np.zeros_like(parameters)
        for step in range(self._count):
            found = self._inner.gradient(point, derive("local step", seed, step), share)
            square += (1 - BETA) * (found * found - square)
            point -= self._rate * found / (np.sqrt(square / (1 - BETA ** (step + 1))) + self._epsilon)
        return parameters - point
