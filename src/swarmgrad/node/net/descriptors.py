"""The limit on open files, which sockets share with the store."""

import resource
import sys
from contextlib import suppress

FALLBACKS = (65536, 10240)
"""macOS reports no hard limit, and yet refuses more than these."""


def open_file_limit() -> int:
    """Raise this process's limit as far as it may go, and return it."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft == resource.RLIM_INFINITY:
        return sys.maxsize
    for limit in (hard, *FALLBACKS):
        with suppress(ValueError, OSError):
            if limit > soft:
                resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard))
                soft = limit
    return soft
