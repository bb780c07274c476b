"""A seeded simulator of clock, network and disk that runs the real protocol and the real arithmetic."""

import heapq
import itertools
import random
import tempfile
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.lab.fakes import FakeIdentity, FakeVerifier, MemoryStore
from swarmgrad.node.engine import Engine
from swarmgrad.node.founding import Charter, found
from swarmgrad.node.history import remember
from swarmgrad.node.shelf import Shelf
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import jobs, ledger
from swarmgrad.protocol.blocks import encode
from swarmgrad.protocol.context import Options
from swarmgrad.protocol.peer import Memory, Peer
from swarmgrad.protocol.run import PeerId, Rules
from swarmgrad.protocol.signing import Domain, member_of
from swarmgrad.tasks.base import Machine
from swarmgrad.tasks.registry import default_optimizer, load_task, prepare_task

DEAD_LINK_SECONDS = 10.0
REDIAL_SECONDS = 0.5


@dataclass
class Profile:
    """One simulated machine."""

    gradient_seconds: float = 0.05
    disk_seconds: float = 0.003
    delay_seconds: float = 0.005
    """One way, added to what it sends."""
    upload_bytes_per_second: float = 1e9
    dialable: bool = True
    parts: Parts = field(default_factory=Parts)


@dataclass(eq=False)
class Host:
    number: int
    identity: FakeIdentity
    profile: Profile
    store: MemoryStore = field(default_factory=MemoryStore)
    peer: Peer | None = None
    engine: Engine | None = None
    life: int = 0
    paused: list[Callable[[], None]] | None = None
    links: dict[int, int] = field(default_factory=dict)
    """For each linked host, a serial number. Messages die with the link that they were sent on."""
    names: dict[int, PeerId] = field(default_factory=dict)
    wanted: set[int] = field(default_factory=set)
    queues: defaultdict[jobs.Queue, list[fx.Perform]] = field(default_factory=lambda: defaultdict(list))
    working: set[jobs.Queue] = field(default_factory=set)
    uploads: deque[tuple[int, int, fx.Send]] = field(default_factory=deque)
    arrivals: dict[int, float] = field(default_factory=dict)
    tick_at: float | None = None
    sent_bytes: float = 0
    sent_messages: int = 0


class Simulation:
    def __init__(
        self,
        profiles: list[Profile],
        seed: int = 0,
        *,
        steps: int = 10,
        rules: Rules | None = None,
        task: str = "synthetic",
        options: dict[str, Any] | None = None,
        scale: float = 1.0,
        archive: bool = False,
    ) -> None:
        """`scale` makes each blob take as long to send as one that many times larger."""
        self.random, self.seed, self.scale, self.archive = random.Random(seed), seed, scale, archive
        self.now = 0.0
        self.hosts: list[Host] = []
        self.notes: list[tuple[float, int, fx.Note]] = []
        self.observers: list[Callable[[Host, fx.Effect], None]] = []
        self.cut: set[tuple[int, int]] = set()
        """Pairs (a, b) for which what a sends to b is lost."""
        self.stop_at = steps
        self._by_key: dict[bytes, Host] = {}
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._stalled: defaultdict[tuple[int, int], list[Callable[[], None]]] = defaultdict(list)
        self._dialling: set[tuple[int, int]] = set()
        for profile in profiles:
            self._add(profile)
        self._shards = tempfile.TemporaryDirectory()
        shards = Path(self._shards.name)
        spec = prepare_task(task, {"floats": 300} if options is None else options, [], shards, seed)
        charter = Charter(
            "simulation", seed, steps, spec, default_optimizer(spec, steps), rules=rules or Rules()
        )
        self.run, _ = found(
            charter, shards, [member_of(host.identity, self._address(host)) for host in self.hosts]
        )
        self.run_id = digest(self.run.encode())
        self.task = load_task(spec, Machine(Shelf(shards).path))
        # Peers that start together share their views, so each block is checked once and not n times.
        first = ledger.genesis(self.run, self.run_id, FakeVerifier())
        for host in self.hosts:
            self.start(host, Memory(first, [], None, blank=False))

    def _add(self, profile: Profile) -> Host:
        host = Host(
            len(self.hosts), FakeIdentity(derive("simulated key", self.seed, len(self.hosts))), profile
        )
        self.hosts.append(host)
        self._by_key[host.identity.key] = host
        return host

    @staticmethod
    def _address(host: Host) -> str:
        return f"simulated:{host.number}" if host.profile.dialable else ""

    def at(self, delay: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (self.now + delay, next(self._order), action))

    def run_until(self, done: Callable[[], bool], seconds: float) -> bool:
        """Run for at most `seconds`. `done` is asked after each event that leaves a note."""
        end, seen = self.now + seconds, -1
        while self._agenda and self._agenda[0][0] <= end:
            if seen != len(self.notes):
                seen = len(self.notes)
                if done():
                    return True
            self.now, _, action = heapq.heappop(self._agenda)
            action()
        self.now = end
        return done()

    def step_of(self, host: Host) -> int:
        return host.engine.model.step if host.engine and host.engine.model else -1

    def join(self, profile: Profile, *, invited: bool = True) -> Host:
        host = self._add(profile)
        self.start(host, invited=invited)
        return host

    def start(self, host: Host, memory: Memory | None = None, *, invited: bool = True) -> None:
        host.life += 1
        domain, ticket = Domain(self.run_id), FakeIdentity(derive("simulated invitation", host.number))
        invitation = (ticket, self.hosts[0].identity.sign(domain.grant(ticket.key))) if invited else None
        address, secret = self._address(host), derive("simulated secret", self.seed, host.number, host.life)
        application = domain.apply(host.identity, address, invitation)
        options = Options(host.identity, secret, address, self.stop_at, application, self.archive)
        parts = host.profile.parts
        host.engine = parts.engine(self.run, host.store, lambda: self.task, None if self.archive else 0)
        host.peer = parts.peer(options, memory or remember(host.store, self.run, self.run_id, FakeVerifier()))
        host.store.created = False
        self.feed(host, fx.Start())

    def crash(self, host: Host) -> None:
        """Unfinished jobs are lost, and so is everything in memory."""
        host.life += 1
        host.peer = host.engine = host.paused = host.tick_at = None
        for collection in (host.wanted, host.queues, host.working, host.uploads):
            collection.clear()
        for other in list(host.links):
            self._unlink(host, self.hosts[other])

    def pause(self, host: Host) -> None:
        if host.peer and host.paused is None:
            host.paused = []

    def resume(self, host: Host) -> None:
        backlog, host.paused = host.paused or [], None
        for action in backlog:
            action()

    def partition(self, one: Iterable[int], other: Iterable[int], *, one_way: bool = False) -> None:
        for a, b in itertools.product(one, other):
            self.cut.update([(a, b)] if one_way else [(a, b), (b, a)])
            if serial := self.hosts[a].links.get(b):
                self.at(DEAD_LINK_SECONDS, partial(self._time_out, self.hosts[a], self.hosts[b], serial))

    def heal(self) -> None:
        self.cut.clear()
        stalled, self._stalled = self._stalled, defaultdict(list)
        for deliveries in stalled.values():
            for deliver in deliveries:
                deliver()

    def _time_out(self, a: Host, b: Host, serial: int) -> None:
        if (a.number, b.number) in self.cut and a.links.get(b.number) == serial:
            self._unlink(a, b)

    def _on(self, host: Host, life: int, action: Callable[[], None]) -> None:
        if host.life == life:
            action() if host.paused is None else host.paused.append(action)

    def _later(self, host: Host, delay: float, action: Callable[[], None]) -> None:
        self.at(delay, partial(self._on, host, host.life, action))

    def feed(self, host: Host, event: fx.Event) -> None:
        if host.peer is None:
            return
        for effect in host.peer.handle(event, self.now):
            for observer in self.observers:
                observer(host, effect)
            self._carry_out(host, effect)
        deadline = host.peer.deadline
        if deadline is not None and (host.tick_at is None or deadline < host.tick_at):
            host.tick_at = deadline
            self._later(host, max(deadline - self.now, 0) + 1e-9, partial(self._tick, host, deadline))

    def _tick(self, host: Host, deadline: float) -> None:
        if host.tick_at == deadline:
            host.tick_at = None
            self.feed(host, fx.Tick())

    def _carry_out(self, host: Host, effect: fx.Effect) -> None:
        match effect:
            case fx.Send():
                self._send(host, effect)
            case fx.Perform():
                host.queues[effect.job.queue].append(effect)
                self._work(host, effect.job.queue)
            case fx.Note():
                self.notes.append((self.now, host.number, effect))
                if effect.event == "joined":
                    self._later(host, 0, partial(self._rename, host))
            case fx.Expire():
                sending = list(host.uploads)
                kept = [
                    item for item in sending[1:] if item[2].expires is None or item[2].expires >= effect.below
                ]
                host.uploads = deque(sending[:1] + kept)
            case fx.Connect():
                host.wanted = {self._by_key[member.key].number for member in effect.members}
                if effect.searching:
                    host.wanted.update(other.number for other in self.hosts[-3:] if other is not host)
                for number in sorted(host.wanted):
                    self._dial(host, self.hosts[number], 0)
            case fx.Disconnect() if (other := self._host_of(host, effect.peer)) is not None:
                self._later(host, 0, partial(self._unlink, host, other))

    def _work(self, host: Host, name: jobs.Queue) -> None:
        queue = host.queues[name] = [request for request in host.queues[name] if request.wanted()]
        if name in host.working or not queue:
            return
        request = queue.pop(min(range(len(queue)), key=lambda index: queue[index].job.deferrable))
        host.working.add(name)

        def finish() -> None:
            result = host.engine.perform(request.job) if host.engine else None
            host.working.discard(name)
            self.feed(host, fx.Done(request, result))
            self._work(host, name)

        seconds = host.profile.disk_seconds if name is jobs.Queue.DISK else 0.001
        if isinstance(request.job, jobs.Contribute | jobs.Recompute):
            seconds = host.profile.gradient_seconds * request.job.effort / 8
        self._later(host, seconds * self.random.uniform(0.9, 1.2), finish)

    def _name(self, host: Host, other: Host) -> PeerId:
        """The id under which `host` knows `other`."""
        members = host.peer.ctx.view.state.members if host.peer else []
        later = range(len(self.run.founders), len(members))
        if other.number < len(self.run.founders):
            return PeerId(other.number)
        return PeerId(
            next((peer for peer in later if members[peer].key == other.identity.key), -2 - other.number)
        )

    def _host_of(self, host: Host, peer: PeerId) -> Host | None:
        if host.peer is None or peer >= len(host.peer.ctx.view.state.members) or peer < -1 - len(self.hosts):
            return None
        return (
            self.hosts[-2 - peer]
            if peer < 0
            else self._by_key.get(host.peer.ctx.view.state.members[peer].key)
        )

    def _rename(self, host: Host) -> None:
        for number, old in list(host.names.items()):
            if old < 0 <= (new := self._name(host, self.hosts[number])):
                host.names[number] = new
                self.feed(host, fx.LinkDown(old))
                self.feed(host, fx.LinkUp(new))

    def _dial(self, a: Host, b: Host, delay: float) -> None:
        pair = a.number, b.number
        if b.number in a.links or pair in self._dialling or not b.profile.dialable:
            return
        self._dialling.add(pair)

        def connect() -> None:
            self._dialling.discard(pair)
            if b.number in a.links or b.number not in a.wanted:
                return None
            blocked = pair in self.cut or pair[::-1] in self.cut
            if b.peer is None or blocked or a.paused is not None or b.paused is not None:
                self._on(
                    a, a.life, lambda: b.number in a.links or self.feed(a, fx.LinkDown(self._name(a, b)))
                )
                return self._dial(a, b, REDIAL_SECONDS)
            a.links[b.number] = b.links[a.number] = next(self._order)
            for one, other in (a, b), (b, a):
                one.names[other.number] = self._name(one, other)
                self.feed(one, fx.LinkUp(one.names[other.number]))

        self.at(delay + 2 * (a.profile.delay_seconds + b.profile.delay_seconds), connect)

    def _unlink(self, a: Host, b: Host) -> None:
        for one, other in (a, b), (b, a):
            self._stalled.pop((one.number, other.number), None)
            if one.links.pop(other.number, None):
                self._on(one, one.life, partial(self.feed, one, fx.LinkDown(one.names.pop(other.number))))
                if other.number in one.wanted:
                    self._dial(one, other, REDIAL_SECONDS)

    def _send(self, host: Host, send: fx.Send) -> None:
        size = len(encode(send.message))
        for peer in send.to:
            other = self._host_of(host, peer)
            if other is None or not (serial := host.links.get(other.number)):
                continue
            host.sent_messages += 1
            host.sent_bytes += size
            if send.blob is None:
                self._transmit(host, other.number, serial, send)
            else:
                host.uploads.append((other.number, serial, send))
                if len(host.uploads) == 1:
                    self._upload(host)

    def _upload(self, host: Host) -> None:
        """Blobs share the uplink one after another. Control messages overtake them."""
        if not host.uploads:
            return
        blob = host.uploads[0][2].blob
        size = (blob.size if blob else 0) * self.scale

        def sent() -> None:
            host.sent_bytes += size
            self._transmit(host, *host.uploads.popleft())
            self._upload(host)

        self._later(host, size / host.profile.upload_bytes_per_second, sent)

    def _transmit(self, host: Host, number: int, serial: int, send: fx.Send) -> None:
        other, pair = self.hosts[number], (host.number, number)

        def receive() -> None:
            if other.links.get(host.number) == serial:
                self.feed(other, fx.Received(other.names[host.number], send.message, send.blob))

        def arrive() -> None:
            self._stalled[pair].append(arrive) if pair in self.cut else self._on(other, other.life, receive)

        delay = host.profile.delay_seconds * self.random.uniform(1, 1.3)
        host.arrivals[number] = when = max(self.now + delay, host.arrivals.get(number, 0) + 1e-9)
        self.at(when - self.now, arrive)
