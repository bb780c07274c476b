"""The founder's choice of a run's arithmetic: exact wherever the task allows it, or else float64."""

import sys
from collections.abc import Callable

from msgspec.structs import replace

from swarmgrad.errors import Inexact, UserError, describe, is_machines_fault
from swarmgrad.protocol.types.run import FULL_EFFORT, Calibration, TaskSpec
from swarmgrad.tasks.base import Task, Vector

NOT_EXACT = "float64", "plain"


def may_be_exact(spec: TaskSpec, task: Task) -> bool:
    """One small batch shows that for a built-in task."""
    task.set_arithmetic(exact=spec.arithmetic not in NOT_EXACT)
    try:
        task.gradient(initial := task.initial(), bytes(32), 1 / FULL_EFFORT)
        task.test_accuracy(initial)
    except Exception:  # Founding will meet it again, and explain it.
        return False
    return task.bit_reproducible


def refuse_own_half_precision(task: Task, initial: Vector) -> None:
    """For a task that calls PyTorch itself. A `TorchTask` looks for that as it tests its accuracy."""
    if (
        "torch" in sys.modules
        and type(task).test_accuracy is Task.test_accuracy
        and not task.bit_reproducible
    ):
        from swarmgrad.tasks.pytorch.half_precision import refuse_half_precision

        refuse_half_precision(lambda seed: task.gradient(initial, seed, 1.0))


def choose_arithmetic(
    spec: TaskSpec, task: Task, measure: Callable[[TaskSpec], Calibration], *, trained: bool = False
) -> tuple[TaskSpec, Calibration | None]:
    """The spec with its arithmetic settled, and the task's calibration unless that arithmetic is plain."""
    if not spec.has_rounds:
        return _settle(spec, task, measure)
    # Checkers confirm a round by its digests, so rounds have no plain arithmetic to fall back on.
    other = "export the model for a new run of single steps" if trained else "set local_steps = 1"
    remedy = f"local rounds need exact ones, so change that, or {other}"
    if spec.arithmetic in NOT_EXACT:
        raise Inexact(f'its arithmetic is set to "{spec.arithmetic}"', remedy)
    try:
        return _settle(spec, task, measure)
    except Inexact as error:
        raise Inexact(error.obstacle, remedy) from error


def _settle(
    spec: TaskSpec, task: Task, measure: Callable[[TaskSpec], Calibration]
) -> tuple[TaskSpec, Calibration | None]:
    obstacle = spec.obstacle
    task.set_arithmetic(exact=spec.arithmetic not in NOT_EXACT)
    if task.bit_reproducible:
        exact = replace(spec, arithmetic="exact")
        try:
            return exact, measure(exact)
        except Exception as error:
            # If the task fails in plain arithmetic too, that error is the one to show.
            foreseen = isinstance(error, UserError | OSError) and not isinstance(error, Inexact)
            task.set_arithmetic(exact=False)
            if foreseen or is_machines_fault(error) or spec.arithmetic == "exact" or task.bit_reproducible:
                raise
            obstacle = (
                error.obstacle if isinstance(error, Inexact) else f"it then fails with {describe(error)}"
            )
            if spec.has_rounds:
                raise Inexact(obstacle) from error
    elif spec.arithmetic == "exact" or spec.has_rounds:
        raise Inexact("it is neither a TorchTask nor bit_reproducible", "remove the option arithmetic")
    if spec.arithmetic == "float64" and not task.in_float64:
        raise UserError(
            "only a TorchTask can be widened: compute in float64 yourself, round the gradient to float32 "
            "at the end, and set the task's in_float64 = True"
        )
    if task.in_float64 and spec.arithmetic != "plain":
        wide = replace(spec, arithmetic="float64")
        return wide, measure(wide)
    return replace(spec, arithmetic="plain", obstacle=obstacle), None
