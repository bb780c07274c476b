"""functions.py and noise.py in Triton, and the kernels that pass over memory once or twice."""

import triton
import triton.language as tl

from swarmgrad.tasks.exact import attention, functions, noise

TINY = tl.constexpr(functions.TINY)
TINY_BITS = tl.constexpr((127 - 60) << 23)
LOWEST = tl.constexpr(attention.LOWEST)
LOG2_E = tl.constexpr(functions.LOG2_E)
EXP_ROUNDER = tl.constexpr(functions.ROUNDER)
ROUNDER = tl.constexpr(1.5 * 2**23)
EXP2_TERMS = tl.constexpr(functions.EXP2_TERMS)
TAIL_TERMS = tl.constexpr(functions.TAIL_TERMS)
TAIL_RATE = tl.constexpr(functions.TAIL_RATE)
TANH_TERMS = tl.constexpr(functions.TANH_TERMS)
TANH_SERIES_LIMIT = tl.constexpr(functions.TANH_SERIES_LIMIT)
NORMAL_PEAK = tl.constexpr(functions.NORMAL_PEAK)
GELU_LINEAR = tl.constexpr(functions.GELU_LINEAR)
GELU_CUBIC = tl.constexpr(functions.GELU_CUBIC)
MIXERS = tl.constexpr(noise.MIXERS)


@triton.jit
def bits(x):
    return x.to(tl.int32, bitcast=True)


@triton.jit
def from_bits(pattern):
    return pattern.to(tl.float32, bitcast=True)


@triton.jit
def size_bits(x):
    """Comparing these compares magnitudes, and lets a NaN win."""
    return bits(x) & 0x7FFFFFFF


@triton.jit
def peak(x, axis: tl.constexpr):
    return from_bits(tl.maximum(tl.max(size_bits(x), axis, keep_dims=True), TINY_BITS))


@triton.jit
def inverse(x):
    """Triton's own `/` is approximate."""
    return tl.div_rn(tl.full(x.shape, 1, tl.float32), x)


@triton.jit
def rounded(x):
    return x + ROUNDER - ROUNDER


@triton.jit
def series(x, terms: tl.constexpr, count: tl.constexpr):
    y = x * terms[count - 1] + terms[count - 2]
    for i in tl.static_range(count - 3, -1, -1):
        y = y * x + terms[i]
    return y


@triton.jit
def exp(x):
    power = tl.minimum(tl.maximum(x * LOG2_E, -127.0, tl.PropagateNan.ALL), 128.0, tl.PropagateNan.ALL)
    whole = power + EXP_ROUNDER
    return series(power - (whole - EXP_ROUNDER), EXP2_TERMS, 6) * from_bits(bits(whole) << 23)


@triton.jit
def sigmoid(x):
    return inverse(exp(-x) + 1)


@triton.jit
def normal_density(x):
    return exp(x * x * -0.5) * NORMAL_PEAK


@triton.jit
def normal_below(x):
    t = inverse(tl.abs(x) * TAIL_RATE + 1)
    tail = normal_density(x) * (series(t, TAIL_TERMS, 5) * t)
    return tl.where(x < 0, tail, 1 - tail)


@triton.jit
def curve_at(x, name: tl.constexpr):
    if name == "exp":
        y = exp(x)
    elif name == "sigmoid":
        y = sigmoid(x)
    elif name == "tanh":
        y = tl.where(tl.abs(x) < TANH_SERIES_LIMIT, x * series(x * x, TANH_TERMS, 5), sigmoid(x + x) * 2 - 1)
    elif name == "silu":
        y = x * sigmoid(x)
    elif name == "silu_slope":
        gate = sigmoid(x)
        y = gate * (x * (1 - gate) + 1)
    elif name == "gelu":
        y = x * normal_below(x)
    elif name == "gelu_slope":
        y = normal_below(x) + x * normal_density(x)
    elif name == "sqrt":
        y = tl.sqrt_rn(x)
    elif name == "rsqrt":
        y = inverse(tl.sqrt_rn(x))
    else:
        gate = sigmoid(x * (x * x * GELU_CUBIC + GELU_LINEAR))
        if name == "gelu_tanh":
            y = x * gate
        else:
            tl.static_assert(name == "gelu_tanh_slope")
            y = gate * (x * (1 - gate) * (x * x * (3 * GELU_CUBIC) + GELU_LINEAR) + 1)
    return y


@triton.jit
def span(axis: tl.constexpr, size: tl.constexpr):
    """This program's share of the indices along one axis of the grid."""
    return tl.program_id(axis).to(tl.int64) * size + tl.arange(0, size)


@triton.jit
def curve(x, factor, out, count, name: tl.constexpr, size: tl.constexpr):
    at = span(0, size)
    y = curve_at(tl.load(x + at, at < count), name)
    if factor is not None:
        y *= tl.load(factor + at, at < count)
    tl.store(out + at, y, at < count)


@triton.jit
def total(x, out, lines, line_stride, length, stride, many: tl.constexpr, size: tl.constexpr):
    """Sums `many` lines of one matrix in a stack, `size` values of each at a time."""
    groups = tl.cdiv(lines, many)
    matrix = (tl.program_id(0) // groups).to(tl.int64)
    line = (tl.program_id(0) % groups).to(tl.int64) * many + tl.arange(0, many)[:, None]
    at = tl.arange(0, size)[None, :].to(tl.int64)
    x += matrix * lines * length + line * line_stride
    tops = tl.full((many, size), TINY_BITS, tl.int32)
    for first in range(0, length, size):
        values = tl.load(x + (first + at) * stride, (line < lines) & (first + at < length), 0)
        tops = tl.maximum(tops, size_bits(values))
    top = tl.max(tops, 1, keep_dims=True)
    sums = tl.zeros((many, size), tl.int64)
    for first in range(0, length, size):
        values = tl.load(x + (first + at) * stride, (line < lines) & (first + at < length), 0)
        sums += (values * from_bits((284 - (top >> 23)) << 23)).to(tl.int32)
    unit = from_bits(((top >> 23) - 30) << 23) + (from_bits(top) - from_bits(top))
    tl.store(out + matrix * lines + line, tl.sum(sums, 1, keep_dims=True).to(tl.float32) * unit, line < lines)


@triton.jit
def mixed(x):
    x = (x ^ (x >> 16)) * MIXERS[0]
    x = (x ^ (x >> 13)) * MIXERS[1]
    return x ^ (x >> 16)


@triton.jit
def kept(rows, columns, low, high, threshold, gain):
    row = mixed(rows.to(tl.uint32) + low.to(tl.uint32))
    column = mixed(columns.to(tl.uint32) + high.to(tl.uint32) + 0x80000000)
    return tl.where((mixed(row + column) >> 8).to(tl.int32) >= threshold, gain, 0.0)


@triton.jit(do_not_specialize=["low", "high", "threshold"])
def drop(x, out, count, columns, low, high, threshold, gain, size: tl.constexpr):
    at = span(0, size)
    factors = kept(at // columns, at % columns, low, high, threshold, gain)
    tl.store(out + at, tl.load(x + at, at < count) * factors, at < count)


@triton.jit
def exp_sums(x, tops, sums, columns, size: tl.constexpr):
    row, at = tl.program_id(0).to(tl.int64), tl.arange(0, size)
    x += row * columns
    highest = tl.full((size,), LOWEST, tl.float32)
    for first in range(0, columns, size):
        highest = tl.maximum(highest, tl.load(x + first + at, first + at < columns, LOWEST))
    top = tl.max(highest)
    counts, spoilt = tl.zeros((size,), tl.int64), tl.zeros((size,), tl.float32)
    for first in range(0, columns, size):
        powers = exp(tl.load(x + first + at, first + at < columns, float("-inf")) - top)
        counts += (powers * 2.0**30).to(tl.int32)  # The peak is 1.
        spoilt += powers - powers
    tl.store(tops + row, top + tl.sum(spoilt))
    tl.store(sums + row, tl.sum(counts).to(tl.float32) * 2.0**-30 + tl.sum(spoilt))


@triton.jit
def scaled_exp(x, tops, factors, out, columns, size: tl.constexpr):
    row, at = tl.program_id(0).to(tl.int64), span(1, size)
    powers = exp(tl.load(x + row * columns + at, at < columns) - tl.load(tops + row))
    tl.store(out + row * columns + at, powers * tl.load(factors + row), at < columns)
