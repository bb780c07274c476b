"""The failure detector: how each peer has done with my requests, as I have seen it myself.

Its suspicions only shorten waits and steer choices, so a wrong one costs a little time or work.
"""

from collections.abc import Collection

from swarmgrad.protocol.types.run import PeerId

TIMEOUT_POINTS, MOST_POINTS = 2, 6
"""A timeout's points, and the most. An answer takes off only one, so answering half does not pay."""


class FailureDetector:
    def __init__(self) -> None:
        self._silence: dict[tuple[PeerId, str], int] = {}
        self.owing: Collection[PeerId] = ()
        """Those that still owed me slices as the last try ended, which can come before any timeout."""
        self.misleading: set[PeerId] = set()
        """The members that have ever sent me a part with a wrong root."""

    def timed_out(self, peer: PeerId, request: str) -> None:
        self._silence[peer, request] = min(self.silence(peer, request) + TIMEOUT_POINTS, MOST_POINTS)

    def answered(self, peer: PeerId, request: str, *, late: bool) -> None:
        """A `late` answer also takes back its timeout."""
        if (left := self._silence.pop((peer, request), 0) - 1 - TIMEOUT_POINTS * late) > 0:
            self._silence[peer, request] = left

    def silence(self, peer: PeerId, request: str) -> int:
        """Points for unanswered requests of one kind. They do not go by heights, which may stand still."""
        return self._silence.get((peer, request), 0)

    def forget_strangers(self, links: Collection[PeerId]) -> None:
        self._silence = {
            key: points for key, points in self._silence.items() if key[0] >= 0 or key[0] in links
        }
