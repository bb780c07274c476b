"""Rounding errors that are carried into the next step, so that nobody gains by trying out roundings.

Each subset of an owner's inputs, or of a column's tiles, rounds differently, and whoever picks the subset
could pick an error that leans its way. So the ledger names each error, the *residue*, and the next tile or
slice adds it back.
"""

from msgspec import Struct

from swarmgrad.protocol.rules.grid import Grid
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES

LOSS_STEPS = 64
"""A residue lives in memory only. So each owner, and the columns together, may lose one this often."""
COLUMNS = PeerId(-1)


def are_kept(columns: int) -> bool:
    """With one column a residue would be as large as a gradient, in a swarm too small for an attacker."""
    return columns > 1


class Carries(Struct, frozen=True):
    tiles: dict[PeerId, dict[tuple[int, int], bytes]] = {}
    """For each owner, row and column, the fingerprint of the residue of its last tile that a step used."""
    slices: tuple[bytes, ...] = ()
    """For each column, the digest of the last slice's residue."""
    losses: dict[PeerId, int] = {}
    """The recent steps at which owners, or the `COLUMNS`, did without theirs."""

    def of_tile(self, owner: PeerId, row: int, column: int) -> bytes | None:
        return self.tiles.get(owner, {}).get((row, column))

    def of_slice(self, column: int) -> bytes | None:
        return self.slices[column] if self.slices else None

    def may_lose(self, holder: PeerId) -> bool:
        return holder not in self.losses

    def admits(self, owner: PeerId, row: int, column: int, carry: bytes | None) -> bool:
        return carry == self.of_tile(owner, row, column) or (carry is None and self.may_lose(owner))

    def after(self, grid: Grid, step: int, work: Work) -> "Carries":
        if not are_kept(grid.columns):
            return self
        losses = {holder: since for holder, since in self.losses.items() if step < since + LOSS_STEPS}
        if self.slices and not all(result.carried for result in work.slices):
            losses[COLUMNS] = step
        tiles: dict[PeerId, dict[tuple[int, int], bytes]] = {}
        for column, result in enumerate(work.slices):
            starts = range(0, len(result.residues), FINGERPRINT_BYTES)
            residues = (result.residues[start : start + FINGERPRINT_BYTES] for start in starts)
            made = dict[int, bytes](zip(bitmap.unpack(result.rows), residues, strict=False))
            for row, owner in enumerate(grid.owners(column)):
                if (last := self.of_tile(owner, row, column)) and bitmap.contains(result.afresh, row):
                    losses[owner] = step
                if residue := made.get(row, last):
                    tiles.setdefault(owner, {})[row, column] = residue
        return Carries(tiles, tuple(result.outcome.residue or bytes(32) for result in work.slices), losses)
