"""Several optimizer steps for each exchange: a task whose "gradient" is the distance that they cover.

A round follows from the committed vector, its seed and its step alone, so an auditor repeats it like any
other gradient. docs/local-steps.md describes it.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from functools import cached_property
from math import fsum, sqrt
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric.rates import learning_rate, momentum
from swarmgrad.numeric.specs import OptimizerSpec, TensorSpec
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, FULL_EFFORT, LOCAL_STEP_BYTES, TaskSpec
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.rounds.local_optimizer import LocalOptimizer, Place, places_of

OUTER = OptimizerSpec(
    "sgd", learning_rate=1.0, momentum=0.7, weight_decay=0.0, nesterov=True, short_momentum=True
)
"""The swarm's step along the mean of the rounds. They have followed the schedule already."""
SCRATCH_MOMENTS = {"momentum": 0.8, "beta2": 0.999}
"""For Muon's rounds from scratch. At its default rate a fine-tune loses (journal/round-settings.md)."""
FEWEST_TUNED = 3
"""Of the rounds in a step. Tuned rounds are noisier, and a lone one learnt less than a plain one."""
MOST_DECAY = 0.02
"""Of tuned rounds, whose rates are several times those of single steps."""
TRIAL_STEPS = 2
"""Enough to use every operation of a round."""
SCHEDULE_SAMPLES = 256


def with_tuned_rounds(local: OptimizerSpec) -> OptimizerSpec:
    return replace(local, tuned_rounds=True, weight_decay=min(local.weight_decay, MOST_DECAY))


def default_outer(local: OptimizerSpec, local_steps: int, steps: int, *, script: bool) -> OptimizerSpec:
    """The usual momentum triples the rate, which a script has chosen for itself.

    SGD begins each round at rest and with a shorter step, and may overshoot to twice the way to a minimum. It
    gets the outer momentum that restores its rate, at the highest outer rate that is stable with that.
    If the momentum has a schedule, each stretch of the run's `steps` counts by the way that it should cover.
    """
    if local.name != "sgd" or not (local.momentum or local.momentum_schedule):
        return replace(OUTER, momentum=0.0) if script else OUTER
    due = missed = 0.0
    for time in (steps * (number + 0.5) / SCHEDULE_SAMPLES for number in range(SCHEDULE_SAMPLES)):
        own = momentum(local, time)
        due += (way := learning_rate(local, time) / (1 - own) if local.momentum_schedule else 1)
        lacks = [own ** (step + local.nesterov) for step in range(1, local_steps + 1)]
        missed += way * (fsum(lacks) + own / (1 + own) * (1 - lacks[-1])) / local_steps
    lost = missed / (due or 1)
    kept = min((lost + sqrt(lost * lost + 8 * lost)) / 4, 0.999)
    return replace(OUTER, momentum=round(kept, 3), learning_rate=round((1 + kept) / (1 + 2 * kept), 3))


def seed_of_step(seed: bytes, number: int) -> bytes:
    """It names the same batch of the dataset, and before that the local step's own part of it."""
    ending = number.to_bytes(LOCAL_STEP_BYTES) + seed[-BATCH_NUMBER_BYTES:]
    return derive("local step", seed, number)[: -len(ending)] + ending


def retune(task: Task, spec: TaskSpec) -> Task:
    """The same task, with the rates of `spec` for any rounds."""
    if isinstance(task, Rounds) and spec.local_optimizer:
        task.local_optimizer = spec.local_optimizer
    return task


class Rounds(Task):
    def __init__(self, inner: Task, length: int, optimizer: OptimizerSpec) -> None:
        self.inner, self._length, self.local_optimizer = inner, length, optimizer
        self.bit_reproducible, self.portable_initial = inner.bit_reproducible, inner.portable_initial
        self.lenient = inner.lenient

    def contribution(self, parameters: Vector, seed: bytes, effort: int, step: int = 1) -> Vector:
        share = effort / FULL_EFFORT
        distance = self.gradient(parameters, seed, share, step)
        return distance if share == 1 else np.multiply(distance, np.float32(share), out=distance)

    def gradient(self, parameters: Vector, seed: bytes, share: float, step: int | None = None) -> Vector:
        """The distance that `share` of a round covers at the swarm's `step`.

        Without a step this is a trial, for founding and for testing a machine, which need not take as long
        as a round: a few steps at the peak rate, stretched to a round's length.
        """
        if step is None:
            distance = self._travel(parameters, seed, share, [None] * TRIAL_STEPS)
            distance[..., : len(parameters) - self.buffer_floats] *= np.float32(self._length / TRIAL_STEPS)
            return distance
        count = math.ceil(self._length * share)
        # A shorter round passes through the same stretch of the schedule in fewer steps.
        times = [step - 1 + number / count for number in range(count)]
        return self._travel(parameters, seed, self._length * share / count, times)

    def _travel(self, parameters: Vector, seed: bytes, share: float, times: Sequence[float | None]) -> Vector:
        space = self.inner.workspace()
        point = space.load(parameters)
        seeds = [seed_of_step(seed, number) for number in range(len(times))]
        uses = self.inner.row_uses(seeds) if self.local_optimizer.tuned_rounds else {}
        optimizer = LocalOptimizer(self.local_optimizer, self._places, space, point, len(times), uses)
        with np.errstate(all="ignore"):  # The caller looks for values that are not finite.
            for own, time in zip(seeds, times, strict=True):
                self.between_steps()
                optimizer.step(space.gradient(point, own, share), time)
            del optimizer
            end = space.unload(point)
            return np.subtract(parameters, end, out=end)

    @cached_property
    def _places(self) -> list[Place]:
        return list(places_of(self.inner.table()))

    @property
    def buffer_floats(self) -> int:
        return self.inner.buffer_floats

    def initial(self) -> Vector:
        return self.inner.initial()

    def set_arithmetic(self, *, exact: bool) -> None:
        self.inner.set_arithmetic(exact=exact)
        self.bit_reproducible = self.inner.bit_reproducible

    def test_device(self) -> None:
        self.inner.test_device()

    def test_accuracy(self, parameters: Vector) -> None:
        self.inner.test_accuracy(parameters)

    def inaccuracy(self, parameters: Vector, seeds: Sequence[bytes]) -> str | None:
        return self.inner.inaccuracy(parameters, seeds)

    def examples_digest(self, seed: bytes) -> bytes:
        return self.inner.examples_digest(seed)

    def table(self) -> tuple[TensorSpec, ...]:
        return self.inner.table()

    def fixed_bytes(self) -> Iterator[Buffer]:
        return self.inner.fixed_bytes()

    def loss(self, parameters: Vector) -> float:
        return self.inner.loss(parameters)

    def evaluating(self) -> AbstractContextManager[object]:
        return self.inner.evaluating()

    def refuse_stale_views(self) -> None:
        self.inner.refuse_stale_views()

    def metrics(self, parameters: Vector) -> dict[str, float]:
        return self.inner.metrics(parameters)

    def tensors(self, parameters: Vector) -> dict[str, Vector]:
        return self.inner.tensors(parameters)

    def sample(self, parameters: Vector) -> str | None:
        return self.inner.sample(parameters)

    def merge_adapter(self) -> None:
        self.inner.merge_adapter()

    @property
    def exports_folder(self) -> bool:
        return self.inner.exports_folder

    def export(self, parameters: Vector, folder: Path) -> None:
        self.inner.export(parameters, folder)
