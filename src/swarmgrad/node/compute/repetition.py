"""For work that nobody else checks, or that would ban its signer if one bit were wrong."""

from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

from swarmgrad.crypto.hashing import Blob, digest

ATTEMPTS = 4
R = TypeVar("R")


class FaultyMachine(Exception):
    """The work at hand gives nothing to sign."""


def agreed(compute: Callable[[], R], name: Callable[[R], Hashable]) -> R:
    """The first result that has come twice, going by its `name`."""
    seen = set[Hashable]()
    for _ in range(ATTEMPTS):
        if (named := name(result := compute())) in seen:
            return result
        seen.add(named)
        del result
    raise FaultyMachine(f"{ATTEMPTS} computations of one result differed: check this machine's memory")


def require_whole(blobs: Iterable[Blob]) -> None:
    """Call after the work, since both computations would agree on bytes that have gone bad."""
    if not all(digest(blob.data).startswith(blob.digest) for blob in blobs):
        raise FaultyMachine("bytes have changed since they were hashed: check this machine's memory")
