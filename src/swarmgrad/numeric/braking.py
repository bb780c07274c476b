"""Lets the part of a slice that the projection cuts off slow SGD's momentum, and do nothing else.

Momentum swings the weights through a minimum, where the radius shrinks. The projection then cuts the
gradients that brake the swing and not those that drive it, so the swing would grow (journal/momentum.md).
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric.codec import Aggregate, Codec, Floats, Lengths, Radii
from swarmgrad.numeric.specs import OptimizerSpec

MOST_GAIN = 2
STRIPE_FLOATS = 1 << 20
"""So many brake together. A checkpoint's stripes are of different steps, so none may depend on another."""


def with_brakes(spec: OptimizerSpec) -> OptimizerSpec:
    swings = bool(spec.momentum or spec.momentum_schedule) and not spec.nesterov
    return replace(spec, brakes=spec.name == "sgd" and swings)


def widening(spec: OptimizerSpec) -> int:
    """A published radius bounds all that the optimizer takes, so it is this many times the measured one."""
    return MOST_GAIN if spec.brakes else 1


def unbraked(
    spec: OptimizerSpec, codec: Codec, slices: Sequence[Buffer], radii: Radii, lengths: Lengths
) -> Aggregate:
    """What the optimizer takes of each slice whatever the momentum. `radii` are the published ones."""
    return codec.project(slices, (np.asarray(radii) / widening(spec)).tolist(), lengths)


def no_gains(codec: Codec) -> NDArray[np.float64]:
    """One for each slice in each stripe."""
    return np.ones((-(-codec.floats // STRIPE_FLOATS), codec.columns))


def braking_gains(codec: Codec, aggregate: Aggregate, velocity: Floats, kept: float) -> NDArray[np.float64]:
    """How far to lengthen each projected slice again: by no more than cancels the momentum against it.

    `velocity` is the momentum of the trained floats, of which a step keeps the share `kept`.
    """
    gains, buffers = no_gains(codec), codec.floats - len(velocity)
    whole = np.pad(velocity, (0, buffers), constant_values=np.nan) if buffers else velocity
    for column, factor in enumerate(np.frombuffer(aggregate.factors).tolist()):
        if 0 < factor < 1:
            paces = _by_stripe(codec, column, codec.take(column, whole))
            slopes = _by_stripe(codec, column, codec.decode("slice", column, aggregate.slices[column]))
            for stripe, (pace, slope) in enumerate(zip(paces, slopes, strict=True)):
                gains[stripe, column] = min(1 + kept * _opposed(pace, slope) / factor, 1 / factor, MOST_GAIN)
    return gains


def _by_stripe(codec: Codec, column: int, values: Floats) -> list[Floats]:
    """A vector of several stripes is long enough for whole blocks."""
    shape, starts = codec.shape, range(STRIPE_FLOATS, codec.floats, STRIPE_FLOATS)
    return np.split(values, [shape.width * shape.blocks_before(column, start) for start in starts])


def _opposed(pace: Floats, slope: Floats) -> float:
    """How many times the trained part of `slope` it takes to cancel the `pace` against it."""
    pace, slope = pace[trained := np.isfinite(pace)], slope[trained]
    return against / _dot(slope, slope) if (against := -_dot(pace, slope)) > 0 else 0.0


def _dot(left: Floats, right: Floats) -> float:
    """The products are exact, and a running sum has one order on every machine."""
    products = np.multiply(left, right, dtype=np.float64)
    return float(np.cumsum(products, out=products)[-1:].sum())
