"""Whatever a stranger or a disk supplies, the only exception is `Invalid`, and a peer lets none escape."""

from contextlib import suppress
from functools import cache

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute.history import SNAPSHOT, WAL_RECORD, commits, remember
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import decode_commit
from swarmgrad.protocol.types.records import Signed, encode
from swarmgrad.protocol.wire import decode_message, read_sent

EXAMPLES = settings.default.max_examples
FUZZER = 6
NUMBERS = [-1, 0, 1, 2, 3, 4, FUZZER, 7, 8, 1000, 1 << 31, 1 << 48, (1 << 64) - 1]


def mutate(value, chance, sign=None):
    """Change one place in a decoded message, also in nested encodings, and sign those parts again."""
    if isinstance(value, list) and value and chance.random() < 0.93:
        signed = value[0] == "signed" and len(value) == 5 and isinstance(value[3], bytes)
        place = 3 if signed and chance.random() < 0.9 else chance.randrange(len(value))
        value = [*value[:place], mutate(value[place], chance, sign), *value[place + 1 :]]
        return sign(value) if sign and signed and place == 3 and isinstance(value[3], bytes) else value
    if isinstance(value, bytes) and len(value) not in (8, 16, 32, 48, 64) and chance.random() < 0.9:
        with suppress(ValueError, TypeError):
            return encode(mutate(msgspec.msgpack.decode(value), chance, sign))
    match value:
        case bool():
            return not value
        case int():
            return chance.choice([*NUMBERS, min(value + 1, 1 << 63), value - 1])
        case float():
            return chance.choice([0.0, 1e-300, 1e300, float("nan"), -1.0])
        case bytes():
            return chance.choice([b"", bytes(len(value)), b"\xff" * len(value), value[:-1], value * 2])
        case list():
            return chance.choice([None, [], value[:-1], value * 2, value[::-1]])
    return chance.choice([None, "", "ask", "hello", "follow", 0, []])


def simulation(seed, mesh_peers=100):
    """It has a liar, a newcomer and a restart, so that every kind of message is sent."""
    profiles = [Profile() for _ in range(14)]
    profiles[5].parts = parts_for("sign-flip", first_step=1, settings={}, allies=[5])
    simulated = Simulation(profiles, seed, steps=100, rules=Rules(checkpoint_steps=2, mesh_peers=mesh_peers))
    simulated.join(Profile())
    simulated.at(0.3, lambda: (simulated.crash(simulated.hosts[1]), simulated.start(simulated.hosts[1])))
    return simulated


@cache
def recording():
    simulated, kinds = simulation(0, mesh_peers=4), {}

    def observe(_, effect):
        if isinstance(effect, fx.Send):
            message = effect.message
            kinds[type(read_sent(message) if isinstance(message, Signed) else message)] = encode(message)

    simulated.observers.append(observe)
    assert simulated.run_until(lambda: simulated.hosts[0].store.get(SNAPSHOT), 60)
    return simulated, list(kinds.values())


@given(st.binary(max_size=200))
def test_parsers_survive_noise(data):
    for parse in (
        decode_message,
        decode_block,
        decode_commit,
        lambda body: read_sent(Signed(0, b"", body, b"")),
    ):
        with suppress(Invalid):
            parse(data)


@settings(max_examples=10 * EXAMPLES)
@given(st.randoms(use_true_random=True))
def test_parsers_survive_changed_messages(chance):
    data = encode(mutate(msgspec.msgpack.decode(chance.choice(recording()[1])), chance))
    with suppress(Invalid):
        if isinstance(message := decode_message(data), Signed):
            read_sent(message)


@settings(max_examples=10 * EXAMPLES)
@given(st.randoms(use_true_random=True))
def test_the_ledger_survives_changed_blocks(chance):
    simulated = recording()[0]
    view = ledger.genesis(simulated.run, simulated.run_id, FakeVerifier())
    *before, last = list(commits(simulated.hosts[0].store))[: chance.randint(1, 6)]
    for commit in before:
        view = ledger.accept(view, commit)
    with suppress(Invalid):
        changed = decode_block(encode(mutate(msgspec.msgpack.decode(last.block), chance)))
        rebuilt = ledger.build(
            view, changed.round, changed.parent_certificate, changed.seconds, changed.entries
        )
        after = ledger.apply(view, rebuilt)
        assert after.leader(0) in after.voters


@given(st.randoms(use_true_random=True), st.sampled_from([WAL_RECORD, SNAPSHOT]), st.binary(max_size=9))
def test_a_peer_starts_from_any_unreadable_record(chance, name, noise):
    simulated = recording()[0]
    store = simulated.hosts[0].store.copy()
    store.put(name, store.get(name)[: chance.randrange(1, 9)] + b"\xc1" + noise)
    memory = remember(store, simulated.run, simulated.run_id, FakeVerifier())
    assert memory.view.state.height == store.height() == simulated.hosts[0].store.height()
    assert memory.blank == (name == WAL_RECORD)


@given(st.randoms(use_true_random=True))
def test_a_damaged_ledger_keeps_every_sound_block_and_the_loss_is_remembered(chance):
    simulated = recording()[0]
    store = simulated.hosts[0].store.copy()
    store.rot(chance)
    sound, end = store.sound_heights(), store.height()
    for _ in range(2):
        memory = remember(store, simulated.run, simulated.run_id, FakeVerifier())
        assert store.sound_heights() == sound and memory.view.state.height == store.height() < end
        if end in sound:
            assert (memory.gaps.end, list(memory.gaps.blocks)) == (end, [memory.view.height])
        else:
            assert memory.blank


@given(st.binary(min_size=1, max_size=9))
def test_a_whole_ledger_that_the_rules_reject_is_kept(noise):
    simulated = recording()[0]
    store = simulated.hosts[0].store.copy()
    store.append(height := store.height(), store.records(height, 1)[0] + noise)
    with pytest.raises(UserError, match="install the run's version"):
        remember(store, simulated.run, simulated.run_id, FakeVerifier())
    assert store.height() == height


@given(st.randoms(use_true_random=True), st.binary(max_size=9))
def test_an_unreadable_block_at_any_height_erases_nothing(chance, noise):
    """One from before the last snapshot and checkpoint may go unread."""
    simulated = recording()[0]
    store = simulated.hosts[0].store.copy()
    height = chance.randint(1, store.height())
    store.append(height, store.records(height, 1)[0][:-1] + b"\xc1" + noise + b"!")
    before = store.records(1, store.height())
    with suppress(UserError):
        assert remember(store, simulated.run, simulated.run_id, FakeVerifier()).view.state.height == len(
            before
        )
    assert store.records(1, len(before)) == before


@settings(max_examples=EXAMPLES // 16, suppress_health_check=list(HealthCheck))
@given(st.integers(0, 1 << 32), st.randoms(use_true_random=True), st.sampled_from([100, 4]))
def test_a_swarm_trains_while_a_member_signs_and_sends_changed_messages(seed, chance, mesh_peers):
    simulated = simulation(seed, mesh_peers)
    fuzzer, checker, fed = simulated.hosts[FUZZER], Checker(simulated, frozenset([5, FUZZER])), []

    def sign(fields):
        signed = Signed(FUZZER, chance.randbytes(8), fields[3], b"")
        signature = fuzzer.identity.sign(checker.view.domain.statement(signed))
        return msgspec.msgpack.decode(encode(replace(signed, signature=signature)))

    def feed(host, message, blob):
        if host.peer and FUZZER in host.peer.ctx.links:
            fed.append(message)
            simulated.feed(host, fx.Received(FUZZER, message, blob))

    def observe(sender, effect):
        """The fuzzer sees what anybody sends, and its versions arrive first."""
        if isinstance(effect, fx.Send) and len(fed) < 6000:
            for _ in range(6 if sender is fuzzer else 1):
                with suppress(Invalid):
                    changed = mutate(msgspec.msgpack.decode(encode(effect.message)), chance, sign)
                    message, peer = decode_message(encode(changed)), chance.choice(effect.to)
                    simulated.at(
                        0, lambda m=message, p=peer: feed(simulated.hosts[max(p, 0)], m, effect.blob)
                    )

    simulated.observers.append(observe)
    assert simulated.run_until(lambda: checker.view.state.training.step >= 5, 120)
    assert len(fed) > 200
