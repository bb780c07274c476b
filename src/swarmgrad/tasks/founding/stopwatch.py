"""How long one thread of the founder's machine takes for a gradient."""

import time
from dataclasses import dataclass

from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import proven_batches
from swarmgrad.tasks.rounds.rounds import TRIAL_STEPS, Rounds

PATIENCE_SECONDS = 1.0


@dataclass
class Stopwatch:
    seconds: float | None = None
    """In a run of rounds, they include the local optimizer's step."""

    def time(self, task: Task, parameters: Vector, seed: int) -> None:
        """By the processor's clock, which other programs disturb least."""
        times: list[float] = []
        for batch in proven_batches(seed):
            if sum(times) < PATIENCE_SECONDS:
                began = time.process_time()
                task.gradient(parameters, batch, 1.0)
                times.append(time.process_time() - began)
        self.seconds = min(times) / (TRIAL_STEPS if isinstance(task, Rounds) else 1)
