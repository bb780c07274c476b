"""Getting signed statements to and from the leader: directly in a small swarm, by relays in a large one."""

from collections import Counter

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.messages import Bounce, Message, Poll, Routed, Standing, read_sent
from swarmgrad.protocol.types.run import PeerId

RELAY_QUOTA = 24
"""Statements that I pass on for one neighbour in each height or second."""
QUOTA_BYTES = 16 << 10
"""A statement counts once more for each so many bytes, since it goes out ahead of my own votes."""


class Router:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._used: Counter[tuple[PeerId, bool, bool]] = Counter()

    def refill(self) -> None:
        self._used.clear()

    def to(self, peer: PeerId, signed: Signed, *, detour: bool = False) -> None:
        """A detour also goes through random neighbours, in case both usual relays are at fault."""
        ctx = self._ctx
        self._forward(Routed(peer, signed))
        if detour and peer != ctx.me and not (ctx.view.meshed and peer in ctx.links):
            ctx.send(
                [other for other in ctx.some_links(2) if other != peer], Routed(peer, signed, detour=True)
            )

    def _forward(self, routed: Routed) -> None:
        ctx, grid = self._ctx, self._ctx.view.grid
        if routed.to == ctx.me or routed.to in ctx.links:
            ctx.send([routed.to], routed.signed)
        elif not ctx.view.meshed and ctx.seated and self._serves(routed.to):
            ctx.send(sorted(grid.relays(ctx.me, routed.to) - {ctx.me}), routed)

    def _serves(self, peer: PeerId) -> bool:
        """A coming voter has no place yet, but must be able to answer polls."""
        return peer in self._ctx.view.grid.place or self._ctx.view.awaits_seat(peer)

    def relay(self, sender: PeerId, routed: Routed) -> None:
        ctx, own = self._ctx, routed.signed.signer == sender
        if not self._serves(sender):
            return
        # Others decide how much a neighbour passes on, and how many polls it answers. Neither may use up
        # the quota for its votes.
        kind = type(read_sent(routed.signed))
        account = sender, own, kind is Standing
        self._used[account] += 1 + len(routed.signed.body) // QUOTA_BYTES
        if self._used[account] > RELAY_QUOTA:
            return
        if routed.signed.signer == ctx.me:
            # A forgery. If I delivered it, it would look like junk of my own.
            return
        if kind is Poll and routed.to in ctx.links:
            # The poller pays for the answer.
            self._used[routed.to, True, True] -= 1
        if routed.to == ctx.me or routed.to in ctx.links or (routed.detour and own):
            self._forward(Routed(routed.to, routed.signed))
        elif routed.to in ctx.down:
            ctx.send([sender], Bounce(routed.to))

    def spread(self, origin: PeerId, message: Message) -> None:
        """Do my part in a broadcast that I have checked, wherever I got it from."""
        ctx, grid = self._ctx, self._ctx.view.grid
        if not ctx.seated or origin not in grid.place:
            return
        if ctx.view.meshed:
            peers = set(grid.place) if origin == ctx.me else set()
        else:
            peers = grid.audience(ctx.me, origin) | (grid.hubs(origin) if origin == ctx.me else set())
        ctx.send(sorted(peers - {ctx.me, origin}), message)
