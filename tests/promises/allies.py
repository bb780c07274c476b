"""An attack that only a second audit can catch."""

from dataclasses import replace

from swarmgrad.lab.attacks.roles import BadTile
from swarmgrad.protocol.jobs import ClipTile
from swarmgrad.protocol.messages import Inspect
from swarmgrad.protocol.statements import Tile, read_as


class FriendlyTile(BadTile):
    """Signs a wrong tile whenever an ally can attest it, and then asks no honest attester."""

    def _has_ally(self, view, row, column):
        return not self.allies.isdisjoint(view.grid.tile_auditors(row, column, view.state.beacon))

    def result(self, job, result):
        lies = isinstance(job, ClipTile) and self._has_ally(job.view, job.row, job.column)
        return super().result(job, result) if lies else result

    def sends(self, send):
        if isinstance(send.message, Inspect):
            tile = read_as(send.message.tile, Tile)
            if self._has_ally(self.ctx.view, tile.row, tile.column):
                return [replace(send, to=[peer for peer in send.to if peer in self.allies])]
        return [send]
