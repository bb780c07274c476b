"""Tells which type a widened task means by float64, which is also any widened tensor's `dtype`.

Only the call and its arguments may decide that. The caller's code differs between versions of Python.
"""

from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import _disable_current_modes

from swarmgrad.tasks.pytorch.leftovers import WIDENED


def meant_type(name: str, args: Any) -> torch.dtype | None:
    """None for a call that is no cast, or whose meaning is unknown."""
    if name == "type_as" and args[1:] and _is_widened(args[1]) and _is_own(args[0]):
        return torch.float32
    return torch.float64 if name == "double" else None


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
