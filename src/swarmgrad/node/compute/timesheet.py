"""How long this process has spent on its own gradients, and on others'."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from swarmgrad.protocol import core_jobs, jobs

_CHECKS = jobs.Repeat, jobs.Recompute, jobs.Confirm, jobs.Retest


class Timesheet:
    """All these jobs share one queue, so their times never overlap."""

    def __init__(self) -> None:
        self._seconds = {"training_seconds": 0.0, "checking_seconds": 0.0}

    def totals(self) -> dict[str, float]:
        return {name: round(seconds, 4) for name, seconds in self._seconds.items()}

    @contextmanager
    def timing(self, job: core_jobs.Job[Any]) -> Iterator[None]:
        start = time.monotonic()
        yield
        if isinstance(job, jobs.Contribute):
            self._seconds["training_seconds"] += time.monotonic() - start
        elif isinstance(job, _CHECKS):
            self._seconds["checking_seconds"] += time.monotonic() - start
