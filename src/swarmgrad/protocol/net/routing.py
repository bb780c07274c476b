"""Getting signed statements to any member: on a link if there is one, and otherwise through relays."""

from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from swarmgrad.errors import Invalid
from swarmgrad.protocol import wire
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.batches import Batches
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.relayed import Relayed
from swarmgrad.protocol.net.routes import MIN_RELAYS, Routes, routes_of
from swarmgrad.protocol.rules import neighbours
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import Record, Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Poll, StatusReply

RELAY_QUOTA = 24
"""Statements that I pass on for one neighbour in each height or second."""
GOSSIP = 4
"""If everybody tells so many neighbours, under 2% of a group without honest relays hear nothing."""
SPARE_TEAMS = 2
"""In a star, a member behind NAT hears vital news from so many times its usual relays, drawn at random."""
GRID_SECONDS = 120
"""After so long without a block, a large swarm falls back to the star."""
ANSWER_SECONDS = 3.0
"""For so long after I have passed on a poll, its poller has paid for the answer."""


def stand_ins(ctx: Core, routes: Routes) -> frozenset[PeerId]:
    """The dialable members without a vote, for as long as all the relays that I reach may be hostile.

    An honest one among them needs blocks to get its seat, and only it may be able to carry their votes.
    My own address is no help once it has changed or my port has closed, so it needs a quorum's links.
    """
    view, voters = ctx.view, ctx.view.voters
    if not routes.star or (ctx.me in view.dialable and len(voters & {ctx.me, *ctx.links}) >= view.quorum):
        return frozenset()
    exposed = len(view.dialable & ctx.links & voters) <= view.hostile
    return view.dialable - voters - view.membership.banned - {ctx.me} if exposed else frozenset()


class Router:
    def __init__(self, ctx: Core, collect: Callable[[PeerId, PeerId, Statement], bool]) -> None:
        """`collect` adds a voter's signatures to a sum for a leader. It returns whether that was all."""
        self._ctx, self._collect = ctx, collect
        self.batches, self.relayed = Batches(ctx), Relayed(ctx)
        self._quota = Quota(RELAY_QUOTA)
        self._polled: dict[tuple[PeerId, PeerId], deque[float]] = {}
        """When I passed on each unanswered poll, by its poller and the polled."""
        self._stalled_at = -1
        """The ledger's time at the last long stall. The star stays until the vanished have no seats."""
        self._known = ctx.view, routes_of(ctx.view)

    @property
    def routes(self) -> Routes:
        if (view := self._ctx.view) is not self._known[0]:
            self._known = view, routes_of(view, star=view.state.ticks[0].clock <= self._stalled_at)
        return self._known[1]

    def on_stall(self) -> None:
        """A grid fails once most honest relays have vanished, but a star needs only one of them."""
        ctx, view = self._ctx, self._ctx.view
        if view.last_height and ctx.now > ctx.committed_at + GRID_SECONDS:
            self._stalled_at = view.state.clock
            self._known = view, routes_of(view, star=True)

    def relays(self, peer: PeerId) -> list[PeerId]:
        """The neighbours through which I first try to reach a peer."""
        return self.routes.relays(self._ctx.me, peer, self._ctx.links.__contains__) + self._stand_ins()

    def all_relays(self, peer: PeerId) -> list[PeerId]:
        """All my neighbours that should have a link to a peer."""
        usual = [relay for relay in self.routes.between(self._ctx.me, peer) if relay in self._ctx.links]
        return usual + self._stand_ins()

    def _stand_ins(self) -> list[PeerId]:
        return sorted(stand_ins(self._ctx, self.routes) & self._ctx.links)

    def punched_relays(self, peer: PeerId) -> list[PeerId]:
        """My neighbours behind NAT that are likely to have punched a link to a peer as well."""
        ctx, view = self._ctx, self._ctx.view
        if peer not in view.membership.offering or peer not in view.seated:
            return []
        return sorted(
            view.membership.offering & ctx.links & (ctx.links if view.meshed else neighbours.at(view, peer))
        )

    def is_dialled(self, peer: PeerId) -> bool:
        """Whether one of us keeps dialling the other, unless I need stand-ins: addresses may be old."""
        ctx, view = self._ctx, self._ctx.view
        if view.dialable.isdisjoint((ctx.me, peer)) or self._stand_ins():
            return False
        return peer in self.routes.links(ctx.me) or (ctx.seated and peer in neighbours.at(view, ctx.me))

    def refill(self) -> None:
        self._quota.refill()
        self.batches.refill()
        self.relayed.refill()
        oldest = self._ctx.now - ANSWER_SECONDS
        self._polled = {pair: times for pair, times in self._polled.items() if times and times[-1] > oldest}

    def to(self, peer: PeerId, signed: Signed, *, detour: bool = False) -> None:
        """A detour also goes through random neighbours, in case all the usual relays are at fault."""
        ctx = self._ctx
        self._forward(Routed(peer, signed))
        if detour and peer != ctx.me and not (ctx.view.meshed and peer in ctx.links):
            self.scatter(peer, signed, self.routes.width)

    def to_leader(self, leader: PeerId, signed: Signed, *, widely: bool = False) -> None:
        """For what every voter sends. In a grid it goes to collectors, even if the leader is my neighbour.

        After a failure it goes `widely`, to all that we share, since the first few may be at fault.
        """
        ctx = self._ctx
        if self.routes.star or leader == ctx.me:
            self.to(leader, signed)
        else:
            ctx.send(self.all_relays(leader) if widely else self.relays(leader), Routed(leader, signed))

    def scatter(self, peer: PeerId, signed: Signed, copies: int) -> None:
        others = [other for other in self._ctx.some_links(copies) if other != peer]
        self._ctx.send(others, Routed(peer, signed, detour=True))

    def _forward(self, routed: Routed) -> None:
        ctx = self._ctx
        if routed.to == ctx.me or routed.to in ctx.links:
            ctx.send([routed.to], routed.signed)
        elif ctx.seated and self.serves(routed.to):
            ctx.send(self.relays(routed.to), routed)

    def _send_onward(self, sender: PeerId, routed: Routed) -> None:
        ctx, relays = self._ctx, self.relays(routed.to)
        if len(relays) > MIN_RELAYS and not self.routes.star:
            # Other neighbours pass it on too. Through all relays, they would bury the receiver.
            relays = ctx.random.sample(relays, MIN_RELAYS)
        if lane := self.relayed.lane(sender, routed.signed, is_vital=False, copies=len(relays)):
            ctx.send(relays, Routed(routed.to, routed.signed), urgency=lane)

    def serves(self, peer: PeerId) -> bool:
        """A coming voter has no place yet, but must be able to answer polls."""
        return peer in self._ctx.view.seated or self._ctx.view.awaits_seat(peer)

    def relay(self, sender: PeerId, routed: Routed) -> None:
        ctx, own = self._ctx, routed.signed.signer == sender
        if not self.serves(sender):
            return
        # Others decide how much a neighbour passes on, and how many polls it answers. Neither those nor
        # its own polls may use up the quota for its votes.
        kind = type(statement := wire.read_sent(routed.signed))
        account = sender, own, kind if kind in (Poll, StatusReply) else None
        if kind is StatusReply and own and (polls := self._polled.get((routed.to, sender))):
            polls.popleft()
        elif not self._quota.spend(account):
            return
        if routed.signed.signer == ctx.me:
            # A forgery. If I delivered it, it would look like junk of my own.
            return
        if not (own or self._is_genuine(routed.signed)):
            return
        if kind is Poll and routed.to in ctx.links:
            pair = routed.signed.signer, routed.to
            self._polled.setdefault(pair, deque(maxlen=RELAY_QUOTA)).append(ctx.now)
        # In a star, whoever takes calls has a link to everybody that can be reached at all.
        onward = routed.detour and own and not (self.routes.star and ctx.me in ctx.view.dialable)
        if routed.to in ctx.links:
            if self.routes.star or not (own and self._collect(routed.to, sender, statement)):
                lane = self.relayed.lane(sender, routed.signed, is_vital=own and kind is not StatusReply)
                if lane == "control":
                    self.batches.pass_on(routed.to, routed.signed, self.routes.width)
                elif lane:
                    ctx.send([routed.to], routed.signed, urgency=lane)
        elif routed.to == ctx.me:
            ctx.send([ctx.me], routed.signed)
        elif onward and ctx.seated and self.serves(routed.to):
            self._send_onward(sender, routed)

    def _is_genuine(self, signed: Signed) -> bool:
        """The receiver bills the signer. An honest sender may have passed a forgery on unread."""
        with suppress(Invalid):
            self._ctx.view.check_signed(signed)
            return True
        return False

    def widen(self, origin: PeerId, message: Record) -> None:
        """A broadcast that I have spread may have missed a group of the grid."""
        ctx, routes = self._ctx, self.routes
        if ctx.seated and origin in ctx.view.seated and not routes.star:
            audience = partial(routes.audience, ctx.me, origin, ctx.links.__contains__)
            peers = audience(widely=True).union(ctx.some_links(GOSSIP)) - audience()
            ctx.send(sorted(peers - {ctx.me, origin}), message)

    def spread(self, origin: PeerId, message: Record, *, vital: bool = False, widely: bool = False) -> None:
        """Do my part in a broadcast that I have checked, wherever I got it from.

        All of a member's usual relays may be hostile, so others also pass on what is `vital`.
        """
        ctx = self._ctx
        if ctx.seated and origin in ctx.view.seated:
            peers = self.routes.audience(ctx.me, origin, ctx.links.__contains__, widely=widely)
            if vital and not self.routes.star:
                peers.update(ctx.some_links(GOSSIP))
            elif vital and ctx.me in (dialable := ctx.view.dialable) and origin not in dialable:
                share = SPARE_TEAMS * self.routes.width / len(dialable)
                peers.update(p for p in sorted(ctx.view.seated - dialable) if ctx.random.random() < share)
            # A stand-in takes no part in the height, so it can pass on only what is addressed.
            in_letters = origin == ctx.me and bool(self._stand_ins())
            to = sorted(peers - {ctx.me, origin})
            if not self.routes.star:
                ctx.random.shuffle(to)  # Otherwise all of a group's relays would serve the same members last.
            if origin == ctx.me:
                to = [peer for peer in dict.fromkeys(self.routes.foremost(origin) + to) if peer != origin]
            ctx.send(to, message, relay=in_letters)
