"""How the model of an `hf` run lies in its first shards."""

from collections.abc import Callable
from itertools import accumulate
from typing import Literal

from msgspec import UNSET, Struct, UnsetType

from swarmgrad.tasks.builtin.hf_files import Files
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, decode_shard


class Manifest(Struct, frozen=True):
    """The first shard. The files' shards follow, then the tensors', then the corpus's."""

    format: Literal[2]
    file_bytes: dict[str, int]
    tensor_bytes: dict[str, int]
    halved: tuple[str, ...] = ()
    """The tensors whose values all fit bfloat16, and are stored so."""
    needs_whole: bool | UnsetType = UNSET
    """Whether loaders would give an adapter another base than the run's, or one without its stop token."""

    @property
    def first_tensor_shard(self) -> int:
        return 1 + _shard_count(sum(self.file_bytes.values()))

    @property
    def shards(self) -> int:
        """How many the model takes, with this one."""
        return self.first_tensor_shard + _shard_count(sum(map(self.stored_bytes, self.tensor_bytes)))

    def stored_bytes(self, name: str) -> int:
        return self.tensor_bytes[name] // (2 if name in self.halved else 1)


def read_model(shard: Callable[[int], bytes]) -> tuple[Manifest, Files]:
    manifest = decode_shard(shard(0), Manifest)
    stream, sizes = b"".join(map(shard, range(1, manifest.first_tensor_shard))), manifest.file_bytes
    ends = zip(sizes, accumulate(sizes.values()), strict=True)
    return manifest, {name: stream[end - sizes[name] : end] for name, end in ends}


def _shard_count(size: int) -> int:
    return -(-size // MAX_SHARD_BYTES)
