"""The founder's data files as a folder on every peer, for code that reads files by name.

They travel as one tar stream, cut into plain shards.
"""

import shutil
import tarfile
import tempfile
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path, PurePosixPath
from typing import IO

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import DiskError, UserError
from swarmgrad.tasks.base import DamagedData
from swarmgrad.tasks.custom.files import PIECE_BYTES, Files
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces
from swarmgrad.tasks.sources import Source
from swarmgrad.tasks.unpacking import Joined

BLOCK_BYTES = 4096
ONLY_ADD = "a script may only add files there, so write under another name, or else check the disk"
ONLY_READ = (
    "check the disk, and that the task does not write there. Even reading a SQLite file in WAL mode does, "
    "so open that as a URI with ?immutable=1"
)


def pack(source: Source) -> Iterator[bytes]:
    """Each file or folder that the founder named goes under its own name."""
    return even_pieces(_archive(source), MAX_SHARD_BYTES)


def room_unpacked(source: Source) -> int:
    return sum(-(-path.stat().st_size // BLOCK_BYTES) * BLOCK_BYTES for path in source.files)


def unseen_folders(source: Source, earlier: Iterable[bytes]) -> set[Path]:
    """The folders that the `earlier` shards do not hold, as far as those can still be read."""
    seen: set[Path] = set()
    with suppress(OSError, tarfile.TarError), tarfile.open(fileobj=Joined(earlier), mode="r|") as archive:
        for entry in archive:
            seen.update([Path(entry.name), *Path(entry.name).parents])
    filled = {path.parent for path in source.files if path not in source.named}
    return {path for path in (*filled, *source.empty_folders) if _name_in(source, path) not in seen}


def _name_in(source: Source, path: Path) -> Path:
    root = max(filter(path.is_relative_to, source.named), key=lambda named: -len(named.parts))
    return Path(root.absolute().name if root.name != ".." else "", path.relative_to(root))


def _archive(source: Source) -> Iterator[bytes]:
    names: set[Path] = set()
    for path in source.files + source.empty_folders:
        name = _name_in(source, path)
        entry = tarfile.TarInfo(name.as_posix())
        if path.is_dir():
            entry.type = tarfile.DIRTYPE
            yield entry.tobuf()
            continue
        if name in names:
            raise UserError(f"two data files would both be {str(name)!r}: name the folder that holds both")
        names.add(name)
        entry.size = path.stat().st_size
        yield entry.tobuf()
        with path.open("rb") as file:
            yield from iter(lambda: file.read(MAX_SHARD_BYTES), b"")
        yield bytes(-entry.size % tarfile.BLOCKSIZE)
        source.advance(entry.size)
    yield bytes(2 * tarfile.BLOCKSIZE)


class Folder:
    def __init__(self, shards: Iterable[bytes], place: Path | None) -> None:
        """Whatever is at `place` is replaced. Without one, the folder is temporary."""
        self.path = place.absolute() if place else Path(tempfile.mkdtemp(prefix="swarmgrad-"))
        if not place:
            weakref.finalize(self, shutil.rmtree, self.path, ignore_errors=True)
        shutil.rmtree(self.path, ignore_errors=True)
        self._founders: dict[Path, list[bytes]] = {}
        """The digests of each file's pieces."""
        with tarfile.open(fileobj=Joined(shards), mode="r|") as archive:
            for entry in archive:
                name, file = PurePosixPath(entry.name), entry.isfile() and archive.extractfile(entry)
                if not (file or entry.isdir()) or name.is_absolute() or ".." in name.parts:
                    raise UserError(f"the run's data would write to {entry.name!r}: do not trust it")
                try:
                    (self.path / (name.parent if file else name)).mkdir(parents=True, exist_ok=True)
                    if file:
                        self._write(self.path / name, file)
                except OSError as error:
                    raise DiskError(*error.args) from error

    def _write(self, path: Path, source: IO[bytes]) -> None:
        digests = self._founders[path] = []
        with path.open("wb") as file:
            while piece := source.read(PIECE_BYTES):
                file.write(piece)
                digests.append(digest(piece))

    @contextmanager
    def building(self) -> Iterator[None]:
        """A script may add files while it is built, such as a cache. After that nothing may change."""
        try:
            yield
        finally:
            self._files = Files(self.path)
            for path, digests in self._founders.items():
                if self._files.digests.get(path) != digests:
                    raise self._damaged(path, ONLY_ADD)
            self._founders.clear()

    @contextmanager
    def reading(self) -> Iterator[None]:
        """Damage takes the place of any result or error. A mapped file cut short would end the process."""
        self.check()
        try:
            yield
        finally:
            self.check()

    def check(self, *, thorough: bool = False) -> None:
        if path := self._files.harmed(thorough=thorough):
            raise self._damaged(path, *[ONLY_READ] * path.is_dir())

    def _damaged(self, path: Path, *remedy: str) -> DamagedData:
        return DamagedData(f"{str(path.relative_to(self.path))!r} in the script's data folder", *remedy)

    def holds(self, path: Path) -> bool:
        return path in self._files.digests
