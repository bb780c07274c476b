"""When to remind a leader, and when to wish for the next. Timing decides only speed, never safety."""

from collections.abc import Callable

from swarmgrad.protocol.agreement import Agreement
from swarmgrad.protocol.blocks import Phase
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.signing import NO_SUBJECT
from swarmgrad.protocol.stage import Stage

MIN_PATIENCE_SECONDS = 0.12
MAX_REPEAT_SECONDS = 3.0
BACKOFF = 1.5


class Pacemaker:
    def __init__(self, stage: Stage, agreement: Agreement, on_nudge: Callable[[], None]) -> None:
        self._stage, self._agreement, self._on_nudge = stage, agreement, on_nudge
        self._waiting: tuple[int, str] | None = None
        self._since = 0.0
        self._own_seconds: float | None = None
        self._timer = stage.scope.child()
        self._wishes = 0
        self._unreachable: set[PeerId] = set()

    def expect(self, what: str | None) -> None:
        """Say what I now wait for from the leader. Each new thing, and each new round, restarts the clock."""
        stage, ctx = self._stage, self._stage.ctx
        waiting = (stage.round, what) if what else None
        if waiting == self._waiting:
            return
        if self._waiting and self._waiting[0] == stage.round:
            ctx.pace.record(self._waiting[1], ctx.now - self._since)
        else:
            self._wishes = 0
        self._waiting, self._since = waiting, ctx.now
        self._timer.close()
        self._timer = stage.scope.child()
        if what:
            if self._own_seconds is None:
                self._own_seconds = stage.elapsed
            usual = ctx.pace.typical(what, max(0.5, self._own_seconds))
            failures = min(stage.round + 2 * stage.view.state.redraws, 12)
            patience = max(MIN_PATIENCE_SECONDS, 2 * usual, self._own_seconds / 4) * BACKOFF**failures
            self._timer.after(patience, lambda: self._nudge(patience))
            self.check_leader()

    def _nudge(self, patience: float) -> None:
        self._stage.retell_leader(detour=True)
        self._on_nudge()
        self._timer.after(patience, lambda: self._give_up(patience))

    def _give_up(self, patience: float) -> None:
        self._wish()
        self._timer.after(
            patience, lambda: self._nudge(min(patience * BACKOFF, max(patience, MAX_REPEAT_SECONDS)))
        )

    def _lost(self, peer: PeerId) -> bool:
        return peer in self._stage.ctx.down or peer in self._unreachable

    def check_leader(self, unreachable: PeerId | None = None) -> None:
        """A leader that is known to be gone gets no timeout. A false report is harmless: a wish needs a quorum."""
        stage = self._stage
        collector = unreachable is not None and self._wishes > 0 and unreachable == self._collector()
        if unreachable in stage.grid.voters:
            self._unreachable.add(unreachable)
        if self._waiting and (collector or (self._wishes == 0 and self._lost(stage.leader))):
            self._wishes -= collector
            self._wish()

    def _collector(self) -> PeerId:
        """The next leader that may be alive. Repeated wishes try later ones, and then start over."""
        stage = self._stage
        leaders = [stage.view.leader(stage.round + ahead) for ahead in range(1, 9)]
        leaders = [peer for peer in leaders if not self._lost(peer)] or leaders
        return leaders[(self._wishes - 1) % len(leaders)]

    def _wish(self) -> None:
        stage = self._stage
        if stage.ctx.me in stage.grid.voters:
            self._wishes += 1
            wish = stage.ctx.sign(self._agreement.ballot(Phase.WISH, NO_SUBJECT))
            stage.router.to(self._collector(), wish, detour=self._wishes > 1)
