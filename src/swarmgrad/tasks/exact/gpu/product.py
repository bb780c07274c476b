"""products.int8_product in Triton: column peaks, scales, row peaks, rounding, and the product itself."""

import triton
import triton.language as tl

from swarmgrad.tasks.exact import products
from swarmgrad.tasks.exact.gpu.pointwise import ROUNDER, TINY_BITS, bits, from_bits, inverse, size_bits, span

ROTATED = tl.constexpr(products.ROTATED)
LOW_TERM = tl.constexpr(products.LOW_TERM)
HUGE_BITS = tl.constexpr((127 + 60) << 23)
INFINITY_BITS = tl.constexpr(255 << 23)
BAND = tl.constexpr(8)
"""This many tiles, one below the other, run side by side and share the right operand in the cache."""


@triton.jit
def column_peaks(x, peaks, rows, inner, row_stride, column_stride, height: tl.constexpr, turns: tl.constexpr):
    column = span(1, ROTATED)[None, :]
    tops = tl.zeros((height, ROTATED), tl.int32)
    for turn in tl.static_range(turns):
        row = (tl.program_id(0).to(tl.int64) * turns + turn) * height + tl.arange(0, height)[:, None]
        values = tl.load(x + row * row_stride + column * column_stride, (row < rows) & (column < inner), 0)
        tops = tl.maximum(tops, size_bits(values))
    tl.atomic_max(peaks + column, tl.max(tops, 0, keep_dims=True), sem="relaxed")


@triton.jit
def balance(left_peaks, right_peaks, signs, left_scales, right_scales):
    at = span(0, ROTATED)
    left = tl.minimum(tl.maximum(tl.load(left_peaks + at), TINY_BITS), HUGE_BITS)
    right = tl.minimum(tl.maximum(tl.load(right_peaks + at), TINY_BITS), HUGE_BITS)
    scale = from_bits(((right - left) >> 1) + (127 << 23)) * tl.load(signs + at)
    tl.store(left_scales + at, scale * 0.125)
    tl.store(right_scales + at, inverse(scale) * 0.125)


@triton.jit
def rotate(x):
    """Splitting down to single columns makes the compiler give each thread a whole row."""
    height: tl.constexpr = x.shape[0]
    width: tl.constexpr = x.shape[1]
    if width == 2:
        a, b = tl.split(x)
        return tl.join(a + b, a - b)
    else:  # noqa: RET505 (Triton would compile what follows a return)
        a, b = tl.split(x.reshape(height, 2, width // 2).permute(0, 2, 1))
        a, b = rotate(a), rotate(b)
        return tl.join(a + b, a - b).permute(0, 2, 1).reshape(height, width)


@triton.jit
def unit_of(top_bits):
    top = from_bits(tl.maximum(top_bits, TINY_BITS))
    return top * (1 / 127) + (top - top)


@triton.jit
def quantize(x, scales, tops, high, low, rows, inner, row_stride, column_stride, height: tl.constexpr):
    """Without `high`, raises the rotated rows' peaks in `tops`. With it, rounds them by those peaks."""
    row, column = span(0, height)[:, None], span(1, ROTATED)[None, :]
    y = tl.load(x + row * row_stride + column * column_stride, (row < rows) & (column < inner), 0)
    y = rotate(y * tl.load(scales + column))
    if high is None:
        tl.atomic_max(tops + row, tl.max(size_bits(y), 1, keep_dims=True), row < rows, sem="relaxed")
    else:
        y *= inverse(unit_of(tl.load(tops + row, row < rows)))
        at, raised = row * (tl.num_programs(1) * ROTATED) + column, y + ROUNDER
        tl.store(high + at, bits(raised).to(tl.int8), row < rows)
        if low is not None:
            tl.store(low + at, bits((y - (raised - ROUNDER)) * LOW_TERM + ROUNDER).to(tl.int8), row < rows)


@triton.jit
def multiply(
    left_high, left_low, left_tops, right_high, right_low, right_tops, start, start_stride, out,
    rows, inner, columns, height: tl.constexpr, width: tl.constexpr, depth: tl.constexpr,
):  # fmt: skip
    in_band = BAND * tl.cdiv(columns, width)
    band, place = tl.program_id(0) // in_band * BAND, tl.program_id(0) % in_band
    tall = tl.minimum(tl.cdiv(rows, height) - band, BAND)
    first_row, first_column = (band + place % tall) * height, place // tall * width
    row, column = first_row + tl.arange(0, height)[:, None], first_column + tl.arange(0, width)[None, :]
    # A tile that hangs over the edge reads other rows again, which is cheaper than masking them.
    left_at = (row % rows).to(tl.int64) * inner + tl.arange(0, depth)[None, :]
    right_at = (column % columns).to(tl.int64) * inner + tl.arange(0, depth)[:, None]
    sums, cross = tl.zeros((height, width), tl.int32), tl.zeros((height, width), tl.int32)
    for k in range(0, inner, depth):
        a, b = tl.load(left_high + k + left_at), tl.load(right_high + k + right_at)
        sums = tl.dot(a, b, sums, out_dtype=tl.int32)
        if right_low is not None:
            cross = tl.dot(a, tl.load(right_low + k + right_at), cross, out_dtype=tl.int32)
        if left_low is not None:
            cross = tl.dot(tl.load(left_low + k + left_at), b, cross, out_dtype=tl.int32)
    y = sums.to(tl.float32)
    if right_low is not None:
        y += cross.to(tl.float32) * (1 / LOW_TERM)
    row = row.to(tl.int64)
    y *= unit_of(tl.load(left_tops + row, row < rows))
    y *= unit_of(tl.load(right_tops + column, column < columns))
    inside = (row < rows) & (column < columns)
    if start is not None:
        y += tl.load(start + row * start_stride + column, inside)
    tl.store(out + row * columns + column, y, inside)


@triton.jit
def whole_peak(x, row_stride, column_stride, rows, inner, tile, side: tl.constexpr):
    """The bits of a tile's greatest magnitude, or those of infinity if it holds a fraction."""
    across = tl.cdiv(inner, side)
    row = (tile // across * side + tl.arange(0, side)[:, None]).to(tl.int64)
    column = (tile % across * side + tl.arange(0, side)[None, :]).to(tl.int64)
    size = size_bits(
        tl.load(x + row * row_stride + column * column_stride, (row < rows) & (column < inner), 0)
    )
    whole = (from_bits(size) >= 2.0**23) | (bits(from_bits(size) + 2.0**23 - 2.0**23) == size)
    return tl.max(tl.where(whole, size, INFINITY_BITS))


@triton.jit
def whole_product(
    left, left_stride, left_step, right, right_stride, right_step, start, start_stride, out,
    rows, inner, columns, side: tl.constexpr,
):  # fmt: skip
    """Every program looks through both operands until it meets a fraction, as nearly all do at once."""
    tile, tiles = 0, tl.cdiv(tl.maximum(rows, columns), side) * tl.cdiv(inner, side)
    left_top, right_top = 0, 0
    while (tile < tiles) & (tl.maximum(left_top, right_top) < INFINITY_BITS):
        left_top = tl.maximum(left_top, whole_peak(left, left_stride, left_step, rows, inner, tile, side))
        right_top = tl.maximum(
            right_top, whole_peak(right, right_stride, right_step, columns, inner, tile, side)
        )
        tile += 1
    if from_bits(left_top).to(tl.float64) * from_bits(right_top).to(tl.float64) * inner < 2.0**53:
        across = tl.cdiv(columns, side)
        for place in range(tl.program_id(0), tl.cdiv(rows, side) * across, tl.num_programs(0)):
            row = (place // across * side + tl.arange(0, side)[:, None]).to(tl.int64)
            column = (place % across * side + tl.arange(0, side)[None, :]).to(tl.int64)
            a, b = left + row % rows * left_stride, right + column % columns * right_stride
            sums = tl.zeros((side, side), tl.float64)
            for _ in range(inner):
                sums += tl.load(a).to(tl.float64) * tl.load(b).to(tl.float64)
                a, b = a + left_step, b + right_step
            y, inside = sums.to(tl.float32), (row < rows) & (column < columns)
            if start is not None:
                y += tl.load(start + row * start_stride + column, inside)
            tl.store(out + row * columns + column, y, inside)
