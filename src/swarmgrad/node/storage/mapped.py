"""Arrays that live in nameless files, so that the system may keep them on the disk instead of in memory."""

import mmap
import os
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmgrad.node.storage.files import disk_errors


@disk_errors()
def mapped_zeros(folder: Path, length: int, kind: type) -> NDArray[Any]:
    """The file goes with the array, or with the process. Nothing relies on it after a crash."""
    if not (size := length * np.dtype(kind).itemsize):
        return np.zeros(0, kind)
    with tempfile.TemporaryFile(dir=folder) as file:
        file.truncate(size)
        if hasattr(os, "posix_fallocate"):  # Or a full disk would kill the process at some later write.
            os.posix_fallocate(file.fileno(), 0, size)
        return np.frombuffer(mmap.mmap(file.fileno(), size), kind)
