"""Each member's credit in a ledger of an earlier format, whose state kept none."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from swarmgrad.node.formats.records import marked

EIGHTHS = 8


class Tally:
    def __init__(self) -> None:
        self._trained, self._audited = defaultdict[int, float](float), defaultdict[int, float](float)

    def add(self, slices: Sequence[bytes], efforts: Mapping[int, int], auditors: Iterable[int]) -> None:
        """One step, with the contributors to each of its slices."""
        parts = Counter[int]()
        for contributors, count in Counter(slices).items():
            parts.update(dict.fromkeys(marked(contributors), count))
        for peer, count in parts.items():
            self._trained[peer] += count * efforts.get(peer, EIGHTHS) / (EIGHTHS * len(slices))
        for peer in set(auditors):
            self._audited[peer] += 1

    def credit(self, members: int, local_steps: int) -> list[list[float]]:
        """For training and for checking, each by member."""
        return [
            [earned[peer] * local_steps for peer in range(members)]
            for earned in (self._trained, self._audited)
        ]
