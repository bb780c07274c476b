"""Centered clipping, as a choice of each input's share. Sums of floats are exact or in a fixed order."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

T = TypeVar("T")

PASSES = 3
NEGLIGIBLE_SHARE = 1 / 32
"""Of the radius. Cuts that would move the plain mean by no more than this are not worth three more sweeps."""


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
) -> Sweep[T]:
    """From zero, each pass moves the centre by the mean of the inputs' offsets from it.

    An offset is cut to what is left of the radius beyond the centre. The mean of several inputs has less
    noise, so its offset is also cut to a share of the radius, which is a half from four inputs on.

    The plain mean is swept first, since it is the result if, seen from there, hardly anything is cut.
    """
    total = sum(weights)
    swept = [weight / total for weight in weights]
    last = sweep(swept)
    limits = _limits(weights, radius, last.square)
    cuts = (
        share * max(far - limit, 0) for share, far, limit in zip(swept, last.distances, limits, strict=True)
    )
    if math.fsum(cuts) <= NEGLIGIBLE_SHARE * radius and last.square <= radius * radius:
        return last
    shares, distances = [0.0] * len(weights), [math.sqrt(square) for square in last.squares]
    limits = _limits(weights, radius, 0)
    for _ in range(PASSES):
        pulls = [
            weight * limit / distance if distance > limit else weight
            for weight, limit, distance in zip(weights, limits, distances, strict=True)
        ]
        rest = total - math.fsum(pulls)
        shares = [min((share * rest + pull) / total, 1) for share, pull in zip(shares, pulls, strict=True)]
        if shares != swept:
            swept, last = shares, sweep(shares)
        distances, limits = last.distances, _limits(weights, radius, last.square)
    return last


def _limits(weights: Sequence[int], radius: float, square: float) -> list[float]:
    """`square` is the centre's squared length."""
    room = max(radius - math.sqrt(square), 0)
    return [min(room, radius / math.sqrt(min(weight, 4))) for weight in weights]
