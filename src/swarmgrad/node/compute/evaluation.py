"""The held-out loss and other metrics, at the run's interval and as often as a little spare time allows."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import takewhile
from math import inf, nan

from swarmgrad.node.compute.divergence import (
    PATIENCE_STEPS,
    Watch,
    blown_up,
    has_blown_up,
    is_finite,
    require_success,
)
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.compute.workers import Workers
from swarmgrad.protocol.core_jobs import Job, Queue
from swarmgrad.protocol.effects import Milestone, Perform, Reached

TIME_SHARE = 0.05
FIRST_TIME_SHARE = 0.2
"""After the loss of step 0, so that even a short run shows whether it learns."""
MIN_INTERVAL_SECONDS = 0.5
DESERTED_SECONDS = 20.0
"""After so long a pause, a loss that has stayed blown up shows why the others have gone."""
TELLING_STEPS = PATIENCE_STEPS // 2 + 1

Measurement = tuple[int, dict[str, float]]


class Evaluate(Job[Measurement | None]):
    queue = Queue.MODEL
    deferrable = True


class Validate(Evaluate):
    """An evaluation of the step just applied, which the next one must therefore wait for."""

    deferrable = False


class Evaluator:
    def __init__(self, engine: Engine, workers: Workers, report: Callable[..., None]) -> None:
        """`report` gets `step`, `loss` and any `metrics` by name, on the event loop."""
        self._engine, self._workers, self._report = engine, workers, report
        self._due_at, self._idle = 0.0, False
        self.step = -1
        """The last that was measured."""
        self._loss: float | None = None
        self._watch = Watch(engine.run)
        self._pause: asyncio.TimerHandle | None = None
        self._deserted = False
        self._newest: dict[type[Evaluate], Evaluate] = {}

    def consider(self, reached: Reached) -> None:
        """Between the set times it follows my update, which must not queue behind it."""
        interval, milestone = self._engine.run.task.validation_steps, reached.milestone
        worked = milestone is Milestone.COMPUTED
        free = worked or (milestone is Milestone.APPLIED and self._idle)
        if worked or milestone is Milestone.APPLIED:
            self._idle = milestone is Milestone.APPLIED
        if milestone is Milestone.APPLIED and interval and reached.step % interval == 0:
            self._submit(Validate())
        elif milestone in (Milestone.RESUMED, Milestone.FINISHED) or (
            free and time.monotonic() >= self._due_at
        ):
            self._due_at = inf
            self._submit(Evaluate())

    def on_pause(self, *, paused: bool) -> None:
        """Peers give up on a diverged run at different steps, and the first take the quorum with them."""
        if paused and self._pause is None:
            self._pause = asyncio.get_running_loop().call_later(DESERTED_SECONDS, self._measure_last)
        elif self._pause and not paused:
            self._pause.cancel()
            self._pause, self._deserted = None, False

    def _measure_last(self) -> None:
        self._deserted = True
        self._submit(Evaluate())

    def _submit(self, job: Evaluate) -> None:
        """Those that pile up behind a long job would all measure the same step."""
        self._newest[type(job)] = job
        self._workers.submit(Perform(job, self._measured, lambda: self._newest[type(job)] is job))

    def measure(self) -> Measurement | None:
        """Runs on the model's thread. Raises `Diverged` once the run has."""
        start, result = time.monotonic(), self._engine.metrics()
        share = FIRST_TIME_SHARE if result and result[0] == 0 else TIME_SHARE
        self._due_at = start + max(MIN_INTERVAL_SECONDS, (time.monotonic() - start) / share)
        if result and (model := self._engine.model):
            lost = not is_finite(model.parameters)
            if (loss := nan if lost else result[1].get("loss")) is not None:
                self._judge(result[0], loss, lost=lost)
        return result

    def _judge(self, step: int, loss: float, *, lost: bool) -> None:
        """Parameters that are `lost` never recover. Else only measured steps count, as a spike may be new."""
        run = self._watch.run = self._engine.run
        self._watch.check(step, loss)
        if self._deserted and (lost or (has_blown_up(run, loss) and self._has_lasted(step))):
            raise blown_up(run, step, loss)

    def _has_lasted(self, step: int) -> bool:
        """After a restart or an absence I have not seen the blow-up begin, so I replay its steps."""
        run, first = self._engine.run, step - TELLING_STEPS
        if self._watch.bad_steps(step) >= TELLING_STEPS:
            return True
        if first > run.start:
            with suppress(MemoryError):
                bad = takewhile(lambda found: has_blown_up(run, found[1]), self._engine.losses_from(first))
                return any(measured == step - 1 for measured, _ in bad)
        return False

    def _measured(self, result: Measurement | None) -> None:
        if result:
            self.step, others = result[0], dict(result[1])
            self._loss = others.pop("loss", None)
            if self._loss is not None:
                self._report(step=self.step, loss=self._loss, **({"metrics": others} if others else {}))

    def require_success(self, last_step: int) -> None:
        """For when the peer has served the others, who need the final model however it has turned out."""
        if self._loss is not None and self.step == last_step:
            require_success(self._engine.run, self.step, self._loss)
