"""References for many small batches, since a task may let its surroundings into only a few of them."""

import time
from collections.abc import Sequence
from itertools import takewhile
from math import inf

from swarmgrad.errors import Inexact, UserError, is_machines_fault
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import HiddenState, Task, Vector
from swarmgrad.tasks.custom.guard import REHEARSAL_BATCHES, REHEARSAL_SECONDS
from swarmgrad.tasks.rounds.rounds import seed_of_step
from swarmgrad.tasks.sketch import matches, reference_of, summarize

SECONDS = 3.0
"""A machine like the founder's takes about so long, so a slow task has fewer references."""
RETEST_SECONDS = 10.0
"""A machine that has passed them all spends at most so long on them at later starts."""
FLOATS = 64


def record(task: Task, point: Vector, batch: bytes, count: int | None = None) -> tuple[bytes, ...]:
    """So many, or as many as there is time for. They need no more of a dataset than `batch` does."""
    # A task may wait for a device or another program, which takes none of this process's time.
    end, deadline = time.process_time() + SECONDS, time.monotonic() + REHEARSAL_SECONDS
    timely = takewhile(
        lambda n: not n or (time.process_time() < end and time.monotonic() < deadline),
        range(REHEARSAL_BATCHES),
    )
    return tuple(reference(task, point, batch, n) for n in (timely if count is None else range(count)))


def agree(task: Task, point: Vector, batch: bytes, references: Sequence[bytes], until: float = inf) -> bool:
    """Whether this task gives what another has recorded. No batch begins after `until`."""
    for number, theirs in enumerate(references[:REHEARSAL_BATCHES]):
        if time.monotonic() >= until:
            break
        if not matches(task, reference(task, point, batch, number), theirs):
            return False
    return True


def reference(task: Task, point: Vector, batch: bytes, number: int, effort: int = 1) -> bytes:
    """Empty for a batch that has no gradient."""
    try:
        gradient = task.gradient(point, seed_of_step(batch, number), effort / FULL_EFFORT)
    except (HiddenState, Inexact):
        raise
    except Exception as error:
        if isinstance(error, UserError) or is_machines_fault(error):
            raise
        return b""
    return reference_of(summarize(task, gradient), FLOATS)
