"""The `hf` task: fine-tunes a Hugging Face causal language model.

Only the founder reads the hub or a model folder. The weights, the tokenizer and the tokenized data all
become shards, so volunteers need neither, and cannot disagree about a revision or a tokenizer's version.
"""

from collections.abc import Iterable
from itertools import chain
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.corpus import HELD_OUT_ONE_IN, check_length, cut_corpus
from swarmgrad.tasks.documents import read_passages
from swarmgrad.tasks.extras import require
from swarmgrad.tasks.factory import BuiltIn, Setup, micro_batch, read_options
from swarmgrad.tasks.sources import Source

TRIAL_CHARACTERS = 1 << 25


class HfOptions(Struct, frozen=True):
    model: Annotated[str, Meta(min_length=1)]
    """A name on the hub or a folder. In the run file it is only a label."""
    context: Annotated[int, Meta(ge=2, le=32768)] = 128
    batch: Annotated[int, Meta(ge=1, le=4096)] = 4
    micro_batch: Annotated[int, Meta(ge=1, le=4096)] | None = None
    """Windows in each pass. It is part of an exact gradient, so founding fixes it for every machine."""
    freeze: tuple[str, ...] = ()
    """Shell patterns for the names of parameters that are not trained."""
    field: str = "text"


def _try_data(data: Source, field: str, window: int) -> None:
    """Find bad data in seconds, before a model is downloaded, by reading the start of each file."""
    length = 0
    for path in data.files:
        enough = length + max(TRIAL_CHARACTERS // len(data.files), HELD_OUT_ONE_IN * window)
        for content, _ in read_passages(Source([path], data.named), field):
            # No token is shorter than a byte.
            length += len(content.encode()) + 1 if isinstance(content, str) else len(content)
            if length >= enough:
                break
    check_length(length, window)


def _prepare(given: dict[str, Any], data: Source) -> tuple[Struct, Iterable[bytes]]:
    if "model" not in given:
        raise UserError('the hf task needs a model: add one under [task], as model = "distilbert/distilgpt2"')
    options = read_options(given, HfOptions)
    folder = Path(options.model).expanduser()
    if options.model.startswith((".", "/", "~")) and not folder.is_dir():
        raise UserError(f"the model folder {options.model!r} does not exist: check the path")
    if not data.files:
        raise UserError("the hf task needs text to train on: give it data files")
    require("transformers", "torch")
    window = options.context + 1
    _try_data(data, options.field, window)
    from swarmgrad.tasks.hf_source import Pretrained

    source = Pretrained(options)
    tokens = source.tokenize(read_passages(data, options.field))
    corpus = cut_corpus(tokens, source.token_type, window, options.batch, data)
    label = folder.resolve().name if folder.is_dir() else options.model
    rows = options.micro_batch or micro_batch(options.batch, options.context)
    return structs.replace(options, model=label, micro_batch=rows), chain(source.shards(), corpus)


def _load(setup: Setup) -> Task:
    options = read_options(setup.options, HfOptions)
    require("transformers", "torch")
    from swarmgrad.tasks.hf_model import HfTask

    return HfTask(setup, options)


def _optimizer(options: dict[str, Any], steps: int) -> OptimizerSpec:
    warmup = min(steps // 10, 200)
    return OptimizerSpec(learning_rate=1e-4, warmup_steps=warmup, decay_steps=steps, decay_vectors=False)


HF = BuiltIn(_prepare, _load, _optimizer)
