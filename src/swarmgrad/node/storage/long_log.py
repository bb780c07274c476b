"""Cutting a log that has grown under a larger disk limit."""

from contextlib import suppress
from pathlib import Path

from swarmgrad.node.events import cannot_be_read, file_limit, older, summarize
from swarmgrad.node.sectors import read_despite_errors
from swarmgrad.node.storage.files import write_durably

LINE_BYTES = 64 << 10
"""A file turns over only after the line that fills it."""


def trim_log(path: Path, room: int) -> None:
    """Drop its oldest lines. No peer may be writing it."""
    most = file_limit(room)
    with suppress(OSError):
        if path.stat().st_size > most + LINE_BYTES and not cannot_be_read(path):
            with suppress(OSError):
                summarize(path, read_despite_errors(older(path)))
            path.replace(older(path))
            path.touch()
    with suppress(OSError):
        if (excess := older(path).stat().st_size - most) > LINE_BYTES and not cannot_be_read(path):
            data = read_despite_errors(older(path))
            cut = data.find(b"\n", excess) + 1 or len(data)
            summarize(path, data[:cut])
            write_durably(older(path), data[cut:])
