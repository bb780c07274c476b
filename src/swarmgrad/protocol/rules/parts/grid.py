"""Who sits where. A row clips its members' gradients, and a committee recomputes each column's slice.

A committee must be large for its majority to be honest, and each member needs every tile. So where
committees are far larger than they are many, each serves several narrow columns of few tiles.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from fractions import Fraction
from functools import cache, cached_property, lru_cache
from itertools import filterfalse, product, repeat
from math import ceil, comb, isqrt

from msgspec import Struct

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.quorums import (
    fewest_voters,
    fewest_witnesses,
    majority,
    most_hostile,
    quorum,
    tolerated,
)
from swarmgrad.protocol.types.run import PeerId

CAPTURE_ODDS = Fraction(1, 10_000)
"""No layout takes more. Each has its share of the whole run's odds."""
MIN_ROWS = 3
MIN_TILES = 6
"""Columns are split only as far as leaves each this many tiles, so that no owner weighs too much in one."""
USUAL_SPEED = 16
"""That of the middle member's uplink."""
MOST_SKEW = 2
"""The quickest member owns at most this many times an even share of the tiles."""
TILE_GRADIENTS = 2
"""A tile costs its owner about so many times the upload of its own gradient."""
BUNDLE_GRADIENTS = 3
"""Links have room for a tile's carry, and for its inputs up to the size of this many whole gradients."""


def hostile_odds(peers: int, drawn: int, needed: int, hostile: int | None = None) -> Fraction:
    """The chance that at least `needed` of `drawn` peers are hostile. By default, 15% of all are."""
    hostile = most_hostile(peers) if hostile is None else min(hostile, peers)
    ways = sum(comb(hostile, k) * comb(peers - hostile, drawn - k) for k in range(needed, drawn + 1))
    return Fraction(ways, comb(peers, drawn))


def capture_odds(peers: int, committees: int, hostile: int | None = None) -> Fraction:
    """An upper bound on the chance that a layout has a committee with a hostile majority."""
    size, larger = divmod(peers, committees)
    odds = (committees - larger) * hostile_odds(peers, size, majority(size), hostile)
    return odds + (larger * hostile_odds(peers, size + 1, majority(size + 1), hostile) if larger else 0)


@cache
def committee_count(peers: int, limit: int, hostile: int | None = None, odds: Fraction = CAPTURE_ODDS) -> int:
    """The most committees, up to about a square, that keep capture unlikely."""
    widest = min(limit, peers // MIN_ROWS, isqrt(peers * 11 // 10))
    return next((c for c in range(widest, 1, -1) if capture_odds(peers, c, hostile) <= odds), 1)


def column_count(peers: int, committees: int) -> int:
    """With as many rows as committees, the tiles cost each peer about as many bytes as its gradient."""
    return committees * max(1, peers // committees // max(MIN_TILES, committees))


class Hold(Struct, frozen=True):
    """A grid that departures have narrowed stays so for a while, unless more come than can be hostile.

    Another number of columns voids the slices that are owed, so attackers could come and go to shed theirs.
    """

    until_step: int
    most_seats: int
    committees: int
    columns: int


class Layout(Struct, frozen=True, cache_hash=True):
    """Seats in dealing order: seat i is in committee i mod `committees`."""

    seats: tuple[PeerId, ...]
    probationers: tuple[PeerId, ...]
    """They contribute gradients, but neither vote nor own tiles. Some have only come since the deal."""
    committees: int
    willing: int
    """How many of the first seats were dealt as likely owners."""
    hostile: int
    """The most hostile members on the roll at that time. All of them may be seated here."""
    dialable: int = 0
    """How many of the very first seats were dealt as likely relays."""
    hold: Hold | None = None

    @property
    def columns(self) -> int:
        usual = column_count(len(self.seats), self.committees)
        return min(usual, self.hold.columns // self.committees * self.committees) if self.hold else usual

    @property
    def rows(self) -> int:
        """One for each seat of a column, unless that would give a tile more inputs than a bundle holds."""
        crowd = ceil((len(self.seats) + len(self.probationers)) / ((BUNDLE_GRADIENTS - 1) * self.columns))
        return max(len(self.seats) // self.columns, crowd)


def draw_layout(
    voters: Sequence[PeerId],
    willing: Collection[PeerId],
    probationers: Sequence[PeerId],
    seed: bytes,
    squeeze: int,
    hostile: int | None = None,
    dialable: Collection[PeerId] = (),
    odds: Fraction = CAPTURE_ODDS,
    hold: Hold | None = None,
) -> Layout:
    """Deal the willing voters first, so that each committee gets its share of possible owners.

    The `dialable` among them go first of all, since only they can serve members that cannot punch links.
    Each level of `squeeze` halves the committees: larger ones are likelier to keep a live majority.
    """
    order = draws.shuffled(voters, derive("layout", seed))
    order = sorted(order, key=lambda peer: (peer not in willing, peer not in dialable))
    hostile = most_hostile(len(voters)) if hostile is None else hostile
    limit = min(len(willing), committee_count(len(voters), len(voters), hostile, odds) >> squeeze)
    committees = committee_count(len(voters), min(limit, hold.committees) if hold else limit, hostile, odds)
    return Layout(tuple(order), tuple(probationers), committees, len(willing), hostile, len(dialable), hold)


def apportion(tiles: int, speeds: Mapping[PeerId, int], most: int) -> Counter[PeerId]:
    """How many tiles each owns, up to `most`, so that all are done soonest. Earlier peers win ties."""
    bids = sorted(
        ((1 + TILE_GRADIENTS * count) / (speed + 1), place, peer)
        for place, (peer, speed) in enumerate(speeds.items())
        for count in range(1, most + 1)
    )
    return Counter(peer for _, _, peer in bids[:tiles])


class _Seating:
    """The part of a grid that follows from its layout and bans. Grids share it, so it must not change."""

    def __init__(self, layout: Layout, banned: frozenset[PeerId]) -> None:
        columns, rows, count = layout.columns, layout.rows, layout.committees
        self.voters = frozenset(layout.seats) - banned
        self.place: dict[PeerId, tuple[int, int]] = {}
        self.row_members: list[list[PeerId]] = [[] for _ in range(rows)]
        self.members: list[list[PeerId]] = [[] for _ in range(count)]
        spare = rows * columns
        for seat, peer in enumerate(layout.seats + layout.probationers):
            if peer not in banned:
                # Seats that do not fill a last row are spread over the others.
                row = seat // columns if seat < spare else (seat - spare) % rows
                self.place[peer] = row, seat % columns
                self.row_members[row].append(peer)
                self.members[seat % count].append(peer)
        self.row_sets = list(map(frozenset, self.row_members))
        self.committees = [list(filter(self.voters.__contains__, members)) for members in self.members]


_seating_of = lru_cache(maxsize=2)(_Seating)


@lru_cache(maxsize=128)
def _choose_owners(
    seated: tuple[PeerId, ...],
    fit: tuple[PeerId, ...],
    speeds: tuple[int, ...],
    rows: int,
    columns: int,
    most: int,
) -> tuple[PeerId, ...]:
    """The owner of each of a committee's tiles, row by row. `speeds` are those of the `fit`."""
    left = apportion(rows * columns, dict(zip(fit, speeds, strict=True)), most)
    owners = {tile: peer for tile, peer in enumerate(seated[: rows * columns]) if peer in left}
    left.subtract(owners.values())
    in_column = Counter((tile % columns, peer) for tile, peer in owners.items())
    for tile in range(rows * columns):
        if tile not in owners:
            # Search onward from the vacant seat, so that one vacancy rarely moves another's stand-in.
            onward = filter(left.get, seated[tile:] + seated[:tile])
            owners[tile] = owner = min(onward, key=lambda peer: in_column.get((tile % columns, peer), 0))
            left[owner] -= 1
            in_column[tile % columns, owner] += 1
    return tuple(map(owners.__getitem__, range(rows * columns)))


class Grid:
    """A layout without its banned members, and with a stand-in for each owner who cannot serve."""

    def __init__(
        self, layout: Layout, banned: frozenset[PeerId], unfit: frozenset[PeerId], speeds: Sequence[int] = ()
    ) -> None:
        """`speeds` are by seat."""
        self._layout, self._unfit, self._speeds, seating = layout, unfit, speeds, _seating_of(layout, banned)
        self.columns, self.rows = layout.columns, layout.rows
        self.voters, self.place, self.row_members = seating.voters, seating.place, seating.row_members
        self.row_sets, self.committees = seating.row_sets, seating.committees
        """The voters of each. Column c is served by committee c mod their number."""
        self.column_voters = self.committees * (self.columns // layout.committees)
        self.column_members = seating.members * (self.columns // layout.committees)
        """With the probationers."""
        self._neighbours: dict[PeerId, frozenset[PeerId]] = {}
        self._owned: dict[PeerId, list[tuple[int, int]]] = {}

    @cached_property
    def _owners(self) -> list[tuple[PeerId, ...]]:
        """By column and row."""
        layout, unfit, count = self._layout, self._unfit, len(self.committees)
        speed_of = dict(zip(layout.seats, self._speeds or repeat(USUAL_SPEED), strict=False))
        # Attackers may have the quickest links. Speed must not give them over a third of the tiles.
        skew = min(max(len(self.voters - unfit) / (3 * layout.hostile or 1), 1), MOST_SKEW)
        served, chosen = self.columns // count, []
        for committee, voters in enumerate(self.committees):
            seated = layout.seats[committee::count]
            fit = tuple(filterfalse(unfit.__contains__, voters)) or tuple(voters) or seated
            speeds, most = tuple(map(speed_of.__getitem__, fit)), ceil(skew * (self.rows * served) / len(fit))
            chosen.append(_choose_owners(seated, fit, speeds, self.rows, served, most))
        return [chosen[column % count][column // count :: served] for column in range(self.columns)]

    def columns_of(self, peer: PeerId) -> range:
        """Those whose slices a seated peer recomputes."""
        return range(self.place[peer][1] % len(self.committees), self.columns, len(self.committees))

    def owner(self, row: int, column: int) -> PeerId:
        return self._owners[column][row]

    def owners(self, column: int) -> list[PeerId]:
        """By row."""
        return list(self._owners[column])

    def lacks_a_committee(self, absent: set[PeerId]) -> bool:
        """Whether one has no majority left without these peers, so that no step can be audited."""
        return any(
            2 * len(absent.intersection(committee)) >= len(committee)
            for committee in self.committees
            if 2 * len(absent) >= len(committee)
        )

    def tiles_owned(self, peer: PeerId) -> Sequence[tuple[int, int]]:
        """The row and the column of each."""
        if peer not in self.place:
            return ()
        if peer not in self._owned:
            tiles = product(range(self.rows), self.columns_of(peer))
            self._owned[peer] = [(row, column) for row, column in tiles if self._owners[column][row] == peer]
        return self._owned[peer]

    def neighbours(self, peer: PeerId) -> frozenset[PeerId]:
        """Those with whom a seated peer exchanges inputs and tiles."""
        if peer not in self._neighbours:
            row, column = self.place[peer]
            found = {owners[row] for owners in self._owners}
            found.update(*map(self.owners, self.columns_of(peer)))
            for owned, _ in self.tiles_owned(peer):
                found.update(self.row_members[owned], self.column_members[column])
            self._neighbours[peer] = frozenset(found - {peer})
        return self._neighbours[peer]


grid_of = lru_cache(maxsize=4)(Grid)
