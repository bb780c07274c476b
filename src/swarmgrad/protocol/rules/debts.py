"""Which slice each member must send next, so that nobody can choose among true values.

Senders, owners and leaders can all keep a slice out of a step once they have seen it. So every slice falls
due before anybody knows its value, and stays due until a step has used it. To keep it out only delays it.

Steps take turns among four lanes. What a step leaves unused is due again four steps later, in place of the
slice of a batch that the last of the steps between them draws. So attackers know which slice they displace
only if they lead four steps in a row.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import cached_property
from operator import attrgetter

from msgspec import Struct

from swarmgrad.protocol.rules import forfeits
from swarmgrad.protocol.rules.grid import BUNDLE_GRADIENTS, Grid
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import PeerId

LANES = 4
RESEND_STEPS = 16
"""An older slice must be computed again, since a jury could not replay the parameters behind it."""
KEEP_STEPS, FORGIVE_STEPS = 32, 192
"""An unused batch, and an unpaid debt, are waived at this age, since the batch may be one that fails.

Each waiver that a member has had beyond the usual number doubles these, so few can be had by choice.
"""
REPEATING_SHARE = 4
"""At most one member in so many computes an old batch in one step, or a general crash would thin the step."""


def is_overdue(computed: int, step: int) -> bool:
    """Whether a slice that was computed for one step has been missed at least twice before another."""
    return step - computed > LANES


class Source(Struct, frozen=True, array_like=True):
    """The gradient of which a member owes a slice."""

    step: int
    state_hash: bytes
    effort: int
    draw: bytes
    drawn: int
    """The step for which its batch was drawn."""


class Batch(Struct, frozen=True, array_like=True):
    step: int
    """For which it was drawn."""
    draw: bytes
    displaced: tuple[int, ...]
    """The columns for which its slices are not due: those that had debts then, or that it has served."""


class Lane(Struct, frozen=True):
    columns: int = 0
    kept: dict[PeerId, Batch] = {}
    """Batches of which no slice has been used. Their members compute them again."""
    debts: dict[PeerId, dict[int, Source]] = {}
    """For each member and column, the unused slice of a gradient that was used in part."""


NOTHING_OWED = (Lane(),) * LANES


def unpaid(lanes: tuple[Lane, ...], peer: PeerId) -> set[tuple[int, int]]:
    """The step and column of each slice that a member may yet have to send again."""
    return {(debt.step, column) for lane in lanes for column, debt in lane.debts.get(peer, {}).items()}


class Dues:
    """What one step asks of each member. `draw` decides its new batches.

    In a run with a dataset, `number` gives each member's draw an ending that names its batch.
    """

    def __init__(
        self,
        lane: Lane,
        step: int,
        draw: bytes,
        grid: Grid,
        number: Callable[[PeerId], bytes] | None = None,
        idle: frozenset[PeerId] = frozenset(),
    ) -> None:
        self.idle = idle
        """Members that were not drawn to train. They owe only their debts, and their kept batches wait."""
        self._step, self._grid, self._usual = step, grid, Batch(step, draw, ())
        self._number, self.members = number, grid.place.keys()
        # Slices cut for another number of columns fit no tile.
        self._lane = lane if lane.columns == grid.columns else Lane()
        self.unusual = self._lane.kept.keys() | self._lane.debts.keys() | idle
        """Everybody else owes the whole of a new batch to the owners of its own row."""

    def batch(self, peer: PeerId) -> Batch:
        if peer in self.idle:
            return Batch(self._step, self._usual.draw, tuple(range(self._grid.columns)))
        if old := self._lane.kept.get(peer) or self.repeats.get(peer):
            return old
        debts, ending = self._lane.debts.get(peer, ()), self._number(peer) if self._number else b""
        return Batch(self._step, self._usual.draw + ending, tuple(debts)) if debts or ending else self._usual

    @cached_property
    def repeats(self) -> dict[PeerId, Batch]:
        """Old batches that members compute again, because slices of them are too old to be sent."""
        lane, columns = self._lane, range(self._grid.columns)
        waiting = sorted(
            (oldest.step, peer, oldest)
            for peer in (lane.debts.keys() & self.members) - lane.kept.keys() - self.idle
            if self._step - (oldest := min(lane.debts[peer].values(), key=attrgetter("step"))).step
            > RESEND_STEPS
        )
        return {
            peer: Batch(debt.drawn, debt.draw, tuple(c for c in columns if lane.debts[peer].get(c) != debt))
            for _, peer, debt in waiting[: len(self.members) // REPEATING_SHARE]
        }

    def debts(self, peer: PeerId) -> dict[int, Source]:
        """By column, those that this step accepts."""
        debts = self._lane.debts.get(peer, {}).items()
        return {column: source for column, source in debts if self._step - source.step <= RESEND_STEPS}

    def _moves(self) -> Iterator[tuple[int, PeerId, int, int]]:
        """The step, member, column and new row of each debt that its own row's owner has missed twice."""
        grid = self._grid
        for peer in self._lane.debts.keys() & grid.place.keys():
            for column, source in self.debts(peer).items():
                if onward := (self._step - source.step) // LANES - 1:
                    yield source.step, peer, column, (grid.place[peer][0] + onward) % grid.rows

    @cached_property
    def guests(self) -> dict[tuple[PeerId, int], int]:
        """For a member and a column, the tile that takes its debt, if that is not its own row's."""
        grid, found = self._grid, {}
        room = BUNDLE_GRADIENTS * grid.columns - (grid.columns + 1) // 2  # The rest is for the carry.
        sizes: dict[tuple[int, int], int] = {}
        for _, peer, column, row in sorted(self._moves()):
            senders = grid.row_members[row]
            size = sizes.get((row, column), len(senders))
            if peer not in senders and size < room:
                found[peer, column], sizes[row, column] = row, size + 1
        return found

    def row(self, peer: PeerId, column: int) -> int:
        """The row whose owner takes this member's input."""
        return self.guests.get((peer, column), self._grid.place[peer][0])

    def senders(self, tile: int, column: int) -> set[PeerId]:
        """The members whose inputs a tile may hold."""
        senders = set(self._grid.row_members[tile])
        for peer, row in self._guests_by_column.get(column, ()):
            senders.add(peer) if row == tile else senders.discard(peer)
        return senders - {peer for peer in senders & self.idle if column not in self.debts(peer)}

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

    def settle(
        self, work: Work, state_hash: bytes, efforts: dict[PeerId, int], waivers: Mapping[PeerId, int]
    ) -> tuple[Lane, set[PeerId]]:
        """The lane after this step, and the members for which it has waived something.

        `efforts` has every seated member's. What the others owe waits for their return.
        """
        columns, later = range(self._grid.columns), self._step + LANES
        missed: dict[PeerId, set[int]] = {}
        for column, result in enumerate(work.slices):
            for peer in efforts.keys() - bitmap.unpack(result.contributors):
                missed.setdefault(peer, set()).add(column)
        kept, debts, waived = self._lane.kept.copy(), self._lane.debts.copy(), set()
        doublings = forfeits.excess(waivers, self.members)
        for peer in sorted(missed.keys() | (self.unusual & self.members)):
            unused, batch, factor = missed.get(peer, set()), self.batch(peer), 1 << doublings.get(peer, 0)
            owed = {column: debt for column, debt in debts.pop(peer, {}).items() if column in unused}
            fresh = set(columns).difference(batch.displaced)
            if peer not in self.idle:
                kept.pop(peer, None)
            # A repeated batch always makes debts, since only those move on to other owners.
            if not fresh <= unused or peer in self.repeats:
                source = Source(self._step, state_hash, efforts[peer], batch.draw, batch.step)
                owed |= dict.fromkeys(sorted(fresh & unused), source)
            elif fresh and later - batch.step < KEEP_STEPS * factor:
                kept[peer] = batch
            elif fresh:
                waived.add(peer)
            young = {c: debt for c, debt in owed.items() if later - debt.drawn < FORGIVE_STEPS * factor}
            if len(young) < len(owed):
                waived.add(peer)
            if young:
                debts[peer] = young
        return Lane(len(columns), kept, debts), waived
