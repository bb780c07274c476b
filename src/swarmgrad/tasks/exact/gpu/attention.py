"""attention.py in Triton. Whole numbers are multiplied as float16 on the tensor cores.

A snapped tensor is a pair: whole numbers as [head][position][feature], padded with zeros, and their units.
"""

import triton
import triton.language as tl

from swarmgrad.tasks.exact import attention, products
from swarmgrad.tasks.exact.gpu.pointwise import LOWEST, exp, inverse, kept, peak, rounded, span

BLOCK = tl.constexpr(attention.BLOCK)
WEIGHT_PEAK = tl.constexpr(attention.WEIGHT_PEAK)
COLUMN_LENGTH = tl.constexpr(attention.COLUMN_LENGTH)
SNAP_LENGTH = tl.constexpr(products.SNAP_LENGTH)
SNAP_PEAK = tl.constexpr(float(products.SNAP_PEAK))
LONGEST_SNAP = tl.constexpr(products.LONGEST_SNAP)
KEYS = ["low", "high", "threshold"]


@triton.jit
def rows_of(tensor, heads, positions):
    """Where positions of this program's head begin, in a tuple of an address and three strides."""
    head = tl.program_id(0).to(tl.int64)
    return (
        tensor[0] + head // heads * tensor[1] + head % heads * tensor[2] + positions.to(tl.int64) * tensor[3]
    )


@triton.jit
def block_start(block, length):
    """The first position of one of this head's blocks, counted through all heads with their padding."""
    return (tl.program_id(0).to(tl.int64) * tl.cdiv(length, BLOCK) + block) * BLOCK


@triton.jit
def wholes_at(first, width: tl.constexpr):
    return first * width + (tl.arange(0, BLOCK)[:, None] * width + tl.arange(0, width)[None, :])


@triton.jit
def snapped(x, axis: tl.constexpr, length: tl.constexpr):
    top = peak(x, axis)
    x *= inverse(top)
    squares = tl.sum((x * x * 2.0**22).to(tl.int32), axis, keep_dims=True) + LONGEST_SNAP
    scale = tl.minimum(inverse(tl.sqrt_rn(squares.to(tl.float32))) * (length * 2.0**11), SNAP_PEAK)
    return rounded(x * scale).to(tl.float16), tl.div_rn(top, scale)


@triton.jit
def snap(tensor, by_rows, by_columns, heads, length, features, width: tl.constexpr):
    position, feature = span(1, BLOCK)[:, None], tl.arange(0, width)[None, :]
    x = tl.load(rows_of(tensor, heads, position) + feature, (position < length) & (feature < features), 0)
    first = block_start(tl.program_id(1), length)
    if by_rows is not None:
        wholes, units = snapped(x, 1, SNAP_LENGTH)
        tl.store(by_rows[0] + wholes_at(first, width), wholes)
        tl.store(by_rows[1] + first + tl.arange(0, BLOCK)[:, None], units)
    if by_columns is not None:
        wholes, units = snapped(x, 0, COLUMN_LENGTH)
        tl.store(by_columns[0] + wholes_at(first, width), wholes)
        tl.store(by_columns[1] + first // BLOCK * width + feature, units)


@triton.jit
def mix(weights, values, first, width: tl.constexpr):
    unit = peak(weights, 1) * (1 / WEIGHT_PEAK)
    sums = tl.dot(
        rounded(weights * inverse(unit)).to(tl.float16), tl.load(values[0] + wholes_at(first, width))
    )
    return sums * unit * tl.load(values[1] + first // BLOCK * width + tl.arange(0, width))[None, :]


@triton.jit
def masked(scores, bias, heads, query, key, queries, keys, causal: tl.constexpr):
    seen = (query < queries) & (key < keys)
    if bias is not None:
        scores += tl.load(rows_of(bias, heads, query) + key, seen)
    if causal:
        seen &= key <= query
    return tl.where(seen, scores, float("-inf"))


@triton.jit
def store_rows(tensor, heads, block, length, features, y):
    position, feature = block * BLOCK + tl.arange(0, BLOCK)[:, None], tl.arange(0, y.shape[1])[None, :]
    tl.store(rows_of(tensor, heads, position) + feature, y, (position < length) & (feature < features))


@triton.jit(do_not_specialize=KEYS)
def forward(
    query_rows, key_rows, value_columns, output, tops, masses,
    bias, heads, queries, keys, features, scale, low, high, threshold, gain,
    causal: tl.constexpr, drops: tl.constexpr, width: tl.constexpr,
):  # fmt: skip
    block, lane = tl.num_programs(1) - 1 - tl.program_id(1), tl.arange(0, BLOCK)  # The longest go first.
    first, query = block_start(block, queries), block * BLOCK + lane[:, None]
    row = tl.program_id(0).to(tl.int64) * queries + query
    own = tl.load(query_rows[0] + wholes_at(first, width))
    own_unit = tl.load(query_rows[1] + first + lane)[:, None] * scale
    top, mass = tl.full((BLOCK, 1), LOWEST, tl.float32), tl.zeros((BLOCK, 1), tl.float32)
    y, end = tl.zeros((BLOCK, width), tl.float32), tl.cdiv(keys, BLOCK)
    if causal:
        end = tl.minimum(end, block + 1)
    for other in range(end):
        start, key = block_start(other, keys), lane[None, :] + other * BLOCK
        scores = tl.dot(own, tl.load(key_rows[0] + wholes_at(start, width)).T)
        scores = scores * own_unit * tl.load(key_rows[1] + start + lane)[None, :]
        scores = masked(scores, bias, heads, query, key, queries, keys, causal)
        higher = tl.maximum(top, tl.max(scores, 1, keep_dims=True))
        weights, fade, top = exp(scores - higher), exp(top - higher), higher
        mass = (
            mass * fade
            + tl.sum((weights * 2.0**24).to(tl.int32), 1, keep_dims=True).to(tl.float32) * 2.0**-24
        )
        if drops:
            weights *= kept(row, key, low, high, threshold, gain)
        y = y * fade + mix(weights, value_columns, start, width)
    mass = tl.maximum(mass, 1.0)
    store_rows(output, heads, block, queries, features, y * inverse(mass))
    tl.store(tops + row, top, query < queries)
    tl.store(masses + row, mass, query < queries)


@triton.jit(do_not_specialize=KEYS)
def backward(
    query_rows, key_rows, value_rows, slope_rows, columns, result, tops, shares, drifts,
    bias, heads, queries, keys, features, scale, low, high, threshold, gain,
    causal: tl.constexpr, drops: tl.constexpr, width: tl.constexpr, of: tl.constexpr,
):  # fmt: skip
    """One block of the gradient `of` query, key or value, as a mix of `columns`. `shares` are 1 / mass."""
    lane, block = tl.arange(0, BLOCK), tl.program_id(1)
    if of == "query":
        block = tl.num_programs(1) - 1 - block
        length, other_length, begin, end = queries, keys, 0, tl.cdiv(keys, BLOCK)
        for_scores, for_slopes, other_for_scores, other_for_slopes = (
            query_rows,
            slope_rows,
            key_rows,
            value_rows,
        )
        if causal:
            end = tl.minimum(end, block + 1)
    else:
        length, other_length, begin, end = keys, queries, 0, tl.cdiv(queries, BLOCK)
        for_scores, for_slopes, other_for_scores, other_for_slopes = (
            key_rows,
            value_rows,
            query_rows,
            slope_rows,
        )
        if causal:
            begin = block
    first = block_start(block, length)
    own, own_slopes = (
        tl.load(for_scores[0] + wholes_at(first, width)),
        tl.load(for_slopes[0] + wholes_at(first, width)),
    )
    y = tl.zeros((BLOCK, width), tl.float32)
    for other in range(begin, end):
        start = block_start(other, other_length)
        if of == "query":
            query, key = block * BLOCK + lane[:, None], lane[None, :] + other * BLOCK
        else:
            query, key = lane[None, :] + other * BLOCK, block * BLOCK + lane[:, None]
        row = tl.program_id(0).to(tl.int64) * queries + query
        query_at, key_at = block_start(0, queries) + query, block_start(0, keys) + key
        scores = tl.dot(own, tl.load(other_for_scores[0] + wholes_at(start, width)).T)
        scores = scores * (tl.load(query_rows[1] + query_at) * scale) * tl.load(key_rows[1] + key_at)
        scores = masked(scores, bias, heads, query, key, queries, keys, causal)
        weights = exp(scores - tl.load(tops + row, query < queries, 0)) * tl.load(
            shares + row, query < queries, 0
        )
        if of == "value":
            if drops:
                weights *= kept(row, key, low, high, threshold, gain)
        else:
            if width > 128:  # A GeForce has no room to keep these too. Volatile loads stay in their loop.
                own_slopes = tl.load(for_slopes[0] + wholes_at(first, width), volatile=True)
            slopes = tl.dot(own_slopes, tl.load(other_for_slopes[0] + wholes_at(start, width)).T)
            slopes = slopes * tl.load(slope_rows[1] + query_at) * tl.load(value_rows[1] + key_at)
            if drops:
                slopes *= kept(row, key, low, high, threshold, gain)
            weights *= slopes - tl.load(drifts + row, query < queries, 0)
        y += mix(weights, columns, start, width)
    if of != "value":
        y *= scale
    store_rows(result, heads, block, length, features, y)
