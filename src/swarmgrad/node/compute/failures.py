"""Finds out whether a batch, the machine or the model is at fault when the task gives no gradient."""

import gc
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from swarmgrad.errors import DiskError, Inexact, UserError, describe, has_lost_device, is_machines_fault
from swarmgrad.node.compute.divergence import diverged, is_finite
from swarmgrad.numeric.vectors import can_be_packed
from swarmgrad.protocol.training.jobs import TaskFailed, Unable
from swarmgrad.tasks.base import DamagedData, HiddenState, Vector

MEMORY_WAITS = (0.0, 0.5, 2.0)
"""Seconds before each further attempt at a gradient for which the memory or the device failed."""
SPARE_SHARE, QUICK_SECONDS = 0.3, 0.25
"""A deadline leaves about this share of a job's usual time to spare, and at least so many seconds."""
NOT_FINITE = "the gradient is not finite"
TOO_LARGE = "the gradient has a value of over 1e12, which a swarm cannot send: scale the loss down"

Computation = Callable[[], Vector]


class Failure(NamedTuple):
    reason: str
    by_machine: bool = False
    """It says nothing about the batch."""


class _TooLarge(Exception):
    pass


def uncut(gradient: Vector) -> Vector:
    """A batch fails if the packing would cut its gradient."""
    if not can_be_packed(gradient) and is_finite(gradient):
        raise _TooLarge
    return gradient


def attempt(compute: Computation) -> Vector | Failure:
    """A finite vector, or why there is none. Memory may come free, so a lack of it is waited out."""
    result = _once(compute)
    for seconds in MEMORY_WAITS:
        if not (isinstance(result, Failure) and result.by_machine):
            break
        gc.collect()
        time.sleep(seconds)
        result = _once(compute)
    return result


class Job(NamedTuple):
    positions: tuple[int, ...]
    step: int
    whole: Computation
    batches: Sequence[Computation]
    proven: Sequence[Computation]
    """The batches that worked for the founder."""
    like_a_batch: Computation
    """One of those, computed just as the job's own are."""


class Inquiry:
    """Computes a job, or finds out what is at fault in about the same time.

    A crew that signs after the deadline gets misses, and its batches return without a mark. So checks that
    would take longer are left to the ledger, which deals a failing batch several times before it gives it up.
    """

    def __init__(self) -> None:
        self.batch_seconds = 0.0
        """Of the last computation that worked. It is 0 until one has."""
        self.place: int | None = None
        """That of the batch that is being computed, if the task tells."""
        self._doubtful: tuple[int, ...] = ()
        """The batches of a job in which none has worked, if nothing has worked since."""

    def reach(self, place: int | None) -> None:
        self.place = place

    def outcome(self, job: Job) -> Vector | TaskFailed | Unable:
        began, self.place = time.monotonic(), None
        result = _once(job.whole)
        seconds, count = time.monotonic() - began, len(job.batches)
        if isinstance(result, Failure):
            is_quick = seconds <= max(QUICK_SECONDS, SPARE_SHARE * count * self.batch_seconds)
            return self._after(job, result, is_quick=is_quick)
        self.batch_seconds, self._doubtful = seconds / count, ()
        return result

    def _after(self, job: Job, first: Failure, *, is_quick: bool) -> Vector | TaskFailed | Unable:
        place, is_short = self.place, False
        if first.by_machine:
            gc.collect()
            is_short = isinstance(_once(job.like_a_batch), Failure)
        if not (is_short or is_quick):
            return self._blame(job, first, place, has_time=False)
        self.place = None
        # One error may be chance, and a machine that is short of memory for any batch may get some.
        result = attempt(job.whole) if is_short else _once(job.whole)
        if not isinstance(result, Failure):
            return result
        if result.by_machine and (is_short or not first.by_machine):
            return Unable(result.reason)
        return self._blame(job, result, self.place, has_time=is_quick)

    def _blame(self, job: Job, result: Failure, place: int | None, *, has_time: bool) -> TaskFailed | Unable:
        found = _faults(job.batches, place, result)
        if result.by_machine:
            return Unable(result.reason, list(found))
        if trouble := next((each for each in found.values() if each.by_machine), None):
            return Unable(trouble.reason)
        places = list(found or range(len(job.batches)))
        if len(places) < len(job.batches):
            self._doubtful = ()
        elif has_time or self._doubtful not in ((), job.positions) or not self.batch_seconds:
            _require_any_to_work(job.proven, result, job.step)
            self._doubtful = ()
        else:
            self._doubtful = job.positions
        return TaskFailed(places, result.reason)


def _faults(batches: Sequence[Computation], first: int | None, failure: Failure) -> dict[int, Failure]:
    """The places of those that fail alone. If the `first` of them is known, none is computed twice."""
    first = 0 if len(batches) == 1 else first
    found = {} if first is None else {first: failure}
    for place in range(0 if first is None else first + 1, len(batches)):
        if isinstance(result := _once(batches[place]), Failure):
            found[place] = result
    return found


def _require_any_to_work(proven: Iterable[Computation], failure: Failure, step: int) -> None:
    """If the batches that worked for the founder fail too, the machine or the model is at fault."""
    for compute in proven:
        if not isinstance(result := attempt(compute), Failure) or result.by_machine:
            return
    if failure.reason == NOT_FINITE:
        raise diverged(f"no gradient is finite at step {step}")
    if failure.reason == TOO_LARGE:
        raise diverged(f"at step {step} every gradient has a value of over 1e12, which a swarm cannot send")
    raise UserError(f"every batch fails on this machine at step {step} ({failure.reason})")


def _once(compute: Computation) -> Vector | Failure:
    try:
        gradient = compute()
    except DamagedData:
        raise
    except _TooLarge:
        return Failure(TOO_LARGE)
    except (HiddenState, Inexact) as error:
        # Only this batch may take such a path through the task, so the run goes on without it.
        return Failure(str(error))
    except (UserError, DiskError):
        raise
    except Exception as error:
        if has_lost_device(error):
            raise UserError(f"the device has failed ({describe(error)}): start the peer again") from error
        if is_machines_fault(error):
            return Failure(describe(error), by_machine=True)
        return Failure(f"the task raised {type(error).__name__}: {error}")
    return gradient if is_finite(gradient) else Failure(NOT_FINITE)
