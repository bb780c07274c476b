"""Who may attest a tile, and whose attestations make it count."""

from collections.abc import Collection
from math import ceil

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.parts.grid import majority
from swarmgrad.protocol.rules.parts.lines import standards
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId


class Attesters:
    """A tile has a line within its committee, as a gradient has within the swarm."""

    def __init__(self, view: View, row: int, column: int) -> None:
        grid, beacon = view.grid, view.first_beacon
        self._owner = grid.owner(row, column)
        # Where few of the honest can be dialled, the hostile own all tiles. Revision 1 allows for a third.
        owners = view.hostile if view.state.follows(2) else 3 * view.hostile
        each = max(ceil(grid.rows * grid.columns / (owners or 1)), 1)
        self._standard, _ = standards(len(grid.voters), view.hostile, view.hostile, view.odds / each)
        self._committee = grid.column_voters[column]
        order = draws.shuffled(self._committee, derive("attesters", beacon, row, column))
        self.line = [peer for peer in order if peer != self._owner] or [self._owner]
        """In the order in which they count."""
        self.fewest = min(self._standard.lead, majority(len(self._committee)) - 1)

    def suffice(self, signers: Collection[PeerId]) -> bool:
        """`signers` are of the line. The slice rests on a majority of the committee, so a tile may too."""
        if not signers:
            return False
        agreeing = {self._owner, *signers}
        if len(agreeing) >= majority(len(self._committee)):
            return True
        return self._standard.is_met(self.line, signers)
