"""How long a byte takes on the swarm's lines now, so that no wait ends before its bytes can have come."""

from collections.abc import Callable
from statistics import median_low

from swarmgrad.protocol.pace import SLOW_SECONDS_PER_BYTE, bounded
from swarmgrad.protocol.types.run import PeerId

FEWEST_VOICES = 2
FALL = 2
"""Once a byte takes so many times as long as it did, the times of earlier steps no longer hold."""


class LineSpeed:
    """All figures are in seconds for a byte. Each sender has one voice, and only if I expect blobs of it.

    A liar can send as slowly as it likes. So the figure is that of the quickest quarter of my sources,
    unless my own uplink is slower too, and then it is no more than their median.
    """

    def __init__(self, hostile: Callable[[], int]) -> None:
        self._hostile = hostile
        self.own = 0.0
        """It is 0 while my host has neither a cap nor a measure."""
        self._own_before = 0.0
        self._voices: dict[PeerId, float] = {}
        self._fresh: dict[PeerId, float] = {}
        """Those of this step, which show a fall before most of the others have been timed again."""
        self._whole: set[PeerId] = set()
        """Those whose blobs came in one piece. Beside a small model, only liars need ever be timed."""
        self._fewest = FEWEST_VOICES
        self._figure: float | None = None

    def time_own(self, seconds: float) -> None:
        self.own, self._figure = seconds, None

    def time(self, sender: PeerId, seconds: float, links: int) -> None:
        """`seconds` is 0 for a blob that was too small to time."""
        if seconds:
            self._voices[sender] = self._fresh[sender] = seconds
        else:
            self._whole.add(sender)
        self._fewest, self._figure = min(FEWEST_VOICES, links), None

    def renew(self, links: set[PeerId]) -> None:
        """Call as a step ends."""
        self._own_before = self.own or self._own_before
        self._voices = {peer: seconds for peer, seconds in self._voices.items() if peer in links}
        self._whole &= links
        self._fresh, self._figure = {}, None

    @property
    def usual(self) -> float:
        """It is 0 while I know nothing."""
        if self._figure is None:
            voices = sorted(self._voices.values())
            if len(voices) > len(self._whole - self._voices.keys()) and len(voices) >= self._fewest:
                # A peer that owns no tile hears nothing for half of a step.
                fallen = self.own if self.own > FALL * self._own_before else 0
                most = max(median_low(voices), median_low(self._fresh.values() or [fallen]))
                figure = max(voices[(len(voices) - 1) // 4], min(self.own, most))
                self._figure = bounded(figure, max(self.own, SLOW_SECONDS_PER_BYTE), voices, self._hostile())
            else:
                self._figure = self.own
        return self._figure
