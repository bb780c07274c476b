"""Matrix products whose sums are of whole numbers, and so the same in any order."""

import functools
import hashlib

import torch
from torch import Tensor
from torch.nn import functional

from swarmgrad.tasks.exact.functions import TINY, bits, from_bits, peak, sqrt, two_to

ROTATED = 64
"""How many inner columns one Hadamard matrix turns."""
LONGEST = 8192
"""The most inner columns that share a row's scale."""
LOW_TERM = 254
"""How many units of a value's second int8 term make one of its first."""
LONGEST_SNAP = 256
SNAP_LENGTH = 4080
"""Two rows this long, and a little longer by rounding, have partial sums under 2^24: exact in float32."""
SNAP_PEAK = 2047
"""Float16 holds whole numbers up to here, so a GPU's tensor cores can multiply them."""


@functools.cache
def signs(device: torch.device) -> Tensor:
    """Fixed random signs, without which a Hadamard matrix would gather a constant row into one value."""
    draws = hashlib.shake_128(b"swarmgrad rotation").digest(LONGEST)
    return torch.tensor([1.0 - 2 * (byte & 1) for byte in draws], dtype=torch.float32, device=device)


def evener(left_peaks: Tensor, right_peaks: Tensor) -> Tensor:
    """About the square root of right over left, from half the difference of their bit patterns."""
    left, right = (bits(top.nan_to_num(1 / TINY).clamp(max=1 / TINY)) for top in (left_peaks, right_peaks))
    return from_bits(((right - left) >> 1) + (127 << 23))


def balance(left_peaks: Tensor, right_peaks: Tensor) -> tuple[Tensor, Tensor]:
    """Factors for the inner columns of two operands, which share out each column's outliers between them.

    The eighths undo the growth of the rotation.
    """
    scale = evener(left_peaks, right_peaks) * signs(left_peaks.device)[: len(left_peaks)]
    return scale * 0.125, scale.reciprocal() * 0.125


def quantize(x: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Rotate the columns, and round each row to two int8 terms. Returns both, and the first one's unit."""
    x = functional.pad(x, (0, -x.shape[1] % ROTATED))
    for span in 1, 2, 4, 8, 16, 32:
        a, b = x.reshape(len(x), -1, 2, span).unbind(2)
        x = torch.stack([a + b, a - b], 2).flatten(1)
    top = peak(x, 1)
    unit = top * (1 / 127) + (top - top)
    x = x * unit.reciprocal()
    high = x.round()
    return high.double(), ((x - high) * LOW_TERM).round().double(), unit


def int8_product(left: Tensor, right: Tensor, parts: int) -> Tensor:
    """`left @ right.T`, from 1, 2 or 3 int8 products. The second adds right's low term, the third left's."""
    left_scale, right_scale = balance(peak(left, 0)[0], peak(right, 0)[0])
    left_high, left_low, left_unit = quantize(left * left_scale)
    right_high, right_low, right_unit = quantize(right * right_scale)
    y = (left_high @ right_high.T).float()
    if parts > 1:
        cross = left_high @ right_low.T + (left_low @ right_high.T if parts == 3 else 0)
        y = y + cross.float() * (1 / LOW_TERM)
    return y * left_unit * right_unit.T


def whole_product(left: Tensor, right: Tensor) -> Tensor | None:
    """The true product, if both operands hold whole numbers. Labels and masks do, and bear no rounding.

    Float64 holds every partial sum, so their order does not matter.
    """
    if not all(float(x[(0,) * x.ndim]).is_integer() for x in (right, left)):  # Most end here, at little cost.
        return None
    if any(x.frac().any() for x in (right, left)):
        return None
    if not float(left.abs().max()) * float(right.abs().max()) * left.shape[-1] < 2.0**53:
        return None
    return (left.double() @ right.double()).float().contiguous()


def snap(x: Tensor, dim: int, length: int = SNAP_LENGTH) -> tuple[Tensor, Tensor]:
    """Round each line along `dim` to whole numbers whose norm is about `length`. Returns their unit too."""
    top = peak(x, dim)
    x = x * top.reciprocal()  # Or the squares of small gradients would vanish.
    squares = (x * x * 2.0**22).int().sum(dim, keepdim=True) + LONGEST_SNAP
    scale = (sqrt(squares.float()).reciprocal() * (length * 2.0**11)).clamp(max=SNAP_PEAK)
    return (x * scale).round(), top / scale


def batched_product(left: Tensor, right: Tensor) -> Tensor:
    """`left @ right` for stacks of matrices, in float32 on whole numbers."""
    if left.shape[-1] == 1:  # Rotary angles are made this way, and need every bit.
        return (left * right).contiguous()
    y = left.new_zeros(*left.shape[:-1], right.shape[-1])
    for a, b in zip(torch.split(left, LONGEST_SNAP, -1), torch.split(right, LONGEST_SNAP, -2), strict=True):
        (a, left_unit), (b, right_unit) = snap(a, -1), snap(b, -2)
        y += (a @ b) * left_unit * right_unit
    return y


def _digits(length: int) -> int:
    return (53 - length.bit_length()) // 2


def _unit(x: Tensor, dim: int) -> Tensor:
    """For each line along `dim`. Float64 holds any partial sum of the products of two lines' whole units."""
    top = peak(x, dim)
    return two_to((bits(top) >> 23 & 255) - 126 - _digits(x.shape[dim])).double() + (top - top)


def distances(x: Tensor, y: Tensor) -> Tensor:
    """Between each row of `x` and each of `y`.

    Squares cancel here. So each point is rounded to whole numbers in a unit of its own, as finely as lets
    float64 hold every partial sum of their products.
    """

    def whole(points: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        unit = _unit(points, -1)
        counts = (points / unit).round()
        return counts, unit, (counts * counts).sum(-1, keepdim=True) * unit * unit

    (a, a_unit, a_square), (b, b_unit, b_square) = whole(x), whole(y)
    squares = (a @ b.mT).mul_(a_unit * -2).mul_(b_unit.mT).add_(a_square).add_(b_square.mT)
    return sqrt(squares.clamp_(min=0).float())


def weighted_differences(x: Tensor, weights: Tensor, y: Tensor) -> Tensor:
    """For each row i, the sum of `weights[i, j] * (x[i] - y[j])`. Each factor is split into two terms."""

    def terms(values: Tensor, dim: int) -> tuple[Tensor, Tensor]:
        unit = _unit(values, dim)
        high, fine = (values / unit).round_().mul_(unit), unit * 2.0 ** -_digits(values.shape[dim])
        return high, (values - high).div_(fine).round_().mul_(fine)

    high, low = terms(y, -2)
    first, second = (x * part.sum(-1, keepdim=True) - part @ high - part @ low for part in terms(weights, -1))
    return (first + second).float() + 0.0  # Devices choose differently between zeros of two signs.
