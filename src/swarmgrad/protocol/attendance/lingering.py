"""After the last step, a peer stays for the members that lack the model."""

from swarmgrad.protocol.attendance.bearings import QUIET_SECONDS, Bearings
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.types.run import PeerId

LINGER_SECONDS = 120.0
"""I wait this long for a neighbour that lacks the model and is fetching nothing from me."""
SERVING_SECONDS = 3600.0
"""The longest that I serve one, which may only pretend to lack it."""
ABSENT_SECONDS, LATELY_SECONDS = 90.0, 3600
"""If I can be dialled I wait for the first, for members that were there within the second."""


class Lingerer:
    def __init__(self, bearings: Bearings) -> None:
        self._bearings, self._ctx = bearings, bearings.ctx
        self._served_at = 0.0
        self._expecting = False

    def begin(self) -> None:
        ctx, self._served_at = self._ctx, self._ctx.now
        ctx.note("lingering", step=ctx.view.state.training.step, stay=ctx.options.stay)
        if not ctx.options.stay:
            # Or they could take my exit for a crash, and wait for me.
            self._bearings.greet(sorted(peer for peer in ctx.links if peer >= 0))

    def end(self) -> None:
        if not self._ctx.options.stay and (absent := self._absent()):
            self._ctx.note("left_behind", peers=absent)

    def wait(self, since: float) -> Wait | None:
        ctx, bearings = self._ctx, self._bearings
        if behind := bearings.neighbours_lacking(height=ctx.view.height, step=ctx.view.state.training.step):
            self._served_at = max(self._served_at, bearings.wanted_at(behind))
        if ctx.now < min(self._served_at + LINGER_SECONDS, since + SERVING_SECONDS):
            if behind:
                bearings.greet(behind)
                return Wait.LAST_STEP
            if ctx.now < max(since, bearings.server.asked_at) + QUIET_SECONDS:
                return Wait.QUIET
        if bearings.host.evaluating:  # Only the last loss tells whether the run has succeeded.
            return Wait.QUIET
        if (
            ctx.options.address
            and (left := since + ABSENT_SECONDS - ctx.now) > 0
            and (peers := self._expected())
        ):
            if not self._expecting:
                ctx.note("expecting", peers=peers, seconds=round(left))
            self._expecting = True
            return Wait.ABSENTEES
        return None

    def _absent(self) -> list[PeerId]:
        """Members that may be back, and have not told me that they have the model."""
        ctx, members, step = self._ctx, self._ctx.view.state.membership, self._ctx.view.state.training.step
        # The ledger does not show yet that a neighbour has crashed in its last blocks.
        lost = ctx.view.quiet.union(self._bearings.poll.latest).intersection(ctx.down)
        gone = members.away_since.keys() | (lost - members.away)
        return [
            peer for peer in sorted(gone - members.banned - {ctx.me}) if self._bearings.lacks(peer, step=step)
        ]

    def _expected(self) -> list[PeerId]:
        members, since = self._ctx.view.state.membership, self._ctx.view.state.clock - LATELY_SECONDS
        # A certificate closes at a quorum, so a short run's ledger may never show a neighbour of mine.
        known = (p for p in self._absent() if members.seen[p] or p in self._bearings.poll.latest)
        return [peer for peer in known if members.away_since.get(peer, since) >= since]
