"""Pack files: many blobs under one fsync.

    magic and format | blobs | (digest, size) of each | count | checksum of the list

A pack carries its own index, so saving one needs no database commit. It gets its final name only
once it is complete, and that name holds its checksum, so writing it again replaces it.

A few deleted packs are kept as spares for later ones to overwrite, which saves the kernel from
freeing and allocating their disk blocks at every step.

A damaged pack is set aside until a good copy is written or its step is pruned. A read that fails shows
nothing about the bytes on the disk, so it changes no file.
"""

import errno
import os
import re
import secrets
import struct
import threading
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import Invalid
from swarmgrad.node.sectors import naming
from swarmgrad.node.storage.files import sync, sync_directory
from swarmgrad.node.storage.uncached import UncachedWriter

_MAGIC = b"SGPACK\x00\x01"
_ENTRY = struct.Struct("<32sQ")
_TRAILER = struct.Struct("<Q32s")
_KIND = re.compile(r"[\w-]+", re.ASCII)
_FINISHED, _UNFINISHED, _DAMAGED = ".pack", ".unfinished", ".damaged"
_NAME = re.compile(rf"({_KIND.pattern})\.(-?\d+)\.[0-9a-f]+\{_FINISHED}", re.ASCII)
_SPARES_PER_KIND = 2
_MAX_SPARE_BYTES = 32 * 2**20


@dataclass(frozen=True, slots=True, eq=False)
class _Pack:
    path: Path
    kind: str
    number: int
    size: int
    extents: dict[bytes, tuple[int, int]]
    """Offset and size by digest, in the order written."""

    def read(self, digest: bytes) -> Blob | None:
        offset, size = self.extents[digest]
        try:
            with self.path.open("rb") as file:
                file.seek(offset)
                blob = Blob.of(file.read(size))
        except FileNotFoundError:
            return None
        return blob if blob.digest == digest else None

    def is_sound(self) -> bool:
        framing = len(_MAGIC) + len(self.extents) * _ENTRY.size + _TRAILER.size
        filled = self.size == framing + sum(size for _, size in self.extents.values())
        return filled and all(map(self.read, self.extents))


@dataclass(slots=True)
class _Spare:
    path: Path
    kind: str
    size: int
    usable: bool = False
    """Its old name is gone for good. Until then, a power cut could bring back a half-overwritten pack."""


class Packs:
    """The packs in one directory, with their indexes in memory. No I/O happens under `_lock`."""

    def __init__(self, directory: Path, readonly: bool) -> None:
        self._directory = directory
        self._lock, self._naming = threading.Lock(), threading.Lock()
        self._packs: dict[Path, _Pack] = {}
        self._holders: dict[bytes, list[_Pack]] = {}
        self._spares: list[_Spare] = []
        self._damaged: dict[Path, int] = {}
        """The sizes of those that are set aside, by their former paths."""
        for path in sorted(directory.glob("*")):
            with suppress(FileNotFoundError), _outlasting_read_errors():
                if path.suffix == _DAMAGED:
                    self._damaged[path.with_suffix(_FINISHED)] = path.stat().st_size
                elif path.suffix == _UNFINISHED and not readonly:
                    path.unlink()
                elif path.suffix == _FINISHED:
                    try:
                        self._add(_load(path))
                    except (Invalid, struct.error):
                        if not readonly:
                            self._set_aside(path)
        if not readonly:
            # The last process may have died between naming a pack and syncing the name.
            sync_directory(directory)

    def write(self, kind: str, number: int, blobs: Iterable[Blob]) -> None:
        if not _KIND.fullmatch(kind):
            raise ValueError(f"{kind!r} cannot be part of a file name")
        unfinished = self._take_spare(kind) or self._unfinished_path()
        try:
            descriptor = os.open(unfinished, os.O_WRONLY | os.O_CREAT, 0o666)
            try:
                file = UncachedWriter(descriptor)
                file.write(_MAGIC)
                sizes: dict[bytes, int] = {}
                for blob in blobs:
                    if blob.digest not in sizes:
                        sizes[blob.digest] = blob.size
                        file.write(blob.data)
                index = b"".join(_ENTRY.pack(*entry) for entry in sizes.items())
                checksum = derive("pack", kind.encode(), number, index)
                file.write(index + _TRAILER.pack(len(sizes), checksum))
                size = file.finish()
                sync(descriptor)
                # If the kernel's cache was used after all, the next pack can then reuse those pages.
                if hasattr(os, "posix_fadvise"):
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            finally:
                os.close(descriptor)
            path = self._directory / f"{kind}.{number}.{checksum[:12].hex()}{_FINISHED}"
            with self._naming:
                os.replace(unfinished, path)
        except BaseException:
            with suppress(OSError):
                unfinished.unlink(missing_ok=True)
                self.delete_spares()
            raise
        with self._lock:
            renamed = list(self._spares)
        sync_directory(self._directory)
        for spare in renamed:
            spare.usable = True
        self._add(_Pack(path, kind, number, size, _extents(index)))
        self._drop_damaged(path)

    def read(self, digest: bytes) -> Blob | None:
        with self._lock:
            holders = self._holders.get(digest, [])[::-1]
        for pack in holders:
            with _outlasting_read_errors():
                if blob := pack.read(digest):
                    return blob
            with self._lock:
                self._release(pack, [digest])
        return None

    def has(self, digest: bytes) -> bool:
        with self._lock:
            return digest in self._holders

    def sizes(self, kind: str) -> list[tuple[int, int]]:
        totals: dict[int, int] = {}
        for pack in self._of_kind(kind):
            totals[pack.number] = totals.get(pack.number, 0) + pack.size
        return sorted(totals.items())

    def digests(self, kind: str, number: int) -> list[bytes]:
        packs = (pack for pack in self._of_kind(kind) if pack.number == number)
        return list(dict.fromkeys(digest for pack in packs for digest in pack.extents))

    def delete(self, kind: str, below: int, kept: Container[int] = ()) -> None:
        for pack in self._of_kind(kind):
            if pack.number < below and pack.number not in kept:
                with self._lock:
                    self._forget(pack.path)
                    spares = sum(spare.kind == kind for spare in self._spares)
                if spares >= _SPARES_PER_KIND or pack.size > _MAX_SPARE_BYTES or not self._keep_spare(pack):
                    pack.path.unlink(missing_ok=True)
        with self._lock:
            damaged = list(self._damaged)
        for path in damaged:
            if (name := _NAME.fullmatch(path.name)) and name[1] == kind and int(name[2]) < below:
                self._drop_damaged(path)

    def menders(self) -> list[tuple[int, Callable[[], bool]]]:
        """For each pack, newest first: its size, and a call that sets it aside if it is damaged."""
        with self._lock:
            packs = sorted(self._packs.values(), key=lambda pack: -pack.number)
        return [(pack.size, partial(self._mend, pack)) for pack in packs]

    def _mend(self, pack: _Pack) -> bool:
        with _outlasting_read_errors():
            if pack.is_sound() or self._packs.get(pack.path) is not pack:
                return False
            if sound := [digest for digest in pack.extents if pack.read(digest)]:
                self.write(pack.kind, pack.number, filter(None, map(pack.read, sound)))
            # A pack with the same blobs has the same name, and another thread may just have written one.
            with self._naming:
                if not all(map(pack.read, pack.extents)):
                    self._set_aside(pack.path)
            return True
        return False

    def _set_aside(self, path: Path) -> None:
        with self._lock:
            self._forget(path)
        with suppress(FileNotFoundError):
            size = path.replace(path.with_suffix(_DAMAGED)).stat().st_size
            with self._lock:
                self._damaged[path] = size

    def _drop_damaged(self, path: Path) -> None:
        with self._lock:
            size = self._damaged.pop(path, None)
        if size is not None:
            path.with_suffix(_DAMAGED).unlink(missing_ok=True)

    def delete_spares(self) -> None:
        with self._lock:
            spares, self._spares = self._spares, []
        for spare in spares:
            spare.path.unlink(missing_ok=True)

    def size(self) -> int:
        with self._lock:
            others = sum(spare.size for spare in self._spares) + sum(self._damaged.values())
            return sum(pack.size for pack in self._packs.values()) + others

    def _keep_spare(self, pack: _Pack) -> bool:
        try:
            path = pack.path.rename(self._unfinished_path())
        except OSError:
            return False
        with self._lock:
            self._spares.append(_Spare(path, pack.kind, pack.size))
        return True

    def _take_spare(self, kind: str) -> Path | None:
        with self._lock:
            for spare in self._spares:
                if spare.kind == kind and spare.usable:
                    self._spares.remove(spare)
                    return spare.path
        return None

    def _unfinished_path(self) -> Path:
        return self._directory / (secrets.token_hex(8) + _UNFINISHED)

    def _of_kind(self, kind: str) -> list[_Pack]:
        with self._lock:
            return [pack for pack in self._packs.values() if pack.kind == kind]

    def _add(self, pack: _Pack) -> None:
        with self._lock:
            self._forget(pack.path)
            self._packs[pack.path] = pack
            for digest in pack.extents:
                self._holders.setdefault(digest, []).append(pack)

    def _forget(self, path: Path) -> None:
        if pack := self._packs.pop(path, None):
            self._release(pack, pack.extents)

    def _release(self, pack: _Pack, digests: Iterable[bytes]) -> None:
        for digest in digests:
            if others := [other for other in self._holders.pop(digest, ()) if other is not pack]:
                self._holders[digest] = others


@contextmanager
def _outlasting_read_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO:
            raise


def check_packs(directory: Path) -> int:
    """Hash each file by itself, since `Packs.read` hides a damaged copy behind a sound one. Counts them."""
    count = 0
    for path in sorted(directory.glob(f"*{_FINISHED}")):
        try:
            with naming(path):
                if not _load(path).is_sound():
                    raise Invalid(f"{path} is damaged")
            count += 1
        except (Invalid, FileNotFoundError, struct.error):
            # A running peer may have pruned it just now.
            if path.exists():
                raise
    return count


def _load(path: Path) -> _Pack:
    name = _NAME.fullmatch(path.name)
    size = path.stat().st_size
    room = size - len(_MAGIC) - _TRAILER.size
    if not name or room < 0:
        raise Invalid(f"{path} is unfinished")
    kind, number = name[1], int(name[2])
    with path.open("rb") as file:
        magic = file.read(len(_MAGIC))
        file.seek(size - _TRAILER.size)
        count, checksum = _TRAILER.unpack(file.read(_TRAILER.size))
        if magic != _MAGIC or count * _ENTRY.size > room:
            raise Invalid(f"{path} is damaged")
        file.seek(size - _TRAILER.size - count * _ENTRY.size)
        index = file.read(count * _ENTRY.size)
    if checksum != derive("pack", kind.encode(), number, index):
        raise Invalid(f"{path} has a damaged index")
    return _Pack(path, kind, number, size, _extents(index))


def _extents(index: bytes) -> dict[bytes, tuple[int, int]]:
    extents, offset = {}, len(_MAGIC)
    for digest, size in _ENTRY.iter_unpack(index):
        extents[digest] = offset, size
        offset += size
    return extents
