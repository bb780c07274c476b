"""How long to wait before the next dial. An address is only a member's word, and may be a third party's."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from random import Random, SystemRandom

import msgspec

FIRST_S, STEADY_S = 0.05, 2.0
SEARCHING_S = 30.0
STEADY_FAILURES = 40
PATIENCE = 0.06
"""After so many failures, each wait is longer than the last by this share, and so is about this share of
the time for which dials have failed."""
SAVE_SECONDS = 60.0

_Streaks = dict[bytes, tuple[float, dict[str, int]]]
"""By member: for how long dials have failed, and how often at each address that has never answered."""

jitter = SystemRandom().uniform


def short_wait_s(failures: int) -> float:
    return min(FIRST_S * 2.0 ** min(failures - 1, 16), STEADY_S)


@dataclass
class _History:
    failures: Counter[str] = field(default_factory=Counter)
    true: set[str] = field(default_factory=set)
    """The addresses at which the member has answered."""
    first: float = 0.0
    last: float = 0.0
    jitter: float = 1.0
    early: int = -2
    """The count of failures at which it was last granted an early dial."""


class Backoff:
    """A member's failures count together, whatever addresses it names, until it answers at one of them."""

    def __init__(self, now: Callable[[], float] | None = None, chance: Random | None = None) -> None:
        """The simulator gives its own clock and chance."""
        self._now, self._jitter = now or time.monotonic, chance.uniform if chance else jitter
        self._members: defaultdict[bytes, _History] = defaultdict(_History)
        self._searching_since: float | None = None
        self._file: Path | None = None
        self._saved: tuple[float, _Streaks] = -inf, {}

    def keep_in(self, file: Path) -> None:
        """Go on from the counts of my last start. Each member gets one dial at once, and no more."""
        self._file = file
        with suppress(OSError, msgspec.DecodeError, UnicodeError):
            self._saved = -inf, msgspec.msgpack.decode(file.read_bytes(), type=_Streaks)
        for key, (seconds, failures) in self._saved[1].items():
            history = self._members[key]
            history.failures.update({name: n for name, n in failures.items() if name not in history.true})
            history.first, history.last = self._now() - seconds, -inf

    def save(self) -> None:
        """A file that is lost or torn only brings more dials."""
        streaks = _Streaks()
        for key, history in self._members.items():
            failures = {name: n for name, n in history.failures.items() if name not in history.true}
            if sum(failures.values()) > STEADY_FAILURES // 2:
                streaks[key] = self._now() - history.first, failures
        if self._file and (streaks or self._saved[1]):
            with suppress(OSError):
                self._file.write_bytes(msgspec.msgpack.encode(streaks))
        self._saved = self._now(), streaks

    def search(self, searching: bool) -> None:
        """While the swarm cannot go on without new links, waits start afresh from `SEARCHING_S`.

        They stay there for an address at which its member has answered, and grow again for any other.
        """
        if not searching or self._searching_since is None:
            self._searching_since = self._now() if searching else None

    def hasten(self, key: bytes) -> None:
        """The member says that it is back. It may lie, so only every other dial can come early."""
        history = self._members[key]
        if (failures := history.failures.total()) not in (history.early, history.early + 1):
            history.early = failures

    def _longest_s(self, history: _History, address: str) -> float:
        if history.failures.total() == history.early:
            return STEADY_S
        if self._searching_since is None:
            return inf
        searched_s = 0 if address in history.true else history.last - self._searching_since
        return max(SEARCHING_S, PATIENCE * searched_s)

    def failed(self, key: bytes, address: str) -> None:
        history = self._members[key]
        history.last, history.jitter = self._now(), self._jitter(0.5, 1)
        if not history.failures:
            history.first = history.last
        history.failures[address] += 1
        if self._file and history.last >= self._saved[0] + SAVE_SECONDS:
            self.save()

    def answered(self, key: bytes, address: str) -> None:
        """Only this address's failures are forgiven, or a true one would pay for any number of false."""
        self._members[key].true.add(address)
        self._members[key].failures.pop(address, None)

    def wait_s(self, key: bytes, address: str) -> float:
        """What is left of the wait."""
        history = self._members[key]
        counted = [address] if address in history.true else history.failures.keys() - history.true
        if not (failures := sum(history.failures[name] for name in counted)):
            return 0.0
        grown = short_wait_s(failures) * (1 + PATIENCE) ** min(max(0, failures - STEADY_FAILURES), 1000)
        longest_s = self._longest_s(history, address)
        wait_s = min(grown, longest_s, max(STEADY_S, PATIENCE * (history.last - history.first)))
        return history.last + history.jitter * wait_s - self._now()
