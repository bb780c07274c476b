"""The founder's data files as a folder on every peer, for code that reads files by name.

They travel as one tar stream, cut into plain shards.
"""

import io
import shutil
import tarfile
import tempfile
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path, PurePosixPath

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import DiskError, UserError
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces
from swarmgrad.tasks.sources import Source

BLOCK_BYTES = 4096


def pack(source: Source) -> Iterator[bytes]:
    """Each file or folder that the founder named goes under its own name."""
    return even_pieces(_archive(source), MAX_SHARD_BYTES)


def room_unpacked(source: Source) -> int:
    return sum(-(-path.stat().st_size // BLOCK_BYTES) * BLOCK_BYTES for path in source.files)


def _archive(source: Source) -> Iterator[bytes]:
    names: set[Path] = set()
    for path in source.files:
        root = max(filter(path.is_relative_to, source.named), key=lambda named: -len(named.parts))
        name = Path(root.absolute().name if root.name != ".." else "", path.relative_to(root))
        if name in names:
            raise UserError(f"two data files would both be {str(name)!r}: name the folder that holds both")
        names.add(name)
        entry = tarfile.TarInfo(name.as_posix())
        entry.size = path.stat().st_size
        yield entry.tobuf()
        with path.open("rb") as file:
            yield from iter(lambda: file.read(MAX_SHARD_BYTES), b"")
        yield bytes(-entry.size % tarfile.BLOCKSIZE)
        source.advance(entry.size)
    yield bytes(2 * tarfile.BLOCKSIZE)


class _Joined(io.RawIOBase):
    def __init__(self, pieces: Iterable[bytes]) -> None:
        self._pieces, self._current = iter(pieces), io.BytesIO()

    def read(self, size: int = -1) -> bytes:
        if not (data := self._current.read(size)):
            self._current = io.BytesIO(next(self._pieces, b""))
        return data or self._current.read(size)


class Folder:
    def __init__(self, shards: Callable[[], Iterable[bytes]], place: Path | None) -> None:
        """Whatever is at `place` is replaced. Without one, the folder is temporary."""
        self._shards, self._digests = shards, dict[Path, bytes]()
        self.path = place.absolute() if place else Path(tempfile.mkdtemp(prefix="swarmgrad-"))
        if not place:
            weakref.finalize(self, shutil.rmtree, self.path, ignore_errors=True)
        shutil.rmtree(self.path, ignore_errors=True)
        self._unpack()

    def holds(self, path: Path) -> bool:
        """Whether this is one of the run's files. If so, it is now as the founder had it."""
        if path in self._digests and not self._is_sound(path):
            self._unpack()
        return path in self._digests

    def _is_sound(self, path: Path) -> bool:
        try:
            return digest(path.read_bytes()) == self._digests.get(path)
        except OSError:
            return False

    def _unpack(self) -> None:
        with tarfile.open(fileobj=_Joined(self._shards()), mode="r|") as archive:
            for entry in archive:
                name, file = PurePosixPath(entry.name), entry.isfile() and archive.extractfile(entry)
                if not file or name.is_absolute() or ".." in name.parts:
                    raise UserError(f"the run's data would write to {entry.name!r}: do not trust it")
                if not self._is_sound(path := self.path / name):
                    self._write(path, file.read())

    def _write(self, path: Path, content: bytes) -> None:
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
        except OSError as error:
            raise DiskError(*error.args) from error
        self._digests[path] = digest(content)
