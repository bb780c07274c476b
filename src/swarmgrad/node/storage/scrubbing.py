"""Looking for damage in a store, so that it heals. Nothing relies on this: every read checks its hash."""

import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from swarmgrad.errors import Invalid
from swarmgrad.node.storage.store import Store

SAMPLE_PACKS, SAMPLE_BYTES = 128, 32 << 20
REST = 3
"""How many times longer a patrol rests than it works."""
PAGE = 256


class Scrubber:
    """A start checks only the newest packs, so that it takes no longer with a large store."""

    def __init__(self, store: Store) -> None:
        self._store, self._unchecked = store, deque(store.menders())

    def sample(self) -> int:
        """Returns how many packs were damaged. One is reason enough to check them all now."""
        damaged, room = 0, SAMPLE_BYTES
        for _ in range(SAMPLE_PACKS):
            if not self._unchecked or (room := room - self._unchecked[0][0]) < 0:
                break
            damaged += self._unchecked.popleft()[1]()
        while damaged and self._unchecked:
            damaged += self._unchecked.popleft()[1]()
        return damaged

    def patrol(self, repaired: Callable[[], None], rotten: Callable[[int], None] = lambda _: None) -> None:
        """Check the other packs and the ledger, slowly. `rotten` gets the end of a damaged page."""
        with suppress(OSError, Invalid):
            while self._unchecked:
                if _unhurried(self._unchecked.popleft()[1]):
                    repaired()
            for start in range(self._store.first(), self._store.height() + 1, PAGE):
                try:
                    _unhurried(partial(self._store.records, start, PAGE))
                except Invalid:
                    rotten(start + PAGE - 1)


def _unhurried(work: Callable[[], object]) -> object:
    start, result = time.monotonic(), work()
    time.sleep(REST * (time.monotonic() - start))
    return result
