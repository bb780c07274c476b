"""A lone voter slows down for newcomers that it would otherwise outrun. See journal/outrun.md."""

from math import inf

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.types.run import PeerId

REST_SECONDS = 0.5
OUTRUN_SECONDS = 2.0
"""One that still asks for blocks after so long is being outrun."""
TRYING_SECONDS = 10.0
"""One that has asked for nothing in so long has stopped. Most have a seat in half that time."""
MOST_SECONDS, TIME_SHARE = 120.0, 0.1
"""The longest that a lone voter rests for stragglers at a stretch, and its share of the time in the end."""


class Stragglers:
    """No round trip slows a lone voter, so it can outrun a newcomer before the ledger knows of that one."""

    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._fetching: dict[PeerId, tuple[float, float]] = {}
        """When each began, and when it last asked."""
        self._repaid_at = self._rested_at = -inf

    def on_request(self, peer: PeerId) -> None:
        ctx = self._ctx
        if (
            ctx.view.voters == {ctx.me}
            and not ctx.view.awaits_seat(peer)
            and ctx.serves(peer)
            and peer not in ctx.watchers
        ):
            self._fetching[peer] = self._fetching.get(peer, (ctx.now,))[0], ctx.now

    def rest_seconds(self) -> float:
        """From the last commit. They may only pretend to try, so all share one allowance."""
        ctx = self._ctx
        self._fetching = {
            peer: times
            for peer, times in self._fetching.items()
            if peer in ctx.links
            and peer not in ctx.view.seated
            and not ctx.view.awaits_seat(peer)
            and ctx.now < times[1] + TRYING_SECONDS
        }
        outrun = any(last > first + OUTRUN_SECONDS for first, last in self._fetching.values())
        allowed = self._repaid_at < ctx.now + MOST_SECONDS / TIME_SHARE and ctx.view.voters == {ctx.me}
        if outrun and allowed and self._rested_at != ctx.committed_at:
            self._rested_at = ctx.committed_at
            self._repaid_at = max(self._repaid_at, ctx.now) + REST_SECONDS / TIME_SHARE
        return REST_SECONDS if self._rested_at == ctx.committed_at else 0
