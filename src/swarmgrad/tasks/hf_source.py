"""The founder's side of the `hf` task: from a name or folder to shards."""

import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import torch
from torch import Tensor
from transformers import AutoModelForCausalLM, AutoTokenizer, PreTrainedModel
from transformers.utils import logging

from swarmgrad.errors import UserError
from swarmgrad.tasks.corpus import TokenType
from swarmgrad.tasks.documents import Passage
from swarmgrad.tasks.hf import HfOptions
from swarmgrad.tasks.hf_files import CONFIG, Files, read_files
from swarmgrad.tasks.hf_model import (
    Manifest,
    build_model,
    distinct_tensors,
    forbid_downloaded_code,
    forward,
    freeze,
    keep_weights_still,
    longest_context,
)
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces
from swarmgrad.tasks.tokenizing import Encoder

ROUNDING_ERROR = 1e-4
_ADVICE = "name a causal language model"


class Pretrained:
    def __init__(self, options: HfOptions) -> None:
        logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        # What it would warn of is either refused below or harmless.
        logging.set_verbosity_error()  # type: ignore[no-untyped-call]
        forbid_downloaded_code()
        name = str(Path(options.model).expanduser()) if options.model.startswith("~") else options.model
        try:
            loaded: Any = AutoModelForCausalLM.from_pretrained(
                name,
                dtype=torch.float32,
                attn_implementation="eager",
                use_safetensors=True,
                trust_remote_code=False,
                output_loading_info=True,
            )
            self._tokenizer = AutoTokenizer.from_pretrained(name, trust_remote_code=False)
        except Exception as error:  # The hub client, safetensors and transformers share no base class.
            raise UserError(
                f"cannot load {options.model!r} ({_reason(error)}): check the spelling, and {_ADVICE} "
                "that has safetensors weights, a tokenizer and no code of its own"
            ) from error
        self._model, loading = loaded
        if missing := loading["missing_keys"]:  # transformers has filled these with random numbers.
            raise UserError(f"{options.model!r} has no weights for {min(missing)!r}: {_ADVICE}")
        self._files = self._save_files()
        keep_weights_still(self._model)
        if _reads_ahead(self._model):
            raise UserError(f"{options.model!r} reads ahead, so it would learn to copy its input: {_ADVICE}")
        encoder = getattr(self._tokenizer, "backend_tokenizer", None)
        if encoder is None or len(self._tokenizer) <= len(self._tokenizer.all_special_tokens):
            raise UserError(f"{options.model!r} has no tokenizer.json: save its tokenizer beside it")
        if options.context > (limit := longest_context(self._model) or options.context):
            raise UserError(f"{options.model!r} reads at most {limit} tokens: lower the task's `context`")
        freeze(self._model, options.freeze)
        self._tensors = distinct_tensors(self._model)
        self._tensor_bytes = {name: tensor.nbytes for name, tensor in self._tensors.items()}
        try:
            self._check_rebuilding()
        except ValueError as error:
            raise UserError(
                f"transformers cannot rebuild {options.model!r} from its configuration ({_reason(error)}): "
                "choose another model"
            ) from error
        self.token_type: TokenType = "<u2" if len(self._tokenizer) <= 1 << 16 else "<u4"

    def shards(self) -> Iterator[bytes]:
        """The manifest, then the files as one stream, and the tensors as another."""
        file_bytes = {name: len(content) for name, content in self._files.items()}
        yield msgspec.msgpack.encode(Manifest(2, file_bytes, self._tensor_bytes))
        yield from even_pieces(self._files.values(), MAX_SHARD_BYTES)
        yield from even_pieces(
            (tensor.numpy().tobytes() for tensor in self._tensors.values()), MAX_SHARD_BYTES
        )

    def tokenize(self, passages: Iterable[Passage]) -> Iterator[bytes]:
        def encode(texts: list[str]) -> list[list[int]]:
            return [encoding.ids for encoding in backend.encode_batch_fast(texts, add_special_tokens=False)]

        # Framing calls the tokenizer, which also switches off any truncation and padding of its backend.
        (start, end), backend = self._frame(), self._tokenizer.backend_tokenizer
        known = len(self._model.get_input_embeddings().weight)
        return Encoder(
            encode, lambda token: backend.decode([token], False), start, end, known, self.token_type
        ).tokenize(passages)

    def _frame(self) -> tuple[list[int], list[int]]:
        """The tokens that the tokenizer puts before a document, and those that mark its end."""
        framed = self._tokenizer("a", return_special_tokens_mask=True)
        plain = [place for place, added in enumerate(framed.special_tokens_mask) if not added] or [0]
        stop = [] if self._tokenizer.eos_token_id is None else [self._tokenizer.eos_token_id]
        return framed.input_ids[: plain[0]], framed.input_ids[plain[-1] + 1 :] or stop

    def _save_files(self) -> Files:
        with tempfile.TemporaryDirectory() as folder:
            self._tokenizer.save_pretrained(folder)
            self._model.config.architectures = [type(self._model).__name__]
            # `save_pretrained` refuses some settings that published models have and `generate` accepts.
            self._model.config.to_json_file(Path(folder, CONFIG))
            self._model.generation_config.to_json_file(Path(folder, "generation_config.json"))
            return read_files(Path(folder))

    def _check_rebuilding(self) -> None:
        """Peers get only the files and the tensors, so those must make the very model that was loaded."""
        rebuilt = build_model(self._files, self._tensor_bytes).train(False)
        for name, tensor in distinct_tensors(rebuilt).items():
            tensor.copy_(self._tensors[name])
        if _differ(_scores(self._model), _scores(rebuilt)):
            raise ValueError("it gives other scores")


def _reads_ahead(model: PreTrainedModel) -> bool:
    """transformers loads encoders such as BERT as causal models, and leaves their attention two-way."""
    return _differ(*_scores(model)[:, 0])


@torch.no_grad()
def _scores(model: PreTrainedModel) -> Tensor:
    """On two rows that begin alike."""
    scores: Tensor = forward(model, torch.tensor([[3, 4], [3, 5]])).logits
    return scores


def _differ(one: Tensor, other: Tensor) -> bool:
    return bool((one - other).norm() > ROUNDING_ERROR * one.norm())


def _reason(error: Exception) -> str:
    return str(error).strip().partition("\n")[0][:200]
