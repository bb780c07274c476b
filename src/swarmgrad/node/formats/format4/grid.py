"""How formats 4 and 5 dealt seats into committees, and drew the trainers of a step of rounds."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from fractions import Fraction
from functools import cache
from itertools import count
from math import ceil, comb, isqrt
from typing import NamedTuple

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive


def most_hostile(peers: int, percent: int = 15) -> int:
    return peers * percent // 100


def tolerated(hostile: int) -> int:
    return hostile + (hostile + 5) // 6


def fewest_voters(hostile: int) -> int:
    return 3 * tolerated(hostile) + 1


def odds(peers: int, drawn: int, needed: int, hostile: int) -> Fraction:
    hostile = min(hostile, peers)
    ways = sum(comb(hostile, k) * comb(peers - hostile, drawn - k) for k in range(needed, drawn + 1))
    return Fraction(ways, comb(peers, drawn))


def capture_odds(peers: int, committees: int, hostile: int) -> Fraction:
    size, larger = divmod(peers, committees)
    sizes = {size: committees - larger} | ({size + 1: larger} if larger else {})
    return sum(
        (times * odds(peers, each, each // 2 + 1, hostile) for each, times in sizes.items()), Fraction()
    )


@cache
def committee_count(peers: int, limit: int, hostile: int) -> int:
    widest = min(limit, peers // 3, isqrt(peers * 11 // 10))
    return next(
        (c for c in range(widest, 1, -1) if capture_odds(peers, c, hostile) <= Fraction(1, 10_000)), 1
    )


class Layout(NamedTuple):
    seats: tuple[int, ...]
    probationers: tuple[int, ...]
    committees: int
    willing: int
    hostile: int
    dialable: int

    @property
    def columns(self) -> int:
        return self.committees * max(1, len(self.seats) // self.committees // max(6, self.committees))

    @property
    def places(self) -> tuple[int, ...]:
        return self.seats + self.probationers

    @property
    def trainer_count(self) -> int:
        return min(len(self.places), max(len(self.places) // 4, 10))

    def lineup_size(self, limit: int) -> int:
        return max(ceil(0.75 * (len(self.seats) // self.columns)), min(limit, self.trainer_count))


class Roster(NamedTuple):
    voters: tuple[int, ...]
    willing: tuple[int, ...]
    dialable: tuple[int, ...]
    probationers: tuple[int, ...]
    hostile: int
    deal_at: int

    def dealt(self, beacon: bytes, squeeze: int = 0) -> Layout:
        voters, willing, dialable = len(self.voters), set(self.willing), set(self.dialable)
        order = draws.shuffled(self.voters, derive("layout", beacon))
        order.sort(key=lambda peer: (peer not in willing, peer not in dialable))
        limit = min(len(willing), committee_count(voters, voters, self.hostile) >> squeeze)
        committees = committee_count(voters, limit, self.hostile)
        return Layout(tuple(order), self.probationers, committees, len(willing), self.hostile, len(dialable))


def trainers(
    layout: Layout, size: int, draw: bytes, idle: Collection[int], away: Collection[int]
) -> frozenset[int]:
    """The `idle` may not train."""
    places, columns = layout.places, layout.columns
    rows = max(len(layout.seats) // columns, ceil(len(places) / (2 * columns)))
    order, turns = (
        draws.shuffled(range(len(places)), derive("lineup", draw)),
        defaultdict[int, Iterator[int]](count),
    )
    first = sorted(order, key=lambda seat: next(turns[seat // columns % rows]))[:size]
    willing = [places[seat] for seat in dict.fromkeys(first + order) if places[seat] not in idle]
    newcomers = [peer for peer in willing if peer in layout.probationers][: size // 4]
    return frozenset(sorted(dict.fromkeys(newcomers + willing), key=away.__contains__)[:size])


@cache
def checks_are_certain(checkers: int, hostile: int, rounds: int) -> bool:
    """Whether a round needed so many checkers that they could not all be hostile."""
    allowed = Fraction(max(checkers, 1), 200 * rounds * max(hostile, 1))
    fewer = range(1, min(hostile, checkers))
    return all(odds(checkers - 1, agreeing, agreeing, hostile - 1) > allowed for agreeing in fewer)
