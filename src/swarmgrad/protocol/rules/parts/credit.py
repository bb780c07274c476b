"""What each member has contributed over the whole run. It is in the state, since old blocks are pruned."""

from collections import Counter
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId

_STORED = np.dtype("<f8")


def batches(credit: bytes, members: int) -> NDArray[np.float64]:
    """By member, its whole batches in committed steps."""
    return np.frombuffer(credit.ljust(members * _STORED.itemsize, b"\0"), _STORED)


def inherited(credit: bytes, members: int) -> bytes:
    """Whoever founds a successor may have written anything."""
    given = batches(credit[: members * _STORED.itemsize], members)
    return np.where((given >= 0) & (given < 2.0**53), given, 0).astype(_STORED).tobytes() if credit else b""


def after(credit: bytes, members: int, work: Work, efforts: Mapping[PeerId, tuple[int, int]]) -> bytes:
    """A gradient counts by its share of the slices and of a batch."""
    parts = np.zeros(members, np.int64)
    for names, count in Counter(result.contributors for result in work.slices).items():
        used = np.unpackbits(np.frombuffer(names + b"\0", np.uint8), count=members, bitorder="little")
        parts += used.astype(np.int64) * count
    eighths = np.full(members, FULL_EFFORT)
    eighths[list(efforts)] = [effort for effort, _ in efforts.values()]
    # Sums of whole numbers, and single operations on floats, give the same bits on every machine.
    earned = parts * eighths / (FULL_EFFORT * len(work.slices))
    return np.asarray(batches(credit, members) + earned, _STORED).tobytes()
