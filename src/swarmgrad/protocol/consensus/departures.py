"""Leaving in seconds, however long a step takes.

A leaver tells every voter. While few have gone, it need not wait for a block: the others hold its notice for
the next one. Once the quorum is at stake, they interrupt the step for a *handover*: blocks without a step,
until a layout without the leavers has begun. The leavers vote in those. They publish no state hash, so a
voter can take part while a long gradient keeps it from applying the last step.
"""

from collections.abc import Callable, Iterable, Set
from math import inf

from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.effects import Milestone
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules import ledger, membership
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.rules.grid import quorum
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Entry, Signed
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Presence

NOTICE_SECONDS = 3.0
"""A leaver stays this long after its notice, to hear of the others who leave with it."""
QUICK_SECONDS = 10.0
"""While blocks come quickly it stays up to this long for its seat to go, in case others are dead."""
GRACE_SECONDS = 1.0
"""Quick steps free the seats by themselves, so nobody calls for a handover sooner than this."""
LEADER_SECONDS = 4.0
"""A leader that has not proposed a due handover in this time loses its round."""
CALL_ROUNDS = 8
"""So many leaders of one height are asked, and then its step goes on without a handover."""


class Departures:
    def __init__(
        self, ctx: Context, router: Router, pending: Callable[[], list[Entry]], on_change: Callable[[], None]
    ) -> None:
        """`pending` gives the entries that I hold, which may be of successors that wait for a block."""
        self._ctx, self._router, self._pending, self._on_change = ctx, router, pending, on_change
        self._notices: dict[PeerId, tuple[Signed, Presence]] = {}
        self._heard_at: dict[PeerId, float] = {}
        self._unanswered: Set[PeerId] = frozenset()
        self._due_since: float | None = None
        self._first_call = (0, 0)
        """The height and round of my first call for a handover at that height."""
        self._told_at: float | None = None
        self._departed = False

    @property
    def notices(self) -> list[Signed]:
        """Those that the ledger does not have yet."""
        return [signed for signed, _ in self._notices.values()]

    @property
    def noticed_at(self) -> float:
        """When a voter last began to leave."""
        ctx = self._ctx
        times = self._heard_at | ({} if self._told_at is None else {ctx.me: self._told_at})
        return max((at for peer, at in times.items() if peer in ctx.view.grid.voters), default=-inf)

    @property
    def counting(self) -> bool:
        """Whether to poll the voters to which I have no link, since their loss may make a leaver needed."""
        return self._due_since is not None or self._ctx.now < self.noticed_at + QUICK_SECONDS

    def hear(self, signed: Signed, presence: Presence) -> None:
        if signed.signer not in self._notices:
            self._ctx.view.check_signed(signed)
            if self._is_news(signed, presence):
                self._notices[signed.signer] = signed, presence
                self._heard_at[signed.signer] = self._ctx.now
                self._router.spread(signed.signer, signed)

    def has_gone(self, peer: PeerId) -> bool:
        """Its notice must tell me, since I have no link that could fail. No handover keeps it here."""
        ctx = self._ctx
        if peer not in self._notices or peer in ctx.links or ctx.view.handing_over:
            return False
        return self._due_since is None and ctx.now >= self._heard_at[peer] + QUICK_SECONDS

    def _is_news(self, signed: Signed, presence: Presence) -> bool:
        try:
            ledger.check_entry(self._ctx.view, signed)
        except Invalid:
            return False
        return membership.changes_standing(self._ctx.view.state, signed.signer, presence)

    def _spare_votes_gone(self) -> float:
        """The voters known to be gone, as a share of those that this layout or the next can spare."""
        ctx, view = self._ctx, self._ctx.view
        gone, coming = (
            {*view.state.away, *self._notices, *ctx.down, *self._unanswered},
            view.state.next_layout,
        )
        if view.state.height >= view.state.next_layout_at:
            gone |= view.state.unanswered
        groups = view.grid.voters, coming.seats if coming else ()
        return max(len(gone.intersection(g)) / max(1, len(g) - quorum(len(g))) for g in groups)

    def _frees_seats(self, entries: Iterable[Entry]) -> bool:
        view = self._ctx.view
        return membership.needs_handover(view.run.rules, ledger.foresee(view, [*self.notices, *entries]))

    def _is_due(self) -> bool:
        # Half of the spare votes is a sixth of the voters, which the hostile cannot reach alone.
        if self._spare_votes_gone() <= 1 / 2:
            return False
        if self._frees_seats(()):
            return True
        if not self._frees_seats(pending := self._pending()):
            return False
        # The successors have told only a few voters that they are here.
        ctx = self._ctx
        if self._due_since is None or ctx.now < self._due_since + QUICK_SECONDS:
            for entry in pending:
                ctx.send(sorted(ctx.links & ctx.view.grid.voters), Submit(entry))
        return True

    @property
    def pressing(self) -> bool:
        """A handover cannot wait for my model, which has had its moment to catch up."""
        ctx, since = self._ctx, self._due_since
        overdue = since is not None and ctx.now >= max(since, ctx.committed_at) + GRACE_SECONDS
        return overdue or ctx.view.handing_over

    def allows_handover(self, after: View) -> bool:
        """At less than I would call for one, since voters do not all know of the same absences."""
        return self._spare_votes_gone() > 1 / 3 and (after.handing_over or self._frees_seats(()))

    def calls_for_handover(self, round: int) -> bool:
        ctx = self._ctx
        if self._due_since is None or ctx.now < self._due_since + GRACE_SECONDS:
            return False
        if self._first_call[0] != ctx.view.height:
            self._first_call = ctx.view.height, round
        return round < self._first_call[1] + CALL_ROUNDS

    def outlasted(self, round: int, began: float) -> bool:
        """Whether a round's leader has had its time for a block of a handover."""
        ctx = self._ctx
        if ctx.view.handing_over:
            return ctx.now >= began + LEADER_SECONDS * (1 + round // CALL_ROUNDS)
        return self.calls_for_handover(round) and ctx.now >= max(self._due_since or 0, began) + LEADER_SECONDS

    def review(self, unanswered: Set[PeerId], *, polling: bool, paused: bool) -> None:
        """Call after each block and heartbeat, with who has failed a poll, and whether any may yet."""
        ctx, self._unanswered = self._ctx, unanswered
        if ctx.me != NOBODY and ctx.me not in ctx.view.state.away:
            ctx.membership.applied_at = None
        self._notices = {peer: notice for peer, notice in self._notices.items() if self._is_news(*notice)}
        if not self._is_due():
            self._due_since = None
        elif self._due_since is None:
            self._due_since = ctx.now
        if self._notices or self._due_since is not None or ctx.view.handing_over:
            self._on_change()
        if ctx.membership.leaving:
            self._give_notice()
            if not self._departed and self._is_free(polling=polling, paused=paused):
                self._departed = True
                ctx.reach(Milestone.DEPARTED, ctx.view.state.step)

    def _give_notice(self) -> None:
        ctx = self._ctx
        if ctx.me != NOBODY and (ctx.links or ctx.view.grid.voters == {ctx.me}):
            self._told_at = ctx.now if self._told_at is None else self._told_at
            self._notices.pop(ctx.me, None)
            self.hear(signed := ctx.sign(ctx.membership.presence), ctx.membership.presence)
            if ctx.me in self._notices and not ctx.seated:
                ctx.send(sorted(ctx.member_links), signed)

    def _is_free(self, *, polling: bool, paused: bool) -> bool:
        """The ledger has my notice or will get it, and either nobody needs my vote or it cannot help."""
        ctx, view = self._ctx, self._ctx.view
        asked_at = ctx.membership.applied_at
        if asked_at is not None and ctx.now < asked_at + MIN_TICK_SECONDS and not ctx.stopwatch.tick(ctx.now):
            # A block that does not advance the clock takes my request for a seat as a sign that I am there.
            return False
        if ctx.me in view.state.banned:
            return True
        if ctx.me == NOBODY:
            return not ctx.membership.for_good
        recorded = not membership.changes_standing(view.state, ctx.me, ctx.membership.presence)
        if ctx.membership.for_good and not (recorded and membership.can_spare(view.state, ctx.me)):
            # Voters may lose a notice, and I will not be back to repeat it or to end a pause.
            return False
        counted = ctx.me in view.grid.voters or membership.is_due_a_seat(view.state, ctx.me)
        if recorded and not counted:
            return True
        if self._told_at is None or ctx.now < self._told_at + NOTICE_SECONDS:
            return False
        if paused or not counted:
            return True
        if polling and ctx.now < self._told_at + QUICK_SECONDS:
            return False
        quick = ctx.now < min(ctx.committed_at + NOTICE_SECONDS, self._told_at + QUICK_SECONDS)
        if quick and membership.needs_handover(view.run.rules, view.state):
            return False
        return self._due_since is None and not view.handing_over
