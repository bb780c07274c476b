"""Reading a file that may have a bad sector: either the error names it, or the sector counts as zeroed."""

import errno
import fnmatch
import io
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from enum import StrEnum
from pathlib import Path
from typing import Any

from swarmgrad.errors import DiskError

SECTOR = 512
LISTING_PAUSES = 0.1, 0.2, 0.5, 1, 2, 4, 8


class Fault(StrEnum):
    DAMAGED = "is damaged"
    UNREADABLE = "cannot be read"
    """This shows nothing about the bytes on the disk, and may pass."""


class Unreadable(DiskError):
    """A file that `join --repair` would give up, as far as it still cannot be read then."""

    def __init__(self, path: Path) -> None:
        super().__init__(errno.EIO, os.strerror(errno.EIO), str(path))

    @property
    def remedy(self) -> str:
        return "check the disk and try again, and if this lasts run `swarmgrad join --repair`"


@contextmanager
def naming(path: Path) -> Iterator[None]:
    """The system names a file that it cannot open, but not one that it cannot read."""
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        raise DiskError(error.errno, error.strerror, str(path)) from error


def read_whole(path: Path) -> bytes:
    with naming(path):
        return path.read_bytes()


def listing(folder: Path, pattern: str = "*") -> list[Path]:
    """The matching entries in order. It outlasts a spell of errors, which `glob` may take for no entries."""

    def attempt() -> list[Path]:
        with suppress(FileNotFoundError, NotADirectoryError), naming(folder):
            return [folder / name for name in sorted(fnmatch.filter(os.listdir(folder), pattern))]
        return []

    for pause in LISTING_PAUSES:
        with suppress(DiskError):
            return attempt()
        time.sleep(pause)
    return attempt()


def read_or_ask_for_repair(path: Path) -> bytes:
    try:
        return read_whole(path)
    except DiskError as error:
        raise Unreadable(path) from error


class _Forgiving(io.FileIO):
    zeroed = 0
    """So many bytes could not be read."""

    def readinto(self, buffer: Any) -> int | None:
        start, room = self.tell(), memoryview(buffer)
        sector = room[: SECTOR - start % SECTOR]
        for part in room, sector:
            try:
                return super().readinto(part)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
        count = max(0, min(len(sector), self.seek(0, io.SEEK_END) - start))
        sector[:count] = bytes(count)
        self.zeroed += count
        self.seek(start + count)
        return count

    def readall(self) -> bytes:
        return io.RawIOBase.readall(self)

    def read(self, size: int | None = -1) -> bytes:
        return io.RawIOBase.read(self, -1 if size is None else size)


def open_despite_errors(path: Path) -> "io.BufferedReader[_Forgiving]":
    """Only for a reader that can tell zeros from data."""
    return io.BufferedReader(_Forgiving(path))


def read_despite_errors(path: Path) -> bytes:
    with open_despite_errors(path) as file:
        return file.read()


def has_bad_sector(path: Path) -> bool:
    with _Forgiving(path) as file:
        while file.read(1 << 20) and not file.zeroed:
            pass
        return file.zeroed > 0


def unreadable_share(path: Path) -> float:
    with _Forgiving(path) as file:
        while file.read(1 << 20):
            pass
        return file.zeroed / max(file.tell(), 1)
