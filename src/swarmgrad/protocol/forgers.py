"""The members whose signatures I have lately found false.

One flipped bit looks like a forgery, so nobody's valid signature is refused for long. The list only saves me
the search for the false part of a sum.
"""

from collections.abc import Iterator

from swarmgrad.protocol.types.run import PeerId

FIRST_SECONDS, MOST_SECONDS = 0.5, 32.0
"""I take no signature of a forger for so long. The time doubles with each further forgery."""
DOUBTED_SECONDS = 120.0
"""For so long afterwards, I check each of its signatures alone."""


class Forgers:
    def __init__(self) -> None:
        self._terms: dict[PeerId, tuple[float, float]] = {}
        """When each last forged a signature, and for how long I then ignore it."""

    def __iter__(self) -> Iterator[PeerId]:
        return iter(self._terms)

    def add(self, member: PeerId, now: float) -> None:
        doubled = 2 * self._terms[member][1] if self.is_doubted(member, now) else 0
        self._terms[member] = now, min(max(FIRST_SECONDS, doubled), MOST_SECONDS)

    def is_ignored(self, member: PeerId, now: float) -> bool:
        return member in self._terms and now < sum(self._terms[member])

    def is_doubted(self, member: PeerId, now: float) -> bool:
        return member in self._terms and now < sum(self._terms[member]) + DOUBTED_SECONDS
