"""When a peer holds its gradients against PyTorch's own, since weights can become badly conditioned."""

from swarmgrad.errors import Inexact, is_machines_fault
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Task, Unfaithful, Vector
from swarmgrad.tasks.rounds.rounds import seed_of_step

INTERVAL_BATCHES = 64
COMPARED_BATCHES = 4
LONGEST_PAUSE = 16
STRIKES = 3
"""A check that fails is repeated at the next step, since one odd batch must not end a run."""


class AccuracyCheck:
    """All peers check at the same steps, and each after a start. Nobody else's word plays any part."""

    def __init__(self, run: Run) -> None:
        self._run, self._passed = run, 0
        self._failed: set[int] = set()
        self._not_before, self._pause = 0, 1
        """A check that the machine had no memory for is tried again, after ever more steps."""

    def _period(self, step: int) -> int:
        return (step - 1 - self._run.start) * self._run.task.local_steps // INTERVAL_BATCHES

    def is_due(self, step: int) -> bool:
        compared = self._run.task.arithmetic in ("exact", "float64")
        return compared and self._period(step) != self._passed and step >= self._not_before

    def check(self, step: int, seed: bytes, parameters: Vector, task: Task) -> None:
        # These seeds name the part of a dataset that is at hand.
        seeds = [seed_of_step(seed, number) for number in range(COMPARED_BATCHES)]
        try:
            fault = task.inaccuracy(parameters, seeds)
        except Exception as error:
            if is_machines_fault(error):
                self._not_before, self._pause = step + self._pause, min(2 * self._pause, LONGEST_PAUSE)
            raise
        self._pause = 1
        if not fault:
            self._passed, self._failed = self._period(step), set()
            return
        self._failed.add(step)
        if len(self._failed) >= STRIKES:
            onward = "or go on with `swarmgrad init --from`"
            if self._run.task.has_rounds:
                onward = "and begin a new run from it, with single steps"
            kind, other = (
                (Inexact, "float64") if self._run.task.arithmetic == "exact" else (Unfaithful, "plain")
            )
            raise kind(
                f"by step {step - 1} {fault}", f'export the model, {onward} and arithmetic = "{other}"'
            )
