"""Reads a PyTorch optimizer and its scheduler, and describes them as a run's optimizer."""

import glob
import inspect
import math
import sys
import warnings
from collections import Counter
from collections.abc import Mapping, Sequence
from statistics import fmean
from types import SimpleNamespace
from typing import Any, Literal

from torch import Tensor, nn, optim
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import Group, OptimizerSpec, Points

TOLERANCE = 1e-3
"""How far a recorded schedule may be from the scheduler's, relative to its value at that step."""
MOST_EXTRA_DECAY = 0.02
"""Of a weight, in the whole run, from the steps in which PyTorch would have left it alone."""
_UNSUPPORTED = "amsgrad", "maximize", "dampening"
_SHARED = "betas", "eps", "momentum", "nesterov"
_HELD_ONCE = SimpleNamespace(state={})
_KINDS = optim.AdamW, optim.Adam, optim.SGD
_SAME_RATE = "Adam, with the same rate and weight decay"
_NEAREST = {
    "Adamax": _SAME_RATE,
    "NAdam": _SAME_RATE,
    "RAdam": f"{_SAME_RATE}, and a scheduler that warms the rate up",
    "SparseAdam": "Adam with the same rate, and embeddings without sparse=True",
    "RMSprop": "Adam with the same rate, and with betas=(0.0, 0.99)",
    "Adadelta": "Adam with lr=1e-3, since Adadelta's rate would be far too high for it",
    "Adagrad": "Adam with lr=1e-3, and a scheduler that lowers the rate",
    "ASGD": "SGD with the same rate, and give ScriptTask average_decay=0.999",
}
"""What to use in place of PyTorch's other optimizers."""


def require_supported(optimizer: object, scheduler: Any) -> None:
    """Refuses an optimizer or a scheduler of a kind that no run could follow."""
    if not isinstance(optimizer, optim.Optimizer):
        raise UserError(
            f"ScriptTask's `optimizer` is of type {type(optimizer).__name__}: give one of PyTorch's AdamW, "
            "Adam or SGD, with a group for each part of the model"
        )
    if (kind := type(optimizer)) not in _KINDS:
        alike = (own.__name__ for own in _KINDS if issubclass(kind, own) or kind.__name__ == own.__name__)
        nearest = next(alike, _NEAREST.get(kind.__name__, "AdamW, for which lr=1e-3 is a usual start"))
        raise UserError(f"a swarm cannot run {kind.__name__}. The nearest that it can is PyTorch's {nearest}")
    if scheduler is None:
        return
    if isinstance(scheduler, ReduceLROnPlateau):
        raise UserError("a swarm's schedule is fixed in advance: replace ReduceLROnPlateau")
    try:
        inspect.signature(scheduler.step).bind()
    except (AttributeError, TypeError):
        raise UserError(
            f"ScriptTask's `scheduler` is of type {type(scheduler).__name__}: give one whose step() needs no "
            "argument. LambdaLR takes a function of the step, and ChainedScheduler joins several schedulers"
        ) from None


def describe(
    model: nn.Module,
    optimizer: optim.Optimizer,
    scheduler: LRScheduler | None,
    steps: int,
    period: int,
    missed: Mapping[Tensor, float] = {},
    spare: int = 0,
) -> OptimizerSpec:
    """The scheduler is run to its end, one of its steps for each `period` of the run's.

    PyTorch skips a weight that has no gradient, so those that all batches have `missed` do not decay.
    The scheduler may end up to `spare` steps early, and its last rates then stay.
    """
    settings = _check(optimizer)
    *rates, momenta = zip(*_record(optimizer, scheduler, steps, period, spare), strict=True)
    if not all(0 <= momentum < 1 for momentum in momenta):
        raise UserError("the script's momentum must be at least 0 and under 1 at every step")
    names = {weight: glob.escape(name) for name, weight in model.named_parameters() if weight.requires_grad}
    listed = Counter(weight for group in optimizer.param_groups for weight in group["params"])
    if repeated := [name for weight, name in names.items() if listed[weight] > 1]:
        raise UserError(
            f"the optimizer lists {repeated[0]!r} twice, so PyTorch steps it twice, and a swarm cannot: "
            "list each parameter once, also a tied one"
        )
    groups, name = [], _name_of(optimizer)
    for group, own in zip(optimizer.param_groups, rates, strict=True):
        peak = max(own)
        shares = _points([rate / (peak or 1) for rate in own])
        by_decay: dict[float, list[str]] = {(full := _plain(group["weight_decay"])): [], 0: []}
        for weight in filter(names.__contains__, group["params"]):
            decay = 0 if (share := missed.get(weight, 0)) == 1 else full
            by_decay[decay].append(names[weight])
            extra = share * decay * fmean(own) * steps / (1 - group.get("momentum", 0))
            # Adam weighs the decay against the gradient, so even a slight one can move a weight far.
            if (share if decay and name == "adam" else extra) > MOST_EXTRA_DECAY:
                raise UserError(
                    f"{share:.0%} of the batches give {names[weight]!r} no gradient. PyTorch then skips its "
                    "weight decay, and a swarm cannot: put it in a group with weight_decay=0, or add "
                    "`0 * weight.sum()` to the loss, so that it decays at every step in both"
                )
        groups += [Group(tuple(named), peak, decay, shares) for decay, named in by_decay.items() if named]
    first = max(groups, key=lambda group: group.learning_rate or 0)
    if not first.learning_rate:
        raise UserError("the script's learning rate is zero throughout: check its scheduler")
    return OptimizerSpec(
        name=name,
        learning_rate=first.learning_rate,
        weight_decay=first.weight_decay or 0,
        schedule=first.schedule,
        momentum=momenta[0],
        momentum_schedule=_points(momenta) if len(set(momenta)) > 1 else (),
        beta2=_plain(settings.get("betas", (0, OptimizerSpec().beta2))[1]),
        epsilon=_plain(settings.get("eps", 1e-8)),
        nesterov=bool(settings.get("nesterov")),
        decay_steps=steps,
        groups=tuple(group for group in groups if group is not first),
    )


def _name_of(optimizer: optim.Optimizer) -> Literal["adamw", "adam", "sgd"]:
    """Without weight decay, Adam and AdamW are the same."""
    if isinstance(optimizer, optim.SGD):
        return "sgd"
    decaying = (group for group in optimizer.param_groups if group["weight_decay"])
    apart = {bool(g.get("decoupled_weight_decay", isinstance(optimizer, optim.AdamW))) for g in decaying}
    if len(apart) > 1:
        raise UserError("the optimizer's groups differ in `decoupled_weight_decay`: give them all the same")
    return "adam" if False in apart else "adamw"


def _plain(number: Any) -> float:
    """It may be NumPy's or torch's."""
    return number if type(number) is int else float(number)


def _check(optimizer: optim.Optimizer) -> dict[str, Any]:
    """The settings that all groups share."""
    groups = optimizer.param_groups
    if any(optimizer.state.values()):
        raise UserError("a swarm's optimizer starts afresh: do not step the script's, or load its state")
    if sys.getrefcount(optimizer.state) > sys.getrefcount(_HELD_ONCE.state):  # No watch would see it read.
        raise UserError("the script keeps `optimizer.state`, which stays empty in a swarm: do without it")
    if optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks:
        raise UserError("a swarm cannot run an optimizer's step hooks: remove them")
    for key in _UNSUPPORTED:
        if any(group.get(key) for group in groups):
            raise UserError(f"a swarm's optimizer has no `{key}`: leave it out")
    for key in _SHARED:
        if any(group.get(key) != groups[0].get(key) for group in groups):
            raise UserError(f"the optimizer's groups differ in `{key}`: only rates and weight decay may")
    return dict(groups[0])


def _record(
    optimizer: optim.Optimizer, scheduler: LRScheduler | None, steps: int, period: int, spare: int
) -> list[list[float]]:
    """For each step, every group's rate and then the momentum."""
    rows, groups = [], optimizer.param_groups
    held = list(map(_held, groups))
    with warnings.catch_warnings(action="ignore"):  # The scheduler misses the optimizer's own steps.
        for step in range(steps if scheduler else 1):
            if scheduler and step and step % period == 0:
                try:
                    scheduler.step()
                except (ValueError, ZeroDivisionError, AssertionError) as error:
                    if step >= steps - spare:
                        break
                    raise UserError(
                        f"the script's scheduler fails at step {step:,} of {steps:,} ({error}): give "
                        "ScriptTask the loop's `epochs`, `accumulate` and `schedule_by_epoch`"
                    ) from error
                for before, now in zip(held, map(_held, groups), strict=True):
                    if before != now:
                        key = next(key for key in now if now[key] != before[key])
                        raise UserError(f"the scheduler changes `{key}`: only rates and momentum may change")
            momenta = {float(g["betas"][0] if "betas" in g else g["momentum"]) for g in groups}
            if len(momenta) > 1:
                raise UserError("the scheduler gives the groups unlike momenta: give it one value for all")
            rows.append([*(float(group["lr"]) for group in groups), *momenta])
    return rows


def _held(group: dict[str, Any]) -> dict[str, Any]:
    """The settings that stay the same throughout a run."""
    keys = "weight_decay", "eps", "nesterov", *_UNSUPPORTED
    return {key: group.get(key) for key in keys} | {"betas[1]": group.get("betas", (0, 0))[1]}


def _points(values: Sequence[float]) -> Points:
    """Few of the values, chosen so that the lines between them pass close to all the others."""
    kept, lowest, highest = [0], -math.inf, math.inf
    for step in range(1, len(values)):
        if not lowest <= (values[step] - values[kept[-1]]) / (step - kept[-1]) <= highest:
            kept.append(step - 1)
            lowest, highest = -math.inf, math.inf
        rise, run, slack = values[step] - values[kept[-1]], step - kept[-1], TOLERANCE * values[step]
        lowest, highest = max(lowest, (rise - slack) / run), min(highest, (rise + slack) / run)
    return tuple((step, values[step]) for step in sorted({*kept, len(values) - 1}))
