"""Whom I serve besides members: guests that have shown that my ledger would admit them, or may watch."""

from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.effects import LinkUp
from swarmgrad.protocol.rules.membership import admission
from swarmgrad.protocol.types.blocks import Application
from swarmgrad.protocol.types.messages import MAX_REASON, Apply, Refusal
from swarmgrad.protocol.types.run import PeerId

REFUSED_SECONDS = 1.0
"""A contact that would let me in has this long to answer, once the others have refused."""


class GuestAdmission:
    """Also shows my own application, to every link: the other end's ledger may be too old to list me."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._application = ctx.membership.application("", 0)
        """Strangers see it, so it has no address, and a height at which none of them can have me seated."""
        self._keys: dict[PeerId, bytes] = {}
        self._shown: dict[PeerId, Application] = {}
        self._spent = 0
        """How many invitations were used or withdrawn when I last checked my guests."""
        self._dialled: set[PeerId] = set()
        self._refusals: dict[PeerId, tuple[str, float]] = {}
        """Why each peer that I have dialled last refused me, and since when."""
        self._told = ""

    def link_up(self, link: LinkUp) -> None:
        if link.peer < 0:
            self._keys[link.peer] = link.key
        if not link.incoming:
            self._dialled.add(link.peer)
        self._show([link.peer])

    def link_down(self, peer: PeerId) -> None:
        for known in self._keys, self._shown, self._refusals:
            known.pop(peer, None)
        self._dialled.discard(peer)
        self._ctx.admitted.discard(peer)
        self._ctx.watchers.discard(peer)

    def _show(self, peers: list[PeerId]) -> None:
        if self._application:
            self._ctx.send(peers, Apply(self._application, self._ctx.options.watching))

    def on_application(self, guest: PeerId, shown: Apply) -> bool:
        """Returns whether that has let the guest in."""
        application = shown.application
        if self._keys.get(guest) != application.member.key or guest in self._ctx.admitted:
            return False
        self._shown[guest] = application
        if shown.watching or (application.invitation and application.invitation.watching):
            self._ctx.watchers.add(guest)
        self._check(guest)
        return guest in self._ctx.admitted

    def _check(self, guest: PeerId) -> None:
        ctx, application = self._ctx, self._shown[guest]
        try:
            # One that has just joined is about to get its number, and an open run has no secrets.
            known = any(member.key == application.member.key for member in ctx.view.state.membership.members)
            if not known and ctx.view.run.rules.admission != "open":
                admission.check_applicant(ctx.view, ctx.view.state, application)
            ctx.admitted.add(guest)
        except Invalid as error:
            ctx.admitted.discard(guest)
            ctx.send([guest], Refusal(str(error)[:MAX_REASON]))

    def on_commit(self) -> None:
        state = self._ctx.view.state
        if self._spent != (
            spent := len(state.membership.invitations)
            + len(state.membership.withdrawn)
            + state.membership.void_below
        ):
            self._spent = spent
            for guest in sorted(self._ctx.admitted):
                self._check(guest)

    def on_refusal(self, peer: PeerId, refusal: Refusal) -> None:
        if peer in self._dialled:
            self._refusals[peer] = refusal.reason, self._refusals.get(peer, ("", self._ctx.now))[1]

    def on_welcome(self, peer: PeerId) -> None:
        """It has sent me blocks."""
        self._refusals.pop(peer, None)

    def review(self) -> None:
        """Call on each heartbeat. I cannot check a refusal, so I believe only one that nobody contradicts."""
        ctx = self._ctx
        if ctx.me != NOBODY or not self._refusals:
            return
        self._show(sorted(self._refusals))
        reason, since = max(self._refusals.values(), key=lambda refusal: refusal[1])
        if (
            self._dialled <= self._refusals.keys()
            and ctx.now >= since + REFUSED_SECONDS
            and reason != self._told
        ):
            self._told = reason
            ctx.refused(reason)
