"""After the last step, a peer stays for the members that lack the model, and for its archive's gaps."""

from collections.abc import Collection

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.debts import Debts
from swarmgrad.protocol.follower import Follower
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.types.run import PeerId

QUIET_SECONDS = 3.0
"""Longer than a peer that lacks something waits between two requests."""
LINGER_SECONDS = 120.0
"""I wait this long for a neighbour that lacks the model and is fetching nothing from me."""
SERVING_SECONDS = 3600.0
"""The longest that I serve one, which may only pretend to lack it."""
ABSENT_SECONDS = 90.0
"""If I can be dialled, I wait so long for members that have only lately gone."""
LATELY_SECONDS = 3600


class Lingerer:
    def __init__(self, ctx: Core, server: Server, follower: Follower, debts: Debts) -> None:
        self._ctx, self._server, self._follower, self._debts = ctx, server, follower, debts
        self.sending_to: frozenset[PeerId] = frozenset()
        """The peers whose uploads my host would cut short if it exited now."""
        self._served_at = 0.0
        self._is_expecting = False

    def wanted_at(self, peers: Collection[PeerId]) -> float:
        """Now if I am sending to one of these, and otherwise when one of them last asked me for anything."""
        asked_at = max((self._server.asked_by.get(peer, 0.0) for peer in peers), default=0.0)
        return asked_at if self.sending_to.isdisjoint(peers) else self._ctx.now

    def begin(self) -> None:
        ctx, self._served_at = self._ctx, self._ctx.now
        ctx.note("lingering", step=ctx.view.step, stay=ctx.options.stay)
        # Or they could take my exit for a crash, and wait for me.
        self._follower.greet(self._neighbours)
        self._debts.survey.begin()

    def end(self) -> None:
        if not self._ctx.options.stay and (absent := sorted({*self._absent(), *self._behind()})):
            self._ctx.note("left_behind", peers=absent)

    @property
    def _neighbours(self) -> list[PeerId]:
        return sorted(peer for peer in self._ctx.links - self._ctx.view.membership.banned if peer >= 0)

    def _behind(self) -> list[PeerId]:
        return self._debts.lacking(self._neighbours, self._ctx.view.last_height, self._ctx.view.step)

    def wait(self, since: float) -> Wait | None:
        ctx = self._ctx
        # A neighbour that has the model may be an archive with gaps.
        behind, self._served_at = self._behind(), max(self._served_at, self.wanted_at(self._neighbours))
        if ctx.now < min(self._served_at + LINGER_SECONDS, since + SERVING_SECONDS):
            if behind:
                self._follower.greet(behind)
                return Wait.LAST_STEP
            if ctx.now < max(since, self.wanted_at(ctx.links)) + QUIET_SECONDS:
                return Wait.QUIET
        if self._debts.is_filling_archive(since):
            return Wait.GAPS
        left, roll = since + ABSENT_SECONDS - ctx.now, ctx.view.state.roll
        lately = [
            peer for peer in self._absent() if roll.heard[peer] >= ctx.view.state.clock - LATELY_SECONDS
        ]
        expected = [peer for peer in lately if ctx.view.membership.seen[peer]]
        if not (ctx.options.address and left > 0 and expected):
            return None
        if not self._is_expecting:
            ctx.note("expecting", peers=expected, seconds=round(left))
        self._is_expecting = True
        return Wait.ABSENTEES

    def _absent(self) -> list[PeerId]:
        """The members that may come back, and have not told me that they have the model."""
        ctx, roll = self._ctx, self._ctx.view.state.roll
        # The ledger does not show yet that a neighbour has crashed in its last blocks.
        gone = (ctx.view.membership.away | ctx.down).difference(roll.former, roll.banned, [ctx.me])
        return self._debts.lacking(gone, 0, ctx.view.step)
