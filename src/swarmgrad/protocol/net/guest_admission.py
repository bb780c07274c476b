"""Whom I serve besides members: guests that have shown that my ledger would admit them, or may watch."""

from swarmgrad.errors import Invalid
from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.effects import LinkUp
from swarmgrad.protocol.net.withdrawals import Withdrawals
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.net_messages import MAX_REASON, Apply, Refusal
from swarmgrad.protocol.types.run import PeerId

REFUSED_SECONDS = 1.0
"""A contact that would let me in has this long to answer, once the others have refused."""


class GuestAdmission:
    """Also shows my own application, to every link: the other end's ledger may be too old to list me."""

    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._application = ctx.membership.application("", 0)
        """Strangers see it, so it has no address, and a height at which none of them can have me seated."""
        self._keys: dict[PeerId, bytes] = {}
        self._shown: dict[PeerId, Application] = {}
        self._passes: dict[PeerId, bytes] = {}
        """The keys of the invitations that I have checked."""
        self.withdrawals = Withdrawals(ctx)
        self._checked = self.withdrawals.version
        self._errands: set[PeerId] = set()
        """Callers whom a member has sent for the run file."""
        self._refusers: set[PeerId] = set()
        """Who has ever refused me over its present link. A refusal overtakes blocks that were queued."""
        self._patrons: set[bytes] = set()
        """The keys of those that I have dialled, and that have served me and not refused me since."""
        self._callees: dict[PeerId, bytes] = {}
        self._refusals: dict[PeerId, tuple[str, float]] = {}
        """Why each peer that I have dialled last refused me, and since when."""
        self._told = "", False

    def link_up(self, link: LinkUp) -> None:
        if link.peer < 0:
            self._keys[link.peer] = link.key
        if not link.incoming:
            self._ctx.dialled.add(link.peer)
            self._callees[link.peer] = link.key
        self._show([link.peer])

    def link_down(self, peer: PeerId) -> None:
        for known in self._keys, self._shown, self._passes, self._refusals, self._callees:
            known.pop(peer, None)
        self._ctx.dialled.discard(peer)
        self._refusers.discard(peer)
        self._errands.discard(peer)
        self.withdrawals.link_down(peer)
        self._ctx.admitted.discard(peer)
        self._ctx.watchers.discard(peer)

    def lasting_name(self, peer: PeerId) -> PeerId | bytes:
        """A guest gets a new number with each link, and one invitation can sign for any number of keys."""
        return self._passes.get(peer) or self._keys.get(peer) or peer

    def _show(self, peers: list[PeerId]) -> None:
        if self._application:
            self._ctx.send(peers, Apply(self._application, self._ctx.options.watching))

    def may_read_run_file(self, peer: PeerId) -> bool:
        """A successor's lists its members' addresses."""
        view = self._ctx.view
        public = not view.run.origin or view.run.rules.admission == "open"
        return public or self._ctx.serves(peer) or peer in self._errands

    def _is_errand(self, guest: PeerId, application: Application) -> bool:
        """In place of an address, a member has signed this caller's key."""
        view, sender, roll = self._ctx.view, application.member, self._ctx.view.membership
        return (
            guest in self._keys
            and sender.address == self._keys[guest].hex()
            and any(each.key == sender.key and p not in roll.banned for p, each in enumerate(roll.members))
            and view.verifier.verify(
                sender.key, view.domain.application(sender, 0, b""), application.signature
            )
        )

    def on_application(self, guest: PeerId, shown: Apply) -> bool:
        """Returns whether that has let the guest in."""
        application = shown.application
        if self._is_errand(guest, application):
            self._errands.add(guest)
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
            known = any(member.key == application.member.key for member in ctx.view.membership.members)
            if not known and ctx.view.run.rules.admission != "open":
                self.withdrawals.check_applicant(application)
                self._passes[guest] = (application.invitation or application.member).key
            ctx.admitted.add(guest)
        except Invalid as error:
            ctx.admitted.discard(guest)
            ctx.send([guest], Refusal(str(error)[:MAX_REASON]))

    def on_commit(self) -> None:
        """Turn away the guests whose invitations have been used or withdrawn meanwhile."""
        if self._checked != (version := self.withdrawals.version):
            self._checked = version
            for guest in sorted(self._ctx.admitted):
                self._check(guest)

    def on_refusal(self, peer: PeerId, refusal: Refusal) -> None:
        if peer in self._callees:
            self._refusers.add(peer)
            self._patrons.discard(self._callees[peer])
            self._refusals[peer] = refusal.reason, self._refusals.get(peer, ("", self._ctx.now))[1]

    def on_welcome(self, peer: PeerId) -> None:
        """It has sent me blocks."""
        self._refusals.pop(peer, None)
        if peer in self._callees:
            self._patrons.add(self._callees[peer])

    def _is_last_word(self) -> bool:
        """A pass that has worked is given up only if the organizer refuses it, or nobody is out of reach."""
        view, reached = self._ctx.view, set(self._callees.values())
        absent = view.dialable - view.membership.banned - self._ctx.links
        return view.run.inviter in reached or not (self._patrons - reached or (view.last_height and absent))

    def review(self) -> None:
        """Call on each heartbeat. I cannot check a refusal, so I believe only one that nobody contradicts."""
        ctx = self._ctx
        self.on_commit()
        if ctx.me != NOBODY:
            return
        self._show(sorted(self._refusers))
        if not self._refusals or not ctx.dialled <= self._refusals.keys():
            return
        reason, since = max(self._refusals.values(), key=lambda refusal: refusal[1])
        final = self._is_last_word()
        if ctx.now >= since + REFUSED_SECONDS and (reason, final) != self._told:
            self._told = reason, final
            if final:
                ctx.refused(reason)
            else:
                ctx.note("refused", reason=f"{reason}, say those in reach; still trying the other members")
