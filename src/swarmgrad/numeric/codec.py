"""The arithmetic of one step: pack an update, add up a column, and unpack the aggregate."""

import builtins
import math
from collections.abc import Callable, Sequence
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.aggregation import Rule
from swarmgrad.numeric.clipping import Sweep, centered_clipping
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.specs import FINEST_BITS, Precision

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]
Lengths = Sequence[float] | None
"""Of a step's slices. Without them each is measured as a whole, as the steps of formats 4 to 6 need."""
Radii = Sequence[float] | float
"""One for each slice, or one for all."""
Stage = Literal["input", "slice"]

KEY_BYTES = 8
SMALLEST = 2.0**-50
"""Any smaller value is sent as zero."""
LARGEST = 2.0**40
"""Any larger value is cut to this size."""


class Aggregate(NamedTuple):
    """A step's slices, as the kernels take them."""

    shape: Shape
    bits: int
    slices: tuple[Buffer, ...]
    factors: bytes

    def values(self, start: int, stop: int) -> Floats:
        """A stretch of the vector."""
        values = np.empty(stop - start, np.float32)
        _kernels.aggregate(self, start, stop, values)
        return values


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
        precision = precision.with_defaults()
        self.bits: dict[Stage, int] = {"input": precision.input_bits, "slice": precision.slice_bits}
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
        return _kernels.encode(self.shape, self.bits["input"], flat(gradient), _key("input", seed), wanted)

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

    def slice(
        self,
        column: int,
        inputs: Sequence[Buffer],
        weights: Sequence[int],
        radius: float,
        seed: bytes,
        divisor: int = 0,
    ) -> bytes:
        """The inputs' weighted sum after centered clipping from zero, over `divisor` or the total weight."""
        if not inputs or len(inputs) != len(weights) or not all(0 < weight < 1 << 31 for weight in weights):
            raise ValueError("clipping takes inputs, each with a weight from 1 to 2**31 - 1")
        if not radius >= 0:
            raise ValueError("a radius cannot be negative or NaN")
        gain, bits = sum(weights) / (divisor or sum(weights)), self.bits["input"]
        result = self.bits["slice"], _key("slice", seed)

        def mix(*parts: tuple[Buffer, int, float]) -> tuple[bytes, bytes]:
            return _kernels.mix(self.shape, column, parts, *result)

        def sweep(shares: Sequence[float]) -> Sweep[bytes]:
            data, found = mix(
                *((part, bits, share * gain) for part, share in zip(inputs, shares, strict=True))
            )
            *pairs, square = memoryview(found).cast("d")
            return Sweep(data, pairs[::2], [product / gain for product in pairs[1::2]], square / gain / gain)

        if not self._rule:
            return centered_clipping(sweep, weights, radius).result
        values = np.stack([self.decode("input", column, data) for data in inputs])
        centre = self._rule(values, np.array(weights, np.float32), radius)
        return mix((self._finely_packed(column, centre, seed), FINEST_BITS, gain))[0]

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

    def piece_lengths(self, slices: Sequence[Buffer]) -> Doubles:
        """The length of each piece of a step's slices, before the projection."""
        return np.frombuffer(_kernels.lengths(self.shape, self.bits["slice"], tuple(slices), True))

    def slice_lengths(self, piece_lengths: Doubles) -> list[float]:
        """Each is the root of the summed squares of its pieces' lengths."""
        squares, spans = np.square(piece_lengths).tolist(), map(self.shape.span, range(self.columns))
        return [math.sqrt(math.fsum(squares[span.start : span.stop])) for span in spans]

    def project(self, slices: Sequence[Buffer], radii: Radii, lengths: Lengths = None) -> Aggregate:
        """Shorten each slice to fit the ball of half its radius around zero."""
        each = radii if isinstance(radii, Sequence) else (radii,) * self.columns
        if len(each) != self.columns or not all(radius >= 0 for radius in each):
            raise ValueError("expected a radius for each slice, which cannot be negative or NaN")
        packed = self.shape, self.bits["slice"], tuple(slices)
        pairs = zip(each, lengths or memoryview(_kernels.lengths(*packed, False)).cast("d"), strict=True)
        factors = [radius / 2 / length if length > radius / 2 else 1.0 for radius, length in pairs]
        return Aggregate(*packed, np.array(factors).tobytes())

    def aggregate(self, slices: Sequence[Buffer], radii: Radii) -> Floats:
        """The whole vector, after `project` as a peer does it."""
        lengths = self.slice_lengths(self.piece_lengths(slices))
        return self.project(slices, radii, lengths).values(0, self.floats)

    def _finely_packed(self, column: int, values: Floats, seed: bytes) -> Buffer:
        shape, mine = self.shape, self._within_turn(column)
        vector = np.zeros((shape.turns, shape.pieces * shape.width), np.float32)
        vector[:, mine] = values.reshape(shape.turns, -1)[:, : mine.stop - mine.start]
        whole, key = vector.ravel()[: self.floats], _key("rule", seed)
        return _kernels.encode(self.shape, FINEST_BITS, whole, key, (column,))[0]


def _key(stage: str, seed: bytes) -> int:
    """The key of the rounding noise. A packed slice starts with it, so that a reader needs no seed."""
    return int.from_bytes(derive("rounding", stage.encode(), seed)[:KEY_BYTES], "little")


def flat(vector: Floats) -> Floats:
    """As the kernels take it."""
    vector = np.ascontiguousarray(vector, np.float32)
    return vector if vector.flags.aligned else vector.copy()
