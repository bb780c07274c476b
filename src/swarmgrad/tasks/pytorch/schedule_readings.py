"""Notices a batch that uses its script's optimizer or scheduler, which no peer steps.

As with a clock, the guard repeats a batch that reads the schedule with other readings, and demands the same
gradient. The optimizer's state may not be read at all, and its settings may not be written.
"""

from collections import UserDict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils._pytree import tree_leaves

from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.custom.outside import draw_on, is_shifted

_COUNTS = "last_epoch", "_step_count", "T_cur"
_SCHEDULED = "lr", "momentum", "betas"
_USED = "weight_decay", "eps", "nesterov", "amsgrad", "maximize", "dampening", *_SCHEDULED


class Settings:
    """Those that an optimizer has now."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._first = self._now()

    def require_unchanged(self) -> None:
        if keys := [key for key, values in self._now().items() if values != self._first[key]]:
            raise HiddenState(
                f"the script changes its optimizer's `{keys[0]}` as it trains, and a swarm's optimizer is "
                "fixed in advance: leave it alone, and give ScriptTask a scheduler, such as a LambdaLR"
            )

    def _now(self) -> dict[str, list[Any]]:
        groups = self._optimizer.param_groups
        numbers = {
            key: [[float(x or 0) for x in tree_leaves(group.get(key))] for group in groups] for key in _USED
        }
        return numbers | {"params": [list(map(id, group["params"])) for group in groups]}


@contextmanager
def without_state(optimizer: Optimizer) -> Iterator[None]:
    with patch.object(optimizer, "state", state := _State()):
        try:
            yield
        finally:
            if state.was_read:
                raise HiddenState(
                    "a batch reads `optimizer.state`, which stays empty in a swarm: "
                    "do without it, and count steps in a float32 buffer of the model"
                )


@contextmanager
def without_steps(model: nn.Module) -> Iterator[None]:
    """A second optimizer would move nothing, since what the first lacks is frozen."""

    def refuse(optimizer: Optimizer, *_: object) -> None:
        stepped = {weight for group in optimizer.param_groups for weight in group["params"]}
        if names := [name for name, weight in model.named_parameters() if weight in stepped]:
            raise HiddenState(
                f"a batch steps an optimizer of {names[0]!r}, which only the swarm may move: "
                "remove that step, and give ScriptTask one optimizer with a group for each part"
            )

    with register_optimizer_step_pre_hook(refuse):
        yield


class _State(UserDict[Tensor, Any]):
    def __init__(self) -> None:
        self.was_read = False

    def __getattr__(self, name: str) -> dict[Tensor, Any]:
        """Every method asks for `data`."""
        if name != "data":
            raise AttributeError(name)
        self.was_read = True
        return {}


@contextmanager
def watching_schedule(scheduler: LRScheduler, optimizer: Optimizer, steps: int) -> Iterator[None]:
    real = type(scheduler).__getattribute__

    def read(owner: Any, name: str) -> Any:
        value = real(owner, name)
        if owner is scheduler and name in _COUNTS and (shift := draw_on(f"scheduler.{name}")):
            return value + 1 + shift % steps
        if owner is scheduler and name == "_last_lr" and draw_on("the scheduler's lr"):
            return list(map(_other, value))
        return value

    groups = [(group, dict(group)) for group in optimizer.param_groups]
    for group, own in groups:
        others = {key: _other(own[key]) for key in _SCHEDULED if key in own and is_shifted()}
        _refill(group, {_Key(key) if key in _SCHEDULED else key: x for key, x in (own | others).items()})
    shown = [list(group.values()) for group, _ in groups]
    try:
        with patch.object(type(scheduler), "__getattribute__", read):
            yield
    finally:
        for (group, own), values in zip(groups, shown, strict=True):
            true = dict(zip(map(id, values), own.values(), strict=True))
            _refill(group, {str(key): true.get(id(x), x) for key, x in group.items()})  # A write stays.


def _refill(group: dict[str, Any], items: dict[str, Any]) -> None:
    """In place, since the script may have kept the group."""
    group.clear()
    group.update(items)


class _Key(str):
    """A plain dictionary compares its key at each look-up, by whatever method."""

    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        if is_same := str(self) == other:
            draw_on(f"the scheduler's {self}")
        return is_same

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (str(self),)


def _other(value: Any) -> Any:
    """A warm-up may begin at zero. Of `betas`, a scheduler sets only the first."""
    return (_other(value[0]), *value[1:]) if isinstance(value, tuple | list) else value / 2 + 1e-3 / 3
