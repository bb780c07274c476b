"""Which relays to send blobs through. One that has lately been slow gets fewer."""

from collections.abc import Iterable

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.types.run import PeerId

DISTRUST = 2
MEMORY, RECOVERY = 0.5, 0.98
"""The weight of a source's past in its slowness, and what is left of that slowness a height later."""


class Sources:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._slowness: dict[PeerId, tuple[float, int]] = {}

    def slowness(self, peer: PeerId) -> float:
        """How long its blobs have taken, as a multiple of the usual time."""
        measured, height = self._slowness.get(peer, (1.0, 0))
        return float(measured ** (RECOVERY ** (self._ctx.exchanges - height)))

    def record(self, peer: PeerId, slowness: float) -> None:
        blended = self.slowness(peer) ** MEMORY * slowness ** (1 - MEMORY)
        self._slowness[peer] = blended, self._ctx.exchanges

    def sample(self, peers: Iterable[PeerId], count: int) -> list[PeerId]:
        """A draw among the linked of these. If all took the quickest, those would be the slowest."""
        ctx = self._ctx

        def lot(peer: PeerId) -> tuple[bool, float]:
            return not ctx.is_lively(peer), ctx.random.expovariate(max(1, self.slowness(peer)) ** -DISTRUST)

        return sorted((peer for peer in peers if peer in ctx.links), key=lot)[:count]
