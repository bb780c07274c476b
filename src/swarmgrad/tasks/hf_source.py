"""The founder's side of the `hf` task: from a name or folder to shards."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
from huggingface_hub.errors import StrictDataclassError
from transformers import AutoModelForCausalLM, AutoTokenizer, PreTrainedModel
from transformers.utils import logging

from swarmgrad.errors import UserError
from swarmgrad.tasks.corpus import TokenType
from swarmgrad.tasks.documents import Passage
from swarmgrad.tasks.hf import HfOptions
from swarmgrad.tasks.hf_model import SPECIAL_TOKENS, Manifest, distinct_tensors, freeze, longest_context
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces

PASSAGES_AT_ONCE = 64
ROUNDING_ERROR = 1e-4
_ADVICE = "name a causal language model"


class Pretrained:
    def __init__(self, options: HfOptions) -> None:
        logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        # What it would warn of is either refused below or harmless.
        logging.set_verbosity_error()  # type: ignore[no-untyped-call]
        name = str(Path(options.model).expanduser()) if options.model.startswith("~") else options.model
        try:
            loaded: Any = AutoModelForCausalLM.from_pretrained(
                name,
                dtype=torch.float32,
                use_safetensors=True,
                trust_remote_code=False,
                output_loading_info=True,
            )
            self._tokenizer = AutoTokenizer.from_pretrained(name, trust_remote_code=False)
        except Exception as error:  # The hub client, safetensors and transformers share no base class.
            reason = str(error).strip().partition("\n")[0][:200]
            raise UserError(
                f"cannot load {options.model!r} ({reason}): check the spelling, and {_ADVICE} that has "
                "safetensors weights, a tokenizer and no code of its own"
            ) from error
        self._model, loading = loaded
        if missing := loading["missing_keys"]:  # transformers has filled these with random numbers.
            raise UserError(f"{options.model!r} has no weights for {min(missing)!r}: {_ADVICE}")
        if _reads_ahead(self._model):
            raise UserError(f"{options.model!r} reads ahead, so it would learn to copy its input: {_ADVICE}")
        encoder = getattr(self._tokenizer, "backend_tokenizer", None)
        if encoder is None or len(self._tokenizer) <= len(self._tokenizer.all_special_tokens):
            raise UserError(f"{options.model!r} has no tokenizer.json: save its tokenizer beside it")
        encoder.no_truncation()
        encoder.no_padding()
        if options.context > (limit := longest_context(self._model) or options.context):
            raise UserError(f"{options.model!r} reads at most {limit} tokens: lower the task's `context`")
        freeze(self._model, options.freeze)
        self.token_type: TokenType = "<u2" if len(self._tokenizer) <= 1 << 16 else "<u4"

    def shards(self) -> Iterator[bytes]:
        """The manifest, then the tokenizer and the tensors as one stream."""
        tokenizer = self._tokenizer.backend_tokenizer.to_str().encode()
        tensors = distinct_tensors(self._model)
        special = self._tokenizer.special_tokens_map
        template = self._tokenizer.chat_template
        # A chat model often lists the token that ends its turn only in generation_config.json.
        if (stops := self._model.generation_config.eos_token_id) is not None:
            with suppress(StrictDataclassError):  # A few configurations take only one.
                self._model.config.eos_token_id = stops
        manifest = Manifest(
            format=1,
            config=msgspec.json.decode(self._model.config.to_json_string()),
            special_tokens={role: str(special[role]) for role in SPECIAL_TOKENS if role in special},
            chat_template=template if isinstance(template, str) else None,
            tokenizer_bytes=len(tokenizer),
            tensor_bytes={name: tensor.nbytes for name, tensor in tensors.items()},
        )
        yield msgspec.msgpack.encode(manifest)
        yield from even_pieces([tokenizer], MAX_SHARD_BYTES)
        yield from even_pieces((tensor.numpy().tobytes() for tensor in tensors.values()), MAX_SHARD_BYTES)

    def tokenize(self, passages: Iterable[Passage]) -> Iterator[bytes]:
        end = [] if self._tokenizer.eos_token_id is None else [self._tokenizer.eos_token_id]
        remaining, known = iter(passages), len(self._model.get_input_embeddings().weight)
        while group := list(islice(remaining, PASSAGES_AT_ONCE)):
            texts = [passage.text for passage in group]
            encodings = self._tokenizer.backend_tokenizer.encode_batch(texts, add_special_tokens=False)
            for passage, encoding in zip(group, encodings, strict=True):
                tokens = encoding.ids + end if passage.ends_document else encoding.ids
                if (last := max(tokens, default=0)) >= known:
                    raise UserError(
                        f"the model has no embedding for the token {self._tokenizer.decode(last)!r}: "
                        "save the model's own tokenizer beside it"
                    )
                yield np.array(tokens, self.token_type).tobytes()


def _reads_ahead(model: PreTrainedModel) -> bool:
    """transformers loads encoders such as BERT as causal models, and leaves their attention two-way."""
    tokens = torch.tensor([[3, 4], [3, 5]])
    with torch.no_grad():
        one, other = model(tokens, attention_mask=torch.ones_like(tokens), use_cache=False).logits[:, 0]
    return bool((one - other).norm() > ROUNDING_ERROR * one.norm())
