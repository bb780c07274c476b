"""The `text` task: a small byte-level transformer, trained from scratch."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.corpus import cut_corpus
from swarmgrad.tasks.documents import Passage, read_passages
from swarmgrad.tasks.extras import require
from swarmgrad.tasks.factory import BuiltIn, Setup, read_options
from swarmgrad.tasks.local_steps import LocalSteps

HEAD_WIDTH = 16
INNER_RATE, INNER_EPSILON = 0.004, 1e-4


class TextOptions(Struct, frozen=True):
    width: Annotated[int, Meta(ge=HEAD_WIDTH, le=8192, multiple_of=HEAD_WIDTH)] = 96
    layers: Annotated[int, Meta(ge=1, le=128)] = 3
    context: Annotated[int, Meta(ge=2, le=8192)] = 64
    batch: Annotated[int, Meta(ge=1, le=4096)] = 16
    activation: Literal["gelu", "relu"] = "gelu"
    dropout: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    field: str = "text"
    local_steps: Annotated[int, Meta(ge=1, le=256)] = 4


def _python_reference() -> Iterator[Passage]:
    """The prose behind Python's `help()`: copyright Python Software Foundation, under the PSF License."""
    from pydoc_data.topics import topics

    # Several topics repeat others' paragraphs, which would put training text in the held-out share.
    paragraphs = dict.fromkeys(
        " ".join(paragraph.split()) for topic in topics.values() for paragraph in topic.split("\n\n")
    )
    prose = (text for text in paragraphs if text[:1].isupper() and text.endswith((".", ":")))
    return (Passage(text, ends_document=True) for text in prose)


def _prepare(given: dict[str, Any], files: Sequence[Path]) -> tuple[Struct, Iterable[bytes]]:
    options = read_options(given, TextOptions)
    require("torch")
    passages = read_passages(files, options.field) if files else _python_reference()
    stream = (f"{text}\n\n".encode() if ends else text.encode() for text, ends in passages)
    return options, cut_corpus(stream, "u1", options.context + 1)


def _load(setup: Setup) -> Task:
    options = read_options(setup.options, TextOptions)
    require("torch")
    from swarmgrad.tasks.text_model import TextTask

    return LocalSteps(TextTask(setup, options), options.local_steps, INNER_RATE, INNER_EPSILON)


def _optimizer(options: dict[str, Any], steps: int) -> OptimizerSpec:
    warmup = min(steps // 10, 200)
    return OptimizerSpec("sgd", 2.0, momentum=0.7, weight_decay=0.0, warmup_steps=warmup, decay_steps=steps)


TEXT = BuiltIn(_prepare, _load, _optimizer)
