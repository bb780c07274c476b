"""The settings of a run that decide its arithmetic."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Fraction = Annotated[float, Meta(ge=0, lt=1)]


class Precision(Struct, frozen=True, forbid_unknown_fields=True):
    """Bits for each float at the three stages of a step.

    The defaults are the fewest that kept every model in journal/precision.md within 1% of fp32's loss.
    """

    input_bits: int = 3
    tile_bits: int = 3
    slice_bits: int = 4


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
