"""When to give up a round. No vote waits for training or a download, so every wait is a few round trips."""

from collections.abc import Callable
from math import inf

from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.pace import Pace
from swarmgrad.protocol.types.commits import Vote
from swarmgrad.protocol.types.run import PeerId

JITTER_SECONDS, GUESSED_SECONDS = 0.5, 0.3
MOST_PASSED = HASTY_ROUNDS = 4
PACE = "agreement"
"""The name of the time from a proposal to its commit, which is two round trips and two writes."""


def patience(pace: Pace, round: int) -> float:
    """Ample time for a block that is due. It grows with each round, so that a slow network gets enough."""
    return (JITTER_SECONDS + 3 * pace.typical(PACE, GUESSED_SECONDS)) * (1 + round)


def promptness(pace: Pace, round: int) -> float:
    """Ample time for what a quorum has sent to reach a leader, and for its answer to come back."""
    return (JITTER_SECONDS + 1.25 * pace.typical(PACE, GUESSED_SECONDS)) * (1 + round)


def hedge_seconds(pace: Pace) -> float:
    """A vote that has brought no certificate in so long also goes to the next leader."""
    return JITTER_SECONDS / 2 + 0.6 * pace.typical(PACE, GUESSED_SECONDS)


def learn(pace: Pace, seconds: float, *, failed: bool) -> None:
    """A block has taken so long from its proposal. If a round `failed` before, my patience may be too short.

    It doubles once most blocks fail in a row. A few silent leaders or one long pause do not move the median.
    """
    pace.record(PACE, max(seconds, failed * pace.last("failed") * patience(pace, 0) * 2 / 3))
    pace.record("failed", failed)


class Pacemaker:
    """There is one for each round. A vote to leave it binds me to nothing, so an early one does no harm."""

    def __init__(
        self,
        ctx: Core,
        router: Router,
        scope: Scope,
        agreement: Agreement,
        missed_turns: dict[PeerId, tuple[int, int]],
        on_overdue: Callable[[PeerId], None],
        last_turn: int,
    ) -> None:
        """`missed_turns` is as in `Carryover`, and `last_turn` is the `turn` of the round before.

        `on_overdue` is told which leader I am about to send a vote to leave.
        """
        self._ctx, self._view, self._router, self._scope = ctx, ctx.view, router, scope
        self._agreement, self._on_overdue, self._round = agreement, on_overdue, agreement.round
        self._missed_turns = missed_turns
        self._timer, self._runs_out_at = scope.child(), inf
        self.has_run_out = self._has_proposal = False
        self.turn = self._round
        """The last round whose leader I have sent my vote to leave."""
        origin = agreement.entry.origin if agreement.entry else None
        asked = range(self._round, min(last_turn, self._round + MOST_PASSED) + 1)
        self._answering = next((turn for turn in asked if ctx.view.leader(turn) == origin), 0)
        """The leaders before this round's have just left those votes unanswered, so nobody waits for them."""

    def review(self, *, is_due: bool, is_urgent: bool, is_hopeless: bool) -> None:
        """`is_due` says that I expect a block. If it `is_urgent`, its leader has nothing more to wait for."""
        is_hopeless |= self._round < self._answering
        pace, is_waiting = self._ctx.pace, self._runs_out_at < inf
        if self.turn == self._round and (is_hopeless or self._is_gone(self._view.leader(self._round))):
            self._time_out()
        elif self._agreement.candidate and not self._has_proposal and self.turn == self._round:
            self._has_proposal = True
            self._wait(patience(pace, self._round))
        elif is_urgent and not self._has_proposal:
            if self._ctx.now + (seconds := promptness(pace, self._round)) < self._runs_out_at:
                self._wait(seconds)
        elif is_due and not is_waiting:
            self._wait(patience(pace, self._round))

    def _is_gone(self, leader: PeerId) -> bool:
        """A machine that hangs or loses its power closes no link, but it should cost only one timeout."""
        ctx, roll = self._ctx, self._view.state.roll
        if leader in self._missed_turns:
            height, clock = self._missed_turns[leader]
            if max(ctx.heard.get(leader, 0), roll.voted[leader]) <= height and roll.heard[leader] <= clock:
                return True
            del self._missed_turns[leader]
        return leader in ctx.down

    def _wait(self, seconds: float) -> None:
        self._timer.close()
        self._timer, self._runs_out_at = self._scope.child(), self._ctx.now + seconds
        self._timer.at(self._runs_out_at, self._run_out)

    def _run_out(self) -> None:
        self.has_run_out = True
        self._time_out()

    def _time_out(self) -> None:
        """Each repeat goes to the leader of a later round, until one of them is there to add up the votes."""
        ctx, view = self._ctx, self._view
        first = max(self.turn + 1, self._answering)
        # Those whom I take for gone are passed over only once, since they may all be back.
        turns = range(first, self._round + len(view.voters))
        self.turn = next((turn for turn in turns if not self._is_gone(view.leader(turn))), first)
        if (
            self.has_run_out
            and not self._agreement.candidate
            and (leader := view.leader(self._round)) != ctx.me
        ):
            self._missed_turns.setdefault(leader, (view.height, view.state.clock))
        collector = view.leader(self.turn)

        def send(vote: Vote) -> None:
            if self._router.routes.star:
                self._router.to(collector, ctx.sign(vote), detour=True)
            else:
                self._router.to_leader(collector, ctx.sign(vote), widely=True)

        self._on_overdue(collector)
        if ctx.me in view.voters:
            self._agreement.time_out(send)
        self._wait(promptness(ctx.pace, self._round))
