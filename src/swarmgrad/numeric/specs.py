"""The settings of a run that decide its arithmetic."""

import math
from itertools import pairwise
from typing import Annotated, Literal

from msgspec import Meta, Struct

CENTERED_CLIPPING = "centered-clipping"

Fraction = Annotated[float, Meta(ge=0, lt=1)]
Count = Annotated[int, Meta(ge=0)]
Amount = Annotated[float, Meta(ge=0, le=1e18)]
Points = tuple[tuple[Amount, Amount], ...]
"""Steps in rising order, each with a value. Straight lines join them."""
Role = Literal["trained", "averaged", "fixed", "scratch"]

MOST_EXPERTS = 4096
FINEST_BITS = 8
"""The default of every run. With fewer, attackers steer further by choosing among rounding errors.

Some models have also lost 2% at 4 bits (journal/parity.md), and running statistics need all 8. Fewer bits
save bytes in proportion, so they suit members who trust each other, on slow links (journal/six-bits.md).
"""
FITTED_BITS = 2
"""With so few, the levels are fitted to values of like size, and far smaller values are sent as zero."""


class TensorSpec(Struct, frozen=True, array_like=True):
    """One row of a run's table of tensors. The vector is the trained rows and then the averaged, in order.

    The optimizer moves a trained tensor. Batches write to an averaged one, and a step applies the mean of
    their changes. Nothing may change a fixed one. Batches write to a scratch tensor, but no batch reads
    what an earlier one left there, so it is reset before each.
    """

    name: str
    shape: tuple[Annotated[int, Meta(ge=0)], ...]
    role: Role
    dtype: str = "float32"
    aliases: tuple[str, ...] = ()
    """Its other names, as of tied weights. No two rows that change share any memory."""
    digest: bytes = b""
    """Of its bytes, if it stays outside the vector."""
    shipped: Annotated[int, Meta(ge=0)] = 0
    """How many bytes it takes in the run's last shards, which hold the shipped rows in order."""
    saved: bool = True
    """Whether an export holds it."""
    hidden: bool | Literal["stack"] = False
    """Whether it is the matrix of a hidden layer, as opposed to an embedding, the head or a vector.

    The first axis of a "stack" counts such matrices, one for each expert.
    """

    def __post_init__(self) -> None:
        if self.hidden == "stack" and not (len(self.shape) == 3 and self.shape[0] <= MOST_EXPERTS):
            raise ValueError(f"a stack has three axes, and up to {MOST_EXPERTS} matrices")

    @property
    def matrices(self) -> tuple[int, int, int]:
        """For a hidden one: how many Muon finds in it, and the rows and columns of each."""
        count, rows, *rest = self.shape if self.hidden == "stack" else (1, *self.shape)
        return count, rows, math.prod(rest)

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class Precision(Struct, frozen=True, forbid_unknown_fields=True):
    """Bits for each float in the inputs and the slices. 0 stands for the default."""

    input_bits: int = 0
    slice_bits: int = 0

    def with_defaults(self) -> "Precision":
        return Precision(self.input_bits or FINEST_BITS, self.slice_bits or FINEST_BITS)


class Group(Struct, frozen=True, forbid_unknown_fields=True):
    """Tensors with settings of their own. What it leaves out is as for the whole run."""

    tensors: tuple[str, ...]
    """Shell patterns for their names. A tensor belongs to the first group that names it."""
    learning_rate: Amount | None = None
    weight_decay: Amount | None = None
    schedule: Points = ()


class Span(Struct, frozen=True, array_like=True):
    """A stretch of the vector whose tensors have the same settings. It starts where the last one stops."""

    stop: int
    group: Annotated[int, Meta(ge=0)] | None = None
    decays: bool = True
    rows: Annotated[int, Meta(ge=0)] = 0
    """Unless it is 0, the stretch is one matrix for Muon, with so many rows."""


class OptimizerSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """The rate rises over `warmup_steps`, then falls to `final_rate_share` of its peak at `decay_steps`."""

    name: Literal["adamw", "adam", "sgd", "muon"] = "adamw"
    """Adam differs from AdamW only in its weight decay, which it adds to the clipped gradient."""
    learning_rate: Annotated[float, Meta(gt=0)] = 1e-3
    momentum: Fraction = 0.9
    beta2: Fraction = 0.95
    epsilon: Annotated[float, Meta(gt=0)] = 1e-8
    weight_decay: Annotated[float, Meta(ge=0)] = 0.01
    warmup_steps: Annotated[int, Meta(ge=0)] = 0
    decay_steps: Annotated[int, Meta(ge=0)] = 0
    final_rate_share: Annotated[float, Meta(ge=0, le=1)] = 0.1
    nesterov: bool = False
    """For SGD: whether a step looks ahead along the momentum."""
    short_momentum: bool = False
    """For SGD: whether its momentum has 16 bits, rounded without bias as AdamW's is."""
    muon_gain: Annotated[float, Meta(gt=0)] = 1.0
    """For Muon: the hidden matrices' rate, as a multiple of the rate at which AdamW moves the rest."""
    schedule: Literal["linear", "cosine", "wsd"] | Points = "linear"
    """The shape of the fall. Points replace the rise too, and give multiples of `learning_rate`."""
    cooldown_steps: Annotated[int, Meta(ge=0)] = 0
    """For "wsd", which holds the peak: how long the fall takes. 0 is a fifth of `decay_steps`."""
    momentum_schedule: Points = ()
    """If given, it replaces `momentum`."""
    decay_vectors: bool = True
    """Whether weight decay applies to tensors of under two dimensions, such as biases and norms' gains."""
    groups: tuple[Group, ...] = ()
    clip_norm: Amount = 0
    """Unless it is 0, a longer aggregate is scaled down to this length."""
    average_decay: Fraction = 0
    """Unless it is 0, the state includes a moving average of the parameters, which an export holds."""
    spans: tuple[Span, ...] = ()
    """Founding derives them from `groups`, `decay_vectors` and the table of tensors."""
    flags: tuple[tuple[Count, Count], ...] = ()
    """The start and stop of each buffer that holds only zeros and ones. Founding finds any."""
    unlike_rows: tuple[str, ...] = ()
    """In rounds, the tensors whose values each keep their own second moment. Only stored runs have any."""
    tuned_rounds: bool = False
    """In rounds, whether the rate rises within each, and each token's rows move by how common that token is.

    It saves Muon from scratch a tenth to a quarter of its tokens, so founding sets it there. Stored runs lack
    it, and it was not measured on a fine-tune (journal/better-rounds.md).
    """
    brakes: bool = False
    """For SGD: whether `braking` applies. Founding sets it, so only an earlier format lacks it."""

    def __post_init__(self) -> None:
        curves = [self.schedule, self.momentum_schedule, *(group.schedule for group in self.groups)]
        lines = (pairwise(points) for points in curves if not isinstance(points, str))
        if not self.schedule or any(a[0] >= b[0] for line in lines for a, b in line):
            raise ValueError("a schedule needs points whose steps rise")
        if any(value >= 1 for _, value in self.momentum_schedule):
            raise ValueError("a momentum must be under 1")
        if any(span.group is not None and span.group >= len(self.groups) for span in self.spans):
            raise ValueError("a span names a group that is not there")
