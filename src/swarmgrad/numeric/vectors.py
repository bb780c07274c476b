"""Plain passes over whole vectors, which several threads can share."""

from swarmgrad.numeric import _kernels
from swarmgrad.numeric.codec import LARGEST, Floats, flat

_LARGEST_FLOAT = (2 - 2.0**-23) * 2.0**127


def is_finite(vector: Floats) -> bool:
    return _kernels.all_within(flat(vector).ravel(), _LARGEST_FLOAT)


def can_be_packed(vector: Floats) -> bool:
    """Whether it is finite, and has no value that the packing would cut."""
    return _kernels.all_within(flat(vector).ravel(), LARGEST)


def add_to_mean(total: Floats, part: Floats, place: int, count: int) -> bool:
    """Add the parts in order. The first replaces what `total` holds, and the last turns it into the mean.

    Returns whether the part is finite.
    """
    return not _kernels.add(total, flat(part), place == 0, count if place == count - 1 else 1)
