"""The whole model state as verified pieces, so that it can be fetched from many peers at once."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.store import Store
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.blocks import Digest, Record, encode, parse
from swarmgrad.protocol.jobs import CHUNK_BYTES
from swarmgrad.protocol.run import Run
from swarmgrad.tasks.base import Vector

FORMAT = 1


class Manifest(Record, frozen=True):
    format: int
    step: int
    pieces: tuple[Digest, ...]


_MANIFEST = msgspec.msgpack.Decoder(Manifest)


def _pieces(arrays: Sequence[Vector]) -> Iterator[memoryview]:
    for array in arrays:
        data = array.view(np.uint8).data
        yield from (data[start : start + CHUNK_BYTES] for start in range(0, len(data), CHUNK_BYTES))


def cut(step: int, arrays: Sequence[Vector]) -> list[Blob]:
    """The manifest and then the pieces, which are views of `arrays`. Step 0 has only parameters."""
    pieces = [Blob.of(piece) for piece in _pieces(arrays)]
    return [Blob.of(encode(Manifest(FORMAT, step, tuple(piece.digest for piece in pieces)))), *pieces]


def load(store: Store, run: Run, manifest_digest: bytes) -> Model | list[bytes]:
    """The model, or the digests of what the store lacks for it."""
    blob = store.read(manifest_digest)
    if blob is None:
        return [manifest_digest]
    manifest = parse(_MANIFEST, bytes(blob.data))
    if missing := [digest for digest in dict.fromkeys(manifest.pieces) if not store.has(digest)]:
        return missing
    parameters = np.empty(run.calibration.floats, np.float32)
    model = Model(run.optimizer, run.calibration.trainable, parameters, manifest.step)
    arrays = model.arrays if manifest.step else [model.parameters]
    for digest, place in zip(manifest.pieces, _pieces(arrays), strict=True):
        if piece := store.read(digest):
            place[:] = piece.data
        else:
            missing.append(digest)
    return missing or model
