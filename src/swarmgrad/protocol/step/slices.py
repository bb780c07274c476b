"""Receiving the other columns' slices along my row."""

from collections import Counter

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.step.gather import JITTER_SECONDS
from swarmgrad.protocol.types.messages import Offer, Push
from swarmgrad.protocol.types.run import PeerId

PUSHES_PER_COLUMN = 3


class Slices:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self.offers: dict[int, bytes] = {}
        self._pushes: Counter[int] = Counter()
        self._awaited: set[int] = set()

    def _from_owner(self, sender: PeerId, column: int) -> bool:
        grid = self._stage.grid
        return column < grid.columns and sender == grid.owner(self._stage.row, column)

    def on_offer(self, sender: PeerId, offer: Offer) -> None:
        if self._from_owner(sender, offer.column):
            self.offers[offer.column] = offer.digest

    def on_push(self, sender: PeerId, push: Push, blob: Blob) -> None:
        stage = self._stage
        if self._from_owner(sender, push.column) and blob.size == stage.codec.size("slice"):
            self._pushes[push.column] += 1
            if self._pushes[push.column] <= PUSHES_PER_COLUMN:
                stage.ctx.hold(blob, stage.height)
            if self.offers.setdefault(push.column, blob.digest) == blob.digest:
                stage.ctx.forgive("push", sender, struck=push.column in self._awaited)

    def hint(self, column: int, digest: bytes) -> tuple[list[PeerId], float]:
        """Who else may have a slice that a proposal names, and how long its usual source deserves."""
        stage, ctx, grid = self._stage, self._stage.ctx, self._stage.grid
        owner = grid.owner(stage.row, column)
        makers = [peer for peer in grid.column_members[column] if peer != owner and ctx.is_lively(peer)]
        # Without links into that column, my own column is next best: each member has it from another row.
        sources = makers if len(makers) > 1 else grid.column_members[stage.column]
        if column == stage.column:
            return sources, JITTER_SECONDS + stage.exchanging / 2
        unreliable = not ctx.has_spoken(owner) or ctx.is_tardy("push", owner)
        ctx.strike("push", owner)
        self._awaited.add(column)
        if unreliable or self.offers.get(column, digest) != digest:
            return sources, 0
        return sources, JITTER_SECONDS + stage.exchanging / (2 if column in self.offers else 3)
