"""Shards: the small files, named by their digest, in which a task's data travels between peers."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.errors import UserError

MAX_SHARD_BYTES = 4_000_000

Record = TypeVar("Record", bound=msgspec.Struct)


def data_files(paths: Sequence[Path]) -> list[Path]:
    """The named files, with each folder replaced by the visible files under it, in a fixed order."""
    files: list[Path] = []
    for path in paths:
        if not path.exists():
            raise UserError(f"the data {str(path)!r} does not exist: check the path")
        found = _visible_files(path) if path.is_dir() else [path]
        if not found:
            raise UserError(f"the data folder {str(path)!r} has no files: check the path")
        files += found
    return files


def _visible_files(folder: Path) -> list[Path]:
    return sorted(
        path
        for path in folder.rglob("*")
        if path.is_file() and not any(part.startswith(".") for part in path.relative_to(folder).parts)
    )


def whole_files(files: Sequence[Path]) -> Iterator[bytes]:
    """One shard for each file, unchanged."""
    for path in files:
        if not 0 < (size := path.stat().st_size) <= MAX_SHARD_BYTES:
            raise UserError(
                f"{str(path)!r} has {size:,} bytes and a shard holds 1 to {MAX_SHARD_BYTES:,}: "
                "use other files, or give the task factory a sharder"
            )
        yield path.read_bytes()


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
        digests.append(digest(content))
        # The rename keeps an interrupted write from leaving wrong bytes under a digest's name.
        partial = folder / "partial"
        partial.write_bytes(content)
        partial.replace(folder / digests[-1].hex())
    return tuple(digests)
