"""Packs an update into one input for each column, under a root that is the same for any number of columns."""

from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob, Buffer, derive
from swarmgrad.numeric import trees
from swarmgrad.numeric.codec import Codec, Floats
from swarmgrad.numeric.threads import blob_of


class PackedUpdate(NamedTuple):
    root: bytes
    inputs: list[Blob]
    paths: list[bytes]
    """For each column, the digests with which its input opens under the root."""


def pack_update(codec: Codec, name: bytes, update: Floats) -> PackedUpdate:
    """`name` is the name of the job, which seeds the rounding. Values that are not finite count as zero."""
    inputs = codec.encode(update, name)
    spans = [codec.shape.span(column) for column in range(codec.columns)]
    top, paths = trees.top_and_paths(codec.leaves(0, inputs), spans)
    return PackedUpdate(_root(name, top), [blob_of(data) for data in inputs], paths)


def input_opens(codec: Codec, name: bytes, root: bytes, column: int, path: bytes, data: Buffer) -> bool:
    """Whether these bytes, and no others, are that column of the update. A stranger may have sent them."""
    if not 0 <= column < codec.columns or len(data) != codec.size("input"):
        return False
    shape = codec.shape
    top = trees.top_of(codec.leaves(column, [data]), shape.span(column).start, shape.pieces, path)
    # The tree does not cover the padding, so it is checked by itself.
    return top is not None and _root(name, top) == root and codec.is_plain(column, data, name)


def _root(name: bytes, top: bytes) -> bytes:
    return derive("update root", name, top)
