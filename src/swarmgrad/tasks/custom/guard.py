"""Holds a custom task to the rule that its gradient follows from the arguments alone.

An auditor repeats a gradient in another process with another past. So whatever the task remembers, or draws
from an unseeded source, would make its honest peer look like a liar.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Inexact, UserError
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import HELD_OUT, HiddenState, Task, Vector
from swarmgrad.tasks.custom.outside import Call, on_another_date, watched
from swarmgrad.tasks.custom.snapshot import OUTSIDE, changes, snapshot
from swarmgrad.tasks.generators import seeded_generators
from swarmgrad.tasks.sketch import is_wide, sketch

SAME = 1e-5
"""A GPU adds in no fixed order, so even one machine need not repeat itself exactly."""
REHEARSAL_BATCHES = 48
REHEARSAL_SECONDS = 20.0
"""A slow task rehearses fewer batches."""

Gradient = Callable[..., Vector]
"""From the parameters, a seed, a share, and for a round its step."""


def guard(task: Task, allowed: Call) -> None:
    """Seed the generators in each of the task's calls, and stop it if it keeps state.

    The methods are replaced on the instance, so that the task keeps its own type and attributes.
    """
    gradient = task.gradient

    def seeded_gradient(parameters: Vector, seed: bytes, *rest: float) -> Vector:
        with seeded_generators(seed):
            return gradient(parameters, seed, *rest)

    @contextmanager
    def held_out() -> Iterator[None]:
        with seeded_generators(HELD_OUT), task.evaluating():
            yield

    checked = seeded_gradient if task.lenient else _Watch(task, allowed, seeded_gradient)
    vars(task).update(gradient=checked, loss=held_out()(task.loss), metrics=held_out()(task.metrics))
    if folder := allowed.folder:
        readers = "gradient", "loss", "metrics", "examples_digest"
        vars(task).update({name: folder.reading()(getattr(task, name)) for name in readers})
        task.check_files = lambda: folder.check(thorough=True)


class _Watch:
    """A call that changes something new, or draws on something unseeded, is made again.

    A cache then stays as it is, and the result too.
    """

    def __init__(self, task: Task, allowed: Call, gradient: Gradient) -> None:
        self._task, self._allowed, self._gradient = task, allowed, gradient
        self._caches: set[str] = set()

    def __call__(self, parameters: Vector, seed: bytes, *rest: float) -> Vector:
        def compute(call: Call) -> Vector:
            with watched(call):
                return self._gradient(parameters, seed, *rest)

        packages = self._allowed.packages
        before, given = snapshot(self._task, packages), _checksum(parameters)
        result = compute(call := self._allowed.afresh(shifted=False))
        if _checksum(parameters) != given:
            raise HiddenState("the task writes to the parameters that it is given: make it work on a copy")
        after = snapshot(self._task, packages, result)
        changed = [name for name in changes(before, after) if name not in self._caches]
        if written := [name for name in changed if name.endswith(OUTSIDE) and name in before]:
            raise HiddenState(
                f"a batch writes to `{written[0].removesuffix(OUTSIDE)}`, which peers cannot share, since "
                "it is outside the model: make its module a part of the model"
            )
        if not (changed or call.drawn):
            return result
        first = np.array(result)
        try:
            result = compute(call.afresh(shifted=True))
        except Exception as error:
            if isinstance(error, UserError) or not call.drawn:
                raise
            result = compute(call.afresh(shifted=False))  # It may need a real name, such as its user's.
        moving = changes(after, snapshot(self._task, packages, result))
        if moving and call.drawn and same(first, result, exactly=not is_wide(self._task)):
            result = compute(call.afresh(shifted=False))  # It may only have kept what it drew.
            moving = changes(after, snapshot(self._task, packages, result))
        if not moving and same(first, result, exactly=not is_wide(self._task)):
            self._caches.update(changed)
            return result
        if not moving and call.drawn:
            kinds = "unseeded randomness, a schedule, a clock, the local date or its machine"
            cause = f"its gradient uses {kinds}, through `{min(call.drawn)}`"
        elif not moving and not same(np.array(result), compute(call.afresh(shifted=False))):
            cause = "its gradient uses unseeded randomness or earlier calls"
        else:
            cause = f"it keeps state between calls in `{(moving or changed)[0]}`"
        raise HiddenState(
            f"auditors could not repeat this task, because {cause}: use the arguments and their seed alone"
        )


def rehearse(task: Task, parameters: Vector) -> None:
    """Refuse a task whose small batches give other gradients in the opposite order.

    This finds what only a few batches do, and what no snapshot shows, such as a date.
    """

    def attempt(seed: bytes) -> object:
        try:
            return sketch(task.gradient(parameters, seed, 1 / FULL_EFFORT))
        except (HiddenState, Inexact):
            raise
        except Exception:  # A bad record is no reason to refuse the task.
            return None

    end, seen = time.monotonic() + REHEARSAL_SECONDS / 2, {}
    for seed in (derive("rehearsal", number) for number in range(REHEARSAL_BATCHES)):
        if time.monotonic() < end:
            seen[seed] = attempt(seed)

    task.loss(parameters)
    with on_another_date():
        repeats = all(same(first, attempt(seed)) for seed, first in reversed(seen.items()))
    if not repeats:
        raise HiddenState(
            "auditors could not repeat this task, because some of its batches depend on earlier calls, "
            "a clock or the system's randomness: derive everything from the batch's seed"
        )
    task.refuse_stale_views()


def _checksum(parameters: Vector) -> int:
    return int(parameters.view(np.uint32).sum(dtype=np.uint32))


def same(one: object, other: object, *, exactly: bool = False) -> bool:
    """Two results that are not both finite arrays are for others to refuse."""
    if not (isinstance(one, np.ndarray) and isinstance(other, np.ndarray) and one.shape == other.shape):
        return True
    with np.errstate(all="ignore"):
        return not np.linalg.norm(one - other) > (0 if exactly else SAME) * np.linalg.norm(one)
