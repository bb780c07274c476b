"""Finds out how far a batch in float64 blows rounding errors up, by computing it with larger ones.

A norm does that to a feature that is the same in all rows, and a ReLU behind it then tips either way.
"""

from collections.abc import Callable, Iterable
from contextvars import ContextVar
from functools import partial
from itertools import chain

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError, is_machines_fault
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.survey import timely

SHAKE = 2.0**-43
"""The most by which each term of a sum is changed, as a share of itself. That is 1,024 roundings."""
LAST_DIGITS = np.float32(2.0**-22)
"""One is the task's own rounding, and a smaller batch's weight adds another."""
MOST_USUAL_ERROR = 2.0**-33
"""Of a shaken gradient. Beyond it, unlike machines would send other bytes for many batches."""
SHAKEN_BATCHES, MOST_UNSTEADY = 32, 1 / 4
SHAKE_NOW = ContextVar("the shake that widened operators give their terms", default=0.0)


def shaken_error(gradient: Vector, compute: Callable[[], Vector]) -> float:
    """The largest change that goes beyond its value's last digits. One of two opposite shakes tips a tie."""
    error = 0.0
    for shake in SHAKE, -SHAKE:
        token = SHAKE_NOW.set(shake)
        try:
            changes = np.abs(compute() - gradient) - np.abs(gradient) * LAST_DIGITS
        finally:
            SHAKE_NOW.reset(token)
        error = float(changes.max(initial=error))
    return error


def require_steady(task: Task, parameters: Vector, seeds: Iterable[bytes]) -> None:
    """Refuse a task if many batches blow errors up, among these and as many more as there is time for."""
    unsteady = []
    for seed in chain(seeds, (derive("shaken", number) for number in timely(SHAKEN_BATCHES))):
        try:
            gradient = (compute := partial(task.gradient, parameters, seed, 1.0))().copy()
            largest = np.abs(gradient[: len(gradient) - task.buffer_floats]).max(initial=1)
            if np.isfinite(largest):
                unsteady.append(not shaken_error(gradient, compute) <= MOST_USUAL_ERROR * largest)
        except Exception as error:  # A bad record is no reason to refuse the task.
            if isinstance(error, UserError | OSError) or is_machines_fault(error):
                raise
    if sum(unsteady) > max(MOST_UNSTEADY * len(unsteady), 1):
        raise UserError(
            "unlike machines would not agree on this task even in float64, as when it sorts distances that "
            "tie, or a norm gets a feature that is large or the same in all rows: "
            'change that, or set arithmetic = "plain"'
        )
