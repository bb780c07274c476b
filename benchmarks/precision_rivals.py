"""Rivals to the codec's rounding, as float prototypes: a "packed" slice here is its decoded values.

`lloyd`   a seeded Hadamard rotation for each message, then Lloyd-Max levels and an unbiasing scale
`dither`  one fixed Hadamard rotation, then even levels with noise that the receiver subtracts again
"""

from functools import cache
from statistics import NormalDist

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.numeric import clipping
from swarmgrad.numeric.codec import BLOCK, Clipped, Codec
from swarmgrad.numeric.specs import Precision

HADAMARD = np.ones((1, 1), np.float32)
while len(HADAMARD) < BLOCK:
    HADAMARD = np.block([[HADAMARD, HADAMARD], [HADAMARD, -HADAMARD]])
HADAMARD /= BLOCK**0.5


@cache
def lloyd_max(bits):
    points = np.array([NormalDist().inv_cdf((index + 0.5) / 65536) for index in range(65536)])
    levels = points.reshape(1 << bits, -1).mean(axis=1)
    for _ in range(500):
        cells = np.searchsorted((levels[1:] + levels[:-1]) / 2, points)
        levels = np.bincount(cells, points) / np.bincount(cells)
    return levels.astype(np.float32)


def lloyd(values, bits, rng):
    signs = rng.integers(0, 2, values.shape, np.int8) * np.float32(2) - 1
    rotated, levels = (values * signs) @ HADAMARD, lloyd_max(bits)
    power = np.square(rotated).mean(axis=1, keepdims=True)
    unit = rotated / np.sqrt(power + 1e-36)
    rounded = levels[sum((unit > edge).view(np.uint8) for edge in (levels[1:] + levels[:-1]) / 2)]
    return (rounded * (power / ((rounded * rotated).mean(axis=1, keepdims=True) + 1e-36))) @ HADAMARD * signs


def dither(values, bits, rng):
    signs = np.random.default_rng(0).integers(0, 2, BLOCK, np.int8) * np.float32(2) - 1
    rotated = (values * signs) @ HADAMARD
    step = 2 * np.abs(rotated).max(axis=1, keepdims=True) / ((1 << bits) - 1)
    # With subtractive dither the error is uniform over one step, whatever the value.
    return values + ((rng.random(values.shape, np.float32) - 0.5) * step) @ HADAMARD * signs


class Rival(Codec):
    def __init__(self, floats, columns, rounding, bits):
        super().__init__(floats, columns, Precision(8, 8, 8))
        self._rounding, self._bits = rounding, dict(zip(self._bits, bits, strict=True))

    def _pack(self, stage, column, values, seed):
        rng = np.random.default_rng(list(derive("rival", seed, column)))
        return self._rounding(values.reshape(-1, BLOCK), self._bits[stage], rng).ravel()

    def _clip(self, source, target, column, packed, weights, radius, seed):
        vectors = np.array(packed, np.float64)
        shares, spread, norm = clipping.clip(vectors @ vectors.T, weights, radius)
        return Clipped(self._pack(target, column, (shares @ vectors).astype(np.float32), seed), spread, norm)

    def aggregate(self, slices, radius):
        projected = [item * min(1, radius / 2 / float(np.linalg.norm(item))) for item in slices]
        return np.stack([item.reshape(-1, BLOCK) for item in projected], axis=1).ravel()[: self.floats]


def make_codec(floats, columns, name):
    """`name` is three digits, with `lloyd` or `dither` in front for a rival."""
    bits = [int(digit) for digit in name[-3:]]
    if rival := name[:-3]:
        return Rival(floats, columns, {"lloyd": lloyd, "dither": dither}[rival], bits)
    return Codec(floats, columns, Precision(*bits))
