"""The optimizer step of format 3, in NumPy. Each sum is in the order that its kernels used."""

from collections.abc import Sequence
from functools import cache
from math import ceil, sqrt
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Buffer

Floats = NDArray[np.float32]
f32, u32, u64 = np.float32, np.uint32, np.uint64

BLOCK, LANES, TICK_BITS, NOISE_PERIOD, KEY_BYTES = 128, 16, 13, 4096, 8
BLOCKS_PER_SUM = 64
FLOATS_AT_ONCE = 1 << 18
_DIGITS = np.array([0x243F, 0x6A88, 0x85A3, 0x08D3, 0x1319, 0x8A2E, 0x0370, 0x7344])
_SIGNS = f32(float.fromhex("0x1.6a09e6p-4")) * (1 - 2 * (_DIGITS[:, None] >> np.arange(16) & 1)).astype(f32)


def _draw(key: int, counters: Any) -> NDArray[np.uint64]:
    """The SplitMix64 generator."""
    value: NDArray[np.uint64] = np.array(counters, u64, ndmin=1) * u64(0x9E3779B97F4A7C15) + u64(key)
    value = (value ^ value >> u64(30)) * u64(0xBF58476D1CE4E5B9)
    value = (value ^ value >> u64(27)) * u64(0x94D049BB133111EB)
    return value ^ value >> u64(31)


@cache
def _noise_windows(bits: int) -> NDArray[np.int32]:
    """For each offset into the table of rounding noise, a block's noise by row and lane."""
    shuffled = [0] * NOISE_PERIOD
    for index, drawn in enumerate(_draw(0, range(1, NOISE_PERIOD)).tolist(), 1):
        place = drawn % (index + 1)
        shuffled[index] = shuffled[place]
        shuffled[place] = index
    step = 1 << TICK_BITS - bits
    table = np.array(shuffled, np.int32) % step + (1 << TICK_BITS) // 2 - step
    order = np.arange(BLOCK).reshape(4, LANES, 2).transpose(2, 0, 1).reshape(8, LANES)
    return table[(np.arange(NOISE_PERIOD)[:, None, None] + order) % NOISE_PERIOD]


class _Slice:
    def __init__(self, data: Buffer, column: int, columns: int, bits: int, radius: float) -> None:
        self._key, self._bits = int.from_bytes(data[:KEY_BYTES], "little"), bits
        self._packed = np.frombuffer(data, np.uint8, offset=KEY_BYTES).reshape(-1, 2 + LANES * bits)
        self._counters = range(column, len(self._packed) * columns, columns)
        length = sqrt(self._square())
        self._factor = f32(radius / 2 / length if length > radius / 2 else 1)

    def _ticks(self, blocks: slice) -> tuple[NDArray[np.int32], Floats]:
        """Each value in ticks, by block, row and lane, and the size of each block's tick."""
        packed, bits, counters = self._packed[blocks], self._bits, self._counters[blocks]
        codes = packed[:, 0] | packed[:, 1].astype(u32) << 8
        steps = np.where(codes > 0, ((127 - 50 << 23) + codes * (3 << 12)).view(f32), f32(0))
        numbers = np.zeros((len(packed), LANES, 8), np.uint8)
        numbers[:, :, :bits] = packed[:, 2:].reshape(-1, bits, LANES).transpose(0, 2, 1)
        shifts = (np.arange(8, dtype=u64) * u64(bits))[:, None]
        levels = (numbers.view(u64).transpose(0, 2, 1) >> shifts & u64((1 << bits) - 1)).astype(np.int32)
        offsets = _draw(self._key, np.arange(counters.start, counters.stop, counters.step)) % NOISE_PERIOD
        ticks = (levels << TICK_BITS - bits) - _noise_windows(bits)[offsets]
        return ticks, steps * f32(2.0 ** (bits - TICK_BITS))

    def _square(self) -> float:
        total = 0.0
        for first in range(0, len(self._packed), BLOCKS_PER_SUM):
            ticks, sizes = self._ticks(slice(first, first + BLOCKS_PER_SUM))
            terms = (ticks * ticks).sum(axis=1).astype(f32) * (sizes * sizes)[:, None]
            lanes = np.add.accumulate(terms)[-1].reshape(4, 4)
            quarters = (lanes[0] + lanes[2]) + (lanes[1] + lanes[3])
            total += float((quarters[0] + quarters[2]) + (quarters[1] + quarters[3]))
        return total

    def values(self, blocks: slice) -> Floats:
        ticks, sizes = self._ticks(blocks)
        scales = self._factor * sizes
        values = ticks.astype(f32) * np.where(scales < 2.0**-100, f32(0), scales)[:, None, None] + f32(0)
        for distance in 1, 2, 4, 8, 16, 32, 64:
            pairs = values.reshape(-1, 2, distance)
            values = np.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1)
        rotated: Floats = values.reshape(-1, BLOCK) * _SIGNS.reshape(BLOCK)
        return rotated


def _flushed(values: Floats) -> Floats:
    return np.where(np.abs(values) >= 2.0**-120, values, f32(0))


def _power(base: float, exponent: int) -> float:
    result = 1.0
    while exponent:
        result *= base if exponent % 2 else 1
        exponent, base = exponent // 2, base * base
    return result


def _learning_rate(spec: dict[str, Any], done: int) -> float:
    peak: float = spec["learning_rate"]
    warmup, decay = spec["warmup_steps"], spec["decay_steps"]
    if done < warmup:
        return float(peak * (done + 1) / warmup)
    if decay == 0:
        return peak
    progress = (done - warmup) / (decay - warmup) if done < decay else 1.0
    return float(peak * (1 - progress * (1 - spec["final_rate_share"])))


def _optimize(
    spec: dict[str, Any], step: int, gradient: Floats, weights: Floats, moments: Floats, runs: Any
) -> None:
    """In place. Each value's entry in `runs` draws the noise that rounds its moments."""
    rate, momentum, beta2 = _learning_rate(spec, step - 1), spec["momentum"], spec["beta2"]
    if spec["name"] == "sgd":
        moments[:] = _flushed(moments * f32(momentum) + (gradient + weights * f32(spec["weight_decay"])))
        weights[:] = _flushed(weights - moments * f32(rate))
        return
    both = moments.view(u32)
    mean = _flushed((both & 0xFFFF0000).view(f32) * f32(momentum) + gradient * f32(1 - momentum))
    square = _flushed(((both & 0xFFFF) << 15).view(f32) * f32(beta2) + gradient * gradient * f32(1 - beta2))
    spread = np.sqrt(square) * f32(1 / sqrt(1 - _power(beta2, step))) + f32(max(spec["epsilon"], 2.0**-60))
    kept, corrected = f32(1 - rate * spec["weight_decay"]), f32(rate / (1 - _power(momentum, step)))
    weights[:] = _flushed(weights * kept - mean / spread * corrected)
    noise = _draw(int(_draw(0, step)[0]), runs)
    rounded_mean = mean.view(u32) + (noise & 0xFFFF).astype(u32) & 0xFFFF0000
    both[:] = rounded_mean | square.view(u32) + (noise >> 49).astype(u32) >> 15


@np.errstate(all="ignore")
def apply(
    spec: dict[str, Any],
    bits: int,
    step: int,
    radius: float,
    packed: Sequence[Buffer],
    parameters: Floats,
    moments: Floats,
) -> None:
    """Take step number `step` in place. Parameters beyond the length of `moments` are buffers."""
    columns = len(packed)
    slices = [_Slice(data, column, columns, bits, radius) for column, data in enumerate(packed)]
    width = min(BLOCK, ceil(len(parameters) / columns))
    blocks = max(1, FLOATS_AT_ONCE // (columns * width))
    for first in range(0, ceil(len(parameters) / (columns * width)), blocks):
        parts = [part.values(slice(first, first + blocks))[:, :width] for part in slices]
        start = first * columns * width
        place = slice(start, start + blocks * columns * width)
        weights, trained = parameters[place], len(moments[place])
        gradient = np.stack(parts, axis=1).reshape(-1)[: len(weights)]
        runs = np.arange(start, start + trained) // width
        _optimize(spec, step, gradient[:trained], weights[:trained], moments[place], runs)
        weights[trained:] = _flushed(weights[trained:] - gradient[trained:])
