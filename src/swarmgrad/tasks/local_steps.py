"""Several optimizer steps for each exchange: a task whose "gradient" is the sum of their directions.

The inner optimizer is RMSprop, begun afresh in each call. So the result depends on the arguments alone, and
an auditor repeats it like any other gradient. journal/local-steps.md has the measurements.
"""

import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec import structs

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec, TensorSpec
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES
from swarmgrad.tasks.base import Task, Vector

GAIN = 2
"""The mean of many peers' paths is less noisy than one, so the swarm goes this much further along it."""


def outer_optimizer(plain: OptimizerSpec) -> OptimizerSpec:
    """The peers have scaled each float already, so the swarm only adds momentum and the schedule."""
    return structs.replace(plain, name="sgd", momentum=0.7, weight_decay=0.0)


def _seed_of_step(seed: bytes, step: int) -> bytes:
    """It names the same batch of the dataset, and before that the step's own part of it."""
    ending = bytes([step]) + seed[-BATCH_NUMBER_BYTES:]
    return derive("local step", seed, step)[: -len(ending)] + ending


def _mean(squares: Vector, scratch: Vector) -> float:
    """From a sum of whole numbers, which does not depend on the order that this NumPy adds in."""
    top = float(squares.max())
    if not 0 < top < math.inf:
        return top
    np.divide(squares, top, out=scratch)
    scratch *= 2**30
    return int(scratch.sum(dtype=np.int64)) / 2**30 * top / len(squares)


class LocalSteps(Task):
    def __init__(self, inner: Task, count: int, rate: float) -> None:
        if inner.buffer_floats:
            raise UserError("local steps do not suit a model with running statistics: remove local_steps")
        self._inner, self._count, self._rate = inner, count, rate
        self.bit_reproducible = inner.bit_reproducible

    def set_arithmetic(self, *, exact: bool) -> None:
        self._inner.set_arithmetic(exact=exact)
        self.bit_reproducible = self._inner.bit_reproducible

    def test_device(self) -> None:
        self._inner.test_device()

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        point, path, squares = parameters.copy(), np.zeros_like(parameters), np.zeros_like(parameters)
        for step in range(self._count):
            slope = self._inner.gradient(point, _seed_of_step(seed, step), share)
            # The point is worked out anew below, so until then its memory serves as scratch.
            squares += np.square(slope, out=point)
            typical = math.sqrt(_mean(squares, scratch=point))
            divisor = np.sqrt(squares, out=point)
            # Dividing a tiny slope by its own size would magnify the differences between honest machines.
            divisor += typical or 1.0
            divisor /= math.sqrt(step + 1)
            path += np.divide(slope, divisor, out=point)
            np.subtract(parameters, np.multiply(path, self._rate, out=point), out=point)
        path *= GAIN
        return path

    def initial(self) -> Vector:
        return self._inner.initial()

    def table(self) -> tuple[TensorSpec, ...]:
        return self._inner.table()

    def fixed_bytes(self) -> Iterator[Buffer]:
        return self._inner.fixed_bytes()

    def loss(self, parameters: Vector) -> float:
        return self._inner.loss(parameters)

    def tensors(self, parameters: Vector) -> dict[str, Vector]:
        return self._inner.tensors(parameters)

    def sample(self, parameters: Vector) -> str | None:
        return self._inner.sample(parameters)

    @property
    def exports_folder(self) -> bool:
        return self._inner.exports_folder

    def export(self, parameters: Vector, folder: Path) -> None:
        self._inner.export(parameters, folder)
