"""Who may attest a tile, and whose attestations make it count."""

from collections.abc import Collection

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.parts.grid import majority
from swarmgrad.protocol.rules.parts.rounds import Standard
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.run import PeerId


class Attesters:
    """A tile has a line within its committee, as a round has within the swarm."""

    def __init__(self, view: View, row: int, column: int) -> None:
        grid, beacon = view.grid, view.first_beacon
        self._lineup, self._owner = view.lineup, grid.owner(row, column)
        self._committee = grid.column_voters[column]
        self.line: list[PeerId]
        """In the order in which they count."""
        if view.lineup:
            self._standard = view.lineup.standard
            # It lasts as long as the layout, so that its first members have the tile's last residue.
            seats, count = view.state.membership.layout.seats, len(grid.committees)
            served, committee = divmod(column, count)
            ring = draws.shuffled(seats[committee::count], derive("attesters", encode(seats), committee))
            # Each tile starts at another place of one ring, so that no member attests far more than another.
            start = (served * grid.rows + row) % len(ring)
            drawn = (peer for peer in ring[start:] + ring[:start] if peer in grid.voters)
            self.line = [peer for peer in drawn if peer != self._owner] or [self._owner]
        else:
            steps = max(view.run.steps, view.state.training.step + 1) - view.run.start
            self._standard = Standard.of(len(grid.voters), view.hostile, grid.rows * grid.columns, steps)
            order = draws.shuffled(self._committee, derive("attesters", beacon, row, column))
            self.line = [peer for peer in order if peer != self._owner] or [self._owner]

    @property
    def keepers(self) -> list[PeerId]:
        """Those who hold the bundle for auditors, if they have attested it. Nobody audits a certain line."""
        return self.line[: not self._lineup.is_certain] if self._lineup else self.line

    def suffice(self, signers: Collection[PeerId]) -> bool:
        """`signers` are of the line. The slice rests on a majority of the committee, so a tile may too."""
        if not signers:
            return False
        agreeing = {self._owner, *signers}
        if len(agreeing) >= majority(len(self._committee)):
            return True
        return self._standard.is_met(self._owner, self.line, agreeing)
