"""What a peer would have the ledger say of it: its application, its address, and whether it is leaving."""

from collections.abc import Set
from typing import Protocol

from swarmgrad.protocol.effects import Issued, Wishes
from swarmgrad.protocol.options import Options
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules import seats, standing
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.run import PeerId


class _Peer(Protocol):
    """The attributes of `Core` that this module reads."""

    @property
    def options(self) -> Options: ...

    @property
    def view(self) -> View: ...

    @property
    def me(self) -> PeerId: ...

    @property
    def nonce(self) -> bytes: ...


def can_do_without(voters: frozenset[PeerId], absent: Set[PeerId], me: PeerId) -> bool:
    """Whether these would have a quorum if I had a seat among them and never voted."""
    return len(voters - absent - {me}) >= quorum(len(voters | {me}))


class OwnMembership:
    def __init__(self, ctx: _Peer) -> None:
        self._ctx = ctx
        self.leaving = self.for_good = False
        self.is_behind = False
        """My model has long been too far behind to vouch for a step, so my seat counts against the quorum."""
        self.in_ledger = False
        """A block holds what I have signed since this start, so no past life of mine got past it."""
        self.needs_entry = False
        """My disk was lost, so I want such a block even if I have no news."""
        self.issued, self.wishes = Issued(), Wishes()
        self.mended = 0
        """The last chance that my owner has chosen to take."""
        self.asked_at = 0
        """The height that my last application has named."""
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
    def is_needed(self) -> bool:
        """Whether those who stay lack a quorum of even the fewest seats. I then ask without a model."""
        view, me = self._ctx.view, self._ctx.me
        census = view.state.roll.census
        others = census.members - view.membership.away - {me}
        return bool(view.quiet - {me}) and 0 < len(others) < quorum(max(2, seats.floor(view.rules, census)))

    @property
    def may_be_admitted(self) -> bool:
        """Whether a block could still take an application that I have sent."""
        return self.asked_at >= max(1, self._ctx.view.state.ticks[0].height)

    @property
    def offering(self) -> bool:
        """Whether I offer to punch links, since I cannot be dialled."""
        known = self._ctx.me in self._ctx.view.membership.offering if self.punches is None else self.punches
        return known and not self.address

    def _is_of_this_start(self, entry: object) -> bool:
        ctx = self._ctx
        mine = ctx.options.identity.key, ctx.nonce
        return isinstance(entry, Application) and (entry.member.key, entry.nonce) == mine

    def learn(self, block: Block) -> None:
        if any(map(self._is_of_this_start, block.entries)):
            self.in_ledger, self.needs_entry = True, False

    def shuns(self, edition: int) -> bool:
        """Whether my owner has not accepted some amendment up to this one."""
        return any(number <= edition for number in self.wishes.shuns)

    def waits_for_owner(self, view: View) -> bool:
        """Whether a wrong root could ban me, so that I sign none. No restart or lost disk forgets that."""
        return standing.last_chance(view.state, self._ctx.me) not in (0, self.mended)

    def application(self, address: str, height: int) -> Application | None:
        given = self._ctx.options.application
        return given and self._ctx.view.domain.application_with(
            self._ctx.options.identity, address, given.invitation, height, self._ctx.nonce
        )
