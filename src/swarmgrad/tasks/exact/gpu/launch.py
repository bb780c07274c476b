"""Sizes and launches the Triton kernels."""

import functools
from subprocess import CalledProcessError
from typing import Any, NamedTuple

import torch
from torch import Tensor
from triton import cdiv, next_power_of_2
from triton.runtime import driver

from swarmgrad.errors import UserError
from swarmgrad.tasks.exact.attention import BLOCK, Attention
from swarmgrad.tasks.exact.gpu import attention, pointwise, product
from swarmgrad.tasks.exact.kernels import Kernels
from swarmgrad.tasks.exact.noise import Dropout
from swarmgrad.tasks.exact.products import ROTATED, signs

SPAN = 1024
Snapped = tuple[Tensor, Tensor]


class Tiling(NamedTuple):
    """How a product is cut up. It changes no result."""

    height: int
    width: int
    depth: int
    warps: int
    stages: int


LARGE_TILES = {1: Tiling(128, 256, 128, 8, 4), 2: Tiling(128, 128, 128, 8, 4), 3: Tiling(128, 128, 128, 8, 3)}
SMALL_TILES = {1: Tiling(128, 128, 64, 8, 4), 2: Tiling(128, 64, 64, 8, 4), 3: Tiling(128, 64, 64, 8, 3)}
"""By the number of int8 products. Only data-centre GPUs since Hopper have memory for the large ones."""
WHOLE_TILE, WHOLE_PROGRAMS = 32, 256
QUANTIZE_WARPS = 4
ATTENTION_STAGES = 2


def start_triton() -> None:
    """Triton builds a module in C before its first launch."""
    try:
        _ = driver.active
    except (RuntimeError, CalledProcessError, FileNotFoundError) as error:
        raise UserError(
            "Triton cannot start, and exact arithmetic on this GPU needs it: install a C compiler and "
            "Python's headers, as `apt install gcc python3-dev` does"
        ) from error


class GpuKernels(Kernels):
    name = "triton"

    def __init__(self, device: torch.device) -> None:
        self._device = device
        self._roomy = torch.cuda.get_device_capability(device)[0] in (9, 10)

    def curve(self, name: str, x: Tensor, factor: Tensor | None = None) -> Tensor:
        out = x.new_empty(x.shape)
        self._launch(pointwise.curve, [cdiv(x.numel(), SPAN)], x, factor, out, x.numel(), name, SPAN)
        return out

    def total(self, x: Tensor) -> Tensor:
        outer, length, inner = x.shape
        out = x.new_empty(outer, inner)
        if inner == 1:
            size = min(max(next_power_of_2(length), 64), 2 * SPAN)
            many = 2 * SPAN // size
            self._launch(pointwise.total, [cdiv(outer, many)], x, out, outer, length, length, 1, many, size)
        else:
            many, size = (16, 512) if length > 64 else (256, 8)
            grid = [outer * cdiv(inner, many)]
            self._launch(pointwise.total, grid, x, out, inner, 1, length, inner, many, size, num_warps=8)
        return out

    def drop(self, x: Tensor, dropout: Dropout) -> Tensor:
        out, grid = x.new_empty(x.shape), [cdiv(x.numel(), SPAN)]
        self._launch(pointwise.drop, grid, x, out, x.numel(), x.shape[1], *dropout.fields(), SPAN)
        return out

    def exp_sums(self, x: Tensor) -> tuple[Tensor, Tensor]:
        top, sums = x.new_empty(len(x)), x.new_empty(len(x))
        self._launch(pointwise.exp_sums, [len(x)], x, top, sums, x.shape[1], SPAN)
        return top, sums

    def scaled_exp(self, x: Tensor, top: Tensor, factor: Tensor) -> Tensor:
        out, grid = x.new_empty(x.shape), [len(x), cdiv(x.shape[1], SPAN)]
        self._launch(pointwise.scaled_exp, grid, x, top, factor, out, x.shape[1], SPAN)
        return out

    def product(self, left: Tensor, right: Tensor, parts: int, out: Tensor, start: Tensor | None) -> None:
        (rows, inner), columns = left.shape, len(right)
        tile = (LARGE_TILES if self._roomy else SMALL_TILES)[parts]
        groups = cdiv(inner, tile.depth) * tile.depth // ROTATED
        sizes = [groups * ROTATED] * 2 + [cdiv(rows, 4) * 4, columns]
        peaks = torch.split(left.new_zeros(sum(sizes), dtype=torch.int32), sizes)
        scales = left.new_empty(2, groups * ROTATED).unbind()
        for x, tops in (left, peaks[0]), (right, peaks[1]):
            self._launch(
                product.column_peaks, [cdiv(len(x), 256), groups], x, tops, *x.shape, *x.stride(), 64, 4
            )
        self._launch(product.balance, [groups], *peaks[:2], signs(left.device), *scales)
        self._launch(
            product.multiply,
            [cdiv(rows, tile.height) * cdiv(columns, tile.width)],
            *self._quantize(left, scales[0], peaks[2], 1 + (parts > 2)),
            *self._quantize(right, scales[1], peaks[3], 1 + (parts > 1)),
            *(
                start,
                0 if start is None else start.stride(0),
                out,
                rows,
                groups * ROTATED,
                columns,
                *tile[:3],
            ),
            num_warps=tile.warps,
            num_stages=tile.stages,
        )

    def mend_whole_product(self, left: Tensor, right: Tensor, out: Tensor, start: Tensor | None) -> None:
        (rows, inner), columns = left.shape, len(right)
        grid = [min(cdiv(rows, WHOLE_TILE) * cdiv(columns, WHOLE_TILE), WHOLE_PROGRAMS)]
        operands = (
            left,
            *left.stride(),
            right,
            *right.stride(),
            start,
            0 if start is None else start.stride(0),
        )
        self._launch(product.whole_product, grid, *operands, out, rows, inner, columns, WHOLE_TILE)

    def _forward(self, call: Attention, output: Tensor, top: Tensor, mass: Tensor) -> None:
        queries, keys = (self._snap(x, rows=True)[0] for x in (call.query, call.key))
        values = self._snap(call.value, columns=True)[1]
        self._attend(attention.forward, call, output, [queries, keys, values, _strided(output), top, mass])

    def _backward(
        self, call: Attention, slope: Tensor, top: Tensor, mass: Tensor, drift: Tensor, out: list[Tensor]
    ) -> None:
        queries, keys, slopes = (
            self._snap(x, rows=True, columns=True) for x in (call.query, call.key, slope)
        )
        rows = queries[0], keys[0], self._snap(call.value, rows=True)[0], slopes[0]
        shares = mass.reciprocal()
        for of, mixed, result in zip(("query", "key", "value"), (keys, queries, slopes), out, strict=True):
            tensors = [*rows, mixed[1], _strided(result), top, shares, drift]
            self._attend(attention.backward, call, result, tensors, of=of)

    def _quantize(self, x: Tensor, scales: Tensor, tops: Tensor, terms: int) -> list[Tensor | None]:
        high, *rest = (x.new_empty(len(x), len(scales), dtype=torch.int8) for _ in range(terms))
        low, height = rest[0] if rest else None, 32 * QUANTIZE_WARPS
        grid = [cdiv(len(x), height), len(scales) // ROTATED]
        for outputs in (None, None), (high, low):
            arguments = x, scales, tops, *outputs, *x.shape, *x.stride(), height
            self._launch(product.quantize, grid, *arguments, num_warps=QUANTIZE_WARPS)
        return [high, low, tops]

    def _snap(self, x: Tensor, *, rows: bool = False, columns: bool = False) -> list[Snapped | None]:
        batch, heads, length, features = x.shape
        width, blocks = _width(x), cdiv(length, BLOCK)
        wholes = functools.partial(x.new_empty, batch * heads * blocks * BLOCK * width, dtype=torch.float16)
        results = [
            (wholes(), x.new_empty(batch * heads * blocks * units)) if wanted else None
            for wanted, units in ((rows, BLOCK), (columns, width))
        ]
        grid = [batch * heads, blocks]
        self._launch(attention.snap, grid, _strided(x), *results, heads, length, features, width)
        return results

    def _attend(self, kernel: Any, call: Attention, result: Tensor, tensors: list[Any], **more: str) -> None:
        batch, heads, queries, features = call.query.shape
        width = _width(result)
        self._launch(
            kernel,
            [batch * heads, cdiv(result.shape[2], BLOCK)],
            *(*tensors, None if call.bias is None else _strided(call.bias)),
            *(heads, queries, call.key.shape[2], features, float(call.scale), *call.dropout.fields()),
            *(call.causal, call.dropout.threshold > 0, width),
            num_warps=4 if width <= 128 else 8,
            num_stages=ATTENTION_STAGES if width <= (128 if self._roomy else 64) else 1,
            **more,
        )

    def _launch(self, kernel: Any, grid: list[int], *arguments: object, **options: object) -> None:
        with torch.cuda.device(self._device):
            kernel[tuple(grid)](*arguments, enable_fp_fusion=False, **options)


def _strided(x: Tensor) -> tuple[object, ...]:
    return x, *x.stride()[:3]


def _width(x: Tensor) -> int:
    width: int = max(next_power_of_2(x.shape[3]), 16)
    return width
