"""A model's held-out figures, and which of its parameters an export holds."""

import warnings
from collections.abc import Callable

from swarmgrad.errors import DiskError, UserError, describe
from swarmgrad.node.compute.divergence import has_got_worse
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Task, Vector

Figures = dict[str, float]


def to_export(run: Run, model: Model, task: Task) -> tuple[Vector, Figures]:
    return better_of(run, model.parameters, model.averaged(), task)


def better_of(run: Run, parameters: Vector, average: Vector, task: Task) -> tuple[Vector, Figures]:
    """The moving average, unless it is worse than the run's start and the step's own parameters are better.

    It plays no part in training, and can lag far behind the running statistics that it is paired with.
    """
    found = figures(task, average)
    if found and average is not parameters and has_got_worse(run, found["loss"]):
        own = figures(task, parameters)
        if own and not own["loss"] >= found["loss"]:
            return parameters, own
    return average, found


def figures(task: Task, parameters: Vector) -> Figures:
    """As much as the task can measure here. Training does not depend on any of it."""
    if found := _unless_it_fails(lambda: task.metrics(parameters), "metrics are"):
        return found
    return _unless_it_fails(lambda: {"loss": task.loss(parameters)}, "loss is")


def _unless_it_fails(measure: Callable[[], Figures], subject: str) -> Figures:
    try:
        return measure()
    except (UserError, DiskError):
        raise
    except Exception as error:
        warnings.warn(f"the held-out {subject} left out after {describe(error)}", stacklevel=1)
        return {}
