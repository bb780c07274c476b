"""How far an honest machine's gradient can be from an auditor's, judged on the founder's machine alone.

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

SMOOTH_MARGIN = 10
KINK_MARGIN = 30
LOWEST_SUSPEND_GAP, HIGHEST_SUSPEND_GAP = 5e-5, 0.2
LOWEST_BAN_GAP, HIGHEST_BAN_GAP = 0.1, 0.5
"""A gradient of zero, or of another batch, has a gap above 1, so the highest still bans it."""
BAN_MARGIN = 10


class Thresholds(NamedTuple):
    suspend_gap: float
    ban_gap: float


EXACT = Thresholds(0.0, 1e-9)


def measure_thresholds(
    gradient_at: Callable[[Vector], Sketch], initial: Vector, trainable: int
) -> Thresholds:
    """`gradient_at` sketches the gradient of one fixed batch."""
    suspend = min(
        max(_honest_bound(gradient_at, initial, trainable), LOWEST_SUSPEND_GAP), HIGHEST_SUSPEND_GAP
    )
    return Thresholds(suspend, min(max(BAN_MARGIN * suspend, LOWEST_BAN_GAP), HIGHEST_BAN_GAP))


def _honest_bound(gradient_at: Callable[[Vector], Sketch], initial: Vector, trainable: int) -> float:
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
            return KINK_MARGIN * bends[-1]
    return SMOOTH_MARGIN * bends[0]
