"""Plain passes over whole vectors, which several threads can share."""

from swarmgrad.numeric import _kernels
from swarmgrad.numeric.codec import Floats, flat


def is_finite(vector: Floats) -> bool:
    return _kernels.all_finite(flat(vector).ravel())


def add_to_mean(total: Floats, part: Floats, place: int, count: int) -> bool:
    """Add the parts in order. The first replaces what `total` holds, and the last turns it into the mean.

    Returns whether the part is finite.
    """
    return not _kernels.add(total, flat(part), place == 0, count if place == count - 1 else 1)
