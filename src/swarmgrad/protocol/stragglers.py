"""A lone voter slows down for newcomers that it would otherwise outrun. See journal/outrun.md."""

from math import inf

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.types.run import PeerId

REST_SECONDS = 0.5
"""The shortest rest. On a slow uplink it lasts until my answers have left, or for a tick."""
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
        self._rest, self._sent_at = 0.0, -inf
        """The present rest, and when my uplink will have carried all that they have asked for."""

    def on_request(self, peer: PeerId) -> None:
        ctx = self._ctx
        if (
            ctx.view.voters == {ctx.me}
            and not ctx.view.awaits_seat(peer)
            and ctx.serves(peer)
            and peer not in ctx.watchers
        ):
            self._fetching[peer] = self._fetching.get(peer, (ctx.now,))[0], ctx.now
            sending = ctx.view.codec(1).size("slice") * ctx.line_speed.own
            self._sent_at = min(max(self._sent_at, ctx.now) + sending, ctx.now + MOST_SECONDS)

    def rest_seconds(self) -> float:
        """From the last commit. They may only pretend to try, so all share one allowance."""
        ctx = self._ctx
        self._fetching = {
            peer: times
            for peer, times in self._fetching.items()
            if peer in ctx.links
            and peer not in ctx.view.seated
            and not ctx.view.awaits_seat(peer)
            and ctx.now < max(times[1], self._sent_at) + TRYING_SECONDS
        }
        outrun = any(
            max(last, self._sent_at) > first + OUTRUN_SECONDS for first, last in self._fetching.values()
        )
        allowed = self._repaid_at < ctx.now + MOST_SECONDS / TIME_SHARE and ctx.view.voters == {ctx.me}
        if outrun and allowed and self._rested_at != ctx.committed_at:
            self._rested_at = ctx.committed_at
            self._rest = min(max(REST_SECONDS, self._sent_at - ctx.now), MIN_TICK_SECONDS)
            self._repaid_at = max(self._repaid_at, ctx.now) + self._rest / TIME_SHARE
        return self._rest if self._rested_at == ctx.committed_at else 0
