"""Exchanging the columns' slices. Every member of a column computes its slice, so each can be a source."""

from collections import Counter
from statistics import median

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.net.sharing import JITTER_SECONDS, PATIENCE
from swarmgrad.protocol.types.messages import Offer, Push
from swarmgrad.protocol.types.run import PeerId

VERSIONS = 3
"""How many different slices I keep for one column, since each plan makes another."""


def _name(column: int) -> bytes:
    return b"slice %d" % column


class Slices:
    """A slice comes from the member of my row in its column, unless I have found a quicker one and say so."""

    def __init__(self, stage: Stage) -> None:
        self._stage, self._sharing = stage, stage.sharing
        self.offers: dict[int, bytes] = {}
        """For each column, the digest of the slice that its source has sent or is sending."""
        self._pushes: Counter[int] = Counter()
        self._mates = {
            stage.grid.place[peer][1]: peer for peer in reversed(stage.grid.row_members[stage.row])
        }
        self._sources = {column: mate for column, mate in self._mates.items() if column not in stage.columns}
        self._columns = {_name(column): column for column in range(stage.grid.columns)}
        self._began: float | None = None
        """When I first learnt of a finished slice."""
        self._seconds: dict[bytes, float] = {}
        """How long after that each slice came from its source, by digest."""

    def subscribe(self) -> None:
        stage, sharing = self._stage, self._sharing
        for column, voters in enumerate(stage.grid.column_voters):
            mate = self._sources.get(column)
            others = sharing.sources.ranked(voters, mate) if column not in stage.columns else []
            if others and others[0] != mate:
                self._sources[column] = others[0]
                sharing.ask(others[0], _name(column))
                if mate is not None:
                    sharing.ask(mate, _name(column), wanted=False)

    def publish(self, column: int, blob: Blob) -> None:
        """Send out the slice of one of my columns."""
        stage, grid = self._stage, self._stage.grid
        self._begin()
        row = grid.row_members[stage.row] if self._mates.get(column) == stage.ctx.me else ()
        audience = [peer for peer in row if column not in grid.columns_of(peer)]
        fair_share = max(3 * grid.columns, len(stage.ctx.links) // 3)
        self._sharing.publish(_name(column), blob, audience, fair_share)

    def _begin(self) -> float:
        if self._began is None:
            self._began = self._stage.ctx.now
        return self._began

    def _column_from(self, sender: PeerId, name: bytes) -> int | None:
        """The column whose slice has this name, if I look to the sender for it."""
        column = self._columns.get(name, -1)
        return column if self._sources.get(column) == sender else None

    def on_offer(self, sender: PeerId, offer: Offer) -> None:
        if (column := self._column_from(sender, offer.name)) is not None:
            self._begin()
            self.offers[column] = offer.digest

    def on_push(self, sender: PeerId, push: Push, blob: Blob) -> None:
        stage, column = self._stage, self._column_from(sender, push.name)
        if column is not None and blob.size == stage.codec.size("slice"):
            self._pushes[column] += 1
            if self._pushes[column] <= VERSIONS:
                stage.ctx.hold(blob, stage.height)
                self._seconds[blob.digest] = stage.ctx.now - self._begin()
                self.offers[column] = blob.digest

    def hint(self, column: int, digest: bytes) -> tuple[list[PeerId], float]:
        """Who else may have a slice that a proposal names, and how long its source deserves."""
        stage, ctx, grid, sources = self._stage, self._stage.ctx, self._stage.grid, self._sharing.sources
        makers = [peer for peer in grid.column_members[column] if peer != self._sources.get(column)]
        # Without links into that column, my own column is next best: each member has it from another row.
        others = [*sources.sample(makers, 4), *sources.sample(grid.column_members[stage.column], 4)]
        if column in stage.columns:
            return others, JITTER_SECONDS + stage.exchanging / 2
        if self._sources.get(column) not in ctx.links or self.offers.get(column, digest) != digest:
            return others, 0
        usual = ctx.pace.typical("slices come", stage.exchanging / 4)
        due = self._begin() + JITTER_SECONDS + usual * (PATIENCE if column in self.offers else 1)
        return others, max(0, due - ctx.now)

    def rate_sources(self, digests: tuple[bytes, ...]) -> None:
        """Rate my sources by the slices that were committed."""
        ctx, came = self._stage.ctx, [self._seconds[digest] for digest in digests if digest in self._seconds]
        if came:
            ctx.pace.record("slices come", median(came))
            usual = ctx.pace.typical("slices come", 0) or JITTER_SECONDS
            never = PATIENCE**2 * (JITTER_SECONDS + usual)
            for column, source in self._sources.items():
                self._sharing.rate(source, self._seconds.get(digests[column], never), usual)
