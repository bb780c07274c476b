"""Which slice each member must send next, so that nobody can choose among true values.

Senders, owners and leaders can all keep a slice out of a step once they have seen it. So every slice falls
due before anybody knows its value, and stays due until a step has used it. To keep it out only delays it.

Steps take turns among four lanes. What a step leaves unused is due again four steps later, in place of the
slice of a batch that the last of the steps between them draws. So attackers know which slice they displace
only if they lead four steps in a row.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterator, Mapping
from functools import cached_property, reduce
from operator import attrgetter, or_

from msgspec import Struct

from swarmgrad.protocol.rules.parts.grid import BUNDLE_GRADIENTS, Grid
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, PeerId
from swarmgrad.protocol.types.statements import DRAW_BYTES

LANES = 4
"""The steps after which an unused slice is due again."""
RESEND_STEPS = 16
"""The age beyond which a slice is computed again, since a jury could not replay its parameters."""
KEEP_STEPS, FORGIVE_STEPS = 32, 192
"""An unused batch, and an unpaid debt, are waived at this age, since the batch may be one that fails.

Each waiver that a member has had beyond the usual number doubles these, so few can be had by choice.
"""
REPEATING_SHARE = 4
"""At most one member in so many computes an old batch in one step, or a general crash would thin the step."""


def onward(computed: int, due: int) -> int:
    """How many rows from its member's own a debt goes. It moves on at each miss after the second."""
    return max((due - computed) // LANES - 1, 0)


def endings(draw: bytes) -> list[bytes]:
    """One for each batch that a draw names. If all train and there is no dataset, it is empty."""
    starts = range(DRAW_BYTES, len(draw), BATCH_NUMBER_BYTES)
    return [draw[start : start + BATCH_NUMBER_BYTES] for start in starts] or [b""]


def _bits(mask: int) -> Iterator[PeerId]:
    while mask:
        yield PeerId(top := mask.bit_length() - 1)
        mask ^= 1 << top


class Source(Struct, frozen=True, array_like=True):
    """The gradient of which a member owes a slice."""

    step: int
    state_hash: bytes
    effort: int
    draw: bytes
    drawn: int
    """The step for which its batch was drawn."""
    root: bytes
    """As its line has confirmed it."""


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
    missed: dict[PeerId, Source] = {}
    """For each kept batch, the gradient that its member has computed from it, if that is confirmed."""
    left: tuple[tuple[bytes, int], ...] = ()
    """The ending of each batch that trainers have left unused, and how often. The next trainers take it."""

    def deferring(self, peer: PeerId) -> "Lane":
        """The member owes the slices of that gradient, and no longer its batch."""
        kept, missed = self.kept.copy(), self.missed.copy()
        columns = set(range(self.columns)).difference(kept.pop(peer).displaced)
        owed = self.debts.get(peer, {}) | dict.fromkeys(sorted(columns), missed.pop(peer))
        return Lane(self.columns, kept, self.debts | {peer: owed}, missed, self.left)

    def recut(self) -> "Lane":
        """Slices cut for another number of columns fit no tile, so only whole batches stay due."""
        return Lane(kept={peer: Batch(batch.step, batch.draw, ()) for peer, batch in self.kept.items()})


NOTHING_OWED = (Lane(),) * LANES


def unpaid(lanes: tuple[Lane, ...], peer: PeerId) -> set[tuple[int, int]]:
    """The step and column of each slice that a member may yet have to send again."""
    return {(debt.step, column) for lane in lanes for column, debt in lane.debts.get(peer, {}).items()}


class Dues:
    """What one step asks of each member. `draw` decides its new batches.

    `numbers` gives each member's draw the `endings` that name its batches.
    """

    def __init__(
        self,
        lane: Lane,
        step: int,
        draw: bytes,
        grid: Grid,
        numbers: Mapping[PeerId, bytes] = {},
        idle: frozenset[PeerId] = frozenset(),
    ) -> None:
        self.rows, self.idle = grid.rows, idle
        """Members that were not drawn to train. Their kept batches wait."""
        self._step, self._grid, self._usual = step, grid, Batch(step, draw, ())
        self._no_batch = Batch(step, draw, tuple(range(grid.columns)))
        self._numbers, self.members = numbers, grid.place.keys()
        self._lane = lane if lane.columns == grid.columns else lane.recut()
        self.unusual = self._lane.kept.keys() | self._lane.debts.keys() | idle
        """Everybody else owes the whole of a new batch to the owners of its own row."""

    def batch(self, peer: PeerId) -> Batch:
        if peer in self.idle:
            return self._no_batch
        if old := self._lane.kept.get(peer) or self.repeats.get(peer):
            return old
        debts, ending = self._lane.debts.get(peer, ()), self._numbers.get(peer, b"")
        if not (debts or ending):
            return self._usual
        return Batch(self._step, self._usual.draw + ending, tuple(sorted(debts)))

    @cached_property
    def repeats(self) -> dict[PeerId, Batch]:
        """Old batches that members compute again, because slices of them are too old to be sent."""
        lane, columns = self._lane, range(self._grid.columns)
        waiting = sorted(
            (oldest.step, peer, oldest)
            for peer in (lane.debts.keys() & self.members) - lane.kept.keys()
            if self._step - (oldest := min(lane.debts[peer].values(), key=attrgetter("step"))).step
            > RESEND_STEPS
        )
        return {
            peer: Batch(debt.drawn, debt.draw, tuple(c for c in columns if lane.debts[peer].get(c) != debt))
            for _, peer, debt in waiting[: max(1, len(self.members) // REPEATING_SHARE)]
        }

    def debt(self, peer: PeerId, column: int) -> Source | None:
        """The member's debt to a column, if this step accepts it."""
        source = self._lane.debts[peer].get(column) if peer in self._lane.debts else None
        return source if source and self._step - source.step <= RESEND_STEPS else None

    def _moves(self) -> list[tuple[int, PeerId, int, int]]:
        """The step, member, column and new row of each debt that its own row's owner has missed twice."""
        grid, oldest, newest = self._grid, self._step - RESEND_STEPS, self._step - 2 * LANES
        return [
            (source.step, peer, column, (grid.place[peer][0] + onward(source.step, self._step)) % grid.rows)
            for peer, debts in self._lane.debts.items()
            if peer in grid.place
            for column, source in debts.items()
            if oldest <= source.step <= newest
        ]

    @cached_property
    def guests(self) -> dict[tuple[PeerId, int], int]:
        """For a member and a column, the tile that takes its debt, if that is not its own row's."""
        grid, found = self._grid, {}
        room = BUNDLE_GRADIENTS * grid.columns - (grid.columns + 1) // 2
        sizes: dict[tuple[int, int], int] = {}
        for _, peer, column, row in sorted(self._moves()):
            size = sizes.get((row, column), len(grid.row_members[row]))
            if row != grid.place[peer][0] and size < room:
                found[peer, column], sizes[row, column] = row, size + 1
        return found

    def row(self, peer: PeerId, column: int) -> int:
        """The row whose owner takes this member's input."""
        return self.guests.get((peer, column), self._grid.place[peer][0])

    def senders(self, tile: int, column: int) -> frozenset[PeerId]:
        """The members whose inputs a tile may hold."""
        senders = self._grid.row_sets[tile]
        if moved := self._moved.get((tile, column)):
            senders ^= moved
        return senders

    @cached_property
    def _moved(self) -> dict[tuple[int, int], set[PeerId]]:
        """For a row and a column, the guests that it takes in and those of its own that go elsewhere."""
        found: defaultdict[tuple[int, int], set[PeerId]] = defaultdict(set)
        for (peer, column), tile in self.guests.items():
            found[tile, column].add(peer)
            found[self._grid.place[peer][0], column].add(peer)
        return found

    def partners(self, peer: PeerId) -> set[PeerId]:
        """The guests that a member takes in, and the owners that take it in. They need links."""
        grid, guests = self._grid, self.guests
        hosts = {
            grid.owner(guests[peer, c], c) for c in self._lane.debts.get(peer, ()) if (peer, c) in guests
        }
        mine = (self.senders(row, c) - grid.row_sets[row] for row, c in grid.tiles_owned(peer))
        return hosts.union(*mine) - {peer}

    def _missed(self, work: Work) -> dict[PeerId, set[int]]:
        """The columns that used nothing of each member, if there are any."""
        used = [int.from_bytes(result.contributors, "little") for result in work.slices]
        anywhere = reduce(or_, used)
        present = bitmap.unpack(anywhere.to_bytes((anywhere.bit_length() + 7) // 8, "little"))
        absent, everywhere = self.members - present, set(range(len(used)))
        missed: defaultdict[PeerId, set[int]] = defaultdict(set)
        for column, contributors in enumerate(used):
            for peer in _bits(anywhere ^ contributors):
                missed[peer].add(column)
        return {**missed, **dict.fromkeys(absent, everywhere)}

    def settle(
        self,
        work: Work,
        state_hash: bytes,
        effort: Callable[[PeerId], int],
        doublings: Mapping[PeerId, int],
        roots: Mapping[PeerId, bytes],
        unfit: Container[PeerId] = (),
    ) -> tuple[Lane, set[PeerId]]:
        """The lane after this step, and the members for which it has waived something.

        What a member without a seat owes waits for its return, and so do the batches of the `unfit`.
        Only the gradients with confirmed `roots` make debts, since nobody checks one after its step.
        """
        columns, later, missed = self._grid.columns, self._step + LANES, self._missed(work)
        kept, debts, waived = self._lane.kept.copy(), self._lane.debts.copy(), set()
        sources: dict[PeerId, Source] = {}
        for peer in sorted((missed.keys() | kept.keys() | debts.keys()) & self.members - self.idle):
            unused, batch, factor = missed.get(peer, set()), self.batch(peer), 1 << doublings.get(peer, 0)
            owed = {column: debt for column, debt in debts.pop(peer, {}).items() if column in unused}
            void = peer not in roots and peer in self.repeats  # Its old debts stay as they are.
            fresh = set() if void else unused.difference(batch.displaced)
            kept.pop(peer, None)
            source = Source(
                self._step, state_hash, effort(peer), batch.draw, batch.step, roots.get(peer, b"")
            )
            # A repeated batch always makes debts, since only those move on to other owners.
            if fresh and (len(fresh) < columns - len(batch.displaced) or peer in self.repeats):
                owed |= dict.fromkeys(sorted(fresh), source)
            elif fresh and (later - batch.step < KEEP_STEPS * factor or peer in unfit):
                kept[peer] = batch
                sources |= {peer: source} if source.root else {}
            elif fresh:
                waived.add(peer)
            young = {c: debt for c, debt in owed.items() if later - debt.drawn < FORGIVE_STEPS * factor}
            if len(young) < len(owed):
                waived.add(peer)
            if young:
                debts[peer] = young
        return Lane(columns, kept, debts, sources), waived
