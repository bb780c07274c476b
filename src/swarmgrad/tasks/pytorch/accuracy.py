"""Holds exact or widened gradients against PyTorch's own. No audit can: all peers get the same bytes."""

import math
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from itertools import accumulate, pairwise
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import DiskError, Inexact, UserError, describe, is_machines_fault
from swarmgrad.numeric.specs import TensorSpec
from swarmgrad.tasks.base import Unfaithful, Vector
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.plain import NUDGE, CacheSafeMode, NudgedMode, PlainMode, ScaledMode
from swarmgrad.tasks.pytorch.float64 import unwidened
from swarmgrad.tasks.sketch import WIDTH, Sketch, length, signed_chunks, sketch
from swarmgrad.tasks.survey import timely

FOUNDING_SEEDS = bytes(32), *(derive("accuracy", number) for number in range(3))
USUAL_ERROR = 0.15
"""A gradient may be this far off in any model. journal/exact-arithmetic.md has the errors of several."""
MOST_ERROR, MOST_STRETCH = 0.5, 1.25
"""Beyond this error, a gradient whose length is off by this factor is noise."""
WOBBLES = 3
"""So many times a nudge's effect is allowed, where chance could otherwise fail a sound model."""
SLIGHT, NEGLIGIBLE = 1e-2, 1e-3
"""Shares of a whole gradient. Some tensors' gradients are nothing but rounding, in PyTorch too."""
LATER_STRETCH = 2
MOST_BIAS = 0.2
"""Of an error that batches share, during a run. A model that founding just passed must not stop at once."""
SINGLE_BATCHES = 128
"""Widening rounds nothing, so even one batch that is far off shows a fault."""

Lengths = NDArray[np.float64]
"""One for each tensor."""
Sketches = list[list[Sketch]]
"""For each tensor, one for each batch."""
Mode = Callable[[], AbstractContextManager[object]]


class Yardstick(NamedTuple):
    """How an arithmetic is held against PyTorch's own."""

    plain: Mode
    later: Mode
    """As `plain`, for a task that goes on to compute for a run."""
    nudged: Mode
    scaled: Mode
    usual_error: float
    cause: str
    refusal: type[Inexact]


EXACT = Yardstick(
    PlainMode, CacheSafeMode, NudgedMode, ScaledMode, USUAL_ERROR, "magnifies their rounding", Inexact
)
FLOAT64 = Yardstick(
    unwidened, unwidened, unwidened, unwidened, SLIGHT, "relies on the rounding of float32", Unfaithful
)


class Probe(Protocol):
    def __call__(self, parameters: Vector, seed: bytes, mode: Mode) -> Vector:
        """`ExactMode` stands for the task's own arithmetic."""


class Comparison:
    """Of both arithmetics on some batches. It keeps only sketches of the gradients."""

    def __init__(
        self, probe: Probe, tensors: Sequence[TensorSpec], parameters: Vector, plain: Mode, cause: str
    ) -> None:
        self._cause = cause
        self._probe, self._tensors, self._parameters, self._mode = probe, tensors, parameters, plain
        self._ends = [0, *accumulate(tensor.size for tensor in tensors)]
        self._seeds: list[bytes] = []
        self._exact: Sketches = [[] for _ in tensors]
        self._plain: Sketches = [[] for _ in tensors]

    def add(self, seed: bytes) -> None:
        """A bad record is left out."""
        try:
            # In this order, a cache is filled in the run's arithmetic.
            pair = [self._sketches(self._parameters, seed, mode) for mode in (ExactMode, self._mode)]
        except Exception as error:
            if isinstance(error, UserError | OSError) or is_machines_fault(error):
                raise
            return
        if all(np.isfinite(part).all() for parts in pair for part in parts):
            self._seeds.append(seed)
            for exact, plain, ours, theirs in zip(self._exact, self._plain, *pair, strict=True):
                exact.append(ours)
                plain.append(theirs)

    @property
    def sizes(self) -> Lengths:
        return _lengths(self._plain)

    @property
    def own(self) -> float:
        return length(_lengths(self._exact))

    @property
    def errors(self) -> Lengths:
        return _gaps(self._exact, self._plain)

    @property
    def bias(self) -> float:
        """The length of the part of `errors` that all batches share. Steps do not average it away."""
        gaps = [np.subtract(*pair) for pair in zip(self._exact, self._plain, strict=True)]
        shared = sum(length(each.sum(0)) ** 2 - length(each) ** 2 for each in gaps)
        return math.sqrt(max(0, shared) / max(1, len(self._seeds) - 1))

    def often_off(self, share: float) -> NDArray[np.bool]:
        """For each tensor. In one batch a rarely chosen expert may gain or lose a token."""
        pairs = (zip(*pair, strict=True) for pair in zip(self._exact, self._plain, strict=True))
        return np.array([sum(length(a - b) > share * length(b) for a, b in row) > 1 for row in pairs])

    def plain_at(self, point: Vector, mode: Mode) -> tuple[Lengths, Lengths]:
        """The lengths of PyTorch's gradients at another point, and how far they have moved."""
        batches = [self._sketches(point, seed, mode) for seed in self._seeds]
        there = [list(parts) for parts in zip(*batches, strict=True)]
        return _lengths(there), _gaps(there, self._plain)

    def wobbles(self, mode: Mode) -> Lengths:
        """Any rounding turns the gradients of a very deep network, or near an optimum. So does a nudge."""
        point = self._parameters.copy()
        for span, signs in signed_chunks("accuracy", self._ends[-1]):
            point[: self._ends[-1]][span] *= 1 + signs * NUDGE
        return self.plain_at(point, mode)[1]

    def fault(self, tensor: int | None = None) -> str:
        """Of the whole gradient, or of one tensor's."""
        if tensor is None:
            share = length(self.errors) / length(self.sizes)
            return f"this model {self._cause}, which leaves them {share:.0%} off"
        share = self.errors[tensor] / self.sizes[tensor]
        return f"that of {self._tensors[tensor].name!r} is then {share:.0%} off"

    def _sketches(self, point: Vector, seed: bytes, mode: Mode) -> list[Sketch]:
        gradient = self._probe(point, seed, mode)
        return [sketch(gradient[a:b])[: min(b - a, WIDTH)].copy() for a, b in pairwise(self._ends)]


def _lengths(sketches: Sketches) -> Lengths:
    return np.array([length(np.array(parts)) for parts in sketches])


def _gaps(sketches: Sketches, origins: Sketches) -> Lengths:
    return np.array([length(np.subtract(*pair)) for pair in zip(sketches, origins, strict=True)])


def require_accurate(probe: Probe, tensors: Sequence[TensorSpec], parameters: Vector, by: Yardstick) -> None:
    """Raise Inexact unless the run's gradients are about PyTorch's, as a whole and for each tensor."""

    def compare(seeds: Sequence[bytes], by: Yardstick) -> None:
        both = Comparison(probe, tensors, parameters, by.plain, by.cause)
        for seed in seeds:
            both.add(seed)
        if fault := _first_fault(both, by):
            raise by.refusal(fault)

    compare(FOUNDING_SEEDS, by)
    for number in timely(SINGLE_BATCHES if by is FLOAT64 else 0):
        compare([derive("single batch", number)], by._replace(usual_error=USUAL_ERROR))


def _first_fault(both: Comparison, by: Yardstick) -> str | None:
    errors, sizes = both.errors, both.sizes
    error, size = length(errors), length(sizes)
    # Widening rounds nothing, so one tensor's long gradient must not excuse the errors of the others.
    most = by.usual_error if by.refusal is Unfaithful else MOST_ERROR
    doubtful = both.often_off(most) & (errors > most * sizes) & (sizes > NEGLIGIBLE * size)
    if not (error > by.usual_error * size > 0 or doubtful.any()):
        return None
    if error > MOST_ERROR * size and not 1 / MOST_STRETCH < both.own / size < MOST_STRETCH:
        return both.fault()
    if error > by.usual_error * size + length(wobbles := both.wobbles(by.plain)):
        return both.fault()
    wrong = doubtful & (errors > most * sizes + WOBBLES * wobbles)
    return both.fault(int(wrong.argmax())) if wrong.any() else None


def later_fault(
    probe: Probe,
    tensors: Sequence[TensorSpec],
    parameters: Vector,
    seeds: Sequence[bytes],
    initial: Callable[[], Vector],
    by: Yardstick,
) -> str | None:
    """What is wrong with the gradients during a run. Faults end it, so the limits are far wider.

    The other batches are tried only if the first one is in doubt.
    """
    both = Comparison(probe, tensors, parameters, by.later, by.cause)
    try:
        for more in seeds[:1], seeds[1:]:
            for seed in more:
                both.add(seed)
            errors, sizes = both.errors, both.sizes
            error, size = length(errors), length(sizes)
            doubtful = (errors > sizes) & (sizes > SLIGHT * size)
            bias = both.bias if len(more) > 1 else error
            if not (error > MOST_ERROR * size > 0 or bias > MOST_BIAS * size > 0 or doubtful.any()):
                return None
        # At an optimum a gradient is little but rounding, which is slight beside the first gradient.
        first, wobbles = length(both.plain_at(initial(), by.later)[0]), both.wobbles(by.nudged)
        if both.bias > max(SLIGHT * first, MOST_BIAS * size + WOBBLES * length(wobbles)):
            return both.fault()
        if error > SLIGHT * first:
            if error > MOST_ERROR * size + WOBBLES * length(wobbles):
                return both.fault()
            # Weights whose terms cancel wobble too, but unlike an optimum they bear being scaled alike.
            scaled = both.plain_at(parameters * np.float32(ScaledMode.FACTOR), by.scaled)[0]
            if both.own > LATER_STRETCH * max(size, length(scaled)):
                return both.fault()
    except Exception as failure:  # A comparison that cannot be made shows nothing.
        if isinstance(failure, UserError | DiskError) and not isinstance(failure, Inexact):
            raise
        if is_machines_fault(failure):  # It may be made later.
            raise
        return None
    wrong = doubtful & (errors > sizes + WOBBLES * wobbles) & (errors > NEGLIGIBLE * first)
    return both.fault(int(wrong.argmax())) if wrong.any() else None


def require_own_failure(
    own: Callable[[], None], plain: Callable[[], None], out: Sequence[Tensor], by: Yardstick
) -> None:
    """Have `own` put the run's gradient in `out`. Raise Inexact if that fails, and `plain` does not.

    Such a batch must not pass for a bad record, or the model would never learn from its kind.
    """

    def failure(add: Callable[[], None], *, again: bool = True) -> Exception | None:
        for part in out if again else ():
            part.zero_()
        try:
            add()
        except Exception as error:
            if isinstance(error, UserError | OSError) or is_machines_fault(error):
                raise
            return error
        return None if all(map(_is_finite, out)) else _NotFinite()

    if (first := failure(own, again=False)) is None:
        return
    if failure(plain) is None:
        if (first := failure(own)) is None:  # It was the machine's passing fault.
            return
        cause = "is not finite" if isinstance(first, _NotFinite) else f"fails with {describe(first)}"
        raise by.refusal(f"a batch that works in plain arithmetic then {cause}") from first
    if not isinstance(first, _NotFinite):
        raise first
    for part in out:
        part.fill_(math.nan)


class _NotFinite(Exception):
    pass


def _is_finite(x: Tensor) -> bool:
    return math.isfinite(x.sum()) or bool(x.isfinite().all())
