"""Turns a chain of elementwise operations into a program, which a kernel runs in one pass over memory.

A formula is a function of tensors that returns a tuple of them. Called on tensors, it is its own
specification. Called on `Term`s, it writes down its operations, each of which is still rounded by itself.
"""

import math
from collections.abc import Callable, Sequence
from enum import IntEnum
from functools import partialmethod
from typing import Any

import torch
from torch import Tensor

from swarmgrad.tasks.exact.functions import CURVES

Formula = Callable[..., Sequence[Any]]
CURVE_NUMBERS = {name: number for number, name in enumerate(CURVES)}
STRIP = 512
"""So many values make a row, if the formula does not care where rows end."""


class _Do(IntEnum):
    LOAD, LOAD_SHORT, STORE, STORE_SHORT, NUMBER, ADD, SUBTRACT, MULTIPLY, DIVIDE = range(9)
    AT_LEAST, AT_MOST, CURVE, TOTAL, SWAP = range(9, 14)


class Program:
    """Its `steps` have four fields each, as native/formulas.h declares them."""

    def __init__(self, formula: Formula, operands: Sequence[Tensor], into: Sequence[Tensor]) -> None:
        self.steps: list[int | float] = []
        self._operands = [x.contiguous() for x in operands]  # The steps only hold their addresses.
        first = operands[0]
        self.count, self.columns, self._by_rows = first.numel(), first.shape[-1], False
        terms = formula(*map(self._load, self._operands))
        self.results = [*into]
        self.results += (
            first.new_empty(*first.shape[:-1], self.columns if y.wide else 1) for y in terms[len(into) :]
        )
        for y, out in zip(terms, self.results, strict=True):
            self.add(_Do.STORE_SHORT if _is_short(out) else _Do.STORE, out.data_ptr(), y.number, y.wide)
        self.columns = self.columns if self._by_rows else STRIP

    def add(self, operation: _Do, left: float, right: int, wide: bool) -> "Term":
        self._by_rows |= operation >= _Do.TOTAL
        self.steps += operation, left, right, wide
        return Term(self, len(self.steps) // 4 - 1, wide)

    def _load(self, x: Tensor) -> "Term":
        size = x.numel()
        self._by_rows |= 1 < size < self.count
        wide = size == self.count or (size > 1 and x.shape[-1] > 1)
        return self.add(_Do.LOAD_SHORT if _is_short(x) else _Do.LOAD, x.data_ptr(), size, wide)


def _is_short(x: Tensor) -> bool:
    return x.dtype == torch.bfloat16


class Term:
    """The result of a step. If it is not `wide`, it has one value for each row."""

    def __init__(self, program: Program, number: int, wide: bool) -> None:
        self._program, self.number, self.wide = program, number, wide

    def _with(self, operation: _Do, other: "Term | float") -> "Term":
        if not isinstance(other, Term):
            if operation is _Do.MULTIPLY and other == 1:
                return self
            other = self._program.add(_Do.NUMBER, float(other), 0, False)
        return self._program.add(operation, self.number, other.number, self.wide or other.wide)

    __add__ = __radd__ = partialmethod(_with, _Do.ADD)
    __mul__ = __rmul__ = partialmethod(_with, _Do.MULTIPLY)
    __sub__ = partialmethod(_with, _Do.SUBTRACT)
    __truediv__ = partialmethod(_with, _Do.DIVIDE)

    def clip(self, min: float, max: float = math.inf) -> "Term":
        return self._with(_Do.AT_LEAST, min)._with(_Do.AT_MOST, max)

    def curve(self, name: str) -> "Term":
        return self._program.add(_Do.CURVE, self.number, CURVE_NUMBERS[name], self.wide)

    def total(self) -> "Term":
        return self._program.add(_Do.TOTAL, self.number, 0, False)

    def swapped(self, half: int) -> "Term":
        return self._program.add(_Do.SWAP, self.number, half, True)
