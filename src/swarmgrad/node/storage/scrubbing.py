"""Looking for damage in a store, so that it heals. Nothing relies on this: every read checks its hash."""

import threading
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
PATROL_SECONDS = 24 * 3600.0
"""The pause between two patrols."""
LOOK_SECONDS, LONGEST_SECONDS = 1.0, 60.0
"""The pause before a failed read is tried again doubles from the one to the other."""


class Scrubber:
    """A start checks only the newest packs, so that it takes no longer with a large store."""

    def __init__(self, store: Store) -> None:
        self._store, self._unchecked = store, deque(store.menders())
        self.stopped = threading.Event()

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
        while self._unchecked and not self.stopped.is_set():
            with suppress(OSError):
                if _unhurried(self._unchecked.popleft()[1]):
                    repaired()
        with suppress(OSError, Invalid):
            for start in range(self._store.first(), self._store.height() + 1, PAGE):
                try:
                    _unhurried(partial(self._store.records, start, PAGE))
                except Invalid:
                    rotten(start + PAGE - 1)

    def keep_patrolling(self, repaired: Callable[[], None], rotten: Callable[[int], None]) -> None:
        self.patrol(repaired, rotten)
        while not self.stopped.wait(PATROL_SECONDS):
            self._unchecked.extend(self._store.menders())
            self.patrol(repaired, rotten)

    def watch(self, repaired: Callable[[], None], changed: Callable[[bool], None]) -> None:
        """Follow up each failed read, whoever made it. `changed` learns if anything has come back."""
        told, pause, due = (0, 0), LOOK_SECONDS, 0.0
        while not self.stopped.wait(LOOK_SECONDS):
            if self._store.surprises != told or time.monotonic() >= due:
                with suppress(OSError):
                    for _ in range(self._store.check_again()):
                        repaired()
                pause = min(2 * pause, LONGEST_SECONDS)
                if (now := self._store.surprises) != told:
                    changed(now[1] != told[1])
                    told, pause = now, LOOK_SECONDS
                due = time.monotonic() + pause


def _unhurried(work: Callable[[], object]) -> object:
    start, result = time.monotonic(), work()
    time.sleep(REST * (time.monotonic() - start))
    return result
