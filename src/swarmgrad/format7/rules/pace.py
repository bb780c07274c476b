"""The pace: the longest time for a batch that a new ring admits. Slower members only vote and serve."""

from bisect import bisect_right
from collections.abc import Callable, Collection
from fractions import Fraction


def rate(crews: int, step_batches: int, pace_ms: int) -> Fraction:
    """The batches that so many crews compute in a millisecond. Crews without a batch add nothing."""
    return Fraction(min(crews, step_batches), pace_ms)


def choose(
    times_ms: Collection[int], hostile: int, setbacks: int, rate_of: Callable[[int, int], Fraction]
) -> int:
    """The stated time that gives the best rate. There must be more times than hostile members.

    `rate_of` gives the rate of a ring with so many members at some pace.
    """
    times = sorted(times_ms)
    # An honest member has stated this time or a longer one. So attackers cannot set a deadline of years.
    longest = (setbacks + 2) * times[-1 - hostile]
    allowed = times[: bisect_right(times, longest)]
    # Nor can they become most of the ring by claiming the quickest machines.
    candidates = set(allowed[min(2 * hostile, len(allowed) - 1) :])
    return max(candidates, key=lambda pace: (rate_of(bisect_right(times, pace), pace), pace))
