"""Asking the whole roll in turn, since nothing tells which members are archives."""

from collections.abc import Callable
from math import inf

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.types.run import PeerId

AT_ONCE, DIAL_SECONDS = 16, 5.0
FIRST_REST_SECONDS, LONGEST_REST_SECONDS = 60.0, 6 * 3600.0
"""The pause after everybody has been dialled doubles from the one to the other."""


def behind_nat(ctx: Core) -> frozenset[PeerId]:
    """The members that I can reach only by letters. It takes a member to sign one."""
    view = ctx.view
    hidden = view.seated.difference(view.dialable, view.membership.away, ctx.links, [ctx.me])
    return hidden if ctx.me >= 0 else frozenset()


class Search:
    def __init__(self, ctx: Core, relink: Callable[[], None]) -> None:
        self._ctx, self._relink = ctx, relink
        self.peers: list[PeerId] = []
        """Those whom I ask now, over a link if they can be dialled. It is changed in place."""
        self._left: list[PeerId] = []
        self._due, self._rest = -inf, FIRST_REST_SECONDS

    def widen(self) -> bool:
        """Call when no link has what I lack. Returns whether others are being dialled."""
        ctx, view = self._ctx, self._ctx.view
        if ctx.now >= self._due:
            members = sorted(view.dialable - view.membership.banned - {ctx.me})
            self._left, self._due = ctx.random.sample(members, len(members)), inf
            self._left += ctx.random.sample(hidden := sorted(behind_nat(ctx)), len(hidden))
            self._left.sort(key=view.membership.away.__contains__)
        left = [peer for peer in self._left if peer not in ctx.links]
        self._left = left[AT_ONCE:]
        if not left and self._due == inf:
            self._due, self._rest = ctx.now + self._rest, min(2 * self._rest, LONGEST_REST_SECONDS)
        self._dial(left[:AT_ONCE])
        return bool(left)

    @property
    def dialled(self) -> frozenset[PeerId]:
        return self._ctx.view.dialable.intersection(self.peers)

    @property
    def distant(self) -> frozenset[PeerId]:
        return behind_nat(self._ctx).intersection(self.peers)

    @property
    def seconds_to_wait(self) -> float:
        """Before it is worth asking my links again."""
        return DIAL_SECONDS if self.peers else max(0.0, self._due - self._ctx.now)

    def end(self) -> None:
        self._left, self._due, self._rest = [], -inf, FIRST_REST_SECONDS
        self._dial([])

    def _dial(self, peers: list[PeerId]) -> None:
        if peers != self.peers:
            self.peers[:] = peers
            self._ctx.forever.after(0, self._relink)
