"""Takes a peer through `lifecycle.COURSES`. In each course it goes on once it has nothing to wait for."""

from collections.abc import Callable

from swarmgrad.protocol.attendance.bearings import QUIET_SECONDS, Bearings
from swarmgrad.protocol.attendance.leaving import LEAVE_SECONDS, Leaver
from swarmgrad.protocol.attendance.lingering import Lingerer
from swarmgrad.protocol.attendance.resignation import Resignation
from swarmgrad.protocol.context import NOBODY
from swarmgrad.protocol.data import holders
from swarmgrad.protocol.effects import Inquire, Leave
from swarmgrad.protocol.lifecycle import Course, Turn, Wait
from swarmgrad.protocol.rules.revisions import what_to_install

REVIEW_SECONDS = 0.1
NOTICEABLE_SECONDS = 8.0
"""The log names what I still wait for after so long."""


class Attendance:
    def __init__(self, bearings: Bearings, on_change: Callable[[], None]) -> None:
        self.bearings, self._ctx, self._on_change = bearings, bearings.ctx, on_change
        self.leaver = Leaver(bearings)
        self.wait: Wait | None = None
        self._lingerer = Lingerer(bearings)
        self._resignation: Resignation | None = None
        self._reason, self._told = "", set[Wait]()
        self._since, self._height = 0.0, 0
        """When my present wait began, and my height then."""
        self._timer = self._ctx.forever.child()

    def leave(self, order: Leave) -> None:
        ctx = self._ctx
        stranger = ctx.me == NOBODY and ctx.membership.applied_at is None
        # The last voter can hand over only to somebody who has called.
        alone = ctx.view.grid.voters == {ctx.me} and not ctx.links - ctx.watchers
        unneeded = not order.for_good and (stranger or alone)
        if ctx.life.course is Course.STAYING:
            self._reason, self.leaver.takes_a_break = order.reason, bool(order.reason)
            ctx.membership.leaving, ctx.membership.for_good = not unneeded, order.for_good
            if order.for_good:
                self._resignation, self.wait = (
                    Resignation(self.bearings, self.leaver, order.requested_at),
                    Wait.NOTICE,
                )
            ctx.note("leaving", reason=order.reason)
        self.turn(Turn.UNNEEDED if unneeded else Turn.NOTICE)

    def finish(self) -> None:
        self.check()
        self.bearings.finished = True
        self.turn(Turn.FINISHED)

    def check(self) -> None:
        """Call whenever my ledger or my model has moved."""
        ctx, leave_at, model = self._ctx, self._ctx.options.leave_at, self.bearings.replica.model
        if ctx.me in ctx.view.state.membership.banned and self.bearings.chain.durable:
            self.turn(Turn.BANNED)
        if ctx.outdated and self.bearings.chain.durable:
            ctx.turn(Turn.OUTDATED, reason=what_to_install(ctx.view.state.revision))
        if leave_at and model and leave_at <= model.step < ctx.view.run.steps:
            self.leave(Leave())

    def turn(self, turn: Turn) -> None:
        ctx, before = self._ctx, self._ctx.life.course
        if (course := ctx.life.course_after(turn)) is before:
            return
        if (before, turn) in ((Course.LEAVING, Turn.DONE), (Course.STAYING, Turn.UNNEEDED)):
            ctx.note("departed", step=ctx.view.state.training.step)
        elif before is Course.CLOSING:
            released, for_good = self.leaver.is_replaced, ctx.membership.for_good
            ctx.note("stopped", seat_released=released, for_good=for_good, reason=self._reason)
        elif course is Course.SERVING:
            self._lingerer.begin()
        elif before is Course.SERVING:
            self._lingerer.end()
        ctx.turn(turn, self.wait if self._resignation else None)
        self._since, self._height = ctx.now, ctx.view.height
        if course is not Course.LEAVING:
            self._review_after(0)

    def _review_after(self, seconds: float) -> None:
        self._timer.close()
        self._timer = self._ctx.forever.child()
        self._timer.after(seconds, self.review)

    def review(self) -> None:
        """Call after each `Departures.review`, on whose count a leaver relies."""
        ctx = self._ctx
        if ctx.membership.leaving and self.leaver.review():
            self._on_change()
        course = ctx.life.course
        if course in (Course.STAYING, Course.STOPPED) or (course is Course.SERVING and ctx.options.stay):
            return
        if course in (Course.RELEASED, Course.CLOSING):
            self._review_after(REVIEW_SECONDS)
        ctx.effects.append(Inquire())
        if self._resignation:
            self.wait, self._since = self._resignation.wait(), ctx.now
            if self.wait:
                if self._resignation.is_in_vain(self.wait):
                    self.turn(Turn.GAVE_UP)
                return
            self._resignation = None
        self.wait = self._wait(course)
        if self.wait is None:
            self.turn(Turn.DONE)
        elif ctx.now >= self._since + LEAVE_SECONDS + (course is Course.LEAVING) * self.leaver.overtime:
            self.turn(Turn.OVERDUE)
        elif self.wait not in self._told and (
            self.wait is Wait.DATA or ctx.now >= self._since + NOTICEABLE_SECONDS
        ):
            self._told.add(self.wait)
            ctx.note("stopping", wait=self.wait.name.lower())

    def _wait(self, course: Course) -> Wait | None:
        match course:
            case Course.LEAVING:
                return self.leaver.wait(self._since)
            case Course.RELEASED:
                return self._passing_on()
            case Course.CLOSING:
                return self._closing()
        return self._lingerer.wait(self._since)

    def _passing_on(self) -> Wait | None:
        """The block that released me may have come from me."""
        behind = self.bearings.neighbours_lacking(height=self._height)
        self.bearings.greet(behind)
        if self._hands_over_data():
            if self._ctx.options.data_bytes is None:  # A source or an archive stays as long as it takes.
                self._since = max(self._since, self.bearings.server.heirs.copied_at)
            return Wait.DATA
        return Wait.LAST_BLOCK if behind and self._ctx.now < self._since + QUIET_SECONDS else None

    def _hands_over_data(self) -> bool:
        """Not before a break, which an owner's limits call for. A volunteer need not if a source stays."""
        ctx, heirs, view = self._ctx, self.bearings.server.heirs, self._ctx.view
        if self._reason or self.bearings.finished:
            return False
        asked_at = heirs.copied_at
        if ctx.options.data_bytes is not None:
            if not ctx.links.intersection(view.run.rules.sources) <= view.state.membership.away:
                return False
            if ctx.data_share < 1:
                if not ctx.options.address or holders.ring(view).copies(ctx.data_share) < 1:
                    return False
                asked_at = max(asked_at, self._since)  # The next keepers have only just learned of it.
        return not self.bearings.host.sending_to.isdisjoint(heirs.asked) or ctx.now < asked_at + QUIET_SECONDS

    def _closing(self) -> Wait | None:
        """A folder that lacks a step of its ledger can found no successor."""
        ctx, chain, replica = self._ctx, self.bearings.chain, self.bearings.replica
        kept = (replica.model or ctx.life.resumed) and not ctx.membership.for_good
        saving = not (chain.durable or chain.mending) and ctx.now < self._since + QUIET_SECONDS
        return Wait.OWN_DISK if saving or (kept and replica.stocking) else None
