"""How far an honest machine's gradient can be from an auditor's.

Rounding moves a smooth model's gradient by a millionth. But where a model has kinks (ReLU, max-pooling),
rounding now and then tips an activation over one, and the gradient jumps by thousands of times as much.
Such jumps are too rare to wait for, so they are provoked: the parameters are nudged both ways, and what does
not cancel between the two gradients is the jumps. The constants come from journal/audit-thresholds.md.

The same trick tells a jump from a lie in an audit. An activation that rounding can tip is also tipped by a
larger nudge, so an honest gap is no wider than the `wobble` of that very gradient.
"""

import math
from collections.abc import Callable
from itertools import product
from typing import NamedTuple

import numpy as np

from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.sketch import Sketch, length, signed_chunks

NUDGES = (1e-4, 1e-3, 1e-2)
"""Relative to each parameter. A small model has so few kinks that only a large nudge crosses one."""
SMALL_MODEL_FLOATS = 1_000_000

SMOOTH_MARGIN = 20
WOBBLE_NUDGE, WOBBLE_DIRECTIONS = 1e-5, 3
"""One direction misses about one in a hundred of the kinks that rounding crosses."""


class Thresholds(NamedTuple):
    suspend_gap: float
    ban_gap: float
    kinked: bool = False


EXACT = Thresholds(0.0, 1e-9)
SMOOTH = Thresholds(5e-5, 0.1)
KINKED = Thresholds(1e-3, 0.5, kinked=True)
ROUGH = Thresholds(0.2, 0.5)
"""A gradient of zero has a gap of 1, and one with its sign flipped about 1.85."""


def measure_thresholds(
    gradient_at: Callable[[Vector], Sketch], initial: Vector, trainable: int, seen: float, has_kinks: bool
) -> Thresholds:
    """`gradient_at` sketches one fixed batch's gradient. `seen` is how far another machine's was."""
    roughness = math.inf if has_kinks else _roughness(gradient_at, initial, trainable)
    usual, error = (KINKED, seen) if roughness == math.inf else (SMOOTH, max(seen, roughness))
    bound = max(usual.suspend_gap, SMOOTH_MARGIN * error)
    # Whatever its cause, so large an error needs more room below a ban than is usual.
    return usual._replace(suspend_gap=bound) if 5 * bound < usual.ban_gap else ROUGH


def wobble(
    moved_by: Callable[[Vector], float], parameters: Vector, trainable: int, enough: float = math.inf
) -> float:
    """The most that a gradient moves when the parameters are nudged a hundred times as far as by rounding.

    `moved_by` gives its distance at other parameters. The search ends early at `enough`.
    """
    weights, point, worst = parameters[:trainable], parameters.copy(), 0.0
    least = np.float32(_typical(weights) / 10)
    for direction, side in product(range(WOBBLE_DIRECTIONS), (WOBBLE_NUDGE, -WOBBLE_NUDGE)):
        for span, signs in signed_chunks(f"wobble {direction}", trainable):
            point[span] = weights[span] + np.float32(side) * signs * (np.abs(weights[span]) + least)
        if (worst := max(worst, moved_by(point))) >= enough:
            break
    return worst


def _typical(weights: Vector) -> float:
    return math.sqrt(np.einsum("i,i", weights, weights, dtype=np.float64) / len(weights)) or 1.0


def _roughness(gradient_at: Callable[[Vector], Sketch], initial: Vector, trainable: int) -> float:
    """The share of the gradient that the smallest nudge leaves unexplained. Infinite with kinks."""
    weights, point = initial[:trainable], initial.copy()
    typical = _typical(weights)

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
