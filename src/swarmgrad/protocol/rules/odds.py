"""The arithmetic of chance. It uses whole numbers only, so every machine gets the same answers."""

from functools import lru_cache
from math import comb, perm

CERTAIN = 1 << 62
"""Odds are whole numbers, and this one stands for a probability of 1."""
RUN_ODDS = CERTAIN // 1000
"""The chance that hostile members alone can certify anything in a whole run is below this."""
CLOSING_RARITY = 1000


def allowance(odds_left: int, earlier_calls: int) -> int:
    """The odds that the next call may spend. Any number of calls together spend less than all."""
    return odds_left // (4 * (earlier_calls + 2))


def closers(hostile: int, voters: int) -> int:
    """How many different leaders it takes until one of them is almost surely honest."""
    count = 1
    while count <= hostile and hostile**count * CLOSING_RARITY > voters**count:
        count += 1
    return count


def expected_stretches(size: int, hostile: int, signers: int, gaps: int) -> int:
    """How often a shuffled ring has so many hostile members with so many honest ones between them."""
    if signers > hostile or gaps > size - hostile:
        return 0
    orders = comb(signers + gaps - 2, gaps) if signers > 1 else int(gaps == 0)
    ways = size * orders * perm(hostile, signers) * perm(size - hostile, gaps)
    return -(-CERTAIN * ways // perm(size, signers + gaps))


class Need:
    """The fewest signers that are enough in a stretch of a ring, by the number of gaps among them.

    The ring must have more members than may be hostile. The need is never above `hostile + 1`.
    """

    def __init__(self, size: int, hostile: int, odds: int) -> None:
        self._size, self._hostile, self._odds_left = size, hostile, odds
        self._table: list[int] = []

    def __call__(self, gaps: int) -> int:
        while len(self._table) <= gaps:
            if self._table and self._table[-1] > self._hostile:
                return self._table[-1]
            self._extend()
        return self._table[gaps]

    def _extend(self) -> None:
        gaps, signers = len(self._table), self._table[-1] if self._table else 1
        affordable = self._odds_left // (gaps + 2)
        if not affordable:
            signers = self._hostile + 1
        while (cost := expected_stretches(self._size, self._hostile, signers, gaps)) > affordable:
            signers += 1
        self._odds_left -= cost
        self._table.append(signers)


need_of = lru_cache(maxsize=8192)(Need)
"""Choosing a pace asks for the need of each size that the ring could have."""
