"""Which changes of the optimizer's settings are known to be mild. journal/mild-amendments.md has the reasons.

Each change is compared with the settings that it replaces. A mild change never raises a peak, so a series of
them cannot add up to a harsh one.
"""

from itertools import product

from msgspec.structs import replace

from swarmgrad.numeric.rates import along, for_group
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import Run

_MAY_CHANGE = "learning_rate", "groups", "schedule", "decay_steps", "cooldown_steps", "final_rate_share"
"""These set the rate's peak and its fall. A change of any other setting needs the owner's word."""


def is_mild(old: Run, new: Run, step: int) -> bool:
    """Whether a peer may go from the `old` optimizers to the `new` ones after `step` without asking."""
    before, after = old.task.local_optimizer, new.task.local_optimizer
    if before != after and old.optimizer.weight_decay:
        return False  # The outer decay does not shrink with the local rate, and could wear the weights away.
    if before and after and not _is_mild(before, after, step):
        return False
    return _is_mild(old.optimizer, new.optimizer, step)


def _is_mild(old: OptimizerSpec, new: OptimizerSpec, step: int) -> bool:
    kinds = product((None, *range(len(old.groups))), (True, False))
    return all(_is_mild_for_group(for_group(old, *kind), for_group(new, *kind), step) for kind in kinds)


def _is_mild_for_group(old: OptimizerSpec, new: OptimizerSpec, step: int) -> bool:
    if new != replace(old, **{name: getattr(new, name) for name in _MAY_CHANGE}):
        return False
    if new.schedule == old.schedule or (isinstance(new.schedule, str) and isinstance(old.schedule, str)):
        return new.learning_rate <= old.learning_rate  # The rate rises to its peak in the same way.
    # Other points could skip the warm-up, so they must stay within the rates that the run has reached.
    return _peak(new) <= _peak(old, until=step)


def _peak(spec: OptimizerSpec, until: float = float("inf")) -> float:
    """The highest rate of the schedule, from the run's start up to a step."""
    if isinstance(spec.schedule, str):
        return spec.learning_rate * (until / spec.warmup_steps if until < spec.warmup_steps else 1)
    passed = [share for step, share in spec.schedule if step <= until]
    return spec.learning_rate * max([along(spec.schedule, until), *passed])
