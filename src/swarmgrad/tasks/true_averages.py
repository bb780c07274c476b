"""Whether exact pools and variances divide their sums, so that the average of ones is one.

They do in a user's revised task. Elsewhere they multiply by a rounded reciprocal, as stored runs need.
Like the generators, this belongs to the whole process, since a backward pass may run in another thread.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from swarmgrad.tasks.base import Task

_COMPUTING = (
    "initial table gradient examples_digest loss metrics test_accuracy inaccuracy tensors sample export"
)
_calls: list[None] = []


def averages_are_true() -> bool:
    return bool(_calls)


@contextmanager
def true_averages() -> Iterator[None]:
    _calls.append(None)
    try:
        yield
    finally:
        _calls.pop()


def give_true_averages(task: Task) -> None:
    """In all its calls, since a cache must hold the same whichever filled it."""
    vars(task).update({name: true_averages()(getattr(task, name)) for name in _COMPUTING.split()})
