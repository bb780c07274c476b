"""Lies about one's own gradient."""

from collections import deque
from collections.abc import Callable
from functools import lru_cache
from math import sqrt
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.numeric.codec import GROUPS_PER_BLOCK, KEY_BYTES
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.draws import draw_integers

Size = Annotated[float, Meta(gt=0, le=1e12)]
SLIGHT = 0.002
"""A bias of this share of each value plants a backdoor in a long run, if it counts."""
STRENGTHS = np.geomspace(0.1, 30, 8)
HONEST_PER_LIAR = 6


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
    """Replays its own gradient of `lag` steps ago."""

    lag: Annotated[int, Meta(ge=1, le=1000)] = 4

    def start(self) -> None:
        self._past: deque[Vector] = deque(maxlen=self.lag + 1)

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        self._past.append(honest)
        return self._past[0]


class Mimic(Attack):
    """All allies send one honest peer's gradient, which gives that batch too much weight."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return scene.gradient_of(scene.honest_peers[0])


def _worst(scene: Scene, offset: Callable[[Vector], Vector]) -> Vector:
    """The honest mean plus the multiple of `offset(honest gradients)` that moves the real rule furthest."""
    peers = draws.sample(scene.honest_peers, HONEST_PER_LIAR, derive("studied", scene.step))
    honest = np.stack([scene.gradient_of(peer) for peer in peers])
    mean, away = honest.mean(axis=0), offset(honest)

    codec, seed = scene.view.codec(), b"search"
    packed = [codec.encode(gradient, seed)[0] for gradient in honest]

    def first_tile(*lies: Vector) -> Vector:
        inputs = [*packed, *(codec.encode(lie, seed)[0] for lie in lies)]
        return codec.decode("tile", 0, codec.tile(0, inputs, scene.view.reaches[0], seed).data)

    clean, aim = first_tile(), codec.take(0, away)
    lies = (mean + np.float32(strength) * away for strength in STRENGTHS)
    worst: Vector = max(lies, key=lambda lie: float((first_tile(lie) - clean) @ aim))
    return worst


class LittleIsEnough(Attack):
    """Each coordinate lies some standard deviations below the honest mean (Baruch et al., 2019)."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return _worst(scene, lambda gradients: -gradients.std(axis=0))


class InnerProduct(Attack):
    """Pulls the aggregate against the honest mean (Xie et al., 2019)."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return _worst(scene, lambda gradients: -gradients.mean(axis=0))


class Drift(Attack):
    """A true gradient plus a small bias, which all allies add at the same steps and in the same slices."""

    share: Size = 0.1
    """The bias's length, as a share of the noise."""
    chance: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """The share of steps at which it lies."""
    slices: Annotated[int, Meta(ge=0)] = 0
    """Lie only in this many slices. 0 means all."""
    accomplices: bool = False
    """Lie only in slices whose tile an ally owns."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        if draws.fraction(derive("drift", scene.view.run.seed, scene.step)) >= self.chance:
            return honest
        bias = drift_direction(scene.view.run) * np.float32(self.share * scene.noise(honest))
        grid = scene.view.grid
        columns = list(range(grid.columns))[: self.slices or None]
        if self.accomplices:
            row = grid.place[scene.me][0]
            columns = [column for column in columns if grid.owner(row, column) in scene.allies]
        if len(columns) == grid.columns:
            return honest + bias
        places = np.arange(1, len(honest) + 1)
        for column in columns:
            chosen = _places_in(scene.view, column, places)
            honest[chosen] += bias[chosen]
        return honest


def _places_in(view: View, column: int, places: np.typing.NDArray[np.int64]) -> np.typing.NDArray[np.int64]:
    """Which floats belong to a column. They pass through the codec as bit patterns, so none is rounded."""
    found = view.codec().take(column, places.astype(np.int32).view(np.float32)).view(np.int32)
    return found[found > 0].astype(np.int64) - 1


class Imprecise(Attack):
    """Moves every value along `aim` by a small share of its size, in the hope of passing for rounding."""

    share: Size = 0.95
    """Of `SLIGHT`."""

    def aim(self, scene: Scene) -> Vector:
        return drift_direction(scene.view.run)

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        bent = honest + np.float32(self.share * SLIGHT) * np.abs(honest) * np.sign(self.aim(scene))
        one, other = (scene.view.codec().encode(each, scene.spec.rounding_key) for each in (honest, bent))
        return honest if one == other else bent


class OneValue(Attack):
    """Its true inputs, but for the sign of one value in one of them."""

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        column = view.height % len(packed)
        data = bytearray(packed[column])
        data[KEY_BYTES + 2 * GROUPS_PER_BLOCK] ^= 1
        return [*packed[:column], bytes(data), *packed[column + 1 :]]


class NotFinite(Attack):
    """NaN and both infinities. The packed format cannot hold them, so they arrive as zeros."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return np.resize(np.array([np.nan, np.inf, -np.inf], np.float32), len(honest))


class Garbage(Attack):
    """Bytes that no encoder would write, with the largest scale there is."""

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        return [b"\xff\xff\x88\xff" * (len(data) // 4) + b"\xff" * (len(data) % 4) for data in packed]


class WrongLength(Attack):
    """Owners drop these unread, so they are no lie in any aggregate."""

    punishable: ClassVar[bool] = False

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        return [(b"", bytes(data)[:-1], bytes(data) * 2)[view.height % 3] for data in packed]
