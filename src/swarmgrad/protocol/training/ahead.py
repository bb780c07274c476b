"""Working on the next step while the members vote on this one.

A member that holds a fixed plan's whole aggregate knows the next parameters, and can guess its next job. It
signs the result only if the ledger then commits that very step and deals it that very job.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.rules import course, dealing, queue, steps, workers
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, Outcome, PrepareStep
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.jobs import Plan

if TYPE_CHECKING:
    from swarmgrad.protocol.training.stage import Stage

LONGEST_JOB_SECONDS = 10.0
"""The step is applied only after the job, and a longer job would gain little from one block's time."""


class Ahead:
    def __init__(self, ctx: Core) -> None:
        self._ctx, self._scope = ctx, ctx.forever.child()
        self.guesses_jobs = True
        self._step: StepRecord | None = None
        self._job: ComputeUpdate | None = None
        self._computed: Computed | None = None
        self.seconds = 0.0
        """What the guessed job has taken. It is 0 unless that job has been computed and is still of use."""

    def begin(self, stage: "Stage", plan: Plan, slices: Sequence[Blob]) -> None:
        """Call this once my model is at the step before the plan's."""
        ctx, view, draft = self._ctx, stage.view, stage.view.draft()
        self._forget()
        roots = tuple(blob.digest for blob in slices)
        self._step = StepRecord(view.step + 1, roots, len(plan.batches), plan.divisor, steps.progress(draft))
        queue.count(draft.state.training, plan.batches)
        work = next((work for work in dealing.foresee(draft, 1) if ctx.me in work.crew), None)

        def prepared(_: None) -> None:
            if work and self._is_worth_guessing(stage, plan, work):
                stage.host.loader.gather(work, self._scope, lambda: self._compute(stage, work))

        self._scope.run(PrepareStep(self._step, slices), prepared)

    def _is_worth_guessing(self, stage: "Stage", plan: Plan, work: Work) -> bool:
        """A job that has failed changes the crews and returns its batches."""
        view, is_full = stage.view, len(plan.updates) == len(stage.attempt.works)
        is_last = view.step + 1 == view.run.last_step(self._ctx.options.stop_at)
        is_short = len(work.job.batches) * stage.timing.batch_ms < 1000 * LONGEST_JOB_SECONDS
        is_steady = not (view.state.amendments.pending or workers.computes_twice(view.state, self._ctx.me))
        return self.guesses_jobs and is_full and is_short and is_steady and not is_last

    def _compute(self, stage: "Stage", work: Work) -> None:
        scope, began = self._scope, self._ctx.now

        def computed(outcome: Outcome) -> None:
            if isinstance(outcome, Computed):
                self._computed, self.seconds = outcome, self._ctx.now - began

        if stage.scope.open:
            self._job = ComputeUpdate(work.job, work.name, stage.attempt.columns, False, lambda: scope.open)
            scope.run(self._job, computed)

    def on_try_ended(self, view: View) -> None:
        """The work goes on only if the ledger has gone as I guessed."""
        ctx, training, job = self._ctx, view.state.training, self._job
        is_right = training.last_step == self._step and not workers.computes_twice(view.state, ctx.me)
        attempt = None if course.is_stopped(view.run, view.step, ctx.options.stop_at) else training.current
        mine = [work.name for work in attempt.works if ctx.me in work.crew] if attempt else []
        if not (is_right and job and attempt and (mine, attempt.columns) == ([job.name], job.columns)):
            self._forget()

    def take(self) -> tuple[Computed, float] | None:
        """The result of my job in the present try and its seconds, if I have it already."""
        found = (self._computed, self.seconds) if self._computed else None
        self._forget()
        return found

    def _forget(self) -> None:
        self._scope.close()
        self._scope, self.seconds = self._ctx.forever.child(), 0
        self._step = self._job = self._computed = None
