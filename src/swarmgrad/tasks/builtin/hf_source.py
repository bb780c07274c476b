"""The founder's side of the `hf` task: from a name or folder to shards."""

import copy
import json
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import Any

import msgspec
import torch
from huggingface_hub.errors import StrictDataclassError
from msgspec import UNSET, UnsetType
from torch import Tensor
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, PreTrainedModel
from transformers.pytorch_utils import Conv1D
from transformers.utils import logging
from transformers.utils.hub import cached_file, resolve_revision

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.builtin.hf_adapter import adapts_head, save_adapter
from swarmgrad.tasks.builtin.hf_continuity import RENAMED_SHARE
from swarmgrad.tasks.builtin.hf_files import CONFIG, GENERATION, PROCESSORS, Files, read_files, write_files
from swarmgrad.tasks.builtin.hf_model import (
    adapt,
    as_list,
    build_model,
    differ,
    distinct_tensors,
    forbid_downloaded_code,
    forward,
    freeze,
    keep_weights_still,
    longest_context,
    trial_scores,
)
from swarmgrad.tasks.builtin.hf_options import HfOptions, Lora
from swarmgrad.tasks.builtin.hf_shards import Manifest
from swarmgrad.tasks.builtin.hf_tokens import end_of_turn, indistinct_tokens, refusing_tokens
from swarmgrad.tasks.data.chat import ChatEncoder
from swarmgrad.tasks.data.corpus import TokenType
from swarmgrad.tasks.data.documents import Passage
from swarmgrad.tasks.data.tokenizing import Encoder, Frame, labelled_windows
from swarmgrad.tasks.generators import seeded_generators
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces
from swarmgrad.tasks.sources import Note, Source

USUAL_WEIGHT = 0.025
"""The root mean square of a matrix, in a transformer whose training has kept its weights small."""
_ADVICE = "name a causal language model"
_PROBE = "It's 12345.678, I'LL say:  caf\u00e9 cafe\u0301 \ufb01ne \u4e2d\u6587!\n\n\tf(x_1) \r\n"
"""Text that the usual kinds of tokenizer split or normalize differently."""
_OLDER_KEYS = "rope_theta", "torch_dtype"
"""Settings that transformers still takes, and stores under other names."""


class Pretrained:
    def __init__(
        self,
        options: HfOptions,
        seed: int = 0,
        sample: Iterable[Passage] = (),
        earlier: Manifest | None = None,
    ) -> None:
        """`sample` is the beginning of the data, which shows whether the model will learn to end a turn.

        `earlier` is the manifest of the run that is continued, which stays the same if the model does.
        """
        logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        # What it would warn of is either refused below or harmless.
        logging.set_verbosity_error()  # type: ignore[no-untyped-call]
        forbid_downloaded_code()
        label = options.model or (
            options.config if isinstance(options.config, str) else "the task's `config`"
        )
        self._options, self.revision, wanted = options, _commit_to_record(options), options.revision or None
        with seeded_generators(derive("weights", seed)):
            if options.config is None:
                self._model = _load_weights(options.model, wanted)
            self._tokenizer = _load_tokenizer(
                options.tokenizer or label, None if options.tokenizer else wanted
            )
            if options.config is not None:
                self._model = _with_random_weights(options.config, self._tokenizer, options)
            elif options.tokenizer and _numbers_alike(options.model, self._tokenizer) is False:
                raise UserError(
                    f"{options.tokenizer!r} numbers its tokens otherwise than {label!r} has learned them: "
                    "set the task's `tokenizer` to one of the model's own family, or leave it out"
                )
        own_stops = as_list(self._model.generation_config.eos_token_id)
        is_composite = self._model.config.get_text_config() is not self._model.config
        has_processors = is_composite and not isinstance(options.config, dict)
        # A run that was founded without these files gets none, since its peers may not know them.
        processors = [name for name in PROCESSORS if not earlier or name in earlier.file_bytes]
        self._files = self._save_files(_fetched(label, wanted, processors) if has_processors else {})
        keep_weights_still(self._model)
        try:
            reads_ahead = _reads_ahead(self._model)
        except Exception as error:  # A model's code may fail in any way on settings that it does not expect.
            raise UserError(
                f"transformers cannot run {label!r} with this tokenizer ({_reason(error)}): "
                "check the configuration, and whether it needs a padding token that the tokenizer lacks"
            ) from error
        if reads_ahead:
            raise UserError(f"{label!r} reads ahead, so it would learn to copy its input: {_ADVICE}")
        encoder = getattr(self._tokenizer, "backend_tokenizer", None)
        if encoder is None or len(self._tokenizer) <= len(self._tokenizer.all_special_tokens):
            raise UserError(f"{label!r} has no tokenizer.json: save its tokenizer beside it")
        self._check_tokenizer(lora=bool(options.lora))
        self.notes: list[Note] = []
        """What the founder should hear about changes to the model."""
        self._turn = end_of_turn(self._tokenizer, self._stops, sample)
        if self._turn is not None and self._turn not in self._stops:
            self._stop_at(self._turn)
        taught = self._stops[:1] if self._turn is None else [self._turn]
        self._needs_whole = bool(options.lora and self.revision) and (
            not set(taught) <= set(own_stops)
            or (earlier.needs_whole is True if earlier else not self._is_newest())
        )
        if options.context > (limit := longest_context(self._model) or options.context):
            raise UserError(f"{label!r} reads at most {limit} tokens: lower the task's `context`")
        freeze(self._model, options.freeze)
        self._tensors = distinct_tensors(self._model)
        self._tensor_bytes = {name: tensor.nbytes for name, tensor in self._tensors.items()}
        try:
            self._check_rebuilding()
        except ValueError as error:
            raise UserError(
                f"transformers cannot rebuild {label!r} from its configuration ({_reason(error)}): "
                "choose another model"
            ) from error
        if options.lora:
            self._trains_head = _check_adapter(options.model, wanted, options.lora)
        else:
            head = self._model.get_output_embeddings()
            self._trains_head = head is None or head.weight.requires_grad or options.config is not None
        self.token_type: TokenType = "<u2" if self._vocabulary <= 1 << 16 else "<u4"

    def _is_newest(self) -> bool:
        return not self._options.revision or self.revision == _commit(self._options.model, None)

    @property
    def outline(self) -> dict[str, Any]:
        """What the run's options say of the architecture. The whole configuration travels in its shards."""
        width = self._model.get_input_embeddings().weight.shape[1]
        return {"model_type": self._model.config.model_type, "hidden_size": width}

    @property
    def weight_scale(self) -> int:
        """A whole number, so that founders with different processors measure the same."""
        matrices = (weights.detach() for weights in self._model.parameters() if weights.ndim == 2)
        size = median(float(weights.square().mean().sqrt()) for weights in matrices)
        return round(min(size / USUAL_WEIGHT, 1000)) if size > USUAL_WEIGHT else 1

    @property
    def _vocabulary(self) -> int:
        return len(self._model.get_input_embeddings().weight)

    def chats(self, window: int) -> ChatEncoder:
        return ChatEncoder(self._tokenizer, self._stops, self._vocabulary, window)

    def labelled(self, passages: Iterable[Passage], window: int, source: Source) -> Iterator[bytes]:
        return labelled_windows(passages, window, self._vocabulary, source)

    @property
    def _stops(self) -> list[int]:
        """The tokens that end a text: first the tokenizer's, and then the model's."""
        named = as_list(self._model.generation_config.eos_token_id)
        return list(dict.fromkeys([*as_list(self._tokenizer.eos_token_id), *named]))

    def _stop_at(self, turn: int) -> None:
        """Make the export stop at this token too, or it would write on beyond the end of its turn."""
        stops = [turn, *self._stops]
        self._model.generation_config.eos_token_id = [*self._stops, turn]
        settings = json.loads(self._files[GENERATION]) | {"eos_token_id": stops}
        self._files[GENERATION] = json.dumps(settings, indent=2).encode()
        which = f", {self.decode([turn])!r}, with which the chat template ends a turn"
        self.notes.append(Note("Made the model stop at ", "more token", which, is_new=True))

    def learnable(self, passages: Iterable[bytes], token_type: TokenType) -> Iterable[bytes]:
        """Pass on the encoded passages, unless they teach a token that a frozen head cannot write."""
        if self._trains_head:
            return passages
        options, head = self._options, self._model.get_output_embeddings().weight
        added = {
            token: text for text, token in self._tokenizer.get_added_vocab().items() if token < len(head)
        }
        untrained = set(indistinct_tokens(head, added))
        if options.tokenizer and (own := _own_tokenizer(options.model)):
            untrained |= added.keys() - own.get_vocab().values()
        # The tokens that only separate documents are there whether or not the data's author wants them.
        untrained -= {self._tokenizer.bos_token_id, *self._stops} - {self._turn}
        if not untrained:
            return passages
        advice = "leave that layer out of `freeze`"
        if options.lora:
            targets = json.dumps(_targets_with_head(self._model, options.lora))
            advice = f"set `lora.targets` to {targets}, or start from a model that knows the token"
        return refusing_tokens(
            passages, token_type, {token: added[token] for token in sorted(untrained)}, advice
        )

    def shards(self) -> Iterator[bytes]:
        """The manifest, then the files as one stream, and the tensors as another."""
        file_bytes = {name: len(content) for name, content in self._files.items()}
        halved = tuple(name for name, tensor in self._tensors.items() if _fits_half(tensor))
        yield msgspec.msgpack.encode(
            Manifest(2, file_bytes, self._tensor_bytes, halved, self._needs_whole or UNSET)
        )
        yield from even_pieces(self._files.values(), MAX_SHARD_BYTES)
        stored = (
            x.bfloat16().view(torch.int16) if name in halved else x for name, x in self._tensors.items()
        )
        yield from even_pieces((tensor.numpy().tobytes() for tensor in stored), MAX_SHARD_BYTES)

    def decode(self, tokens: list[int]) -> str:
        return str(self._tokenizer.backend_tokenizer.decode(tokens, skip_special_tokens=False))

    def tokenize(self, passages: Iterable[Passage], source: Source) -> Iterator[bytes]:
        def encode(texts: list[str]) -> list[list[int]]:
            return [encoding.ids for encoding in backend.encode_batch_fast(texts, add_special_tokens=False)]

        # Framing calls the tokenizer, which also switches off any truncation and padding of its backend.
        frame = Frame.of(self._tokenizer, self._stops, self._vocabulary)
        backend = self._tokenizer.backend_tokenizer
        encoder = Encoder(
            encode, lambda token: self.decode([token]), frame, self._vocabulary, self.token_type
        )
        return encoder.tokenize(passages, source)

    def _save_files(self, processors: Files) -> Files:
        with tempfile.TemporaryDirectory() as folder:
            write_files(processors, Path(folder))
            for setting in "local_files_only", "is_local":  # They tell only how the founder got the files.
                self._tokenizer.init_kwargs.pop(setting, None)
            self._tokenizer.save_pretrained(folder)
            self._model.config.architectures = [type(self._model).__name__]
            # `save_pretrained` refuses some settings that published models have and `generate` accepts.
            self._model.config.to_json_file(Path(folder, CONFIG))
            if stops := self._stops:
                self._model.generation_config.eos_token_id = stops if len(stops) > 1 else stops[0]
            self._model.generation_config.to_json_file(Path(folder, GENERATION))
            return read_files(Path(folder))

    def _check_tokenizer(self, *, lora: bool) -> None:
        """transformers may choose a tokenizer's class, and so its rules, by the model's configuration."""
        alone = {name: content for name, content in self._files.items() if name != CONFIG}
        if not all(map(self._tokenizes_alike, [self._files, *[alone] * lora])):
            raise UserError(
                f"beside a {self._model.config.model_type!r} model, transformers would load this tokenizer "
                "with other rules: set `tokenizer` to that of such a model, or choose another architecture"
            )

    def _tokenizes_alike(self, files: Files) -> bool:
        with tempfile.TemporaryDirectory() as folder:
            write_files(files, Path(folder))
            try:
                exported = _load_tokenizer(folder)
            except UserError:
                return False
        size = len(self._tokenizer)
        texts = [_PROBE, self._tokenizer.decode(list(range(0, size, size // 2000 + 1)))]
        return bool(exported(texts).input_ids == self._tokenizer(texts).input_ids)

    def _check_rebuilding(self) -> None:
        """Peers get only the files and the tensors, so those must make the very model that was loaded."""
        rebuilt = build_model(self._files, self._tensor_bytes).train(False)
        for name, tensor in distinct_tensors(rebuilt).items():
            tensor.copy_(self._tensors[name])
        if differ(trial_scores(self._model), trial_scores(rebuilt)):
            raise ValueError("it gives other scores")


def _targets_with_head(model: Any, lora: Lora) -> list[str]:
    linear = (name for name, layer in model.named_modules() if isinstance(layer, torch.nn.Linear | Conv1D))
    head = next(name for name, layer in model.named_modules() if layer is model.get_output_embeddings())
    return list(dict.fromkeys(name.rpartition(".")[2] for name in (*(lora.targets or linear), head)))


def _check_adapter(name: str, revision: str | None, lora: Lora) -> bool:
    """An adapter that has learned something must do the same once transformers has loaded its export.

    Returns whether it adapts the model's head.
    """
    refusal = f"transformers cannot use such an adapter on {name!r}"
    with tempfile.TemporaryDirectory() as folder, seeded_generators(derive("trial adapter")):
        keep_weights_still(model := _load_weights(name, revision))
        adapt(model, lora, name)
        for weight in model.parameters():
            if weight.requires_grad:
                weight.detach().normal_(std=USUAL_WEIGHT)
        try:
            trained = trial_scores(model.eval())
            save_adapter(model, Path(folder))
            del model
            (model := _load_weights(name, revision)).load_adapter(folder)
            loaded = trial_scores(model.eval())
        except Exception as error:  # A model's code may fail in any way on a layer that peft has replaced.
            raise UserError(f"{refusal} ({_reason(error)}): name other `lora.targets`") from error
    if differ(trained, loaded):
        raise UserError(f"{refusal}, as its export gives other scores: name other `lora.targets`")
    return adapts_head(model)


@contextmanager
def _loading(name: str, advice: str) -> Iterator[str]:
    try:
        yield str(Path(name).expanduser()) if name.startswith("~") else name
    except UserError:
        raise
    except Exception as error:  # The hub client, safetensors and transformers share no base class.
        raise UserError(
            f"cannot load {name!r} ({_reason(error)}): check the spelling, and {advice}"
        ) from error


def _commit_to_record(options: HfOptions) -> str | UnsetType:
    """The commit that the hub has for the model now. An adapter fits no other."""
    if not options.model or Path(options.model).expanduser().exists():
        if options.revision:
            raise UserError("only a `model` on the hub has a `revision`: remove it")
        return UNSET
    if not (options.lora or options.revision):
        return UNSET
    return _commit(options.model, options.revision or None)


def _commit(name: str, revision: str | None) -> str | UnsetType:
    found = resolve_revision(name, revision)  # If the hub does not know the model, loading it says why.
    return getattr(found, "resolved", found) or UNSET


def _fetched(name: str, revision: str | None, wanted: Iterable[str]) -> Files:
    """Those of the `wanted` files that the model's folder or repository has."""
    if Path(name).expanduser().is_file():
        return {}
    with _loading(name, "try again") as place:
        paths = {
            file: cached_file(
                place,
                file,
                revision=revision,
                _raise_exceptions_for_missing_entries=False,
                _raise_exceptions_for_connection_errors=False,
            )
            for file in wanted
        }
        return {file: Path(path).read_bytes() for file, path in paths.items() if path}


def _load_weights(name: str, revision: str | None) -> Any:
    with _loading(name, f"{_ADVICE} that has safetensors weights and no code of its own") as place:
        loaded: Any = AutoModelForCausalLM.from_pretrained(
            place,
            revision=revision or "main",
            dtype=torch.float32,
            attn_implementation="eager",
            use_safetensors=True,
            trust_remote_code=False,
            output_loading_info=True,
        )
    model, loading = loaded
    if getattr(model, "peft_config", None):
        raise UserError(
            f"{name!r} is an adapter: name a whole model, such as `swarmgrad export --merge` writes. "
            "To merge another program's adapter, use peft's `merge_and_unload`"
        )
    if missing := loading["missing_keys"]:  # transformers has filled these with random numbers.
        raise UserError(f"{name!r} has no weights for {min(missing)!r}: {_ADVICE}")
    return model


def _load_tokenizer(name: str, revision: str | None = None) -> Any:
    with _loading(name, "set the task's `tokenizer` to a model or folder that has one") as place:
        return AutoTokenizer.from_pretrained(place, revision=revision, trust_remote_code=False)


def _own_tokenizer(name: str) -> Any:
    """The tokenizer that comes with a model or a configuration, or None if it has none."""
    try:
        own = _load_tokenizer(name)
    except UserError:
        return None
    return own if own.get_vocab().keys() - own.get_added_vocab().keys() else None


def _numbers_alike(name: str, tokenizer: Any) -> bool | None:
    """Whether the ordinary tokens of a model's own tokenizer keep their numbers. None if it has none."""
    if not (own := _own_tokenizer(name)):
        return None
    ordinary = own.get_vocab().items() - own.get_added_vocab().items()
    return len(ordinary - tokenizer.get_vocab().items()) <= RENAMED_SHARE * len(ordinary)


def _with_random_weights(given: dict[str, Any] | str, tokenizer: Any, options: HfOptions) -> Any:
    with _loading(given if isinstance(given, str) else "config", f"{_ADVICE}'s configuration") as place:
        if isinstance(given, str):
            config = AutoConfig.from_pretrained(place, trust_remote_code=False)
            text = config.get_text_config()
            text.vocab_size = max(text.vocab_size, len(tokenizer))
            if options.tokenizer and not _numbers_alike(given, tokenizer):
                _renumber(config, tokenizer)
        else:
            config = _config_from_table(given, tokenizer, options.context)
        model = AutoModelForCausalLM.from_config(  # type: ignore[no-untyped-call]
            config, dtype=torch.float32, attn_implementation="eager", trust_remote_code=False
        )
    for weight in model.parameters():
        if weight.ndim > 1:  # They are as random as before, and half the download.
            weight.data.copy_(weight.data.bfloat16())
    return model.eval()


def _renumber(config: Any, tokenizer: Any) -> None:
    """The numbers of one tokenizer's special tokens are those of ordinary ones in another."""
    ends, text = _ends_of(tokenizer), config.get_text_config()
    # The embedding of the padding token gets no gradient.
    padding = None if tokenizer.pad_token_id in ends.values() else tokenizer.pad_token_id
    for part in config, text:
        part.update(_acceptable(part, ends | {"pad_token_id": padding}, text.vocab_size))
    text.vocab_size = max(text.vocab_size, (text.pad_token_id or 0) + 1)


def _acceptable(config: Any, numbers: dict[str, Any], vocabulary: int) -> dict[str, Any]:
    """Some architectures demand a start or padding token that the tokenizer lacks.

    The end token then stands for the start token, and a spare row after the vocabulary for the padding token.
    """
    numbers = dict(numbers)
    for key, stand_in in ("bos_token_id", numbers["eos_token_id"]), ("pad_token_id", vocabulary):
        try:
            copy.copy(config).update({key: numbers[key]})
        except StrictDataclassError:
            numbers[key] = stand_in
    return numbers


def _ends_of(tokenizer: Any) -> dict[str, Any]:
    return {key: getattr(tokenizer, key) for key in ("bos_token_id", "eos_token_id")}


def _fits_half(tensor: Tensor) -> bool:
    return tensor.dtype == torch.float32 and torch.equal(tensor.bfloat16().float(), tensor)


def _config_from_table(table: dict[str, Any], tokenizer: Any, context: int) -> Any:
    """transformers would keep a misspelt key, and build the model with that setting's default."""
    usual = AutoConfig.for_model(table["model_type"])
    if unknown := [key for key in table if not hasattr(usual, key) and key not in _OLDER_KEYS]:
        raise UserError(f"a {table['model_type']!r} model has no setting {unknown[0]!r}: check the `config`")
    fitted = _acceptable(usual, _ends_of(tokenizer) | {"pad_token_id": None}, len(tokenizer))
    rows = len(tokenizer) + (fitted["pad_token_id"] is not None)
    fitted |= {"vocab_size": rows, "max_position_embeddings": context}
    named = {usual.attribute_map.get(key, key): value for key, value in (fitted | table).items()}
    return AutoConfig.for_model(**named)


@torch.no_grad()
def _reads_ahead(model: PreTrainedModel) -> bool:
    """transformers loads encoders such as BERT as causal models, and leaves their attention two-way."""
    rows = torch.tensor([[3, 4, 5, 6, 7, 8, 9, 10], [3, 4, 5, 6, 10, 9, 8, 7]])[
        :, : longest_context(model) or None
    ]
    return differ(*trial_scores(model)[:, 0]) or differ(*forward(model, rows).logits[:, :4])


def _reason(error: Exception) -> str:
    return str(error).strip().partition("\n")[0][:200]
