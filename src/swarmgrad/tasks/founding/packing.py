"""Refuses a task whose updates a run's packing and averaging would turn into something else."""

from collections.abc import Iterator, Sequence
from itertools import accumulate

import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision, TensorSpec
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import proven_batches

COUNTS = 12
"""So many values of a counter are tried. Zero is among them, which divides by every number."""
BLUR = 2.0**-12
"""Of a counter's stride. The packing's rounding is coarser."""
JUMP = 100
"""A gradient that is continuous moves about as far between both sides of a count as to either of them."""


def split(rows: Sequence[TensorSpec], vector: Vector) -> dict[str, Vector]:
    """Views of the vector's tensors, by name."""
    moving = [row for row in rows if row.role in ("trained", "averaged")]
    parts = np.split(vector, list(accumulate(row.size for row in moving))[:-1])
    return {row.name: part.reshape(row.shape) for row, part in zip(moving, parts, strict=True)}


def as_slices(codec: Codec, update: Vector, seed: bytes) -> list[bytes]:
    """What a step of this one update commits, if nothing is clipped."""
    return [codec.slice(0, codec.encode(update, seed), [1], np.inf, seed)]


def require_faithful_updates(task: Task, start: Vector, seed: int, shared_by: int) -> None:
    """`shared_by` is the number of a script's batches in a step, and 1 for any other task."""
    rows, (first, second, *_) = task.table(), proven_batches(seed)
    update = task.gradient(start, first, 1.0).copy()
    _require_range(rows, update, first)
    if not task.buffer_floats:
        return
    moved = start.copy()
    moved[-task.buffer_floats :] -= update[-task.buffer_floats :]
    strides, next_strides = (split(rows, x) for x in (update, task.gradient(moved, second, 1.0).copy()))
    for name in (row.name for row in rows if row.role == "averaged"):
        stride = -strides[name].ravel()
        if len(stride) != 1 or not stride[0] or not np.allclose(next_strides[name], -stride, 1e-5, 0):
            continue
        if shared_by > 1:
            raise UserError(
                f"every batch adds the same to {name!r}, and a step applies the mean of its {shared_by:,} "
                f"batches, so the count would run {shared_by:,} times too slowly: leave step_batches out"
            )
        if any(_is_exact_count_needed(task, start, first, name, x) for x in _counts(float(stride[0]))):
            raise UserError(
                f"the loss tests {name!r} for an exact value, and a swarm rounds each change of a buffer: "
                f"test `{name.rpartition('.')[2]}.round()` instead, or compare it with a threshold"
            )


def _require_range(rows: Sequence[TensorSpec], update: Vector, seed: bytes) -> None:
    """The packing cuts very large values."""
    codec = Codec(len(update), 1, Precision())
    packed = split(rows, codec.aggregate(as_slices(codec, update, seed), np.inf))
    for name, values in split(rows, update).items():
        if (largest := np.abs(values).max(initial=0)) > max(1, 1.5 * np.abs(packed[name]).max(initial=0)):
            raise UserError(
                f"a batch gives {name!r} an update of {largest:.2g}, which is more than a swarm can send: "
                "scale the inputs and targets down to about 1"
            )


def _counts(stride: float) -> Iterator[Vector]:
    """Each with the values just below and above it."""
    for number in range(-1, COUNTS - 1):
        yield np.float32(stride) * (number + np.array([0, -BLUR, BLUR], np.float32))


def _is_exact_count_needed(task: Task, start: Vector, batch: bytes, name: str, counts: Vector) -> bool:
    """At a threshold the gradient jumps to one side only, and then the run is at most a step late."""
    point, gradients = start.copy(), []
    for count in counts:
        split(task.table(), point)[name][...] = count
        try:
            gradients.append(task.gradient(point, batch, 1.0)[: -task.buffer_floats].copy())
        except Exception:  # The task may have no use for this count.
            return False
    exact, below, above = gradients
    with np.errstate(all="ignore"):
        nearest = min(np.linalg.norm(exact - below), np.linalg.norm(exact - above))
        return bool(nearest > max(JUMP * np.linalg.norm(above - below), np.linalg.norm(exact) / JUMP))
