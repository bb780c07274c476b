"""A peer's memory does not grow with what a liar sends it, nor with the guests that have come and gone."""

import gc
import random
from collections import deque
from contextlib import suppress
from itertools import count, product
from types import FunctionType, ModuleType

import pytest
from msgspec import inspect

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.types.net_messages import Apply, Letter
from swarmgrad.protocol.types.records import encode

from .oddities import _put, places, plain
from .test_odd_fields import KINDS, STATEMENTS, Liar, signer_for

MESSAGES = [kind for kind in KINDS if kind is not Letter]
FLOODS = 24, 300, 2200, 4400
"""Each is tried in turn, until one leaves next to nothing behind."""


def containers(host):
    """All that a host's peer and its waiting jobs hold."""
    known, stack = set(), [host.peer, host.queues]
    while stack:
        if id(thing := stack.pop()) in known or isinstance(thing, (type, ModuleType, Checker, WatchedSwarm)):
            continue
        known.add(id(thing))
        if isinstance(thing, (dict, list, set, deque)):
            yield thing
        inside = thing.__closure__ or () if isinstance(thing, FunctionType) else gc.get_referents(thing)
        stack += (part for part in inside if gc.is_tracked(part) or isinstance(part, dict))


def weight(host):
    return sum(map(len, containers(host)))


def uploaded(host):
    return host.sent_bytes + sum(upload.bytes_left for upload in host.uploads)


def tell(swarm, host, sender, message, blob):
    """A forgery makes a peer deaf to its sender for a moment, and many close the link."""
    host.peer.network.ignored.clear()
    host.peer.network._rejects.refill()
    swarm.feed(host, fx.Received(sender, message, blob))


class Flooder(Liar):
    """Sends its message over and over, with ever new values in one field."""

    def _lie(self, message, blob):
        chance, self.faults = random.Random(0), []
        fields = [(path, value) for path, value, _ in places(message) if type(value) in (int, bytes)]
        for path, value in chance.sample(fields, min(6, len(fields))):
            fresh = (
                count(value) if type(value) is int else (chance.randbytes(len(value) or 8) for _ in count())
            )
            for host in [host for host in self.swarm.hosts if self.host.number in host.peer.ctx.links][:2]:
                if not any(self._is_borne(host, message, blob, path, fresh, size) for size in FLOODS):
                    self.faults.append((path, host.number, self.last))

    def _is_borne(self, host, message, blob, path, fresh, size):
        liar, held, sent, received = self.host, weight(host), uploaded(host), 0
        sign = signer_for(self.swarm.view.domain, {liar.number: liar.identity})
        for _ in range(size):
            with suppress(Invalid):
                data = encode(_put(message, lambda at, _: at == path, next(fresh), sign))
                tell(self.swarm, host, liar.number, wire.decode_message(data), blob)
                received += len(data)
        self.last = weight(host) - held, uploaded(host) - sent, received
        return self.last[0] < size / 2 and self.last[1] <= received


@pytest.mark.parametrize("kind", MESSAGES, ids=lambda kind: kind.__name__)
def test_a_flood_of_one_field_costs_bounded_memory_and_upload(kind):
    swarm = WatchedSwarm(8, hidden=[5, 6, 7], rules={"mesh_peers": 4}, task="synthetic")
    swarm.advance(3, swarm.hosts)
    liar = Flooder(swarm, kind)
    swarm.advance(2)
    if liar.host is None:
        liar.invent()
    swarm.advance(2)
    assert not liar.faults


def test_guests_that_have_gone_leave_nothing_behind():
    swarm, names = WatchedSwarm(8), range(-7_000_000, -6_000_000)
    host, guest = swarm.hosts[1], swarm.join(Profile())
    shown = swarm.sent(Apply)
    swarm.expect(lambda: shown)
    swarm.crash(guest)
    swarm.advance(3, [host])
    passes = [[], *([Apply(shown[0][2].application, watching)] for watching in (False, True))]

    def visit(numbers):
        """A real peer gives each link of a guest a new number."""
        for kind, first in product(MESSAGES, passes):
            message = plain(inspect.type_info(kind), host.peer.ctx.view.height)
            if kind in STATEMENTS:
                message = swarm.view.domain.sign(guest.identity, 0, bytes(8), message)
            swarm.feed(host, fx.LinkUp(name := next(numbers), guest.identity.key, True))
            for each in *first, message:
                swarm.feed(host, fx.Received(name, each, Blob.of(b"blob")))
            swarm.feed(host, fx.LinkDown(name))

    visit(iter(names))
    for other in swarm.hosts:
        other.profile.gradient_seconds = 4
    swarm.advance(8, seconds=600)
    visit(count(names.stop))
    swarm.advance(1)
    for held in containers(host):
        items = [part for item in held for part in (item if isinstance(item, tuple) else [item])]
        assert not any(type(item) is int and item in names for item in items), gc.get_referrers(held)
