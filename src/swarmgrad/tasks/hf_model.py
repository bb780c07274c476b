"""Every peer's side of the `hf` task: from shards to a model, without the hub."""

from collections.abc import Iterator, Sequence
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any, Literal

import numpy as np
import torch
from huggingface_hub.errors import StrictDataclassError
from msgspec import Struct
from tokenizers import Tokenizer
from torch import Tensor, nn
from transformers import AutoConfig, AutoModelForCausalLM, PreTrainedModel, PreTrainedTokenizerFast
from transformers.utils import logging

from swarmgrad.errors import UserError
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.corpus import Corpus
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.hf import HfOptions
from swarmgrad.tasks.language_model import LanguageModelTask, printable
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, decode_shard

SAMPLE_TOKENS = 48
SPECIAL_TOKENS = ("bos_token", "eos_token", "unk_token", "pad_token")
CODE_KEYS = (
    "auto_map",
    "custom_pipelines",
    "quantization_config",
    "transformers_weights",
    "trust_remote_code",
)


class Manifest(Struct, frozen=True):
    """The first shard. The tokenizer's shards follow, then the tensors', then the corpus's."""

    format: Literal[1]
    config: dict[str, Any]
    special_tokens: dict[str, str]
    chat_template: str | None
    tokenizer_bytes: int
    tensor_bytes: dict[str, int]


def distinct_tensors(model: nn.Module) -> dict[str, Tensor]:
    """What a checkpoint holds, with each tied tensor once."""
    saved = model.state_dict().keys()
    named = (*model.named_parameters(), *model.named_buffers())
    return {name: tensor.detach() for name, tensor in named if name in saved}


def longest_context(model: PreTrainedModel) -> int | None:
    return getattr(model.config, "max_position_embeddings", None)


def freeze(model: nn.Module, patterns: Sequence[str]) -> None:
    named = dict(model.named_parameters(remove_duplicate=False))
    for pattern in patterns:
        matches = [name for name in named if fnmatchcase(name, pattern)]
        if not matches:
            raise UserError(f"`freeze` has {pattern!r}, which matches no name like {next(iter(named))!r}")
        for name in matches:
            named[name].requires_grad_(False)


def without_code(setting: Any) -> Any:
    """A stranger's configuration without the keys through which transformers can be made to fetch code."""
    if isinstance(setting, list):
        return [without_code(item) for item in setting]
    if not isinstance(setting, dict):
        return setting
    return {
        key: without_code(value)
        for key, value in setting.items()
        if not (key in CODE_KEYS or str(key).startswith("_") or "implementation" in str(key))
    }


class HfTask(LanguageModelTask[PreTrainedModel]):
    def __init__(self, setup: Setup, options: HfOptions) -> None:
        self._setup = setup
        self._options = options
        if not setup.shards:
            raise UserError("the run file lists no shards for its model: get it again")
        self._manifest = decode_shard(setup.shard(0), Manifest)
        self._first_tensor_shard = 1 + _shard_count(self._manifest.tokenizer_bytes)
        # Only an export needs it, but an export is offline and cannot fetch it.
        self._tokenizer_json = b"".join(map(setup.shard, range(1, self._first_tensor_shard)))
        first_data_shard = self._first_tensor_shard + _shard_count(sum(self._manifest.tensor_bytes.values()))
        corpus = Corpus(setup.shards[first_data_shard:], setup.machine.shard, options.context + 1)
        super().__init__(setup, self._pretrained, corpus, options.batch)
        # Rounding can send a token to another expert.
        self.has_kinks = any("expert" in name or "moe" in name for name, _ in self._model.named_modules())

    def logits(self, model: PreTrainedModel, tokens: Tensor) -> Tensor:
        scores: Tensor = model(
            input_ids=tokens, attention_mask=torch.ones_like(tokens), use_cache=False
        ).logits
        return scores

    def sample(self, parameters: Vector) -> str:
        tokens = self.continue_held_out(parameters, SAMPLE_TOKENS)
        return printable(Tokenizer.from_buffer(self._tokenizer_json).decode(tokens))

    def export(self, parameters: Vector, folder: Path) -> None:
        logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        special = {
            role: text for role, text in self._manifest.special_tokens.items() if role in SPECIAL_TOKENS
        }
        tokenizer = PreTrainedTokenizerFast(  # type: ignore[no-untyped-call]
            tokenizer_object=Tokenizer.from_buffer(self._tokenizer_json),
            chat_template=self._manifest.chat_template,
            model_max_length=longest_context(self._model),
            **special,
        )
        try:
            folder.mkdir(parents=True, exist_ok=True)
            with self.model_at(parameters) as model:
                model.save_pretrained(folder)
            tokenizer.save_pretrained(folder)
        except OSError as error:
            raise UserError(f"cannot write the model ({error}): choose another folder") from error

    def _ships(self, name: str) -> bool:
        return name not in self._manifest.tensor_bytes

    def _pretrained(self) -> PreTrainedModel:
        upgrade = "this transformers builds another model than the founder's: install the founder's version"
        try:
            config = AutoConfig.for_model(**without_code(self._manifest.config))
            # Fused attention draws its own dropout masks, which differ between devices.
            model: PreTrainedModel = AutoModelForCausalLM.from_config(  # type: ignore[no-untyped-call]
                config, dtype=torch.float32, attn_implementation="eager", trust_remote_code=False
            )
        except (TypeError, ValueError, StrictDataclassError) as error:
            raise UserError(upgrade) from error
        tensors = distinct_tensors(model)
        if {name: tensor.nbytes for name, tensor in tensors.items()} != self._manifest.tensor_bytes:
            raise UserError(upgrade)
        targets = (tensors[name].view(-1).view(torch.uint8) for name in self._manifest.tensor_bytes)
        self._fill(targets)
        freeze(model, self._options.freeze)
        return model

    def _fill(self, targets: Iterator[Tensor]) -> None:
        """Pour the tensors' shards into `targets`, one shard in memory at a time."""
        shards = map(self._setup.shard, range(self._first_tensor_shard, len(self._setup.shards)))
        source = np.empty(0, np.uint8)
        for target in targets:
            unfilled = target.numpy()
            while len(unfilled):
                if not len(source):
                    source = np.frombuffer(next(shards), np.uint8)
                count = min(len(source), len(unfilled))
                unfilled[:count] = source[:count]
                unfilled, source = unfilled[count:], source[count:]


def _shard_count(size: int) -> int:
    return -(-size // MAX_SHARD_BYTES)
