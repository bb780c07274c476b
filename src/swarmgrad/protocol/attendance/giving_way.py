"""A swarm that needs its newcomers does not outrun them.

The roll call, absence and the pruning of history all count blocks, and a small swarm can make dozens while
one message travels. This is policy, and journal/outrun.md has the reasons.
"""

from math import inf

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.rules.parts.grid import quorum
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId

REST_SECONDS = 0.5
TRYING_SECONDS = 10.0
"""Most have a seat after fetching for so long. One that has asked for nothing in as long has stopped."""
MOST_SECONDS, TIME_SHARE = 120.0, 0.1
"""The longest that a lone voter rests for stragglers at a stretch, and its share of the time in the end."""


class Stragglers:
    """No round trip slows a lone voter, so it can outrun a newcomer before the ledger knows of that one."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._fetching: dict[PeerId, tuple[float, float]] = {}
        """When each began, and when it last asked."""
        self._repaid_at = self._rested_at = -inf

    def on_request(self, peer: PeerId) -> None:
        ctx = self._ctx
        if ctx.view.grid.voters == {ctx.me} and ctx.serves(peer) and peer not in ctx.watchers:
            self._fetching[peer] = self._fetching.get(peer, (ctx.now,))[0], ctx.now

    def rest_seconds(self) -> float:
        """After the last commit. They may only pretend to try, so all of them share one allowance."""
        ctx = self._ctx
        self._fetching = {
            peer: times
            for peer, times in self._fetching.items()
            if peer in ctx.links and peer not in ctx.view.grid.place and ctx.now < times[1] + TRYING_SECONDS
        }
        outrun = any(last > first + TRYING_SECONDS for first, last in self._fetching.values())
        allowed = self._repaid_at < ctx.now + MOST_SECONDS / TIME_SHARE and ctx.view.grid.voters == {ctx.me}
        if outrun and allowed and self._rested_at != ctx.committed_at:
            self._rested_at = ctx.committed_at
            self._repaid_at = max(self._repaid_at, ctx.now) + REST_SECONDS / TIME_SHARE
        return REST_SECONDS if self._rested_at == ctx.committed_at else 0


def rest_seconds(view: View) -> float:
    """How long after a commit the voters begin the next height.

    They rest while the coming layout, or else this one, has no quorum without members who are leaving or
    have yet to answer. Attackers who can bring that about could as well stop the swarm.
    """
    state, voters = view.state, view.grid.voters
    absent = state.membership.away | (state.membership.unanswered - voters)
    if not absent:
        return 0
    seats = set((state.membership.next_layout or state.membership.layout).seats) - state.membership.banned
    return REST_SECONDS if len(seats - absent) < quorum(len(seats)) else 0


def answers_are_overdue(view: View) -> bool:
    """Even hurried beats then rest, or a roll call would last three seconds."""
    membership = view.state.membership
    return membership.next_layout is not None and view.height > membership.next_layout_at
