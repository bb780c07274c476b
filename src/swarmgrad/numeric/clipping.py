"""Centered clipping, worked out on the inputs' dot products instead of the inputs."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Doubles = NDArray[np.float64]

PASSES = 3
MEDIAN_MULTIPLE = 1.5
_CHUNK_BLOCKS = 256


def ordered_sum(values: Doubles) -> Doubles:
    """Sum over the first axis from first to last. `np.sum` leaves the order to the machine."""
    total: Doubles = np.add.accumulate(values)[-1]
    return total


def gram(levels: NDArray[np.int8], steps: Doubles) -> Doubles:
    """The dot product of every pair of inputs."""
    total = np.zeros((len(levels), len(levels)))
    for start in range(0, levels.shape[1], _CHUNK_BLOCKS):
        chunk = slice(start, start + _CHUNK_BLOCKS)
        # Sums of these small integers stay under 2**24, so they are exact in any order.
        exact = levels[:, chunk].transpose(1, 0, 2).astype(np.float32)
        step = steps[:, chunk].T
        total += ordered_sum((exact @ exact.transpose(0, 2, 1)) * (step[:, :, None] * step[:, None, :]))
    return total


def clip(products: Doubles, weights: Sequence[int], radius: float) -> tuple[list[float], float, float]:
    """Each input's share of the result, the inputs' median distance from it, and its length."""
    total = sum(weights)
    shares = [0.0] * len(weights)
    distances, norm = np.sqrt(products.diagonal()).tolist(), 0.0
    for _ in range(PASSES):
        limit = min(radius, MEDIAN_MULTIPLE * _median(distances, weights))
        pulls = [
            w / total * (limit / d if d > limit else 1.0) for w, d in zip(weights, distances, strict=True)
        ]
        kept = 1.0 - math.fsum(pulls)
        shares = [share * kept + pull for share, pull in zip(shares, pulls, strict=True)]
        vector = np.array(shares)
        along = ordered_sum(products * vector[:, None])
        square = max(float(ordered_sum(along * vector)), 0.0)
        distances = np.sqrt(np.maximum(products.diagonal() - 2 * along + square, 0.0)).tolist()
        norm = math.sqrt(square)
    return shares, _median(distances, weights), norm


def _median(values: list[float], weights: Sequence[int]) -> float:
    remaining = sum(weights)
    for value, weight in sorted(zip(values, weights, strict=True)):
        remaining -= 2 * weight
        if remaining <= 0:
            return value
    raise ValueError("there is no median of nothing")
