"""The record on disk that keeps a restarted voter from contradicting itself."""

from swarmgrad.protocol import jobs

UNKNOWN = 1 << 62


class Promises(jobs.Promises, frozen=True):
    earlier: tuple[bytes, ...] = ()
    """Other blocks that I voted for at this height. Any of them may turn out to be locked."""
    doubt: int = 0
    """Up to this height I may have made promises that were lost with a disk."""


def no_promises(height: int, doubt: int = 0) -> Promises:
    return Promises(height, 0, -1, -1, None, None, None, (), doubt)
