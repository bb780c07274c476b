"""Holds exact gradients against PyTorch's own. No audit can do that, since all peers get the same bytes."""

import math
from collections.abc import Callable, Sequence
from typing import Protocol

from torch import Tensor

from swarmgrad.errors import Inexact, UserError, describe, is_out_of_memory
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.plain import CacheSafeMode
from swarmgrad.tasks.sketch import signed_chunks

USUAL_ERROR = 0.15
"""A gradient may be this far off in any model. journal/exact-arithmetic.md has the errors of several."""
NUDGE = 2.0**-12
"""A change of each weight that is about as large as the rounding of an exact product."""
MOST_ERROR, MOST_STRETCH = 0.5, 1.25
"""Beyond this error, a gradient whose length is off by this factor is noise."""


class Probe(Protocol):
    def __call__(self, parameters: Vector, *, exact: bool) -> Tensor: ...


def require_accurate(probe: Probe, parameters: Vector, trainable: int) -> None:
    """Raise Inexact unless the exact gradient is about PyTorch's, in direction and in length."""
    # In this order, a cache is filled in exact arithmetic.
    exact, plain = (probe(parameters, exact=exact) for exact in (True, False))
    error, size, own = (_length(x) for x in (exact - plain, plain, exact))
    if not error > USUAL_ERROR * size > 0:
        return
    if error <= MOST_ERROR * size or 1 / MOST_STRETCH < own / size < MOST_STRETCH:
        # Any rounding turns the first gradients of a very deep network, and so does a nudge.
        wobble = _length(probe(_nudged(parameters, trainable), exact=False) - plain)
        if error <= USUAL_ERROR * size + wobble:
            return
    raise Inexact(f"this model magnifies their rounding, which leaves them {error / size:.0%} off")


def require_own_failure(add: Callable[[ExactMode], None], out: Sequence[Tensor]) -> None:
    """Have `add` put an exact gradient in `out`. Raise Inexact if that fails, and a plain one does not.

    Such a batch must not pass for a bad record, or the model would never learn from its kind.
    """

    def failure(mode: ExactMode, *, again: bool = True) -> Exception | None:
        for part in out if again else ():
            part.zero_()
        try:
            add(mode)
        except Exception as error:
            if isinstance(error, UserError | OSError) or is_out_of_memory(error):
                raise
            return error
        return None if all(map(_is_finite, out)) else _NotFinite()

    if (first := failure(ExactMode(), again=False)) is None:
        return
    if failure(CacheSafeMode()) is None:
        if (first := failure(ExactMode())) is None:  # It was the machine's passing fault.
            return
        cause = "is not finite" if isinstance(first, _NotFinite) else f"fails with {describe(first)}"
        raise Inexact(f"a batch that works in plain arithmetic then {cause}") from first
    if not isinstance(first, _NotFinite):
        raise first
    for part in out:
        part.fill_(math.nan)


class _NotFinite(Exception):
    pass


def _is_finite(x: Tensor) -> bool:
    return math.isfinite(x.sum()) or bool(x.isfinite().all())


def _length(x: Tensor) -> float:
    return float(x.norm())


def _nudged(parameters: Vector, trainable: int) -> Vector:
    point = parameters.copy()
    for span, signs in signed_chunks("accuracy", trainable):
        point[:trainable][span] *= 1 + signs * NUDGE
    return point
