"""The settings of a run that decide its arithmetic."""

import math
from typing import Annotated, Literal

from msgspec import Meta, Struct

Fraction = Annotated[float, Meta(ge=0, lt=1)]
Role = Literal["trained", "averaged", "fixed", "scratch"]

SHORT_VECTOR_FLOATS = 1 << 14
"""Such a vector takes a dozen packets at any precision, and many of its groups span unlike tensors."""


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
    hidden: bool = False
    """Whether it is the matrix of a hidden layer, as opposed to an embedding, the head or a vector."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class Precision(Struct, frozen=True, forbid_unknown_fields=True):
    """Bits for each float at the three stages of a step. 0 leaves the choice to `for_floats`."""

    input_bits: int = 0
    tile_bits: int = 0
    slice_bits: int = 0

    def for_floats(self, floats: int, *, buffers: bool = False) -> "Precision":
        """journal/rounding.md and journal/parity.md have the losses that these defaults rest on.

        Running statistics differ wildly in size, and no optimizer evens out their rounding errors.
        """
        usual = 8 if buffers or floats <= SHORT_VECTOR_FLOATS else 4
        return Precision(self.input_bits or usual, self.tile_bits or usual, self.slice_bits or usual)


class OptimizerSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """The rate rises over `warmup_steps`, then falls to `final_rate_share` of its peak at `decay_steps`."""

    name: Literal["adamw", "sgd"] = "adamw"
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
    muon_gain: Annotated[float, Meta(gt=0)] = 1.0
    """For Muon: the hidden matrices' rate, as a multiple of the rate at which AdamW moves the rest."""
