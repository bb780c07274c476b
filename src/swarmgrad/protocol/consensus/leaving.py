"""When a peer may stop: after its notice, at the end of the run, or once the ledger has rejected it."""

from collections.abc import Callable, Mapping

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.core import NOBODY
from swarmgrad.protocol.effects import Leave, Milestone
from swarmgrad.protocol.lifecycle import Course, Turn, Wait
from swarmgrad.protocol.rules import course
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Status

LEAVE_SECONDS = 60.0
"""The longest wait for the ledger, and again for the others to get my last step. Three ticks usually do."""


class Leaving:
    """A leaver votes until a block has been committed without its seat, and then serves the last step.

    If the run cannot spare its seat, it waits only until the ledger has its notice. The run may then pause.
    """

    def __init__(
        self, ctx: Context, statuses: Mapping[PeerId, Status], greet: Callable[[list[PeerId]], None]
    ) -> None:
        """`statuses` holds the members' latest, and `greet` asks neighbours for new ones."""
        self._ctx, self._statuses, self._greet = ctx, statuses, greet
        self._since = 0.0
        self._last = 0, 0
        """The height and the step that the others must have before I go."""

    def leave(self, wish: Leave) -> None:
        own = self._ctx.membership
        own.leaving, own.for_good = True, own.for_good or wish.for_good
        self._turn(Turn.NOTICE)

    def _turn(self, turn: Turn, wait: Wait | None = None) -> None:
        ctx = self._ctx
        if ctx.life.course_after(turn) is not ctx.life.course:
            self._since, self._last = ctx.now, (ctx.view.last_height, ctx.view.step)
        ctx.turn(turn, wait)

    def review(self, *, is_current: bool) -> None:
        """Call this on each heartbeat. `is_current` says that my model and my disk are level with my view."""
        ctx, view = self._ctx, self._ctx.view
        is_overdue = ctx.now > self._since + LEAVE_SECONDS
        if ctx.outdated:
            self._turn(Turn.OUTDATED)
        elif ctx.me in view.state.roll.banned:
            self._turn(Turn.BANNED)
        match ctx.life.course:
            case Course.STAYING if is_current and course.is_complete(view.state):
                ctx.reach(Milestone.FINISHED, view.step)
                self._turn(Turn.FINISHED)
            case Course.LEAVING if self._awaited() is None:
                ctx.note("departed")
                self._turn(Turn.DONE)
            case Course.LEAVING if is_overdue:
                self._turn(Turn.GAVE_UP if ctx.membership.for_good else Turn.OVERDUE, self._awaited())
            case Course.RELEASED | Course.SERVING if not (
                ctx.life.course is Course.SERVING and ctx.options.stay
            ):
                if is_overdue or self._is_passed_on():
                    self._turn(Turn.DONE)
            case Course.CLOSING:
                self._turn(Turn.DONE)

    def _awaited(self) -> Wait | None:
        ctx, view = self._ctx, self._ctx.view
        if ctx.me == NOBODY or course.is_complete(view.state):
            return None
        if view.state.roll.profiles[ctx.me].attendance != ("gone" if ctx.membership.for_good else "away"):
            return Wait.NOTICE
        is_being_replaced = ctx.me not in view.next_voters and ctx.me in view.voters | view.state.last_voters
        return Wait.SEAT if is_being_replaced else None

    def _is_passed_on(self) -> bool:
        """Whether a quorum of the voters, or else all that I can reach, have my last block and step."""
        ctx, (height, step) = self._ctx, self._last
        linked = ctx.links & ctx.view.voters
        lacking = [
            peer
            for peer in sorted(linked)
            if (said := self._statuses.get(peer)) is None
            or said.saved_height < height
            or said.model_step < step
        ]
        self._greet(lacking)
        return not lacking or (ctx.membership.leaving and len(linked) - len(lacking) >= ctx.view.quorum)
