"""What a step does tensor by tensor: it skips an idle weight, and lets a buffer with both signs cross zero.

A task gives negative zeros to a weight that its batch has not reached. Those survive a sum only if all its
batches do so. The packing knows only one zero, so an update carries a mark instead (journal/idle-weights.md).
"""

from bisect import bisect_left
from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from swarmgrad.numeric.braking import STRIPE_FLOATS
from swarmgrad.numeric.codec import Aggregate, Floats
from swarmgrad.numeric.specs import TensorSpec

MARK = 2.0**-44
"""In the middle of an idle weight's update. It is too small to matter beside another crew's gradient."""
LARGEST_MARK = 4 * MARK
"""The packing rounds a mark, and a short step shrinks it."""
RESTING = -1
"""As native/kernels.h has it."""
_NEGATIVE_ZERO = 1 << 31

Stretch = tuple[int, int]
"""A start and a stop in the vector."""
Skips = dict[int, int]
"""By the start of a weight, how many steps have skipped it."""


class Tensors(NamedTuple):
    weights: tuple[Stretch, ...] = ()
    """The trained ones, if the run skips those that are idle."""
    buffers: tuple[Stretch, ...] = ()

    @classmethod
    def of(cls, table: Sequence[TensorSpec], *, skips_idle: bool) -> "Tensors":
        rows = [row for row in table if row.role in ("trained", "averaged") and row.size]
        stretches = tuple(pairwise(accumulate((row.size for row in rows), initial=0)))
        trained = sum(row.role == "trained" for row in rows)
        return cls(stretches[:trained] if skips_idle else (), stretches[trained:])


def unreached(update: Floats, weights: Sequence[Stretch]) -> list[Stretch]:
    """Those that hold only negative zeros."""
    bits = update.view(np.uint32)
    suspects = ((start, stop) for start, stop in weights if bits[start] == _NEGATIVE_ZERO)
    return [(start, stop) for start, stop in suspects if (bits[start:stop] == _NEGATIVE_ZERO).all()]


def with_marks(update: Floats, idle: Sequence[Stretch]) -> Floats:
    if idle:
        update = update.copy()
        update[[_middle(*each) for each in idle]] = MARK
    return update


def marked(aggregate: Aggregate, weights: Sequence[Stretch]) -> list[Stretch]:
    """Those that hold a mark and nothing else."""
    return [each for each in weights if _is_marked(aggregate, *each)]


def _middle(start: int, stop: int) -> int:
    """A mark coarsens the rounding of the values beside it, which here are seldom another weight's."""
    return (start + stop) // 2


def _is_marked(aggregate: Aggregate, start: int, stop: int) -> bool:
    at = _middle(start, stop)
    has_mark = 0 < aggregate.values(at, at + 1)[0] <= LARGEST_MARK
    return bool(has_mark) and _is_zero(aggregate, start, at) and _is_zero(aggregate, at + 1, stop)


def _is_zero(aggregate: Aggregate, start: int, stop: int) -> bool:
    pieces = pairwise([*range(start, stop, STRIPE_FLOATS), stop])
    return not any(aggregate.values(*piece).any() for piece in pieces)


def with_skips(
    spans: Sequence[tuple[int, float, float]],
    weights: Sequence[Stretch],
    idle: Collection[Stretch],
    skips: Mapping[int, int],
) -> tuple[tuple[int, float, float, int], ...]:
    """Each span also says how many earlier steps have skipped it, or that it is resting in this one."""
    if not (idle or skips):
        return tuple((*span, 0) for span in spans)
    stops, counts = [span[0] for span in spans], {**skips, **{start: RESTING for start, _ in idle}}
    return tuple(
        (stop, *spans[bisect_left(stops, stop)][1:], counts.get(start, 0)) for start, stop in weights
    )


def signed_edges(parameters: Floats, buffers: Sequence[Stretch]) -> bytes:
    """The start and stop of each buffer that holds a negative value, and so is no variance.

    A checkpoint's stripes are of different steps, so a buffer is judged apart in each.
    """
    edges: list[int] = []
    for start, stop in buffers:
        borders = range(start - start % STRIPE_FLOATS + STRIPE_FLOATS, stop, STRIPE_FLOATS)
        for part in pairwise([start, *borders, stop]):
            edges += part if parameters[slice(*part)].min() < 0 else ()
    return np.array(edges, np.int64).tobytes()
