"""What `[task]` may say of the `text` task."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from swarmgrad.tasks.data.corpus import HELD_OUT_BATCHES

HEAD_WIDTH = 16


class TextOptions(Struct, frozen=True):
    width: Annotated[int, Meta(ge=HEAD_WIDTH, le=8192, multiple_of=HEAD_WIDTH)] = 96
    layers: Annotated[int, Meta(ge=1, le=128)] = 3
    context: Annotated[int, Meta(ge=2, le=8192)] = 64
    batch: Annotated[int, Meta(ge=1, le=4096)] = 16
    micro_batch: Annotated[int, Meta(ge=1, le=4096)] | None = None
    """Windows in each pass. It is part of an exact gradient, so founding fixes it for every machine."""
    activation: Literal["gelu", "relu"] = "gelu"
    dropout: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    field: str | Annotated[tuple[str, ...], Meta(min_length=1)] = "text"
    """Only the founder reads it. If the run file leaves it out, each file's own fields decide."""
    validation_batches: Annotated[int, Meta(ge=1)] = HELD_OUT_BATCHES
    products: Literal["quick", "fine"] | None = None
    """Of exact arithmetic. Founding makes them quick, and a run that does not say has fine ones."""
