"""Which of each line I expect to do its checks. It is policy, so members need not agree on it."""

from collections.abc import Iterator
from itertools import islice

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId

SLOW_ONE_IN = 4
"""With more slow members than this, a line that passed over them would hardly ever gain its lead."""


class Rota:
    def __init__(self, stage: Stage) -> None:
        self._ctx, self._view, self._lines = (ctx := stage.ctx), (view := stage.view), stage.view.lines
        self._absent = ctx.down.union(
            peer for peer in (view.quiet | ctx.unheard) - {ctx.me} if not ctx.is_lively(peer)
        )
        shrunk = {
            peer: view.effort(peer) for peer in view.state.training.efforts if view.effort(peer) < FULL_EFFORT
        }
        few = SLOW_ONE_IN * len(shrunk.keys() & self._lines.checkers) <= len(self._lines.checkers)
        self._slow = shrunk if few or self._lines.confirming.is_certain else {}

    def counts_on(self, peer: PeerId, author: PeerId) -> bool:
        """Not on one that has had to shrink its own batch below the author's."""
        slower = peer in self._slow and self._slow[peer] < self._view.effort(author)
        return not slower and peer not in self._absent

    def front(self, author: PeerId) -> list[PeerId]:
        standard, line = self._lines.standard(author), self._lines.line
        front = standard.front(line(author), lambda peer: self.counts_on(peer, author))
        if len(front) < standard.lead:
            return standard.front(line(author), lambda peer: peer not in self._absent)
        return front

    def _likely(self, peers: Iterator[PeerId]) -> Iterator[PeerId]:
        """Beyond a mesh, a member that I never hear may only be too far away to get into certificates."""
        view = self._view
        gone = self._absent if view.meshed else self._ctx.down | view.state.membership.away
        indebted = {p for p in view.dues.unusual if len(view.dues.batch(p).displaced) == view.grid.columns}
        return filter((view.authors - gone - indebted).__contains__, peers)

    def fronts(self) -> dict[PeerId, set[PeerId]]:
        return {author: set(self.front(author)) for author in self._likely(iter(self._lines.ring))}

    def duties(self) -> list[PeerId]:
        """The authors in whose fronts I stand."""
        me, lines = self._ctx.me, self._lines
        if me not in lines.checkers:
            return []
        near = islice(self._likely(lines.before(me)), lines.reach)
        return [author for author in near if me in self.front(author)]
