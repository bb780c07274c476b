"""Files that survive a power cut, and folders that one process holds at a time."""

import fcntl
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.errors import DiskError, UserError
from swarmgrad.node.storage.mounts import require_local


@contextmanager
def disk_errors() -> Iterator[None]:
    """Marks the system's errors as the disk's, so that a task's or a socket's is never taken for one."""
    try:
        yield
    except OSError as error:
        if error.errno is None or isinstance(error, DiskError):
            raise
        raise DiskError(error.errno, error.strerror, error.filename) from error


def sync(descriptor: int) -> None:
    """On macOS, `fsync` leaves the data in the drive's cache."""
    if sys.platform == "darwin":
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fsync(descriptor)


@disk_errors()
def write_durably(path: Path, data: bytes, mode: int = 0o644) -> None:
    """After a power cut the file is either as it was or complete."""
    write_whole(path, data, path.with_name(f".{path.name}.partial"), mode)
    sync_directory(path.parent)


def write_whole(path: Path, data: Buffer, partial: Path, mode: int = 0o644) -> None:
    """The same by way of the file `partial`, but a power cut soon afterwards may still undo it."""
    partial.unlink(missing_ok=True)  # It may be another name of a file that must stay.
    with open(partial, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(data)
        file.flush()
        sync(file.fileno())
    partial.replace(path)


@disk_errors()
def sync_directory(directory: Path, files: Iterable[Path] = ()) -> None:
    """Make the contents of `files` survive a power cut, and then the names in `directory`."""
    for path in (*files, directory):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            sync(descriptor)
        finally:
            os.close(descriptor)


@contextmanager
def lock_directory(directory: Path, complaint: str, *, anywhere: bool = False) -> Iterator[None]:
    """Hold `directory` against other processes, or raise `complaint` if one holds it.

    `anywhere` accepts a network file system, for a lock that need not bind other machines.
    """
    if not anywhere:
        require_local(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UserError(complaint) from None
        yield
    finally:
        os.close(descriptor)
