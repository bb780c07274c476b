"""Which slice each member must send next, so that nobody can choose among true values.

Senders, owners and leaders can all keep a slice out of a step once they have seen it. So every slice falls
due before anybody knows its value, and stays due until a step has used it. To keep it out only delays it.

Odd and even steps form two lanes. What a step leaves unused is due again two steps later, in place of the
slice of a batch that the step between them draws. With one lane, a leader would know that batch as it chose.
"""

from collections.abc import Callable, Iterator
from functools import cached_property

from msgspec import Struct

from swarmgrad.protocol.rules.grid import BUNDLE_GRADIENTS, Grid
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import PeerId

LANES = 2
OWNER_STEPS = 6
"""A debt goes to the next row's owner after this many steps, so no owner can keep it out for good."""
RESEND_STEPS = 16
"""An older slice is not accepted: a jury must still be able to replay the parameters behind it."""
FORGIVE_STEPS = 192
"""A debt that was not paid in time closes its column, in its lane, until it is this old.

That is the price of dropping a slice. It is no punishment, and a member that has lost the bytes pays it too.
"""
KEEP_STEPS = 32
"""An unused batch gives way after this long, since it may be one that the task cannot compute."""


def is_overdue(computed: int, step: int) -> bool:
    """Whether a slice that was computed for one step has been missed at least twice before another."""
    return step - computed > LANES


class Source(Struct, frozen=True, array_like=True):
    """The gradient of which a member owes a slice."""

    step: int
    state_hash: bytes
    effort: int
    draw: bytes


class Batch(Struct, frozen=True, array_like=True):
    step: int
    """For which it was drawn."""
    draw: bytes
    displaced: tuple[int, ...]
    """The columns that had debts then. Its slices for them never fall due."""


class Lane(Struct, frozen=True):
    columns: int = 0
    kept: dict[PeerId, Batch] = {}
    """Batches of which no slice has been used. Their members compute them again."""
    debts: dict[PeerId, dict[int, Source]] = {}
    """For each member and column, the unused slice of a gradient that was used in part."""


class Dues:
    """What one step asks of each member. `draw` decides its new batches.

    In a run with a dataset, `number` gives each member's draw an ending that names its batch.
    """

    def __init__(
        self, lane: Lane, step: int, draw: bytes, grid: Grid, number: Callable[[PeerId], bytes] | None = None
    ) -> None:
        self._step, self._grid, self._usual = step, grid, Batch(step, draw, ())
        self._number, self.members = number, grid.place.keys()
        # Slices cut for another number of columns fit no tile.
        self._lane = lane if lane.columns == grid.columns else Lane()
        self.unusual = self._lane.kept.keys() | self._lane.debts.keys()
        """Everybody else owes the whole of a new batch to the owners of its own row."""

    def batch(self, peer: PeerId) -> Batch:
        if kept := self._lane.kept.get(peer):
            return kept
        debts, ending = self._lane.debts.get(peer, ()), self._number(peer) if self._number else b""
        return Batch(self._step, self._usual.draw + ending, tuple(debts)) if debts or ending else self._usual

    def debts(self, peer: PeerId) -> dict[int, Source]:
        """By column, those that this step accepts."""
        debts = self._lane.debts.get(peer, {}).items()
        return {column: source for column, source in debts if self._step - source.step <= RESEND_STEPS}

    def _moves(self) -> Iterator[tuple[int, PeerId, int, int]]:
        """The step, member, column and new row of each debt that has outlasted an owner."""
        grid = self._grid
        for peer in self._lane.debts.keys() & grid.place.keys():
            for column, source in self.debts(peer).items():
                if onward := (self._step - source.step) // OWNER_STEPS:
                    yield source.step, peer, column, (grid.place[peer][0] + onward) % grid.rows

    @cached_property
    def guests(self) -> dict[tuple[PeerId, int], int]:
        """For a member and a column, the tile that takes its debt, if that is not its own row's."""
        grid, found = self._grid, {}
        room = BUNDLE_GRADIENTS * grid.columns - (grid.columns + 1) // 2  # The rest is for the carry.
        sizes: dict[tuple[int, int], int] = {}
        for _, peer, column, row in sorted(self._moves()):
            tile = grid.tile_of(row, column)
            senders = grid.senders(tile, column)
            size = sizes.get((tile, column), len(senders))
            if peer not in senders and size < room:
                found[peer, column], sizes[tile, column] = tile, size + 1
        return found

    def row(self, peer: PeerId, column: int) -> int:
        """The row whose owner takes this member's input."""
        return self.guests.get((peer, column), self._grid.place[peer][0])

    def senders(self, tile: int, column: int) -> set[PeerId]:
        """The members whose inputs a tile may hold."""
        senders = self._grid.senders(tile, column)
        for peer, row in self._guests_by_column.get(column, ()):
            senders.add(peer) if row == tile else senders.discard(peer)
        return senders

    @cached_property
    def _guests_by_column(self) -> dict[int, list[tuple[PeerId, int]]]:
        found: dict[int, list[tuple[PeerId, int]]] = {}
        for (peer, column), tile in self.guests.items():
            found.setdefault(column, []).append((peer, tile))
        return found

    def partners(self, peer: PeerId) -> set[PeerId]:
        """The guests that a member takes in, and the owners that take it in. They need links."""
        pairs = [(guest, self._grid.owner(tile, column)) for (guest, column), tile in self.guests.items()]
        return {other for pair in pairs if peer in pair for other in pair} - {peer}

    def settle(self, work: Work, state_hash: bytes, efforts: dict[PeerId, int]) -> Lane:
        """The lane after this step. `efforts` has every seated member's."""
        columns, later = range(self._grid.columns), self._step + LANES
        missed: dict[PeerId, set[int]] = {}
        for column, result in enumerate(work.slices):
            for peer in efforts.keys() - bitmap.unpack(result.contributors):
                missed.setdefault(peer, set()).add(column)
        kept, debts = {}, {}
        for peer in sorted(missed.keys() | self.unusual):
            unused = missed.get(peer, set()) if peer in efforts else set(columns)
            old = self._lane.debts.get(peer, {})
            owed = {c: debt for c, debt in old.items() if c in unused and later - debt.step < FORGIVE_STEPS}
            batch = self.batch(peer)
            fresh = set(columns).difference(batch.displaced)
            if not fresh <= unused:
                source = Source(self._step, state_hash, efforts[peer], batch.draw)
                owed |= dict.fromkeys(sorted(fresh & unused), source)
            elif fresh and later - batch.step < KEEP_STEPS:
                kept[peer] = batch
            if owed:
                debts[peer] = owed
        return Lane(len(columns), kept, debts)
