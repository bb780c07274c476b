"""Norms, softmax, convolutions and pooling. The signatures are those of torch's operators."""

import itertools
import math
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from swarmgrad.tasks.exact.compute import average, curve, kernels_for, mean, product, total
from swarmgrad.tasks.exact.functions import affine, log

Sizes = Sequence[int]
Gradients = tuple[Tensor | None, Tensor | None, Tensor | None]


def _rows(x: Tensor, shape: Sizes) -> Tensor:
    return x.contiguous().view(-1, math.prod(shape))


def _like_a_row(weight: Tensor | None, x: Tensor, shape: Sizes) -> Tensor | None:
    return None if weight is None else weight.to(x).expand(shape).contiguous().view(-1)


def layer_norm(
    x: Tensor, shape: Sizes, weight: Tensor | None, bias: Tensor | None, eps: float
) -> tuple[Tensor, Tensor, Tensor]:
    if list(x.shape[-len(shape) :]) != list(shape):
        raise RuntimeError(f"a layer norm over {list(shape)} does not fit an input of size {list(x.shape)}")
    weight, bias = _like_a_row(weight, x, shape), _like_a_row(bias, x, shape)
    y, centre, gain = kernels_for(x).normalize(_rows(x, shape), weight, bias, eps)
    each = *x.shape[: -len(shape)], *[1] * len(shape)
    return y.view(x.shape), centre.view(each), gain.view(each)


def layer_norm_backward(
    slope: Tensor,
    x: Tensor,
    shape: Sizes,
    centre: Tensor,
    gain: Tensor,
    weight: Tensor | None,
    bias: Tensor | None,
    wanted: Sequence[bool],
) -> Gradients:
    slope, centre, gain = _rows(slope, shape), _rows(centre, ()), _rows(gain, ())
    weight = _like_a_row(weight, x, shape)
    x_slope, terms = kernels_for(x).normalize_backward(slope, _rows(x, shape), centre, gain, weight)
    weight_slope = total(terms, 0).view(shape) if wanted[1] else None
    return x_slope.view(x.shape), weight_slope, total(slope, 0).view(shape) if wanted[2] else None


def _by_channel(x: Tensor) -> Tensor:
    return x.contiguous().view(len(x), x.shape[1], -1)


def _channel_means(x: Tensor) -> Tensor:
    return mean(mean(x, 2), 0)[:, None]


def batch_norm(
    x: Tensor,
    weight: Tensor | None,
    bias: Tensor | None,
    running_mean: Tensor | None,
    running_variance: Tensor | None,
    training: bool,
    momentum: float,
    eps: float,
) -> tuple[Tensor, Tensor, Tensor]:
    y = _by_channel(x)
    if training or running_mean is None or running_variance is None:
        centre = _channel_means(y)
        y = y - centre
        variance, count = _channel_means(y * y), len(y) * y.shape[2]
        if running_mean is not None and running_variance is not None:
            running_mean.mul_(1 - momentum).add_(centre[:, 0] * momentum)
            running_variance.mul_(1 - momentum).add_(variance[:, 0] * (momentum * count / (count - 1)))
    else:
        centre, variance = running_mean[:, None].clone(), running_variance[:, None]
        y = y - centre
    gain = curve("rsqrt", variance + eps)
    y = affine(y, gain if weight is None else gain * weight[:, None], None if bias is None else bias[:, None])
    return y.view(x.shape), centre[:, 0], gain[:, 0]


def batch_norm_backward(
    slope: Tensor,
    x: Tensor,
    weight: Tensor | None,
    running_mean: Tensor | None,
    running_variance: Tensor | None,
    centre: Tensor,
    gain: Tensor,
    training: bool,
    eps: float,
    wanted: Sequence[bool],
) -> Gradients:
    slope, y = _by_channel(slope), (_by_channel(x) - centre[:, None]).mul_(gain[:, None])
    level, along, count = _channel_means(slope), _channel_means(slope * y), len(y) * y.shape[2]
    slope = slope - y.mul_(along).add_(level) if training else slope
    slope = slope * (gain if weight is None else gain * weight)[:, None]
    weight_slope, bias_slope = along[:, 0] * count, level[:, 0] * count
    return slope.view(x.shape), weight_slope if wanted[1] else None, bias_slope if wanted[2] else None


def _rows_along(x: Tensor, dim: int) -> tuple[Tensor, torch.Size]:
    moved = x.movedim(dim, -1).contiguous()
    return moved.view(-1, x.size(dim) if x.ndim else 1), moved.shape


def softmax(x: Tensor, dim: int, _: object = None) -> Tensor:
    """A row that is all minus infinity gives zeros."""
    rows, shape = _rows_along(x, dim)
    top, sums = kernels_for(x).exp_sums(rows)
    y = kernels_for(x).scaled_exp(rows, top, sums.clamp(min=1).reciprocal())
    return y.view(shape).movedim(-1, dim).contiguous()


def log_softmax(x: Tensor, dim: int, _: object = None) -> Tensor:
    rows, shape = _rows_along(x, dim)
    top, sums = kernels_for(x).exp_sums(rows)
    return (rows - top[:, None]).sub_(log(sums)[:, None]).view(shape).movedim(-1, dim).contiguous()


def log_sum_exp(x: Tensor, dims: Sizes, keepdim: bool = False) -> Tensor:
    if not x.ndim:
        return x.clone()
    for dim in dims:
        rows, shape = _rows_along(x, dim)
        top, sums = kernels_for(x).exp_sums(rows)
        x = (top + log(sums)).view(*shape[:-1], 1).movedim(-1, dim)
    return (x if keepdim else x.squeeze(tuple(dims))).contiguous()


class Windows:
    """The places of a sliding kernel over the last dimensions of (batch, channel, ...) tensors."""

    def __init__(self, shape: Sizes, kernel: Sizes, stride: Sizes, padding: Sizes, dilation: Sizes) -> None:
        rank = len(shape) - 2
        self._shape = shape
        self.kernel, self._stride, self._padding, self._dilation = (
            list(sizes) * (rank // len(sizes)) for sizes in (kernel, stride, padding, dilation)
        )
        self._padded = [size + 2 * pad for size, pad in zip(shape[2:], self._padding, strict=True)]
        self.places = [
            (size - dilation * (width - 1) - 1) // stride + 1
            for size, width, stride, dilation in zip(
                self._padded, self.kernel, self._stride, self._dilation, strict=True
            )
        ]
        if min(self.places) < 1:
            raise RuntimeError(
                f"a kernel of size {self.kernel} does not fit in an input of size {self._padded}"
            )

    def unfold(self, x: Tensor) -> Tensor:
        """A matrix with a row for each channel and kernel offset, and a column for each example and place."""
        pads = [pad for pad in reversed(self._padding) for _ in "lr"]
        patches = self._view(functional.pad(x, pads))
        return patches.contiguous().view(x.shape[1] * math.prod(self.kernel), -1)

    def fold(self, matrix: Tensor) -> Tensor:
        """The transpose of `unfold`, which adds the offsets in order."""
        padded = matrix.new_zeros(*self._shape[:2], *self._padded)
        patches = self._view(padded)
        parts = matrix.view(patches.shape)
        for offset in itertools.product(*map(range, self.kernel)):
            at: Any = slice(None), *offset
            patches[at].add_(parts[at])
        inside = (slice(pad, size - pad) for pad, size in zip(self._padding, self._padded, strict=True))
        return padded[:, :, *inside].contiguous()

    def to_images(self, matrix: Tensor) -> Tensor:
        return matrix.view(len(matrix), -1, *self.places).transpose(0, 1).contiguous()

    def _view(self, padded: Tensor) -> Tensor:
        batch, channel, *steps = padded.stride()
        offsets = (step * dilation for step, dilation in zip(steps, self._dilation, strict=True))
        places = (step * stride for step, stride in zip(steps, self._stride, strict=True))
        shape = padded.shape[1], *self.kernel, len(padded), *self.places
        return padded.as_strided(shape, (channel, *offsets, batch, *places))


def _to_matrix(images: Tensor) -> Tensor:
    return images.transpose(0, 1).reshape(images.shape[1], -1)


def _grouped_product(lefts: Tensor, rights: Tensor) -> Tensor:
    """The products of two stacks of matrices, one below the other."""
    results = [product(left, right) for left, right in zip(lefts, rights, strict=True)]
    return torch.cat(results) if len(results) > 1 else results[0]


def convolution(
    x: Tensor,
    weight: Tensor,
    bias: Tensor | None,
    stride: Sizes,
    padding: Sizes,
    dilation: Sizes,
    transposed: bool,
    output_padding: Sizes,
    groups: int,
) -> Tensor:
    if transposed:
        raise NotImplementedError
    windows = Windows(x.shape, weight.shape[2:], stride, padding, dilation)
    filters, patches = (torch.unflatten(y, 0, (groups, -1)) for y in (weight.flatten(1), windows.unfold(x)))
    y = _grouped_product(filters, patches)
    return windows.to_images(y if bias is None else y.add_(bias[:, None]))


def convolution_backward(
    slope: Tensor,
    x: Tensor,
    weight: Tensor,
    bias_shape: Sizes | None,
    stride: Sizes,
    padding: Sizes,
    dilation: Sizes,
    transposed: bool,
    output_padding: Sizes,
    groups: int,
    wanted: Sequence[bool],
) -> Gradients:
    windows, slope = Windows(x.shape, weight.shape[2:], stride, padding, dilation), _to_matrix(slope)
    filters, slopes = (torch.unflatten(y, 0, (groups, -1)) for y in (weight.flatten(1), slope))
    x_slope = windows.fold(_grouped_product(filters.mT, slopes)) if wanted[0] else None
    weight_slope = None
    if wanted[1]:
        patches = torch.unflatten(windows.unfold(x), 0, (groups, -1))
        weight_slope = _grouped_product(slopes, patches.mT).view(weight.shape)
    return x_slope, weight_slope, total(slope, 1) if wanted[2] else None


def _pooling_windows(
    x: Tensor,
    kernel: Sizes,
    stride: Sizes = (),
    padding: Sizes = (0,),
    ceil_mode: bool = False,
    count_padding: bool = True,
    divisor: int | None = None,
) -> Windows:
    if ceil_mode or divisor or (any(padding) and not count_padding):
        raise NotImplementedError
    return Windows((math.prod(x.shape[:-2]), 1, *x.shape[-2:]), kernel, stride or kernel, padding, (1,))


def average_pool(x: Tensor, *options: Any) -> Tensor:
    windows = _pooling_windows(x, *options)
    return average(windows.unfold(x.reshape(-1, 1, *x.shape[-2:])), 0).view(*x.shape[:-2], *windows.places)


def average_pool_backward(slope: Tensor, x: Tensor, *options: Any) -> Tensor:
    windows = _pooling_windows(x, *options)
    area = math.prod(windows.kernel)
    return windows.fold((slope * (1 / area)).reshape(1, -1).expand(area, -1)).view(x.shape)
