"""Adding up a committee's votes on their way, so that a large swarm's leader does not have to read each.

Every collector of a committee gets all of its votes, so the leader needs only the best sum of each. If all
of them fail, the voters' reminder takes the single votes to the leader.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.consensus.tally import Tally
from swarmgrad.protocol.grid_routes import routes_of
from swarmgrad.protocol.rules.ledger import REDRAW_ROUND
from swarmgrad.protocol.rules.parts.grid import majority, quorum
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Phase, Signed, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Vote

FEWEST_VOTERS = 300
"""In a smaller swarm the leader reads all the votes in less time than a collector would hold them."""
COLLECTORS = 4
"""A step needs a sum from every committee, so each must very seldom lose all of its collectors."""
PAUSE_STEPS = 1 / 64
"""How long a collector waits for more votes before it sends what it has. This doubles each time."""


@dataclass
class _Sum:
    tally: Tally
    pause: float
    sent: int = 0
    """How many votes the leader has had."""
    waiting: bool = False


class Collector:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._committee = stage.grid.column_voters[stage.column]
        self._sums: dict[tuple[int, Phase, bytes], _Sum] = {}
        self._heard: set[tuple[PeerId, tuple[int, ...] | None]] = set()

    def _is_collected(self, vote: Vote) -> bool:
        """A redraw needs the votes of committees without a majority. In a star, members may lack links."""
        stage = self._stage
        large = len(stage.grid.voters) >= FEWEST_VOTERS and not stage.router.routes.star
        return large and stage.training and vote.round < REDRAW_ROUND and vote.phase is not Phase.TIMEOUT

    def collectors(self, vote: Vote) -> list[PeerId]:
        """Those to whom I send my vote, if any. The leader has a link to one of them."""
        if not self._is_collected(vote):
            return []
        stage, routes = self._stage, routes_of(self._stage.ctx.view)
        ctx, first = stage.ctx, routes.place(stage.leader)[0]
        doubted = stage.view.state.training.speeds.laggards | stage.view.quiet

        def fit(rows: Iterable[int]) -> Iterable[PeerId]:
            gateways = (peer for row in rows for peer in routes.gateways(row, stage.columns[0]))
            mates = filter(self._committee.__contains__, gateways)
            return (peer for peer in mates if peer not in doubted and peer not in ctx.down)

        onward = ((first + turn) % stage.grid.rows for turn in range(stage.grid.rows))
        chosen = islice(dict.fromkeys(fit(onward)), COLLECTORS)
        return [peer for peer in chosen if peer in ctx.links or peer == ctx.me]

    def voters_in(self, signed: Signed, vote: Vote) -> frozenset[PeerId]:
        """Those whose votes a sum holds. One across committees could keep all the honest sums out."""
        if not vote.summed:
            return frozenset()
        grid = self._stage.grid
        committee = grid.column_voters[grid.place[signed.signer][1]]
        voters = frozenset(bitmap.among(vote.summed, committee))
        require(bitmap.count(vote.summed) == len(voters) >= majority(len(committee)), "not a committee's sum")
        return voters

    def on_vote(self, signed: Signed, vote: Vote) -> None:
        stage, turn = self._stage, (signed.signer, vote.slot)
        if vote.summed or not self._is_collected(vote) or signed.signer not in self._committee:
            return
        stage.signatures.verify(signed, vote)
        if turn in self._heard:
            return
        self._heard.add(turn)
        if (key := (vote.round, vote.phase, vote.subject)) not in self._sums:
            message = stage.view.domain.vote(stage.view.height, *key)
            tally = Tally(stage.ctx, message, vote.round, lambda _: False)
            self._sums[key] = _Sum(tally, PAUSE_STEPS * stage.ctx.step_seconds)
        total = self._sums[key]
        total.tally.add(signed.signer, vote.signature)
        count, size = len(total.tally.voters), len(self._committee)
        if total.sent < quorum(size) <= count or count == size:
            self._send(vote, total)
        elif count >= majority(size) and not total.waiting:
            self._send_later(vote, total)

    def _send_later(self, vote: Vote, total: _Sum) -> None:
        def send() -> None:
            total.waiting, total.pause = False, 2 * total.pause
            self._send(vote, total)

        total.waiting = True
        self._stage.voting.after(total.pause, send)

    def _send(self, vote: Vote, total: _Sum) -> None:
        stage = self._stage
        made = total.tally.total() if len(total.tally.voters) > total.sent else None
        if made and (count := bitmap.count(made.signers)) >= majority(len(self._committee)):
            total.sent = count
            summed = Vote(
                vote.height, vote.round, vote.phase, vote.subject, made.signature, None, made.signers
            )
            stage.router.to(stage.leader, stage.ctx.sign(summed))
