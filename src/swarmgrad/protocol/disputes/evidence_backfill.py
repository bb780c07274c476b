"""Fetching the exhibits that an archive missed when their ban was new."""

from collections import deque
from collections.abc import Callable
from functools import partial

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.disputes.exhibits import Exhibits
from swarmgrad.protocol.jobs import FindBans
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.state import Case
from swarmgrad.protocol.rules.state.view import View

PAGE_BLOCKS = 32
"""The blocks that one job searches. They are few, since a step may wait behind that job."""
FIRST_PAUSE_SECONDS = 10.0


class EvidenceBackfill:
    """One case at a time. Each failure doubles its pause, so those that nobody has cost ever less."""

    def __init__(self, ctx: Context, exhibits: Exhibits, relink: Callable[[], None]) -> None:
        self._ctx, self._exhibits, self._relink = ctx, exhibits, relink
        self._due: deque[tuple[Case, float]] = deque()
        """Each with the pause that its next failure earns. The first is in hand."""

    def search(self) -> None:
        """Call at a start. Only the state names a case's jury, so I replay my ledger up to its last ban."""
        # Holding the view instead would keep all later ones in memory.
        ctx, goal = self._ctx, self._ctx.view.state

        def found(result: tuple[View, list[Case]] | None) -> None:
            if result:
                reached, lacking = result
                for case in lacking:
                    self._add(case, FIRST_PAUSE_SECONDS)
                if not reached.state.membership.banned >= goal.membership.banned:
                    last = min(reached.state.height + PAGE_BLOCKS, goal.height)
                    ctx.forever.run(FindBans(reached, last), found)

        if self._exhibits.archiving and goal.membership.banned:
            found((ledger.genesis(ctx.view.run, ctx.view.domain.run_id, ctx.view.verifier), []))

    def attempted(self, case: Case, saved: bool, pause: float = FIRST_PAUSE_SECONDS) -> None:
        if self._exhibits.archiving and not saved:
            self._ctx.forever.after(pause, partial(self._add, case, 2 * pause))

    def _add(self, case: Case, pause: float) -> None:
        self._due.append((case, pause))
        if len(self._due) == 1:
            self._go_on()

    def _go_on(self) -> None:
        if self._due:
            self._exhibits.retry(self._due[0][0], self._ended, self._relink)
        self._relink()

    def _ended(self, saved: bool) -> None:
        case, pause = self._due.popleft()
        self.attempted(case, saved, pause)
        self._go_on()
