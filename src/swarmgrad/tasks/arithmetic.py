"""The founder's choice of a run's arithmetic: exact wherever the task allows it."""

from collections.abc import Callable

from msgspec.structs import replace

from swarmgrad.errors import Inexact, UserError, describe
from swarmgrad.protocol.types.run import FULL_EFFORT, Calibration, TaskSpec
from swarmgrad.tasks.base import Task


def may_be_exact(spec: TaskSpec, task: Task) -> bool:
    """As far as one small batch shows."""
    task.set_arithmetic(exact=spec.arithmetic != "plain")
    try:
        task.gradient(task.initial(), bytes(32), 1 / FULL_EFFORT)
    except Exception:  # Founding will meet it again, and explain it.
        return False
    return task.bit_reproducible


def choose_arithmetic(
    spec: TaskSpec, task: Task, calibrate: Callable[[TaskSpec], Calibration]
) -> tuple[TaskSpec, Calibration]:
    """The spec with its arithmetic settled, and the task's calibration in that arithmetic."""
    obstacle = ""
    task.set_arithmetic(exact=spec.arithmetic != "plain")
    if task.bit_reproducible:
        exact = replace(spec, arithmetic="exact")
        try:
            return exact, calibrate(exact)
        except Exception as error:
            # If the task fails in plain arithmetic too, that error is the one to show.
            foreseen = isinstance(error, UserError | OSError | MemoryError) and not isinstance(error, Inexact)
            task.set_arithmetic(exact=False)
            if foreseen or spec.arithmetic == "exact" or task.bit_reproducible:
                raise
            obstacle = (
                error.obstacle if isinstance(error, Inexact) else f"it then fails with {describe(error)}"
            )
    elif spec.arithmetic == "exact":
        raise Inexact("it is neither a TorchTask nor bit_reproducible", "remove the option arithmetic")
    plain = replace(spec, arithmetic="plain", obstacle=obstacle)
    return plain, calibrate(plain)
