"""Who sits where. A row clips its members' gradients, and a column recomputes one slice."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from fractions import Fraction
from functools import cache, lru_cache
from math import comb, isqrt

from msgspec import Struct

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.types.run import HOSTILE_PERCENT, PeerId

CAPTURE_ODDS = Fraction(1, 10_000)
MIN_ROWS = 3
TALL_ROWS = 8
TALL_RATIO = 1.5
"""On a shorter or squarer grid a second tile costs little, and one tile for two rows is late more often."""
BUNDLE_GRADIENTS = 3
"""Links and trials have room for a tile's inputs and carry up to the size of this many whole gradients."""


def majority(count: int) -> int:
    return count // 2 + 1


def quorum(count: int) -> int:
    return 2 * count // 3 + 1


def most_hostile(count: int, percent: int = HOSTILE_PERCENT) -> int:
    return count * percent // 100


def tolerated(hostile: int) -> int:
    """The faulty voters to allow for: the hostile, and a sixth as many with a bad chip or an old disk."""
    return hostile + (hostile + 5) // 6


def fewest_voters(hostile: int) -> int:
    """The floor of seats, among which the faulty are under a third."""
    return 3 * tolerated(hostile) + 1


def hostile_odds(peers: int, drawn: int, needed: int, hostile: int | None = None) -> Fraction:
    """The chance that at least `needed` of `drawn` peers are hostile. By default, 15% of all are."""
    hostile = most_hostile(peers) if hostile is None else min(hostile, peers)
    ways = sum(comb(hostile, k) * comb(peers - hostile, drawn - k) for k in range(needed, drawn + 1))
    return Fraction(ways, comb(peers, drawn))


def capture_odds(peers: int, columns: int, hostile: int | None = None) -> Fraction:
    """An upper bound on the chance that a layout has a column with a hostile majority."""
    rows, taller = divmod(peers, columns)
    odds = (columns - taller) * hostile_odds(peers, rows, majority(rows), hostile)
    return odds + (taller * hostile_odds(peers, rows + 1, majority(rows + 1), hostile) if taller else 0)


@cache
def column_count(peers: int, limit: int, hostile: int | None = None) -> int:
    """The most columns, up to about a square, that keep capture unlikely."""
    widest = min(limit, peers // MIN_ROWS, isqrt(peers * 11 // 10))
    return next((c for c in range(widest, 1, -1) if capture_odds(peers, c, hostile) <= CAPTURE_ODDS), 1)


class Layout(Struct, frozen=True, cache_hash=True):
    """Seats in dealing order: seat i is in column i mod `columns`."""

    seats: tuple[PeerId, ...]
    probationers: tuple[PeerId, ...]
    """They contribute gradients, but neither vote nor own tiles."""
    columns: int
    dialable: int
    """How many of the first seats were dealt as likely owners."""
    hostile: int
    """The most hostile members on the roll at that time. All of them may be seated here."""


def draw_layout(
    voters: Sequence[PeerId],
    dialable: Collection[PeerId],
    probationers: Sequence[PeerId],
    seed: bytes,
    squeeze: int,
    hostile: int | None = None,
) -> Layout:
    """Deal the dialable voters first, so that each column gets its share of possible owners.

    Each level of `squeeze` halves the columns: taller ones are likelier to keep a live majority.
    """
    order = sorted(draws.shuffled(voters, derive("layout", seed)), key=lambda peer: peer not in dialable)
    hostile = most_hostile(len(voters)) if hostile is None else hostile
    limit = min(len(dialable), column_count(len(voters), len(voters), hostile) >> squeeze)
    columns = column_count(len(voters), limit, hostile)
    return Layout(tuple(order), tuple(probationers), columns, len(dialable), hostile)


class Grid:
    """A layout without its banned members, and with a stand-in for each owner who cannot serve."""

    def __init__(self, layout: Layout, banned: frozenset[PeerId], unfit: frozenset[PeerId]) -> None:
        self.columns = layout.columns
        self.rows = len(layout.seats) // layout.columns
        self.voters = frozenset(layout.seats) - banned
        self.place: dict[PeerId, tuple[int, int]] = {}
        self.row_members: list[list[PeerId]] = [[] for _ in range(self.rows)]
        self.column_members: list[list[PeerId]] = [[] for _ in range(self.columns)]
        spare = self.rows * self.columns
        for seat, peer in enumerate(layout.seats + layout.probationers):
            if peer not in banned:
                # Seats that do not fill a last row are spread over the others.
                row = seat // self.columns if seat < spare else (seat - spare) % self.rows
                self.place[peer] = row, seat % self.columns
                self.row_members[row].append(peer)
                self.column_members[seat % self.columns].append(peer)
        self.column_voters = [[p for p in members if p in self.voters] for members in self.column_members]
        self._owners = [self._choose_owners(layout, column, unfit) for column in range(self.columns)]
        self._rows_owned: dict[PeerId, tuple[int, ...]] = {}
        self._neighbours: dict[PeerId, frozenset[PeerId]] = {}
        self.tiles = [self._pair_rows(owners) for owners in self._owners]
        """For each column, the rows that each tile covers. A tile goes by the first of them."""

    def _choose_owners(self, layout: Layout, column: int, unfit: frozenset[PeerId]) -> list[PeerId]:
        seated = layout.seats[column :: self.columns]
        fit = [peer for peer in self.column_voters[column] if peer not in unfit]
        fit = fit or self.column_voters[column] or list(seated)
        owners = list(seated[: self.rows])
        load = Counter(owners)
        for row, owner in enumerate(owners):
            if owner not in fit:
                # Search onward from the vacant seat, so that one vacancy rarely moves another's stand-in.
                onward = (peer for peer in seated[row:] + seated[:row] if peer in fit)
                owners[row] = min(onward, key=load.__getitem__)
                load[owners[row]] += 1
        return owners

    def _pair_rows(self, owners: list[PeerId]) -> dict[int, tuple[int, ...]]:
        """On a tall grid a stand-in clips two rows into one tile, or the step would wait for its second."""
        tiles: dict[int, tuple[int, ...]] = {}
        tall = self.rows >= max(TALL_ROWS, TALL_RATIO * self.columns)
        room = BUNDLE_GRADIENTS * self.columns
        unpaired: dict[PeerId, int] = {}
        for row, owner in enumerate(owners):
            first = unpaired.pop(owner, None)
            if tall and first is not None and len(self.row_members[first] + self.row_members[row]) < room:
                tiles[first] = first, row
            else:
                tiles[row], unpaired[owner] = (row,), row
        return tiles

    def tile_of(self, row: int, column: int) -> int:
        """The row that names the tile into which `row`'s inputs go."""
        return next(first for first, rows in self.tiles[column].items() if row in rows)

    def rows_covered(self, tiles: Iterable[int], column: int) -> int:
        return sum(len(self.tiles[column].get(tile, ())) for tile in tiles)

    def senders(self, tile: int, column: int) -> set[PeerId]:
        return {peer for row in self.tiles[column][tile] for peer in self.row_members[row]}

    def tiles_owned(self, peer: PeerId) -> list[int]:
        return [row for row in self.rows_owned(peer) if row in self.tiles[self.place[peer][1]]]

    def owner(self, row: int, column: int) -> PeerId:
        return self._owners[column][row]

    def rows_owned(self, peer: PeerId) -> tuple[int, ...]:
        if peer not in self._rows_owned:
            owners = self._owners[self.place[peer][1]]
            self._rows_owned[peer] = tuple(row for row, owner in enumerate(owners) if owner == peer)
        return self._rows_owned[peer]

    def neighbours(self, peer: PeerId) -> frozenset[PeerId]:
        """Those with whom a seated peer exchanges inputs, tiles and slices."""
        if peer not in self._neighbours:
            row, column = self.place[peer]
            hubs = {*self._owners[column], *(owners[row] for owners in self._owners)}
            served = [self.row_members[owned] for owned in self.rows_owned(peer)]
            if served:
                served.append(self.column_members[column])
            self._neighbours[peer] = frozenset(hubs.union(*served) - {peer})
        return self._neighbours[peer]

    def tile_auditors(self, row: int, column: int, seed: bytes) -> list[PeerId]:
        """Two candidates, so that one silent auditor does not waste the tile."""
        owner = self.owner(row, column)
        drawn = draws.sample(self.column_voters[column], 3, derive("tile auditors", seed, row, column))
        return [peer for peer in drawn if peer != owner][:2] or [owner]


grid_of = lru_cache(maxsize=4)(Grid)
