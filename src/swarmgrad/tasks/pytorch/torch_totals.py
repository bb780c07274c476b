"""Adds up a batch's backward passes where the caller wants them, while `grad` behaves as in PyTorch."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode


def backward_into(
    weights: Sequence[tuple[Tensor, Tensor | None]],
    parts: Iterator[Tensor],
    is_beside: Callable[[Tensor, Tensor], bool],
) -> None:
    """Leave in each weight's total, which holds zeros, what its `grad` would hold after the last part.

    Before and between the parts the task may read, change, replace or clear a `grad`.
    """
    part, away = next(parts, None), _Away()
    with ExitStack() as hooks:
        for weight, total in weights:
            if weight.grad is not None:  # The task has made a backward pass of its own.
                continue
            if total is not None and is_beside(total, weight):
                weight.grad = total.detach()
            else:
                away.totals[weight] = total
                hooks.enter_context(weight.register_post_accumulate_grad_hook(away.hand_over))  # type: ignore[no-untyped-call]
        while part is not None:
            torch.autograd.backward(part)
            with away if away.totals else nullcontext():
                part = next(parts, None)
    totals = ((weight, total) for weight, total in weights if total is not None and weight not in away.totals)
    # One `grad` may by now be a view of another's total, so all are read before any is written.
    for total, values in [(total, _copy_for(total, weight.grad)) for weight, total in totals]:
        if values is not total:
            total.copy_(values)


@contextmanager
def marking_idle(weights: Sequence[Tensor], totals: Sequence[Tensor]) -> Iterator[None]:
    """Fill the total of each weight whose `grad` would still be None with negative zeros."""
    watched = {weight: total for weight, total in zip(weights, totals, strict=False) if weight.requires_grad}
    reached = set[Tensor]()
    with ExitStack() as hooks:
        for weight in watched:
            hooks.enter_context(weight.register_post_accumulate_grad_hook(reached.add))  # type: ignore[no-untyped-call]
        yield
    for weight, total in watched.items():
        if weight not in reached and not total.any():
            total.fill_(-0.0)


def _copy_for(total: Tensor, grad: Tensor | None) -> Tensor:
    if grad is None:
        return total.new_zeros(())
    grad = grad.detach().to_dense()
    if grad.device != total.device or grad.untyped_storage().data_ptr() != total.untyped_storage().data_ptr():
        return grad
    return total if (grad.data_ptr(), grad.stride()) == (total.data_ptr(), total.stride()) else grad.clone()


class _Away(TorchFunctionMode):
    """Totals for which the device has no room. One comes back if the task touches its weight's `grad`."""

    def __init__(self) -> None:
        self.totals: dict[Tensor, Tensor | None] = {}

    def hand_over(self, weight: Tensor) -> None:
        if weight not in self.totals:
            return
        with torch._C.DisableTorchFunction():
            if (total := self.totals[weight]) is not None and weight.grad is not None:
                total += weight.grad.to(total.device)
            weight.grad = None

    def __torch_function__(self, func: Any, types: object, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(getattr(func, "__self__", None), "__name__", "") == "grad" and args[0] in self.totals:
            total = self.totals.pop(args[0])
            args[0].grad = None if total is None else total.to(args[0].device, copy=True)
        return func(*args, **(kwargs or {}))
