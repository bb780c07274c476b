"""Elementary functions and sums whose every bit is specified.

Only +, -, *, / and integer operations touch the numbers, one call of torch at a time, so that nothing is
fused or reordered. IEEE 754 then fixes the result. Two things stay open: the sign of a zero, and whether a
result that is not finite is an infinity or some NaN.
"""

import math
from collections.abc import Callable, Sequence

import torch
from torch import Tensor

TINY = 2.0**-60
"""The least peak, so that a row of zeros has a scale."""
LOG2_E = 1 / math.log(2)
EXP2_TERMS = (1.0, 0.69314694, 0.2402212, 0.05550713, 0.00967554, 0.00132765)
"""2^x between -1/2 and 1/2, to 2e-7."""
ROUNDER = 1.5 * 2**23 + 127
"""Adding this rounds a float to a whole number, and leaves it in the low bits as a biased exponent."""
TAIL_TERMS = (0.31938153, -0.356563782, 1.781477937, -1.821255978, 1.330274429)
TAIL_RATE = 0.2316419
"""The normal distribution's tail, to 8e-8: Abramowitz and Stegun, formula 26.2.17."""
NORMAL_PEAK = 1 / math.sqrt(2 * math.pi)
GELU_LINEAR = 2 * math.sqrt(2 / math.pi)
GELU_CUBIC = 0.044715 * GELU_LINEAR
TANH_TERMS = (1.0, -1 / 3, 2 / 15, -17 / 315, 62 / 2835)
TANH_SERIES_LIMIT = 0.25


def bits(x: Tensor) -> Tensor:
    return x.view(torch.int32)


def from_bits(pattern: Tensor) -> Tensor:
    return pattern.view(torch.float32)


def two_to(exponent: Tensor) -> Tensor:
    return from_bits((exponent + 127) << 23)


def series(x: Tensor, terms: Sequence[float]) -> Tensor:
    """A polynomial by Horner's rule, from its terms in rising order."""
    y = x * terms[-1] + terms[-2]
    for term in terms[-3::-1]:
        y = y * x + term
    return y


def affine(y: Tensor, weight: Tensor | None, bias: Tensor | None) -> Tensor:
    """In place."""
    y = y if weight is None else y.mul_(weight)
    return y if bias is None else y.add_(bias)


def peak(x: Tensor, dim: int) -> Tensor:
    return x.abs().amax(dim, keepdim=True).clamp(min=TINY)


def fixed_point(x: Tensor, top: Tensor) -> tuple[Tensor, Tensor]:
    """`x` as whole multiples of about 2^-30 of its peak `top`, and that unit.

    Whole numbers add up to the same sum in any order. The unit is NaN if the peak is not finite.
    """
    exponent = (bits(top) >> 23 & 255) - 157
    return (x * two_to(-exponent)).long(), two_to(exponent) + (top - top)


def total(x: Tensor, dim: int) -> Tensor:
    counts, unit = fixed_point(x, peak(x, dim))
    return counts.sum(dim, keepdim=True).float() * unit


def totals(x: Tensor, places: Tensor, count: int) -> Tensor:
    """For each of `count` places, the sum of the values of the row `x` that go there.

    Each place has a unit of its own, so it owes nothing to larger values that go elsewhere.
    """
    finite = x.nan_to_num(0, 0, 0)
    exponents = places.new_zeros(count).scatter_reduce_(0, places, (bits(finite) >> 23 & 255).long(), "amax")
    units = ((exponents + (1023 - 157)) << 52).view(torch.float64)
    counts = places.new_zeros(count).scatter_add_(0, places, (finite / units[places]).long())
    # Zeros, infinities and NaNs give the same sum in any order.
    return (counts * units).float().scatter_add_(0, places, x - finite)


def sqrt(x: Tensor) -> Tensor:
    """Correctly rounded. Torch's own float32 root is not, on a CPU."""
    return x.double().sqrt().float()


def exp(x: Tensor) -> Tensor:
    power = (x * LOG2_E).clamp(-127, 128)
    whole = power + ROUNDER
    return series(power - (whole - ROUNDER), EXP2_TERMS) * from_bits(bits(whole) << 23)


def sigmoid(x: Tensor) -> Tensor:
    return (exp(-x) + 1).reciprocal()


def tanh(x: Tensor) -> Tensor:
    return torch.where(x.abs() < TANH_SERIES_LIMIT, x * series(x * x, TANH_TERMS), sigmoid(x + x) * 2 - 1)


def silu_slope(x: Tensor) -> Tensor:
    gate = sigmoid(x)
    return gate * (x * (1 - gate) + 1)


def normal_density(x: Tensor) -> Tensor:
    return exp(x * x * -0.5) * NORMAL_PEAK


def normal_below(x: Tensor) -> Tensor:
    t = (x.abs() * TAIL_RATE + 1).reciprocal()
    tail = normal_density(x) * (series(t, TAIL_TERMS) * t)
    return torch.where(x < 0, tail, 1 - tail)


def gelu_tanh_gate(x: Tensor) -> Tensor:
    return sigmoid(x * (x * x * GELU_CUBIC + GELU_LINEAR))


def gelu_tanh_slope(x: Tensor) -> Tensor:
    gate = gelu_tanh_gate(x)
    return gate * (x * (1 - gate) * (x * x * (3 * GELU_CUBIC) + GELU_LINEAR) + 1)


CURVES: dict[str, Callable[[Tensor], Tensor]] = {
    "exp": exp,
    "sigmoid": sigmoid,
    "tanh": tanh,
    "silu": lambda x: x * sigmoid(x),
    "silu_slope": silu_slope,
    "gelu": lambda x: x * normal_below(x),
    "gelu_slope": lambda x: normal_below(x) + x * normal_density(x),
    "gelu_tanh": lambda x: x * gelu_tanh_gate(x),
    "gelu_tanh_slope": gelu_tanh_slope,
    "sqrt": sqrt,
    "rsqrt": lambda x: sqrt(x).reciprocal(),
}
"""The functions that have fast kernels, which number them in this order."""


# The rest are seldom applied to large tensors. They work in float64, and so round nearly correctly.


def wide_log(x: Tensor) -> Tensor:
    """The logarithm in float64, of a float32 or of a float64 that is not subnormal."""
    x = x.double()
    pattern = x.view(torch.int64)
    exponent = (pattern - 0x3FE6A09E667F3BCD) >> 52  # Leaves a mantissa between 1/sqrt(2) and sqrt(2).
    mantissa = (pattern - (exponent << 52)).view(torch.float64)
    z = (mantissa - 1) / (mantissa + 1)
    y = exponent.double() * math.log(2) + z * series(z * z, [2 / n for n in range(1, 15, 2)])
    y = torch.where(x == math.inf, x, y)
    return torch.where(x > 0, y, torch.where(x == 0, -math.inf, math.nan))


def wide_exp(x: Tensor) -> Tensor:
    x = x.double().clamp(-700, 700)
    whole = (x * LOG2_E).round()
    scale = ((whole.long() + 1023) << 52).view(torch.float64)
    return series(x - whole * math.log(2), [1 / math.factorial(n) for n in range(12)]) * scale


def log(x: Tensor) -> Tensor:
    return wide_log(x).float()


def log1p(x: Tensor) -> Tensor:
    return torch.where(x.abs() < 2.0**-26, x, log(x.double() + 1))


def expm1(x: Tensor) -> Tensor:
    return torch.where(x.abs() < 2.0**-26, x, (wide_exp(x) - 1).float())


def power(base: Tensor, exponent: Tensor) -> Tensor:
    size = wide_exp(wide_log(base.abs()) * exponent.double()).float()
    half = exponent * 0.5
    sign = torch.where(exponent.round() != exponent, math.nan, torch.where(half.round() == half, 1.0, -1.0))
    return torch.where((exponent == 0) | (base == 1), 1.0, torch.where(base < 0, size * sign, size))


def sin(x: Tensor, quarter_turns: int = 0) -> Tensor:
    turns = x.double() * (0.5 / math.pi) + quarter_turns / 4
    angle = (turns - turns.round()) * (2 * math.pi)
    return (angle * series(angle * angle, [(-1) ** n / math.factorial(2 * n + 1) for n in range(11)])).float()
