"""Whether a run has diverged, and which of its steps is then the best to export or to continue from."""

import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice, pairwise, takewhile
from math import inf
from typing import Generic, Protocol, TypeVar

from swarmgrad.errors import Diverged, UserError
from swarmgrad.node.compute.divergence import PATIENCE_STEPS, has_grown, is_finite
from swarmgrad.node.compute.lowest import Lowest, read_lowest
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.numeric.model import Model
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import proven_batches

UNMEASURED = sys.float_info.max
"""The loss of a finite model that cannot be measured here. It counts as good, but as worse than any other."""


class AtStep(Protocol):
    @property
    def step(self) -> int: ...
    @property
    def parameters(self) -> Vector: ...


M = TypeVar("M", bound=AtStep)


@dataclass(frozen=True)
class Course(Generic[M]):
    """The models that a folder holds of a run, in whatever format."""

    task: Task | None
    seed: int
    first_loss: float
    start: int
    end: int
    checkpoints: Sequence[int]
    """Their steps, ascending from `start`."""
    models_from: Callable[[int], Iterator[M]]
    """That of a step and those after it, as far as they are held. Each may overwrite the one before."""
    lowest: Lowest = field(default_factory=Lowest)

    def loss(self, model: M) -> float:
        """Infinite if it has blown up."""
        if not is_finite(model.parameters):
            return inf
        loss = self.lowest.loss if model.step == self.lowest.step else None
        with suppress(Exception):
            loss = self.task.loss(model.parameters) if self.task else loss
        return UNMEASURED if loss is None else inf if has_grown(self.first_loss, loss) else loss

    def _losses(self, first: int, count: int = 1) -> dict[int, float]:
        return {model.step: self.loss(model) for model in islice(self.models_from(first), count)}

    def is_good(self, step: int) -> bool:
        """Whether it is held, and has a measured loss that has not blown up."""
        return self._losses(step).get(step, inf) < UNMEASURED

    def best(self) -> M:
        """The lowest of the checkpoints, the steps beside the lowest of those, and the peer's own lowest."""
        losses: dict[int, float] = {}

        def lowest() -> int:
            return min(losses, key=lambda step: (losses[step], -step), default=self.start)

        for step in self.checkpoints:
            losses |= self._losses(step)
        place = self.checkpoints.index(lowest())
        # Two intervals onwards, since the next checkpoint may have fallen into a spike.
        for first, end in pairwise([*self.checkpoints, self.end + 1][max(0, place - 1) : place + 3]):
            losses |= self._losses(first, end - first)
        losses |= self._losses(self.lowest.step)
        step = lowest()
        # The start outlasts pruning, and must not pass for the best of steps that are gone.
        if losses.get(step, inf) < inf and (step > self.start or step + 1 in losses):
            for model in self.models_from(step):
                return model
        raise Diverged("the run has diverged, and this folder holds no good step: try another peer's")

    def last_good(self, latest: M) -> M:
        """`latest`, or the best step if its loss has blown up, for however short a time."""
        return latest if self.loss(latest) < inf else self.best()

    def _stays_blown_up(self, latest: M) -> bool:
        """Whether the stored steps show that the blown-up loss of `latest` is no spike."""
        if latest.step >= self.end or not is_finite(latest.parameters):
            return True
        with suppress(Exception):  # The batches may be gone.
            task, seeds = self.task, proven_batches(self.seed)
            if task and not any(is_finite(task.gradient(latest.parameters, seed, 1.0)) for seed in seeds):
                return True
        recent = islice(self.models_from(latest.step - PATIENCE_STEPS), PATIENCE_STEPS)
        return sum(1 for _ in takewhile(lambda model: self.loss(model) == inf, recent)) == PATIENCE_STEPS

    def to_continue(self, latest: M, *, gave_up: bool = False) -> M:
        """`latest`, unless the run has diverged. `gave_up` is whether its peer stopped for that reason."""
        diverged = self.loss(latest) == inf and (gave_up or self._stays_blown_up(latest))
        return self.best() if diverged else latest

    def to_found_on(self, latest: M, at_step: int | None, *, gave_up: bool = False) -> M:
        """Only the owner can say, by `at_step`, whether a loss that has just blown up will come down."""
        try:
            model = self.to_continue(latest, gave_up=gave_up)
        except Diverged as error:
            first = next(self.models_from(self.start), None)
            if first is None or not is_finite(first.parameters):
                raise
            if at_step != first.step:
                raise Diverged(f"{error}, or give up all its steps with --at-step {first.step}") from error
            return first
        if model is not latest or at_step == latest.step or self.loss(latest) < inf:
            return model
        advice = f"give --at-step {latest.step} to go on from there all the same"
        with suppress(Diverged):
            if (good := self.best()).step == at_step:
                return good
            advice = (
                f"give --at-step {good.step} to go back to the best step before the rise, or {advice}, "
                "after which no later run can start before the rise"
            )
        raise UserError(
            f"the loss has blown up at step {latest.step}, and may or may not come down: {advice}"
        )


def course_of(reader: Reader, task: Task | None) -> Course[Model]:
    def models_from(step: int) -> Iterator[Model]:
        for model in reader.history.models_from(step):
            if model.step == reader.run.start or reader.history.publisher(model.step):
                reader.check_published(model)
            yield model

    run, checkpoints = reader.run, reader.history.checkpoint_steps()
    first_loss, lowest = run.calibration.initial_loss, read_lowest(reader.store)
    return Course(task, run.seed, first_loss, run.start, run.steps, checkpoints, models_from, lowest)


def model_to_found_on(reader: Reader, latest: Model, at_step: int | None, *, gave_up: bool = False) -> Model:
    return course_of(reader, reader.task).to_found_on(latest, at_step, gave_up=gave_up)
