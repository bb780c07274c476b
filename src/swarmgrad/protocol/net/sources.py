"""Which peers to take blobs from."""

from collections.abc import Iterable

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.types.run import PeerId

LOYALTY = 1.4
"""I leave a blob's usual source only for one that has been this many times as quick."""
MEMORY, RECOVERY = 0.5, 0.98
"""The weight of a source's past in its slowness, and what is left of that slowness a height later."""


class Sources:
    """How slowly each peer has sent me blobs, as a multiple of the usual time. The time includes its queue.

    Each peer goes by what it has measured itself, so nobody's word is taken and no crowd moves at once.
    """

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._slowness: dict[PeerId, tuple[float, int]] = {}

    def slowness(self, peer: PeerId) -> float:
        measured, height = self._slowness.get(peer, (1.0, 0))
        return float(measured ** (RECOVERY ** (self._ctx.view.height - height)))

    def record(self, peer: PeerId, slowness: float) -> None:
        blended = self.slowness(peer) ** MEMORY * slowness ** (1 - MEMORY)
        self._slowness[peer] = blended, self._ctx.view.height

    def ranked(self, peers: Iterable[PeerId], usual: PeerId | None = None) -> list[PeerId]:
        """The linked among these, quickest first. Equals come in a random order."""
        ctx = self._ctx

        def cost(peer: PeerId) -> tuple[bool, float, float]:
            slowness = self.slowness(peer) / (LOYALTY if peer == usual else 1)
            return peer in ctx.view.quiet, slowness, ctx.random.random()

        return sorted((peer for peer in peers if peer in ctx.links), key=cost)

    def sample(self, peers: Iterable[PeerId], count: int) -> list[PeerId]:
        """A draw that favours the quick. If all took the quickest, those would be slow at the next step."""
        ctx = self._ctx

        def lot(peer: PeerId) -> tuple[bool, float]:
            return not ctx.is_lively(peer), ctx.random.expovariate(1) * self.slowness(peer) ** 3

        return sorted((peer for peer in peers if peer in ctx.links), key=lot)[:count]
