"""The `text` task: a small byte-level transformer, trained from scratch."""

from collections.abc import Iterable, Iterator
from typing import Any

from msgspec import Struct, structs

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.builtin.text_options import TextOptions
from swarmgrad.tasks.data.corpus import cut_corpus
from swarmgrad.tasks.data.documents import Passage, check_tokens, read_passages
from swarmgrad.tasks.data.example import with_example
from swarmgrad.tasks.data.labels import Labelled
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.extras import require
from swarmgrad.tasks.factory import BuiltIn, Setup, micro_batch, read_options
from swarmgrad.tasks.sources import Source


def _python_reference() -> Iterator[Passage]:
    """The prose behind Python's `help()`: copyright Python Software Foundation, under the PSF License."""
    from pydoc_data.topics import topics

    # Several topics repeat others' paragraphs, which would put training text in the held-out share.
    paragraphs = dict.fromkeys(
        " ".join(paragraph.split()) for topic in topics.values() for paragraph in topic.split("\n\n")
    )
    prose = (text for text in paragraphs if text[:1].isupper() and text.endswith((".", ":")))
    return (Passage(text, ends_document=True) for text in prose)


def _encode(passage: Passage) -> bytes:
    if isinstance(passage.content, str):
        return passage.content.encode() + b"\n\n" * passage.ends_document
    if isinstance(passage.content, Chat):
        kind = "a conversation" if passage.content.kind == "conversation" else "a prompt with its answer"
        raise UserError(f"{passage.content.place} is {kind}, which needs a tokenizer: use the hf task")
    if isinstance(tokens := passage.content, Labelled):
        if tokens.has_prompt:
            raise UserError(
                f"{tokens.place} leaves tokens out of the loss: use the hf task, which heeds that"
            )
        tokens = tokens.tokens
    check_tokens(tokens, 256)
    return tokens.astype("u1").tobytes()


def _decode(tokens: list[int]) -> str:
    return bytes(tokens).decode(errors="replace")


def _prepare(given: dict[str, Any], source: Source, seed: int) -> tuple[Struct, Iterable[bytes]]:
    options = read_options(given, TextOptions)
    options = structs.replace(
        options,
        micro_batch=options.micro_batch or micro_batch(options.batch, options.context),
        products=options.products or "quick",
    )
    require("torch")
    field, batches = options.field if "field" in given else None, given.get("validation_batches")
    training = map(_encode, read_passages(source, field) if source.files else _python_reference())
    shown = with_example(training, "u1", _decode, source) if source.files else training
    held_out = map(_encode, read_passages(source.validation, field)) if source.validation else None
    return options, cut_corpus(shown, "u1", options.context + 1, options.batch, source, held_out, batches)


def _load(setup: Setup) -> Task:
    options = read_options(setup.options, TextOptions)
    require("torch")
    from swarmgrad.tasks.builtin.text_model import TextTask

    return TextTask(setup, options)


def _optimizer(options: dict[str, Any], steps: int) -> OptimizerSpec:
    rate = min(1e-2, 1 / read_options(options, TextOptions).width)
    return OptimizerSpec(learning_rate=rate, warmup_steps=min(steps // 10, 200), decay_steps=steps)


def _least_floats(given: dict[str, Any]) -> int:
    options = read_options(given, TextOptions)
    return 12 * options.width**2 * options.layers


TEXT = BuiltIn(_prepare, _load, _optimizer, _least_floats, from_scratch=lambda options: True)
