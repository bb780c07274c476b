"""The loss on held-out data, measured as often as a small share of the peer's time allows."""

import time
from collections.abc import Callable
from math import inf, nan

from swarmgrad.node.compute.divergence import Watch, is_finite
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.compute.workers import Workers
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.jobs import Job, Queue

TIME_SHARE = 0.05
MIN_INTERVAL_SECONDS = 0.5

StepLoss = tuple[int, float]


class Evaluate(Job[StepLoss | None]):
    queue = Queue.MODEL
    deferrable = True


class Evaluator:
    def __init__(self, engine: Engine, workers: Workers, report: Callable[..., None]) -> None:
        """`report` gets `step` and `loss` by name, on the event loop."""
        self._engine, self._workers, self._report = engine, workers, report
        self._due_at = 0.0
        self._watch = Watch(engine.run)

    def request(self, *, always: bool) -> None:
        if always or time.monotonic() >= self._due_at:
            self._due_at = inf
            self._workers.submit(Perform(Evaluate(), self._measured, lambda: True))

    def measure(self) -> StepLoss | None:
        """Runs on the model's thread. Raises `Diverged` once the run has."""
        start, result = time.monotonic(), self._engine.loss()
        self._due_at = start + max(MIN_INTERVAL_SECONDS, (time.monotonic() - start) / TIME_SHARE)
        if result and (model := self._engine.model):
            self._watch.check(result[0], result[1] if is_finite(model.parameters) else nan)
        return result

    def _measured(self, result: StepLoss | None) -> None:
        if result:
            self._report(step=result[0], loss=result[1])
