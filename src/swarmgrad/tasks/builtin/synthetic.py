"""A noisy quadratic bowl of any length, for tests and benchmarks.

The loss is the mean of `steepness * (parameter - optimum)^2 / 2`. The three vectors involved (steepness,
optimum and a batch's noise) are never stored: each chunk of them is a seeded window into a small table.
Every operation is a single IEEE add or multiply, so all machines get the same bytes.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, cached_property
from typing import Annotated, Any

import numpy as np
from msgspec import Meta, Struct

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.numeric.vectors import add_to_mean
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.factory import BuiltIn, Setup, read_options
from swarmgrad.tasks.sources import Source

CHUNK = 1 << 15
"""Small enough that a chunk stays in the processor's cache from one operation to the next."""
WINDOWS = 1 << 16
BUSY_ONE_IN = 2048
BUSY_STEEPNESS = 32.0
LOUDNESS_LEVELS = 1024


class SyntheticOptions(Struct, frozen=True):
    floats: Annotated[int, Meta(ge=1, le=1 << 34)] = 100_000
    noise: Annotated[float, Meta(ge=0, le=1e6)] = 1.0
    """The typical size of a batch's noise, relative to the true gradient at the start."""


@cache
def _bell_table() -> Vector:
    """Nearly normal values of variance 1, each the sum of four uniform ones."""
    uniform = draw_integers("synthetic bell", 0, 4 * (WINDOWS + CHUNK), 1 << 16).reshape(4, -1)
    centred = uniform.sum(axis=0) - 2 * ((1 << 16) - 1)
    return np.asarray(centred * (math.sqrt(3) / (1 << 16)), np.float32)


@cache
def _steepness_table() -> Vector:
    """Values from 0.5 to 1.5, and a few that are far larger, as the biases of a real model are."""
    draws = draw_integers("synthetic steepness", 0, WINDOWS + CHUNK, BUSY_ONE_IN)
    table = np.where(draws == 0, BUSY_STEEPNESS, 0.5 + draws / BUSY_ONE_IN).astype(np.float32)
    table[63] = BUSY_STEEPNESS  # The first chunk starts at 0, so even a short vector has a busy coordinate.
    return table


class SyntheticTask(Task):
    bit_reproducible = True
    portable_initial = True

    def __init__(self, options: SyntheticOptions, seed: int) -> None:
        self._floats = options.floats
        self._noise = options.noise
        self._chunk_count = -(-options.floats // CHUNK)
        self._optimum_at = draw_integers("synthetic optimum", seed, self._chunk_count, WINDOWS).tolist()
        self._steepness_at = [0, *draw_integers("synthetic busy", 0, self._chunk_count - 1, WINDOWS).tolist()]

    def initial(self) -> Vector:
        return np.zeros(self._floats, np.float32)

    def optimum(self) -> Vector:
        """The parameters at which the loss is zero."""
        return np.concatenate([optimum for _, optimum, _ in self._chunks()])

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        for _ in self._slopes(parameters, seed, share, lambda span: self._output[span]):
            pass
        return self._output

    def mean(self, parameters: Vector, seeds: Sequence[bytes], effort: int, step: int) -> Vector:
        """Each batch takes its whole pass, as it does alone. But it is added while it is in the cache."""
        if len(seeds) == 1 or effort != FULL_EFFORT or type(self).gradient is not SyntheticTask.gradient:
            return super().mean(parameters, seeds, effort, step)
        room = np.empty(CHUNK, np.float32)
        for place, seed in enumerate(seeds):
            self.between_steps()
            for span, chunk in self._slopes(
                parameters, seed, 1.0, lambda span: room[: span.stop - span.start]
            ):
                add_to_mean(self._output[span], chunk, place, len(seeds))
        return self._output

    def _slopes(
        self, parameters: Vector, seed: bytes, share: float, room: Callable[[slice], Vector]
    ) -> Iterator[tuple[slice, Vector]]:
        """A batch's gradient, chunk by chunk. Each is written to the `room` for its place."""
        level, *windows = draw_integers("synthetic noise", seed, 1 + self._chunk_count, 2 * WINDOWS).tolist()
        # Batches are uneven: most are a little quieter than `noise`, and a few are nearly twice as loud.
        rank = level % LOUDNESS_LEVELS / LOUDNESS_LEVELS
        loudness = self._noise * (0.7 + rank * rank * rank) / math.sqrt(share)
        # A drawn sign makes the noise exactly unbiased, whatever the table's own mean is.
        signed = np.float32(loudness), np.float32(-loudness)
        bell = _bell_table()
        for (span, optimum, steepness), window in zip(self._chunks(), windows, strict=True):
            sign, start = divmod(window, WINDOWS)
            chunk = np.subtract(parameters[span], optimum, out=room(span))
            chunk += bell[start : start + len(chunk)] * signed[sign]
            chunk *= steepness
            yield span, chunk

    def loss(self, parameters: Vector) -> float:
        total = 0.0
        for span, optimum, steepness in self._chunks():
            error = parameters[span] - optimum
            total += float((error * error * steepness).sum())
        return total / (2 * self._floats)

    @cached_property
    def _output(self) -> Vector:
        return np.empty(self._floats, np.float32)

    def _chunks(self) -> Iterator[tuple[slice, Vector, Vector]]:
        """Each chunk's place in the vector, its optimum and its steepness."""
        bell, steepness = _bell_table(), _steepness_table()
        starts = range(0, self._floats, CHUNK)
        for start, i, j in zip(starts, self._optimum_at, self._steepness_at, strict=True):
            size = min(CHUNK, self._floats - start)
            yield slice(start, start + size), bell[i : i + size], steepness[j : j + size]


def _prepare(options: dict[str, Any], source: Source, seed: int) -> tuple[Struct, Iterable[bytes]]:
    if source.files:
        raise UserError("the synthetic task reads no data: leave it out, or choose the text task")
    return read_options(options, SyntheticOptions), ()


def _load(setup: Setup) -> Task:
    return SyntheticTask(read_options(setup.options, SyntheticOptions), setup.seed)


def _optimizer(options: dict[str, Any], steps: int) -> OptimizerSpec:
    return OptimizerSpec(learning_rate=0.05, weight_decay=0.0, decay_steps=steps)


SYNTHETIC = BuiltIn(_prepare, _load, _optimizer, lambda given: read_options(given, SyntheticOptions).floats)
