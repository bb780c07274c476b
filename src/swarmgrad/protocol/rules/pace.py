"""The pace: the longest time for a batch that a new ring admits. Slower members only vote and serve."""

from bisect import bisect_right
from collections.abc import Callable, Collection
from fractions import Fraction

FAIR_SHARE = Fraction(9, 10)
"""Equal machines state slightly different times, and that should leave none of them without work."""
SETBACKS_TO_WIDEN = 2
"""After so many, the slower members are admitted too, since the quickest may be the faulty ones."""


def rate(crews: int, step_batches: int, pace_ms: int) -> Fraction:
    """The batches that so many crews compute in a millisecond. Crews without a batch add nothing."""
    return Fraction(min(crews, step_batches), pace_ms)


def longest(times_ms: Collection[int], hostile: int, setbacks: int) -> int:
    """The most that a deadline allows for a batch, so that attackers cannot set a deadline of years.

    It is a multiple of a time that is no longer than some honest member's.
    """
    return (setbacks + 2) * sorted(times_ms)[-1 - hostile]


def choose(
    times_ms: Collection[int],
    hostile: int,
    setbacks: int,
    rate_of: Callable[[int, int], Fraction],
    least: int = 1,
) -> int:
    """The longest stated time that gives nearly the best rate. There must be more times than hostile members.

    `rate_of` gives the rate of a ring with so many members at some pace. A crew has at `least` so many.
    """
    times = sorted(times_ms)
    # A member that would miss the deadline is admitted only if there is no crew without it.
    allowed = times[: max(hostile + 1, least, bisect_right(times, longest(times, hostile, setbacks)))]
    if setbacks >= SETBACKS_TO_WIDEN:
        return allowed[-1]
    # Attackers cannot become most of the ring by claiming the quickest machines.
    candidates = set(allowed[min(2 * hostile, len(allowed) - 1) :])
    rates = {pace: rate_of(bisect_right(times, pace), pace) for pace in candidates}
    fair = FAIR_SHARE * max(rates.values())
    return max(pace for pace in candidates if rates[pace] >= fair)
