"""How many threads share a pass over a long vector. The number never changes a byte of any result."""

from blake3 import blake3

from swarmgrad.crypto.hashing import Blob, Buffer
from swarmgrad.numeric import _kernels

BYTES_PER_THREAD = 1 << 22
"""Starting a thread for fewer would cost more than it saves."""


def use_threads(count: int) -> None:
    """For the whole process, which begins with one."""
    _kernels.threads(count)


def threads_for(size: int) -> int:
    """For a pass over so many bytes."""
    return max(min(_kernels.threads(0), size // BYTES_PER_THREAD), 1)


def blob_of(data: Buffer) -> Blob:
    """As `Blob.of`."""
    return Blob(blake3(data, max_threads=threads_for(len(data))).digest(), data)
