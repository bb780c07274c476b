"""The packed format: blocks of small integers that share one scale, rounded with seeded noise."""

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Buffer, derive

Floats = NDArray[np.float32]

LARGEST = np.float32(2.0**47)
"""Larger values are cut to this, so that squares stay finite in single precision."""
_DROPPED_BITS = 14
_LOWEST_SCALE = (127 - 80) << 23


def scale_values(codes: NDArray[np.integer]) -> Floats:
    """A code is a 16-bit float between 2**-80 and 2**48, or zero. None is infinite or NaN."""
    bits = (codes.astype(np.int32) << _DROPPED_BITS) + _LOWEST_SCALE
    return (bits * (codes > 0)).astype(np.int32).view(np.float32)


def scale_codes(peaks: Floats) -> NDArray[np.int32]:
    """The smallest codes whose values reach `peaks`."""
    codes = (peaks.view(np.int32) - (_LOWEST_SCALE - (1 << _DROPPED_BITS) + 1)) >> _DROPPED_BITS
    nonzero: NDArray[np.int32] = np.maximum(codes, peaks > 0)
    return nonzero


def top_level(bits: int) -> np.float32:
    return np.float32((1 << (bits - 1)) - 1)


def sanitize(values: Floats) -> Floats:
    return np.minimum(np.maximum(np.where(np.isfinite(values), values, np.float32(0)), -LARGEST), LARGEST)


def noise(seed: bytes, column: int, count: int) -> Floats:
    """Multiples of 2**-16 in [0, 1), from SplitMix64 applied to a counter."""
    key = np.uint64(int.from_bytes(derive("rounding", seed, column)[:8], "little"))
    state = np.arange(count // 4, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15) + key
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    state ^= state >> np.uint64(31)
    uniform: Floats = state.astype("<u8", copy=False).view("<u2") * np.float32(2.0**-16)
    return uniform


def dither(values: Floats, scales: Floats, bits: int, uniform: Floats) -> Floats:
    """Values in units of one level, plus noise. The floor of this is the packed integer."""
    top = top_level(bits)
    levels = values * (top / np.where(scales > 0, scales, np.float32(1)))[:, None]
    dithered: Floats = np.minimum(np.maximum(levels, -top), top) + uniform.reshape(values.shape)
    return dithered


def pack(values: Floats, bits: int, uniform: Floats) -> bytes:
    """Round finite values of shape (blocks, width). The scales come first, then the integers."""
    codes = scale_codes(np.minimum(np.abs(values).max(axis=1), LARGEST))
    levels = np.floor(dither(values, scale_values(codes), bits, uniform)).astype(np.int8).ravel()
    if bits == 4:
        levels = (levels[0::2] & 15) | (levels[1::2] << 4)
    return codes.astype("<u2").tobytes() + levels.tobytes()


def unpack(packed: list[Buffer], bits: int, blocks: int) -> tuple[NDArray[np.uint16], NDArray[np.int8]]:
    """Scale codes of shape (slices, blocks) and integers of shape (slices, blocks, width)."""
    raw = np.frombuffer(b"".join(packed), np.int8).reshape(len(packed), -1)
    levels = raw[:, 2 * blocks :]
    if bits == 4:
        pairs, levels = levels, np.empty((len(packed), 2 * levels.shape[1]), np.int8)
        levels[:, 0::2] = (pairs << 4) >> 4
        levels[:, 1::2] = pairs >> 4
    return raw[:, : 2 * blocks].view("<u2"), levels.reshape(len(packed), blocks, -1)
