"""When a peer's task was built or evaluated. A file from then is its own, even if native code wrote it."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from time import time_ns

import msgspec

MOST_SPANS = 256
"""The oldest are then joined, with the time between them."""
CLOCK_LAG = 20_000_000
"""Files are dated by a coarse clock, which is at most so many nanoseconds behind."""

Span = tuple[int, int]


def spans_in(record: Path | None) -> list[Span]:
    """One that has no end, since its peer was killed, has lasted until now."""
    with suppress(OSError, msgspec.DecodeError):
        noted = msgspec.json.decode(record.read_bytes(), type=list[Span]) if record else []
        return [(start, end or time_ns()) for start, end in noted]
    return []


@contextmanager
def noting_time(record: Path | None, since: int = 0) -> Iterator[None]:
    earlier, start = spans_in(record), (since or time_ns()) - CLOCK_LAG
    if len(earlier) >= MOST_SPANS:
        earlier[:2] = [(earlier[0][0], earlier[1][1])]
    _save(record, [*earlier, (start, 0)])
    try:
        yield
    finally:
        _save(record, [*earlier, (start, time_ns())])


def _save(record: Path | None, spans: list[Span]) -> None:
    if record:
        with suppress(OSError):
            (draft := record.with_suffix(".partial")).write_bytes(msgspec.json.encode(spans))
            draft.replace(record)
