"""The organizer's withdrawals that no block has yet. A run that has ended or halted makes none for them."""

from collections.abc import Callable, Iterable
from contextlib import suppress

from msgspec import msgpack

from swarmgrad.errors import Invalid
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.types.joining import Application, Invitations
from swarmgrad.protocol.types.records import Record, Signed, parse
from swarmgrad.protocol.types.run import PeerId

MAX_NOTICES = 256
_INVITATIONS = msgpack.Decoder(Invitations)


class Withdrawals:
    """They only decide whom I serve, and never what a block may hold."""

    def __init__(self, ctx: Core) -> None:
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
        ctx = self._ctx
        return ctx.ledger.invitations_spent(ctx.view), ctx.membership.issued, len(self._notices)

    def check_applicant(self, application: Application) -> None:
        """Raise `Invalid` unless the ledger would admit its author, even if it had all these withdrawals."""
        ctx, own = self._ctx, self._ctx.membership.issued
        keys, void_below = self._keys | own.withdrawn | own.revoked, max(self._void_below, own.void_below)
        ctx.ledger.check_applicant(ctx.view, application, keys, void_below)

    def hear(self, entry: object) -> None:
        view, roll = self._ctx.view, self._ctx.view.membership
        if not isinstance(entry, Signed) or len(self._notices) == MAX_NOTICES:
            return
        with suppress(Invalid):
            told = parse(_INVITATIONS, entry.body)
            keys = {*told.withdrawn, *told.revoked} - self._keys - roll.withdrawn
            if keys or told.void_below > max(self._void_below, roll.void_below):
                view.check_signed(entry)
                if roll.members[entry.signer].key == view.run.inviter:
                    self._keys, self._void_below = self._keys | keys, max(self._void_below, told.void_below)
                    self._notices.append(entry)

    def spread(self, own_entries: Callable[[], Iterable[object]], submit: Callable[[Signed], Record]) -> None:
        """Call on each heartbeat while no block is to be expected. `submit` wraps a notice in a message."""
        ctx = self._ctx
        if self._announced != ctx.membership.issued:
            self._announced = ctx.membership.issued
            for entry in own_entries():
                self.hear(entry)
        for peer in sorted(ctx.member_links) if self._notices else ():
            if (told := self._told.get(peer, 0)) < len(self._notices):
                ctx.send([peer], submit(self._notices[told]))
                self._told[peer] = told + 1

    def link_down(self, peer: PeerId) -> None:
        self._told.pop(peer, None)
