"""Tells a lie from what rounding does to the gradient of a task that is not exact.

Rounding moves most of a gradient by a millionth. But where terms cancel it is all that is left, and where a
model has kinks (ReLU, max-pooling, a choice of experts) it now and then tips an activation over one. Whatever
rounding can do, a larger nudge of the parameters does too, so an honest difference is no wider than the
*wobble* of that very gradient under nudges. The constants come from journal/claims.md.
"""

import math
from collections.abc import Iterator
from itertools import product

import numpy as np

from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.sketch import signed_chunks

NUDGES = (3e-6, 6e-6)
"""Relative to each parameter. Smaller ones miss honest kinks, and larger ones leave room for a backdoor."""
DIRECTIONS = 3


def nudged(parameters: Vector, trainable: int) -> Iterator[Vector]:
    """Points on both sides of `parameters`, in one buffer that each overwrites."""
    weights, point = parameters[:trainable], parameters.copy()
    least = np.float32(typical(weights) / 10)
    for size, direction, side in product(NUDGES, range(DIRECTIONS), (1, -1)):
        for span, signs in signed_chunks(f"wobble {direction}", trainable):
            point[span] = weights[span] + np.float32(side * size) * signs * (np.abs(weights[span]) + least)
        yield point


def typical(weights: Vector) -> float:
    """Their root mean square, or 1 if all are zero."""
    return math.sqrt(np.einsum("i,i", weights, weights, dtype=np.float64) / len(weights)) or 1.0
