"""Exchanging the columns' slices. Every member of a committee computes them, so each can be a source.

On a home link a slice takes about as long as a round trip, so announcing it and then asking for it would
triple its time. A request is therefore made as the height begins, and waits at its source. That is only the
first attempt: whatever is late is fetched from any holder, like every other missing blob.
"""

from dataclasses import dataclass, field
from functools import partial
from statistics import median

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.effects import expiry
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.step.gather import JITTER_SECONDS
from swarmgrad.protocol.types.messages import Ask, Offer, Push
from swarmgrad.protocol.types.run import PeerId

SMALL_SLICE_BYTES = 32 << 10
"""A smaller slice arrives as soon as an offer of it would."""
PATIENCE = 2.5
"""A slice that has been offered is overdue after this many times what slices usually take."""
VERSIONS = 3
"""How many different slices I keep for one column, since each plan makes another."""
OTHER_SOURCES = 4


@dataclass
class _Outgoing:
    audience: dict[PeerId, None]
    """In the order of sending."""
    blob: Blob | None = None
    served: set[PeerId] = field(default_factory=set)


class Slices:
    """A slice comes from my *mate*, the member of my row in its column, unless I ask another in its place."""

    def __init__(self, stage: Stage, fetcher: Fetcher) -> None:
        self._stage, self._fetcher, self._ranking, grid = stage, fetcher, fetcher.sources, stage.grid
        row = grid.row_members[stage.row]
        mates = {grid.place[peer][1]: peer for peer in reversed(row)}
        self._sources = {column: mate for column, mate in mates.items() if column not in stage.columns}
        others = [peer for peer in row if stage.column not in grid.columns_of(peer)]
        self._outgoing = {
            column: _Outgoing(dict.fromkeys(others if mates.get(column) == stage.ctx.me else ()))
            for column in stage.columns
        }
        self.offers: dict[int, bytes] = {}
        """For each column, the digest of the slice that its source has sent or is sending."""
        self._pushes = Quota(VERSIONS)
        self._began: float | None = None
        """When I first learnt of a finished slice."""
        self._seconds: dict[bytes, float] = {}
        """How long after that each slice came from its source, by digest."""

    def subscribe(self) -> None:
        stage = self._stage
        for column, voters in enumerate(stage.grid.column_voters):
            mate = self._sources.get(column)
            source = mate if column in stage.columns else self._ranking.choose(voters, mate)
            if source is not None and source != mate:
                self._decline(column)
                self._sources[column] = source
                stage.ctx.send([source], Ask(stage.height, column))

    def _decline(self, column: int) -> None:
        if column in self._sources and column not in self.offers:
            self._stage.ctx.send([self._sources[column]], Ask(self._stage.height, column, wanted=False))

    def on_ask(self, sender: PeerId, ask: Ask) -> None:
        if (outgoing := self._outgoing.get(ask.column)) and sender in self._stage.grid.place:
            if ask.wanted:
                outgoing.audience[sender] = None
                self._serve(ask.column)
            else:
                outgoing.audience.pop(sender, None)

    def publish(self, column: int, blob: Blob) -> None:
        """Send out the slice of one of my columns."""
        self._begin()
        outgoing = self._outgoing[column]
        outgoing.blob, outgoing.served = blob, set()
        self._serve(column)
        # A proposal may have named it before I had computed it.
        self._fetcher.arrived(self._stage.ctx.me, blob)

    def _serve(self, column: int) -> None:
        """Copies beyond a fair share wait for my other uploads, so that no crowd can make me late."""
        stage, ctx, outgoing = self._stage, self._stage.ctx, self._outgoing[column]
        if (blob := outgoing.blob) is None:
            return
        peers = [peer for peer in outgoing.audience if peer in ctx.links and peer not in outgoing.served]
        room = max(0, max(3 * stage.grid.columns, len(ctx.links) // 3) - len(outgoing.served))
        outgoing.served.update(peers)
        if blob.size > SMALL_SLICE_BYTES:
            ctx.send(peers, Offer(stage.height, column, blob.digest))
        # It is still needed after its commit, by those who have yet to apply it.
        push, expires = Push(stage.height, column), expiry(stage.view.height + 1, planned=False)
        ctx.send(peers[:room], push, blob, "step", expires)
        ctx.send(peers[room:], push, blob, "background", expires)

    def _begin(self) -> float:
        if self._began is None:
            self._began = self._stage.ctx.now
        return self._began

    def on_offer(self, sender: PeerId, offer: Offer) -> None:
        if self._sources.get(offer.column) == sender:
            self._begin()
            self.offers[offer.column] = offer.digest

    def on_push(self, sender: PeerId, push: Push, blob: Blob) -> None:
        stage, column = self._stage, push.column
        expected = self._sources.get(column) == sender and blob.size == stage.codec.size("slice")
        if expected and self._pushes.spend(column):
            stage.ctx.blobs.hold(blob, stage.height)
            # It may have come before its height, when nothing waited for it.
            self._fetcher.arrived(sender, blob)
            self._seconds[blob.digest] = stage.ctx.now - self._begin()
            self.offers[column] = blob.digest

    def hint(self, column: int, digest: bytes) -> tuple[list[PeerId], float]:
        """Who else may have a slice that a proposal names, and how long its source deserves."""
        stage, ctx, grid, source = self._stage, self._stage.ctx, self._stage.grid, self._sources.get(column)
        makers = [peer for peer in grid.column_members[column] if peer != source]
        # Without links into that column, my own committee is next best: each member has it from another row.
        others = self._ranking.sample(makers, OTHER_SOURCES)
        if len(others) < OTHER_SOURCES:
            others += self._ranking.sample(grid.column_members[stage.column], OTHER_SOURCES)
        if column in stage.columns:
            # Without a link to any owner I get no tiles, so it would be in vain to wait for my own result.
            fed = any(owner == ctx.me or owner in ctx.links for owner in grid.owners(column))
            return others, JITTER_SECONDS + stage.exchanging / 2 if fed else 0
        if source not in ctx.links or self.offers.get(column, digest) != digest:
            return others, 0
        usual = ctx.pace.typical("slices come", stage.exchanging / 4)
        overdue = max(0, self._begin() + JITTER_SECONDS + PATIENCE * usual - ctx.now)
        if column in self.offers:
            return others, overdue
        # Its source may have had the plan no sooner than I had the proposal.
        soon = JITTER_SECONDS + (ctx.round_trip_seconds or usual)
        stage.scope.after(soon, partial(self._give_up_on, column, digest))
        return others, max(soon, overdue)

    def _give_up_on(self, column: int, digest: bytes) -> None:
        if self.offers.get(column) != digest:
            self._decline(column)
            self._fetcher.hurry(digest)

    def close(self, digests: tuple[bytes, ...]) -> None:
        """`digests` are the committed slices, if any. Fetch those not on their way, and rate my sources."""
        ctx, came = self._stage.ctx, [self._seconds[digest] for digest in digests if digest in self._seconds]
        self._outgoing.clear()
        for column, digest in enumerate(digests):
            if self.offers.get(column) != digest:
                self._fetcher.hurry(digest)
        if came:
            ctx.pace.record("slices come", median(came))
            usual = JITTER_SECONDS + ctx.pace.typical("slices come", 0)
            for column, source in self._sources.items():
                seconds = self._seconds.get(digests[column], PATIENCE**2 * usual)
                self._ranking.record(source, (JITTER_SECONDS + seconds) / usual)
