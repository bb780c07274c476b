"""How formats 4 to 6 went through a dataset: shard by shard, with the unused batches kept by number."""

import zlib
from collections.abc import Iterable
from math import gcd

import numpy as np

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid

NUMBER = np.dtype(">u4")
MOST_BYTES = 1 << 28


def rest_of_epoch(seed: int, shards: int, turn: int) -> Iterable[int]:
    """The shard that is dealt after so many others, and those that follow it in the same epoch."""
    epoch, first = divmod(turn, shards)
    stride = draws.below(shards, derive("shard stride", seed, epoch))
    while gcd(stride, shards) != 1:
        stride += 1
    start = draws.below(shards, derive("first shard", seed, epoch))
    return ((start + place * stride) % shards for place in range(first, shards))


def numbers_in(hands: Iterable[bytes]) -> list[int]:
    """In ascending order. Each hand holds the numbers of some batches."""
    return sorted(np.frombuffer(b"".join(hands), NUMBER).tolist())


def inherited_hand(packed: bytes) -> bytes:
    """A successor's run file has the unused batches as a zlib stream of the gaps between their numbers."""
    try:
        gaps = np.frombuffer(zlib.decompressobj().decompress(packed, MOST_BYTES), NUMBER)
    except (zlib.error, ValueError) as error:
        raise Invalid(f"the run file's list of unused batches is malformed: {error}") from error
    return gaps.cumsum(dtype=np.uint32).astype(NUMBER).tobytes()
