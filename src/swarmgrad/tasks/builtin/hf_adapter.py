"""A trained LoRA adapter, written by itself or merged into the weights of its base."""

import copy
import tempfile
import warnings
from pathlib import Path
from typing import Any

from safetensors.torch import save_file
from torch import nn
from transformers import PreTrainedModel


def save_adapter(model: Any, folder: Path, revision: str | None = None) -> None:
    """Write what peft would, but without asking the hub about the base, whose name the organizer chose."""
    from peft import get_peft_model_state_dict

    folder.mkdir(exist_ok=True)
    weights = get_peft_model_state_dict(model, save_embedding_layers=False)
    named = {f"base_model.model.{name}": tensor.contiguous() for name, tensor in weights.items()}
    save_file(named, folder / "adapter_model.safetensors", {"format": "pt"})
    config = copy.copy(model.peft_config["default"])
    config.revision = revision
    for setting in "target_modules", "target_parameters", "exclude_modules":
        if isinstance(names := getattr(config, setting), set):
            setattr(config, setting, sorted(names))
    config.save_pretrained(folder)


def adapts_head(model: Any) -> bool:
    """Whether the adapter changes the layer that gives each token its score."""
    return hasattr(model.get_output_embeddings(), "base_layer")


def merge_into(base: PreTrainedModel, adapted: Any) -> PreTrainedModel:
    """Add the adapter of `adapted` to the weights of `base`, which is changed in place and returned."""
    from peft import PeftModel

    if adapts_head(adapted) or hasattr(adapted.get_input_embeddings(), "base_layer"):
        _untie(base)
    with tempfile.TemporaryDirectory() as folder, warnings.catch_warnings(action="ignore"):
        save_adapter(adapted, Path(folder))
        merged: PreTrainedModel = PeftModel.from_pretrained(
            base, folder, torch_device="cpu"
        ).merge_and_unload()
    return merged


def _untie(model: Any) -> None:
    """The head and the embedding may share one matrix, but an adapter changes each of them separately."""
    head = model.get_output_embeddings()
    head.weight = nn.Parameter(head.weight.detach().clone())
    for config in model.config, model.config.get_text_config():
        config.tie_word_embeddings = False
