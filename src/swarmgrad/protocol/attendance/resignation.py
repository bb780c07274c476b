"""Leaving for good. Its owner will then delete the key, so nothing short of the ledger's word will do."""

from collections import defaultdict
from math import inf

from msgspec.structs import replace

from swarmgrad.protocol.attendance.bearings import Bearings
from swarmgrad.protocol.attendance.leaving import Leaver
from swarmgrad.protocol.context import NOBODY
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.rules.membership import census, membership
from swarmgrad.protocol.rules.state import roll

MOST_WITNESSES = 7
"""Of the voters that I have chosen, so many are all but never all hostile."""
PAUSE_SECONDS, DOWNLOAD_SECONDS = 15.0, 60.0
LAST_BLOCKS_SECONDS = 3.0
"""A ledger that counts as abreast may lack a few blocks, which come within this time."""
PATIENCE_FOR_A_BLOCK = {
    Wait.LINK: PAUSE_SECONDS,
    Wait.PAUSE: PAUSE_SECONDS,
    Wait.LEDGER: DOWNLOAD_SECONDS,
    Wait.NEW_VOTERS: DOWNLOAD_SECONDS,
}
PATIENCE = PATIENCE_FOR_A_BLOCK | {
    Wait.OUTRUN: 0,
    Wait.WITNESSES: PAUSE_SECONDS,
    Wait.MEMBERSHIP: LAST_BLOCKS_SECONDS,
    Wait.INVITATIONS: LAST_BLOCKS_SECONDS,
    Wait.HEIR: DOWNLOAD_SECONDS,
}
"""For anything else I wait as long as the run takes."""


class Resignation:
    def __init__(self, bearings: Bearings, leaver: Leaver, requested_at: int) -> None:
        self._bearings, self._ctx, self._requested_at = bearings, bearings.ctx, requested_at
        self._leaver = leaver
        self._waited = defaultdict[Wait, float](float)
        self._height, self._reviewed_at = self._ctx.view.height, self._ctx.now
        self._current = False
        """The last that I heard was that I am abreast. Members may hang up as soon as I have left."""
        self._lagged = -inf, inf
        """When I last noted how far I am behind, and by how many blocks."""

    def is_in_vain(self, wait: Wait) -> bool:
        """Call after each `wait`."""
        ctx = self._ctx
        if self._height != ctx.view.height:
            self._waited.update(dict.fromkeys(PATIENCE_FOR_A_BLOCK, 0))
        self._waited[wait] += ctx.now - self._reviewed_at
        self._height, self._reviewed_at = ctx.view.height, ctx.now
        nobody_calls = wait is Wait.HEIR and not ctx.links - ctx.watchers
        return self._waited[wait] >= (PAUSE_SECONDS if nobody_calls else PATIENCE.get(wait, inf))

    def wait(self) -> Wait | None:
        ctx, sync, near = self._ctx, self._bearings.sync, self._bearings.near
        if ctx.me in ctx.view.state.membership.banned:
            return None
        # The first to answer may have lied, and an old ledger may not know that I have joined or come back.
        behind = sync.is_behind(near.wanted)
        alone = ctx.life.resumed and ctx.view.grid.voters == {ctx.me}
        self._current = sync.is_abreast(near.wanted) or ((self._current or alone) and not behind)
        if self._is_outrun(sync.lag(near.wanted) if behind else 0):
            return Wait.OUTRUN
        wait = self._wait_by_the_ledger() if self._current else Wait.LEDGER
        if wait in (Wait.LEDGER, Wait.WITNESSES, Wait.REQUEST, Wait.NOTICE, Wait.SEAT) and not ctx.links:
            return Wait.LINK
        return Wait.PAUSE if wait in (Wait.REQUEST, Wait.NOTICE, Wait.SEAT) and near.blocked else wait

    def _wait_by_the_ledger(self) -> Wait | None:
        ctx, rules, state = self._ctx, self._ctx.view.run.rules, self._ctx.view.state
        if ctx.me != NOBODY and not roll.has_left(state, ctx.me):
            return Wait.INVITATIONS if census.must_stay(rules, state, ctx.me) else Wait.NOTICE
        if self._request_is_pending():
            ctx.membership.insisting = True
            return Wait.REQUEST
        # A liar can show me any old part of the ledger, but none with a notice that I have just signed.
        if not (ctx.membership.heeded or self._is_witnessed()):
            return Wait.WITNESSES
        if ctx.me == NOBODY:
            return Wait.MEMBERSHIP
        if not membership.can_spare(state, ctx.me):
            return Wait.SEAT if membership.could_go_on(rules, state, set()) else Wait.HEIR
        return Wait.NEW_VOTERS if self._leaver.voters_are_new else None

    def _is_witnessed(self) -> bool:
        view = self._ctx.view
        level = self._bearings.sync.level_with(self._bearings.near.wanted & view.grid.voters)
        dialable = view.dialable & view.grid.voters - {self._ctx.me}
        return level >= min(view.tolerated + 1, MOST_WITNESSES, len(dialable))

    def _is_outrun(self, lag: int) -> bool:
        (since, before), now = self._lagged, self._ctx.now
        if lag and now <= since + DOWNLOAD_SECONDS:
            return False
        self._lagged = (now, lag) if lag else (-inf, inf)
        return lag > before

    def _request_is_pending(self) -> bool:
        """A block could still take it. I then join and leave, since that alone voids it at once."""
        ctx, view, own = self._ctx, self._ctx.view, self._ctx.membership
        if not self._requested_at or view.state.training.step >= view.run.steps:
            return False
        height = min(self._requested_at, view.height)
        request = (
            own.application("", height)
            if ctx.me == NOBODY
            else ctx.sign(replace(own.presence, height=height))
        )
        passing = "", membership.NO_ROOM_ON_PROBATION
        return request is not None and self._bearings.mempool.objection(request) in passing
