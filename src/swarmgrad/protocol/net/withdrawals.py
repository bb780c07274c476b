"""The organizer's withdrawals that no block has yet. A run that has ended or halted makes none for them."""

from collections.abc import Callable

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.rules import admission
from swarmgrad.protocol.types.entries import Invitations
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.run import PeerId

MAX_NOTICES = 256


class Withdrawals:
    """They only decide whom I serve, and never what a block may hold."""

    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._keys: frozenset[bytes] = frozenset()
        self._void_below = 0
        self._notices: list[Invitations] = []
        self._told: dict[PeerId, int] = {}
        """How many of the notices each link has had."""
        self._announced = Issued()

    @property
    def version(self) -> object:
        """Changes whenever a guest may have lost its right."""
        ctx = self._ctx
        known = ctx.view.state.admission
        spent = len(known.used), len(known.withdrawn), known.void_below, known.expired
        return spent, ctx.membership.issued, len(self._notices)

    def check_applicant(self, application: Application) -> None:
        """Raise `Invalid` unless the ledger would admit its author, even if it had all these withdrawals."""
        draft, own = self._ctx.view.draft(), self._ctx.membership.issued
        known = draft.state.admission
        known.withdrawn |= self._keys | own.withdrawn | own.revoked
        known.void_below = max(known.void_below, self._void_below, own.void_below)
        admission.check_applicant(draft, application)

    def hear(self, notice: Invitations) -> None:
        view, roll, news = self._ctx.view, self._ctx.view.membership, notice.news
        keys = {*news.withdrawn, *news.revoked} - self._keys - roll.withdrawn
        is_news = keys or news.void_below > max(self._void_below, roll.void_below)
        if not is_news or len(self._notices) == MAX_NOTICES:
            return
        if view.verifier.verify(view.run.inviter, view.domain.invitation_news(news), notice.signature):
            self._keys, self._void_below = self._keys | keys, max(self._void_below, news.void_below)
            self._notices.append(notice)

    def spread(self, own_notice: Callable[[], Invitations | None]) -> None:
        """Call on each heartbeat while no block is to be expected. Only the organizer has its own notice."""
        ctx = self._ctx
        if self._announced != ctx.membership.issued:
            self._announced = ctx.membership.issued
            if notice := own_notice():
                self.hear(notice)
        for peer in sorted(ctx.member_links) if self._notices else ():
            if (told := self._told.get(peer, 0)) < len(self._notices):
                ctx.send([peer], Submit(self._notices[told]))
                self._told[peer] = told + 1

    def link_down(self, peer: PeerId) -> None:
        self._told.pop(peer, None)
