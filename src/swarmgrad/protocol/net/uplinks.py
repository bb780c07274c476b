"""How quick the uplinks are: others' as I have timed their blobs, and mine as they have timed mine."""

from statistics import median

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.line_speed import FALL
from swarmgrad.protocol.types.run import PeerId

SPREAD = 6
"""No uplink counts as more than so many times quicker or slower than the usual one, whatever liars say."""
FIRST_SHARE = 1 / 16
"""Until I have timed a blob, I guess that a gradient's upload takes this share of a step."""
QUICKEST = 1e-10


def supply(peer: PeerId) -> Duty:
    """To send what I have ordered. It may only lack the blob, so a failure steers nothing but requests."""
    return Duty(peer, "supply", telling=False)


class Uplinks:
    """All figures are in seconds for a byte. Each peer has one voice in a median."""

    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self.timed: dict[PeerId, float] = {}
        self._told: dict[PeerId, float] = {}
        self._usual = 0.0

    def time(self, sender: PeerId, blob: Blob) -> None:
        if sender in self._ctx.links and blob.size:
            latest = max(blob.seconds / blob.size, QUICKEST)
            self.timed[sender] = (self.timed.get(sender, latest) * latest) ** 0.5
            self._usual = median(self.timed.values())

    def hear(self, peer: PeerId, mine: float) -> None:
        if mine:
            self._told[peer] = mine

    def sweep(self) -> None:
        for known in self.timed, self._told:
            for peer in known.keys() - self._ctx.links:
                del known[peer]

    @property
    def usual(self) -> float:
        ctx = self._ctx
        if 0 < FALL * self._usual < ctx.line_speed.usual:
            # The lines have fallen, and most of these would not be timed again for many steps.
            self.timed, self._told, self._usual = {}, {}, 0
        usual = self._usual or FIRST_SHARE * ctx.step_seconds / ctx.view.codec(1).size("input")
        return max(usual, ctx.line_speed.usual)

    @property
    def own(self) -> float:
        usual = self.usual
        return self._bounded(max(median(self._told.values() or [usual]), self._ctx.line_speed.own))

    def of(self, peer: PeerId) -> float:
        return self._bounded(self.timed.get(peer) or self.usual)

    def _bounded(self, figure: float) -> float:
        usual = self.usual
        return min(max(figure, usual / SPREAD), usual * SPREAD)
