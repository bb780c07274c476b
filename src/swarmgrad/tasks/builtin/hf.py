"""The `hf` task: trains a Hugging Face causal language model, pretrained or from its configuration.

Only the founder reads the hub or a model folder. The weights, the tokenizer and the tokenized data all
become shards, so volunteers need neither, and cannot disagree about a revision or a tokenizer's version.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any

from msgspec import Struct, structs

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.builtin.hf_options import PLACES, HfOptions, lora_in_own_names
from swarmgrad.tasks.builtin.hf_shards import Manifest
from swarmgrad.tasks.data.corpus import CONVERSATIONS, HELD_OUT_ONE_IN, check_length, cut_corpus
from swarmgrad.tasks.data.documents import read_passages
from swarmgrad.tasks.data.example import with_example
from swarmgrad.tasks.data.labels import Labelled
from swarmgrad.tasks.data.layouts import Field
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.extras import require
from swarmgrad.tasks.factory import BuiltIn, Setup, micro_batch, read_options
from swarmgrad.tasks.shards import decode_shard
from swarmgrad.tasks.sources import Source

TRIAL_CHARACTERS = 1 << 25


def _try_data(data: Source, field: Field, window: int) -> bool:
    """Find bad data in seconds, before a model is downloaded. Return whether it holds conversations."""
    length, chats = 0, False
    for path in data.files:
        enough = length + max(TRIAL_CHARACTERS // len(data.files), HELD_OUT_ONE_IN * window)
        for content, _ in read_passages(Source([path], data.named), field):
            if isinstance(content, Chat):
                length, chats = length + window, True
            elif isinstance(content, Labelled):
                length += max(window, len(content.tokens))
            else:  # No token is shorter than a byte.
                length += len(content.encode()) + 1 if isinstance(content, str) else len(content)
            if length >= enough:
                break
    check_length(length, window, is_padded=chats)
    return chats


def _has_prompts(data: Source, field: Field) -> bool:
    """Whether labels leave any token out of the loss. A file counts up to its first record without labels."""
    for path in data.files:
        for content, _ in read_passages(Source([path], data.named), field):
            if not isinstance(content, Labelled):
                break
            if content.has_prompt:
                return True
    return data.validation is not None and _has_prompts(data.validation, field)


def _with_enough_answers(windows: Iterable[bytes], data: Source, *, may_cut: bool) -> Iterator[bytes]:
    """The same windows. Only a context that the founder chose `may_cut` off most of the answers."""
    count = 0
    for window in windows:
        count += 1
        yield window
    loses_most = 2 * data.lost_answer_tokens > data.answer_tokens
    if (data.lost_answer_tokens and count < HELD_OUT_ONE_IN) or (loses_most and not may_cut):
        raise UserError(f"{data.lost_answers()} Set a larger `context` under [task]")


def _check_places(options: HfOptions) -> None:
    if bool(options.model) == (options.config is not None):
        raise UserError(
            'the hf task needs a model: add one under [task], as model = "distilbert/distilgpt2", '
            "or for random weights a `config` in its place"
        )
    if isinstance(options.config, dict) and not (options.tokenizer and "model_type" in options.config):
        raise UserError('a `config` table needs a model_type, such as "llama", and the task a `tokenizer`')
    if options.lora and (options.config is not None or options.freeze):
        raise UserError("LoRA freezes all of a pretrained `model`: leave out `config` and `freeze`")
    for key in PLACES:
        name = getattr(options, key)
        if (
            isinstance(name, str)
            and name.startswith((".", "/", "~"))
            and not Path(name).expanduser().exists()
        ):
            raise UserError(f"the {key} folder {name!r} does not exist: check the path")


def _earlier_manifest(data: Source) -> Manifest | None:
    if data.earlier_shard:
        with suppress(OSError, UserError):
            return decode_shard(data.earlier_shard.read_bytes(), Manifest)
    return None


def _label(name: str) -> str:
    """The founder's paths are nobody else's business."""
    path = Path(name).expanduser()
    return path.resolve().name if name and path.exists() else name


def _prepare(given: dict[str, Any], data: Source, seed: int) -> tuple[Struct, Iterable[bytes]]:
    if isinstance(lora := given.get("lora"), dict):
        given = given | {"lora": lora_in_own_names(lora)}
    options = read_options(given, HfOptions)
    _check_places(options)
    if not data.files:
        raise UserError("the hf task needs text to train on: give it data files")
    require(*libraries(given))
    window, field = options.context + 1, options.field if "field" in given else None
    chats = _try_data(data, field, window)
    prompts = not chats and _has_prompts(data, field)
    from swarmgrad.tasks.builtin.hf_source import Pretrained

    source = Pretrained(
        options, seed, read_passages(Source(data.files, data.named), field), _earlier_manifest(data)
    )
    data.notes.update(source.notes)

    def tokens(files: Source) -> Iterable[bytes]:
        passages = read_passages(files, field)
        if prompts:
            return source.labelled(passages, window, files)
        return (source.chats(window) if chats else source).tokenize(passages, files)

    held_out = tokens(data.validation) if data.validation else None
    token_type = CONVERSATIONS if chats or prompts else source.token_type
    training = with_example(source.learnable(tokens(data), token_type), token_type, source.decode, data)
    training = _with_enough_answers(training, data, may_cut="context" in given or data.keeps_old_split)
    batches = given.get("validation_batches")
    corpus = cut_corpus(training, token_type, window, options.batch, data, held_out, batches)
    settled = structs.replace(
        options,
        model=_label(options.model),
        revision=source.revision,
        tokenizer=_label(options.tokenizer),
        config=None if options.model else source.outline,
        micro_batch=options.micro_batch or micro_batch(options.batch, options.context),
        products=options.products or (None if options.model else "quick"),
        weight_scale=options.weight_scale or source.weight_scale,
    )
    return settled, chain(source.shards(), corpus)


def libraries(options: dict[str, Any]) -> list[str]:
    return ["transformers", "torch", *["peft"] * (options.get("lora") is not None)]


def _load(setup: Setup) -> Task:
    options = read_options(setup.options, HfOptions)
    require(*libraries(setup.options))
    from swarmgrad.tasks.builtin.hf_model import HfTask

    return HfTask(setup, options)


def _optimizer(options: dict[str, Any], steps: int) -> OptimizerSpec:
    chosen, warmup = read_options(options, HfOptions), min(steps // 10, 200)
    usual = OptimizerSpec(learning_rate=1e-4, warmup_steps=warmup, decay_steps=steps, decay_vectors=False)
    if isinstance(chosen.config, dict):
        rate = min(3e-3, 0.6 / chosen.config["hidden_size"])
        return structs.replace(usual, learning_rate=rate, weight_decay=0.1, schedule="cosine")
    if chosen.lora:
        return structs.replace(usual, learning_rate=3e-4)
    # At this rate Muon hardly moves large weights, and a higher one harms small ones: journal/fine-tuning.md.
    return structs.replace(usual, muon_gain=float(chosen.weight_scale or 1))


def _from_scratch(options: dict[str, Any]) -> bool:
    return read_options(options, HfOptions).config is not None


def _for_rounds(adamw: OptimizerSpec) -> OptimizerSpec:
    """The embeddings begin small, and gain most (journal/worth.md)."""
    return structs.replace(adamw, learning_rate=5 * adamw.learning_rate, muon_gain=1 / 3, schedule="linear")


HF = BuiltIn(_prepare, _load, _optimizer, from_scratch=_from_scratch, for_rounds=_for_rounds)
