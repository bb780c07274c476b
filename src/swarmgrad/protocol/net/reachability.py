"""Finding out whether others can dial me. My address goes into the ledger only once somebody has."""

from collections.abc import Callable
from dataclasses import replace

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.effects import LinkUp
from swarmgrad.protocol.types.net_messages import CallBack
from swarmgrad.protocol.types.run import PeerId

FIRST_SECONDS, LONGEST_SECONDS = 0.5, 60.0
"""The pause between requests for a call. It doubles, and so does the number of neighbours that I ask."""
MAX_ASKED = 16
CLOSED_AFTER = 4
"""The waves of requests after which my port counts as closed. A lost first packet is resent by then."""


class Reachability:
    def __init__(self, ctx: Core, on_change: Callable[[], None]) -> None:
        self._ctx, self._on_change = ctx, on_change
        self._callers: set[PeerId] = set()
        """The links that others have dialled. Any of them shows that I can be reached."""
        self._rounds = 0
        self._due = 0.0

    @property
    def checking(self) -> bool:
        """The first call is likely to come in a moment."""
        return bool(self._ctx.options.address) and self._ctx.membership.reached is None and self._rounds < 2

    def link_up(self, link: LinkUp) -> None:
        ctx = self._ctx
        if not link.incoming:
            return self.review()
        self._callers.add(link.peer)
        # A call back comes under a key of its own. A member may have dialled an older address of mine.
        if ctx.membership.address == ctx.options.address or (link.peer < 0 and self._rounds):
            self._rounds, self._due = 0, ctx.now + LONGEST_SECONDS
            self._conclude(reached=True)
        return None

    def move(self, address: str) -> None:
        ctx = self._ctx
        ctx.options, ctx.membership.reached = replace(ctx.options, address=address), None
        self._callers, self._rounds, self._due = set(), 0, 0

    def link_down(self, peer: PeerId) -> None:
        self._callers.discard(peer)

    def review(self) -> None:
        """Call on each heartbeat."""
        ctx = self._ctx
        if not ctx.options.address or ctx.now < self._due or (ctx.membership.reached and self._callers):
            return
        if not ctx.links:
            self._rounds = 0
            return
        # Until I have a seat, only those that I dial could call, and they may all be hostile.
        if self._rounds >= CLOSED_AFTER and (ctx.seated or not ctx.membership.address):
            self._conclude(reached=False)
        links = sorted(ctx.member_links if ctx.seated else ctx.links)
        asked = ctx.random.sample(links, min(len(links), 2 ** min(self._rounds, MAX_ASKED), MAX_ASKED))
        ctx.send(asked, CallBack(ctx.options.address))
        self._due = ctx.now + min(FIRST_SECONDS * 2 ** min(self._rounds, MAX_ASKED), LONGEST_SECONDS)
        self._rounds += 1

    def _conclude(self, *, reached: bool) -> None:
        ctx, before = self._ctx, self._ctx.membership.address
        news, ctx.membership.reached = ctx.membership.reached is not reached, reached
        if news and (ctx.membership.address != before or not reached):
            ctx.note("reached" if reached else "closed", address=ctx.options.address)
            self._on_change()
