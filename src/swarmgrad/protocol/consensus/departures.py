"""Leaving in seconds, however long a step takes.

A leaver tells every voter. While few have gone, it need not wait for a block: the others hold its notice for
the next one. Once the quorum is at stake, beats are *hurried*: they come at once, until a layout without the
leavers has committed a block. The leavers vote in those.
"""

from collections.abc import Callable, Iterable, Iterator, Set
from math import inf

from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.parts.grid import quorum
from swarmgrad.protocol.rules.state import clock, roll
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block, Entry, Signed
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Presence

QUICK_SECONDS = 10.0
"""While blocks come quickly it stays up to this long for its seat to go, in case others are dead."""
GRACE_SECONDS = 1.0
"""Quick steps free the seats by themselves, so no hurried beat comes sooner than this."""
STAY_SECONDS = 30.0
"""So much of a leaver's minute may go on a step. The rest is for the handover's last two blocks."""
KILL_SECONDS = 10.0
"""A shutdown may kill a leaver so soon. No handover waits while that alone would take the quorum."""
FREE_HANDOVERS, RESPITE = 3, 1 / 3
"""Each handover restarts the exchange. After so many, a step is left alone for this share of its age."""


class Departures:
    def __init__(
        self, ctx: Context, router: Router, pending: Callable[[], list[Entry]], on_change: Callable[[], None]
    ) -> None:
        """`pending` gives the entries that I hold, which may be of heirs that wait for a block."""
        self._ctx, self._router, self._pending, self._on_change = ctx, router, pending, on_change
        self._notices: dict[PeerId, tuple[Signed, Presence]] = {}
        self._reviewed = 0
        """The height at which all of them were news."""
        self._heard_at: dict[PeerId, float] = {}
        self._retracted: dict[PeerId, int] = {}
        """The step at which each peer last gave notice and then stayed."""
        self._unanswered: Set[PeerId] = frozenset()
        self._due_since: float | None = None
        self._due_height = 0
        self._seated_at = -inf
        """When the present layout began."""
        self._after_hurried_beat = False
        self._handovers, self._step_began, self._respite = 0, ctx.view.state.clock, -inf
        """The times are on the ledger's clock, so that voters agree on them."""
        self._away_before = frozenset[PeerId]()
        """As the respite began."""
        self.told_at: float | None = None

    @property
    def notices(self) -> list[Signed]:
        """Those that the ledger does not have yet."""
        return [signed for signed, _ in self._notices.values()]

    @property
    def noticed_at(self) -> float:
        """When a voter last began to leave."""
        ctx = self._ctx
        times = self._heard_at | ({} if self.told_at is None else {ctx.me: self.told_at})
        return max((at for peer, at in times.items() if peer in ctx.view.grid.voters), default=-inf)

    @property
    def counting(self) -> bool:
        """Whether to poll the voters, since their loss may make a leaver needed."""
        return self._due_since is not None or self._ctx.now < self.noticed_at + QUICK_SECONDS

    @property
    def hurried(self) -> bool:
        """Blocks come at once for the sake of leavers, who must stay to vote in them."""
        return self._due_since is not None

    @property
    def can_wait_until(self) -> float:
        """A handover can wait while leavers still vote, unless two thirds of the spare votes are silent."""
        view, lost = self._ctx.view, self._lost()
        voters, coming = view.grid.voters, view.state.membership.next_layout
        seats = set(coming.seats) if coming else voters - lost
        spare, silent = len(voters) - view.quorum, len(voters & lost)
        gains = len(seats - lost) - quorum(len(seats)) > spare - silent
        if (gains and 3 * silent >= 2 * spare) or view.grid.lacks_a_committee(lost):
            return -inf
        staying = sorted(map(self._heard_at.__getitem__, self.gone() & voters & self._heard_at.keys() - lost))
        if sum(self._ctx.now < at + KILL_SECONDS for at in staying) > spare:
            return -inf
        # It goes by the first leaver that the quorum cannot spare, so a few who never go change nothing.
        needed = staying[max(0, spare // 2 - silent) :]
        return min([max(self.hurried_since, self._seated_at), *needed]) + STAY_SECONDS

    @property
    def has_silent_seats(self) -> bool:
        """Beats would free them, or are in the middle of that."""
        view = self._ctx.view
        silent = self._lost() & view.grid.voters - view.state.membership.away
        return bool(silent) or membership.awaits_layout(view)

    @property
    def hurried_since(self) -> float:
        return inf if self._due_since is None else self._due_since

    def learn(self, block: Block) -> None:
        self._after_hurried_beat = not block.state_hash and (self.hurried or not block.seconds)
        state = self._ctx.view.state
        if state.membership.layout_since == state.height:
            self._seated_at = self._ctx.now
        if not state.training.cast:
            self._handovers, self._step_began, self._respite = 0, state.clock, -inf
        elif self._after_hurried_beat and state.membership.layout_since == state.height:
            self._handovers += 1
            if self._handovers >= FREE_HANDOVERS and self._ctx.view.hostile:
                self._respite = state.clock + RESPITE * (state.clock - self._step_began)
                self._away_before = frozenset(state.membership.away)

    def hear(self, signed: Signed, presence: Presence) -> None:
        if signed.signer not in self._notices:
            self._ctx.view.check_signed(signed)
            if self._is_news(signed, presence):
                self._notices[signed.signer] = signed, presence
                self._heard_at[signed.signer] = self._ctx.now
                self._router.spread(signed.signer, signed)

    def has_gone(self, peer: PeerId) -> bool:
        """Its notice must tell me, since I have no link that could fail. No hurry keeps it here."""
        ctx = self._ctx
        if peer not in self._notices or peer in ctx.links:
            return False
        return self._due_since is None and ctx.now >= self._heard_at[peer] + QUICK_SECONDS

    def _is_news(self, signed: Signed, presence: Presence) -> bool:
        try:
            ledger.check_entry(self._ctx.view, signed)
        except Invalid:
            return False
        return membership.changes_standing(self._ctx.view.state, signed.signer, presence)

    def gone(self) -> set[PeerId]:
        return {*self._ctx.view.state.membership.away, *self._notices, *self._lost()}

    def _lost(self) -> set[PeerId]:
        """Those who are silent, with notice or without."""
        return self._ctx.down.union(self._ctx.view.unseen, self._unanswered)

    def _is_fickle(self, peer: PeerId) -> bool:
        state = self._ctx.view.state
        return (
            roll.is_fickle(state, peer)
            or state.training.step < self._retracted.get(peer, -inf) + roll.FICKLE_STEPS
        )

    def _losses(self) -> Iterator[tuple[int, int]]:
        """For this layout and the next, how many voters are known to be gone, and how many it can spare.

        The hostile could come and go for ever. So the fickle, up to that number, count only once the quorum
        is lost without them, when they could as well stop the run by silence. In a respite, so do all,
        until more have gone in it than can be hostile. Nobody relies on the votes of those who do not count.
        """
        view, state, gone = self._ctx.view, self._ctx.view.state, self.gone()
        if state.height >= state.membership.next_layout_at:
            gone |= state.membership.unanswered
        for seats in (
            view.grid.voters,
            state.membership.next_layout.seats if state.membership.next_layout else (),
        ):
            lost, spare = gone.intersection(seats), max(1, len(seats) - quorum(len(seats)))
            fickle = min(view.hostile, sum(map(self._is_fickle, lost)))
            feigned = state.clock <= self._respite and len(lost - self._away_before) <= view.hostile
            doubted = (len(lost) if feigned else fickle) * (len(lost) <= spare)
            yield len(lost) - doubted, spare - doubted

    def _is_short_of_votes(self) -> bool:
        """Above the floor, half of the spare votes is more than the hostile hold."""
        view, short = self._ctx.view, any(2 * lost > spare for lost, spare in self._losses())
        return short or view.grid.lacks_a_committee(self._lost())

    def _frees_seats(self, entries: Iterable[Entry]) -> bool:
        view = self._ctx.view
        rules, state = view.run.rules, ledger.foresee(view, [*self.notices, *entries])
        lost, tick = self._lost(), clock.ticks_ago(state, 0)
        for peer in lost & view.grid.voters - state.membership.away:
            if state.membership.seen[peer] < tick:
                roll.mark_away(state, peer)  # As a few hurried beats would.
        return membership.needs_handover(rules, state) or membership.could_gain_votes(rules, state, lost)

    def _is_due(self) -> bool:
        state = self._ctx.view.state
        if self.hurried and state.height == state.membership.layout_since > self._due_height:
            return True
        if not (self._is_short_of_votes() or (self._after_hurried_beat and self._may_be_short_of_votes())):
            return False
        if self._frees_seats(()):
            return True
        if not self._frees_seats(pending := self._pending()):
            return False
        # The heirs have told only a few voters that they are here. One asks only once it is ready.
        ctx = self._ctx
        early = self._due_since is None or ctx.now < self._due_since + QUICK_SECONDS
        if early and ctx.me in ctx.view.grid.voters:
            for entry in pending:
                ctx.send(sorted(ctx.links & ctx.view.grid.voters), Submit(entry))
        return True

    def _may_be_short_of_votes(self) -> bool:
        """Voters do not all know of the same absences."""
        likely = any(3 * lost > spare and lost > self._ctx.view.hostile for lost, spare in self._losses())
        return likely or self._is_short_of_votes()

    def allows_hurry(self, after: View, *, interlude: bool = False) -> bool:
        """Whether to vote for an early beat. That takes less than to call for one.

        An `interlude` takes least, since it undoes no work, and shows me whom the others have lost.
        """
        curious = interlude and any(4 * lost > spare for lost, spare in self._losses())
        if self.hurried or not (curious or self._may_be_short_of_votes()):
            return self.hurried
        return membership.needs_handover(after.run.rules, after.state) or self._frees_seats(())

    def review(self, unanswered: Set[PeerId]) -> None:
        """Call after each block and heartbeat, with who has failed a poll."""
        ctx, self._unanswered = self._ctx, unanswered
        if ctx.me != NOBODY and ctx.me not in ctx.view.state.membership.away:
            ctx.membership.applied_at = None
        unchecked = self._notices if ctx.view.height != self._reviewed else {}
        self._reviewed = ctx.view.height
        for peer in [peer for peer, notice in unchecked.items() if not self._is_news(*notice)]:
            del self._notices[peer]
            if peer not in ctx.view.state.membership.away:
                self._retracted[peer] = ctx.view.state.training.step
        if not self._is_due():
            self._due_since = None
        elif self._due_since is None:
            self._due_since, self._due_height = ctx.now, ctx.view.state.height
        if self._notices or self.hurried:
            self._on_change()
        if ctx.membership.leaving:
            self._give_notice()

    def _give_notice(self) -> None:
        ctx = self._ctx
        if ctx.me != NOBODY and (ctx.links or ctx.view.grid.voters == {ctx.me}):
            self.told_at = ctx.now if self.told_at is None else self.told_at
            self._notices.pop(ctx.me, None)
            self.hear(signed := ctx.sign(ctx.membership.presence), ctx.membership.presence)
            if ctx.me in self._notices and not ctx.seated:
                ctx.send(sorted(ctx.member_links), signed)
