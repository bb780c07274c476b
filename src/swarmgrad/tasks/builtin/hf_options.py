"""What `[task]` may say of the `hf` task."""

import json
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.corpus import HELD_OUT_BATCHES

PEFT_NAMES = {"r": "rank", "lora_alpha": "alpha", "lora_dropout": "dropout", "target_modules": "targets"}
PEFT_FIXED = {"task_type": "CAUSAL_LM", "bias": "none", "use_rslora": False, "use_dora": False}
"""Settings that a run file may repeat from peft's `LoraConfig`, with the only value that each can have."""
ALL_LINEAR = "all-linear"


class Lora(Struct, frozen=True, forbid_unknown_fields=True):
    rank: Annotated[int, Meta(ge=1, le=4096)] = 8
    alpha: Annotated[int, Meta(ge=1, le=1 << 20)] = 16
    dropout: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    targets: tuple[str, ...] = ()
    """The ends of the names of the layers to adapt. By default, every linear layer but the head."""


def lora_in_own_names(given: dict[str, Any]) -> dict[str, Any]:
    """A run file's `lora` table may use peft's names. The run stores it with the fields of `Lora`."""
    own: dict[str, Any] = {}
    for key, value in given.items():
        name = PEFT_NAMES.get(key, key)
        if key in PEFT_FIXED:
            if value != PEFT_FIXED[key]:
                raise UserError(f"`lora.{key}` can only be {json.dumps(PEFT_FIXED[key])}: remove it")
        elif name not in Lora.__struct_fields__:
            raise UserError(f"`lora` has no setting {key!r}: choose from {', '.join(PEFT_NAMES)}")
        elif name in own:
            raise UserError(f"`lora` gives its {name} twice, once under peft's name: remove one of them")
        else:
            own[name] = value
    if (targets := own.get("targets")) in (ALL_LINEAR, [ALL_LINEAR]):
        del own["targets"]
    elif isinstance(targets, str):
        raise UserError(
            f'`lora` has the target {targets!r}: give "{ALL_LINEAR}", or a list such as ["q_proj", "v_proj"]'
        )
    return own


class HfOptions(Struct, frozen=True):
    model: str = ""
    """A name on the hub or a folder. In the run file it is only a label."""
    context: Annotated[int, Meta(ge=2, le=32768)] = 128
    batch: Annotated[int, Meta(ge=1, le=4096)] = 4
    micro_batch: Annotated[int, Meta(ge=1, le=4096)] | None = None
    """Windows in each pass. It is part of an exact gradient, so founding fixes it for every machine."""
    freeze: tuple[str, ...] = ()
    """Shell patterns for the names of parameters that are not trained."""
    field: str | Annotated[tuple[str, ...], Meta(min_length=1)] = "text"
    """Only the founder reads it. If the run file leaves it out, each file's own fields decide."""
    config: dict[str, Any] | str | None = None
    """In place of `model`, an architecture for random weights: its settings, or a name, folder or file."""
    tokenizer: str = ""
    """A name or a folder. By default, that of the model or the configuration."""
    lora: Lora | None = None
    validation_batches: Annotated[int, Meta(ge=1)] = HELD_OUT_BATCHES
    products: Literal["quick", "fine"] | None = None
    """Of exact arithmetic. Founding makes them quick for random weights, and otherwise they are fine."""
    weight_scale: Annotated[int, Meta(ge=1, le=1000)] | None = None
    """How many times larger than usual the pretrained weights are. Founding measures it."""
    revision: str | UnsetType = UNSET
    """The branch, tag or commit of a `model` on the hub. For an adapter, founding records the commit."""


PLACES = "model", "config", "tokenizer"
"""The options that may name a folder or a file."""
