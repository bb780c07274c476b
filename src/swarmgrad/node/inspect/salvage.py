"""Choosing the step to export: the latest, or the best earlier one if the run has diverged."""

import math
from bisect import bisect_left
from contextlib import suppress

from swarmgrad.errors import Diverged
from swarmgrad.node.compute.divergence import has_blown_up, is_finite
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import Model
from swarmgrad.tasks.base import Task


def last_good_model(reader: Reader, latest: Model, task: Task | None) -> Model:
    """Without the task or its held-out loss, any finite model counts as good."""

    def loss_of(model: Model) -> float:
        if not is_finite(model.parameters):
            return math.inf
        with suppress(Exception):
            if task:
                loss = task.loss(model.parameters)
                return math.inf if has_blown_up(reader.run, loss) else loss
        return 0.0

    if loss_of(latest) < math.inf:
        return latest
    start, model_at = reader.run.start, reader.history.model_at

    def is_bad(step: int) -> bool:
        return (model := model_at(step)) is not None and loss_of(model) == math.inf

    first_bad = start + bisect_left(range(start, latest.step), True, key=is_bad)
    earlier = [first_bad - (1 << power) for power in range((first_bad - start).bit_length())]
    best, lowest = None, math.inf
    for step in *earlier, start:
        if (model := model_at(step)) and (loss := loss_of(model)) < math.inf:
            # Going back, the loss falls until the trouble's start, and then rises again.
            if loss >= lowest:
                break
            best, lowest = model, loss
    if best is None:
        raise Diverged(f"the run has diverged, and {reader.home.path} holds no good step: try another peer's")
    reader.check_published(best)
    return best


def step_to_keep(reader: Reader, latest: Model, task: Task | None, saved_step: int) -> int:
    """The last step that a successor must have. Only those after a diverged run's last good one may go."""
    good = last_good_model(reader, latest, task)
    return saved_step if good is latest else good.step
