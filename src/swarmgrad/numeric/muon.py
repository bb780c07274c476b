"""Muon's direction: a matrix with all its singular values brought close to 1.

It is written for NumPy's arrays and torch's tensors alike. IEEE 754 fixes the result of each `+ - * /`, and
an `Arithmetic` supplies the rest, so every machine gets the same bytes.
"""

import math
from typing import Any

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
        (left, left_unit), (right, right_unit) = _whole_rows(left), _whole_rows(right.T)
        result = left @ right.T
        result *= left_unit[:, None]
        result *= right_unit
        return result

    def iterated(self, x: Array) -> Array:
        """The Newton-Schulz iterations, on a matrix of length 1."""
        tall, (linear, cubic, quintic) = x.shape[-2] > x.shape[-1], TERMS
        x = x.swapaxes(-1, -2) if tall else x
        for _ in range(ITERATIONS):
            gram = self.product(x, x.swapaxes(-1, -2))
            x = x * linear + self.product(gram * cubic + self.product(gram, gram) * quintic, x)
        return x.swapaxes(-1, -2) if tall else x


def _whole_rows(x: Array) -> tuple[Array, Array]:
    """Rows of whole numbers and their units. None is 2^12 long, so float32 holds their dot products."""
    by_rows = not x.flags.f_contiguous
    stored = np.ascontiguousarray(x if by_rows else x.T)
    out, units = np.empty_like(stored), np.empty(len(x), np.float32)
    _kernels.wholes(stored.ravel(), len(stored), stored.shape[1], by_rows, out.ravel(), units)
    return out if by_rows else out.T, units


def _peak(x: Array, axes: tuple[int, ...]) -> Array:
    return np.maximum(np.abs(x).max(axes, keepdims=True), np.float32(TINY))


def orthogonalized(x: Array, arithmetic: Arithmetic) -> Array:
    """The step for a matrix whose momentum is `x`, in units of the rate."""
    rows, columns = x.shape[-2:]
    x = x / arithmetic.sqrt((arithmetic.mean(x * x, MATRIX) + LEAST_SQUARE) * (rows * columns))
    return arithmetic.iterated(x) * (ADAM_RMS * math.sqrt(max(rows, columns)))
