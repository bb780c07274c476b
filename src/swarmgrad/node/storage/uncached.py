"""Writing a file past the kernel's cache, which would otherwise find, zero and free pages for all of it."""

import errno
import fcntl
import os
from contextlib import suppress

import numpy as np

from swarmgrad.crypto.hashing import Buffer

_PAGE_BYTES, _BUFFER_BYTES = 4096, 1 << 20
_DIRECT = getattr(os, "O_DIRECT", 0)


class UncachedWriter:
    """Overwrites an open file from its start. Where the system cannot skip its cache, it is used."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._size, self._filled = descriptor, 0, 0
        room = np.empty(_BUFFER_BYTES + _PAGE_BYTES, np.uint8)
        self._buffer = room[-room.ctypes.data % _PAGE_BYTES :][:_BUFFER_BYTES].data
        self._direct = False
        with suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_SETFL, _DIRECT)
            self._direct = bool(_DIRECT)

    def write(self, data: Buffer) -> None:
        rest = memoryview(data)
        self._size += len(rest)
        while rest:
            part = rest[: _BUFFER_BYTES - self._filled]
            self._buffer[self._filled : self._filled + len(part)] = part
            self._filled, rest = self._filled + len(part), rest[len(part) :]
            if self._filled == _BUFFER_BYTES:
                self._flush()

    def finish(self) -> int:
        """Write what is left, and return the file's size. The file has yet to be synced."""
        self.write(padding := bytes(-self._size % _PAGE_BYTES))
        self._flush()
        os.ftruncate(self._descriptor, size := self._size - len(padding))
        return size

    def _flush(self) -> None:
        rest, self._filled = self._buffer[: self._filled], 0
        while rest:
            try:
                rest = rest[os.write(self._descriptor, rest) :]
            except OSError as error:
                # Some disks want larger blocks, and a nearly full one may have taken part of a block.
                if error.errno != errno.EINVAL or not self._direct:
                    raise
                fcntl.fcntl(self._descriptor, fcntl.F_SETFL, 0)
                self._direct = False
