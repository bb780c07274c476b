"""Files that a task must open, and for which the shelf has no room. They lie in memory, under real paths."""

import os
import shutil
from collections.abc import Collection
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory, gettempdir
from weakref import WeakSet

from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.errors import UserError

MEMORY = Path("/dev/shm")
IDLE_BYTES = 16 << 20
"""Of files that the task has finished with, so much stays for its next gradients."""
_FOLDERS: WeakSet[TemporaryDirectory[str]] = WeakSet()


def give_back() -> None:
    """For a process that is about to end without Python's own shutdown."""
    for folder in list(_FOLDERS):
        folder.cleanup()


class Borrowed:
    """Nobody is served these or told of them, so none is a copy on which another member relies."""

    def __init__(self, shelf: Path) -> None:
        self._prefix = f"swarmgrad-borrowed-{digest(bytes(shelf.absolute()))[:8].hex()}-"
        self._top = MEMORY if os.access(MEMORY, os.W_OK) else Path(gettempdir())
        self.sizes: dict[bytes, int] = {}
        """From the least recently used on."""

    def clear_leftovers(self) -> None:
        """Deletes what a killed peer had borrowed for the same shelf, which nobody else may be using."""
        for stale in self._top.glob(f"{self._prefix}*"):
            shutil.rmtree(stale, ignore_errors=True)

    @cached_property
    def _folder(self) -> TemporaryDirectory[str]:
        folder = TemporaryDirectory(prefix=self._prefix, dir=self._top, ignore_cleanup_errors=True)
        _FOLDERS.add(folder)
        return folder

    def path(self, name: bytes) -> Path:
        return Path(self._folder.name, name.hex())

    def surplus(self, size: int, in_use: Collection[bytes], most: int) -> list[bytes]:
        """What must go before one more comes. Files in use go only to keep all within `most` bytes."""
        total, found = sum(self.sizes.values()) + size, []
        for name in sorted(self.sizes, key=in_use.__contains__):
            if total > (most if name in in_use else min(most, IDLE_BYTES)):
                total -= self.sizes[name]
                found.append(name)
        return found

    def touch(self, name: bytes) -> None:
        self.sizes[name] = self.sizes.pop(name)

    def put(self, name: bytes, data: Buffer) -> None:
        try:
            self.sizes[name], path = len(data), self.path(name)
            path.parent.mkdir(0o700, exist_ok=True)  # A logout may have emptied the memory.
            path.write_bytes(data)
        except OSError as error:
            # It must not pass for a full disk, on which the peer would delete its old steps.
            raise UserError(
                f"a file of the task fits neither your disk limit nor {self._top} ({error.strerror}): "
                "raise --disk-gb"
            ) from error

    def drop(self, name: bytes) -> None:
        if self.sizes.pop(name, None) is not None:
            self.path(name).unlink(missing_ok=True)
