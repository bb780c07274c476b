"""Leaving for good. Its owner will then delete the key, so nothing short of a committed block will do."""

from math import inf

from swarmgrad.errors import UserError
from swarmgrad.protocol.consensus.heirs import MOST_WITNESSES
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.state import clock, roll

PAUSE_SECONDS = 15.0
"""How long I wait for a run that cannot commit. While it can, I wait for as long as its step takes."""
DOWNLOAD_SECONDS = 60.0
"""The longest that I wait for more of the blocks that I lack."""
LAST_BLOCKS_SECONDS = 3.0
"""A ledger that counts as abreast may lack a few blocks, which come within this time."""
REQUEST_BLOCKS = 4
"""Voters that hold a request to join have put it in a block within so many. Slow steps get no more."""


def not_left(reason: str, advice: str = "run `swarmgrad leave` again while the run is training") -> UserError:
    return UserError(f"this peer has not finished leaving, since {reason}. Keep its folder, and {advice}")


class Farewell:
    def __init__(self, ctx: Context, now: float, requested_at: int = 0) -> None:
        """`requested_at` is the height at which this peer last asked to be put on the roll."""
        self._requested_at = requested_at
        self._ctx, self._height, self._moved_at = ctx, ctx.view.height, now
        self._current = False
        """The last that I heard was that I am abreast. Members may hang up as soon as I have left."""
        self._current_seconds, self._asked_at = 0.0, now
        self._replaceable_at = now
        """When I last saw no reason why my seat could not go."""
        self._confirmed_at = now
        self._lagged: tuple[float, int] | None = None
        """When I last noted how far I am behind, and by how many blocks."""

    def is_done(
        self,
        now: float,
        *,
        abreast: bool,
        behind: bool,
        paused: bool,
        level_voters: int,
        awaits_heirs: bool = False,
        lag: int = 0,
    ) -> bool:
        """Whether the run no longer needs my key. Raises `UserError` once there is no use in waiting.

        `level_voters` counts those of my choice who say that they are not far ahead of me.
        """
        ctx, state = self._ctx, self._ctx.view.state
        if ctx.me in state.membership.banned:
            return True
        if self._current and abreast:
            self._current_seconds += now - self._asked_at
        # The first to answer may have lied.
        self._current, self._asked_at = abreast or (self._current and not behind), now
        dialable = len(ctx.view.dialable & ctx.view.grid.voters - {ctx.me})
        vouched = level_voters >= min(ctx.view.tolerated + 1, MOST_WITNESSES, dialable)
        # A liar can show me any old part of the ledger, but none with a notice that I have just signed.
        gone = ctx.me == NOBODY or roll.has_left(state, ctx.me)
        doubtful = gone and not (vouched or ctx.membership.heeded)
        moved, self._height = self._height != ctx.view.height, ctx.view.height
        if (moved or (ctx.links and abreast and not paused)) and not (abreast and doubtful):
            self._moved_at = now
        # An old ledger may not know that I have joined, or that I have come back.
        if self._current and not doubtful and not (gone and self._request_is_pending()):
            if ctx.me != NOBODY and roll.has_left(state, ctx.me):
                if membership.can_spare(state, ctx.me) and not awaits_heirs:
                    return True
            elif self._current_seconds > LAST_BLOCKS_SECONDS:
                self._check_that_i_may_leave()
        if not (gone and awaits_heirs) or moved:
            self._confirmed_at = now
        elif now - self._confirmed_at > DOWNLOAD_SECONDS:
            raise not_left("the voters that take over have not said that they have saved its last block")
        if not (gone and self._is_irreplaceable()):
            self._replaceable_at = now
        elif now - self._replaceable_at > (DOWNLOAD_SECONDS if ctx.links else PAUSE_SECONDS):
            raise not_left(
                "too few members are awake to take its seat",
                "run `swarmgrad leave` again once more are, unless nobody wants the run or its model",
            )
        waited = now - self._moved_at
        if not ctx.links and waited > PAUSE_SECONDS:
            raise not_left("no other member can be reached")
        if abreast and waited > PAUSE_SECONDS:
            raise not_left(
                "too few voters confirm its copy of the ledger" if doubtful else "the run is paused"
            )
        if waited > DOWNLOAD_SECONDS:
            raise not_left("nobody has sent it the run's latest blocks")
        self._check_that_i_gain(now, lag if behind else 0)
        return False

    def _check_that_i_gain(self, now: float, lag: int) -> None:
        since, before = self._lagged or (-inf, inf)
        if lag and now - since <= DOWNLOAD_SECONDS:
            return
        if lag > before:
            raise not_left(
                f"the run makes blocks faster than they arrive, and it still lacks {lag:,}",
                "run `swarmgrad leave` again over a faster link",
            )
        self._lagged = (now, lag) if lag else None

    def _is_irreplaceable(self) -> bool:
        """I may still make blocks, but none of them can free me."""
        rules, state = self._ctx.view.run.rules, self._ctx.view.state
        return not (membership.can_spare(state, self._ctx.me) or membership.could_go_on(rules, state, set()))

    def _request_is_pending(self) -> bool:
        """Voters may still hold it, and a liar can enter it until it is stale. An idle run makes no block."""
        view, height = self._ctx.view, self._requested_at
        idle = view.state.training.step >= view.run.steps or len(view.grid.voters) < view.voters_to_begin
        last = height + view.run.rules.absence_blocks
        if idle or view.state.membership.announced.get(self._ctx.me, 0) >= height or view.height > last:
            return False
        if clock.pace(view.state) and view.height >= height + REQUEST_BLOCKS:
            raise not_left(
                f"its last request to join stays valid up to block {last:,}",
                f"run `swarmgrad leave` again after that, in about {last + 1 - view.height} steps",
            )
        return True

    def _check_that_i_may_leave(self) -> None:
        ctx, view = self._ctx, self._ctx.view
        if ctx.me == NOBODY:
            raise UserError(
                f"there is nothing to leave: up to block {view.height - 1}, this peer never joined"
            )
        if roll.is_indispensable(view.run.rules, view.state, ctx.me):
            raise not_left(
                "the run's unused invitations call for more voters than would remain",
                "take part with `swarmgrad join` until the organizer has run "
                "`swarmgrad invite --withdraw-unused`. Then leave again",
            )
