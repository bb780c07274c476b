"""Liars who work out their lies from the protocol's types, so that a new type or field needs no new test."""

import random
import time
from contextlib import suppress
from copy import copy
from dataclasses import replace as changed
from functools import cache, partial
from itertools import count
from typing import get_args

from msgspec import Struct, inspect, structs

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types import statements as said
from swarmgrad.protocol.types.amendments import Change, Motion, Rates
from swarmgrad.protocol.types.blocks import Block, Entry, Lapse, decode_block
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, Signed, encode

from .oddities import _inner, fields, odd_values

STATEMENTS = [kind for kind in said.Statement.__subclasses__() if ".protocol." in kind.__module__]
MESSAGES = [kind for kind in get_args(wire.Message) if kind is not Signed]
ENTRIES = [*get_args(said.AnyStatement), *(kind for kind in get_args(Entry) if kind is not Signed)]
QUICK = {"layout_blocks": 6, "checkpoint_steps": 4}
WAYS = {
    "all train": {"peers": 8, "hidden": [5, 6, 7], "rules": QUICK | {"mesh_peers": 4}},
    "few train": {"peers": 14, "hidden": [11, 12], "rules": QUICK | {"few_train": True}},
    "rounds": {"peers": 8, "hidden": [7], "rules": QUICK, "options": {"floats": 64, "local_steps": 4}},
    "beats": {"peers": 7, "gradient": 15, "rules": QUICK | {"admission": "open"}},
    "data": {"peers": 7, "rules": QUICK | {"shuffle_batches": 16}, "task": "records:make", "options": {}},
    "late lines": {"peers": 28, "gradient": 0.3, "options": {"floats": 64}},
}
STRANGER, TICKET = FakeIdentity(b"s" * 32), FakeIdentity(b"t" * 32)
LONGEST_EVENT_SECONDS = 3
"""Of the processor. Most take a ten-thousandth of this."""
type_of = cache(inspect.type_info)


def as_sent(message):
    """None if no peer can read it, which only closes the link."""
    with suppress(Invalid):
        return wire.decode_message(encode(message))
    return None


def content(message):
    return _inner(message, "body") if isinstance(message, Signed) else message


def with_field(record, name, value):
    """Unlike `replace`, it checks nothing."""
    structs.force_setattr(record := copy(record), name, value)
    return record


class Forge:
    """Makes one liar's records. It sees all that is sent, and signs only with its own keys."""

    def __init__(self, swarm, host):
        self.swarm, self.host = swarm, host

    @property
    def view(self):
        return self.host.peer.ctx.view if self.host.peer else self.swarm.checker.view

    def sign(self, statement):
        """Each version has a nonce of its own, so that two of them prove nothing."""
        nonce = digest(encode(statement))[:8]
        return self.view.domain.sign(self.host.identity, self.host.number, nonce, statement)

    def specimen(self, kind):
        """A message, entry or signed statement for this height."""
        made = self._sample(type_of(kind))
        if "height" in made.__struct_fields__:
            made = self.put(made, "height", self.view.height)
        return self.sign(made) if kind in STATEMENTS else made

    def _sample(self, kind, name=""):
        match kind:
            case inspect.StructType():
                return self.swarm.seen.get(kind.cls) or self._invent(kind)
            case inspect.UnionType():
                return self._sample(kind.types[0], name)
            case inspect.VarTupleType():
                return (self._sample(kind.item_type),)
            case inspect.TupleType():
                return tuple(map(self._sample, kind.item_types))
            case inspect.BytesType() if kind.min_length:
                return b"\1" * kind.min_length
            case inspect.BytesType():
                inner = {"block": self.swarm.checker.blocks[-1], "message": wire.Status("ask", 1)}
                return encode(inner[name]) if name in inner else b"\1"
            case inspect.IntType():
                return {"height": self.view.height, "round": 0, "step": self.swarm.step + 1}.get(name, 1)
            case inspect.BoolType():
                return False
        return odd_values(None, kind, ())[0]

    def _invent(self, kind):
        view = self.view
        if kind.cls is Application:
            grant = self.swarm.hosts[0].identity.sign(view.domain.grant(TICKET.key))
            return view.domain.apply(STRANGER, "", (TICKET, grant))
        if kind.cls is Motion:
            change = Change(1000, Rates.of(view.run.optimizer))
            return Motion(view.state.amendments.count + 1, encode(change))
        return kind.cls(**{f.name: self._sample(f.type, f.name) for f in kind.fields if f.required})

    def put(self, record, name, value):
        """Change a field, and mend the signatures and seals that cover it."""
        if isinstance(record, Signed) and isinstance(value, Struct):
            return self.sign(value)
        packed = isinstance(value, Struct) and isinstance(getattr(record, name), bytes)
        new = with_field(record, name, encode(value) if packed else value)
        domain, bls = self.view.domain, self.host.identity.bls_sign
        with suppress(Invalid, OverflowError, UnicodeError):
            match None if name in ("signature", "seal") else new:
                case Signed() if new.signer == self.host.number:
                    return with_field(new, "signature", self.host.identity.sign(domain.statement(new)))
                case said.Vote():
                    vote = domain.vote(new.height, new.round, new.phase, new.subject)
                    return with_field(new, "signature", bls(vote))
                case said.Ballot():
                    return with_field(new, "signature", bls(domain.ballot(new.case, new.finding)))
                case Application():
                    signer = FakeIdentity(new.member.key) if new.member.key in self.swarm.guests else STRANGER
                    text = domain.application(new.member, new.height, new.nonce)
                    return with_field(new, "signature", signer.sign(text))
                case Block() if new.height == self.view.height:
                    return decode_block(ledger.sealed(self.view, decode_block(encode(new))))
        return new

    def oddities(self, record, leaves=None):
        """By its name, a function that makes each odd version of a record."""
        return dict(self._of_record(record, leaves or self._edges))

    def _of_record(self, record, leaves):
        for name, kind in fields(type(record)).items():
            value, inner = getattr(record, name), _inner(record, name)
            found = [*self._of_value(value, kind, leaves), *(self._of_record(inner, leaves) if inner else ())]
            for key, make in found:
                place = f"{type(record).__name__}.{name}"
                yield (place, *key), lambda name=name, make=make: self.put(record, name, make())

    def _of_value(self, value, kind, leaves):
        """What is absent is made up, so that its fields are reached too."""
        for number, make in enumerate(leaves(value, kind)):
            yield (f"{type(kind).__name__} {number}",), make
        match kind:
            case inspect.StructType():
                yield from self._of_record(value, leaves)
            case inspect.UnionType():
                for member in kind.types:
                    sample = self._sample(member)
                    if type(sample) is not type(value) and sample is not None:
                        yield (type(sample).__name__,), partial(copy, sample)
                    yield from self._of_value(
                        value if type(sample) is type(value) else sample, member, leaves
                    )
            case inspect.VarTupleType() | inspect.TupleType():
                items = value or self._sample(kind)
                for at, item in enumerate(getattr(kind, "item_types", None) or [kind.item_type]):
                    for key, make in self._of_value(items[at], item, leaves):
                        yield (
                            (str(at), *key),
                            lambda at=at, make=make: (*items[:at], make(), *items[at + 1 :]),
                        )

    def fresh_values(self, value, kind):
        """For `oddities`. Each call gives another value."""
        chance = self.swarm.chance
        match kind:
            case inspect.IntType():
                return [partial(next, count(value))]
            case inspect.BytesType():
                return [partial(chance.randbytes, len(value) or min(8, kind.max_length or 8))]
            case inspect.FloatType():
                return [chance.random]
            case inspect.StrType():
                return [lambda: f"host{chance.getrandbits(20)}:1"]
        return []

    def long_lists(self, value, kind):
        """For `oddities`: as many items as fit, which differ in one field."""
        if not isinstance(kind, inspect.VarTupleType):
            return []
        item = (value or self._sample(kind))[0]
        room = min(kind.max_length or 1 << 14, MAX_BLOCK_BYTES // (16 + len(encode(item)))) - len(value)
        return [
            lambda make=make: (*value, *(make() for _ in range(room)))
            for _, make in self._of_value(item, kind.item_type, self.fresh_values)
        ]

    def _edges(self, value, kind):
        edges = [] if isinstance(kind, inspect.UnionType) else odd_values(value, kind, self.swarm.digests)
        match kind:
            case inspect.IntType():
                members = len(self.view.state.membership.members)
                edges += [value - 1, value + 2, members - 1, members, self.host.number, 1 << 31]
            case inspect.FloatType():
                edges = [1e300 if edge is None else edge for edge in edges] + [1e30, 2 * value]
            case inspect.BytesType():
                edges += [bytes(len(value)), b"\xff" * len(value), value[:-1], value + b"\1", value * 2]
            case inspect.VarTupleType():
                edges += [value[1:], value[::-1], value or self._sample(kind)]
            case inspect.StructType() if kind.cls is Signed:
                edges += [self.swarm.signed.get(other, value) for other in STATEMENTS]
            case inspect.StructType():
                edges += [self.swarm.oldest.get(kind.cls, value)]
        return [partial(copy, edge) for edge in edges]


class Stage(WatchedSwarm):
    """The organizer lies. Where 15% leave room for an ally, it can give the swarm a trial to hold."""

    def __init__(self, way, seed=0, *, trial=False):
        options = dict(WAYS[way])
        ally = [13] if trial and options["peers"] >= 14 else []
        self.patience = 60 + 30 * options.get("gradient", 0)
        """For one step."""
        self.liar, self.swap = None, lambda send: [(0, send)]
        super().__init__(seed=seed, hostile=ally, attack="sign-flip", **options)
        self.liar, self.chance, self.guests = self.hosts[0], random.Random(seed), set()
        self.checker.hostile |= {0}
        for host in self.hosts:
            host.profile.consents = False
        self.forge = Forge(self, self.liar)
        self.seen, self.oldest, self.signed, self.blobs = {}, {}, {}, {}
        """By type: the latest and the first record, the latest signed one, and the blob that it came with."""
        self._noticed = set()
        self.observers.append(self._listen)

    @property
    def digests(self):
        """Of things that peers hold."""
        state = self.checker.view.state
        slices = next((block.work.digests for block in self.checker.blocks[::-1] if block.work), [state.tip])
        return [
            self.run_id,
            state.tip,
            slices[0],
            next(filter(None, state.training.carries.slices), state.tip),
        ]

    @property
    def honest(self):
        return [host for host in self.hosts if host.number not in self.checker.hostile]

    def _listen(self, _, effect):
        if isinstance(effect, fx.Send):
            message = effect.message
            occasion = type(message), getattr(message, "body", b"")[:6], self.checker.view.height
            if occasion not in self._noticed:
                self._noticed.add(occasion)
                self.blobs[type(content(message))] = effect.blob
                self._collect(message)

    def _collect(self, value):
        if isinstance(value, tuple):
            for item in value[:2]:
                self._collect(item)
        elif (
            isinstance(value, Struct) and not isinstance(value, Application) and len(encode(value)) < 1 << 14
        ):
            if isinstance(value, Signed):
                self.signed[type(content(value))] = value
            # A sample that held statements itself would have no end.
            if not isinstance(value, Signed) or isinstance(content(value), said.Input | said.Checked):
                self.seen[type(value)] = value
                self.oldest.setdefault(type(value), value)
            for name in value.__struct_fields__:
                self._collect(_inner(value, name) or getattr(value, name))

    def _carry_out(self, host, effect):
        if host is self.liar and isinstance(effect, fx.Send):
            for delay, send in self.swap(effect):
                self.at(delay, partial(self._wires.send, host, send))
            return
        if isinstance(effect, fx.Connect):  # A member that the liar has made up has no host.
            real = {other.identity.key for other in self.hosts}
            members = [member for member in effect.members if member.key in real]
            effect = changed(effect, members=members, returned=effect.returned & real)
        if not (isinstance(effect, fx.Mishap) and host is self.liar):
            super()._carry_out(host, effect)

    def turn(self, host):
        """It lies in the place of the organizer, which has been honest so far."""
        self.checker.hostile = self.checker.hostile - {0} | {host.number}
        self.liar = self.forge.host = host

    def await_one(self, kind):
        """Whoever sends one first has the role for it, and turns liar. If nobody does, one is made up."""
        found, last = [], self.step + 2

        def observe(host, effect):
            if isinstance(effect, fx.Send) and host.peer.ctx.seated and not found:
                signed = getattr(effect.message, "signed", effect.message)
                own = signed if kind in STATEMENTS else effect.message
                if isinstance(content(own), kind) and getattr(own, "signer", host.number) == host.number:
                    found.append(own)
                    self.turn(host)
                    self.notes.append((self.now, host.number, fx.Note("turned", {})))

        if kind in self.seen:
            self.observers.append(observe)
            self.run_until(lambda: found or self.step > last, 3 * self.patience)
            self.observers.remove(observe)
        return found[0] if found else self.forge.specimen(kind)

    def _handle(self, host, event):
        start, effects = time.thread_time(), super()._handle(host, event)
        seconds = time.thread_time() - start
        assert host is self.liar or seconds < LONGEST_EVENT_SECONDS, f"frozen for {seconds} s"
        return effects

    def guest(self, *, watching):
        """It is served, and never asks for its seat."""

        def peer(options, memory):
            made = Peer(changed(options, watching=watching), memory)
            made._mempool.knock = lambda ready: None
            return made

        host = self.join(Profile(parts=Parts(peer)))
        self.checker.hostile |= {host.number}
        self.guests.add(host.identity.key)
        return host

    def tell(self, sender, host, message, blob=None):
        if host.peer and sender.number in host.names:
            # A forgery makes a peer deaf to its sender for a moment, and many close the link.
            host.peer._neighbourhood.ignored.clear()
            host.peer._neighbourhood._rejects.refill()
            self.feed(host, fx.Received(host.names[sender.number], message, blob))
            return True
        return False

    def blob_for(self, kind):
        usual = self.blobs.get(kind)
        size = usual.size if usual else self.checker.view.codec().size("input")
        return self.chance.choice([*[usual] * 5, None, Blob.of(b""), Blob.of(b"\xff" * size)])

    def advance(self, steps, hosts=(), seconds=0):
        return super().advance(steps, hosts, seconds or max(steps, 1) * self.patience)

    def go_on(self, steps):
        """No honest peer stalls, exits or is punished. The simulator raises what a real one would log."""
        for _ in range(steps):
            self.advance(1)
            trials, members = self.checker.view.state.trials, self.checker.view.state.membership.members
            punished = {*trials.marks, *trials.vetoed, *trials.unfit}.union(*trials.suspensions.values())
            entries = [entry for block in self.checker.blocks for entry in block.entries]
            restarted = {host.number for host in self.hosts if host.life > 1}
            punished |= {entry.owner for entry in entries if isinstance(entry, Lapse)} - restarted
            keys = {members[peer].key for peer in punished}
            assert [host.number for host in self.honest if host.identity.key in keys] == [], "punished"
            assert [host.stop for host in self.honest if host.stop] == []
        self.advance(0, self.honest)
