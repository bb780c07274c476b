"""How many bytes I may have under way, so that my uplink is busy but its queue stays short.

Receivers confirm each blob. The best recent rate of confirmed bytes stands for the uplink's speed, so a
receiver that confirms late or never cannot lower it.
"""

from collections import deque
from dataclasses import dataclass

from swarmgrad.protocol.pace import SLOW_SECONDS_PER_BYTE, Pace
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import Part

BACKLOG_SECONDS = 0.1
RATE_SAMPLES = 32
LEAST_GUESS = 1 / 4
"""Of the first guess. Receivers that confirm nothing can lower it no further."""


@dataclass
class Flight:
    size: int
    since: float
    confirmed_before: int
    takes_room: bool = True
    """A confirmation that comes after that has ended still shows the rate."""


class Uplink:
    def __init__(self, pace: Pace) -> None:
        self._pace = pace
        self._flights: dict[tuple[PeerId, Part], Flight] = {}
        self._confirmed = self._under_way = 0
        self._delivered = 0
        """The blobs of this try that have been confirmed."""
        self._rates: deque[float] = deque(maxlen=RATE_SAMPLES)
        self.rate = 1 / SLOW_SECONDS_PER_BYTE
        self.free_at = 0.0
        """When all that I have sent should have left."""
        self.mute: set[PeerId] = set()
        """Those who have confirmed nothing since a blob of theirs was overdue."""

    @property
    def is_clogged(self) -> bool:
        """Whether most blobs of this try are still unconfirmed. Attackers are too few to cause that."""
        return len(self._flights) > self._delivered

    def seconds_for(self, size: int) -> float:
        """For a deadline. All who have lately confirmed my blobs may be hostile."""
        return size * self._pace.bound("upload", 1 / self.rate, SLOW_SECONDS_PER_BYTE)

    def has_room(self, round_trip: float, rate: float) -> bool:
        """It has while nothing is under way, however slow it is."""
        return self._under_way < rate * (BACKLOG_SECONDS + 2 * round_trip)

    def occupy(self, peer: PeerId, part: Part, size: int, seconds: float, now: float) -> Flight:
        """Count these bytes as under way. They should take so many seconds."""
        self._under_way += size
        self.free_at = max(self.free_at, now) + seconds
        flight = self._flights[peer, part] = Flight(size, now, self._confirmed)
        return flight

    def expire(self, peer: PeerId, flight: Flight) -> None:
        if flight.takes_room:
            self.mute.add(peer)
            self._release(flight)

    def _release(self, flight: Flight) -> None:
        self._under_way -= flight.size * flight.takes_room
        flight.takes_room = False

    def confirm(self, peer: PeerId, part: Part, now: float) -> None:
        if flight := self._flights.pop((peer, part), None):
            self._release(flight)
            self.mute.discard(peer)
            self._confirmed += flight.size
            self._delivered += 1
            if now > flight.since:
                self._rates.append((self._confirmed - flight.confirmed_before) / (now - flight.since))
                self._pace.record("upload", 1 / self._rates[-1], peer)
                self.rate = max(self._rates)
            self.free_at = min(self.free_at, now + self._under_way / self.rate)

    def clear(self) -> None:
        """As a try opens. If no blob has ever been confirmed within its try, my guess was too quick."""
        if self._flights and not self._rates:
            self.rate = max(self.rate / 2, LEAST_GUESS / SLOW_SECONDS_PER_BYTE)
        self._flights.clear()
        self._delivered = self._under_way = 0
