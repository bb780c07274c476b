"""Finds the buffers that a task uses as flags, whose values no rounding may blur."""

from contextlib import suppress
from itertools import accumulate, pairwise

import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import proven_batches
from swarmgrad.tasks.rounds.rounds import Rounds
from swarmgrad.tasks.table import TRIAL_BATCHES


def find_flags(task: Task, seed: int, start: Vector) -> tuple[tuple[int, int], ...]:
    """The start and stop of each buffer that founding's batches change, and leave all zeros and ones.

    Each batch comes twice, which takes a sparse count to two. `start` holds any inherited values.
    """
    if not task.buffer_floats:
        return ()
    point = task.initial().copy()
    trainable = len(point) - task.buffer_floats
    sizes = [tensor.size for tensor in task.table() if tensor.role == "averaged"]
    ends = list(accumulate(sizes, initial=trainable))
    if np.array_equal(start, point):  # A trained run goes on as it began.
        _refuse_other_flags(task, seed, point, list(pairwise(ends)))
    spans, changed = {span for span in pairwise(ends) if _is_binary(point, span)}, set[tuple[int, int]]()
    spans = {span for span in spans if (np.abs(start[slice(*span)] - 0.5) < 1).all()}

    def take(task: Task, batch: bytes, share: float) -> None:
        for _ in range(2):
            if spans and np.isfinite(step := task.gradient(point, batch, share))[trainable:].all():
                point[trainable:] -= step[trainable:]
                spans.intersection_update([span for span in spans if _is_binary(point, span)])
                changed.update(span for span in spans if step[slice(*span)].any())

    for batch in proven_batches(seed):
        take(task, batch, 1.0)
    # A buffer is averaged only if one of these changes it. Any later write to another stops the peer.
    for batch, share in TRIAL_BATCHES:
        if spans - changed:
            with suppress(Exception):  # A run skips a bad record.
                take(task.inner if isinstance(task, Rounds) else task, batch, share)
    return tuple(sorted(spans & changed))


def _refuse_other_flags(task: Task, seed: int, point: Vector, spans: list[tuple[int, int]]) -> None:
    """Those are buffers that every batch clears, from a value that no flag has."""
    names = (tensor.name for tensor in task.table() if tensor.role == "averaged")
    cleared = {x: slice(*span) for x, span in zip(names, spans, strict=True) if not _is_binary(point, span)}
    for batch in proven_batches(seed):
        if cleared:
            step = task.gradient(point, batch, 1.0)
            cleared = {name: at for name, at in cleared.items() if np.array_equal(step[at], point[at])}
    if cleared:
        raise UserError(
            f"a batch sets {min(cleared)!r} to zero, which an average only nears: have it begin at 1"
        )


def _is_binary(point: Vector, span: tuple[int, int]) -> bool:
    return bool(np.isin(point[slice(*span)], (0, 1)).all())
