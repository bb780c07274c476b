"""The arithmetic of chance. It uses whole numbers only, so every machine gets the same answers."""

from functools import lru_cache
from math import comb, perm

CERTAIN = 1 << 62
"""Odds are whole numbers, and this one stands for a probability of 1."""
HASHED_ODDS, HASHED_DOUBLINGS = CERTAIN // 100_000, 128
"""All hashed rings share these odds. Whoever can try 2^128 hashes can also forge signatures."""
RUN_ODDS = CERTAIN // 1000 - HASHED_ODDS
"""What calls may spend. So the chance that hostile members alone ever certify anything is below 0.1%."""
CLOSING_RARITY = 1000


def allowance(odds_left: int, earlier_calls: int) -> int:
    """The odds that the next call may spend. Any number of calls together spend less than all."""
    return odds_left // (2 * (earlier_calls + 2))


def doublings(crew_number: int, members: int, missing: int) -> int:
    """The price of a seed that comes from this crew's certificate, if so many of its members are missing.

    Attackers can choose among the certificates, so each may spend only 2^-price of a call's allowance.
    These shares add up to at most 1. A rank r gets 1 / (r (r + 1)), which its r cases divide evenly.
    """
    rank = 1 + crew_number + missing
    return (rank * rank * (rank + 1) * comb(members, missing) - 1).bit_length()


def closers(hostile: int, voters: int) -> int:
    """How many different leaders it takes until one of them is almost surely honest."""
    count = 1
    while count <= hostile and hostile**count * CLOSING_RARITY > voters**count:
        count += 1
    return count


def expected_stretches(size: int, hostile: int, signers: int, gaps: int, rings: int = 1) -> int:
    """How often shuffled rings have so many hostile members with so many honest ones between them."""
    if signers > hostile or gaps > size - hostile:
        return 0
    orders = comb(signers + gaps - 2, gaps) if signers > 1 else int(gaps == 0)
    ways = rings * size * orders * perm(hostile, signers) * perm(size - hostile, gaps)
    return -(-CERTAIN * ways // perm(size, signers + gaps))


class Need:
    """The fewest signers that are enough in a stretch of a ring, by the number of gaps among them.

    The ring must have more members than may be hostile. The need is never above `hostile + 1`.
    """

    def __init__(self, size: int, hostile: int, odds: int, doublings: int = 0) -> None:
        self._size, self._hostile, self._odds_left, self._rings = size, hostile, odds, 1 << doublings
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
        while (
            cost := expected_stretches(self._size, self._hostile, signers, gaps, self._rings)
        ) > affordable:
            signers += 1
        self._odds_left -= cost
        self._table.append(signers)


need_of = lru_cache(maxsize=8192)(Need)
"""Choosing a pace asks for the need of each size that the ring could have."""
