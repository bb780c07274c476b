"""How far an honest machine's gradient can be from an auditor's.

Rounding moves a smooth model's gradient by a millionth. But where a model has kinks (ReLU, max-pooling),
rounding now and then tips an activation over one, and the gradient jumps by thousands of times as much.
Such jumps are too rare to wait for, so they are provoked: the parameters are nudged both ways, and what does
not cancel between the two gradients is the jumps. The constants come from journal/audit-thresholds.md.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.sketch import Sketch, length, signed_chunks

NUDGES = (1e-4, 1e-3, 1e-2)
"""Relative to each parameter. A small model has so few kinks that only a large nudge crosses one."""
SMALL_MODEL_FLOATS = 1_000_000

SMOOTH_MARGIN = 20


class Thresholds(NamedTuple):
    suspend_gap: float
    ban_gap: float


EXACT = Thresholds(0.0, 1e-9)
SMOOTH = Thresholds(5e-5, 0.1)
KINKED = Thresholds(0.2, 0.5)
"""A gradient of zero has a gap of 1, and one with its sign flipped about 1.85."""


def measure_thresholds(
    gradient_at: Callable[[Vector], Sketch], initial: Vector, trainable: int, seen: float
) -> Thresholds:
    """`gradient_at` sketches one fixed batch's gradient. `seen` is how far another machine's was."""
    bound = max(SMOOTH.suspend_gap, SMOOTH_MARGIN * max(seen, _roughness(gradient_at, initial, trainable)))
    # Whatever its cause, so large an error needs more room below a ban than SMOOTH leaves.
    return SMOOTH._replace(suspend_gap=bound) if 5 * bound < SMOOTH.ban_gap else KINKED


def _roughness(gradient_at: Callable[[Vector], Sketch], initial: Vector, trainable: int) -> float:
    """The share of the gradient that the smallest nudge leaves unexplained. Infinite with kinks."""
    weights, point = initial[:trainable], initial.copy()
    typical = math.sqrt(np.einsum("i,i", weights, weights, dtype=np.float64) / trainable) or 1.0

    def nudged(nudge: float) -> Sketch:
        for span, signs in signed_chunks("nudge", trainable):
            # A layer that starts at zero would hide the kinks of every layer before it.
            start = np.where(weights[span] == 0, np.float32(typical / 10) * signs[::-1], weights[span])
            point[span] = start + np.float32(nudge) * signs * (np.abs(start) + np.float32(typical / 10))
        return gradient_at(point)

    centre = nudged(0)
    bends = []
    for nudge in NUDGES if trainable < SMALL_MODEL_FLOATS else NUDGES[:1]:
        ahead, behind = nudged(nudge) - centre, nudged(-nudge) - centre
        bend = length(ahead + behind)
        if not (math.isfinite(bend) and length(centre)):
            return math.inf
        bends.append(bend / length(centre))
        # Smooth models bend by up to 20 x nudge of their slope, and a kink by about all of it.
        if bend > min(200 * nudge, 0.3) * length(ahead - behind):
            return math.inf
    return bends[0]
