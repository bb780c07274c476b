"""Large buffers without the cost of zeroing them or of faulting their pages in again."""

import ctypes
import platform
import resource
import sys

import numpy as np

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def uninitialised(size: int) -> memoryview:
    return np.empty(size, np.uint8).data


def keep_freed_memory(spare_bytes: int = 64 * 2**20) -> None:
    """Have glibc's malloc reuse freed buffers, and keep up to `spare_bytes` of them from the kernel.

    A step allocates and frees much the same buffers as the last one did. This changes the whole
    process, so it is for a program's entry point to call.
    """
    if platform.libc_ver()[0] == "glibc":
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(_M_MMAP_THRESHOLD, 32 * 2**20)
        mallopt(_M_TRIM_THRESHOLD, spare_bytes)


def peak_resident_bytes() -> int:
    """The kernel's high-water mark, which also sees the buffers that live only within a step."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)
