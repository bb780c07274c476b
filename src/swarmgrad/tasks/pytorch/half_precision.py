"""Keeps a task from computing in 16 bits, where processors can differ by more than audits allow."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError

WATCHED_BATCHES = 4


@contextmanager
def autocast_to_float32() -> Iterator[None]:
    """Within this, autocast narrows nothing. It stays on, since a task may rely on it to widen its data."""
    enter: Callable[..., object] = torch.autocast.__enter__

    def enter_wide(region: torch.autocast) -> object:
        entered = enter(region)
        torch.set_autocast_dtype(region.device, torch.float32)  # The region's exit undoes this.
        return entered

    autocast: Any = torch.autocast
    autocast.__enter__ = enter_wide
    try:
        yield
    finally:
        autocast.__enter__ = enter


@contextmanager
def in_bfloat16(device: torch.device) -> Iterator[None]:
    """Autocast that does narrow, even within `autocast_to_float32`. It is for timing plain PyTorch."""
    with torch.autocast(device.type):
        torch.set_autocast_dtype(device.type, torch.bfloat16)
        yield


def _narrows(device: str) -> bool:
    return torch.is_autocast_enabled(device) and torch.get_autocast_dtype(device) != torch.float32


class _HalfPrecision(TorchFunctionMode):
    """Data may still be stored in 16 bits, since widening it rounds nothing."""

    found = ""

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = func(*args, **(kwargs or {}))
        first = result[0] if isinstance(result, tuple) and result else result
        if (
            isinstance(first, torch.Tensor)
            and first.dtype in (torch.float16, torch.bfloat16)
            and (first.requires_grad or _narrows(first.device.type))
        ):
            self.found = str(first.dtype).removeprefix("torch.")
        return result


def refuse_half_precision(gradient: Callable[[bytes], object]) -> None:
    """`gradient` computes the batch of a seed."""
    watch = _HalfPrecision()
    for number in range(WATCHED_BATCHES):
        with suppress(Exception), watch:  # A bad record is no reason to refuse the task.
            gradient(derive("half precision", number))
    if watch.found:
        raise UserError(
            f"the task computes in {watch.found}, in which honest machines would fail each other's audits: "
            "remove its casts, and compute in float32"
        )
