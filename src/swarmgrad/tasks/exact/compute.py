"""The kernels for tensors of any shape, on whichever device holds them."""

import functools
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import torch
from torch import Tensor

from swarmgrad.tasks.exact.cpu import CpuKernels
from swarmgrad.tasks.exact.formulas import Formula, Term
from swarmgrad.tasks.exact.kernels import Kernels
from swarmgrad.tasks.exact.products import LONGEST, ROTATED, whole_product
from swarmgrad.tasks.true_averages import averages_are_true

VOCABULARY = 30_000
"""A product with a side this long is taken for a language model's head."""

AMPERE, OLDEST_TRITON = (8, 0), (3, 6)
"""With an older GPU or Triton, the specification runs."""

Dims = int | Sequence[int] | None

_forced: list[Kernels] = []


@contextmanager
def using(kernels: Kernels) -> Iterator[None]:
    """Use these kernels in the whole process, to test or to time them."""
    _forced.append(kernels)
    try:
        yield
    finally:
        _forced.pop()


def kernels_for(x: Tensor) -> Kernels:
    return _forced[-1] if _forced else fastest(x.device)


@functools.cache
def fastest(device: torch.device) -> Kernels:
    if device.type == "cpu":
        return CpuKernels()
    nvidia = device.type == "cuda" and torch.version.cuda
    if nvidia and torch.cuda.get_device_capability(device) >= AMPERE and _triton_release() >= OLDEST_TRITON:
        from swarmgrad.tasks.exact.gpu import GpuKernels, start_triton

        start_triton()
        return GpuKernels(device)
    return Kernels()


def _triton_release() -> tuple[int, ...]:
    return tuple(map(int, import_module("triton").__version__.split(".")[:2])) if find_spec("triton") else ()


def curve(name: str, x: Tensor, factor: Tensor | None = None) -> Tensor:
    if factor is not None:
        factor = factor.expand_as(x).contiguous()
    return kernels_for(x).curve(name, x.contiguous(), factor)


def evaluate(formula: Formula, *operands: Tensor, into: Sequence[Tensor] = ()) -> list[Tensor]:
    """See `Kernels.evaluate`. Besides `+ - * /` and `clip`, a formula may use the next three functions."""
    return kernels_for(operands[0]).evaluate(formula, operands, into)


def curve_of(name: str, x: Any) -> Any:
    return x.curve(name) if isinstance(x, Term) else curve(name, x)


def row_totals(x: Any) -> Any:
    return x.total() if isinstance(x, Term) else total(x, -1, keepdim=True)


def swapped(x: Any, half: int) -> Any:
    """Along each row, every stretch of `half` values changes places with its partner."""
    return x.swapped(half) if isinstance(x, Term) else x.unflatten(-1, (-1, 2, half)).flip(-2).flatten(-3)


def reduced_dims(x: Tensor, dims: Dims) -> list[int]:
    listed = [dims] if isinstance(dims, int) else dims or range(x.ndim)
    return sorted(dim % x.ndim for dim in listed) if x.ndim else []


def total(x: Tensor, dims: Dims = None, keepdim: bool = False) -> Tensor:
    dims, shape = reduced_dims(x, dims), x.shape
    result = [1 if dim in dims else size for dim, size in enumerate(shape) if keepdim or dim not in dims]
    length = math.prod(shape[dim] for dim in dims)
    if length == 1:
        return x.clone(memory_format=torch.contiguous_format).view(result)
    if dims[-1] - dims[0] < len(dims):
        inner = math.prod(shape[dims[-1] + 1 :])
    else:
        x, inner = x.movedim(dims, list(range(-len(dims), 0))), 1
    return kernels_for(x).total(x.contiguous().view(-1, length, inner)).view(result)


def mean(x: Tensor, dims: Dims = None, keepdim: bool = False) -> Tensor:
    sums = total(x, dims, keepdim)
    return sums.mul_(sums.numel() / x.numel())


def true_mean(x: Tensor, dims: Dims = None, keepdim: bool = False) -> Tensor:
    """The mean of ones is one. Given a divisor on the host, a GPU would multiply by its reciprocal."""
    sums = total(x, dims, keepdim)
    return sums / sums.new_full((), float(x.numel() // sums.numel()))


def average(x: Tensor, dims: Dims = None, keepdim: bool = False) -> Tensor:
    return (true_mean if averages_are_true() else mean)(x, dims, keepdim)


def product(
    left: Tensor,
    right: Tensor,
    start: Tensor | None = None,
    *,
    parts: int = 0,
    quick: bool = False,
    forward: bool = False,
) -> Tensor:
    """`left @ right + start`, for matrices. `parts` insists on so many int8 products."""
    (rows, inner), columns = left.shape, right.shape[1]
    operands = (left, right) if start is None else (left, right, start)
    if len(right) != inner or right.device != left.device or any(x.dtype != torch.float32 for x in operands):
        torch.addmm(left.new_zeros(()) if start is None else start, left, right)  # For its error.
        raise NotImplementedError
    if inner == 1:
        return (left * right if start is None else left * right + start).contiguous()
    left, right = (x if 1 in x.stride() else x.contiguous() for x in (left, right.T))
    out, kernels, count = (
        left.new_empty(rows, columns),
        kernels_for(left),
        parts or _parts(left, columns, quick, forward),
    )
    if start is not None:
        start = start.to(out.device).expand(rows, columns)
        start = start if start.stride(1) == 1 else start.contiguous()
    for first in range(0, inner, LONGEST):
        a, b = (x if inner <= LONGEST else x[:, first : first + LONGEST] for x in (left, right))
        kernels.product(a, b, count, out, out if first else start)
    if not parts:
        kernels.mend_whole_product(left, right, out, start)
    return out


def batched_product(left: Tensor, right: Tensor) -> Tensor:
    whole = whole_product(left, right)
    return kernels_for(left).batched_product(left, right) if whole is None else whole


def _parts(left: Tensor, columns: int, quick: bool, forward: bool) -> int:
    """How many int8 products to spend. journal/exact-arithmetic.md has what each choice gains.

    Activation checkpointing repeats a forward pass within the backward one, but with gradients enabled.
    Within an autograd function they never are, so it must say that it goes `forward`.
    """
    sides = *left.shape, columns
    if min(sides) < ROTATED or max(sides) >= VOCABULARY:
        return 3
    if quick:
        return 1
    if forward or torch._C._current_graph_task_id() < 0 or torch.is_grad_enabled():
        return 3
    # A weight's gradient, whose left operand is transposed, passes its error on to no other layer.
    return 2 if left.stride(1) == 1 else 1
