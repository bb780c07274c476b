"""The parts of `protocol.net` in one peer, and the messages that they answer by themselves."""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.consensus.collector import Collector
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.data.loader import Loader
from swarmgrad.protocol.links import Links
from swarmgrad.protocol.net.courier import Courier
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.guest_admission import GuestAdmission
from swarmgrad.protocol.net.punching import Puncher
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.reachability import Reachability
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.net.search import Search
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.types import net_messages as net
from swarmgrad.protocol.types.records import Forged, Record
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Status

REPLIES_PER_BEAT = 40
"""The requests of one peer that I answer between two heartbeats."""
REJECTS_PER_BEAT = 200
"""So many invalid messages between two heartbeats cost a peer its link."""


class Network:
    def __init__(
        self,
        ctx: Core,
        receive: Callable[[PeerId, Record, Blob | None], None],
        on_profile: Callable[[], None],
        neighbours: Callable[[], frozenset[PeerId]],
    ) -> None:
        """`receive` takes what relays have brought, and `on_profile` follows news of how I can be reached."""
        self._ctx, self._receive, self._on_profile = ctx, receive, on_profile
        self._collector = Collector(ctx)
        self.router, self.fetcher = Router(ctx, self._collector.take), Fetcher(ctx)
        self.guests = GuestAdmission(ctx)
        self.server = Server(ctx, self.guests.lasting_name)
        self.reachability = Reachability(ctx, self._on_address)
        self._courier = Courier(ctx, self.router)
        ctx.relay = self._courier.send
        self.puncher = Puncher(ctx, self._courier, on_profile, lambda: self.links.update())
        self.loader = Loader(ctx, self.fetcher, lambda: self.links.update())
        self.searches = Search(ctx, lambda: self.links.update()), Search(ctx, lambda: self.links.update())
        """An archive's, for old steps and for old blocks."""
        self.heir_search = Search(ctx, lambda: self.links.update())
        """For another archive, as this one leaves."""
        self.links: Links = Links(ctx, self.router, self.puncher, neighbours, self._holders)
        self._replies = Quota(REPLIES_PER_BEAT)
        self._rejects = Quota(REJECTS_PER_BEAT)
        self.ignored: set[PeerId] = set()
        """The peers that have made me check a forgery since the last heartbeat."""

    def listens(self, sender: PeerId, message: Record) -> bool:
        """A type of message is for members alone, unless `wire` lists it for others."""
        ctx = self._ctx
        if sender >= 0:
            return sender not in ctx.view.membership.banned or isinstance(message, Status)
        is_guest = sender in ctx.admitted or sender in ctx.dialled
        return isinstance(message, wire.FromGuest if is_guest else wire.FromStranger)

    def may_reply(self, sender: PeerId, author: PeerId | None = None) -> bool:
        """Charge one reply. What is relayed for a member, its `author`, has an account of its own."""
        is_member = author is not None and author < len(self._ctx.view.state.roll.members)
        return self._replies.spend((sender, author if is_member else sender))

    def reject(self, sender: PeerId, author: PeerId, error: Invalid) -> None:
        """A relay does not answer for what it has passed on.

        `Forged` is raised only after an author's own signature has been checked, so nobody can be framed.
        """
        if isinstance(error, Forged):
            self.ignored.add(author)
        if author == sender and self._rejects.spend(sender) and self._rejects.is_spent(sender):
            self._ctx.effects.append(fx.Disconnect(sender, str(error)))

    def may_have(self, peer: PeerId, digest: bytes) -> bool:
        is_run_file = digest == self._ctx.view.domain.run_id
        return self.guests.may_read_run_file(peer) if is_run_file else self._ctx.serves(peer)

    def link_up(self, link: fx.LinkUp) -> None:
        ctx, peer = self._ctx, link.peer
        ctx.links.add(peer)
        ctx.down.discard(peer)
        ctx.heard[peer] = ctx.linked[peer] = ctx.view.height
        self.guests.link_up(link)
        self.reachability.link_up(link)
        self.puncher.link_changed(peer)
        self.fetcher.linked()
        self.links.addresses.tell(peer)

    def link_down(self, peer: PeerId) -> None:
        ctx = self._ctx
        ctx.links.discard(peer)
        ctx.heard.pop(peer, None)
        ctx.linked.pop(peer, None)
        if peer in self.links.wanted:
            ctx.down.add(peer)
        self.guests.link_down(peer)
        self.reachability.link_down(peer)
        self.puncher.link_changed(peer)
        self.fetcher.refused(peer)
        self.loader.custody.review()

    def on_message(self, sender: PeerId, message: Record, blob: Blob | None) -> None:
        ctx = self._ctx
        match message:
            case net.Routed():
                self.router.relay(sender, message)
            case net.Batch():
                for signed in self.router.batches.news_in(sender, message, ctx.view.height):
                    self._receive(sender, signed, None)
            case net.Parcel():
                if letter := self._courier.on_parcel(sender, message, blob):
                    if blob:
                        self.fetcher.arrived(message.signed.signer, blob)
                    self._receive(message.signed.signer, letter, blob)
            case net.Returned():
                self._courier.on_returned(sender, message)
            case net.Meet():
                self.puncher.on_meet(sender, message)
            case net.Want() if self.may_have(sender, message.digest):
                self.server.want(sender, message.digest)
            case net.Want():
                ctx.send([sender], net.Lack(message.digest))
            case net.Lack():
                self.fetcher.on_lack(sender, message.digest)
            case net.Apply() if sender < 0 and self.may_reply(sender):
                if self.guests.on_application(sender, message):
                    self.links.addresses.tell(sender)
            case net.Refusal():
                self.guests.on_refusal(sender, message)
            case net.CallBack() if ctx.serves(sender) and self.may_reply(sender):
                ctx.effects.append(fx.Probe(sender, message.address))

    def _holders(self) -> set[PeerId]:
        return self.loader.links().union(*(search.dialled for search in (*self.searches, self.heir_search)))

    def _on_address(self) -> None:
        for peer in sorted(self._ctx.links):
            self.links.addresses.tell(peer)
        self._on_profile()

    def on_commit(self) -> None:
        ctx = self._ctx
        ctx.effects.append(fx.Expire(fx.expiry(ctx.view.opened, planned=False)))
        self.fetcher.sweep()
        self.router.refill()
        self._collector.on_commit()
        self._courier.on_commit()
        ctx.attempt(self.loader.review)
        self.links.update()
        self.guests.on_commit()

    def on_heartbeat(self) -> None:
        self._ctx.detector.forget_strangers(self._ctx.links)
        self.router.refill()
        self._courier.refill()
        self._collector.on_heartbeat()
        self._replies.refill()
        self._rejects.refill()
        self.ignored.clear()
        self.guests.review()
        self.reachability.review()
        self.puncher.review()
