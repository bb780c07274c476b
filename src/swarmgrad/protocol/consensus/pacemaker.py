"""When to remind a leader, and when to wish for the next. Timing decides only speed, never safety."""

from collections import defaultdict
from collections.abc import Callable

from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.ledger import REDRAW_ROUND
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import Vote

MIN_PATIENCE_SECONDS = 0.12
MAX_REPEAT_SECONDS = 1.5
IDLE_SECONDS = 0.25
HALTED_SECONDS = 5.0
"""A halt lasts until people have acted, and its blocks only carry their peers' reports."""
BACKOFF = 1.5
GRACE = 0.75
"""After a reminder, the leader or its deputy has this share of my patience to answer: over a round trip."""
LEADERS_GRACE = 3
"""A leader's own wish ends its round for everybody, and it may be the quickest of them."""
SLICES = "slices"
"""The wait for a proposal's slices. It is rarely the leader's fault, and a new round would not shorten it."""
AUDITS = "audits"
"""The wait for a proposal, where audits follow their auditors' own gradients and so take as long again."""
EMPTY_PREPARE = "empty prepare"
COLLECTORS = 8
OUTLIER = 4
"""A wait counts for at most this many times my patience, so that a pause does not set the next timeout."""


def idle_seconds(stage: Stage) -> float:
    """A leader's rest before a block without a step. Terms count blocks, and jurors need time to compute."""
    if stage.view.state.halted_at:
        return HALTED_SECONDS
    trying = stage.view.state.cases and not stage.view.handing_over
    return max(IDLE_SECONDS, stage.ctx.step_seconds / 2 if trying else 0)


def backoff(stage: Stage, timeouts: int) -> float:
    """Only rounds that timed out lengthen a wait. One redraw is usually for the dead, not the slow."""
    return float(BACKOFF ** min(timeouts + 2 * max(0, stage.view.state.redraws - 1), 12))


class Pacemaker:
    def __init__(self, stage: Stage, agreement: Agreement, on_nudge: Callable[[], None]) -> None:
        self._stage, self._agreement, self._on_nudge = stage, agreement, on_nudge
        self._round = stage.round
        self._waiting: str | None = None
        self._since = self._patience = 0.0
        self._own_seconds: float | None = None
        self._timer = stage.scope.child()
        self._wishes = self._timeouts = 0
        self._timed_out = False
        self._collector: PeerId | None = None
        self._bounces: defaultdict[PeerId, set[PeerId]] = defaultdict(set)

    def expect(self, what: str | None, worked: float) -> None:
        """Say what I now wait for from the leader. Each new thing, and each new round, restarts the clock.

        `worked` is how long my own part of the step took, which stands in for waits that I have never timed.
        """
        stage, ctx = self._stage, self._stage.ctx
        if stage.round != self._round:
            self._timeouts += self._timed_out
            if self._timed_out:
                ctx.failed_leaders[stage.view.leader(self._round)] = stage.height
            self._timed_out = False
            self._round, self._wishes, self._collector = stage.round, 0, None
        elif what == self._waiting:
            return
        elif self._waiting and not (what == EMPTY_PREPARE and stage.training):
            # A redraw ends a wait only when it has timed out, so that time would compound.
            ctx.pace.record(self._waiting, min(ctx.now - self._since, OUTLIER * self._patience))
        self._waiting, self._since = what, ctx.now
        self._timer.close()
        self._timer = stage.scope.child()
        if what:
            if self._own_seconds is None:
                # Work that I had done ahead says nothing of how long the others need.
                worked = max(worked, ctx.pace.typical("step", 0) / 2)
                self._own_seconds = min(worked, OUTLIER * ctx.step_seconds)
            usual = ctx.pace.typical(what, max(0.5, self._own_seconds))
            least = self._own_seconds / (1.5 if what == SLICES else 4)
            if what == AUDITS:
                least = max(least, min(self._own_seconds, FULL_EFFORT * ctx.pace.typical("gradient", 0)))
            self._patience = max(MIN_PATIENCE_SECONDS, 2 * usual, least) * backoff(stage, self._timeouts)
            self._timer.after(self._patience + (0 if stage.training else idle_seconds(stage)), self._remind)

    def _remind(self) -> None:
        self._timed_out, self._stage.overdue_round = True, self._round
        self._nudge()
        grace = LEADERS_GRACE if self._stage.leader == self._stage.ctx.me else GRACE
        self._timer.after(grace * self._patience, lambda: self._give_up(self._patience))

    def _nudge(self) -> None:
        self._stage.retell_leader(detour=True)
        self._on_nudge()

    def _give_up(self, interval: float) -> None:
        """Repeats do not slow down for long, so that a paused swarm resumes soon after it can."""
        if self._wishes:
            self._nudge()
        self._wish()
        longest = max(MAX_REPEAT_SECONDS, self._stage.ctx.step_seconds / 2)
        self._timer.after(min(interval, longest), lambda: self._give_up(min(interval * BACKOFF, longest)))

    def on_bounce(self, relay: PeerId, peer: PeerId) -> None:
        if peer in self._stage.grid.voters and relay in self._stage.grid.place:
            self._bounces[peer].add(relay)

    def _lost(self, peer: PeerId) -> bool:
        """It takes all the relays' word, or one hostile neighbour could depose every leader."""
        stage, ctx = self._stage, self._stage.ctx
        if peer in ctx.down or peer not in self._bounces or peer in ctx.links or peer == ctx.me:
            return peer in ctx.down
        return self._bounces[peer].issuperset(stage.router.relays(peer))

    def _leaderless(self) -> bool:
        """The leader is lost, or it let a round time out and has given no sign of life since."""
        stage, ctx, leader = self._stage, self._stage.ctx, self._stage.leader
        failed = ctx.failed_leaders.get(leader, 0)
        unseen = failed > 0 and stage.view.state.seen[leader] <= failed < stage.height
        silent = unseen and leader != ctx.me and not ctx.is_lively(leader)
        return self._lost(leader) or (stage.round == 0 and silent)

    def check_round(self, sitting_out: set[PeerId], *, forfeit: bool) -> None:
        """A round that cannot succeed gets no timeout: its leader, a column or a quorum is missing."""
        stage, ctx = self._stage, self._stage.ctx
        if self._collector is not None:
            if self._lost(self._collector) and not self._lost(self._collectors()[0]):
                self._wish()
        elif forfeit or self._leaderless():
            self._wish()
        elif absent := ctx.down | sitting_out:
            # Only a certain failure counts, since liars may be most of my links. A redraw needs no column.
            no_quorum = sitting_out and len(stage.grid.voters - absent) < stage.view.quorum
            if no_quorum or (stage.round < REDRAW_ROUND and stage.lacks_a_column(absent)):
                self._wish()

    def _collectors(self) -> list[PeerId]:
        """The next leaders that may be alive."""
        stage = self._stage
        leaders = [stage.view.leader(stage.round + ahead) for ahead in range(1, 3 * COLLECTORS)]
        return list(dict.fromkeys([peer for peer in leaders if not self._lost(peer)] or leaders))[:COLLECTORS]

    def _wish(self) -> None:
        """A repeated wish also tries a later leader, in case the first is silent."""
        stage, collectors, repeats = self._stage, self._collectors(), self._wishes
        self._wishes, self._collector = repeats + 1, collectors[0]

        def send(wish: Vote) -> None:
            signed = stage.ctx.sign(wish)
            for peer in dict.fromkeys([collectors[0], collectors[repeats % len(collectors)]]):
                stage.router.to(peer, signed, detour=repeats > 0)

        if stage.ctx.me in stage.grid.voters:
            self._agreement.wish(send)
