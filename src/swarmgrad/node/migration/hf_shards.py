"""The first shards of an `hf` run of format 3, which held a tokenizer's parts instead of its files."""

import json
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swarmgrad.node.formats.records import decode
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.builtin.hf_files import CONFIG, TOKENIZER
from swarmgrad.tasks.builtin.hf_shards import Manifest
from swarmgrad.tasks.extras import require
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces, write_shards

OLD_SHARD_BYTES = 4_000_000


class _OldManifest(Struct, frozen=True):
    config: dict[str, Any]
    special_tokens: dict[str, str]
    chat_template: str | None
    tokenizer_bytes: int
    tensor_bytes: dict[str, int]


def converted(task: TaskSpec, folder: Path) -> TaskSpec:
    """Write today's first shards into `folder`. Those of the weights and the text stay as they are."""
    require("transformers", "torch")
    shelf, shards = Shelf(folder), task.shards
    old: _OldManifest = decode(shelf.path(shards[0]).read_bytes(), _OldManifest)
    kept = 1 + -(-old.tokenizer_bytes // OLD_SHARD_BYTES)
    settings: dict[str, Any] = {"tokenizer_class": "PreTrainedTokenizerFast", **old.special_tokens}
    if longest := old.config.get("max_position_embeddings", old.config.get("n_positions")):
        settings["model_max_length"] = longest
    files = {
        CONFIG: json.dumps(old.config).encode(),
        TOKENIZER: b"".join(shelf.path(name).read_bytes() for name in shards[1:kept]),
        "tokenizer_config.json": json.dumps(settings).encode(),
    } | ({"chat_template.jinja": old.chat_template.encode()} if old.chat_template else {})
    manifest = Manifest(2, {name: len(content) for name, content in files.items()}, old.tensor_bytes)
    first = [msgspec.msgpack.encode(manifest), *even_pieces(files.values(), MAX_SHARD_BYTES)]
    model_shards = len(first) + -(-sum(old.tensor_bytes.values()) // OLD_SHARD_BYTES)
    names = *write_shards(first, folder), *shards[kept:]
    return replace(task, shards=names, plain_bytes=model_shards * MAX_SHARD_BYTES)
