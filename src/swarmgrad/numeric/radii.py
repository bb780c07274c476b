"""The radii that bound each step, and how they follow the slices.

Each piece of the vector has a radius, so the number of columns may change from step to step. Every peer
measures the committed slices itself, so no signer can state a radius. A radius leaves room for the longest
recent slices, which are soon forgotten, and for any slice that stood out from those, which is remembered for
thousands of steps because it may hold a rare class. journal/slices.md compares this rule with its rivals.

Only single operations on doubles and `fsum` are used, which give the same bits on every machine.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.numeric.braking import widening
from swarmgrad.numeric.codec import Codec, Doubles
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.specs import OptimizerSpec

MARGIN = 4
"""A length asks for a radius of this many times itself, so one twice as long passes the projection whole."""
MOST_CHANGE = 1.25
"""No radius grows or shrinks by more than this factor in a step, whatever the slices hold."""
MOST_REACH = 8
"""One step can ask for at most this many times the present radius."""
USUAL_KEPT, RARE_KEPT = 1 - 1 / 48, 1 - 1 / 3072
"""The shares that a step keeps. The usual room halves in 33 steps, and the rare room in about 2,100."""
FAR_TOO_WIDE = 64
"""Room of over so many times what is asked for shrinks quickly. A loud piece can set the first radius."""
FLOOR, CAP = 1e-9, 1e12
"""As multiples of the first radius. Gradients can grow or shrink by almost any factor in an honest run."""


@dataclass(frozen=True, eq=False)
class Radii:
    """A part of the model's state. Each array has one item for each piece."""

    first: float
    """The radius with which every piece began."""
    present: Doubles
    usual: Doubles
    """The radius that the recent slices ask for."""
    rare: Doubles
    """The radius that is kept for slices which were too long for the usual one."""

    @classmethod
    def initial(cls, floats: int, radius: float) -> Self:
        """`radius` is the one that founding measured for the whole vector."""
        if not 0 < radius < math.inf:
            raise ValueError("the first radius must be positive and finite")
        pieces = Shape.of(floats, 1).pieces
        first = radius / math.sqrt(pieces)
        return cls(first, np.full(pieces, first), np.full(pieces, first), np.full(pieces, FLOOR * first))

    def of_column(self, codec: Codec, column: int) -> float:
        """The root of the summed squares of its pieces' radii."""
        span = codec.shape.span(column)
        return math.sqrt(math.fsum(np.square(self.present[span.start : span.stop]).tolist()))

    def published(self, codec: Codec, optimizer: OptimizerSpec) -> tuple[float, ...]:
        """The radius of each slice in the next step. `Model.apply` projects the slice into half of it."""
        return tuple(widening(optimizer) * radius for radius in codec.slice_lengths(self.present))

    def after(self, codec: Codec, slices: Sequence[Buffer]) -> "Radii":
        """The radii that follow a step with these slices."""
        return self.following(codec.piece_lengths(slices))

    def following(self, lengths: Doubles) -> "Radii":
        """The radii that follow a step whose pieces have these lengths."""
        floor, cap = FLOOR * self.first, CAP * self.first
        asked = np.clip(MARGIN * lengths, floor, cap)
        stood_out = np.where(2 * lengths > self.usual, np.minimum(asked, MOST_REACH * self.present), floor)
        rare = np.maximum(RARE_KEPT * self.rare, stood_out)
        kept = np.clip(FAR_TOO_WIDE * asked, self.usual / MOST_CHANGE, USUAL_KEPT * self.usual)
        followed = np.clip(asked, kept, MOST_CHANGE * self.usual)
        # Zeros fit any radius, so they say nothing about the room that the next gradient will need.
        usual = np.where(lengths > 0, followed, self.usual)
        return Radii(self.first, np.minimum(np.maximum(usual, rare), MOST_CHANGE * self.present), usual, rare)

    @property
    def digest(self) -> bytes:
        """The ledger publishes it beside each state hash."""
        return digest(self.to_bytes())

    def to_bytes(self) -> bytes:
        """What a checkpoint stores."""
        return np.concatenate([[self.first], self.present, self.usual, self.rare]).astype("<f8").tobytes()

    @classmethod
    def from_bytes(cls, floats: int, data: Buffer) -> Self:
        """Raises ValueError unless the bytes can be the radii of a vector of so many floats."""
        values = np.frombuffer(data, "<f8").astype(np.float64)
        fits = len(values) == 1 + 3 * Shape.of(floats, 1).pieces
        if not fits or not np.all(np.isfinite(values) & (values > 0)):
            raise ValueError(f"these bytes are not the radii of a vector of {floats} floats")
        return cls(float(values[0]), *values[1:].reshape(3, -1))
