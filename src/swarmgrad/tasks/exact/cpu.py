"""The kernels in C. The structures that are packed here are declared in native/."""

import struct
from collections.abc import Sequence
from enum import IntEnum

import torch
from torch import Tensor

from swarmgrad.numeric.muon import ITERATIONS, TERMS
from swarmgrad.tasks.exact import _native
from swarmgrad.tasks.exact.attention import Attention
from swarmgrad.tasks.exact.formulas import CURVE_NUMBERS, Formula, Program
from swarmgrad.tasks.exact.kernels import Kernels
from swarmgrad.tasks.exact.noise import Dropout
from swarmgrad.tasks.exact.products import LONGEST, signs

BUILDS = _native.builds()
"""What this processor can run, from the slowest to the fastest."""

Field = Tensor | int | float | None
_PLAIN = int, float, type(None)


class _Kernel(IntEnum):
    CURVE, TOTAL, DROP, EXP_SUMS, SCALED_EXP, PRODUCT, ATTEND, NORMALIZE, GATHER, ITERATE, EVALUATE = range(
        11
    )


class CpuKernels(Kernels):
    def __init__(self, build: str = BUILDS[-1]) -> None:
        self.name = build
        self._build = BUILDS.index(build)

    def curve(self, name: str, x: Tensor, factor: Tensor | None = None) -> Tensor:
        out = x.new_empty(x.shape)
        self._call(_Kernel.CURVE, CURVE_NUMBERS[name], x.numel(), x, factor, out)
        return out

    def evaluate(self, formula: Formula, operands: Sequence[Tensor], into: Sequence[Tensor]) -> list[Tensor]:
        program = Program(formula, operands, into)
        self._call(_Kernel.EVALUATE, program.count, program.columns, len(program.steps) // 4, *program.steps)
        return program.results

    def total(self, x: Tensor) -> Tensor:
        outer, length, inner = x.shape
        out = x.new_empty(outer, inner)
        self._call(_Kernel.TOTAL, outer, length, inner, x, out)
        return out

    def drop(self, x: Tensor, dropout: Dropout) -> Tensor:
        out = x.new_empty(x.shape)
        self._call(_Kernel.DROP, *x.shape, x, out, *dropout.fields())
        return out

    def exp_sums(self, x: Tensor) -> tuple[Tensor, Tensor]:
        top, sums = x.new_empty(len(x)), x.new_empty(len(x))
        self._call(_Kernel.EXP_SUMS, *x.shape, x, top, sums)
        return top, sums

    def scaled_exp(self, x: Tensor, top: Tensor, factor: Tensor) -> Tensor:
        out = x.new_empty(x.shape)
        self._call(_Kernel.SCALED_EXP, *x.shape, x, top, factor, out)
        return out

    def product(self, left: Tensor, right: Tensor, parts: int, out: Tensor, start: Tensor | None) -> None:
        operands: list[Field] = [left, left.shape[0], *left.stride(), right, right.shape[0], *right.stride()]
        start_stride = 0 if start is None else start.stride(0)
        self._call(
            _Kernel.PRODUCT,
            *operands,
            left.shape[1],
            parts,
            signs(left.device),
            start,
            start_stride,
            out,
            1.0,
            1.0,
        )

    def normalize(
        self, x: Tensor, weight: Tensor | None, bias: Tensor | None, eps: float
    ) -> tuple[Tensor, Tensor, Tensor]:
        out, centre, gain = torch.empty_like(x), x.new_empty(len(x), 1), x.new_empty(len(x), 1)
        self._call(_Kernel.NORMALIZE, *x.shape, x, weight, bias, None, float(eps), centre, gain, out, None)
        return out, centre, gain

    def normalize_backward(
        self, slope: Tensor, x: Tensor, centre: Tensor, gain: Tensor, weight: Tensor | None
    ) -> tuple[Tensor, Tensor]:
        out, terms = torch.empty_like(x), torch.empty_like(x)
        self._call(_Kernel.NORMALIZE, *x.shape, x, weight, None, slope, 0.0, centre, gain, out, terms)
        return out, terms

    def gathered(self, x: Tensor, places: Tensor, count: int) -> Tensor:
        out, ends = x.new_empty(count, x.shape[1]), places.bincount(minlength=count).cumsum(0)
        self._call(_Kernel.GATHER, *out.shape, x, places.argsort(), ends, out)
        return out

    def iterated(self, x: Tensor, parts: int) -> Tensor | None:
        if min(x.shape) == 1 or max(x.shape) > LONGEST:  # `compute.product` treats these apart.
            return None
        out = x.new_empty(x.shape)
        self._call(_Kernel.ITERATE, *x.shape, x.contiguous(), signs(x.device), out, ITERATIONS, parts, *TERMS)
        return out

    def attend(self, call: Attention, output: Tensor, top: Tensor, mass: Tensor) -> None:
        self._attend(call, top, mass, [output])

    def attend_backward(
        self, call: Attention, slope: Tensor, top: Tensor, mass: Tensor, output: Tensor, out: list[Tensor]
    ) -> None:
        self._attend(call, top, mass, [output, slope, *out])

    def _attend(self, call: Attention, top: Tensor, mass: Tensor, others: list[Tensor]) -> None:
        batch, heads, queries, features = call.query.shape
        fields: list[Field] = [batch, heads, queries, call.key.shape[2], features, call.causal]
        fields += float(call.scale), *call.dropout.fields(), top, mass, len(others) > 1
        for x in call.query, call.key, call.value, call.bias, *others:
            fields += (None,) * 4 if x is None else (x, *x.stride()[:3])
        self._call(_Kernel.ATTEND, *fields)

    def _call(self, kernel: _Kernel, *fields: Field) -> None:
        layout = "".join(["d" if type(field) is float else "q" for field in fields])
        values = [field or 0 if isinstance(field, _PLAIN) else field.data_ptr() for field in fields]
        _native.call(self._build, kernel, struct.pack(layout, *values), torch.get_num_threads())
