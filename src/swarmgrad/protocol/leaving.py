"""When a peer may stop: after its notice, at the end of the run, or once the ledger has rejected it."""

from collections import defaultdict
from math import inf

from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.data import holders
from swarmgrad.protocol.data.audit import MOST_WITNESSES
from swarmgrad.protocol.debts import Debts
from swarmgrad.protocol.effects import Inquire, Leave, Milestone
from swarmgrad.protocol.follower import Follower
from swarmgrad.protocol.lifecycle import Course, Owed, Turn, Wait
from swarmgrad.protocol.lingering import QUIET_SECONDS, SERVING_SECONDS, Lingerer
from swarmgrad.protocol.network import Network
from swarmgrad.protocol.rules import revisions, seats
from swarmgrad.protocol.rules.roll import newcomers

LEAVE_SECONDS = 60.0
"""The longest wait for the ledger, for the others to get my last step, and for my own disk."""
NOTICE_SECONDS, HEIR_SECONDS = 4.0, 45.0
"""A leaver that the run needs stays for the first, and for the second while others are getting ready."""
NOTICEABLE_SECONDS = 8.0
"""The log names what I still wait for after so long."""
PATIENCE = {Wait.MEMBERSHIP: QUIET_SECONDS, Wait.LINK: 15.0, Wait.PAUSE: 15.0, Wait.WITNESSES: 15.0}
"""A leave for good fails after so long for one of these. For an heir it waits as long as any leaver."""
PUNCH_SECONDS = 20.0
"""The last member with an open port relays for so long, in which the others make three attempts to punch."""
UNWANTED_SECONDS = 10.0
"""I give up on data once nobody has copied or shown any for so long."""


class Leaving:
    """A leaver votes until a block has been committed without its seat, and then serves the last step.

    If the run cannot spare its seat, it waits only until the ledger has its notice. The run may then pause.
    The owner of a peer that leaves for good will delete its key, so that takes the ledger's word, and
    evidence that others hold its last step and its data.
    """

    def __init__(self, ctx: Core, network: Network, follower: Follower) -> None:
        self._ctx, self._network, self._follower = ctx, network, follower
        self.debts = Debts(ctx, network, follower)
        self.lingerer = Lingerer(ctx, network.server, follower, self.debts)
        self.wait: Wait | None = None
        self._reason = ""
        """Why my owner's limits let me serve no longer."""
        self._is_break, self._owed, self._told = False, Owed(), set[Wait]()
        self._began = self._since = self._reviewed_at = 0.0
        """When my present course began, and from when its time runs."""
        self._waited = defaultdict[Wait, float](float)
        self._height = 0
        self._last = 0, 0
        """The height and the step that the others must have before I go."""

    def leave(self, order: Leave) -> None:
        ctx, own = self._ctx, self._ctx.membership
        own.asked_at, self._reason = max(own.asked_at, order.requested_at), self._reason or order.reason
        is_stranger = ctx.me == NOBODY and not own.asked_at
        is_alone = ctx.view.seated == {ctx.me} and not ctx.links - ctx.watchers
        is_unneeded = not order.for_good and (is_stranger or is_alone)
        if ctx.life.course is Course.STAYING:
            self._is_break, own.leaving, own.for_good = bool(order.reason), not is_unneeded, order.for_good
            self.wait = Wait.NOTICE
            ctx.note("leaving", reason=order.reason)
        self.turn(Turn.UNNEEDED if is_unneeded else Turn.NOTICE)

    def check(self) -> None:
        """Call this whenever my ledger or my model has moved."""
        ctx, replica, is_durable = self._ctx, self._follower.replica, self._follower.chain.durable
        is_ending = ctx.has_ended or ctx.view.state.training.ending
        if ctx.life.course is Course.STAYING and is_durable:
            if ctx.me in ctx.view.state.roll.banned:
                self.turn(Turn.BANNED)
            elif ctx.has_ended and replica.current and ctx.held_after is None:
                ctx.reach(Milestone.FINISHED, ctx.view.step)
                self.turn(Turn.FINISHED)
            elif replica.model and replica.model.step >= (ctx.options.leave_at or inf) and not is_ending:
                self.debts.survey.begin()
                self.leave(Leave())
        if ctx.outdated and is_durable:
            self.turn(Turn.OUTDATED)
        if ctx.life.course is Course.LEAVING and is_durable and self._height != ctx.view.height:
            self._height = ctx.view.height
            self._waited[Wait.LINK] = self._waited[Wait.PAUSE] = 0
            self.review()

    def turn(self, turn: Turn) -> None:
        ctx, own, before = self._ctx, self._ctx.membership, self._ctx.life.course
        if (course := ctx.life.course_after(turn)) is before:
            return
        # A second Ctrl-C may come before anybody could answer, and its owner is promised nothing.
        is_hasty = turn is Turn.QUIT and not own.for_good and self.wait not in self._told
        if (before, turn) in ((Course.LEAVING, Turn.DONE), (Course.STAYING, Turn.UNNEEDED)):
            ctx.note("departed", step=ctx.view.step)
        elif before is Course.CLOSING:
            self._owed = self.debts.with_gaps(self._owed)
            is_released = ctx.me not in ctx.view.seated
            why, owes = self._reason if self._is_break else "", bool(self._owed)
            ctx.note("stopped", seat_released=is_released, for_good=own.for_good, reason=why, owes=owes)
        elif course is Course.SERVING:
            self.lingerer.begin()
        elif before is Course.SERVING:
            self.lingerer.end()
            self._owed = self.debts.with_gaps(self._owed)
        elif before is Course.RELEASED and not self._is_break and not is_hasty:
            self._owed = self.debts.to_the_run(*self._last)
        reason = revisions.what_to_install(ctx.view.state) if turn is Turn.OUTDATED else self._reason
        is_unfinished = own.for_good and (
            before is Course.LEAVING or (before, turn) == (Course.RELEASED, Turn.QUIT)
        )
        ctx.turn(turn, (self.wait or Wait.LAST_STEP) if is_unfinished else None, reason, self._owed)
        self._began = self._since = self._reviewed_at = ctx.now
        self._last = ctx.view.last_height, ctx.view.step

    def review(self) -> None:
        """Call this on each heartbeat."""
        ctx, course = self._ctx, self._ctx.life.course
        if course in (Course.STAYING, Course.STOPPED) or (course is Course.SERVING and ctx.options.stay):
            return
        ctx.effects.append(Inquire())
        self.wait = wait = self._awaited(course)
        elapsed, self._reviewed_at = ctx.now - self._reviewed_at, ctx.now
        if wait is None:
            self.turn(Turn.DONE)
            self.review()
        elif course is Course.LEAVING and ctx.membership.for_good:
            self._waited[wait] += elapsed
            if self._waited[wait] >= self._patience(wait):
                self.turn(Turn.GAVE_UP)
        elif course is not Course.SERVING and ctx.now >= self._since + LEAVE_SECONDS:
            self.turn(Turn.OVERDUE)
        if (
            wait
            and wait not in self._told
            and (wait is Wait.DATA or ctx.now >= self._began + NOTICEABLE_SECONDS)
        ):
            self._told.add(wait)
            ctx.note("stopping", wait=wait.name.lower())

    def _patience(self, wait: Wait) -> float:
        """While blocks come, I wait for as long as the run takes."""
        is_still = self._ctx.now > self._ctx.committed_at + LEAVE_SECONDS
        return PATIENCE.get(wait, LEAVE_SECONDS if is_still or wait is Wait.HEIR else inf)

    def _awaited(self, course: Course) -> Wait | None:
        match course:
            case Course.LEAVING:
                return self._wait_to_resign() if self._ctx.membership.for_good else self._wait_to_rest()
            case Course.RELEASED:
                return self._wait_to_pass_on()
            case Course.CLOSING:
                return self._wait_to_close()
        return self.lingerer.wait(self._since)

    def _wait_to_rest(self) -> Wait | None:
        """Once no block can come, I have nothing to wait for."""
        ctx, state, asked_at = self._ctx, self._ctx.view.state, self._ctx.membership.asked_at
        is_cut_off = not ctx.links - ctx.watchers and ctx.now >= self._since + QUIET_SECONDS
        if is_cut_off or self._network.links.lacks_quorum:
            return None
        if ctx.me == NOBODY:
            # An older application no longer counts as a sign of life, so no seats are handed to its author.
            return Wait.REQUEST if asked_at >= state.ticks[-2:][0].height else None
        if (wait := self._wait_of_a_member()) is Wait.SEAT:
            # A handover whose blocks still come would stop without my vote, so it gets another minute.
            self._since = min(
                max(self._since, ctx.committed_at - LEAVE_SECONDS / 2), self._began + LEAVE_SECONDS
            )
        return wait or (Wait.HEIR if self._expects_heirs else None)

    @property
    def _expects_heirs(self) -> bool:
        """The run stops when I go, unless members who are just coming back can take the seats."""
        ctx, view, roll = self._ctx, self._ctx.view, self._ctx.view.state.roll
        if ctx.me not in view.voters or ctx.has_ended or len(view.voters - view.quiet) >= view.quorum:
            return False
        # Unlike a leaver that lingers, these have called since the ledger last heard of them.
        calls = any(ctx.linked[peer] > roll.announced[peer] for peer in ctx.links & view.membership.away)
        has_come = any(roll.announced[p] > roll.announced[ctx.me] for p in roll.census.members - view.voters)
        is_joining = ctx.admitted - ctx.watchers or ctx.links & newcomers(view.state)
        if not (calls or has_come or is_joining):
            return ctx.now < self._since + NOTICE_SECONDS
        # They may only pretend to lack something, and my owner's limits may call for this break.
        if not self._reason and ctx.now < self._began + SERVING_SECONDS:
            self._since = max(self._since, self.lingerer.wanted_at(ctx.links - view.voters - ctx.watchers))
        return ctx.now < self._since + HEIR_SECONDS

    def _wait_to_resign(self) -> Wait | None:
        ctx, view, links = self._ctx, self._ctx.view, self._network.links
        if ctx.me == NOBODY or ctx.has_ended:
            wait = self._wait_for_witnesses()
        elif (wait := self._wait_of_a_member()) is None and ctx.me in view.voters:
            remaining = view.voters.difference(view.state.roll.former, view.state.roll.banned)
            wait = Wait.HEIR if len(remaining) < view.quorum else None
        if wait in (None, Wait.HEIR, Wait.MEMBERSHIP):
            return wait
        if not ctx.links and view.voters != {ctx.me}:
            return Wait.LINK
        return Wait.PAUSE if links.lacks_quorum and self._follower.is_abreast else wait

    def _wait_of_a_member(self) -> Wait | None:
        ctx, own, view, state = self._ctx, self._ctx.membership, self._ctx.view, self._ctx.view.state
        if ctx.has_ended or ctx.me in state.roll.banned:
            return None
        # A liar can show me any old part of the ledger, but none with a notice that I have just signed.
        listed = state.roll.profiles[ctx.me].attendance
        if listed == "here" or (own.for_good and not (listed == "gone" and own.in_ledger)):
            return Wait.NOTICE if self._follower.is_abreast or ctx.life.resumed else Wait.LEDGER
        is_seated = ctx.me in view.seated or ctx.me in state.last_voters
        return Wait.SEAT if is_seated and seats.are_changing(view.rules, state) else None

    def _wait_for_witnesses(self) -> Wait | None:
        """No block can take my notice. But an old ledger may not know that I have joined, or will."""
        ctx, view = self._ctx, self._ctx.view
        if ctx.me != NOBODY:
            return None
        if not self._follower.is_abreast:
            return Wait.LEDGER
        level = self._follower.sync.level_with(self._network.links.wanted & view.voters)
        if level < min(view.tolerated + 1, MOST_WITNESSES, len(view.dialable & view.voters)):
            return Wait.WITNESSES
        return Wait.REQUEST if ctx.membership.may_be_admitted and not ctx.has_ended else Wait.MEMBERSHIP

    def _wait_to_pass_on(self) -> Wait | None:
        """The voters who stay may lack my last block, the last step, or data that only I hold."""
        for_step, for_data = self._wait_for_step(), self._wait_for_data()
        if self.debts.is_passing_on_history(self._last[1]) and not self._reason:
            self._since = self._ctx.now
            return for_data or for_step or Wait.HISTORY
        return for_data or for_step or (Wait.PUNCHES if self._is_last_relay else None)

    @property
    def _is_last_relay(self) -> bool:
        """Members behind NAT need me to punch their links, and announce it once they have."""
        ctx, view = self._ctx, self._ctx.view
        stayers = ctx.links & view.seated - view.membership.away
        if self._reason or ctx.has_ended or ctx.me not in view.dialable or stayers & view.dialable:
            return False
        return (
            len(stayers) > 1
            and not stayers <= view.membership.offering
            and ctx.now < self._began + PUNCH_SECONDS
        )

    def _wait_for_step(self) -> Wait | None:
        ctx, debts, (height, step) = self._ctx, self.debts, self._last
        linked = ctx.links & ctx.view.voters
        if ctx.now > self._began + QUIET_SECONDS:
            linked = set(filter(ctx.is_lively, linked))
        lacking, is_held = debts.lacking(linked, height, step, held=True), debts.is_held(height, step)
        if ctx.membership.for_good and not is_held:
            lacking = debts.lacking((peer for peer in ctx.links if peer >= 0), height, step, held=True)
        elif not lacking or len(linked) - len(lacking) >= ctx.view.quorum or debts.has_been_passed(step):
            return None
        self._follower.greet(lacking)
        if self._reason and not self._is_break and ctx.now >= self._began + QUIET_SECONDS:
            return None
        # They may only pretend to lack something, and my owner's limits may call for this break.
        if not (is_held or self._reason) and ctx.now < self._began + SERVING_SECONDS:
            self._since = max(self._since, self.lingerer.wanted_at(lacking))
        return Wait.LAST_STEP

    def _wait_for_data(self) -> Wait | None:
        """Not before a break, which an owner's limits call for. A stop relies on a source that stays."""
        ctx, heirs, audit = self._ctx, self._network.server.heirs, self.debts.audit
        for_good = ctx.membership.for_good
        sources = set(ctx.view.rules.sources) - ctx.view.membership.away - ctx.down - {ctx.me}
        keeps_all = ctx.options.data_bytes is None
        is_spare = not for_good and (ctx.has_ended or (sources and not (keeps_all or audit.has_begun)))
        if self._is_break or is_spare or not self._network.loader.needed:
            return None
        heirs.shards = self._network.loader.needed
        audit.review()
        is_sending = not self.lingerer.sending_to.isdisjoint(heirs.asked)
        if audit.unheld or ((keeps_all or for_good) and audit.scarce):
            self._since = max(self._since, heirs.copied_at, audit.gained_at)
        if is_sending or ctx.now < heirs.copied_at + QUIET_SECONDS:
            return None if self._reason else Wait.DATA
        if audit.unheld or not audit.is_listed:
            return self._wait_for_receipts()
        # The next keepers have only just learnt that my share has passed to them.
        is_keeper = ctx.options.address and ctx.data_share < 1 <= holders.ring(ctx.view).copies(
            ctx.data_share
        )
        return Wait.DATA if is_keeper and not sources and ctx.now < self._began + QUIET_SECONDS else None

    def _wait_for_receipts(self) -> Wait | None:
        """Once the keepers have copied their own shares, I ask them to take the rest."""
        ctx, audit = self._ctx, self.debts.audit
        moved_at = max(self._began, self._network.server.heirs.copied_at, audit.gained_at, audit.pleaded_at)
        if ctx.now >= moved_at + QUIET_SECONDS and audit.is_answered(moved_at, ctx.now - QUIET_SECONDS):
            if ctx.now >= moved_at + UNWANTED_SECONDS and not audit.is_searching:
                return None
            if not self._reason:
                audit.plead()
        return Wait.RECEIPTS if ctx.membership.for_good or self.debts.is_data_refused else None

    def _wait_to_close(self) -> Wait | None:
        """A folder that lacks a step of its ledger can found no successor."""
        ctx, chain, replica = self._ctx, self._follower.chain, self._follower.replica
        self._network.fetcher.hurry_all()
        is_kept = (replica.model or ctx.life.resumed) and not ctx.membership.for_good
        is_saving = not (chain.durable or chain.mending) and ctx.now < self._since + QUIET_SECONDS
        if self.debts.is_filling_archive(self._began) and not self._reason:
            self._since = ctx.now
            return Wait.GAPS
        return Wait.OWN_DISK if is_saving or (is_kept and replica.stocking) else None
