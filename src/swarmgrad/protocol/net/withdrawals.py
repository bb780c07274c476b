"""The organizer's withdrawals that no block has yet. A run that has ended or halted makes none for them."""

from collections.abc import Callable, Iterable
from contextlib import suppress

from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types.blocks import Entry, Signed
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Invitations, read_as

MAX_NOTICES = 256


class Withdrawals:
    """They only decide whom I serve, and never what a block may hold."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._keys: frozenset[bytes] = frozenset()
        self._void_below = 0
        self._notices: list[Signed] = []
        self._told: dict[PeerId, int] = {}
        """How many of the notices each link has had."""
        self._announced = Issued()

    @property
    def version(self) -> object:
        """Changes whenever a guest may have lost its right."""
        roll = self._ctx.view.state.membership
        spent = len(roll.invitations), len(roll.withdrawn), roll.void_below, roll.expired_invitations
        return spent, self._ctx.membership.issued, len(self._notices)

    def applied(self) -> State:
        """The ledger's state, as if it had them all."""
        state, own = self._ctx.view.state.draft(), self._ctx.membership.issued
        roll = state.membership
        roll.withdrawn = roll.withdrawn.union(self._keys, own.withdrawn, own.revoked)
        roll.void_below = max(roll.void_below, self._void_below, own.void_below)
        return state

    def hear(self, entry: Entry) -> None:
        view, roll = self._ctx.view, self._ctx.view.state.membership
        if not isinstance(entry, Signed) or len(self._notices) == MAX_NOTICES:
            return
        with suppress(Invalid):
            told = read_as(entry, Invitations)
            keys = {*told.withdrawn, *told.revoked} - self._keys - roll.withdrawn
            if keys or told.void_below > max(self._void_below, roll.void_below):
                view.check_signed(entry)
                if roll.members[entry.signer].key == view.run.inviter:
                    self._keys, self._void_below = self._keys | keys, max(self._void_below, told.void_below)
                    self._notices.append(entry)

    def spread(self, own_entries: Callable[[], Iterable[Entry]]) -> None:
        """Call on each heartbeat while no block is to be expected."""
        ctx = self._ctx
        if self._announced != ctx.membership.issued:
            self._announced = ctx.membership.issued
            for entry in own_entries():
                self.hear(entry)
        for peer in sorted(ctx.member_links) if self._notices else ():
            if (told := self._told.get(peer, 0)) < len(self._notices):
                ctx.send([peer], Submit(self._notices[told]))
                self._told[peer] = told + 1

    def link_down(self, peer: PeerId) -> None:
        self._told.pop(peer, None)
