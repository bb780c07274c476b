"""Muon's direction: a matrix with all its singular values brought close to 1.

It is written for NumPy's arrays and torch's tensors alike. IEEE 754 fixes the result of each `+ - * /`, and
an `Arithmetic` supplies the rest, so every machine gets the same bytes.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from swarmgrad.numeric import _kernels

Array = Any
"""Float32 values, of NumPy or of torch."""
MATRIX = -2, -1
"""Its axes. Any before them count matrices."""

ITERATIONS = 5
TERMS = 3.4445, -4.7750, 2.0315
"""Of the odd polynomial that each Newton-Schulz iteration applies to the singular values: Keller Jordan's."""
ADAM_RMS = 0.2
"""AdamW's steps are about this large, in units of the rate. Muon's are scaled to match."""
LEAST_SQUARE = 1e-24
"""A mean of squares is not trusted under this, since its terms may have vanished."""
TINY = 2.0**-60
SMALLEST = 2.0**-100
"""Smaller weights become zero, so that it does not matter whether a processor flushes subnormal numbers."""
MEAN_BITS = -1 << 16
"""Of a word of AdamW's moments. They hold Muon's momentum."""


class Arithmetic:
    """The operations whose rounding a library leaves open, here for NumPy."""

    def sqrt(self, x: Array) -> Array:
        return np.sqrt(x)

    def mean(self, x: Array, axes: tuple[int, ...]) -> Array:
        """It keeps the axes. Whole multiples of 2^-30 of the peak add up to the same in any order."""
        unit = _peak(x, axes) * np.float32(2.0**-30)
        sums = (x / unit).sum(axes, dtype=np.int64, keepdims=True)
        return sums.astype(np.float32) * (unit * np.float32(sums.size / x.size))

    def product(self, left: Array, right: Array) -> Array:
        """`left @ right`, to about the precision of bfloat16."""
        (left, left_unit), (right, right_unit) = self.whole_rows(left), self.whole_rows(right.T)
        result = self.whole_product(left, right.T)
        result *= left_unit[:, None]
        result *= right_unit
        return result

    def whole_rows(self, x: Array) -> tuple[Array, Array]:
        """Rows of whole numbers and their units. None is 2^12 long, so float32 holds their dot products."""
        by_rows = not x.flags.f_contiguous
        stored = np.ascontiguousarray(x if by_rows else x.T)
        out, units = np.empty_like(stored), np.empty(len(x), np.float32)
        _kernels.wholes(stored.ravel(), len(stored), stored.shape[1], by_rows, out.ravel(), units)
        return out if by_rows else out.T, units

    def whole_product(self, left: Array, right: Array) -> Array:
        return left @ right

    def iterated(self, x: Array) -> Array:
        """The Newton-Schulz iterations, on a matrix of length 1."""
        tall, (linear, cubic, quintic) = x.shape[-2] > x.shape[-1], TERMS
        x = x.swapaxes(-1, -2) if tall else x
        for _ in range(ITERATIONS):
            gram = self.product(x, x.swapaxes(-1, -2))
            x = x * linear + self.product(gram * cubic + self.product(gram, gram) * quintic, x)
        return x.swapaxes(-1, -2) if tall else x


def _peak(x: Array, axes: tuple[int, ...]) -> Array:
    return np.maximum(np.abs(x).max(axes, keepdims=True), np.float32(TINY))


def orthogonalized(x: Array, arithmetic: Arithmetic) -> Array:
    """The step for a matrix whose momentum is `x`, in units of the rate."""
    rows, columns = x.shape[-2:]
    x = x / arithmetic.sqrt((arithmetic.mean(x * x, MATRIX) + LEAST_SQUARE) * (rows * columns))
    return arithmetic.iterated(x) * (ADAM_RMS * math.sqrt(max(rows, columns)))


class Move(NamedTuple):
    """The swarm's step for one hidden matrix. Its arrays have the shape of that matrix."""

    weights: Array
    moments: Array
    gradient: Array
    momentum: float
    gain: float
    """Of the gradient."""
    kept: float
    """The share of the weights that their decay leaves."""
    rate: float

    def new_weights(self, mean: Array, arithmetic: Arithmetic) -> Array:
        """`mean` is the `MEAN_BITS` of the moments."""
        square = self.momentum * self.momentum
        ahead = mean * square + self.gradient * (self.gain * (1 - square))
        return flushed(self.weights * self.kept - orthogonalized(ahead, arithmetic) * self.rate)


Mover = Callable[[Move, Array], None]
"""It writes the new weights into a NumPy matrix, which may be that of the old ones."""


def move_on_host(move: Move, out: Array) -> None:
    out[...] = move.new_weights((move.moments.view(np.int32) & MEAN_BITS).view(np.float32), Arithmetic())


mover: Mover = move_on_host
"""For all the models in this process. A peer with a device sets one that gives the same bytes there."""


def flushed(values: Array) -> Array:
    values[~(abs(values) >= SMALLEST)] = 0
    return values
