"""Centered clipping, as a choice of each input's share. Sums of floats are exact or in a fixed order."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

T = TypeVar("T")

PASSES = 3
MEDIAN_MULTIPLE = 1.5


@dataclass(frozen=True)
class Sweep(Generic[T]):
    """What one pass over the inputs makes of some shares: their weighted sum, and where that lies."""

    result: T
    squares: Sequence[float]
    """Each input's squared length."""
    products: Sequence[float]
    """Each input's dot product with the sum."""
    square: float
    """The sum's squared length."""

    @property
    def distances(self) -> list[float]:
        pairs = zip(self.squares, self.products, strict=True)
        # Cancellation can leave a square slightly under zero.
        return [math.sqrt(max(square - 2 * product + self.square, 0)) for square, product in pairs]


def centered_clipping(
    sweep: Callable[[Sequence[float]], Sweep[T]], weights: Sequence[int], radius: float
) -> tuple[Sweep[T], float]:
    """Start from zero. The plain mean is swept first, since it is the result if no input is cut."""
    total = sum(weights)
    swept = [weight / total for weight in weights]
    last = sweep(swept)
    shares, distances = [0.0] * len(weights), [math.sqrt(square) for square in last.squares]
    for _ in range(PASSES):
        limit = min(radius, MEDIAN_MULTIPLE * _median(distances, weights))
        pulls = [w * limit / d if d > limit else w for w, d in zip(weights, distances, strict=True)]
        rest = total - math.fsum(pulls)
        shares = [min((share * rest + pull) / total, 1) for share, pull in zip(shares, pulls, strict=True)]
        if shares != swept:
            swept, last = shares, sweep(shares)
        distances = last.distances
    return last, _median(distances, weights)


def _median(values: Sequence[float], weights: Sequence[int]) -> float:
    """The smallest value that at least half of the weight does not exceed."""
    balance = -sum(weights)
    for value, weight in sorted(zip(values, weights, strict=True)):
        if (balance := balance + 2 * weight) >= 0:
            return value
    raise ValueError("no values")
