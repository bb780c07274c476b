"""Working on the next step while the members vote on this one.

A member that holds a fixed plan's whole aggregate knows the next parameters, and the rules tell it its next
job. It signs the result only if the ledger then commits that very step and deals it that very job.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.rules import course, standing, steps
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, Outcome, PrepareStep
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.jobs import Plan

if TYPE_CHECKING:
    from swarmgrad.protocol.training.stage import Stage

LONGEST_JOB_BLOCKS, LONGEST_BATCH_BLOCKS = 10, 3
"""The step is applied only after the job, and a longer job would gain little from the time of one block.

A wrong guess is given up only between two batches, so a longer batch could cost more than it gains.
"""
BLOCK_ROUND_TRIPS = 3
"""The guess for a block that I have not timed."""


@dataclass
class Guess:
    scope: Scope
    step: StepRecord
    state_hash: bytes | None = None
    """Of the parameters after that step."""
    job: ComputeUpdate | None = None
    began: float = 0
    computed: Computed | None = None
    seconds: float = 0
    is_dealt: bool = False
    then: Callable[[Outcome], None] | None = None
    """Whoever waits for the job, if it was still under way when it was dealt."""


class Ahead:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self.guesses_jobs = True
        self._guess: Guess | None = None

    def begin(self, stage: "Stage", plan: Plan, slices: Sequence[Blob]) -> None:
        """Call this once my model is at the step before the plan's."""
        ctx, draft, roots = self._ctx, stage.view.draft(), tuple(blob.digest for blob in slices)
        step, training = steps.record_of(draft, plan, roots), draft.state.training
        if training.current:
            steps.take(draft, training.current, plan, roots)
            course.advance(draft)
        works, columns = (training.current.works, training.current.columns) if training.current else ([], 0)
        work = next((work for work in works if ctx.me in work.crew and not work.is_trial), None)
        self._forget()
        guess = self._guess = Guess(ctx.forever.child(), step)

        def prepared(state_hash: bytes | None) -> None:
            guess.state_hash = state_hash
            if state_hash and work and self._is_worth_guessing(stage, work):
                stage.host.loader.gather(
                    work, guess.scope, lambda: self._compute(stage, work, columns, guess)
                )

        guess.scope.run(PrepareStep(step, slices), prepared)

    def _is_worth_guessing(self, stage: "Stage", work: Work) -> bool:
        """A lone voter waits for no votes."""
        view, timing = stage.view, stage.timing
        is_last = view.step + 1 == view.run.last_step(self._ctx.options.stop_at)
        blocks = min(LONGEST_JOB_BLOCKS / len(work.job.batches), LONGEST_BATCH_BLOCKS)
        votes = timing.pace.typical("votes", BLOCK_ROUND_TRIPS * timing.round_trip)
        is_short = len(view.voters) > 1 and timing.batch_ms < 1000 * blocks * votes
        is_steady = not (view.state.amendments.pending or stage.computes_twice)
        return self.guesses_jobs and is_short and is_steady and not is_last

    def _compute(self, stage: "Stage", work: Work, columns: int, guess: Guess) -> None:
        def computed(outcome: Outcome) -> None:
            if guess.then:
                guess.then(outcome)
            elif isinstance(outcome, Computed):
                guess.computed, guess.seconds = outcome, self._ctx.now - guess.began
            else:
                self._forget()

        if stage.scope.open:
            job = ComputeUpdate(work.job, work.name, columns, False, lambda: guess.scope.open)
            guess.job, guess.began = job, self._ctx.now
            guess.scope.run(job, computed)

    def on_try_ended(self, view: View) -> None:
        """The work goes on only if the ledger has gone as I guessed."""
        ctx, training, guess = self._ctx, view.state.training, self._guess
        attempt = None if course.is_stopped(view.run, view.step, ctx.options.stop_at) else training.current
        if guess and guess.job and not guess.is_dealt and attempt and training.last_step == guess.step:
            mine = [(work.name, attempt.columns) for work in attempt.works if ctx.me in work.crew]
            if mine == [(guess.job.name, guess.job.columns)] and not standing.computes_twice(
                view.state, ctx.me
            ):
                guess.is_dealt = True
                return
        self._forget()

    def take(self, state_hash: bytes) -> Guess | None:
        """My job in the present try, if I have begun it from parameters with this hash."""
        if self._guess and self._guess.state_hash != state_hash:
            self._forget()
        return self._guess

    def _forget(self) -> None:
        if self._guess:
            self._guess.scope.close()
        self._guess = None
