"""Leaving in seconds, however long a step takes.

A leaver tells every voter. While few have gone, it need not wait for a block: the others hold its notice for
the next one. Once the quorum is at stake, beats are *hurried*: they come at once, until a layout without the
leavers has committed a block. The leavers vote in those.

The hostile may keep their seats and withhold their votes, so the honest have fewer to spare than it seems.
Once those run low, beats are hurried only as far as undoes no work, and the step's block seats the layout.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Set
from functools import partial
from itertools import chain
from math import inf

from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.parts import forfeits
from swarmgrad.protocol.rules.parts.grid import fewest_witnesses, quorum
from swarmgrad.protocol.rules.state import clock, roll
from swarmgrad.protocol.rules.state.leaders import LIVELY_BLOCKS
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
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
QUICK_ROUND_TRIPS = 8
"""A step that takes no more than these and the grace changes the seats nearly as soon as beats would."""
TOGETHER_SECONDS = 2.0
"""Notices so close may be of one shutdown. If they hold half of the spare votes, no handover waits."""
FREE_HANDOVERS, RESPITE = 3, 1 / 3
"""Each handover restarts the exchange. After so many, a step is left alone for this share of its age."""
VAIN_BEATS = 3
"""Liars can take each notice back within its block. So after so many, prudence waits for a step or a tick."""
SPARE_BEATS = 4
"""The early beats that a leader may make beyond the usual allowance."""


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
        self.at_stake = False
        """The quorum is, so the hurry may end an exchange."""
        self._signers: deque[Iterable[PeerId]] = deque(maxlen=LIVELY_BLOCKS)
        """Of the last certificates. The ledger's record would also count mere signs of life."""
        self._later_seats_gain = False
        """A layout that was dealt now would have more votes to spare, and the coming one holds that up."""
        self._seated_at = -inf
        """When the present layout began."""
        self._after_hurried_beat = self._tick_is_late = False
        self._vain_beats = 0
        """Hurried ones that have brought no change of seats nearer."""
        self._early_beats: dict[PeerId, int] = {}
        self._handovers, self._step_began, self._respite = 0, ctx.view.state.clock, -inf
        """The times are on the ledger's clock, so that voters agree on them."""
        self._away_before = frozenset[PeerId]()
        """As the respite began."""
        self.told_at: float | None = None
        self.evicted: set[PeerId] = set()
        """Those whom I have seen lose their seats by silence, and not by their own notice."""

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
        return self.at_stake or self._ctx.now < self.noticed_at + QUICK_SECONDS

    @property
    def hurried(self) -> bool:
        """Blocks come at once to change the seats, and leavers stay to vote in them."""
        return self._due_since is not None

    @property
    def steps_are_quick(self) -> bool:
        return self._ctx.step_seconds <= GRACE_SECONDS + QUICK_ROUND_TRIPS * self._ctx.round_trip_seconds

    @property
    def can_wait_until(self) -> float:
        """A handover can wait while leavers still vote, unless two thirds of the spare votes are silent."""
        if not self.at_stake:
            return inf
        view, lost = self._ctx.view, self._lost()
        voters, coming = view.grid.voters, view.state.membership.next_layout
        seats = set(coming.seats) if coming else voters - lost
        spare, silent = len(voters) - view.quorum, len(voters & lost)
        gains = len(seats - lost) - quorum(len(seats)) > spare - silent or self._later_seats_gain
        reliable = spare if self._has_respite or self.steps_are_quick else max(1, spare - self._withheld)
        if (gains and 3 * silent >= 2 * reliable) or view.grid.lacks_a_committee(lost):
            return -inf
        staying = sorted(map(self._heard_at.__getitem__, self.gone() & voters & self._heard_at.keys() - lost))
        recent = [at for at in staying if self._ctx.now < at + KILL_SECONDS]
        halves = zip(recent, recent[max(1, spare // 2) :], strict=False)
        together = not self._handovers and any(last < first + TOGETHER_SECONDS for first, last in halves)
        if len(recent) > spare or together:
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
    def evicts(self) -> bool:
        """Interludes are of use although a layout is ready, since the next roster would have the dead."""
        return self.hurried and bool(self._evictable(self._ctx.view.state))

    @property
    def lacks_only_seats(self) -> bool:
        """Those who stay hold every saved step, but have no quorum unless members like me take seats."""
        view, gone = self._ctx.view, self.gone() | {self._ctx.me}
        if len(view.grid.voters - gone) < fewest_witnesses(len(view.grid.voters), view.hostile):
            return False
        state = self._foresee(())
        if self._ctx.me not in roll.members(state):
            return False
        roll.mark_away(state, self._ctx.me)  # A seat that I still hold may be all that they are short of.
        return not membership.could_go_on(view.run.rules, state, gone)

    @property
    def hurried_since(self) -> float:
        return inf if self._due_since is None else self._due_since

    def learn(self, block: Block) -> None:
        self._after_hurried_beat = not block.state_hash and (self.hurried or not block.seconds)
        state = self._ctx.view.state
        self.evicted.update(news.peer for news in self._ctx.view.news if news.event == "evicted")
        self.evicted &= state.membership.away
        if block.parent_certificate:
            self._signers.append(bitmap.unpack(block.parent_certificate.signers))
        self._tick_is_late = not block.seconds and self._ctx.stopwatch.tick(self._ctx.now) > 0
        if state.membership.layout_since == state.height:
            self._seated_at = self._ctx.now
        elif self._after_hurried_beat:
            self._vain_beats += not (self.evicts or membership.awaits_layout(self._ctx.view))
        if block.work or (block.seconds and not self.hurried):
            self._vain_beats = 0
        if not state.training.cast:
            self._handovers, self._step_began, self._respite = 0, state.clock, -inf
        elif self._after_hurried_beat and state.membership.layout_since == state.height:
            self._handovers += 1
            if self._handovers >= FREE_HANDOVERS and self._ctx.view.hostile:
                self._respite = state.clock + RESPITE * (state.clock - self._step_began)
                self._away_before = frozenset(state.membership.away)

    def count_turn(self, leader: PeerId, block: Block) -> None:
        if not (block.state_hash or block.seconds):
            forfeits.count(self._early_beats, [leader])

    def passes_turns(self, leader: PeerId) -> bool:
        """It knows the draw that its step would give, and a beat in its place costs it no turn."""
        view = self._ctx.view
        return view.hostile > 0 and leader in forfeits.excess(
            self._early_beats, view.grid.voters, SPARE_BEATS
        )

    def hear(self, signed: Signed, presence: Presence) -> None:
        if signed.signer not in self._notices:
            self._ctx.view.check_signed(signed)
            if self._is_news(signed, presence):
                together = self._ctx.now < max(self._heard_at.values(), default=-inf) + TOGETHER_SECONDS
                self._notices[signed.signer] = signed, presence
                self._heard_at[signed.signer] = self._ctx.now
                self._router.spread(signed.signer, signed)
                if together and not self.hurried and self._is_short_of_votes():
                    self._review_hurry()
                    self._on_change()

    def has_gone(self, peer: PeerId) -> bool:
        """Its notice must tell me, since I have no link that could fail. No hurry keeps it here."""
        ctx = self._ctx
        if peer not in self._notices or peer in ctx.links:
            return False
        stay = STAY_SECONDS if self.hurried else QUICK_SECONDS
        return not self.at_stake and ctx.now >= self._heard_at[peer] + stay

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

    @property
    def _withheld(self) -> int:
        """The hostile votes that may be missing already. No work is undone for those that still come.

        One vote shows nothing, since even a withholder signs the block that it leads.
        """
        view, votes = self._ctx.view, Counter(chain.from_iterable(self._signers))
        voting = (peer for peer, count in votes.items() if count >= min(2, len(self._signers)))
        return min(view.hostile, len(view.grid.voters.difference(self.gone(), voting)))

    @property
    def _has_respite(self) -> bool:
        return self._ctx.view.state.clock <= self._respite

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
            # A certificate closes at a quorum, so some live voters have always yet to answer.
            # Only if the layout cannot begin without them is that silence a sign.
            spared = view.grid.voters if membership.layout_is_ready(view) else frozenset()
            gone |= state.membership.unanswered - spared
        for seats in (
            view.grid.voters,
            state.membership.next_layout.seats if state.membership.next_layout else (),
        ):
            lost, spare = gone.intersection(seats), max(1, len(seats) - quorum(len(seats)))
            fickle = min(view.hostile, sum(map(self._is_fickle, lost)))
            feigned = self._has_respite and len(lost - self._away_before) <= view.hostile
            doubted = (len(lost) if feigned else fickle) * (len(lost) <= spare)
            yield len(lost) - doubted, spare - doubted

    def _is_short_of_votes(self) -> bool:
        view, short = self._ctx.view, any(2 * lost > spare for lost, spare in self._losses())
        return short or view.grid.lacks_a_committee(self._lost())

    def _foresee(self, entries: Iterable[Entry]) -> State:
        state = ledger.foresee(self._ctx.view, [*self.notices, *entries])
        for peer in self._evictable(state):
            roll.mark_away(state, peer)
        return state

    def _evictable(self, state: State) -> list[PeerId]:
        """The silent whom a few hurried beats would mark as away. The first of those may be a tick."""
        ctx, members = self._ctx, state.membership
        tick = inf if ctx.stopwatch.tick(ctx.now) else clock.ticks_ago(state, 0)
        return [
            peer for peer in self._lost() & ctx.view.grid.voters - members.away if members.seen[peer] < tick
        ]

    def _gains_votes(self, state: State) -> bool:
        return membership.could_gain_votes(self._ctx.view.run.rules, state, self._lost())

    def _frees_seats(self, entries: Iterable[Entry]) -> bool:
        state = self._foresee(entries)
        return membership.needs_handover(self._ctx.view.run.rules, state) or self._gains_votes(state)

    def _honest_votes(self) -> tuple[int, int]:
        """How many are known to be gone, and how many more could go if none of the hostile voted.

        Leavers vote for a while yet, and quick steps free their seats in that time.
        """
        view = self._ctx.view
        gone = len(view.grid.voters & (self._lost() if self.steps_are_quick else self.gone()))
        return gone, len(view.grid.voters) - view.quorum - view.hostile - gone

    def _may_be_prudent(self, unknown: int = 0) -> bool:
        view, (gone, left) = self._ctx.view, self._honest_votes()
        gone, left = gone + unknown, left - unknown
        return gone > 0 and 8 * gone >= left and len(view.grid.voters) >= view.voters_to_begin

    def _is_prudent(self, entries: Iterable[Entry], *, begun: bool) -> bool:
        """Over a quarter of the honest spare votes are gone, or fewer if others have come for the seats."""
        view, (gone, left) = self._ctx.view, self._honest_votes()
        state = self._foresee(entries)
        come = len(roll.members(state) - state.membership.away - view.grid.voters)
        many = (1 + begun) * (3 * gone + come) > left + 2
        return many and self._gains_votes(state)

    def _honest_votes_run_out(self, weight: int) -> bool:
        """The hostile can feign this, so a step has its respite, and notices count only for one handover."""
        gone, left = self._honest_votes()
        counted = len(self._lost() & self._ctx.view.grid.voters) if self._handovers else gone
        left += gone - counted + self._ctx.view.hostile - self._withheld
        return counted > 0 and not self._has_respite and (left <= 0 or left + 1 < weight * counted)

    def _review_hurry(self) -> None:
        ctx, state, begun = self._ctx, self._ctx.view.state, self._after_hurried_beat
        if self.hurried and state.height == state.membership.layout_since > self._due_height:
            return
        short = self._is_short_of_votes() or (begun and self._may_be_short_of_votes())
        short = short and self._is_due(self._frees_seats)
        prudent = not short and self._vain_beats < VAIN_BEATS and self._may_be_prudent()
        prudent = prudent and self._is_due(partial(self._is_prudent, begun=begun or self.hurried))
        self.at_stake = short or (prudent and self._honest_votes_run_out(1))
        self._later_seats_gain = self.at_stake and self._gains_votes(self._foresee(()))
        if not (short or prudent):
            self._due_since = None
        elif self._due_since is None:
            self._due_since, self._due_height = ctx.now, state.height

    def _is_due(self, helps: Callable[[Iterable[Entry]], bool]) -> bool:
        if helps(()):
            return True
        if not ((pending := self._pending()) and helps(pending)):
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

    def allows_hurry(self, after: View, *, harmless: bool = False) -> bool:
        """Whether to vote for an early beat. That takes less than to call for one.

        One that is `harmless` takes least, since it undoes no work, and shows me whom the others have lost.
        """
        ctx = self._ctx
        # Its leader may have lost a voter to which I have no link.
        unknown = bool(ctx.view.hostile and ctx.view.grid.voters - ctx.links - ctx.down - {ctx.me})
        if self.at_stake or (harmless and (self.hurried or self._may_be_prudent(2 * unknown))):
            return True
        curious = harmless and any(4 * lost > spare for lost, spare in self._losses())
        if not (curious or self._may_be_short_of_votes() or self._honest_votes_run_out(3)):
            return False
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
        self._review_hurry()
        # A block shows those who signed its parent. If it were the tick, the dead would last until the next.
        ctx.stopwatch.defers = self.evicts and not self._tick_is_late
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
