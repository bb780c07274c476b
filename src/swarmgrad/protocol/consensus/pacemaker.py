"""When to remind a leader, and when to vote for the next. Timing decides only speed, never safety."""

from collections.abc import Callable
from math import inf, sqrt

from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.membership.shortage import awaits_restarts
from swarmgrad.protocol.rules.state.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Vote

MIN_PATIENCE_SECONDS = 0.12
"""The shortest wait for a leader."""
MAX_REPEAT_SECONDS = 1.5
"""The longest pause between repeats of my timeout vote, unless steps are slow."""
IDLE_SECONDS = 0.25
"""A leader's shortest rest before a block without a step."""
UNFIT_SECONDS = 5.0
"""The same while too many are unfit, which lasts until people have acted."""
BACKOFF = 1.5
"""The factor by which each round that times out lengthens the waits."""
GRACE = 0.75
"""After a reminder, the leader has this share of my patience to answer: over a round trip."""
LEADERS_GRACE = 3
"""The grace that a leader gives itself. It is longer, since its timeout vote ends the round for all."""
SLICES = "slices"
"""The wait for a proposal's slices. It is rarely the leader's fault, and a new round would not shorten it."""
PLAN, PREPARE = "plan", "prepare"
CHECKS, STAND_INS = "checks", "stand-ins"
"""The waits for a proposal once my own checks are done: before the leader has called for more, and after."""
ANNOUNCEMENT, EMPTY_PREPARE, COMMIT = ROUND_TRIPS = "announcement", "empty prepare", "commit"
"""These waits hold no work, so a leader that fails in one is replaced in a few round trips."""
MAX_JITTER_SECONDS = 1.0
"""What a busy machine may add to a round trip."""
COLLECTORS = 8
"""How many of the coming leaders get my repeated timeout votes, in turn."""
OUTLIER = 4
"""A wait counts for at most this many times my patience, so that a pause does not set the next timeout."""


def idle_seconds(stage: Stage) -> float:
    """A leader's rest before a block without a step. Terms count blocks, and jurors need time to compute."""
    if awaits_restarts(stage.view):
        return UNFIT_SECONDS
    trying = stage.view.state.trials.cases
    return max(IDLE_SECONDS, stage.ctx.step_seconds / 2 if trying else 0)


def backoff(stage: Stage, timeouts: int, *, after_redraws: bool = True) -> float:
    """Only rounds that timed out lengthen a wait. One redraw is usually for the dead, not the slow.

    Redraws from before I took part do not show that my waits are too short, and those begin as ample guesses.
    """
    state = stage.view.state
    redraws = min(state.membership.redraws, state.height - stage.ctx.resumed_height)
    return float(BACKOFF ** min(timeouts + 2 * after_redraws * max(0, redraws - 1), 12))


class Pacemaker:
    """I vote to leave a round when a wait for its leader times out, or when the round is hopeless."""

    def __init__(
        self,
        stage: Stage,
        agreement: Agreement[Block, View],
        on_nudge: Callable[[], None],
        ask: Callable[[list[PeerId]], None],
    ) -> None:
        self._ask = ask
        self._stage, self._agreement, self._on_nudge = stage, agreement, on_nudge
        self._round = stage.round
        self.waiting: str | None = None
        self._since = self._patience = self._rest = 0.0
        self._waits = stage.waits
        self._timer = stage.voting.child()
        self._repeats, self._timeouts = 0, stage.waits.failures
        self._timed_out = self._step_failed = self._leaving = False

    def expect(self, what: str | None, worked: float) -> None:
        """Say what I now wait for from the leader. Each new thing, and each new round, restarts the clock.

        `worked` is how long my own part of the step took, which stands in for waits that I have never timed.
        """
        stage, ctx = self._stage, self._stage.ctx
        self._follow_step(what)
        if stage.round != self._round:
            self._timeouts += self._timed_out
            self._round, self._repeats, self._timed_out = stage.round, 0, False
        elif what == self.waiting:
            return
        elif self.waiting and not (what == EMPTY_PREPARE and stage.training):
            # A redraw ends a wait only when it has timed out, so that time would compound.
            longest = OUTLIER * max(self._patience, self._sending)
            ctx.pace.record(self.waiting, min(ctx.now - self._since, longest))
        self.waiting, self._leaving = what, False
        self._since = ctx.now if what in ROUND_TRIPS else self._waits.since
        self._restart_timer()
        if what:
            # A redraw has been voted on, so round trips are not what has made it necessary.
            factor = backoff(stage, self._timeouts, after_redraws=what not in ROUND_TRIPS)
            self._patience = self._patience_for(what, worked) * factor
            self._rest = 0 if stage.training or what in ROUND_TRIPS else idle_seconds(stage)
            self._after(self._patience + self._rest, self._remind)

    def end(self) -> None:
        """A block has been committed. If it is an interlude, the step's own wait goes on."""
        ctx = self._stage.ctx
        if self.waiting == COMMIT:
            ctx.pace.record(COMMIT, min(ctx.now - self._since, OUTLIER * self._patience))

    def _follow_step(self, what: str | None) -> None:
        """A long wait goes on through rounds that end for other reasons, or attackers could renew it."""
        waits, now = self._waits, self._stage.ctx.now
        if self._stage.round != self._round:
            waits.failures += self._step_failed
            if self._step_failed:
                waits.spent.clear()
            if self._step_failed or now < waits.since + MIN_TICK_SECONDS:
                waits.awaited, self._step_failed = None, False
        if what not in ROUND_TRIPS and what != waits.awaited:
            if {what, waits.awaited} & {PLAN, SLICES, PREPARE} and now >= waits.since + MIN_TICK_SECONDS:
                waits.spent[waits.awaited] = now - waits.since
            waits.awaited, waits.since = what, now - waits.spent.pop(what, 0)

    def _after(self, seconds: float, action: Callable[[], None], waited: float = 0) -> None:
        """`seconds` after I have `waited` so long. A leader that inherits the wait has a moment to act."""
        left = self._since + waited + seconds - self._stage.ctx.now
        since = self._since - self._stage.ctx.now
        delay = min(seconds, max(left, LEADERS_GRACE * self._round_trip))
        self._timer.allow(delay, lambda: since + self._sending, action)

    @property
    def _sending(self) -> float:
        """What the bytes behind this wait may take, on lines too slow for its usual time to tell."""
        return self._stage.ctx.untimed_seconds * (self._stage.training and self.waiting not in ROUND_TRIPS)

    def _restart_timer(self) -> None:
        self._timer.close()
        self._timer = self._stage.voting.child()

    @property
    def _round_trip(self) -> float:
        """Ample for a word with the leader, however long the step's work takes."""
        ctx = self._stage.ctx
        jitter = min(ctx.step_seconds / 8, MAX_JITTER_SECONDS)
        # The wait for a prevote's certificate holds a round trip, and is timed before the first commit is.
        guess = min(ctx.pace.typical(PREPARE, inf), MAX_JITTER_SECONDS)
        return max(MIN_PATIENCE_SECONDS, 2 * (ctx.round_trip_seconds or guess), jitter)

    def _patience_for(self, what: str, worked: float) -> float:
        ctx = self._stage.ctx
        if what in ROUND_TRIPS:
            return self._round_trip
        if self._waits.own_seconds is None:
            # Work that I had ready says nothing of how long the others need. After redraws, my own
            # waits for tiles were already longer by their backoff, which must not count twice.
            worked = max(worked / backoff(self._stage, 0), ctx.pace.typical("step", 0) / 2)
            self._waits.own_seconds = min(worked, OUTLIER * ctx.step_seconds)
        usual = ctx.pace.typical(what, max(0.5, self._waits.own_seconds))
        least = self._waits.own_seconds / (1.5 if what == SLICES else 4)
        if what == PREPARE:
            # No gradient stands between a proposal and its votes.
            least -= ctx.gradient_seconds / 4
        elif what == "plan":
            # Medians lag, and another column's tiles may have become much slower than mine.
            least = max(least, min(ctx.pace.last(what), ctx.step_seconds / 2))
            # On slow links they may also take all of a usual step, however early mine were.
            unspent = ctx.pace.typical("step", 0) - ctx.pace.typical("agreement", inf) - self._stage.elapsed
            least = max(least, unspent)
        elif what in (CHECKS, STAND_INS):
            # These are usually over at once, and otherwise take a few more gradients.
            turns = sqrt(1 + self._stage.view.lines.confirming.lead)
            least = max(least, turns * ctx.gradient_seconds, ctx.step_seconds / 2 if what == STAND_INS else 0)
        return max(MIN_PATIENCE_SECONDS, 1.5 * ctx.round_trip_seconds, 2 * usual, least)

    def _remind(self) -> None:
        stage = self._stage
        if self.waiting != ANNOUNCEMENT:
            # A leader that is not there says nothing of how long the work takes.
            self._timed_out = True
            self._step_failed |= self.waiting not in ROUND_TRIPS
            self._nudge()
        elif stage.leader in stage.ctx.links:
            # Its predecessor may have kept the last commit from it.
            self._ask([stage.leader])
        grace = GRACE * self._patience
        if stage.leader == stage.ctx.me:
            # Owners change, so another column may be a step behind mine although it never was before.
            lag = max(stage.ctx.pace.last(PLAN), stage.ctx.step_seconds / 2) if self.waiting == PLAN else 0
            grace = LEADERS_GRACE * max(self._patience, lag)
        self._after(grace, self.leave, self._patience + self._rest)

    def _nudge(self) -> None:
        self._stage.outbox.retell_leader(detour=True)
        self._on_nudge()

    def leave(self) -> None:
        """Vote to leave this round, and go on doing so until it ends or its leader makes progress."""
        if not self._leaving:
            self._leaving = True
            self._restart_timer()
            self._repeat(self._round_trip)

    def _repeat(self, interval: float) -> None:
        """Repeats do not slow down for long, so that a paused swarm resumes soon after it can."""
        longest = max(MAX_REPEAT_SECONDS, min(self._stage.ctx.step_seconds, MIN_TICK_SECONDS) / 2)

        def again() -> None:
            if interval >= min(self._patience, longest):
                self._nudge()
            self._repeat(min(interval * BACKOFF, longest))

        self._send_timeout()
        self._timer.after(min(interval, longest), again)

    def _send_timeout(self) -> None:
        """The next leader counts the votes. A repeat also tries a later one, in case that is silent too."""
        stage, repeats = self._stage, self._repeats
        leaders = [stage.view.leader(stage.round + ahead) for ahead in range(1, 3 * COLLECTORS)]
        alive = [peer for peer in leaders if peer not in stage.ctx.down] or leaders
        collectors = list(dict.fromkeys(alive))[:COLLECTORS]
        self._repeats += 1

        def send(vote: Vote) -> None:
            signed = stage.ctx.sign(vote)
            for peer in dict.fromkeys([collectors[0], collectors[repeats % len(collectors)]]):
                stage.router.to(peer, signed, detour=repeats > 0)

        if stage.ctx.me in stage.grid.voters:
            self._agreement.time_out(send)
