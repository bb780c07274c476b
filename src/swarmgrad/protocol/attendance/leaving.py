"""The rule for leaving: stay until a block holds my notice, and voters without me have committed another.

That block shows that they have saved the ledger and its last step, since nobody votes before it has.

One who means to come back may leave its notice with the voters, if they do not need its vote.
"""

from swarmgrad.protocol.attendance.bearings import QUIET_SECONDS, Bearings
from swarmgrad.protocol.attendance.lingering import SERVING_SECONDS
from swarmgrad.protocol.consensus.departures import QUICK_SECONDS, STAY_SECONDS
from swarmgrad.protocol.context import NOBODY
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.run import PeerId

LEAVE_SECONDS = 60.0
"""The longest that most leavers wait, while the others need their votes and fail to use them."""
NOTICE_SECONDS = 3.0
"""A leaver stays this long after its notice, to hear of the others who leave with it."""
HEIR_SECONDS = 45.0
"""A leaver that the run needs waits this long for heirs to get ready. Seating them fills its minute."""


class Leaver:
    def __init__(self, bearings: Bearings) -> None:
        self._bearings, self._ctx, self._departures = bearings, bearings.ctx, bearings.departures
        self._had_a_vote = self._passes_the_run = False
        self._voters, self._voters_since = frozenset[PeerId](), 0
        self.takes_a_break = False
        """My owner's limits call for it, so no heir may keep me for long."""
        self.standing_by = False
        """I stay only for heirs that are catching up, and further steps would outrun them."""

    @property
    def is_replaced(self) -> bool:
        return self._ctx.me not in self._ctx.view.grid.voters and not self._awaits_new_voters

    @property
    def voters_are_new(self) -> bool:
        """They have yet to commit a block. A redraw begins a layout too, but mostly of the same voters."""
        state = self._ctx.view.state
        return 0 < state.height == state.membership.layout_since == self._voters_since

    @property
    def extra_seconds(self) -> float:
        """For as long as those who may take over fetch from me, and a minute more."""
        ctx = self._ctx
        fetching = self._bearings.wanted_at(ctx.links - ctx.watchers) - (self._departures.told_at or 0)
        if not self._passes_the_run or fetching <= 0:
            return 0
        if ctx.view.hostile:  # They may only pretend to lack something.
            fetching = min(fetching, SERVING_SECONDS)
        return LEAVE_SECONDS + (0 if self.takes_a_break else fetching)

    @property
    def overtime(self) -> float:
        """Beyond my minute. A handover whose blocks are still coming would stop without my vote."""
        moving = self._departures.hurried and self._ctx.now < self._ctx.committed_at + LEAVE_SECONDS / 2
        return max(LEAVE_SECONDS * moving, self.extra_seconds)

    @property
    def _awaits_new_voters(self) -> bool:
        return self._had_a_vote and self.voters_are_new

    def review(self) -> bool:
        """Returns whether I have stopped standing by."""
        view = self._ctx.view
        if view.grid.voters != self._voters:
            self._voters, self._voters_since = view.grid.voters, view.state.height
        self._had_a_vote |= self._ctx.me in view.grid.voters
        self._ctx.membership.insisting = self._ctx.me != NOBODY and self.voters_are_new
        stood_by = self.standing_by
        hurried = self._departures.hurried
        self.standing_by = self._expects_answers() if hurried else self._expects_heirs(trainees=False)
        self._passes_the_run |= self.standing_by or self._awaits_new_voters
        return stood_by and not self.standing_by

    def wait(self, since: float) -> Wait | None:
        ctx, state = self._ctx, self._ctx.view.state
        if self._bearings.finished or ctx.me in state.membership.banned:
            return None
        # One that has crashed may be back in a moment, and need my last block.
        if self._awaits_new_voters:
            return Wait.NEW_VOTERS
        if not ctx.links - ctx.watchers:
            # No block can come, but a peer that has only just started may get links yet.
            return Wait.LINK if self._departures.told_at is None and ctx.now < since + QUIET_SECONDS else None
        asked_at = ctx.membership.applied_at
        if asked_at is not None and ctx.now < asked_at + MIN_TICK_SECONDS and not ctx.stopwatch.tick(ctx.now):
            # A block that does not advance the clock takes my request for a seat as a sign that I am there.
            return Wait.REQUEST
        return None if ctx.me == NOBODY else self._wait_of_a_member()

    def _wait_of_a_member(self) -> Wait | None:
        ctx, view, told_at = self._ctx, self._ctx.view, self._departures.told_at
        counted = ctx.me in view.grid.voters or membership.is_due_a_seat(view.state, ctx.me)
        if not counted and not membership.changes_standing(view.state, ctx.me, ctx.membership.presence):
            return None
        if told_at is None or ctx.now < told_at + NOTICE_SECONDS:
            return Wait.NOTICE
        if self._bearings.near.blocked or not counted:
            return None
        # Others may be dead. Polls will tell, and quick blocks free my seat in any case.
        quick = ctx.now < ctx.committed_at + NOTICE_SECONDS
        unsettled = membership.needs_handover(view.run.rules, view.state) or not self._others_have_voted()
        soon = self._bearings.poll.searching or (quick and unsettled)
        wanted = self._departures.hurried and ctx.now < told_at + STAY_SECONDS
        if self._departures.at_stake or wanted or (soon and ctx.now < told_at + QUICK_SECONDS):
            return Wait.SEAT
        trainees = ctx.now < ctx.committed_at + QUICK_SECONDS
        return Wait.HEIR if self._expects_heirs(trainees=trainees) else None

    def _others_have_voted(self) -> bool:
        """A quorum of them, if there is one. A voter that has just come back sits out its first heights."""
        view, members = self._ctx.view, self._ctx.view.state.membership
        others = view.grid.voters - self._departures.gone()
        # A vote shows in the block after its own.
        shown = sum(
            members.seen[p] > 1 + max(self._voters_since, members.announced.get(p, 0)) for p in others
        )
        return shown >= view.quorum or len(others) < view.quorum

    def _expects_answers(self) -> bool:
        """From heirs that I have waited for. Their roll call lasts only so many blocks."""
        ctx, view, told_at = self._ctx, self._ctx.view, self._departures.told_at or 0
        if not self._passes_the_run or ctx.now >= told_at + HEIR_SECONDS + self.extra_seconds:
            return False
        awaited = {peer for peer in ctx.links - view.grid.voters if membership.owes_answer(view, peer)}
        signers = (entry.signer for entry in self._bearings.mempool.entries() if isinstance(entry, Signed))
        return bool(awaited) and awaited.isdisjoint(signers)

    def _expects_heirs(self, *, trainees: bool) -> bool:
        """The run stops when I go, unless it passes to peers that are catching up, or to `trainees` too."""
        ctx, view, departures = self._ctx, self._ctx.view, self._departures
        if departures.told_at is None or ctx.now >= departures.told_at + HEIR_SECONDS + self.extra_seconds:
            return False
        if (
            ctx.me not in view.grid.voters
            or len(view.grid.voters - (gone := departures.gone())) >= view.quorum
        ):
            return False
        state = ledger.foresee(view, [*departures.notices, *self._bearings.mempool.entries()])
        rules, members = view.run.rules, state.membership
        if membership.could_go_on(rules, state, gone):
            return False
        # Unlike a leaver that lingers, these have called since the ledger last heard of them, or never left.
        callers = {peer for peer in ctx.links & members.away if ctx.linked.get(peer, 0) > members.seen[peer]}
        callers |= ctx.links & departures.evicted & members.away
        guests = len(ctx.admitted - ctx.watchers) if rules.admission != "open" else 0
        promoted = members.probation.keys() - members.away - members.banned if trainees else set()
        roll.imagine(rules, state, callers - members.banned, promoted, guests)
        return membership.could_go_on(rules, state, gone - callers)
