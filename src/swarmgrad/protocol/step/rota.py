"""Which of each line I expect to do its checks. It is policy, so members need not agree on it."""

from collections.abc import Iterator
from functools import cached_property
from itertools import islice, takewhile

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.parts.lines import MOST_SPARES, SLOW_ONE_IN
from swarmgrad.protocol.step.coin import Coin
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId


class Rota:
    def __init__(self, stage: Stage, coin: Coin) -> None:
        self._coin = coin
        self._ctx, self._view, self._lines = (ctx := stage.ctx), (view := stage.view), stage.view.lines
        # Beyond a mesh few others know whom I have lost, and a leader would blame them for that.
        self._absent = (ctx.down if view.meshed or not coin.expected else set()).union(
            peer for peer in (view.quiet | ctx.unheard) - {ctx.me, *view.pledged} if not ctx.is_lively(peer)
        )
        # To feign that so few are missing costs a step no more than the hostile's own silence would.
        few = stage.is_long and not view.few_train and len(view.missing - view.silent) <= view.hostile
        self._absent |= (view.missing if few else view.silent) - {ctx.me}
        shrunk = {
            peer: view.effort(peer) for peer in view.state.training.efforts if view.effort(peer) < FULL_EFFORT
        }
        shrunk |= dict.fromkeys(view.state.trials.marks, 0)
        few = SLOW_ONE_IN * len(shrunk.keys() & self._lines.checkers) <= len(self._lines.checkers)
        self._slow = shrunk if few or self._lines.confirming.is_certain else {}

    def counts_on(self, peer: PeerId, author: PeerId) -> bool:
        """Not on one that computes twice, or has had to shrink its own batch below the author's."""
        slower = peer in self._slow and self._slow[peer] < self._view.effort(author)
        return not slower and self._is_there(peer)

    def _is_there(self, peer: PeerId) -> bool:
        return peer in self._lines.checkers and peer not in self._absent

    def has_spares(self, author: PeerId) -> bool:
        """A call would double the wait for a last, small lot. A swarm without shirkers needs none."""
        training = self._view.state.training
        lots = training.pledges.lots
        return bool(training.silences) and any(
            lot in self._coin.awaited
            and author in lots[lot].words
            and len(lots[lot].words) * standard.length(MOST_SPARES) <= len(lines.ring)
            for lot, (lines, standard) in self._coin.drawn.items()
        )

    def front(self, author: PeerId) -> list[PeerId]:
        lines, standard = self._coin.way(author) or (self._lines, self._lines.standard(author))
        if self.has_spares(author):
            standard = standard._replace(lead=standard.length(MOST_SPARES))
        front = standard.front(lines.line(author), lambda peer: self.counts_on(peer, author))
        if len(front) < standard.lead:
            return standard.front(lines.line(author), self._is_there)
        if self._view.few_train:
            near = islice(lines.line(author), author not in lines.regulars, standard.length(MOST_SPARES))
            spares = takewhile(lambda peer: peer not in self._heads, near)
            front += (peer for peer in spares if peer not in front and self.counts_on(peer, author))
        return front

    @cached_property
    def _heads(self) -> set[PeerId]:
        """The first regular of each trainer's part of the ring."""
        lines = self._lines
        return {a if a in lines.regulars else next(lines.line(a), a) for a in self._view.authors}

    def _likely(self, peers: Iterator[PeerId]) -> Iterator[PeerId]:
        """Beyond a mesh, a member that I never hear may only be too far away to get into certificates.

        Where few train, most have no gradient to be heard by, and others order a trainer's from its line.
        """
        view = self._view
        audible = view.meshed and not view.few_train
        gone = self._absent if audible else self._ctx.down | view.state.membership.away
        indebted = {p for p in view.dues.unusual if len(view.dues.batch(p).displaced) == view.grid.columns}
        return filter((view.authors - gone - indebted).__contains__, peers)

    def fronts(self) -> dict[PeerId, set[PeerId]]:
        ring = iter(self._lines.ring)
        authors = filter(self._coin.way, ring) if self._coin.expected else self._likely(ring)
        return {author: set(self.front(author)) for author in authors}

    def duties(self, lot: int | None = None) -> list[PeerId]:
        """The authors in whose fronts I stand: on early lines, or on the late ones of a lot."""
        me, lines = self._ctx.me, self._lines if lot is None else self._coin.drawn[lot].lines
        retake = [self._view.retakes[me]] if lot is None and me in self._view.retakes else []
        if me not in self._lines.checkers or (lot is None and self._coin.expected):
            return retake
        if lot is None:
            near = self._likely(lines.before(me))
        else:
            near = filter(self._view.state.training.pledges.lots[lot].words.__contains__, lines.before(me))
        return [author for author in islice(near, lines.reach) if me in self.front(author)] or retake
