"""Notices a batch that reads its script's scheduler, which no peer steps.

As with a clock, the guard then repeats the batch with other readings, and demands the same gradient.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from swarmgrad.tasks.custom.outside import draw_on

_COUNTS = "last_epoch", "_step_count", "T_cur"


@contextmanager
def watching_schedule(scheduler: LRScheduler, optimizer: Optimizer, steps: int) -> Iterator[None]:
    real = type(scheduler).__getattribute__

    def read(owner: Any, name: str) -> Any:
        value = real(owner, name)
        if owner is scheduler and name in _COUNTS and (shift := draw_on(f"scheduler.{name}")):
            return value + 1 + shift % steps
        return list(map(_rate, value)) if owner is scheduler and name == "_last_lr" else value

    groups = optimizer.param_groups
    optimizer.param_groups = [_Group(group) for group in groups]
    try:
        with patch.object(type(scheduler), "__getattribute__", read):
            yield
    finally:
        optimizer.param_groups = groups


class _Group(dict[str, Any]):
    """It stands for a group of the optimizer. A write reaches that too, so that the guard sees it."""

    def __init__(self, group: dict[str, Any]) -> None:
        super().__init__(group)
        self._group = group

    def __getitem__(self, key: str) -> Any:
        return _rate(self._group[key]) if key == "lr" else self._group[key]

    def __setitem__(self, key: str, value: Any) -> None:
        self._group[key] = value

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._group,)


def _rate(rate: Any) -> Any:
    """A warm-up may begin at zero."""
    return rate / 2 + 1e-3 / 3 if draw_on("the scheduler's rate") else rate
