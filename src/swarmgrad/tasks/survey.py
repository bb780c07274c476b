"""Hashes many of a script's batches, to find a transform that rounds differently on another machine.

Such a transform may touch one example in hundreds, so a few gradients would not show it.
"""

import time
from collections.abc import Iterator
from itertools import takewhile

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks.base import Task

MOST_BATCHES = 512
SECONDS = 3.0
"""A script whose examples are slow to make has fewer batches surveyed."""

Survey = tuple[int, bytes]
"""A number of batches, and their digest."""


def timely(most: int) -> Iterator[int]:
    """The numbers of as many batches as there is time for."""
    end = time.monotonic() + SECONDS
    return takewhile(lambda _: time.monotonic() < end, range(most))


def survey(task: Task, batches: int | None = None) -> Survey:
    """Of so many batches, or of as many as there is time for."""
    numbers = timely(MOST_BATCHES) if batches is None else range(min(batches, MOST_BATCHES))
    digests = [task.examples_digest(derive("survey", number)) for number in numbers]
    return (len(digests), derive("survey", *digests)) if any(digests) else (0, b"")
