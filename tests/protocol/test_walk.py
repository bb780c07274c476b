"""Whatever a liar signs or sends, no honest peer is punished, fails, grows without bound or stalls.

Each case tries a seeded sample. `SWARMGRAD_WALK=20` makes that twenty times as large.
"""

import gc
import os
import random
import textwrap
from collections import defaultdict, deque
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from inspect import getsource
from itertools import product
from pathlib import Path
from types import FunctionType, ModuleType

import pytest
from msgspec import inspect
from swarmgrad.protocol.rules.membership.resting import certifies
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.step.cell import Cell

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Profile
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types import statements as said
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.records import Signed, encode

from .oddities import fields
from .walker import ENTRIES, MESSAGES, STATEMENTS, WAYS, Stage, as_sent, content, type_of

WIDTH = int(os.environ.get("SWARMGRAD_WALK", "1"))
SEED = WIDTH - 1
GROUPS = 6
KINDS = MESSAGES + STATEMENTS
ORDERS = [kind for kind in STATEMENTS if "round" in kind.__struct_fields__ and kind is not said.Vote]
"""What only a leader may say."""
ADDED_BY = {
    "late lines": [said.Input, said.CoinPart, said.Toss, said.Dealing, said.WrongShare],
    "beats": [said.Proposal, said.Vote, said.EntryBatch, said.Presence, said.Deferral, wire.Submit],
    "data": [said.Input, said.Checked, said.Accusation, said.Amendment, wire.Want],
}
"""These swarms walk only the kinds that they give a new meaning, unless the walk is a wide one."""
MAIN_WAYS = [way for way in WAYS if way not in ADDED_BY]


@pytest.fixture(autouse=True)
def records(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    (tmp_path / "data").write_bytes(random.Random(0).randbytes(400 << 10))
    monkeypatch.setitem(WAYS["data"], "data", [tmp_path / "data"])
    yield
    (tmp_path / "data").unlink()


def name_of(kind):
    return getattr(kind, "__name__", None)


def sample(things, count, *seed):
    things = list(things)
    return random.Random(repr(seed)).sample(things, min(len(things), count * WIDTH))


@contextmanager
def blaming(lies):
    try:
        yield
    except Exception as error:
        error.add_note(f"the lies: {lies}")
        raise


def declared(kind):
    """Each field that can be reached from a type."""
    if isinstance(kind, inspect.StructType):
        for name, field in fields(kind.cls).items():
            yield from (f"{kind.cls.__name__}.{name}", *declared(field))
    for inner in (*getattr(kind, "types", ()), *getattr(kind, "item_types", ())):
        yield from declared(inner)
    if hasattr(kind, "item_type"):
        yield from declared(kind.item_type)


def test_the_walk_reaches_every_field_of_every_type():
    swarm, reached = Stage("all train"), set()
    swarm.advance(2)
    for kind in KINDS:
        for key, make in swarm.forge.oddities(swarm.forge.specimen(kind)).items():
            if not reached.issuperset(key) and as_sent(make()):
                reached.update(key)
    assert {field for kind in (*KINDS, Block) for field in declared(type_of(kind))} - reached == set()


def envelopes(swarm, message, host):
    """The same message by each way on which it can reach a host, and under an honest name."""
    other = swarm.chance.choice(swarm.honest).number
    letter = wire.Letter(swarm.forge.view.height, other, swarm.chance.getrandbits(30), encode(message), None)
    yield wire.Parcel(other, swarm.forge.sign(letter))
    if isinstance(message, Signed):
        yield Signed(other, bytes(8), message.body, message.signature)
        yield from (wire.Routed(other, message), wire.Parcel(host.number, message))
        yield from (wire.Batch((message, message)), wire.Submit(message))


def barrage(swarm, sender, true, count):
    """Each host gets them in another order: early, on time and twice. The result can send them late."""
    kind, forge, sent = type(content(true)), swarm.forge, []
    versions = [true]
    if "height" in kind.__struct_fields__:
        early = forge.put(content(true), "height", forge.view.height + 1)
        versions.append(forge.sign(early) if kind in STATEMENTS else early)
    for version in versions:
        makers = sample(forge.oddities(version).values(), count, kind.__name__, swarm.seed, len(sent))
        sent += filter(None, [as_sent(make()) for make in makers] + [as_sent(version)])

    def send():
        told = 0
        for host in swarm.honest:
            for message in swarm.chance.sample(sent, len(sent)):
                blob = swarm.blob_for(kind)
                again = [message] if swarm.chance.random() < 0.8 else list(envelopes(swarm, message, host))
                told += swarm.tell(sender, host, message, blob)
                swarm.tell(sender, host, swarm.chance.choice(again), blob)
        return told

    return send(), send


def cases(ways=WAYS, kinds=KINDS):
    pairs = [(way, kind) for way in ways for kind in kinds if WIDTH > 1 or kind in ADDED_BY.get(way, kinds)]
    return pytest.mark.parametrize(("way", "kind"), pairs, ids=name_of)


@cases()
def test_a_members_odd_messages_beside_the_truth(way, kind):
    swarm = Stage(way, SEED)
    swarm.advance(3)
    true = swarm.await_one(kind)
    send_longest_lists(swarm, true)
    told, again = barrage(swarm, swarm.liar, true, 500 // len(swarm.hosts))
    swarm.go_on(1)
    again()
    swarm.go_on(2)
    assert told


@pytest.mark.parametrize("group", range(GROUPS))
@pytest.mark.parametrize("role", ["guest", "watcher"])
@pytest.mark.parametrize("way", MAIN_WAYS)
def test_a_guests_odd_messages_and_those_of_its_ally(way, role, group):
    kinds, told = KINDS[group::GROUPS], 0
    while kinds:
        swarm = Stage(way, SEED + len(role))
        guest = swarm.guest(watching=role == "watcher")
        swarm.advance(3, swarm.hosts)
        while kinds and guest.links:
            with blaming(kind := kinds.pop()):
                told += barrage(swarm, guest, swarm.forge.specimen(kind), 200 // len(swarm.hosts))[0]
                swarm.wait(0.04)
        swarm.go_on(3)
    assert told


def send_longest_lists(swarm, true):
    for make in sample(swarm.forge.oddities(true, swarm.forge.long_lists).values(), 1, len(swarm.hosts)):
        for host in victims(swarm, swarm.liar)[:3] if (message := as_sent(make())) else ():
            swarm.tell(swarm.liar, host, message, swarm.blobs.get(type(content(true))))


def victims(swarm, sender):
    """The leader first, since it takes the most kinds."""
    linked = [host for host in swarm.honest if sender.number in host.names]
    return sorted(linked, key=lambda host: host.number != swarm.forge.view.leader(0))


def is_valid(view, lie):
    """A block that breaks a rule is merely a wasted round, and the barrage has those."""
    with suppress(Invalid):
        if isinstance(inner := content(lie), said.Proposal):
            ledger.extend(view, inner.block)
        return inner is not None
    return False


class Habits:
    """In place of each message of some kinds, the liar sends one with the same odd field.

    For a third of the kinds it tells half of the peers the truth, and for another third all of them later.
    """

    def __init__(self, swarm, kinds):
        self.swarm, self.kinds, self.chosen, self._truths = swarm, kinds, {}, {}
        self._manners = {kind: swarm.chance.choice(["steady", "two-faced", "sorry"]) for kind in KINDS}
        swarm.liar.peer.ctx.sign, swarm.swap = partial(self._sign, swarm.liar.peer.ctx.sign), self._swap

    def _sign(self, sign, statement):
        lie = self._bend(true := sign(statement))
        self._truths[lie] = true
        return lie

    def _swap(self, send):
        if isinstance(send.message, Signed):
            true, lie = replace(send, message=self._truths.get(send.message, send.message)), send
        else:
            true, lie = send, replace(send, message=self._bend(send.message))
        match true.message != lie.message and self._manners[type(content(true.message))]:
            case "two-faced":
                return [(0, replace(true, to=send.to[::2])), (0, replace(lie, to=send.to[1::2]))]
            case "sorry":
                return [(0, lie), (self.swarm.chance.choice([0, 0.03, 0.3]), true)]
        return [(0, lie)]

    def _bend(self, true):
        swarm, kind = self.swarm, type(content(true))
        if kind not in self.kinds:
            return true
        odd = swarm.forge.oddities(true)
        keys = [self.chosen[kind]] if kind in self.chosen else swarm.chance.sample(list(odd), len(odd))
        for key in keys:
            own = key in odd and (key[0] == "Signed.body" or kind in MESSAGES)
            if own and (lie := as_sent(odd[key]())) and lie != true and is_valid(swarm.forge.view, lie):
                self.chosen[kind] = key
                return lie
        return true


def bouts():
    """Fewer in the larger swarms."""
    counts = {way: 2 if way in ADDED_BY else 1200 // WAYS[way]["peers"] ** 2 for way in WAYS}
    return [(way, seed) for way in WAYS for seed in range(WIDTH * counts[way])]


@pytest.mark.parametrize(("way", "seed"), bouts())
def test_odd_messages_in_place_of_the_truth(way, seed):
    swarm = Stage(way, seed, trial=seed % 2)
    swarm.advance(1)
    habits = Habits(swarm, swarm.chance.sample(KINDS, len(KINDS) // 2))
    with blaming(habits.chosen.values()):
        swarm.join(Profile())
        swarm.go_on(3)
        swarm.restart([swarm.hosts[1]], wipe=seed % 3 == 0)
        swarm.go_on(7)
    assert habits.chosen


@pytest.mark.parametrize(("way", "seed"), bouts())
def test_a_leaders_odd_word_in_place_of_the_truth(way, seed):
    swarm = Stage(way, seed, trial=seed % 2)
    swarm.advance(2)
    assert swarm.run_until(
        lambda: swarm.checker.view.leader(0) not in swarm.checker.hostile, 5 * swarm.patience
    )
    swarm.turn(swarm.hosts[swarm.checker.view.leader(0)])
    habits = Habits(swarm, {said.Proposal, swarm.chance.choice([*ORDERS, said.Certified])})
    with blaming(habits.chosen.values()):
        swarm.go_on(5)
        assert swarm.run_until(lambda: habits.chosen, 5 * swarm.patience)
        swarm.go_on(1)


@cases(kinds=STATEMENTS)
def test_true_looking_words_at_the_wrong_time(way, kind):
    """First the liar says at each height's start what was last said. Then it tells most peers late."""
    swarm, begun = Stage(way, SEED), set()
    swarm.advance(3)
    swarm.await_one(kind)

    def hurry(host, _):
        if host is swarm.liar and (height := host.peer.ctx.view.height) not in begun:
            begun.add(height)
            send = fx.Send(
                sorted(host.peer.ctx.links), swarm.forge.specimen(kind), swarm.blobs.get(kind), "step"
            )
            swarm.at(0.01, partial(swarm._carry_out, host, send))

    def choose(send):
        if not isinstance(content(getattr(send.message, "signed", send.message)), kind):
            return [(0, send)]
        return [(swarm.chance.choice([0, 0.05, 0.5, 5]), replace(send, to=[peer])) for peer in send.to]

    swarm.observers.append(hurry)
    swarm.go_on(2 + WIDTH)
    swarm.observers.remove(hurry)
    swarm.swap = choose
    swarm.go_on(2 + WIDTH if kind in swarm.seen else 1)


def weigh_complaints(swarm, signers, host, effect):
    """Honest words that add up against an honest owner are harm, though this liar never adds them up."""
    signed = getattr(effect.message, "signed", effect.message) if isinstance(effect, fx.Send) else None
    if isinstance(told := content(signed), said.Complaint) and signed.signer == host.number:
        for owner in dict(told.owners).keys() - swarm.checker.hostile:
            (against := signers[told.height, owner]).add(host.number)
            assert not certifies(host.peer.ctx.view.grid, owner, against), f"{owner} could be lapsed"


@cases(WAYS if WIDTH > 1 else ["all train"], ORDERS)
def test_a_leaders_word_before_any_work_exists(way, kind):
    swarm = Stage(way, SEED)
    for host in swarm.hosts:
        host.profile.gradient_seconds = max(host.profile.gradient_seconds, 0.3)
    swarm.advance(2)
    height = swarm.checker.view.height + 1

    def leader():
        views = ((host, host.peer.ctx.view) for host in swarm.hosts)
        return next((h for h, view in views if view.height >= height and view.leader(0) == h.number), None)

    assert swarm.run_until(leader, swarm.patience)
    swarm.turn(liar := leader())
    swarm.observers.append(partial(weigh_complaints, swarm, defaultdict(set)))
    swarm._carry_out(liar, fx.Send(sorted(liar.peer.ctx.links), swarm.forge.specimen(kind)))
    swarm.go_on(2)


def valid_entries(swarm, kind):
    true = swarm.forge.specimen(kind)
    for key, make in {(): lambda: true, **swarm.forge.oddities(true)}.items():
        with suppress(Invalid):
            if submitted := as_sent(wire.Submit(make())):
                ledger.check_entry(swarm.forge.view, submitted.entry)
                yield submitted.entry, key


@cases(kinds=ENTRIES)
def test_odd_entries_that_the_ledger_takes(way, kind):
    def begin():
        swarm = Stage(way)
        swarm.advance(2, swarm.hosts)
        return swarm

    entries = dict(valid_entries(begin(), kind))
    for entry, key in sample(entries.items(), 40 // WAYS[way]["peers"], way):
        swarm = begin()
        swarm.liar.peer._mempool._own = partial(list, [entry])
        batch = swarm.forge.sign(said.EntryBatch(swarm.forge.view.height, (entry,), ()))
        swarm.liar.peer._router.to(swarm.forge.view.leader(0), batch)
        swarm.feed(swarm.liar, fx.Tick())
        with blaming((key, content(entry))):
            swarm.go_on(8)


def containers(host):
    """All that a host's peer and its waiting jobs hold."""
    known, stack = set(), [host.peer, host.queues]
    while stack:
        if id(thing := stack.pop()) in known or isinstance(thing, (type, ModuleType, Checker, Stage)):
            continue
        known.add(id(thing))
        if isinstance(thing, (dict, list, set, deque)):
            yield thing
        inside = thing.__closure__ or () if isinstance(thing, FunctionType) else gc.get_referents(thing)
        stack += (part for part in inside if gc.is_tracked(part) or isinstance(part, dict))


def weight(host):
    return sum(map(len, containers(host)))


FLOODS = 24, 300, 2200, 4400
"""Until one leaves next to nothing behind. The largest table that others can fill has 2,048 places."""


def signed_anew(swarm, message):
    return (
        swarm.forge.put(message, "nonce", swarm.chance.randbytes(8))
        if isinstance(message, Signed)
        else message
    )


@cases([*WAYS, "guest"])
def test_a_flood_of_one_field_costs_bounded_memory_and_upload(way, kind):
    swarm, faults = Stage(way if way in WAYS else "all train", SEED), []
    guest = None if way in WAYS else swarm.guest(watching=False)
    swarm.advance(3, swarm.hosts)
    true = swarm.await_one(kind)
    hosts = victims(swarm, sender := guest or swarm.liar)
    odd = sample(swarm.forge.oddities(true, swarm.forge.fresh_values).items(), 4, way)
    for key, make in sample(swarm.forge.oddities(true).items(), 2, way):
        odd.append((key, partial(signed_anew, swarm, make())))
    size = swarm.checker.view.codec().size("input")
    for key, make in odd:
        for host in hosts[:3]:
            for count in FLOODS:
                held, sent, received = weight(host), host.sent_bytes + queued(host), 0
                for message in filter(None, (as_sent(make()) for _ in range(count))):
                    blob = swarm.blobs.get(kind) or Blob.of(swarm.chance.randbytes(size))
                    received += swarm.tell(sender, host, message, blob) * len(encode(message))
                grown, answered = weight(host) - held, host.sent_bytes + queued(host) - sent
                if grown < count / 2 and answered <= received:
                    break
            else:
                faults.append((key, f"{grown} more items, {answered} bytes for {received}"))
                break
    assert not faults, faults
    swarm.go_on(1)


def queued(host):
    return sum(upload.bytes_left for upload in host.uploads)


def visit(swarm, guest, host, names):
    """A real peer gives each link of a guest a new number."""
    passes = [[], *([wire.Apply(guest.peer._guest_admission._application, w)] for w in (False, True))]
    for kind in KINDS:
        true = swarm.forge.specimen(kind)
        odd = [as_sent(make()) for make in sample(swarm.forge.oddities(true).values(), 9)]
        for message, shown in product(filter(None, [true, *odd]), passes):
            swarm.feed(host, fx.LinkUp(name := next(names), guest.identity.key, True))
            for each in *shown, message:
                swarm.feed(host, fx.Received(name, each, swarm.blob_for(kind)))
            swarm.feed(host, fx.LinkDown(name))


def test_guests_that_have_gone_leave_nothing_behind():
    swarm = Stage("all train")
    guest, names, host = swarm.guest(watching=False), range(-7_000_000, -6_000_000), swarm.hosts[1]
    swarm.advance(3, swarm.hosts)
    visit(swarm, guest, host, iter(names))
    for other in swarm.hosts:
        other.profile.gradient_seconds = 4
    swarm.go_on(8)
    visit(swarm, guest, host, iter(range(names.stop, 0)))
    swarm.go_on(1)
    for held in containers(host):
        items = [part for item in held for part in (item if isinstance(item, tuple) else [item])]
        assert not any(type(item) is int and item in names for item in items), gc.get_referrers(held)


def unguard(monkeypatch, function, guard, replacement):
    """Replace some of a function's source."""
    source, made = textwrap.dedent(getsource(function)), {}
    assert source.count(guard) == 1
    exec(source.replace(guard, replacement), function.__globals__, made)
    monkeypatch.setattr(function, "__code__", made[function.__name__].__code__)


def test_the_walk_notices_a_missing_check_of_a_field(monkeypatch):
    unguard(monkeypatch, Cell.on_message, "WantTile() if message.column in self._tiled", "WantTile()")
    with pytest.raises(KeyError):
        test_a_members_odd_messages_beside_the_truth("all train", wire.WantTile)


def test_the_walk_notices_an_honest_peers_ban(monkeypatch):
    monkeypatch.setattr(View, "check_signed", lambda *_: None)
    with pytest.raises(BrokenPromise, match="was banned"):
        for kind in said.Input, said.Tile, said.Proposal, said.Plan, said.Vote, said.Accusation:
            with suppress(LookupError):  # Nothing refuses unknown signers either.
                test_a_members_odd_messages_beside_the_truth("rounds", kind)


@pytest.mark.parametrize(("kind", "harm"), [(said.Attestation, r"\d{4} more"), (wire.Poll, "'0 more")])
def test_the_walk_notices_a_missing_quota(monkeypatch, kind, harm):
    monkeypatch.setattr(Quota, "spend", lambda *_: True)
    with pytest.raises(AssertionError, match=harm):
        test_a_flood_of_one_field_costs_bounded_memory_and_upload("all train", kind)


def test_the_walk_notices_a_halt(monkeypatch):
    monkeypatch.setattr(Agreement, "time_out", lambda *_: None)
    Stage("rounds").go_on(8)
    with pytest.raises(BrokenPromise, match="stuck"):
        for seed in range(10):
            test_a_leaders_odd_word_in_place_of_the_truth("rounds", seed)
