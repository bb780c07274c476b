"""Tells which type a widened task means by float64, which is also any widened tensor's `dtype`."""

import dis
import sys
from functools import cache
from itertools import takewhile
from types import CodeType, FrameType
from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import _disable_current_modes

from swarmgrad.tasks.pytorch.leftovers import WIDENED


class Casts:
    """Follows the functions that one batch calls."""

    def __init__(self) -> None:
        self._read: dict[CodeType, bool] = {}
        """For each function of the task, whether the last type that it read stood for float32."""

    def meant(self, func: Any, args: Any, kwargs: dict[str, Any]) -> torch.dtype | None:
        """None for a call that asks for no float64, or whose meaning is unknown."""
        name = getattr(func, "__name__", "")
        if name == "__get__" and func.__self__ is Tensor.dtype:
            self._read[_caller().f_code] = _is_widened(args[0])
        if name == "double":
            return torch.float64
        if name == "type_as" and args[1:] and _is_widened(args[1]) and _is_own(args[0]):
            return torch.float32
        if "out" in kwargs or not any(x is torch.float64 for x in (*args[1:], kwargs.get("dtype"))):
            return None
        names = _names_in_call((frame := _caller()).f_code, frame.f_lasti)
        if any(x in ("float64", "double") or frame.f_globals.get(x) is torch.float64 for x in names):
            return torch.float64
        return (
            torch.float32
            if name in ("to", "type") and self._read.get(frame.f_code) and _is_own(args[0])
            else None
        )


def in_own_float64(func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
    """Data enters with the value that it has in float32, and from here on is compared in float64."""
    if args and isinstance(args[0], Tensor) and args[0] in WIDENED:
        args = args[0].clone(), *args[1:]
        with _disable_current_modes():
            args[0].data.copy_(args[0].data.to(torch.complex64 if args[0].is_complex() else torch.float32))
    WIDENED.forget(result := func(*args, **kwargs))
    return result


def _is_widened(x: Tensor) -> bool:
    return x.dtype == torch.float64 and (x.requires_grad or x in WIDENED)


def _is_own(x: Tensor) -> bool:
    return x.dtype == torch.float64 and not _is_widened(x)


def _caller() -> FrameType:
    frame = sys._getframe(2)
    while frame.f_back and frame.f_code.co_name in ("__torch_function__", "handle_torch_function"):
        frame = frame.f_back
    return frame


@cache
def _names_in_call(code: CodeType, offset: int) -> set[str]:
    """The globals and attributes that are loaded for the call at this offset, since the call before it."""
    *before, _ = (step for step in dis.get_instructions(code) if step.offset <= offset)
    loads = takewhile(lambda step: not step.opname.startswith(("CALL", "STORE", "POP")), reversed(before))
    return {step.argval for step in loads if step.opcode in dis.hasname} - {"dtype"}
