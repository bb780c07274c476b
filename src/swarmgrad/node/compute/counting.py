"""Whether a gradient of a task in float64 may count. That takes far more than escaping punishment.

A bias that a checker lets pass adds up over the steps, so it lets pass only what rounding really does.
journal/inexact-checks.md has the measurements.
"""

from collections.abc import Callable, Sequence
from functools import cache

import numpy as np

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric.codec import KEY_BYTES, Codec
from swarmgrad.tasks.base import Vector

LAST_DIGIT = np.float32(2.0**-23)
GAP_ERROR = np.float32(2.0**-17)
"""`Codec.gaps` is closer than this share of a value."""
LASTING_ERROR = 2.0**-52
"""As a share of the unsure length (`tasks/fitted`). A value may keep this error, however small it becomes."""
NOISE_SHARE, NOISE_FLOOR = 2.0**-42, 2.0**-44
"""A value under this share of a gradient's largest, or under this size, may be nothing but rounding."""
FAINT = 64 * NOISE_FLOOR
"""In a group of such values, rounding can move the top and several zeros at once, and so give any span."""


def without_noise(gradient: Vector, trainable: int) -> Vector:
    """A true zero, as for a bias before a norm, comes out as noise that would decide its group's levels."""
    return gradient * (np.abs(gradient) > _noise(gradient[:trainable]))


def _noise(gradient: Vector) -> float:
    return max(NOISE_SHARE * float(max(gradient.max(), -gradient.min())), NOISE_FLOOR)


def counts(
    codec: Codec,
    gradient: Vector,
    trainable: int,
    inputs: Sequence[Buffer],
    seed: bytes,
    unsure: Callable[[], float],
) -> bool:
    """Whether `inputs` are the packing of my own noisy `gradient`, but for what rounding explains."""
    usual, unsure = without_noise(gradient, trainable), cache(unsure)

    def moved(side: int) -> Vector:
        shifts = gradient * LAST_DIGIT + np.sign(gradient) * np.float32(LASTING_ERROR * unsure())
        return without_noise(gradient + shifts if side > 0 else gradient - shifts, trainable)

    return all(
        bytes(own) == bytes(given)
        or _lies_between(codec, column, [usual, moved(-1), moved(1)], given, seed, LASTING_ERROR * unsure())
        for column, (own, given) in enumerate(zip(codec.encode(usual, seed), inputs, strict=True))
    )


def _lies_between(
    codec: Codec, column: int, versions: Sequence[Vector], given: Buffer, seed: bytes, error: float
) -> bool:
    """A value must have its level in one of the versions, the first of which is my own.

    It need only be near one if it is so small that the lasting `error` shows, or its group has other levels.
    """
    packed = [codec.encode(version, seed, [column])[0] for version in versions]
    if bytes(packed[0][:KEY_BYTES]) != bytes(given[:KEY_BYTES]):
        return False
    sent, *ours = (np.c_[h[:, 0], h[:, 1] >> 1, h[:, 1] & 1] for h in map(codec.headers, [given, *packed]))
    odd = (sent < np.min(ours, 0)) | (sent > np.max(ours, 0))
    odd[codec.groups(np.abs(codec.take(column, versions[0]))).max(1) < FAINT, 1:] = False
    if odd.any():  # Whoever chooses a group's levels can choose its rounding errors.
        return False
    regrouped = (sent != ours[0]).any(1, keepdims=True)
    claimed = codec.groups(codec.decode("input", column, given))
    explained = np.zeros(claimed.shape, bool)
    for version, packing in zip(versions, packed, strict=True):
        values = codec.take(column, version)
        sizes, gaps = codec.groups(np.abs(values)), codec.groups(codec.gaps(column, values, given))
        explained |= codec.groups(codec.decode("input", column, packing)) == claimed
        near = gaps <= np.float32(error) * (sizes > 0) + GAP_ERROR * sizes
        explained |= near & (regrouped | (LAST_DIGIT * sizes < error))
    return bool(explained.all())
