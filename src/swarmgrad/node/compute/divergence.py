"""Tells a model that has diverged from one that is merely learning badly."""

import math

from swarmgrad.errors import Diverged, UserError
from swarmgrad.numeric.vectors import is_finite as is_finite
from swarmgrad.protocol.types.run import Run
from swarmgrad.terminal import say

BLOW_UP = 10
"""A held-out loss this many times the first one is no longer noise."""
WORSE, WORSE_IF_TRAINED = 1.01, 1.1
"""A run that ends with this many times its first loss has failed, although its model is kept.

That loss is known to three digits. A successor may begin on a plateau, where the loss jitters.
"""
WORSE_IF_SHORT = 1.5
"""Within `PATIENCE_STEPS`, a sound run's running statistics and momentum have yet to settle."""
SMALL_LOSS = 0.1
"""A first loss nearer to zero counts as this large, so that jitter around a perfect start is no blow-up."""
PATIENCE_STEPS = 32
"""How long a loss may stay blown up before the run stops. Training often recovers from a spike."""


def has_blown_up(run: Run, loss: float) -> bool:
    return has_grown(run.calibration.initial_loss, loss)


def has_got_worse(run: Run, loss: float) -> bool:
    if run.steps - run.start < PATIENCE_STEPS:
        return has_grown(run.calibration.initial_loss, loss, WORSE_IF_SHORT)
    return has_grown(run.calibration.initial_loss, loss, WORSE_IF_TRAINED if run.start else WORSE)


def has_grown(first: float, loss: float, factor: float = BLOW_UP) -> bool:
    return not (math.isfinite(loss) and loss <= first + (factor - 1) * max(abs(first), SMALL_LOSS))


def require_success(run: Run, step: int, loss: float) -> None:
    """Raise unless a run that ends with this held-out loss may be called a success."""
    if has_blown_up(run, loss):
        raise blown_up(run, step, loss)
    if has_got_worse(run, loss):
        raise UserError(
            f"the run has ended worse than it began, with a held-out loss of {loss:.3g} for "
            f"{run.calibration.initial_loss:.3g}. `swarmgrad export` still writes that model, "
            "and a new run needs a lower learning_rate or fewer steps"
        )
    if has_grown(first := run.calibration.initial_loss, loss, WORSE):
        say(f"The held-out loss rose in this run, from {first:.3g} to {loss:.3g}.")


def diverged(sign: str) -> Diverged:
    return Diverged(
        f"the run has diverged: {sign}. `swarmgrad export` writes its best step, "
        "and a new run needs a lower learning_rate"
    )


def blown_up(run: Run, step: int, loss: float) -> Diverged:
    return diverged(
        f"its held-out loss went from {run.calibration.initial_loss:.3g} to {loss:.3g} by step {step}"
    )


class Watch:
    """Follows one peer's measurements of the held-out loss."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self._since: int | None = None

    def bad_steps(self, step: int) -> int:
        """For how many steps before this one the loss is known to have been blown up."""
        return 0 if self._since is None else step - self._since

    def check(self, step: int, loss: float) -> None:
        """Raise `Diverged` if the loss has stayed blown up."""
        if not has_blown_up(self.run, loss):
            self._since = None
            return
        if self._since is None:
            self._since = step
        if step >= self._since + PATIENCE_STEPS:
            raise blown_up(self.run, step, loss)
