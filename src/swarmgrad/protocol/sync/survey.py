"""Finding out from its disk which blocks and steps an archive lacks."""

from functools import partial

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import FindFirst, FindGaps
from swarmgrad.protocol.types.blocks import StepRecord

PAGE_BLOCKS = 256
PAUSE_SECONDS = 0.5


class Survey:
    """It looks at the whole ledger once, and then again and again at the pages that had gaps."""

    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self.has_begun = self.has_looked = False
        self.blocks = 0
        """So many at the ledger's beginning are missing."""
        self.steps: tuple[int, ...] = ()
        """Those of the other blocks whose aggregates are missing."""
        self.changed_at = 0.0
        self._whole: set[range] = set()

    def begin(self) -> None:
        """Only an archive owes all its history."""
        if self._ctx.options.archive:
            self.has_begun = True
            self._ctx.forever.run(FindFirst(), self._look)

    def _look(self, first: int) -> None:
        ends = range(self._ctx.view.height, first, -PAGE_BLOCKS)
        pages = (range(max(first, end - PAGE_BLOCKS), end) for end in ends)
        self._go_on(first, [page for page in pages if page not in self._whole], [])

    def _go_on(self, first: int, pages: list[range], steps: list[int]) -> None:
        ctx = self._ctx
        if pages:
            return ctx.forever.run(FindGaps(pages[-1]), partial(self._found, first, pages, steps))
        if (found := (first - 1, tuple(steps))) != (self.blocks, self.steps):
            (self.blocks, self.steps), self.changed_at = found, ctx.now
        self.has_looked = True
        return ctx.forever.after(PAUSE_SECONDS, self.begin) if self.blocks or self.steps else None

    def _found(
        self, first: int, pages: list[range], steps: list[int], gaps: list[tuple[int, StepRecord]]
    ) -> None:
        page = pages.pop()
        if not gaps:
            self._whole.add(page)
        steps += (step for step, _ in gaps)
        self._go_on(first, pages, steps)
