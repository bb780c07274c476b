"""Arrays that live in nameless files, so that the system may keep them on the disk instead of in memory."""

import gc
import mmap
import os
import tempfile
import weakref
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmgrad.node.storage.files import disk_errors
from swarmgrad.numeric.model import resident_zeros


class Mapper:
    """For one thread. A file goes with its array or with the process, and never outlasts a crash."""

    def __init__(self, folder: Path, limit: int) -> None:
        self._folder, self.limit = folder, limit
        self._maps = weakref.WeakSet[mmap.mmap]()

    @property
    def _room(self) -> int:
        return self.limit - sum(map(len, self._maps))

    @disk_errors()
    def zeros(self, length: int, kind: type) -> NDArray[Any]:
        """An array that would take the files past their limit stays in memory."""
        if self._room < (size := length * np.dtype(kind).itemsize) <= self.limit:
            gc.collect()
        if not 0 < size <= self._room:
            return resident_zeros(length, kind)
        with tempfile.TemporaryFile(dir=self._folder) as file:
            file.truncate(size)
            if hasattr(os, "posix_fallocate"):  # Or a full disk would kill the process at some later write.
                os.posix_fallocate(file.fileno(), 0, size)
            self._maps.add(mapped := mmap.mmap(file.fileno(), size))
        return np.frombuffer(mapped, kind)
