"""How long one thread of the founder's machine takes for a gradient."""

import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import proven_batches
from swarmgrad.tasks.rounds.rounds import TRIAL_STEPS, Rounds

PATIENCE_SECONDS = 1.0


@dataclass
class Stopwatch:
    seconds: float | None = None
    """In a run of rounds, they include the local optimizer's step."""
    plain_share: float | None = None
    """Of those, that a gradient takes in the quickest of PyTorch's own arithmetics."""

    def time(self, task: Task, parameters: Vector, seed: int) -> None:
        """The task is not fit to train afterwards."""
        batches = proven_batches(seed)
        if torch := sys.modules.get(
            "torch"
        ):  # A volunteer has one, and the clock would count those that spin.
            threads = torch.get_num_threads()
            torch.set_num_threads(1)
        inner, steps = (task.inner, TRIAL_STEPS) if isinstance(task, Rounds) else (task, 1)
        part = inner.timed_share(batches[0])

        def timed(task: Task) -> float:
            return _least(partial(task.gradient, parameters, batch, part) for batch in batches)

        self.seconds = timed(task) / steps
        if part < 1:  # The rest of the batch takes longer in proportion, but the optimizer's step does not.
            self.seconds += (self.seconds if task is inner else timed(inner)) * (1 / part - 1)
        shares, ways = [], (inner.ordinary_gradients(parameters, batch, part) for batch in batches)
        for way in zip(*ways, strict=True):
            with suppress(Exception):  # A model need not work in an arithmetic that the run does not use.
                shares.append(_least(way) / part / self.seconds)
        self.plain_share = min(shares, default=None)
        if torch:
            torch.set_num_threads(threads)


def _least(computations: Iterable[Callable[[], object]]) -> float:
    """By the processor's clock, which other programs disturb least."""
    times: list[float] = []
    for compute in computations:
        if sum(times) < PATIENCE_SECONDS:
            began = time.process_time()
            compute()
            times.append(time.process_time() - began)
    return min(times)
