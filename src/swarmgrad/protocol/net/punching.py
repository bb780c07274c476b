"""Deciding when two members behind NAT dial each other at the same moment, which opens both routers.

Each has its host open a port and find out how that looks from outside. They swap the results in letters.
The second dials when the receipt for its letter comes, and the first half a round trip after sending it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.effects import OpenPort, PortOpen, Punch, Send
from swarmgrad.protocol.net.courier import Courier
from swarmgrad.protocol.net.routes import relays_are_idle
from swarmgrad.protocol.types.net_messages import Meet
from swarmgrad.protocol.types.run import PeerId

FIRST_SECONDS, GROWTH, LONGEST_SECONDS = 3.0, 3, 1800.0
"""The pause between attempts, its factor and its limit. Many pairs will never succeed."""
DEFERENCE_SECONDS = 1.0
"""The higher number waits so long for the lower to begin."""
STARTS_PER_BEAT = 24
ANSWER_SECONDS = 1.0
"""The least time between my answers to one member, which could otherwise have me open ports without end."""
OFFER_SHARE, WITHDRAW_SHARE, WITHDRAW_SECONDS = 1 / 3, 1 / 6, 30.0
"""I offer to own tiles once links to this share of my partners are up, which the hostile cannot fake."""
GUIDES = 8
"""The voters that a member without a seat calls for blocks, and the calls of that kind that one takes."""
CALLER_SECONDS = 30.0
"""How long such a caller keeps its place without a link."""


@dataclass(eq=False)
class _Attempt:
    scope: Scope
    started: float
    theirs: tuple[str, ...] = ()
    """The other's endpoints, if it began."""
    round_trip: float = 0.0


@dataclass
class _Partner:
    due: float
    failures: int = 0
    attempt: _Attempt | None = None


class Puncher:
    def __init__(
        self, ctx: Core, courier: Courier, on_offer: Callable[[], None], on_caller: Callable[[], None]
    ) -> None:
        """`on_offer` follows a change of `ctx.membership.offering`, and `on_caller` must lead to `want`."""
        self._ctx, self._courier, self._on_offer, self._on_caller = ctx, courier, on_offer, on_caller
        self._neighbours: set[PeerId] = set()
        """The partners that the routes and the step give me."""
        self._callers: dict[PeerId, float] = {}
        """The other members that have called me while the relays are idle, and when."""
        self._partners: dict[PeerId, _Partner] = {}
        self._linked_at = inf
        """When I last had enough links to keep up an offer."""

    def want(self, neighbours: set[PeerId], *, stalled: bool) -> set[PeerId]:
        """Returns those to which I punch besides, so that they or I can catch up past idle relays."""
        ctx = self._ctx
        self._callers = {
            peer: since
            for peer, since in self._callers.items()
            if (peer in ctx.links or ctx.now < since + CALLER_SECONDS) and relays_are_idle(ctx.view)
        }
        others = self._guides(stalled=stalled).union(self._callers)
        self._neighbours, peers = neighbours, neighbours | others
        if peers != self._partners.keys():
            self._partners = {peer: self._partners.get(peer) or self._fresh(peer) for peer in sorted(peers)}
            ctx.forever.after(0, self.review)
        return others

    def _guides(self, *, stalled: bool) -> set[PeerId]:
        ctx, view = self._ctx, self._ctx.view
        if ctx.me < 0 or ctx.seated or ctx.membership.address:
            return set()
        voters = view.membership.offering & view.voters
        if not (stalled or relays_are_idle(view)):
            return ctx.links.intersection(voters)
        ring = sorted(voters, key=lambda peer: (peer not in ctx.links, peer < ctx.me, peer))
        return set(ring[:GUIDES])

    def _fresh(self, peer: PeerId) -> _Partner:
        return _Partner(self._ctx.now + DEFERENCE_SECONDS * (self._ctx.me > peer))

    def link_changed(self, peer: PeerId) -> None:
        if partner := self._partners.get(peer):
            self._abandon(partner)
            self._partners[peer] = self._fresh(peer)
            self._review_offer()

    def review(self) -> None:
        """Call on each heartbeat."""
        ctx = self._ctx
        due = [p for p, partner in self._partners.items() if partner.due <= ctx.now and p not in ctx.links]
        for peer in due[:STARTS_PER_BEAT] if ctx.links else ():
            self._begin(peer)
        self._review_offer()

    def _review_offer(self) -> None:
        ctx, before = self._ctx, self._ctx.membership.offering
        linked, partners = len(self._neighbours & ctx.links), len(self._neighbours)
        if linked >= WITHDRAW_SHARE * partners or self._linked_at == inf:
            self._linked_at = ctx.now
        if linked and linked >= OFFER_SHARE * partners:
            ctx.membership.punches = True
        elif ctx.now > self._linked_at + WITHDRAW_SECONDS:
            ctx.membership.punches = False
        if ctx.membership.offering != before:
            self._on_offer()

    def _abandon(self, partner: _Partner) -> None:
        if partner.attempt:
            partner.attempt.scope.close()
        partner.attempt = None

    def _begin(self, peer: PeerId, theirs: tuple[str, ...] = ()) -> None:
        ctx, partner = self._ctx, self._partners[peer]
        self._abandon(partner)
        partner.attempt = _Attempt(ctx.forever.child(), ctx.now, theirs)
        wait = min(FIRST_SECONDS * GROWTH ** min(partner.failures, 16), LONGEST_SECONDS)
        partner.due = ctx.now + wait + DEFERENCE_SECONDS * (ctx.me > peer)
        partner.failures += 1
        ctx.effects.append(OpenPort(peer))

    def on_port(self, port: PortOpen) -> None:
        ctx, partner = self._ctx, self._partners.get(port.peer)
        if not (port.endpoints and partner and (attempt := partner.attempt)):
            return

        def received(seconds: float) -> None:
            attempt.round_trip = seconds
            if attempt.theirs and attempt.scope.open:
                ctx.effects.append(Punch(port.peer, attempt.theirs))

        self._courier.send(Send([port.peer], Meet(port.endpoints, answer=bool(attempt.theirs))), received)

    def on_meet(self, peer: PeerId, meet: Meet) -> None:
        ctx = self._ctx
        stranger = not (meet.answer or peer in self._partners)
        if stranger and len(self._callers) < GUIDES and relays_are_idle(ctx.view):
            self._callers[peer] = ctx.now
            self._on_caller()
        partner = self._partners.get(peer)
        if partner is None or peer in ctx.links:
            return
        attempt = partner.attempt
        if not meet.answer:
            # When two calls cross, the lower number's stands.
            busy = attempt and (ANSWER_SECONDS if attempt.theirs else FIRST_SECONDS * (ctx.me < peer))
            if not (attempt and busy and ctx.now < attempt.started + busy):
                self._begin(peer, meet.endpoints)
        elif attempt and not attempt.theirs:
            attempt.theirs, punch = meet.endpoints, Punch(peer, meet.endpoints)
            attempt.scope.after(attempt.round_trip / 2, lambda: ctx.effects.append(punch))
