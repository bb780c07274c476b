"""Makes unlike machines pack a gradient in float64 to the same bytes, and knows when they still might not.

They differ by about 1e-16 of the terms that a value was made of, however small the value itself is. Packing
keeps a value's first digits, so only a tiny one shows that. journal/one-check.md has the measurements.
"""

import math
from collections.abc import Iterator

import numpy as np

from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.rules.trials.claims import Shown
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.shaking import LAST_DIGITS

FINEST_GRAIN, COARSEST_GRAIN = 2.0**-42, 2.0**-32
SHARE_OF_EPSILON, SHARE_OF_TYPICAL = 2.0**-5, 2.0**-10
"""A grain is too small for the optimizer to notice, and beside the values of the first gradients."""
SHARE_OF_LARGEST = 2.0**-40
LASTING_ERROR = 2.0**-44
"""For a gradient of length 1. Honest machines need a fiftieth of it, unless a batch blows errors up."""
SHAKEN_MARGIN = 16
"""Machines have then differed by up to half of what shaking changed."""
GROSS_SHARE = 0.25
"""Of an input's length. It is allowed on top of all that a judge can measure."""


def settled(run: Run, gradient: Vector) -> Vector:
    """In whole grains. A true zero, as for a bias before a norm, would otherwise be sent as noise."""
    if run.task.arithmetic != "float64":
        return gradient
    typical = run.calibration.radius / math.sqrt(len(gradient))
    wanted = min(COARSEST_GRAIN, SHARE_OF_EPSILON * run.optimizer.epsilon, SHARE_OF_TYPICAL * typical)
    _, exponent = math.frexp(max(wanted, FINEST_GRAIN, SHARE_OF_LARGEST * _largest(run, gradient)))
    grains: Vector = np.rint(gradient / (grain := np.float32(2.0 ** (exponent - 1))))
    grains *= grain
    return grains


def extremes(run: Run, gradient: Vector, shaken_error: float = 0) -> Iterator[Vector]:
    """The smallest and the largest values that another honest machine may have `settled` on."""
    if run.task.arithmetic == "float64":
        usual = LASTING_ERROR * max(1, run.calibration.radius, _largest(run, gradient))
        error = np.float32(max(usual, tipping := SHAKEN_MARGIN * shaken_error))
        for side in -1, 1:
            moved = gradient + side * (gradient * LAST_DIGITS + np.sign(gradient) * error)
            moved[gradient == 0] = side * tipping  # Only a tie can change a true zero.
            yield settled(run, moved)


def gap(run: Run, gradient: Vector, shaken_error: float, spec: GradientSpec, shown: Shown) -> float:
    """How far an input is from mine. No honest machine's comes near 1, however long it is."""
    codec = Codec(len(gradient), shown.given.columns, run.precision)
    if not (vouched := evidence.vouched_input(codec, spec.peer, *shown)):
        return 0
    column, packed = vouched

    def as_sent(values: Vector) -> Vector:
        return codec.decode("input", column, codec.encode(values, spec.rounding_key, [column])[0])

    own = as_sent(settled(run, gradient))
    doubt = max(_length(as_sent(other) - own) for other in extremes(run, gradient, shaken_error))
    allowed = GROSS_SHARE * _length(own) + 2 * doubt + FINEST_GRAIN
    return _length(codec.decode("input", column, packed) - own) / allowed


def _length(values: Vector) -> float:
    return math.sqrt(np.einsum("i,i", values, values, dtype=np.float64))


def _largest(run: Run, gradient: Vector) -> float:
    trained = gradient[: run.calibration.trainable]
    return float(max(trained.max(), -trained.min()))
