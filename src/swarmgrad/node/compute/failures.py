"""Finds out whether a batch, the machine or the model is at fault when the task gives no gradient."""

import gc
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from swarmgrad.errors import DiskError, Inexact, UserError, describe, has_lost_device, is_machines_fault
from swarmgrad.node.compute.divergence import diverged, is_finite
from swarmgrad.tasks.base import DamagedData, HiddenState, Vector

MEMORY_WAITS = (0.0, 0.5, 2.0)
"""Seconds before each further attempt at a gradient for which the memory or the device failed."""
NOT_FINITE = "the gradient is not finite"

Computation = Callable[[], Vector]


class Failure(NamedTuple):
    reason: str
    by_machine: bool = False
    """It says nothing about the batch."""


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


def places_at_fault(batches: Sequence[Computation]) -> list[int] | Failure:
    """Of batches that fail together: those that fail alone, or else all. Or the machine's failure."""
    places = []
    for place, compute in enumerate(batches if len(batches) > 1 else ()):
        if isinstance(result := attempt(compute), Failure):
            if result.by_machine:
                return result
            places.append(place)
    return places or list(range(len(batches)))


def require_any_to_work(proven: Iterable[Computation], failure: Failure, step: int) -> None:
    """If the batches that worked for the founder fail too, the machine or the model is at fault."""
    for compute in proven:
        if not isinstance(result := attempt(compute), Failure) or result.by_machine:
            return
    if failure.reason == NOT_FINITE:
        raise diverged(f"no gradient is finite at step {step}")
    raise UserError(f"every batch fails on this machine at step {step} ({failure.reason})")


def _once(compute: Computation) -> Vector | Failure:
    try:
        gradient = compute()
    except DamagedData:
        raise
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
