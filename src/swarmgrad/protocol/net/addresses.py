"""Addresses that the ledger does not have yet. A paused swarm cannot record them, so they are gossiped."""

from msgspec.structs import replace

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.types.net_messages import Whereabouts
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import Member, PeerId

MOVES_PER_HEIGHT = 4
"""The moves that I take from one peer, for each height of its own or mine. Each may go over every link."""


class Addresses:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._moves: dict[PeerId, list[tuple[Signed, Whereabouts]]] = {}
        """Each peer's notices at its latest height. The last one counts."""
        self._taken = Quota(MOVES_PER_HEIGHT)
        self._height = ctx.view.height

    def member(self, peer: PeerId) -> Member:
        member = self._ctx.view.membership.members[peer]
        return replace(member, address=self._moves[peer][-1][1].address) if peer in self._moves else member

    def tell(self, peer: PeerId) -> None:
        ctx = self._ctx
        moved = ctx.me >= 0 and ctx.view.membership.members[ctx.me].address != ctx.membership.address
        if moved:
            ctx.send([peer], ctx.sign(Whereabouts(ctx.view.height, ctx.membership.address)))
        for mover, moves in self._moves.items():
            if mover != peer:
                ctx.send([peer], moves[-1][0])

    def hear(self, sender: PeerId, signed: Signed, notice: Whereabouts, *, stalled: bool) -> bool:
        """Returns whether it was news. A running swarm needs no gossip, as its next block brings the word."""
        ctx, peer = self._ctx, signed.signer
        known = [move for move in self._moves.get(peer, ()) if move[1].height >= notice.height]
        stale = (
            notice.height <= ctx.view.membership.announced.get(peer, 0) or notice.height > ctx.view.height + 1
        )
        if stale or peer == ctx.me or len(known) == MOVES_PER_HEIGHT or self._taken.is_spent(peer):
            return False
        if any(move[0] == signed or move[1].height > notice.height for move in known):
            return False
        ctx.view.check_signed(signed)
        moved = notice.address != self.member(peer).address
        self._moves[peer] = [*known, (signed, notice)]
        self._taken.spend(peer, moved)
        if moved and stalled:
            ctx.send(sorted(ctx.links - {sender, peer}), signed)
        return moved

    def sweep(self) -> None:
        announced = self._ctx.view.membership.announced
        if self._height != self._ctx.view.height:
            self._height = self._ctx.view.height
            self._taken.refill()
        self._moves = {
            p: moves for p, moves in self._moves.items() if moves[-1][1].height > announced.get(p, 0)
        }
