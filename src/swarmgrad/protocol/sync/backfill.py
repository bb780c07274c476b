"""Fetching the aggregates that an archive passed over when it caught up by a checkpoint."""

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import FindGaps
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.types.blocks import StepRecord

PAGE_BLOCKS = 256


class Backfill:
    """One step at a time and newest first. Others prune the oldest, so I wait at the first that none has."""

    def __init__(self, ctx: Core, fetcher: Fetcher) -> None:
        self._ctx, self._scope = ctx, ctx.forever.child()
        self._aggregate_store = AggregateStore(ctx, fetcher, rare=True)
        self._through = 0
        self._unsearched = 0
        """The highest block that I have yet to look at."""
        self._gaps: list[tuple[int, StepRecord]] = []

    def begin(self, through: int) -> None:
        """Look at all steps up to this one. Every start loads a checkpoint, so a crash loses no gap."""
        self._scope.close()
        self._scope = self._ctx.forever.child()
        self._through, self._unsearched = through, self._ctx.view.last_height
        self._found([])

    def look_again(self) -> None:
        """Older blocks have come."""
        self.begin(self._through)

    def _found(self, gaps: list[tuple[int, StepRecord]]) -> None:
        self._gaps = [(step, work) for step, work in gaps if step <= self._through]
        self._go_on()

    def _go_on(self) -> None:
        self._aggregate_store.forget(lambda *_: True)
        if self._gaps:
            self._aggregate_store.secure(*self._gaps.pop(), self._go_on)
        elif last := self._unsearched:
            self._unsearched = max(0, last - PAGE_BLOCKS)
            self._scope.run(FindGaps(range(self._unsearched + 1, last + 1)), self._found)
