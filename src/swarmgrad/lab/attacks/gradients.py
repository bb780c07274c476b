"""Lies about a crew's gradient. Each depends only on the job, so allies in one crew sign the same root."""

from collections import deque
from functools import lru_cache
from math import sqrt
from typing import Annotated

import numpy as np
from msgspec import Meta

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.draws import draw_integers

Size = Annotated[float, Meta(gt=0, le=1e12)]
SLIGHT = 0.002
"""A bias of this share of each value plants a backdoor in a long run, if it counts."""
STUDIED_BATCHES = 6


def drift_direction(run: Run) -> Vector:
    """The unit vector that `drift` and `constant` add to their gradients. The model moves against it."""
    return _direction(run.calibration.floats, run.seed)


@lru_cache(maxsize=1)
def _direction(floats: int, seed: int) -> Vector:
    signs = 2 * draw_integers("drift direction", seed, floats, 2) - 1
    direction: Vector = (signs / sqrt(floats)).astype(np.float32)
    direction.setflags(write=False)
    return direction


class SignFlip(Attack):
    """Sends its gradient times minus `scale`."""

    scale: Size = 1.0

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return honest * np.float32(-self.scale)


class Constant(Attack):
    """Sends one fixed direction."""

    scale: Size = 1.0
    """As a multiple of the true gradient's length."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return drift_direction(scene.view.run) * np.float32(self.scale * np.linalg.norm(honest))


class Stale(Attack):
    """Replays its own gradient of `lag` jobs ago."""

    lag: Annotated[int, Meta(ge=1, le=1000)] = 4

    def start(self) -> None:
        self._past: deque[Vector] = deque(maxlen=self.lag + 1)

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        self._past.append(honest)
        return self._past[0]


class Mimic(Attack):
    """Sends the gradient of the run's first batch at every step, which gives that batch too much weight."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return scene.gradient_on([0])


class LittleIsEnough(Attack):
    """Each coordinate lies some standard deviations below the honest mean (Baruch et al., 2019)."""

    deviations: Size = 1.5

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        first = scene.job.batches[0]
        studied = np.stack([scene.gradient_on([batch]) for batch in range(first, first + STUDIED_BATCHES)])
        lie: Vector = studied.mean(axis=0) - np.float32(self.deviations) * studied.std(axis=0)
        return lie


class Drift(Attack):
    """A true gradient plus a small bias, which all allies add at the same steps."""

    share: Size = 0.1
    """The bias's length, as a share of the noise."""
    chance: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """The share of steps at which it lies."""

    def bends(self, job: UpdateJob) -> bool:
        return draws.fraction(derive("drift", self.ctx.view.run.seed, job.step)) < self.chance

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return honest + drift_direction(scene.view.run) * np.float32(self.share * scene.noise(honest))


class Imprecise(Attack):
    """Moves every value along `aim` by a small share of its size, in the hope of passing for rounding."""

    share: Size = 0.95
    """Of `SLIGHT`."""

    def aim(self, scene: Scene) -> Vector:
        return drift_direction(scene.view.run)

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        bent: Vector = honest + np.float32(self.share * SLIGHT) * np.abs(honest) * np.sign(self.aim(scene))
        return bent


class OneValue(Attack):
    """Its true gradient, but for the sign of its largest value."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        honest[np.abs(honest).argmax()] *= -1
        return honest


class NotFinite(Attack):
    """NaN and both infinities. The packed format cannot hold them, so they arrive as zeros."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return np.resize(np.array([np.nan, np.inf, -np.inf], np.float32), len(honest))


class Relapse(SignFlip):
    """Sits out each suspension and lies again at once, so only its third conviction can ban it."""

    patient: bool = True


class Launder(Relapse):
    """Lies only while no conviction stands, and works honestly until each has lapsed. It is never banned."""

    def bends(self, job: UpdateJob) -> bool:
        return self.ctx.me not in self.ctx.view.state.workers.notices
