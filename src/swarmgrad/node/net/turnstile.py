"""A bound on the processor time of a group of links, however many they are."""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable

from swarmgrad.node.net.pacing import TIMER_S, Pace

_EXCESS_S = 0.5
_SETBACK = 1000
"""A link queues as if it had come later, by so many times the cost of its last record."""
_LEAST_AUTHORS_SHARE = 0.002
"""Of a processor. Among many liars, an even part would not pay for an honest member's letters."""


class Turnstile:
    """Lets a group of links have `share` of a processor between them, one record at a time and in turn."""

    def __init__(self, share: float, burst_s: float = 1.0) -> None:
        """They may save up their share for `burst_s`."""
        self._pace, self._burst_s = Pace(share), burst_s
        self._waiting: list[tuple[float, int, Callable[[], None]]] = []
        self._serials = itertools.count()
        self._has_turn = self._scheduled = False
        self._excess_s = 0.0
        """What they have lately used beyond what `forgive` has granted."""
        self._authors: dict[int, float] = {}
        """When each member whose messages they have passed on will have paid for those."""

    @property
    def overdrawn(self) -> bool:
        """They keep using more than is forgiven, or have used half of what they may save up.

        The second alone would miss groups that fill the processor before any has reached its share.
        """
        return self._excess_s > _EXCESS_S or self.is_half_spent

    @property
    def is_half_spent(self) -> bool:
        return self._pace.wait_s(self._burst_s) > -self._burst_s / 2

    def forgive(self, seconds: float) -> None:
        self._excess_s = min(max(self._excess_s - seconds, 0), 2 * _EXCESS_S)
        now = time.monotonic()
        self._authors = {author: paid_at for author, paid_at in self._authors.items() if paid_at > now}

    def has_reserve(self, author: int) -> bool:
        return self._authors.get(author, 0) <= time.monotonic() + self._burst_s

    def bill(self, author: int, seconds: float, hostile: int) -> None:
        """The reserves of so many `hostile` authors together are under half of their relay's share."""
        share = max(self._pace.per_s / (2 * (hostile + 1)), _LEAST_AUTHORS_SHARE)
        self._authors[author] = max(self._authors.get(author, 0), time.monotonic()) + seconds / share

    def set_share(self, share: float) -> None:
        self._pace.per_s = share

    def admits(self) -> bool:
        has_turn, self._has_turn = self._has_turn, False
        return has_turn or (not self._waiting and self._pace.wait_s(self._burst_s) <= 0)

    def charge(self, seconds: float) -> None:
        self._pace.spend(seconds)
        self._excess_s += seconds

    def meter(self, work: Callable[[], None]) -> float:
        start = time.thread_time()
        try:
            work()
        finally:
            self.charge(seconds := time.thread_time() - start)
        return seconds

    def wait(self, resume: Callable[[], None], last_cost_s: float = 0) -> None:
        """Links with costly records would otherwise take nearly all the time from those with cheap ones."""
        place = time.monotonic() + _SETBACK * last_cost_s
        heapq.heappush(self._waiting, (place, next(self._serials), resume))
        self._schedule()

    def _schedule(self) -> None:
        if self._waiting and not self._scheduled:
            self._scheduled = True
            asyncio.get_running_loop().call_later(
                max(self._pace.wait_s(self._burst_s), TIMER_S), self._give_turns
            )

    def _give_turns(self) -> None:
        try:
            for _ in range(len(self._waiting)):
                if self._pace.wait_s(self._burst_s) > 0:
                    break
                self._has_turn = True
                heapq.heappop(self._waiting)[2]()
        finally:
            self._has_turn = self._scheduled = False
            self._schedule()


class Tab:
    """The time that one link's bytes have taken to decrypt and hash, until it shows whether they were due."""

    def __init__(self) -> None:
        self.bytes, self._seconds = 0, 0.0
        self._since: float | None = None

    def meter(self, size: int, work: Callable[[], None]) -> None:
        self.bytes += size
        self._since = time.thread_time()
        work()
        self._seconds, self._since = self._seconds + time.thread_time() - self._since, None

    def beside(self, work: Callable[[], None]) -> None:
        """Leave out some of the work that is being metered."""
        if self._since is None:
            return work()
        self._seconds += time.thread_time() - self._since
        work()
        self._since = time.thread_time()
        return None

    def settle(self, size: int) -> float:
        """Takes so many bytes off, and returns their seconds."""
        size = min(max(size, 0), self.bytes)
        seconds = self._seconds * size / self.bytes if size else 0.0
        self.bytes, self._seconds = self.bytes - size, self._seconds - seconds
        return seconds
