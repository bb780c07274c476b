"""Which peers to take blobs from: each in proportion to what its uplink can spare."""

from collections.abc import Iterable

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.types.run import PeerId

SKEW = 2
"""Work goes by this power of speed, since a slow uplink is nearly full with its own gradient."""
DISTRUST = 2
MEMORY, RECOVERY = 0.5, 0.98
"""The weight of a source's past in its slowness, and what is left of that slowness a height later."""
LOYALTY = 1.0


class Sources:
    """The ledger has each uplink's speed. What a peer does with it, I know only from the blobs that I get."""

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

    def _weight(self, peer: PeerId) -> float:
        ctx = self._ctx
        speed = 1 if ctx.suspects(peer) else ctx.training.uplink_speed(ctx.view, peer)
        return float(speed**SKEW / max(1, self.slowness(peer)) ** DISTRUST)

    def sample(self, peers: Iterable[PeerId], count: int) -> list[PeerId]:
        """A draw among the linked of these. If all took the quickest, those would be the slowest."""
        ctx = self._ctx

        def lot(peer: PeerId) -> tuple[bool, float]:
            return not ctx.is_lively(peer), ctx.random.expovariate(self._weight(peer))

        return sorted((peer for peer in peers if peer in ctx.links), key=lot)[:count]

    def choose(self, peers: Iterable[PeerId], usual: PeerId | None) -> PeerId | None:
        """The same shares as a draw, with the fewest peers leaving their `usual` source."""
        ctx = self._ctx
        weights = {peer: self._weight(peer) for peer in peers if peer in ctx.links}
        if not weights:
            return usual
        mean = sum(weights.values()) / len(weights)
        if usual in weights and ctx.random.random() * mean <= LOYALTY * weights[usual]:
            return usual
        floor = mean if usual in weights else 0
        spare = [max(weight - floor, 1e-9) for weight in weights.values()]
        return ctx.random.choices(list(weights), spare)[0]
