"""What a peer would have the ledger say of it: its application, its address, and whether it is leaving."""

from collections.abc import Set
from typing import Protocol

from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.interfaces import Header, LedgerView
from swarmgrad.protocol.options import Options
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.types.joining import Application, Presence
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId


class _Peer(Protocol):
    """The attributes of `Core` that this module reads."""

    @property
    def options(self) -> Options: ...

    @property
    def view(self) -> LedgerView: ...

    @property
    def me(self) -> PeerId: ...

    @property
    def nonce(self) -> bytes: ...

    @property
    def held_after(self) -> int | None: ...


def can_do_without(voters: frozenset[PeerId], absent: Set[PeerId], me: PeerId) -> bool:
    """Whether these would have a quorum if I had a seat among them and never voted."""
    return len(voters - absent - {me}) >= quorum(len(voters | {me}))


class OwnMembership:
    def __init__(self, ctx: _Peer) -> None:
        self._ctx = ctx
        self.leaving = self.for_good = False
        self.in_ledger = False
        """A block holds what I have signed since this start, so no past life of mine got past it."""
        self.needs_entry = False
        """My disk was lost, so I want such a block even if I have no news."""
        self.insisting = False
        """I am leaving, and want another entry: to void a request to join, or to make an idle run commit."""
        self.heeded = False
        """I am leaving, and a block holds something that I have signed since this start."""
        self.issued = Issued()
        self.applied_at: float | None = None
        """When I last asked a voter for a seat, unless the ledger has that request."""
        self.reached: bool | None = None
        """Whether others can dial the address in my options, once I know."""
        self.punches: bool | None = None
        """Whether I can punch links to enough of the members behind NAT, once I know."""

    @property
    def address(self) -> str:
        """Where I am known to take calls."""
        if self.reached is None and self._ctx.options.address and self._ctx.me >= 0:
            return self._ctx.view.membership.members[self._ctx.me].address
        return self._ctx.options.address if self.reached else ""

    @property
    def offering(self) -> bool:
        """Whether I offer to own tiles although I cannot be dialled."""
        known = self._ctx.me in self._ctx.view.membership.offering if self.punches is None else self.punches
        return known and not self.address

    @property
    def lets_its_seat_go(self) -> bool:
        """While I cannot vote, I keep it only for those who need my tiles and broadcasts."""
        ctx, roll = self._ctx, self._ctx.view.membership
        if ctx.held_after is None or self.leaving:
            return False
        dependent = set(range(len(roll.members))) - ctx.view.willing - roll.away - roll.banned
        return not (dependent and can_do_without(ctx.view.voters, roll.away, ctx.me))

    def _is_of_this_start(self, entry: object) -> bool:
        ctx = self._ctx
        if isinstance(entry, Application):
            return (entry.member.key, entry.nonce) == (ctx.options.identity.key, ctx.nonce)
        return isinstance(entry, Signed) and (entry.signer, entry.nonce) == (ctx.me, ctx.nonce)

    def learn(self, block: Header) -> None:
        if any(map(self._is_of_this_start, block.entries)):
            self.in_ledger, self.needs_entry = True, False
            self.heeded |= self.leaving

    def application(self, address: str, height: int) -> Application | None:
        given = self._ctx.options.application
        return given and self._ctx.view.domain.application_with(
            self._ctx.options.identity, address, given.invitation, height, self._ctx.nonce
        )

    @property
    def presence(self) -> Presence:
        """What I would have the ledger say of me."""
        return Presence(
            self._ctx.view.height,
            self.address,
            self.leaving,
            self.for_good,
            self.offering,
            self._ctx.options.name,
            self._ctx.options.team,
        )
