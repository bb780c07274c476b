"""Whether volunteers who sleep can carry a run. journal/lifecycle.md has the counts behind the margin."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from math import ceil, floor, log, sqrt
from statistics import NormalDist

from swarmgrad.protocol.quorums import fewest_voters, most_hostile, quorum

MOST_PEERS = 10_000
MARGIN = 4
"""In standard deviations. No seat changes in a pause, so a dip of minutes can stop a run for days."""


@dataclass(frozen=True)
class Turnout:
    peers: int
    hostile_percent: int
    hours_awake: float
    daily_swing: float

    @property
    def _honest(self) -> int:
        return self.peers - most_hostile(self.peers, self.hostile_percent)

    @property
    def needed(self) -> int:
        """The hostile may keep their seats and withhold their votes."""
        return quorum(fewest_voters(self.peers - self._honest))

    @property
    def awake(self) -> float:
        """The honest at the worst hour, on average."""
        share = self.hours_awake / 24
        return self._honest * max(2 * share / (1 + self.daily_swing), 2 * share - 1)

    @property
    def suffices(self) -> bool:
        return self.awake - self.needed >= MARGIN * sqrt(self.awake * (1 - self.awake / self._honest))

    @property
    def relays(self) -> int:
        """Of so many that take calls, an honest one is awake with the same margin. All attackers may."""
        asleep = 1 - self.awake / self._honest
        honest = ceil(log(NormalDist().cdf(-MARGIN)) / log(asleep)) if asleep > 0 else 1
        return self.peers - self._honest + min(honest, self._honest)

    def __str__(self) -> str:
        return (
            f"{self.peers:,} peers that are awake for {self.hours_awake:g} hours a day "
            f"{'can' if self.suffices else 'cannot'} carry the run "
            f"at hostile_percent = {self.hostile_percent}: about {floor(self.awake):,} honest ones "
            f"are there at the worst hour, and it always needs {self.needed:,}"
        )

    def remedies(self) -> list[str]:
        """The least change of each setting that would do by itself."""

        def first(words: str, values: Iterable[int], changed: Callable[[int], "Turnout"]) -> list[str]:
            return next(([words.format(value)] for value in values if changed(value).suffices), [])

        percents, hours = range(self.hostile_percent - 1, -1, -1), range(floor(self.hours_awake) + 1, 25)
        return [
            *first(
                "set hostile_percent = {} under [rules]", percents, lambda n: replace(self, hostile_percent=n)
            ),
            *first("find {:,} peers", range(self.peers + 1, MOST_PEERS), lambda n: replace(self, peers=n)),
            *first("have them awake for {} hours", hours, lambda n: replace(self, hours_awake=n)),
        ]
