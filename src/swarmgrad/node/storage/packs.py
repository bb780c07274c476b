"""Pack files: many blobs under one fsync.

    magic and format | blobs | (digest, size) of each | count | checksum of the list

A pack carries its own index, so saving one needs no database commit. It gets its final name only
once it is complete, and that name holds its checksum, so writing it again replaces it.

A few deleted packs are kept as spares for later ones to overwrite, which saves the kernel from
freeing and allocating their disk blocks at every step.

A damaged pack is set aside until a good copy is written or its step is pruned. A read that fails shows
nothing about the bytes on the disk, so it changes no file: the blob counts as lacking until a read succeeds.
Only its owner sets such a pack aside, and it is taken back if it turns out to be sound.
"""

import errno
import os
import re
import secrets
import struct
import threading
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import DiskError, Invalid
from swarmgrad.node.sectors import Fault, Unreadable, listing, naming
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

    @property
    def is_filled(self) -> bool:
        framing = len(_MAGIC) + len(self.extents) * _ENTRY.size + _TRAILER.size
        return self.size == framing + sum(size for _, size in self.extents.values())

    def is_sound(self) -> bool:
        return self.is_filled and all(map(self.read, self.extents))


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
        self._directory, self._readonly = directory, readonly
        self._lock, self._naming, self._mending = threading.Lock(), threading.Lock(), threading.Lock()
        self._packs: dict[Path, _Pack] = {}
        self._holders: dict[bytes, list[_Pack]] = {}
        self._spares: list[_Spare] = []
        self._faults: dict[_Pack, dict[bytes, Fault]] = {}
        """The blobs whose last read has failed."""
        self._strays: dict[Path, int] = {}
        """The sizes of the files that are not listed, since they are set aside or cannot be read."""
        self._unread: set[Path] = set()
        """Those of them that may yet be sound."""
        self.losses = self.returns = 0
        """How often something has turned out to be lacking, and how often it could be read after all."""
        for path in listing(directory):
            if path.suffix in (_FINISHED, _DAMAGED):
                self._list(path)
            elif path.suffix == _UNFINISHED and not readonly:
                with suppress(FileNotFoundError), _outlasting_read_errors():
                    path.unlink()
        if not readonly:
            # The last process may have died between naming a pack and syncing the name.
            sync_directory(directory)

    def _list(self, path: Path) -> None:
        size = 0
        with suppress(FileNotFoundError), self._naming:
            with _outlasting_read_errors():
                size = path.stat().st_size
                return self._take_back(path, size) if path.suffix == _DAMAGED else self._take(path)
            with self._lock:
                self._strays[path] = size
                self._unread.add(path)
        return None

    def _take(self, path: Path) -> None:
        try:
            self._add(_load(path))
        except (Invalid, struct.error):
            if not self._readonly:
                self._set_aside(path)

    def _take_back(self, path: Path, size: int) -> None:
        with suppress(Invalid, struct.error):
            if (pack := _load(path)).is_sound():
                # A reader uses it where it is, since no start comes to an earlier run's packs.
                named = path if self._readonly else path.replace(path.with_suffix(_FINISHED))
                self._add(replace(pack, path=named))
                return self._forget_stray(path)
        with self._lock:
            self._strays[path] = size
            self._unread.discard(path)
        return None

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
        self._add(pack := _Pack(path, kind, number, size, _extents(index)))
        self._drop_stray(path.with_suffix(_DAMAGED))
        self._drop_parts_of(pack)

    def _drop_parts_of(self, whole: _Pack) -> None:
        """Such as what was sound in a damaged copy of it."""
        with self._naming:
            with self._lock:
                others = {pack for digest in whole.extents for pack in self._holders.get(digest, ())}
                place, is_listed = (whole.kind, whole.number), whole in others
                alike = (pack for pack in others - {whole} if (pack.kind, pack.number) == place and is_listed)
                for pack in (parts := [pack for pack in alike if pack.extents.keys() < whole.extents.keys()]):
                    self._forget(pack.path)
            for pack in parts:
                pack.path.unlink(missing_ok=True)

    def read(self, digest: bytes) -> Blob | None:
        with self._lock:
            holders = self._holders.get(digest, [])[::-1]
        return next(filter(None, (self._read(pack, digest) for pack in holders)), None)

    def _read(self, pack: _Pack, digest: bytes) -> Blob | None:
        blob, fault = None, Fault.UNREADABLE
        with _outlasting_read_errors():
            blob, fault = pack.read(digest), Fault.DAMAGED
        with self._lock:
            was_lacking = digest in self._faults.get(pack, ())
            if blob and was_lacking:
                self.returns += 1
                del self._faults[pack][digest]
                if not self._faults[pack]:
                    del self._faults[pack]
            elif not blob and self._packs.get(pack.path) is pack:
                self._faults.setdefault(pack, {})[digest] = fault
                if not was_lacking:
                    self.losses += 1
        return blob

    def has(self, digest: bytes) -> bool:
        with self._lock:
            return any(digest not in self._faults.get(pack, ()) for pack in self._holders.get(digest, ()))

    def sizes(self, kind: str) -> list[tuple[int, int]]:
        totals: dict[int, int] = {}
        for pack in self._of_kind(kind):
            totals[pack.number] = totals.get(pack.number, 0) + pack.size
        return sorted(totals.items())

    def unread(self, kind: str) -> set[int]:
        with self._lock:
            names = [_NAME.fullmatch(path.with_suffix(_FINISHED).name) for path in self._unread]
        return {int(name[2]) for name in names if name and name[1] == kind}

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
            strays = list(self._strays)
        for path in strays:
            name = _NAME.fullmatch(path.with_suffix(_FINISHED).name)
            if name and name[1] == kind and int(name[2]) < below and int(name[2]) not in kept:
                self._drop_stray(path)

    def menders(self) -> list[tuple[int, Callable[[], bool]]]:
        """For each pack, newest first: its size, and a call that mends it and tells if it was damaged."""
        with self._lock:
            packs = sorted(self._packs.values(), key=lambda pack: -pack.number)
        return [(pack.size, partial(self._was_damaged, pack)) for pack in packs]

    def _was_damaged(self, pack: _Pack) -> bool:
        return self._mend(pack) is Fault.DAMAGED

    def check_again(self) -> int:
        """Only the files of which a read has failed. Returns how many were damaged."""
        with self._lock:
            unread, packs = list(self._unread), list(self._faults)
        for path in unread:
            self._list(path)
            if path not in self._unread:
                self.returns += 1
        return sum(map(self._was_damaged, packs))

    def repair(self) -> dict[Path, Fault]:
        """On the owner's word, this also sets aside what cannot be read."""
        faults = {path: Fault.UNREADABLE for path in self._unread if path.suffix == _FINISHED}
        for path in faults:
            self._set_aside(path)
        for pack in list(self._packs.values()):
            if fault := self._mend(pack, despite_errors=True):
                faults[pack.path] = fault
        return faults

    def _mend(self, pack: _Pack, *, despite_errors: bool = False) -> Fault | None:
        """Write its blobs again, from it or from other packs. If some are lacking, it is set aside."""
        with self._mending:
            if self._packs.get(pack.path) is not pack:
                return None
            lacking = [digest for digest in pack.extents if not self._read(pack, digest)]
            with self._lock:
                unreadable = Fault.UNREADABLE in self._faults.get(pack, {}).values()
            if (pack.is_filled and not lacking) or self._packs.get(pack.path) is not pack:
                return None
            gone = {digest for digest in lacking if not self.read(digest)}
            if gone and unreadable and not despite_errors:
                return Fault.UNREADABLE
            with _outlasting_read_errors():
                if sound := [digest for digest in pack.extents if digest not in gone]:
                    self.write(pack.kind, pack.number, map(self._read_again, sound))
                # A pack with the same blobs has the same name, and another thread may just have written one.
                with self._naming:
                    if not all(self._read(pack, digest) for digest in gone):
                        self._set_aside(pack.path)
                return Fault.UNREADABLE if unreadable else Fault.DAMAGED
            return Fault.UNREADABLE

    def _read_again(self, digest: bytes) -> Blob:
        if (blob := self.read(digest)) is None:
            raise OSError(errno.EIO, "A blob can no longer be read")
        return blob

    def _set_aside(self, path: Path) -> None:
        with self._lock:
            self._forget(path)
        self._forget_stray(path)
        with suppress(FileNotFoundError):
            size = (aside := path.replace(path.with_suffix(_DAMAGED))).stat().st_size
            with self._lock:
                self._strays[aside] = size

    def _forget_stray(self, path: Path) -> None:
        with self._lock:
            self._strays.pop(path, None)
            self._unread.discard(path)

    def _drop_stray(self, path: Path) -> None:
        if path in self._strays:
            self._forget_stray(path)
            path.unlink(missing_ok=True)

    def delete_spares(self) -> None:
        with self._lock:
            spares, self._spares = self._spares, []
        for spare in spares:
            spare.path.unlink(missing_ok=True)

    def size(self) -> int:
        with self._lock:
            others = sum(spare.size for spare in self._spares) + sum(self._strays.values())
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
        self._forget_stray(pack.path)
        with self._lock:
            self._forget(pack.path)
            self._packs[pack.path] = pack
            for digest in pack.extents:
                self._holders.setdefault(digest, []).append(pack)

    def _forget(self, path: Path) -> None:
        if pack := self._packs.pop(path, None):
            self._faults.pop(pack, None)
            for digest in pack.extents:
                if others := [other for other in self._holders.pop(digest, ()) if other is not pack]:
                    self._holders[digest] = others


@contextmanager
def _outlasting_read_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO:
            raise


def numbers_in(directory: Path, kind: str) -> set[int]:
    """Of the packs of one kind, by their names alone."""
    names = (_NAME.fullmatch(path.name) for path in listing(directory, f"{kind}.*"))
    return {int(name[2]) for name in names if name}


def check_packs(directory: Path) -> int:
    """Hash each file by itself, since `Packs.read` hides a damaged copy behind a sound one. Counts them."""
    count = 0
    for path in listing(directory, f"*{_FINISHED}"):
        try:
            with naming(path):
                if not _load(path).is_sound():
                    raise Invalid(f"{path} is damaged")
            count += 1
        except DiskError as error:
            raise Unreadable(path) from error
        except (Invalid, FileNotFoundError, struct.error):
            # A running peer may have pruned it just now.
            if path.exists():
                raise
    return count


def _load(path: Path) -> _Pack:
    name = _NAME.fullmatch(path.with_suffix(_FINISHED).name)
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
