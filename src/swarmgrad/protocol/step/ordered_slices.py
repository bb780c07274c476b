"""Exchanging the columns' slices by orders, where the ledger has no speeds to go by."""

from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.step.orders import Buyer, Supplier
from swarmgrad.protocol.step.slices import OTHER_SOURCES
from swarmgrad.protocol.types.messages import Item, Push
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES


def _item(column: int, digest: bytes = b"") -> Item:
    return Item(column, None, digest[:FINGERPRINT_BYTES])


class OrderedSlices:
    """I first take whichever slice a member of its committee has. Only a proposal shows if that is right."""

    def __init__(self, stage: Stage, fetcher: Fetcher, supplier: Supplier) -> None:
        self._stage, self._fetcher, self._supplier = stage, fetcher, supplier
        self.buyer = Buyer(stage, fetcher.uplinks)
        self.offers: dict[int, bytes] = {}
        """For each column, the digest of the last slice that has come."""
        self._senders: dict[int, PeerId] = {}
        """Of those that no proposal has been compared with."""
        self._proposed: dict[int, bytes] = {}
        self._published: set[int] = set()

    def subscribe(self) -> None:
        for column in range(self._stage.grid.columns):
            if column not in self._stage.columns:
                self._want(_item(column))

    def _want(self, item: Item) -> None:
        stage, members = self._stage, self._stage.grid.column_members
        self.buyer.want(item, stage.codec.size("slice"), members[item.column], members[stage.column])

    def _offer(self, column: int, blob: Blob) -> None:
        push = Push(self._stage.height, column)
        self._supplier.put((_item(column, name), push, blob) for name in (b"", blob.digest))

    def publish(self, column: int, blob: Blob) -> None:
        """Send out the slice of one of my columns. The other committees are about as quick as mine."""
        stage = self._stage
        self._offer(column, blob)
        self.buyer.got(_item(column, blob.digest), stage.ctx.me, blob)
        self._fetcher.arrived(stage.ctx.me, blob)
        self._published.add(column)
        for other in range(stage.grid.columns) if len(self._published) == len(stage.columns) else ():
            self.buyer.expect(_item(other))

    def on_push(self, sender: PeerId, push: Push, blob: Blob) -> None:
        stage, column = self._stage, push.column
        items = _item(column), _item(column, blob.digest)
        if blob.size != stage.codec.size("slice") or not any(self.buyer.awaits(i, sender) for i in items):
            return
        for item in items:
            self.buyer.got(item, sender, blob)
        stage.ctx.blobs.hold(blob, stage.view.height)
        self.offers[column], self._senders[column] = blob.digest, sender
        if column in self._proposed:
            self._compare(column)

    def _compare(self, column: int) -> None:
        digest = self._proposed[column]
        if blob := self._stage.ctx.blobs.held(digest):
            self._offer(column, blob)
        elif column in self.offers or column in self._stage.columns:
            if column in self._senders:
                self.buyer.blame(self._senders.pop(column))
            self._want(_item(column, digest))
            self.buyer.expect(_item(column, digest))
        else:
            self.buyer.expect(_item(column))

    def on_proposal(self, digests: tuple[bytes, ...]) -> None:
        """Without my own slices I cannot vote, but I must not be late for the next step."""
        for column, digest in enumerate(digests):
            if self._proposed.get(column) != digest:
                self._proposed[column] = digest
                self._compare(column)

    def hint(self, column: int, digest: bytes) -> tuple[list[PeerId], float]:
        """Who has a slice that a proposal names, and how long the orders deserve."""
        stage, members = self._stage, self._stage.grid.column_members
        likely = self.buyer.best([*members[column], *members[stage.column]], OTHER_SOURCES)
        return likely, stage.ctx.step_seconds if stage.training else 0

    def close(self, digests: tuple[bytes, ...]) -> None:
        """`digests` are the committed slices, if any. Nobody takes orders for those any more."""
        for column, digest in enumerate(digests):
            if not self._stage.ctx.blobs.held(digest):
                seconds = max(self.buyer.promised(_item(column, name)) for name in (b"", digest))
                self._stage.ctx.forever.after(seconds, partial(self._fetcher.hurry, digest))
