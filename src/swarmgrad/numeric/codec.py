"""The arithmetic of one step: pack a gradient, clip twice, and unpack the aggregate."""

import builtins
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.aggregation import Rule
from swarmgrad.numeric.clipping import Sweep, centered_clipping
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.specs import Precision

Floats = NDArray[np.float32]
Radii = Sequence[float] | float
"""One for each slice, or one for all."""
Stage = Literal["input", "tile", "slice", "carry", "remainder"]
"""A carry is the residue of a tile, and a remainder that of a slice. Their own rounding is lost.

So both have the most bits: an owner could try subsets of its inputs until that loss leans its way.
"""

_Stages = tuple[Stage, Stage, Stage]
"""Of a sum's parts, its result and its residue."""

KEY_BYTES = 8
FINEST_BITS = 8
GROUP_FLOATS, GROUPS_PER_BLOCK = 64, 2
SMALLEST = 2.0**-50
"""Any smaller value is sent as zero."""
LARGEST_GAIN = 4
"""A divisor makes a slice at most this many times the mean."""


@dataclass(frozen=True)
class Clipped:
    data: Buffer
    lengths: tuple[float, ...]
    """Of the inputs, if it was made of those, before any was cut."""
    norm: float
    """The length of the result."""
    residue: Buffer | None = None
    """What rounding took from the sum, if it was to be kept. A carry, or a remainder."""


class Aggregate(NamedTuple):
    """A step's slices, as the kernels take them."""

    shape: Shape
    bits: int
    slices: tuple[Buffer, ...]
    factors: bytes


class Codec:
    """Cuts a vector into columns by its `Shape`. Every machine computes the same bytes.

    Any bytes of the right length are a valid slice with finite values. Other lengths raise ValueError.
    """

    def __init__(
        self,
        floats: int,
        columns: int,
        precision: Precision,
        rule: Rule | None = None,
        cut: Callable[[int, int], Shape] = Shape.of,
    ) -> None:
        """`rule` takes the place of centered clipping."""
        self._rule = rule
        self.floats = floats
        self.columns = columns
        self.shape = cut(floats, columns)
        precision = precision.for_floats(floats)
        self.bits: dict[Stage, int] = {
            "input": precision.input_bits,
            "tile": precision.tile_bits,
            "slice": precision.slice_bits,
            "carry": 8,
            "remainder": 8,
        }
        self._sizes: dict[Stage, int] = {}
        for stage, bits in self.bits.items():
            self._width, self._blocks, self._sizes[stage] = _kernels.measure(self.shape, bits)
        self._block = np.dtype((np.void, (self.size("input") - KEY_BYTES) // self._blocks))

    def size(self, stage: Stage) -> int:
        """The bytes in one packed slice, which are the same for every column."""
        return self._sizes[stage]

    def encode(self, gradient: Floats, seed: bytes, columns: Sequence[int] | None = None) -> list[Buffer]:
        """A packed input for each of `columns`, by default all. Values that are not finite count as 0."""
        wanted = tuple(range(self.columns) if columns is None else columns)
        return _kernels.encode(self.shape, self.bits["input"], _flat(gradient), _key("input", seed), wanted)

    def leaves(self, first: int, inputs: Sequence[Buffer]) -> bytes:
        """A digest for each piece in one gradient's inputs to the columns from `first` on.

        The same codes would stand for other values under another key of noise, so each covers that key.
        """
        keyed = tuple((data, merkle.hash_leaf(data[:KEY_BYTES])) for data in inputs)
        return _kernels.leaves(self.shape, first, self.bits["input"], keyed)

    def is_plain(self, column: int, packed_input: Buffer, seed: bytes) -> bool:
        """Whether all but its pieces is as `encode` makes it: the key of its noise, and the padding."""
        turns = np.frombuffer(packed_input, np.uint8, offset=KEY_BYTES).reshape(self.shape.turns, -1)
        padding = turns[:, len(self.shape.span(column)) * self._block.itemsize :]
        return int.from_bytes(packed_input[:KEY_BYTES], "little") == _key("input", seed) and not padding.any()

    def recut(self, other: "Codec", inputs: Sequence[Buffer]) -> list[Buffer]:
        """What `encode` would give, from its result for another number of columns."""
        whole = np.hstack([other._packed_blocks(column, data) for column, data in enumerate(inputs)])
        found: list[Buffer] = []
        for column in range(self.columns):
            data, span = bytearray(self.size("input")), self.shape.span(column)
            data[:KEY_BYTES] = inputs[0][:KEY_BYTES]
            self._packed_blocks(column, data)[:] = whole[:, span.start : span.stop]
            found.append(bytes(data))
        return found

    def _packed_blocks(self, column: int, packed_input: Buffer) -> NDArray[np.void]:
        """A view by turn and piece, without the padding."""
        blocks = np.frombuffer(packed_input, self._block, offset=KEY_BYTES)
        return blocks.reshape(self.shape.turns, self.shape.widest)[:, : len(self.shape.span(column))]

    def tile(
        self,
        column: int,
        inputs: Sequence[Buffer],
        radius: float,
        seed: bytes,
        carry: Buffer | None = None,
        *,
        keep: bool = False,
    ) -> Clipped:
        """Centered clipping from zero, at `radius`.

        `carry` is the residue of an earlier tile, which joins the inputs' sum. `keep` asks for this one's.
        """
        weights = (1,) * len(inputs)
        return self._clip(("input", "tile", "carry"), column, inputs, weights, radius, seed, carry, keep)

    def slice(
        self,
        column: int,
        tiles: Sequence[Buffer],
        weights: Sequence[int],
        radius: float,
        seed: bytes,
        carry: Buffer | None = None,
        *,
        keep: bool = False,
        divisor: float = 0,
        parts: Stage = "tile",
    ) -> Clipped:
        """The same rule with weights. A tile's weight is its number of inputs.

        The weighted sum is divided by `divisor`, or else by the sum of the weights.
        """
        stages: _Stages = parts, "slice", "remainder"
        return self._clip(stages, column, tiles, weights, radius, seed, carry, keep, divisor)

    def decode(self, stage: Stage, column: int, packed: Buffer) -> Floats:
        """One slice's values, padded with zeros."""
        values = np.empty(self._blocks * self._width, np.float32)
        _kernels.decode(self.shape, column, self.bits[stage], packed, values)
        return values

    def take(self, column: int, vector: Floats) -> Floats:
        """A column's share of a whole vector, laid out as `decode` returns it."""
        values: Floats = self._take(range(column, column + 1), vector)[0]
        return values

    def take_all(self, vector: Floats) -> Floats:
        """One row for each column."""
        return self._take(range(self.columns), vector)

    def _take(self, columns: range, vector: Floats) -> Floats:
        if vector.shape != (self.floats,):
            raise ValueError(f"expected a flat vector of {self.floats} floats")
        shape = self.shape
        values = np.zeros((len(columns), shape.turns, shape.widest * shape.width), np.float32)
        turn = shape.pieces * shape.width
        full = self.floats // turn
        whole, rest = vector[: full * turn].reshape(full, turn), vector[full * turn :]
        for turns, column in zip(values, columns, strict=True):
            mine = self._within_turn(column)
            turns[:full, : mine.stop - mine.start] = whole[:, mine]
            turns[full:, : len(rest[mine])] = rest[mine]
        return values.reshape(len(columns), -1)

    def _within_turn(self, column: int) -> builtins.slice:
        span = self.shape.span(column)
        return np.s_[span.start * self._width : span.stop * self._width]

    def project(self, slices: Sequence[Buffer], radii: Radii) -> Aggregate:
        """Shorten each slice to fit the ball of half its radius around zero."""
        each = radii if isinstance(radii, Sequence) else (radii,) * self.columns
        packed = self.shape, self.bits["slice"], tuple(slices)
        return Aggregate(*packed, _kernels.project(*packed, tuple(radius / 2 for radius in each)))

    def aggregate(self, slices: Sequence[Buffer], radii: Radii) -> Floats:
        """The whole vector, after `project`."""
        vector = np.empty(self.floats, np.float32)
        _kernels.aggregate(self.project(slices, radii), vector)
        return vector

    def _clip(
        self,
        stages: _Stages,
        column: int,
        packed: Sequence[Buffer],
        weights: Sequence[int],
        radius: float,
        seed: bytes,
        carry: Buffer | None,
        keep: bool,
        divisor: float = 0,
    ) -> Clipped:
        if not packed or len(packed) != len(weights) or not all(0 < weight < 1 << 31 for weight in weights):
            raise ValueError("clipping takes inputs, each with a weight from 1 to 2**31 - 1")
        if not radius >= 0:
            raise ValueError("a radius cannot be negative or NaN")
        count, total = len(packed), sum(weights)
        divisor = max(divisor or total, total / LARGEST_GAIN)
        gain, (bits, result_bits, residue_bits) = total / divisor, (self.bits[stage] for stage in stages)
        carried = () if carry is None else ((carry, residue_bits, 1 / divisor),)
        outputs = (result_bits, _key(stages[1], seed)), (residue_bits, _key("residue", seed)), divisor * keep

        def sweep(
            shares: Sequence[float], *more: tuple[Buffer, int, float]
        ) -> Sweep[tuple[bytes, bytes | None]]:
            parts = [(data, bits, share * gain) for data, share in zip(packed, shares, strict=True)]
            data, residue, found = _kernels.mix(self.shape, column, (*parts, *more, *carried), *outputs)
            *pairs, square = memoryview(found).cast("d")
            products = [product / gain for product in pairs[1 : 2 * count : 2]]
            return Sweep((data, residue), pairs[: 2 * count : 2], products, square / gain / gain)

        if self._rule:
            values = np.stack([self.decode(stages[0], column, data) for data in packed])
            centre = self._rule(values, np.array(weights, np.float32), radius)
            last = sweep([0] * count, (self._finely_packed(column, centre, seed), FINEST_BITS, gain))
        else:
            last = centered_clipping(sweep, weights, radius)
        lengths = tuple(map(math.sqrt, last.squares)) if stages[0] == "input" else ()
        return Clipped(last.result[0], lengths, gain * math.sqrt(last.square), last.result[1])

    def _finely_packed(self, column: int, values: Floats, seed: bytes) -> Buffer:
        shape, mine = self.shape, self._within_turn(column)
        vector = np.zeros((shape.turns, shape.pieces * shape.width), np.float32)
        vector[:, mine] = values.reshape(shape.turns, -1)[:, : mine.stop - mine.start]
        flat, key = vector.ravel()[: self.floats], _key("rule", seed)
        return _kernels.encode(self.shape, FINEST_BITS, flat, key, (column,))[0]


def _key(stage: str, seed: bytes) -> int:
    """The key of the rounding noise. A packed slice starts with it, so that a reader needs no seed."""
    return int.from_bytes(derive("rounding", stage.encode(), seed)[:KEY_BYTES], "little")


def _flat(vector: Floats) -> Floats:
    vector = np.ascontiguousarray(vector, np.float32)
    return vector if vector.flags.aligned else vector.copy()
