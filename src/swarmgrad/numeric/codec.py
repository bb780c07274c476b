"""The arithmetic of one step: pack a gradient, clip twice, audit, and unpack the aggregate."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric import blocks, clipping
from swarmgrad.numeric.blocks import Floats
from swarmgrad.numeric.specs import Precision

Stage = Literal["input", "tile", "slice"]

BLOCK = 128
LARGEST_GAP = 1e6


@dataclass(frozen=True)
class Clipped:
    data: Buffer
    spread: float
    """The weighted median distance of the inputs from the result."""
    norm: float
    """The length of the result."""


class Codec:
    """Block b of a vector belongs to column b mod `columns`. Every machine computes the same bytes."""

    def __init__(self, floats: int, columns: int, precision: Precision) -> None:
        if floats < 1 or columns < 1:
            raise ValueError("a codec needs at least one float and one column")
        self._bits = {
            "input": precision.input_bits,
            "tile": precision.tile_bits,
            "slice": precision.slice_bits,
        }
        if not set(self._bits.values()) <= {4, 8}:
            raise ValueError(f"each stage takes 4 or 8 bits, not {precision}")
        self.floats = floats
        self.columns = columns
        self._width = min(BLOCK, -(-floats // (4 * columns)) * 4)
        self._blocks = -(-floats // (self._width * columns))

    def size(self, stage: Stage) -> int:
        """The bytes in one packed slice, which are the same for every column."""
        return self._blocks * (2 + self._width * self._bits[stage] // 8)

    def encode(self, gradient: Floats, seed: bytes) -> list[Buffer]:
        """One packed input for each column. Values that are not finite count as zero."""
        grid = self._grid(gradient)
        return [self._pack("input", j, blocks.sanitize(grid[:, j]), seed) for j in range(self.columns)]

    def tile(self, column: int, inputs: Sequence[Buffer], radius: float, seed: bytes) -> Clipped:
        return self._clip("input", "tile", column, inputs, [1] * len(inputs), radius, seed)

    def slice(
        self, column: int, tiles: Sequence[Buffer], weights: Sequence[int], radius: float, seed: bytes
    ) -> Clipped:
        """Tiles are means, so they are clipped at half the radius."""
        return self._clip("tile", "slice", column, tiles, weights, radius / 2, seed)

    def gap(self, column: int, gradient: Floats, packed_input: Buffer, seed: bytes) -> float:
        """How far `gradient` is from any that packs to `packed_input`, relative to its slice's length."""
        bits = self._bits["input"]
        own = blocks.sanitize(self._grid(gradient)[:, column])
        (codes,), (levels,) = self._unpack("input", [packed_input])
        scales = blocks.scale_values(codes)
        dithered = blocks.dither(own, scales, bits, blocks.noise(seed, column, own.size))
        outside = np.maximum(np.maximum(levels - dithered, dithered - levels - 1), 0).astype(np.float64)
        outside *= (scales / blocks.top_level(bits))[:, None]
        # A wrong scale counts as if the whole block had been stretched to fit it.
        peaks = np.abs(own).max(axis=1)
        below = blocks.scale_values(codes.astype(np.int32) - 1)
        wrong_scale = np.maximum(np.maximum(peaks - scales, below - peaks), 0).astype(np.float64)
        shapes = np.divide(own, np.maximum(peaks, np.float32(1e-45))[:, None], dtype=np.float64)
        wrong_scale *= np.sqrt(np.maximum(clipping.ordered_sum(np.square(shapes).T), 1))
        distance = math.sqrt(_square(outside) + _square(wrong_scale))
        length = math.sqrt(_square(own.astype(np.float64)))
        return distance and distance / max(length, distance / LARGEST_GAP)

    def decode(self, stage: Stage, column: int, packed: Buffer) -> Floats:
        (codes,), (levels,) = self._unpack(stage, [packed])
        steps = blocks.scale_values(codes) / blocks.top_level(self._bits[stage])
        values: Floats = (levels * steps[:, None]).ravel()
        return values

    def take(self, column: int, vector: Floats) -> Floats:
        """A column's share of a whole vector, padded with zeros and laid out as `decode` returns it."""
        return self._grid(vector)[:, column].flatten()

    def aggregate(self, slices: Sequence[Buffer], radius: float) -> Floats:
        """The whole vector, with each slice projected into the ball of half the radius around zero."""
        if len(slices) != self.columns:
            raise ValueError(f"expected {self.columns} slices, not {len(slices)}")
        codes, levels = self._unpack("slice", slices)
        steps = blocks.scale_values(codes) / blocks.top_level(self._bits["slice"])
        squares = np.einsum("cbw,cbw->cb", levels, levels, dtype=np.int32) * np.square(
            steps, dtype=np.float64
        )
        lengths = np.sqrt(clipping.ordered_sum(squares.T)).tolist()
        shrink = np.array([radius / 2 / length if length > radius / 2 else 1.0 for length in lengths])
        factors = (steps * shrink[:, None]).astype(np.float32)
        values: Floats = np.multiply(levels.transpose(1, 0, 2), factors.T[:, :, None], order="C").ravel()
        return values[: self.floats]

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
        if not packed or len(weights) != len(packed) or min(weights) < 1:
            raise ValueError("clipping needs at least one input, each with a positive weight")
        codes, levels = self._unpack(source, packed)
        steps = (blocks.scale_values(codes) / blocks.top_level(self._bits[source])).astype(np.float64)
        shares, spread, norm = clipping.clip(clipping.gram(levels, steps), weights, radius)
        factors = (steps * np.array(shares)[:, None]).astype(np.float32)[:, :, None]
        result = levels[0] * factors[0]
        for index in range(1, len(packed)):
            result += levels[index] * factors[index]
        return Clipped(self._pack(target, column, result, seed), spread, norm)

    def _grid(self, vector: Floats) -> Floats:
        if vector.shape != (self.floats,):
            raise ValueError(f"expected a vector of {self.floats} floats, not shape {vector.shape}")
        grid = np.zeros((self._blocks, self.columns, self._width), np.float32)
        grid.reshape(-1)[: self.floats] = vector
        return grid

    def _pack(self, stage: Stage, column: int, values: Floats, seed: bytes) -> bytes:
        return blocks.pack(values, self._bits[stage], blocks.noise(seed, column, values.size))

    def _unpack(
        self, stage: Stage, packed: Sequence[Buffer]
    ) -> tuple[np.typing.NDArray[np.uint16], np.typing.NDArray[np.int8]]:
        size = self.size(stage)
        if any(len(item) != size for item in packed):
            raise ValueError(f"a packed {stage} has {size} bytes")
        return blocks.unpack(list(packed), self._bits[stage], self._blocks)


def _square(values: clipping.Doubles) -> float:
    return float(clipping.ordered_sum(np.square(values).ravel()))
