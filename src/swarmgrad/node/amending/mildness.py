"""Which changes of the optimizer's settings are known to be mild. journal/mild-amendments.md has the reasons.

Each change is compared with the settings that it replaces. A mild change never raises a peak, so a series of
them cannot add up to a harsh one.
"""

from collections.abc import Iterator
from itertools import product

from msgspec.structs import replace

from swarmgrad.numeric.rates import along, for_group, learning_rate, resized
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.rules import steps
from swarmgrad.protocol.rules.state import Queue, Training
from swarmgrad.protocol.types.run import Run

_MAY_CHANGE = "learning_rate", "groups", "schedule", "decay_steps", "cooldown_steps", "final_rate_share"
"""These set the rate's peak and its fall. A change of any other setting needs the owner's word."""


def is_mild(old: Run, new: Run, step: int) -> bool:
    """Whether a peer may go from the `old` optimizers to the `new` ones after `step` without asking."""
    if old.task.local_optimizer != new.task.local_optimizer and old.optimizer.weight_decay:
        return False  # The outer decay does not shrink with the local rate, and could wear the weights away.
    return all(
        _is_mild_for_group(was, now, step) or _is_mild_for_group(_refitted(was, old, new), now, step)
        for was, now in _settings(old, new)
    )


def _refitted(spec: OptimizerSpec, old: Run, new: Run) -> OptimizerSpec:
    """The schedules of the `old` run, in steps of the `new` one's size if those count batches."""
    if not new.rules.workload.total_batches:
        return spec
    return resized(spec, old.rules.workload.step_batches, new.rules.workload.step_batches, new.epochs_since)


def shifts_to_higher_rates(old: Run, new: Run, training: Training) -> bool:
    """Whether the change moves the run to another place in its schedule, from which its rates are higher.

    Schedules count whole steps, so the new place is taken to be right within one.
    """
    after = training if new.task.has_batches_of(old.task) else replace(training, queue=Queue())
    here, there = _position(old, training), _position(new, after)
    return here != there and any(
        min(learning_rate(now, max(there + offset, 0), 0) for offset in (-1, 0, 1)) > learning_rate(was, here)
        or _highest_from(now, there + 1) > _highest_from(was, here)
        for was, now in _settings(old, new)
    )


def _position(run: Run, training: Training) -> float:
    return steps.progress(run, training) / run.rules.workload.step_batches


def _highest_from(spec: OptimizerSpec, step: float) -> float:
    corners = [spec.warmup_steps] if isinstance(spec.schedule, str) else [at for at, _ in spec.schedule]
    return max(learning_rate(spec, max(step, corner)) for corner in (step, *corners))


def _settings(old: Run, new: Run) -> Iterator[tuple[OptimizerSpec, OptimizerSpec]]:
    """For each kind of tensor, in the swarm's optimizer and in that of any rounds."""
    for was, now in (old.optimizer, new.optimizer), (old.task.local_optimizer, new.task.local_optimizer):
        if was and now:
            for kind in product((None, *range(len(was.groups))), (True, False)):
                yield for_group(was, *kind), for_group(now, *kind)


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
