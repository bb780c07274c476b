"""An attack that only a whole line of attesters stops."""

from dataclasses import replace
from itertools import filterfalse

from swarmgrad.protocol.jobs import ClipTile
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.statements import Tile, read_as

from swarmgrad.lab.attacks.roles import BadTile
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.net_messages import Give


class FriendlyTile(BadTile):
    """Signs a wrong tile whenever an ally can attest it, and then asks no honest attester.

    Both show its inputs only once the block is committed.
    Where its allies' word is enough, it asks them first, wherever they stand and however late they have been.
    It patches the owner's code for that, so it needs a process of its own.
    """

    def start(self):
        self.hidden, self.owed = {}, []
        unreliability = TileOwner._unreliability

        def allies_first(owner, peer):
            return self._allies_suffice(owner._attesters) and peer not in self.allies, *unreliability(
                owner, peer
            )

        TileOwner._unreliability = allies_first

    def _allies_suffice(self, attesters):
        return attesters.suffice(self.allies.intersection(attesters.line))

    def _has_ally(self, view, row, column):
        attesters = Attesters(view, row, column)
        return self._allies_suffice(attesters) or not self.allies.isdisjoint(attesters.line[:2])

    def result(self, job, result):
        lies = isinstance(job, ClipTile) and self._has_ally(job.view, job.row, job.column)
        return super().result(job, result) if lies else result

    def hears(self, received):
        if isinstance(received.message, Inspect) and received.message.tile.signer in self.allies:
            tile = read_as(received.message.tile, Tile)
            self.hidden[tile.bundle] = tile.height
        return True

    def sends(self, send):
        if isinstance(send.message, Inspect):
            tile = read_as(send.message.tile, Tile)
            if self._has_ally(self.ctx.view, tile.row, tile.column):
                self.hidden[tile.bundle] = tile.height
                return [replace(send, to=[peer for peer in send.to if peer in self.allies])]
        if isinstance(send.message, Give) and send.blob and self._hides(send):
            self.owed.append(send)
            return []
        return [send]

    def on_height(self):
        owed, self.owed = self.owed, list(filter(self._hides, self.owed))
        for send in filterfalse(self._hides, owed):
            self.send(send.to, send.message, send.blob)

    def _hides(self, send):
        return self.hidden.get(send.blob.digest, 0) >= self.ctx.view.height
