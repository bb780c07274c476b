"""What the members of an old run owed to its coming steps. That decided who drew a new batch."""

from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from swarmgrad.node.formats.format4.records import Work

LANES, RESEND_STEPS, KEEP_STEPS, FORGIVE_STEPS = 4, 16, 32, 192


class Batch(NamedTuple):
    step: int
    draw: bytes
    displaced: tuple[int, ...] = ()
    """The columns for which its slices are not due."""


class Source(NamedTuple):
    step: int
    draw: bytes
    drawn: int


class Lane(NamedTuple):
    columns: int
    kept: Mapping[int, Batch]
    debts: Mapping[int, dict[int, Source]]
    missed: Mapping[int, Source]

    def deferring(self, peer: int) -> "Lane":
        kept, missed = dict(self.kept), dict(self.missed)
        columns = set(range(self.columns)).difference(kept.pop(peer).displaced)
        owed = self.debts.get(peer, {}) | dict.fromkeys(sorted(columns), missed.pop(peer))
        return Lane(self.columns, kept, {**self.debts, peer: owed}, missed)

    def cut_for(self, columns: int) -> "Lane":
        if columns == self.columns:
            return self
        return Lane(
            columns, {peer: batch._replace(displaced=()) for peer, batch in self.kept.items()}, {}, {}
        )


NOTHING_OWED = (Lane(0, {}, {}, {}),) * LANES


@dataclass
class Dues:
    lane: Lane
    step: int
    members: Set[int]
    trainers: Set[int]
    new_draw: Callable[[int], bytes]

    def batch(self, peer: int) -> Batch:
        if peer not in self.trainers:
            return Batch(self.step, b"", tuple(range(self.lane.columns)))
        old = self.lane.kept.get(peer) or self._repeats.get(peer)
        return old or Batch(self.step, self.new_draw(peer), tuple(self.lane.debts.get(peer, ())))

    @cached_property
    def _repeats(self) -> dict[int, Batch]:
        debts, columns = self.lane.debts, range(self.lane.columns)
        debtors = (debts.keys() & self.trainers) - self.lane.kept.keys()
        oldest = {peer: min(debts[peer].values(), key=lambda debt: debt.step) for peer in debtors}
        late = sorted(
            (debt.step, peer, debt) for peer, debt in oldest.items() if self.step - debt.step > RESEND_STEPS
        )
        return {
            peer: Batch(debt.drawn, debt.draw, tuple(c for c in columns if debts[peer].get(c) != debt))
            for _, peer, debt in late[: len(self.members) // 4]
        }

    def settle(self, work: Work, waivers: dict[int, int]) -> Lane:
        """The lane after this step. What it waives is counted in `waivers`."""
        columns, later = self.lane.columns, self.step + LANES
        kept, debts, missed = dict(self.lane.kept), dict(self.lane.debts), {}
        counts = sorted((waivers.get(peer, 0) for peer in self.members), reverse=True)
        allowance = 2 * counts[(len(counts) - 1) // 3]
        for peer in sorted(self.members):
            unused, batch = work.unused(peer), self.batch(peer)
            factor = 1 << max(0, waivers.get(peer, 0) - allowance)
            owed = {column: debt for column, debt in debts.pop(peer, {}).items() if column in unused}
            fresh, source = unused.difference(batch.displaced), Source(self.step, batch.draw, batch.step)
            if peer in self.trainers:
                kept.pop(peer, None)
            if fresh and (len(fresh) < columns - len(batch.displaced) or peer in self._repeats):
                owed |= dict.fromkeys(sorted(fresh), source)
                fresh = set()
            elif fresh and later - batch.step < KEEP_STEPS * factor:
                kept[peer], missed[peer], fresh = batch, source, set()
            if young := {c: debt for c, debt in owed.items() if later - debt.drawn < FORGIVE_STEPS * factor}:
                debts[peer] = young
            if fresh or len(young) < len(owed):
                waivers[peer] = waivers.get(peer, 0) + 1
        return Lane(columns, kept, debts, missed)
