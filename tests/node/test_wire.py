"""The parts of a link that need no socket: Noise, the greeting, frames and records."""

import random
import struct
from contextlib import suppress
from math import inf
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st
from noise.connection import Keypair, NoiseConnection

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid
from swarmgrad.node.net.frames import BATCH, MAX_PIECE_BYTES, MAX_RECORD_BYTES, PREFIX, Inbox, Lane, Outbox
from swarmgrad.node.net.greeting import Credentials, Greeting
from swarmgrad.node.net.link import FRAMES_PER_S, Hub, Link
from swarmgrad.node.net.noise import HandshakeState
from swarmgrad.node.net.pacing import Pace
from swarmgrad.node.net.turnstile import Turnstile

ALICE, BOB, EVE = (Identity(bytes([number]) * 32) for number in range(3))
NOISE = bytes(range(251)) * 2400


@pytest.mark.parametrize("initiator", [True, False])
def test_noise_agrees_with_an_independent_implementation(initiator):
    oracle = NoiseConnection.from_name(b"Noise_XX_25519_AESGCM_SHA256")
    (oracle.set_as_responder if initiator else oracle.set_as_initiator)()
    oracle.set_keypair_from_private_bytes(Keypair.STATIC, EVE.seed)
    oracle.set_prologue(b"prologue")
    oracle.start_handshake()
    ours = HandshakeState(initiator, b"prologue", X25519PrivateKey.generate())
    writer, reader = (ours, oracle) if initiator else (oracle, ours)
    for payload in (b"first", b"", b"third"):
        assert reader.read_message(bytes(writer.write_message(payload))) == payload
        writer, reader = reader, writer
    assert ours.remote_static == X25519PrivateKey.from_private_bytes(EVE.seed).public_key().public_bytes_raw()
    sending, receiving = ours.split()
    for size in range(300):
        assert oracle.decrypt(sending.encrypt(b"", NOISE[:size])) == NOISE[:size]
        assert receiving.decrypt(b"", oracle.encrypt(NOISE[:size])) == NOISE[:size]


def greet(caller, listener):
    speaker, hearer = Greeting(caller, listener.key), Greeting(listener, None)
    for _ in range(3):
        data = speaker.output
        while data:
            part, data = data[: hearer.needs], data[hearer.needs :]
            hearer.read(part)
        speaker, hearer = hearer, speaker
    return hearer.remote.key, speaker.remote.key


def test_an_overheard_proof_of_identity_is_useless():
    alice, bob, eve = (Credentials(identity, b"run") for identity in (ALICE, BOB, EVE))
    assert greet(alice, bob) == (BOB.key, ALICE.key)
    eve.key, eve.signature = alice.key, alice.signature
    for pair in ((eve, bob), (bob, eve)):
        with pytest.raises(Invalid, match="could not prove"):
            greet(*pair)


class End:
    """A link whose socket is a byte array."""

    def __init__(self, identity, dialled_key=None):
        self.sent, self.messages = bytearray(), []
        hub = Hub(
            Credentials(identity, b"run"),
            uplink=Mock(gauge=Mock(bytes_per_s=inf)),
            scratch=memoryview(bytearray(4096)),
            greeted=lambda link: link.start(Pace(FRAMES_PER_S)),
            closed=Mock(),
            limits=lambda key: (2**20, 2**20),
            received=lambda key, header, blob: self.messages.append((header, blob)),
            turnstile=lambda link: Turnstile(1),
            holds=Mock(),
            seen_as=Mock(),
        )
        stream = Mock(is_closing=lambda: False, writelines=lambda parts: self.sent.extend(b"".join(parts)))
        stream.get_extra_info = {"peername": ("127.0.0.2", 1)}.get
        self.link = Link(hub, dialled_key)
        self.link.connection_made(stream)

    def hear(self, data, read_bytes):
        while data and not self.link.reason:
            target = self.link.get_buffer(-1)
            size = min(len(target), len(data), read_bytes)
            target[:size], data = data[:size], data[size:]
            self.link.buffer_updated(size)


MESSAGES = [(b"a", None), (b"b", Blob.of(NOISE[:40_000])), (b"c", Blob.of(b""))]


def converse(read_bytes, tamper=lambda turn, data: data):
    """Alice greets Bob and sends him `MESSAGES`."""
    speaker, hearer = alice, bob = End(ALICE, BOB.key), End(BOB)
    for turn in range(5):
        if alice.link.up:
            for header, blob in MESSAGES:
                alice.link.outbox.put(Lane.STEP, header, blob, None)
            alice.link.write_some(MAX_PIECE_BYTES, Lane.BACKGROUND)
        hearer.hear(memoryview(tamper(turn, bytes(speaker.sent))), read_bytes)
        speaker.sent.clear()
        speaker, hearer = hearer, speaker
    return bob.messages


@pytest.mark.parametrize("read_bytes", [1, 3, 7, 55, 1448, 10**6])
def test_reads_may_end_anywhere(read_bytes):
    assert converse(read_bytes) == MESSAGES


@settings(max_examples=300)
@given(st.integers(0, 4), st.integers(0, 300) | st.integers(0, 50_000), st.integers(1, 255))
def test_a_changed_byte_stops_the_stream_and_delivers_nothing_wrong(bad_turn, offset, flip):
    def tamper(turn, data):
        data = bytearray(data)
        if turn == bad_turn:
            data[offset % len(data)] ^= flip
        return data

    delivered = converse(1448, tamper)
    assert delivered == MESSAGES[: len(delivered)]
    assert len(delivered) < (len(MESSAGES) if bad_turn == 4 else 1)


def test_a_link_closes_soon_after_a_flipped_bit_has_lengthened_a_record():
    alice, bob = End(ALICE, BOB.key), End(BOB)

    def carry(speaker, hearer):
        hearer.hear(memoryview(bytes(speaker.sent)), 1448)
        speaker.sent.clear()

    for pair in [(alice, bob), (bob, alice)] * 2:
        carry(*pair)
    for end in alice, bob:
        end.link.set_wanted(True)
    alice.sent[1] ^= 4
    for _ in range(60):
        carry(alice, bob)
        carry(bob, alice)
        alice.link.tick()
        bob.link.tick()
    assert bob.link.reason


def test_a_record_that_trickles_in_for_minutes_is_not_taken_for_a_damaged_one():
    alice, bob = End(ALICE, BOB.key), End(BOB)
    for speaker, hearer in [(alice, bob), (bob, alice)] * 2:
        hearer.hear(memoryview(bytes(speaker.sent)), 1448)
        speaker.sent.clear()
    bob.link.set_wanted(True)
    bob.hear(memoryview(PREFIX.pack(MAX_PIECE_BYTES)), 1448)
    for second in range(600):
        bob.hear(memoryview(random.Random(second).randbytes(400)), 1448)
        bob.link.tick()
    assert not bob.link.reason


@given(st.binary(min_size=54, max_size=300), st.sampled_from([b"", b"SWGR\x00\x01"]))
def test_garbage_gets_no_answer(garbage, start):
    bob = End(BOB)
    bob.hear(start + garbage, 1448)
    assert bob.link.reason
    assert not bob.sent


def feed(inbox, channel, plaintext):
    def fill(target):
        target[:] = plaintext

    if channel == BATCH:
        inbox.read_batch(bytes(plaintext))
    else:
        inbox.read_piece(channel, len(plaintext), fill)


SIZES = st.sampled_from([0, 1, 16_384, 32_768, 32_769, 2**18, 600_000])
PUT = st.tuples(
    st.just("put"), st.sampled_from(Lane), SIZES, st.none() | SIZES, st.none() | st.integers(0, 3)
)
TAKE = st.tuples(st.just("take"), st.sampled_from([0, 4096, 2**16, MAX_PIECE_BYTES]), st.sampled_from(Lane))
EXPIRE = st.tuples(st.just("expire"), st.integers(0, 4))


@settings(max_examples=300)
@given(st.lists(PUT | TAKE | EXPIRE, max_size=40))
def test_each_lane_delivers_in_order_all_that_did_not_expire(actions):
    due = {lane: [] for lane in Lane}

    def on_message(header, blob):
        lane = next(lane for lane in Lane if due[lane] and due[lane][0][:2] == (header, blob))
        assert blob is None or Blob.of(blob.data) == blob
        due[lane].pop(0)

    def take(*arguments):
        for channel, plaintext in outbox.take(*arguments):
            assert len(plaintext) <= MAX_RECORD_BYTES
            feed(inbox, channel, plaintext)

    outbox, inbox = Outbox(), Inbox(lambda: (2**20, 2**20), on_message, Mock(), Mock())
    for action in actions:
        match action:
            case "put", lane, header_size, blob_size, expires:
                blob = None if blob_size is None else Blob.of(NOISE[lane : lane + blob_size])
                due[lane].append((NOISE[lane : lane + header_size], blob, expires))
                outbox.put(lane, *due[lane][-1])
            case "take", piece_bytes, last_lane:
                take(piece_bytes, last_lane)
            case "expire", below:
                outbox.expire(below)
                for messages in due.values():
                    messages[:] = [message for message in messages if message[2] not in range(below)]
    while outbox.first_lane() is not None:
        take(MAX_PIECE_BYTES, Lane.BACKGROUND)
    assert not any(due.values())
    assert not inbox.unfinished
    assert outbox.queued_bytes == [0, 0, 0]


CLAIMED = st.sampled_from([0, 1, 10, 101, 40_000, 40_001, 2**32 - 2, 2**32 - 1])
FRAME = st.builds(struct.Struct(">BBII").pack, st.integers(0, 6), st.integers(0, 3), CLAIMED, CLAIMED)
HOSTILE_BATCH = st.tuples(st.just(BATCH), st.lists(FRAME | st.binary(max_size=12), max_size=3).map(b"".join))
HOSTILE_PIECE = st.tuples(st.integers(0, 4), st.sampled_from([0, 1, 10, 20_000, 40_000]).map(bytes))


@settings(max_examples=1000)
@given(st.lists(HOSTILE_BATCH | HOSTILE_PIECE, max_size=12))
def test_hostile_frames_are_invalid_or_within_the_limits(records):
    def on_message(header, blob):
        assert len(header) <= 100
        assert blob is None or (blob.size <= 40_000 and Blob.of(blob.data) == blob)

    inbox = Inbox(lambda: (100, 40_000), on_message, Mock(), Mock())
    for record in records:
        with suppress(Invalid):
            feed(inbox, *record)
        assert all(sum(map(len, message.unfilled)) <= 40_100 for message in inbox.unfinished.values())
        assert inbox.open_bytes <= 80_300
        assert len(inbox.unfinished) <= len(Lane)
