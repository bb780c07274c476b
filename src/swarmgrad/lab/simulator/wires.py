"""The simulator's network: ordered links that are dialled, delayed, cut and lost as TCP's are."""

import itertools
import random
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import partial
from math import inf

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.links import lets_through
from swarmgrad.lab.simulator.hosts import Action, Clock, Host, Upload
from swarmgrad.node.net.backoff import SEARCHING_S, STEADY_S, Backoff
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import PeerId

DEAD_LINK_SECONDS = 10.0
REDIAL_SECONDS = 0.5
PUNCH_SECONDS = 2.0
"""Two dials that begin within this time of each other can meet."""
FLOW_SECONDS, GAUGE_SECONDS = 1.0, 3.0
"""A blob's receiver hears of its speed after so long, and its sender's gauge finds the rate after so long."""
BROADCAST_LINKS, COPIES_PER_SECOND, BACKLOG_SECONDS = 150, 10_000, 4.0
"""A message to more links is dropped while its sender is that far behind. Only floods come near this.

Otherwise one attacker with a thousand links would send 400,000 messages a second, which no real peer can.
"""
CONTACTS = 3
PROBER = PeerId(-1 << 32)


def _order(send: fx.Send) -> float:
    return (send.expires or 0) if send.urgency == "step" else inf


class Wires:
    def __init__(
        self,
        clock: Clock,
        chance: random.Random,
        feed: Callable[[Host, fx.Event], None],
        founders: int,
        scale: float,
        *,
        headers: bool = False,
    ) -> None:
        """With `headers`, all of a message takes time on the uplink, and not only its blob."""
        self._headers = headers
        self._clock, self._random, self._feed = clock, chance, feed
        self._founders, self._scale = founders, scale
        self.hosts: list[Host] = []
        self.cut: set[tuple[int, int]] = set()
        self._by_key: dict[bytes, Host] = {}
        self._serials = itertools.count(1)
        self._stalled: defaultdict[tuple[int, int], list[Action]] = defaultdict(list)
        self._dialling: set[tuple[int, int]] = set()
        self._backoffs = defaultdict[int, Backoff](lambda: Backoff(lambda: clock.now, chance))
        self._resting: dict[tuple[int, int], float] = {}
        """When each dial that backs off is looked at again."""

    def add(self, host: Host) -> None:
        self.hosts.append(host)
        self._by_key[host.identity.key] = host

    def partition(self, one: Iterable[int], other: Iterable[int], *, one_way: bool) -> None:
        for a, b in itertools.product(one, other):
            self.cut.update([(a, b)] if one_way else [(a, b), (b, a)])
            if serial := self.hosts[a].links.get(b):
                self._clock.at(DEAD_LINK_SECONDS, self._time_out, self.hosts[a], self.hosts[b], serial)

    def heal(self) -> None:
        self.cut.clear()
        stalled, self._stalled = self._stalled, defaultdict(list)
        for deliver in itertools.chain(*stalled.values()):
            deliver()

    def _time_out(self, a: Host, b: Host, serial: int) -> None:
        if (a.number, b.number) in self.cut and a.links.get(b.number) == serial:
            self._unlink(a, b)

    def unplug(self, host: Host, *, silently: bool) -> None:
        """A killed process closes its links. A machine without power leaves them to time out."""
        host.wanted.clear()
        host.uploads.clear()
        host.punching.clear()
        self._backoffs.pop(host.number, None)
        for number, serial in list(host.links.items()):
            self._drop(host, self.hosts[number], serial)
            drop = partial(self._drop, self.hosts[number], host, serial)
            self._clock.at(DEAD_LINK_SECONDS if silently else 1.3 * host.profile.delay_seconds, drop)

    def connect(self, host: Host, request: fx.Connect) -> None:
        """A searching host's contacts are the first host and the latest ones, wherever they are now."""
        earlier = host.wanted
        self._backoffs[host.number].search(request.searching)
        host.wanted = {self._by_key[member.key].number: member.address for member in request.members}
        if request.searching:
            dialable = [other for other in self.hosts if other.takes_calls and other is not host]
            host.wanted.update((other.number, other.address) for other in dialable[:1] + dialable[-CONTACTS:])
        for key in request.returned:
            self._backoffs[host.number].hasten(key)
            self._resting.pop((host.number, self._by_key[key].number), None)
        for number in sorted(host.wanted):
            if earlier.get(number) != host.wanted[number] or (host.number, number) not in self._resting:
                self._dial(host, self.hosts[number], 0)

    def disconnect(self, host: Host, peer: PeerId) -> None:
        if other := self._host_of(host, peer):
            self._clock.later(host, 0, self._unlink, host, other)

    def _name(self, host: Host, other: Host) -> PeerId:
        """The id under which `host` knows `other`."""
        if other.number < self._founders:
            return PeerId(other.number)
        members = host.peer.ctx.view.membership.members if host.peer else []
        later = (
            peer for peer in range(self._founders, len(members)) if members[peer].key == other.identity.key
        )
        return PeerId(next(later, -2 - other.number))

    def _host_of(self, host: Host, peer: PeerId) -> Host | None:
        if 0 <= peer < self._founders:
            return self.hosts[peer]
        members = host.peer.ctx.view.membership.members if host.peer else []
        if 0 <= peer < len(members):
            return self._by_key.get(members[peer].key)
        return self.hosts[-2 - peer] if -2 - len(self.hosts) < peer < -1 else None

    def rename(self, host: Host) -> None:
        """A guest that the ledger now lists changes its id, which the protocol sees as a new link."""
        for number, old in list(host.names.items()):
            if old < 0 <= (new := self._name(host, self.hosts[number])):
                host.names[number] = new
                self._feed(host, fx.LinkDown(old))
                self._feed(host, fx.LinkUp(new, self.hosts[number].identity.key, number in host.callers))

    def _dial(self, a: Host, b: Host, delay: float) -> None:
        pair = a.number, b.number
        if b.number not in a.links and pair not in self._dialling and (address := a.wanted.get(b.number)):
            if (wait := self._backoffs[a.number].wait_s(b.identity.key, address)) > STEADY_S:
                self._resting[pair] = due = self._clock.now + min(wait, SEARCHING_S)
                self._clock.later(a, due - self._clock.now, self._end_rest, a, b, due)
                if not delay:
                    self._clock.later(a, 0, self._report_failure, a, b)
                return
            self._resting.pop(pair, None)
            self._dialling.add(pair)
            delay = max(delay, wait) + 2 * (a.profile.delay_seconds + b.profile.delay_seconds)
            self._clock.at(delay, self._link, a, b)

    def _end_rest(self, a: Host, b: Host, due: float) -> None:
        if self._resting.get((a.number, b.number)) == due:
            del self._resting[a.number, b.number]
            self._dial(a, b, REDIAL_SECONDS)

    def _report_failure(self, a: Host, b: Host) -> None:
        if a.paused is None and b.number not in a.links:
            self._feed(a, fx.LinkDown(self._name(a, b)))

    def _hear(self, a: Host, b: Host) -> bool:
        cut = (a.number, b.number) in self.cut or (b.number, a.number) in self.cut
        return b.peer is not None and a.paused is None and b.paused is None and not cut

    def _answers(self, a: Host, b: Host, address: str) -> bool:
        return self._hear(a, b) and b.takes_calls and address == b.address

    def open_port(self, host: Host, peer: PeerId) -> None:
        """It takes three round trips to call a neighbour and hear where the call came from."""
        opened = fx.PortOpen(peer, (f"router{host.number}:{host.port}",))
        self._clock.later(host, 6 * host.profile.delay_seconds, self._feed, host, opened)

    def punch(self, a: Host, peer: PeerId) -> None:
        def meet(b: Host) -> None:
            if b.number not in a.links and self._hear(a, b):
                self._join(a, b, called=False)

        if b := self._host_of(a, peer):
            a.punching[b.number] = now = self._clock.now
            ends = (a, b), (b, a)
            passable = all(
                lets_through(x.profile.punch_odds, x.identity.key, y.identity.key) for x, y in ends
            )
            if passable and now < b.punching.get(a.number, -inf) + PUNCH_SECONDS:
                self._clock.later(a, 2.5 * (a.profile.delay_seconds + b.profile.delay_seconds), meet, b)

    def probe(self, host: Host, request: fx.Probe) -> None:
        def call(other: Host) -> None:
            if self._answers(host, other, request.address):
                self._feed(other, fx.LinkUp(PROBER, incoming=True))
                self._feed(other, fx.LinkDown(PROBER))

        if other := self._host_of(host, request.peer):
            self._clock.later(
                host, 2 * (host.profile.delay_seconds + other.profile.delay_seconds), call, other
            )

    def _link(self, a: Host, b: Host) -> None:
        pair = a.number, b.number
        self._dialling.discard(pair)
        if b.number in a.links or b.number not in a.wanted:
            return
        answered, backoff = self._answers(a, b, a.wanted[b.number]), self._backoffs[a.number]
        if answered or a.profile.backs_off:
            (backoff.answered if answered else backoff.failed)(b.identity.key, a.wanted[b.number])
        if answered:
            self._join(a, b, called=True)
        else:
            self._report_failure(a, b)
            self._dial(a, b, REDIAL_SECONDS)

    def _join(self, a: Host, b: Host, *, called: bool) -> None:
        if a.number in b.links:
            self._drop(b, a, b.links[a.number])
        a.links[b.number] = b.links[a.number] = next(self._serials)
        a.callers.discard(b.number)
        (b.callers.add if called else b.callers.discard)(a.number)
        for one, other in (a, b), (b, a):
            one.names[other.number] = self._name(one, other)
            self._feed(one, fx.LinkUp(one.names[other.number], other.identity.key, called and one is b))

    def _unlink(self, a: Host, b: Host) -> None:
        if serial := a.links.get(b.number):
            self._drop(a, b, serial)
            self._drop(b, a, serial)

    def _drop(self, host: Host, other: Host, serial: int) -> None:
        """Close one end of a link."""
        if host.links.get(other.number) == serial:
            del host.links[other.number]
            host.act(host.life, self._feed, host, fx.LinkDown(host.names.pop(other.number)))
            self._dial(host, other, REDIAL_SECONDS)

    def send(self, host: Host, send: fx.Send) -> None:
        if len(send.to) > BROADCAST_LINKS and not self._has_time_for(host, len(send.to)):
            return
        size = len(encode(send.message))
        for peer in send.to:
            other = self._host_of(host, peer)
            if other is None or not (serial := host.links.get(other.number)):
                continue
            host.sent_bytes += size
            if send.blob:
                host.sent_bytes -= (header := size * self._headers)
                upload = Upload(other.number, serial, send, header + send.blob.size * self._scale)
                self._enqueue(host, upload)
            elif self._headers:
                start = max(host.headers_until, self._clock.now)
                host.headers_until = start + size / host.profile.upload_bytes_per_second
                self._transmit(host, other.number, serial, send, host.headers_until - self._clock.now)
            else:
                self._transmit(host, other.number, serial, send)

    def _has_time_for(self, host: Host, copies: int) -> bool:
        start = max(host.broadcasts_until, self._clock.now)
        if has_time := start < self._clock.now + BACKLOG_SECONDS:
            host.broadcasts_until = start + copies / COPIES_PER_SECOND
        return has_time

    def _enqueue(self, host: Host, upload: Upload) -> None:
        """It waits for the blob that is being sent, unless it is of a step and that one is not."""
        uploads, send = host.uploads, upload.send
        if uploads and send.urgency == "step" != uploads[0].send.urgency:
            halted = uploads[0]
            sent = (self._clock.now - halted.began) * host.profile.upload_bytes_per_second
            host.sent_bytes += sent
            uploads[0] = replace(halted, bytes_left=max(0, halted.bytes_left - sent))
            place = 0
        else:
            place = len(uploads)
            while place > 1 and _order(send) < _order(uploads[place - 1].send):
                place -= 1
        uploads.insert(place, upload)
        if place == 0:
            self._upload(host)

    def expire(self, host: Host, below: int) -> None:
        """The blob that is being sent is finished in any case."""
        host.uploads = deque(
            upload
            for place, upload in enumerate(host.uploads)
            if place == 0 or upload.send.expires is None or upload.send.expires >= below
        )

    def unsend(self, host: Host, request: fx.Unsend) -> None:
        if host.uploads and (other := self._host_of(host, request.peer)):
            first, unwanted = host.uploads[0], (other.number, request.digest)
            host.uploads = deque(
                u
                for u in host.uploads
                if (u.to, u.send.blob and u.send.blob.digest) != unwanted or not u.send.is_for(request.peer)
            )
            if not host.uploads or host.uploads[0] is not first:
                host.sent_bytes += (self._clock.now - first.began) * host.profile.upload_bytes_per_second
                self._upload(host)

    def gauge(self, host: Host) -> None:
        if host.gauged != (seconds := self._scale / host.profile.upload_bytes_per_second):
            host.gauged = seconds
            self._feed(host, fx.Flowing(None, seconds))

    def _show_flow(self, sender: Host, upload: Upload) -> None:
        host = self.hosts[upload.to]
        if host.links.get(sender.number) == upload.serial and self._hear(sender, host):
            seconds = self._scale / sender.profile.upload_bytes_per_second
            self._feed(host, fx.Flowing(host.names[sender.number], seconds))

    def _upload(self, host: Host) -> None:
        """Blobs share the uplink one after another. Control messages overtake them."""
        if host.uploads:
            upload = host.uploads[0]
            upload.began, seconds = self._clock.now, upload.bytes_left / host.profile.upload_bytes_per_second
            self._clock.later(host, seconds, self._uploaded, host, upload)
            if seconds > FLOW_SECONDS:
                self._clock.later(host, FLOW_SECONDS, self._show_flow, host, upload)
            if host.gauged or seconds * len(host.uploads) > GAUGE_SECONDS:
                self._clock.later(host, min(seconds, GAUGE_SECONDS), self.gauge, host)

    def _uploaded(self, host: Host, upload: Upload) -> None:
        if host.uploads and host.uploads[0] is upload:
            host.uploads.popleft()
            host.sent_bytes += upload.bytes_left
            self._transmit(host, upload.to, upload.serial, upload.send)
            self._upload(host)

    def _transmit(self, host: Host, number: int, serial: int, send: fx.Send, wait: float = 0) -> None:
        now, delay = self._clock.now, wait + host.profile.delay_seconds * self._random.uniform(1, 1.3)
        host.arrivals[number] = when = max(now + delay, host.arrivals.get(number, 0) + 1e-9)
        is_narrow = send.blob and self.hosts[number].profile.download_bytes_per_second < inf
        arrive = self._download if is_narrow else self._arrive
        self._clock.at(when - now, arrive, host, self.hosts[number], serial, send)

    def _download(self, sender: Host, host: Host, serial: int, send: fx.Send) -> None:
        """Blobs also share the downlink one after another, and each began to pass it as it was being sent."""
        now, size = self._clock.now, send.blob.size * self._scale if send.blob else 0
        began = max(host.downloads_until, now - size / sender.profile.upload_bytes_per_second)
        host.downloads_until = began + size / host.profile.download_bytes_per_second
        if host.downloads_until > now:
            self._clock.at(host.downloads_until - now, self._arrive, sender, host, serial, send)
        else:
            self._arrive(sender, host, serial, send)

    def _arrive(self, sender: Host, host: Host, serial: int, send: fx.Send) -> None:
        if self.cut and (pair := (sender.number, host.number)) in self.cut:
            self._stalled[pair].append(partial(self._arrive, sender, host, serial, send))
        elif host.paused is not None:
            host.paused.append(partial(self._receive, sender, host, serial, send))
        else:
            self._receive(sender, host, serial, send)

    def _receive(self, sender: Host, host: Host, serial: int, send: fx.Send) -> None:
        if host.links.get(sender.number) == serial:
            if blob := send.blob:
                rate = min(sender.profile.upload_bytes_per_second, host.profile.download_bytes_per_second)
                blob = Blob(blob.digest, blob.data, blob.size * self._scale / rate)
            self._feed(host, fx.Received(host.names[sender.number], send.message, blob))
