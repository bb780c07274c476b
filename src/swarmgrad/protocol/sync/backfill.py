"""Fetching the aggregates that an archive lacks, since it caught up by a checkpoint or has found damage.

Others prune their oldest steps first. So each pass finds, by halving, the oldest gap that my links can still
fill, and works up from there. It passes over any step that none of them has, and leaves it to a later pass.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import FindGaps
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.search import Search
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.types.blocks import StepRecord

PAGE_BLOCKS = 256
SWEEPS, LOOK_SECONDS = 2, 0.05
"""A step is passed over once my links have been asked for it so often."""


class _Gap(NamedTuple):
    step: int
    page: range
    """The heights among which its block is. A long run's records would not all fit in memory."""


class Backfill:
    def __init__(self, ctx: Core, fetcher: Fetcher, search: Search) -> None:
        self._ctx, self._fetcher, self._search, self._scope = ctx, fetcher, search, ctx.forever.child()
        self._aggregate_store = AggregateStore(ctx, fetcher, rare_sources=search.peers)
        self._standing = AggregateStore(ctx, fetcher, rare_sources=())
        self._awaited: _Gap | None = None
        """While I dial nobody, one request stands. It is made ever less often, and goes to each new link."""
        self._through = 0
        self._unsearched = 0
        """The highest block that I have yet to look at."""
        self._gaps: set[_Gap] = set()
        self._page: tuple[range, dict[int, StepRecord]] = range(0), {}
        self._has_gained = False
        """In this pass."""

    def begin(self, through: int) -> None:
        """Look at all steps up to this one. Every start loads a checkpoint, so a crash loses no gap."""
        self._through, self._unsearched = max(self._through, through), self._ctx.view.last_height
        self._gaps, self._page = set(), (range(0), {})
        self._await(None)
        self._look()

    def look_again(self) -> None:
        """Older blocks have come."""
        self.begin(self._through)

    def _drop_work(self) -> None:
        self._aggregate_store.forget(lambda *_: True)
        self._scope.close()
        self._scope = self._ctx.forever.child()

    def _look(self, *, in_a_stretch: bool = False) -> None:
        """Newest first, and only to the start of one stretch of gaps, since that is what is being pruned."""

        def found(works: list[tuple[int, StepRecord]]) -> None:
            gaps = [_Gap(step, page) for step, _ in works if step <= self._through]
            self._gaps.update(gaps)
            return self._begin_pass() if in_a_stretch and not gaps else self._look(in_a_stretch=bool(gaps))

        self._drop_work()
        if not (last := self._unsearched):
            return self._begin_pass()
        self._unsearched = max(0, last - PAGE_BLOCKS)
        return self._scope.run(FindGaps(page := range(self._unsearched + 1, last + 1)), found)

    def _begin_pass(self) -> None:
        if not (gaps := sorted(self._gaps)):
            return self._search.end()
        self._has_gained = False
        # By lot, so that no step which is gone hides the older ones from every pass.
        return self._narrow(gaps, 0, len(gaps), self._ctx.random.randrange(len(gaps)))

    def _narrow(self, gaps: list[_Gap], low: int, high: int, place: int) -> None:
        def tried(filled: bool) -> None:
            first, end = (low, place) if filled else (place + 1, high)
            if first < end:
                return self._narrow(gaps, first, end, (first + end) // 2)
            return self._climb(deque(gap for gap in gaps[end:] if gap in self._gaps))

        self._fetch(gaps[place], tried)

    def _climb(self, gaps: deque[_Gap]) -> None:
        if gaps:
            return self._fetch(gaps.popleft(), lambda _: self._climb(gaps))
        if self._has_gained or self._unsearched:
            return self._look()
        self._drop_work()
        self._await(None if self._search.widen() else max(self._gaps))
        return self._scope.after(self._search.seconds_to_wait, self._look)

    def _await(self, gap: _Gap | None) -> None:
        """Call after a pass without gain, which ends with the newest gap and so with its page."""

        def filled() -> None:
            self._gaps -= {gap}
            self._awaited = None
            self._look()

        if gap != self._awaited:
            self._awaited = gap
            self._standing.forget(lambda *_: True)
            if gap:
                self._standing.secure(gap.step, self._page[1][gap.step], filled)

    def _fetch(self, gap: _Gap, then: Callable[[bool], None]) -> None:
        """`then` learns whether it is filled."""

        def filled() -> None:
            self._gaps.discard(gap)
            self._has_gained = True
            self._scope.after(0, lambda: then(True))

        def watch(work: StepRecord) -> None:
            if gap in self._gaps:
                is_given_up = any(self._fetcher.sweeps(digest) >= SWEEPS for digest in work.digests)
                then(False) if is_given_up else self._scope.after(LOOK_SECONDS, lambda: watch(work))

        def secure(works: list[tuple[int, StepRecord]] | None = None) -> None:
            if works is not None:
                self._page = gap.page, dict(works)
            if (work := self._page[1].get(gap.step)) is None:
                return filled()
            self._aggregate_store.secure(gap.step, work, filled)
            return watch(work)

        self._drop_work()
        if gap == self._awaited:
            return self._scope.after(0, lambda: then(False))
        return secure() if self._page[0] == gap.page else self._scope.run(FindGaps(gap.page), secure)
