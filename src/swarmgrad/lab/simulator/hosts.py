"""The simulator's machines and its clock."""

import heapq
import itertools
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import TypeVarTuple

from swarmgrad.lab.simulator.fakes import FakeIdentity, MemoryStore
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.shell import Parts
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import revisions
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Trust

Action = Callable[[], object]
Given = TypeVarTuple("Given")
_Entry = tuple[float, int, Callable[..., object], tuple[object, ...]]
SLOTS_PER_SECOND = 1 << 14


@dataclass
class Profile:
    """One simulated machine."""

    gradient_seconds: float = 0.05
    """For one batch, or for one local round."""
    disk_seconds: float = 0.003
    delay_seconds: float = 0.005
    """One way, added to what it sends."""
    upload_bytes_per_second: float = 1e9
    download_bytes_per_second: float = inf
    dialable: bool = True
    punch_odds: float = 0.0
    """Two peers behind NAT can punch a link with the product of their odds, drawn once for the pair."""
    closed: bool = False
    """It gives its address, but the port takes no calls. This may change while it runs."""
    backs_off: bool = False
    """It dials the absent ever more rarely, as a real peer does. Otherwise a night is mostly failed dials."""
    data_bytes: int | None = None
    """Its room for training data. Without a limit, a founder starts with all the data."""
    stays: bool = True
    """After the last step, as with `--stay`."""
    consents: bool = True
    """To every amendment."""
    revision: int = revisions.KNOWN
    """The latest rules that its release knows."""
    parts: Parts = field(default_factory=Parts)


@dataclass(eq=False, slots=True)
class Upload:
    """One blob on its way to one host."""

    to: int
    serial: int
    send: fx.Send
    bytes_left: float
    began: float = 0.0
    """When it last got the uplink."""


@dataclass(eq=False)
class Host:
    number: int
    identity: FakeIdentity
    profile: Profile
    store: MemoryStore = field(default_factory=MemoryStore)
    port: int = 1
    """Change it while the host is down to give it a new address."""
    anchor: tuple[int, bytes] | None = None
    trust: Trust | None = None
    """What its invitation names, from its next start on."""
    peer: Peer | None = None
    engine: Engine | None = None
    shelf: Shelf | None = None
    wishes: fx.Wishes = field(default_factory=fx.Wishes)
    life: int = 0
    stop: fx.Stop | None = None
    """Why its peer has exited, if that was by itself."""
    paused: list[Action] | None = None
    links: dict[int, int] = field(default_factory=dict)
    """For each linked host, a serial number. Messages die with the link that they were sent on."""
    names: dict[int, PeerId] = field(default_factory=dict)
    callers: set[int] = field(default_factory=set)
    """The hosts whose last link with it was of their dialling."""
    wanted: dict[int, str] = field(default_factory=dict)
    """The address at which it dials each host."""
    punching: dict[int, float] = field(default_factory=dict)
    """When it last dialled each host to punch a link."""
    queues: defaultdict[Queue, list[tuple[bool, int, fx.Perform]]] = field(
        default_factory=lambda: defaultdict(list)
    )
    """Heaps, in the order of a real peer's workers."""
    working: dict[Queue, fx.Perform] = field(default_factory=dict)
    uploads: deque[Upload] = field(default_factory=deque)
    arrivals: dict[int, float] = field(default_factory=dict)
    tick_at: float | None = None
    members_before: int = 0
    """How many its ledger listed before the last event."""
    gauged: float = 0
    """The seconds for a byte that its peer was last told of its own uplink."""
    sent_bytes: float = 0
    headers_until: float = 0
    """When the last message without a blob will have left."""
    broadcasts_until: float = 0
    downloads_until: float = 0
    """When the last blob that has reached its downlink will have passed that."""

    @property
    def address(self) -> str:
        return f"host{self.number}:{self.port}" if self.profile.dialable else ""

    @property
    def takes_calls(self) -> bool:
        return self.profile.dialable and not self.profile.closed

    def act(self, life: int, action: Callable[[*Given], object], *given: *Given) -> None:
        """Run something of this life's now, or when a pause ends."""
        if self.life == life:
            action(*given) if self.paused is None else self.paused.append(partial(action, *given))


class Clock:
    """Actions wait with their arguments, since millions of closures would fill the memory.

    They are filed by short slots of time, because one deep heap would keep missing the processor's cache.
    """

    def __init__(self) -> None:
        self.now = 0.0
        self._agenda: dict[int, list[_Entry]] = {}
        self._slots: list[int] = []
        self._order = itertools.count()

    def at(self, delay: float, action: Callable[[*Given], object], *given: *Given) -> None:
        when = self.now + delay
        if (entries := self._agenda.get(slot := int(when * SLOTS_PER_SECOND))) is None:
            entries = self._agenda[slot] = []
            heapq.heappush(self._slots, slot)
        heapq.heappush(entries, (when, next(self._order), action, given))

    def later(self, host: Host, delay: float, action: Callable[[*Given], object], *given: *Given) -> None:
        """Like `at`, but a crash of the host cancels it and a pause holds it back."""
        self.at(delay, host.act, host.life, action, *given)

    def step(self, end: float) -> bool:
        """Run the next action, or move on to `end` and return False if there is none until then."""
        if not self._slots or (entries := self._agenda[self._slots[0]])[0][0] > end:
            self.now = end
            return False
        self.now, _, action, given = heapq.heappop(entries)
        if not entries:
            del self._agenda[heapq.heappop(self._slots)]
        action(*given)
        return True
