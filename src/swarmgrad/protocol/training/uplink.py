"""How many bytes I may have under way, so that my uplink is busy but its queue stays short.

Receivers confirm each blob. The best recent rate of confirmed bytes stands for the uplink's speed, so a
receiver that confirms late or never cannot lower it.
"""

from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass

BACKLOG_SECONDS = 0.25
FIRST_BYTES_PER_SECOND = 1e6
RATE_SAMPLES = 32


@dataclass
class Flight:
    size: int
    since: float
    confirmed_before: int
    is_expired: bool = False
    """It takes no room any more, but a late confirmation still shows the rate."""


class Uplink:
    def __init__(self) -> None:
        self._flights: dict[Hashable, Flight] = {}
        self._confirmed = 0
        self._delivered = 0
        """The blobs of this try that have been confirmed."""
        self._rates: deque[float] = deque(maxlen=RATE_SAMPLES)

    @property
    def rate(self) -> float:
        return max(self._rates, default=FIRST_BYTES_PER_SECOND)

    @property
    def is_clogged(self) -> bool:
        """Whether most blobs of this try are still unconfirmed. Attackers are too few to cause that."""
        return sum(isinstance(name, tuple) for name in self._flights) > self._delivered

    def room(self, round_trip: float, *, with_offers: bool = True) -> float:
        """It is above zero while nothing is under way, however slow the uplink is."""
        flights = (flight for name, flight in self._flights.items() if with_offers or isinstance(name, tuple))
        under_way = sum(flight.size for flight in flights if not flight.is_expired)
        return self.rate * (BACKLOG_SECONDS + 2 * round_trip) - under_way

    def occupy(self, name: Hashable, size: int, now: float) -> Flight:
        """Count these bytes as under way."""
        self._flights[name] = Flight(size, now, self._confirmed)
        return self._flights[name]

    def release(self, name: Hashable) -> None:
        self._flights.pop(name, None)

    def confirm(self, name: Hashable, now: float) -> None:
        if flight := self._flights.pop(name, None):
            self._confirmed += flight.size
            self._delivered += 1
            if now > flight.since:
                self._rates.append((self._confirmed - flight.confirmed_before) / (now - flight.since))

    def clear(self) -> None:
        self._flights.clear()
        self._delivered = 0
