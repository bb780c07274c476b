"""Shards: the small files in which a task's data travels between peers.

A task reads a plain shard by its place, and its digest names it. The shards of a *dataset* hold batches,
which the ledger deals and peers stream, and are named as parts of one Merkle tree.
"""

import shutil
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path
from typing import TypeVar

import msgspec

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.errors import UserError
from swarmgrad.protocol.types.run import MAX_BATCH_BYTES, Dataset
from swarmgrad.protocol.types.run import MAX_SHARD_BYTES as MAX_SHARD_BYTES
from swarmgrad.tasks.sources import refuse_secrets

DRAFTS = "drafts"
SHARD_LEVEL = 4
"""A shard of the dataset holds 2 to the power of this many batches. Fewer mean less fetched ahead of need."""
MANY_SHARDS = 1 << 16
"""Shards of small batches grow as far as is needed to stay near this number of files."""

Record = TypeVar("Record", bound=msgspec.Struct)


class BatchData(bytes):
    """The data of one batch. A sharder yields these, all of one size, to have them streamed."""


def whole_files(files: Sequence[Path]) -> Iterator[bytes]:
    """One shard for each file, unchanged."""
    for path in files:
        if not 0 < (size := path.stat().st_size) <= MAX_SHARD_BYTES:
            raise UserError(
                f"{str(path)!r} has {size:,} bytes and a shard holds 1 to {MAX_SHARD_BYTES:,}: "
                "use other files, or give the task factory a sharder"
            )
        refuse_secrets(content := path.read_bytes(), repr(str(path)))
        yield content


def even_pieces(stream: Iterable[Buffer], size: int) -> Iterator[bytes]:
    """The same bytes in pieces of `size`, and then whatever is left."""
    pending = bytearray()
    for part in stream:
        pending += part
        while len(pending) >= size:
            yield bytes(pending[:size])
            del pending[:size]
    if pending:
        yield bytes(pending)


def decode_shard(content: bytes, kind: type[Record]) -> Record:
    try:
        return msgspec.msgpack.decode(content, type=kind)
    except msgspec.DecodeError as error:
        raise UserError("this run's data has a format that this swarmgrad cannot read: upgrade it") from error


def write_shards(contents: Iterable[bytes], folder: Path) -> tuple[bytes, ...]:
    """Store each of `contents` under its digest, and return the digests in order."""
    digests = []
    for content in contents:
        if len(content) > MAX_SHARD_BYTES:
            raise UserError(f"a shard has {len(content):,} bytes: make it {MAX_SHARD_BYTES:,} or fewer")
        refuse_secrets(content, "the data")
        digests.append(digest(content))
        # The rename keeps an interrupted write from leaving wrong bytes under a digest's name.
        partial = folder / "partial"
        folder.mkdir(parents=True, exist_ok=True)
        partial.unlink(missing_ok=True)  # It may be another name of a shard.
        partial.write_bytes(content)
        _put(partial, folder / digests[-1].hex())
    return tuple(digests)


def _put(draft: Path, shard: Path) -> None:
    """A draft is not synced yet, so it must not replace a sound shard that an earlier run may need."""
    with suppress(OSError):
        if shard.read_bytes() == draft.read_bytes():
            return draft.unlink()
    draft.replace(shard)
    return None


def write_data(
    contents: Iterable[bytes],
    folder: Path,
    local_steps: int = 1,
    expected_bytes: int = 0,
    earlier: Dataset | None = None,
) -> tuple[tuple[bytes, ...], Dataset | None]:
    """Store what a sharder yields: the digests of the plain shards, and the dataset if it yields batches.

    The batches of an `earlier` dataset give that dataset again, whichever release wrote it.
    """
    writer = _DatasetWriter(folder, local_steps, expected_bytes)
    try:
        return write_shards(writer.sift(contents), folder), writer.finish(earlier)
    finally:
        shutil.rmtree(writer.drafts, ignore_errors=True)


def regrouped(
    dataset: Dataset, folder: Path, local_steps: int, earlier: Dataset | None = None
) -> Dataset | None:
    """The same batches, with so many in each leaf. Their new shards replace the old."""
    paths = [folder / dataset.shard(number).name.hex() for number in range(dataset.shards)]

    def batches() -> Iterator[bytes]:
        for number, path in enumerate(paths):
            content, first = path.read_bytes(), number << dataset.shard_level
            count = min(1 << dataset.shard_level, dataset.batches - first)
            yield from (BatchData(merkle.leaf_of(content, place)) for place in range(count))
            path.unlink()

    return write_data(batches(), folder, local_steps, dataset.batches * dataset.batch_bytes, earlier)[1]


class _DatasetWriter:
    """A shard's name and path depend on all the others, so each is a draft until the last is written."""

    def __init__(self, folder: Path, local_steps: int, expected_bytes: int) -> None:
        self._folder, self._local_steps, self._expected_bytes = folder, local_steps, expected_bytes
        self.drafts = folder / DRAFTS
        self._pending: list[bytes] = []
        self._first: list[bytes] = []
        """The batches of the first round, with which the last is filled."""
        self._shards: list[tuple[bytes, int]] = []
        """The top of each one's tree, and its number of leaves."""
        self._size = self._level = 0

    @property
    def _leaf_bytes(self) -> int:
        """The ledger deals the batches of one contribution together."""
        return self._size * self._local_steps

    def sift(self, contents: Iterable[bytes]) -> Iterator[bytes]:
        """Take the batches, and pass on the rest."""
        for content in contents:
            if not isinstance(content, BatchData):
                yield content
                continue
            if not self._size:
                self._begin(len(content))
            if len(content) != self._size:
                raise UserError(
                    f"batches have {self._size:,} and {len(content):,} bytes: pad them to one size"
                )
            self._pending.append(content)
            if len(self._first) < self._local_steps:
                self._first.append(content)
            if len(self._pending) == self._local_steps << self._level:
                self._write(self._filled(self._first))

    def _begin(self, size: int) -> None:
        self._size = size
        if not 0 < self._leaf_bytes <= MAX_BATCH_BYTES:
            raise UserError(
                f"a peer's data for one step has {self._leaf_bytes:,} bytes and may have 1 to "
                f"{MAX_BATCH_BYTES:,}: change the batch's size{' or local_steps' * (self._local_steps > 1)}"
            )
        wanted = max(SHARD_LEVEL, (self._expected_bytes // self._leaf_bytes // MANY_SHARDS).bit_length())
        self._level = min(wanted, max(MAX_SHARD_BYTES // self._leaf_bytes, 1).bit_length() - 1)
        self.drafts.mkdir(exist_ok=True)

    def _head(self, root: bytes, number: int, leaves: int) -> bytes:
        return merkle.head(merkle.Part(root, self._level, number), self._leaf_bytes, leaves)

    def _filled(self, filling: list[bytes]) -> bytes:
        """The pending batches, and as many of `filling` as complete a round."""
        return b"".join([*self._pending, *islice(cycle(filling), -len(self._pending) % self._local_steps)])

    def _top(self, content: bytes) -> bytes:
        return merkle.Tree.over(content, self._leaf_bytes, self._level).top

    def _write(self, content: bytes) -> None:
        leaves = len(content) // self._leaf_bytes
        refuse_secrets(content, "the data")
        (self.drafts / str(len(self._shards))).write_bytes(self._head(b"", 0, leaves) + content)
        self._shards.append((self._top(content), leaves))
        self._pending.clear()

    def finish(self, earlier: Dataset | None) -> Dataset | None:
        if self._pending:
            # Releases up to 0.5.0 filled the last round from its own shard, which may be a single batch.
            old = self._filled(self._pending)
            root = merkle.Tree([*(top for top, _ in self._shards), self._top(old)]).top[: merkle.ROOT_BYTES]
            self._write(old if earlier and earlier.root == root else self._filled(self._first))
        if not self._shards:
            return None
        tree = merkle.Tree([top for top, _ in self._shards])
        batches = sum(leaves for _, leaves in self._shards)
        dataset = Dataset(tree.top[: merkle.ROOT_BYTES], batches, self._leaf_bytes, self._level)
        for number, (_, leaves) in enumerate(self._shards):
            with (draft := self.drafts / str(number)).open("r+b") as file:
                file.write(self._head(dataset.root, number, leaves))
                file.seek(0, 2)
                file.write(tree.path(number))
            _put(draft, self._folder / dataset.shard(number).name.hex())
        return dataset
