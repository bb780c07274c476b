"""Every type in `wire`, at its greatest size and from any sender, costs a peer no more than its budgets.

The messages are made from the types, so a new type is sent too.
"""

import gc
import random
import sys
from collections import Counter
from contextlib import suppress
from functools import cache
from itertools import cycle, product
from types import FunctionType, ModuleType

import pytest
from msgspec import inspect, structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES, Batch, Letter, Parcel, Routed
from swarmgrad.protocol.types.records import Signed, encode

from .oddities import plain
from .test_floods import MESSAGES, tell
from .test_odd_fields import STATEMENTS

MB = 1 << 20
LONGEST = MAX_MESSAGE_BYTES - 600
"""That leaves room for the envelopes."""
UPLINK = 2.5e6
WAVE, WAVE_SECONDS, MOST_WAVES = 400, 0.5, 100
SENDERS = {"stranger": -100, "watcher": -101, "member": 6}
BLOB = Blob.of(bytes(CHUNK_BYTES))


def inflated(kind):
    """Values of a type, each with one of its lists or strings of bytes at the greatest length."""
    match kind:
        case inspect.StructType():
            for field in kind.fields:
                for value in inflated(field.type):
                    with suppress(ValueError):
                        given = {each.name: plain(each.type, 1) for each in kind.fields}
                        yield kind.cls(**given | {field.name: value})
        case inspect.UnionType():
            for member in kind.types:
                yield from inflated(member)
        case inspect.VarTupleType() if isinstance(kind.item_type, inspect.IntType):
            yield tuple(range(kind.max_length or 1 << 17))
        case inspect.VarTupleType():
            for item in plain(kind.item_type, 1), *inflated(kind.item_type):
                yield (item,) * min(kind.max_length or LONGEST, LONGEST // len(encode(item)))
        case inspect.BytesType():
            yield b"\1" * (kind.max_length or LONGEST - 200)


@cache
def shapes(kind):
    """The smallest, the greatest, and the greatest of those that are still short."""
    found = sorted(inflated(inspect.type_info(kind)), key=lambda each: len(encode(each)))
    short = [each for each in found if len(encode(each)) < 30_000]
    return [plain(inspect.type_info(kind), 1), *short[-1:], *found[len(short) :][-1:]]


def memory(host):
    """The bytes that a host's peer and its waiting jobs hold."""
    known, stack, size = set(), [host.peer, host.queues], 0
    while stack:
        if id(thing := stack.pop()) in known or isinstance(thing, (type, ModuleType, Checker, WatchedSwarm)):
            continue
        known.add(id(thing))
        size += sys.getsizeof(thing)
        if isinstance(thing, FunctionType):
            stack += thing.__closure__ or ()
        elif isinstance(thing, dict):
            stack += [*thing, *thing.values()]
        else:
            stack += (
                structs.astuple(thing) if hasattr(thing, "__struct_fields__") else gc.get_referents(thing)
            )
    return size


class Flood:
    """Host 6 signs all that is sent, or a stranger claims that it has. Only hosts 0 and 1 can be dialled."""

    def __init__(self, kind, course):
        self.swarm = swarm = WatchedSwarm(7, hidden=range(2, 7), floats=3000)
        self.kind, self.chance, self.sent = kind, random.Random(0), Counter()
        swarm.checker.hostile, true = frozenset([6]), swarm.sent(kind)
        swarm.advance(3, swarm.hosts)
        self.shapes = shapes(kind) + [message for _, _, message in true[-1:]]
        crew = next((crew for crew in swarm.view.crews if 6 in crew), ())
        self.victims = [swarm.hosts[0], swarm.hosts[max({2, *crew} - {6})]]
        if course == "paused":
            swarm.propose(then="pause")
            swarm.expect(lambda: swarm.view.state.amendments.paused_at)
        for host in swarm.hosts if course == "stalled" else ():
            if host not in self.victims:
                swarm.pause(host)
        for host in self.victims:
            swarm.feed(host, fx.Flowing(None, 1 / UPLINK))
            for role in "stranger", "watcher":
                swarm.feed(host, fx.LinkUp(SENDERS[role], role.encode(), True))
            for guests in host.peer.ctx.admitted, host.peer.ctx.watchers:
                guests.add(SENDERS["watcher"])
        swarm.wait(1)
        swarm.observers.append(self._count)

    def _count(self, host, effect):
        if host is self.victims[0] and isinstance(effect, fx.Send):
            size = len(encode(effect.message)) + (effect.blob.size if effect.blob else 0)
            self.sent["late" if effect.urgency == "background" else "prompt"] += size * len(effect.to)
            self.sent["longest"] = max(self.sent["longest"], len(encode(effect.message)))

    def _data(self, host, shape, ahead, envelope):
        """A new message each time, so that none is taken for a copy."""
        view, liar = host.peer.ctx.view, self.swarm.hosts[6]
        numbers = {
            "height": view.height + ahead,
            "try_number": view.state.training.tries - 1 + ahead,
            "to": 1,
        }
        message = structs.replace(shape, **{n: numbers[n] for n in shape.__struct_fields__ if n in numbers})

        def sign(body):
            signed = Signed(6, self.chance.randbytes(8), body, bytes(64))
            return structs.replace(signed, signature=liar.identity.sign(view.domain.statement(signed)))

        data = encode(message).replace(b"\1" * 16, self.chance.randbytes(16), 1)
        if self.kind in STATEMENTS:
            signed = sign(data)
            if envelope == "forged":
                signed = structs.replace(signed, signer=5)
            inside = {
                "routed": Routed(1, signed),
                "detour": Routed(3, signed, True),
                "batch": Batch((signed,)),
            }
            data = encode(inside.get(envelope, signed))
        if envelope in ("letter", "parcel", "parcel with a blob"):
            to = host.number if envelope == "letter" else 1
            data = encode(Parcel(to, sign(encode(Letter(view.height, to, 0, data, None)))))
        return data

    def wave(self, sender):
        """Each long message goes once, and the short ones fill the wave."""
        envelopes = ["none", "letter", "parcel", "parcel with a blob"]
        envelopes += ["forged", "routed", "detour", "batch"] * (self.kind in STATEMENTS)
        long = [shape for shape in self.shapes if len(encode(shape)) > 30_000]
        short = cycle(
            product([shape for shape in self.shapes if shape not in long], (0, 1, 10**6), envelopes)
        )
        forms = [next(short) for _ in range(WAVE)]
        forms += [*product(long, [0], envelopes), *product(long, (1, 10**6), ["none"])]
        for host, form in product(self.victims, forms):
            with suppress(Invalid):
                message = wire.decode_message(self._data(host, *form))
                tell(self.swarm, host, sender, message, BLOB if "blob" in form[2] else None)
        self.swarm.wait(WAVE_SECONDS)

    @property
    def memory(self):
        return sum(map(memory, self.victims))


@pytest.mark.parametrize("kind", MESSAGES, ids=lambda kind: kind.__name__)
def test_without_a_quorum_what_is_kept_for_a_sender_stops_growing(kind):
    """No block frees anything then."""
    flood = Flood(kind, "stalled")
    for role, sender in SENDERS.items():
        sizes = [flood.memory]
        while len(sizes) < 2 or sizes[-1] - sizes[-2] > 8000:
            assert len(sizes) <= MOST_WAVES and sizes[-1] - sizes[0] < 8 * MB, (role, sizes)
            flood.wave(sender)
            sizes.append(flood.memory)
        assert all(sum(map(len, host.queues.values())) < 8 for host in flood.victims), role
    for host in flood.swarm.hosts:
        flood.swarm.resume(host)
    flood.swarm.advance(2)


@pytest.mark.parametrize("course", ["running", "paused"])
@pytest.mark.parametrize("kind", MESSAGES, ids=lambda kind: kind.__name__)
def test_a_flood_takes_a_bounded_part_of_the_memory_and_of_the_uplink(kind, course):
    flood = Flood(kind, course)
    swarm, before, step = flood.swarm, flood.memory, flood.swarm.step
    for role, sender in SENDERS.items():
        flood.sent.clear()
        flood.wave(sender)
        assert flood.sent["prompt"] < UPLINK * WAVE_SECONDS and flood.sent["longest"] < LONGEST * 0.6, role
        assert flood.memory - before < 8 * MB, role
    assert swarm.step > step or course == "paused"
    assert not swarm.noted("convicted")
