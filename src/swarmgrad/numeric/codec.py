"""The arithmetic of one step: pack a gradient, clip twice, audit, and unpack the aggregate."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.specs import Precision

Floats = NDArray[np.float32]
Stage = Literal["input", "tile", "slice"]

KEY_BYTES = 8
LARGEST_GAP = 1e6
MANY_TILES = 8
"""From this many on, it pays to try their plain mean. Tiles are clipped already, so often none is cut."""


@dataclass(frozen=True)
class Clipped:
    data: Buffer
    spread: float
    """The weighted median distance of the inputs from the result."""
    norm: float
    """The length of the result."""


class Aggregate(NamedTuple):
    """A step's slices, as the kernels take them."""

    shape: tuple[int, int]
    bits: int
    slices: tuple[Buffer, ...]
    factors: bytes


class Codec:
    """Block b of a vector belongs to column b mod `columns`. Every machine computes the same bytes.

    Any bytes of the right length are a valid slice with finite values. Other lengths raise ValueError.
    """

    def __init__(self, floats: int, columns: int, precision: Precision) -> None:
        self.floats = floats
        self.columns = columns
        self.shape = floats, columns
        self.bits: dict[Stage, int] = {
            "input": precision.input_bits,
            "tile": precision.tile_bits,
            "slice": precision.slice_bits,
        }
        self._sizes: dict[Stage, int] = {}
        for stage, bits in self.bits.items():
            self._width, self._blocks, self._sizes[stage] = _kernels.measure(self.shape, bits)

    def size(self, stage: Stage) -> int:
        """The bytes in one packed slice, which are the same for every column."""
        return self._sizes[stage]

    def encode(self, gradient: Floats, seed: bytes) -> list[Buffer]:
        """One packed input for each column. Values that are not finite count as zero."""
        return _kernels.encode(self.shape, self.bits["input"], _flat(gradient), _key("input", seed))

    def tile(self, column: int, inputs: Sequence[Buffer], radius: float, seed: bytes) -> Clipped:
        """Centered clipping from zero, at `radius` or 1.5 times the median distance, whichever is less."""
        return self._clip("input", "tile", column, inputs, (1,) * len(inputs), radius, seed)

    def slice(
        self, column: int, tiles: Sequence[Buffer], weights: Sequence[int], radius: float, seed: bytes
    ) -> Clipped:
        """The same rule with weights. Tiles are means, so they are clipped at half the radius."""
        return self._clip("tile", "slice", column, tiles, weights, radius / 2, seed)

    def gap(self, column: int, values: Floats, packed_input: Buffer, seed: bytes, floor: float = 0) -> float:
        """How far `values`, from `take`, are from any that pack to `packed_input`, relative to their length.

        A slice counts as at least `floor` long: near an optimum, a gradient is little but rounding error.
        """
        distance, length = _kernels.gap(self.shape, column, self.bits["input"], packed_input, _flat(values))
        if int.from_bytes(packed_input[:KEY_BYTES], "little") != _key("input", seed):
            return LARGEST_GAP  # Whoever chooses the noise can choose the rounding errors.
        return distance and distance / max(length, floor, distance / LARGEST_GAP)

    def decode(self, stage: Stage, column: int, packed: Buffer) -> Floats:
        """One slice's values, padded with zeros."""
        values = np.empty(self._blocks * self._width, np.float32)
        _kernels.decode(self.shape, column, self.bits[stage], packed, values)
        return values

    def take(self, column: int, vector: Floats) -> Floats:
        """A column's share of a whole vector, laid out as `decode` returns it."""
        if not 0 <= column < self.columns:
            raise ValueError("there is no such column")
        values: Floats = self._take(range(column, column + 1), vector)[0]
        return values

    def take_all(self, vector: Floats) -> Floats:
        """One row for each column."""
        return self._take(range(self.columns), vector)

    def _take(self, columns: range, vector: Floats) -> Floats:
        if vector.shape != (self.floats,):
            raise ValueError(f"expected a flat vector of {self.floats} floats")
        values = np.zeros((len(columns), self._blocks, self._width), np.float32)
        rounds = self.floats // (self.columns * self._width)
        whole, rest = np.split(vector, [rounds * self.columns * self._width])
        for blocks, column in zip(values, columns, strict=True):
            blocks[:rounds] = whole.reshape(rounds, self.columns, self._width)[:, column]
            last = rest[column * self._width :][: self._width]
            blocks[rounds:, : len(last)] = last
        return values.reshape(len(columns), -1)

    def project(self, slices: Sequence[Buffer], radius: float) -> Aggregate:
        """Shorten each slice to fit the ball of half the radius around zero."""
        packed = self.shape, self.bits["slice"], tuple(slices)
        return Aggregate(*packed, _kernels.project(*packed, radius / 2))

    def aggregate(self, slices: Sequence[Buffer], radius: float) -> Floats:
        """The whole vector, after `project`."""
        vector = np.empty(self.floats, np.float32)
        _kernels.aggregate(self.project(slices, radius), vector)
        return vector

    def _clip(
        self,
        source: Stage,
        target: Stage,
        column: int,
        packed: Sequence[Buffer],
        weights: Sequence[int],
        radius: float,
        seed: bytes,
    ) -> Clipped:
        inputs = self.bits[source], tuple(packed), tuple(weights)
        result = self.bits[target], _key(target, seed)
        alike = source == "tile" and len(packed) >= MANY_TILES
        return Clipped(*_kernels.clip(self.shape, column, *inputs, radius, *result, alike))


def _key(stage: Stage, seed: bytes) -> int:
    """The key of the rounding noise. A packed slice starts with it, so that a reader needs no seed."""
    return int.from_bytes(derive("rounding", stage.encode(), seed)[:KEY_BYTES], "little")


def _flat(vector: Floats) -> Floats:
    vector = np.ascontiguousarray(vector, np.float32)
    return vector if vector.flags.aligned else vector.copy()
