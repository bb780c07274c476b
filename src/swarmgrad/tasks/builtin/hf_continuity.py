"""An amendment or a successor cuts the model into shards again, and must give the one that was trained.

Its weights mean something only with their configuration, the numbers of their tokens and any frozen base.
"""

import hashlib
import json
import re
import tempfile
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from tokenizers import Tokenizer
from transformers import AutoConfig

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.tasks.builtin.hf_files import CONFIG, TOKENIZER, Files, without_code, write_files
from swarmgrad.tasks.builtin.hf_shards import Manifest, read_model
from swarmgrad.tasks.shards import decode_shard

RENAMED_SHARE = 0.02
"""A chat model's tokenizer may have put so many of its base's spare tokens to use."""
_HARMLESS = re.compile(
    r"transformers_version|architectures|use_cache|(torch_)?dtype|.*(dropout|pdrop).*|[be]os_token_id"
)
"""Settings that change nothing in what the finished model computes."""
_LENGTH = "max_position_embeddings"
_ADVICE = "put it back, or export the model and found a new run on the export"


def refuse_other_model(old: Sequence[bytes], new: Sequence[bytes], folder: Path, *, pretrained: bool) -> None:
    """`old` and `new` name the plain shards of the run and of its continuation, which are in `folder`."""
    old_shard, new_shard = partial(_shard, folder, old), partial(_shard, folder, new)
    count = decode_shard(new_shard(0), Manifest).shards
    if old[:count] == new[:count]:
        return
    (old_manifest, old_files), (manifest, files) = read_model(old_shard), read_model(new_shard)
    before, after = _settings(old_files), _settings(files)
    for key in sorted(before.keys() | after.keys()):
        if before.get(key) != after.get(key):
            raise UserError(
                f"the model was trained with {key} = {before.get(key)!r:.60}, and its configuration now has "
                f"{after.get(key)!r:.60}: {_ADVICE}"
            )
    if not _numbers_alike(old_files, files):
        raise UserError(
            f"the `tokenizer` numbers its tokens otherwise than the model has learnt them: {_ADVICE}"
        )
    if pretrained and _weights(old_manifest, old_shard) != _weights(manifest, new_shard):
        raise UserError(
            "the `model` has other weights than the run began from: name the same `revision` or folder, "
            "or found a new run"
        )


def _shard(folder: Path, names: Sequence[bytes], number: int) -> bytes:
    path = folder / names[number].hex()
    if not path.exists() or digest(content := path.read_bytes()) != names[number]:
        raise UserError(f"the run's shard {path.name} is missing or damaged: copy it from another peer")
    return content


def _settings(files: Files) -> dict[str, object]:
    """As this version of transformers reads them, since another may have written other defaults."""
    with tempfile.TemporaryDirectory() as folder:
        write_files({CONFIG: files[CONFIG]}, Path(folder))
        config = AutoConfig.from_pretrained(folder, trust_remote_code=False, local_files_only=True)
    found = dict(_flat(without_code(json.loads(config.to_json_string(use_diff=False)))))
    # Scaled rotary positions may depend on the length.
    scaled = any(key.endswith("rope_type") and value != "default" for key, value in found.items())
    return {key: value for key, value in found.items() if scaled or not key.endswith(_LENGTH)}


def _flat(settings: dict[str, Any], path: str = "") -> Iterator[tuple[str, object]]:
    for key, value in settings.items():
        if isinstance(value, dict):
            yield from _flat(value, f"{path}{key}.")
        elif not _HARMLESS.fullmatch(key):
            yield f"{path}{key}", value


def _numbers_alike(old: Files, new: Files) -> bool:
    """Tokens may be added, and spare ones renamed, but none may move."""
    before, after = (Tokenizer.from_buffer(files[TOKENIZER]) for files in (old, new))
    known, now = before.get_vocab(), after.get_vocab()
    ordinary = before.get_vocab(with_added_tokens=False).keys()
    moved = any(now.get(token, number) != number for token, number in known.items())
    return not moved and len(ordinary - now.keys()) <= RENAMED_SHARE * len(ordinary)


def _weights(manifest: Manifest, shard: Callable[[int], bytes]) -> dict[str, bytes]:
    """A digest of each tensor, whether or not it is stored in sixteen bits."""
    shards = map(shard, range(manifest.first_tensor_shard, manifest.shards))
    rest, found = memoryview(b""), {}
    for name in manifest.tensor_bytes:
        total, left = hashlib.sha256(), manifest.stored_bytes(name)
        while left:
            rest = rest or memoryview(next(shards))
            piece, rest = rest[:left], rest[left:]
            left -= len(piece)
            is_half = name in manifest.halved
            total.update((np.frombuffer(piece, "<u2").astype("<u4") << 16).tobytes() if is_half else piece)
        found[name] = total.digest()
    return found
