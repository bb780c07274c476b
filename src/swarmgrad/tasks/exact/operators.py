"""Which of torch's operators are exact as they are, and what stands in for the others.

A stand-in has its operator's signature. It raises NotImplementedError for arguments that it does not cover.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from swarmgrad.tasks.exact import functions, layers
from swarmgrad.tasks.exact.compute import (
    Dims,
    average,
    batched_product,
    curve,
    kernels_for,
    mean,
    product,
    reduced_dims,
    total,
    true_mean,
)
from swarmgrad.tasks.exact.fused import MEAN, NO_REDUCTION
from swarmgrad.tasks.exact.products import distances, weighted_differences
from swarmgrad.tasks.exact.sampling import SAMPLERS

Operator = Callable[..., Any]
Number = Tensor | float
Read = Callable[[Tensor], Tensor]
SPARSE = 8
"""A write to one place in so many keeps tables only of those places. That changes no bit."""

_UNROUNDED = """
    _local_scalar_dense _to_copy _unsafe_index _unsafe_view abs all amax amin aminmax any argmax argmin
    bucketize cat ceil clamp clamp_max clamp_min clone constant_pad_nd convert_element_type copy
    diagonal_backward embedding empty empty_like empty_strided eq equal eye fill flip floor full full_like
    gather ge gt hardtanh hardtanh_backward im2col index index_fill index_select isinf isnan
    isneginf isposinf le lift_fresh_copy logical_and logical_not logical_or lt masked_fill masked_scatter
    masked_select max max_pool2d_with_indices maximum min minimum nan_to_num ne neg new_empty
    new_empty_strided new_full new_ones new_zeros nonzero ones ones_like reflection_pad2d relu repeat
    replication_pad2d resize roll scalar_tensor searchsorted select_backward select_scatter set sgn sign
    slice_backward slice_scatter stack threshold threshold_backward tril triu trunc unsafe_split where zero
    zeros zeros_like
"""
UNROUNDED = frozenset(_UNROUNDED.split())
"""These only move, compare or convert values."""


def _once_rounded(operator: Operator) -> Operator:
    """Addition and the like, which IEEE 754 specifies. `alpha` would be fused on some machines."""

    def call(x: Number, *others: Number, alpha: float = 1) -> Tensor:
        if len(others) == 2:
            alpha, others = float(others[1]), others[:1]
        result: Tensor = operator(x, *others) if alpha == 1 else operator(x, others[0] * alpha)
        if result.dtype in (torch.float16, torch.bfloat16) or result.is_complex():
            raise NotImplementedError
        return result

    return call


def _divide(x: Number, y: Number, *, rounding_mode: str | None = None) -> Tensor:
    kind = torch.result_type(x, y)
    if rounding_mode and not kind.is_floating_point:
        return torch.div(x, y, rounding_mode=rounding_mode)
    if rounding_mode or (kind.is_floating_point and kind.itemsize < 4):
        raise NotImplementedError
    if isinstance(x, Tensor) and not (isinstance(y, Tensor) and (y.ndim or y.device == x.device)):
        # Given a divisor on the host, a GPU would multiply by its reciprocal.
        y = x.new_full((), float(y), dtype=kind if kind.is_floating_point else torch.float32)
    return torch.div(x, y)


def _power(base: Number, exponent: Number) -> Tensor:
    if isinstance(base, Tensor) and not isinstance(exponent, Tensor):
        if abs(exponent) == 0.5:
            return curve("sqrt" if exponent > 0 else "rsqrt", base)
        if exponent == 1:
            return base.clone()
        if abs(exponent) in (1, 2, 3, 4):
            y = functools.reduce(torch.mul, [base] * int(abs(exponent)))
            return y if exponent > 0 else y.reciprocal()
    device = next(x.device for x in (base, exponent) if isinstance(x, Tensor))
    return functions.power(
        *(torch.as_tensor(x, dtype=torch.float64, device=device) for x in (base, exponent))
    )


def _reduction(reduce: Callable[[Tensor, Dims, bool], Tensor]) -> Operator:
    def call(x: Tensor, dims: Dims = None, keepdim: bool = False, *, dtype: object = None) -> Tensor:
        if dtype not in (None, torch.float32):
            raise NotImplementedError
        return reduce(x, dims, keepdim)

    return call


def _variance_and_mean(
    x: Tensor, dims: Dims = None, *, correction: float | None = None, keepdim: bool = False
) -> tuple[Tensor, Tensor]:
    centre = average(x, dims, keepdim=True)
    squares = total((x - centre) * (x - centre), dims, keepdim)
    freedom = x.numel() // centre.numel() - (1 if correction is None else correction)
    return squares * (1 / freedom if freedom > 0 else math.nan), centre.view(squares.shape)


def _norm(
    x: Tensor, order: float = 2, dims: Dims = None, keepdim: bool = False, *, dtype: object = None
) -> Tensor:
    if order == math.inf:
        return x.abs().amax(reduced_dims(x, dims), keepdim)
    if order not in (1, 2) or dtype not in (None, torch.float32):
        raise NotImplementedError
    return total(x.abs(), dims, keepdim) if order == 1 else curve("sqrt", total(x * x, dims, keepdim))


def _running_sums(x: Tensor, dim: int, *, dtype: object = None) -> Tensor:
    if dtype not in (None, torch.float32):
        raise NotImplementedError
    # In float64 and in a written order. One scale for a whole row would lose its small prefixes.
    sums, span = x.double().movedim(dim, -1), 1
    while span < (sums.shape[-1] if x.ndim else 0):
        sums = torch.cat([sums[..., :span], sums[..., span:] + sums[..., :-span]], -1)
        span *= 2
    return sums.float().movedim(-1, dim).contiguous()


def _places(x: Tensor, read: Read) -> Tensor:
    """The flat positions that `read` picks from a tensor like `x`, without a table of them all."""
    places = read(x.new_zeros((), dtype=torch.int64).expand(x.shape))
    for dim, size in enumerate(x.shape):
        along = torch.arange(size, device=x.device).view(size, *[1] * (x.ndim - 1 - dim))
        places.mul_(size).add_(read(along.expand(x.shape)))
    return places


def _numbered(places: Tensor, count: int) -> tuple[Tensor, Tensor]:
    """A row with the positions that may be in use out of `count`, and `places` as indices of that row."""
    if SPARSE * places.numel() > count:
        return torch.arange(count, device=places.device), places
    used, indices = places.unique(return_inverse=True)  # type: ignore[no-untyped-call]
    return used, indices


def _spread(values: Tensor, places: Tensor) -> Tensor:
    """A row with one of `values` for each of `places`."""
    if values.numel() == places.numel():
        return values.flatten()
    return torch.broadcast_to(values, (1,) * values.ndim + places.shape).flatten()


def _scattered(x: Tensor, values: Tensor, read: Read) -> Tensor:
    """Zeros like `x`, with `values` added at the places that `read` picks from such a tensor."""
    used, places = _numbered(_places(x, read), x.numel())
    sums = functions.totals(_spread(values, places), places.flatten(), len(used))
    return (sums if len(used) == x.numel() else x.new_zeros(x.numel()).index_copy_(0, used, sums)).view(
        x.shape
    )


def _along(dim: int, index: Tensor) -> Read:
    """As `index_select`, which would first copy an expanded tensor whole."""
    return lambda x: x[(slice(None),) * (dim % x.ndim) + (index.flatten(),)] if x.ndim else x.clone()


def _index_add(x: Tensor, dim: int, index: Tensor, values: Tensor, alpha: float = 1) -> Tensor:
    return x + _scattered(x, _scaled(values, alpha), _along(dim, index))


def _scatter_add(x: Tensor, dim: int, index: Tensor, values: Tensor) -> Tensor:
    if not index.numel():
        return x.clone()
    return x + _scattered(x, _under(index, values), lambda places: places.gather(dim, index))


def _under(index: Tensor, source: Tensor) -> Tensor:
    """The part of a scatter's source that its index covers."""
    return source[tuple(map(slice, index.shape))] if source.ndim else source


def _embedding_backward(slope: Tensor, index: Tensor, rows: int, padding: int, by_frequency: bool) -> Tensor:
    if by_frequency:
        raise NotImplementedError
    used, places = index.flatten().long().unique(return_inverse=True)  # type: ignore[no-untyped-call]
    slope = slope.contiguous().view(len(places), -1)
    sums = kernels_for(slope).gathered(slope, places, len(used))
    sums.masked_fill_((used == padding)[:, None], 0)
    return slope.new_zeros(rows, slope.shape[1]).index_copy_(0, used, sums)


def _last_wins(x: Tensor, values: Tensor, read: Read) -> Tensor:
    """`values`, where all that go to one place of `x` equal the last of them. Then any may be written last.

    `read` picks from a tensor like `x` the places that are to be written.
    """
    used, places = _numbered(_places(x, read), x.numel())
    order = torch.arange(places.numel(), device=x.device)
    last = order.new_zeros(len(used)).scatter_reduce_(0, places.flatten(), order, "amax")
    return _spread(values, places)[last[places]]


def _index_put(
    x: Tensor, index: Any, values: Tensor, accumulate: bool = False, unsafe: bool = False
) -> Tensor:
    put: Callable[..., Tensor] = torch.ops.aten.index_put
    if not accumulate and values.numel() > 1:
        values = _last_wins(x, values, lambda places: torch.ops.aten.index(places, index))
    if not (accumulate and x.is_floating_point()):
        return put(x, index, values, accumulate)
    if x.dtype != torch.float32:
        raise NotImplementedError
    return x + _scattered(x, values.to(x.device), lambda places: torch.ops.aten.index(places, index))


def _scatter(x: Tensor, dim: int, index: Tensor, source: Any, *, reduce: str | None = None) -> Tensor:
    if reduce:
        raise NotImplementedError
    if isinstance(source, Tensor) and index.numel() > 1:
        source = _last_wins(x, _under(index, source), lambda places: places.gather(dim, index))
    return x.scatter(dim, index, source)


def _max_pool_backward(slope: Tensor, x: Tensor, *options: Any) -> Tensor:
    kernel, stride, _, dilation, _, winners = options
    if max(kernel) <= min(stride or kernel) and max(dilation) == 1:  # No two windows overlap.
        moved: Tensor = torch.ops.aten.max_pool2d_with_indices_backward(slope, x, *options)
        return moved
    planes = x.flatten(-2)
    return _scattered(planes, slope, lambda places: places.gather(-1, winners.flatten(-2))).view(x.shape)


def _sort(x: Tensor, dim: int = -1, descending: bool = False, *, stable: bool | None = None) -> Any:
    return torch.sort(x, stable=True, dim=dim, descending=descending)


def _top(x: Tensor, count: int, dim: int = -1, largest: bool = True, ordered: bool = True) -> Any:
    """Torch's own breaks ties differently on each kind of device."""
    return tuple(y.narrow(dim, 0, count).contiguous() if x.ndim else y for y in _sort(x, dim, largest))


def _steps(out: Tensor, start: float, step: float) -> Tensor:
    return out.copy_(torch.arange(len(out), device=out.device).double() * step + start)


def _arange(*bounds: float, **options: Any) -> Tensor:
    out = torch.arange(*bounds, **options)
    start, _, step = (0, *bounds, 1) if len(bounds) == 1 else (*bounds, 1)[:3]
    return _steps(out, start, step) if out.is_floating_point() else out


def _linspace(start: float, end: float, count: int, **options: Any) -> Tensor:
    out = torch.empty(count, **options)
    start, end = (float(x) if out.is_floating_point() else int(x) for x in (start, end))
    step = (end - start) / max(count - 1, 1)
    _steps(out, start, step)
    if not out.is_floating_point():  # Rounding down shows every last bit, and torch counts from both ends.
        later = out[max(count // 2, 1) :]
        later.copy_(_steps(later, end, -step).flip(0))
    return out


def _scaled(x: Tensor, factor: float) -> Tensor:
    return x if factor == 1 else x * factor


def _add_product(start: Tensor, a: Tensor, b: Tensor, *, beta: float = 1, alpha: float = 1) -> Tensor:
    if a.ndim == 2 and alpha == 1:
        return product(a, b, _scaled(start, beta) if beta else None)
    y = _scaled(product(a, b) if a.ndim == 2 else batched_product(a, b), alpha)
    return y + _scaled(start, beta) if beta else y


def _few_distances(x: Tensor, y: Tensor, p: float, mode: int | None) -> Tensor:
    if p != 2:
        raise NotImplementedError
    return distances(x, y)


def _few_distances_backward(slope: Tensor, x: Tensor, y: Tensor, p: float, lengths: Tensor) -> Tensor:
    if p != 2:
        raise NotImplementedError
    return weighted_differences(x, slope / lengths.where(lengths != 0, math.inf), y)


def _solve_triangular(
    a: Tensor, b: Tensor, *, upper: bool, left: bool = True, unitriangular: bool = False
) -> Tensor:
    """By substitution, one row at a time."""
    if not left:
        return _solve_triangular(a.mT, b.mT, upper=not upper, unitriangular=unitriangular).mT
    if upper:
        return _solve_triangular(a.flip(-2, -1), b.flip(-2), upper=False, unitriangular=unitriangular).flip(
            -2
        )
    x = (b + torch.zeros_like(a[..., :1])).contiguous()
    for i in range(a.shape[-1]):
        row = x[..., i : i + 1, :]
        if not unitriangular:
            row.div_(a[..., i : i + 1, i : i + 1])
        x[..., i + 1 :, :].sub_(a[..., i + 1 :, i : i + 1] * row)
    return x


def _histogram(x: Tensor, bins: int = 100, low: float = 0, high: float = 0) -> Tensor:
    if low == high:
        raise NotImplementedError
    places = _divide((x[(x >= low) & (x <= high)] - low) * bins, high - low).long()
    return places.clamp(max=bins - 1).bincount(minlength=bins).to(x.dtype)


def _squared_error(x: Tensor, y: Tensor, reduction: int = MEAN) -> Tensor:
    squares = (x - y) * (x - y)
    return squares if reduction == NO_REDUCTION else mean(squares) if reduction == MEAN else total(squares)


def _gelu(approximate: str) -> str:
    return "gelu_tanh" if approximate == "tanh" else "gelu"


def _round(x: Tensor, *, decimals: int = 0) -> Tensor:
    if decimals:
        raise NotImplementedError
    return x.round()


ANY_TYPE: dict[str, Operator] = {
    "add": _once_rounded(torch.add),
    "add_": _once_rounded(Tensor.add_),
    "sub": _once_rounded(torch.sub),
    "sub_": _once_rounded(Tensor.sub_),
    "rsub": lambda x, y, alpha=1: _once_rounded(torch.rsub)(_scaled(x, alpha), y),
    "mul": _once_rounded(torch.mul),
    "mul_": _once_rounded(Tensor.mul_),
    "fmod": _once_rounded(torch.fmod),
    "remainder": _once_rounded(torch.remainder),
    "reciprocal": _once_rounded(torch.reciprocal),
    "div": _divide,
    "round": _round,
    "arange": _arange,
    "linspace": _linspace,
    "sort": _sort,
    "topk": _top,
    "scatter": _scatter,
    "index_copy": lambda x, dim, index, values: x.index_copy(
        dim, index, _last_wins(x, values, _along(dim, index))
    ),
    "index_put": _index_put,
    "_index_put_impl": _index_put,
    **SAMPLERS,
}
"""Stand-ins that take tensors of any type."""

FLOAT32: dict[str, Operator] = {
    "mm": product,
    "mv": lambda a, b: product(a, b[:, None])[:, 0],
    "dot": lambda a, b: total(a * b),
    "bmm": batched_product,
    "_euclidean_dist": distances,  # Under `vmap`, torch takes `cdist` apart by itself.
    "_cdist_forward": _few_distances,
    "_cdist_backward": _few_distances_backward,
    "linalg_solve_triangular": _solve_triangular,
    "addmm": _add_product,
    "baddbmm": _add_product,
    "sum": _reduction(total),
    "mean": _reduction(true_mean),
    "var_mean": _variance_and_mean,
    "var": lambda *args, **options: _variance_and_mean(*args, **options)[0],
    "std": lambda *args, **options: curve("sqrt", _variance_and_mean(*args, **options)[0]),
    "linalg_vector_norm": _norm,
    "histc": _histogram,
    "cumsum": _running_sums,
    **{name: functools.partial(curve, name) for name in ("exp", "sigmoid", "tanh", "silu", "sqrt", "rsqrt")},
    "gelu": lambda x, approximate="none": curve(_gelu(approximate), x),
    "gelu_backward": lambda slope, x, approximate="none": curve(_gelu(approximate) + "_slope", x, slope),
    "silu_backward": lambda slope, x: curve("silu_slope", x, slope),
    "sigmoid_backward": lambda slope, y: slope * (y * (1 - y)),
    "tanh_backward": lambda slope, y: slope * (1 - y * y),
    "erf": lambda x: functions.normal_below(x * math.sqrt(2)) * 2 - 1,
    "log": functions.log,
    "log1p": functions.log1p,
    "expm1": functions.expm1,
    "sin": functions.sin,
    "cos": lambda x: functions.sin(x, quarter_turns=1),
    "pow": _power,
    "hypot": lambda x, y: curve("sqrt", x * x + y * y),
    "addcmul": lambda x, a, b, value=1: x + _scaled(a * b, value),
    "addcdiv": lambda x, a, b, value=1: x + _scaled(_divide(a, b), value),
    "lerp": lambda x, end, weight: x + (end - x) * weight,
    "mse_loss": _squared_error,
    "mse_loss_backward": lambda slope, x, y, reduction: (
        (x - y) * (slope * (2 / x.numel() if reduction == MEAN else 2))
    ),
    "_softmax": layers.softmax,
    "_safe_softmax": layers.softmax,
    "_softmax_backward_data": lambda slope, y, dim, _: y * (slope - total(slope * y, dim, True)),
    "_log_softmax": layers.log_softmax,
    "_log_softmax_backward_data": lambda slope, y, dim, _: slope - curve("exp", y, total(slope, dim, True)),
    "logsumexp": layers.log_sum_exp,
    "native_layer_norm": layers.layer_norm,
    "native_layer_norm_backward": layers.layer_norm_backward,
    "native_batch_norm": layers.batch_norm,
    "native_batch_norm_backward": layers.batch_norm_backward,
    "convolution": layers.convolution,
    "convolution_backward": layers.convolution_backward,
    "avg_pool2d": layers.average_pool,
    "avg_pool2d_backward": layers.average_pool_backward,
    "max_pool2d_with_indices_backward": _max_pool_backward,
    "embedding_dense_backward": _embedding_backward,
    "index_add": _index_add,
    "scatter_add": _scatter_add,
}
"""Stand-ins for float32 tensors that are not empty. On integers, torch's own operator is exact."""
