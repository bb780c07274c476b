"""How many bytes I may have under way, so that my uplink is busy but its queue stays short.

Receivers confirm each blob. The best recent rate of confirmed bytes stands for the uplink's speed, so a
receiver that confirms late or never cannot lower it.
"""

from collections import deque
from collections.abc import Hashable
from typing import NamedTuple

BACKLOG_SECONDS = 0.25
FIRST_BYTES_PER_SECOND = 1e6
RATE_SAMPLES = 32


class _Flight(NamedTuple):
    size: int
    since: float
    confirmed_before: int
    expires: float


class Uplink:
    def __init__(self) -> None:
        self._flights: dict[Hashable, _Flight] = {}
        self._confirmed = 0
        self._rates: deque[float] = deque(maxlen=RATE_SAMPLES)

    @property
    def rate(self) -> float:
        return max(self._rates, default=FIRST_BYTES_PER_SECOND)

    def room(self, now: float, round_trip: float) -> float:
        """It is above zero while nothing is under way, however slow the uplink is."""
        under_way = sum(flight.size for flight in self._flights.values() if flight.expires > now)
        return self.rate * (BACKLOG_SECONDS + 2 * round_trip) - under_way

    def occupy(self, name: Hashable, size: int, now: float, seconds: float) -> None:
        """Count these bytes as under way, for so long at most."""
        self._flights[name] = _Flight(size, now, self._confirmed, now + seconds)

    def release(self, name: Hashable) -> None:
        self._flights.pop(name, None)

    def confirm(self, name: Hashable, now: float) -> None:
        if flight := self._flights.pop(name, None):
            self._confirmed += flight.size
            if now > flight.since:
                self._rates.append((self._confirmed - flight.confirmed_before) / (now - flight.since))

    def clear(self) -> None:
        self._flights.clear()
