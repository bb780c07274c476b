"""Real transports on loopback. Tests wait for conditions, and assert order and counts, not speed."""

import asyncio
import functools
import itertools
import os
import random
import socket
import time

import pytest
import uvloop

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.lab.links import EmulatedLink
from swarmgrad.node import crowd, greeting, link, transport
from swarmgrad.node.transport import Lane, Transport

RUN = b"r" * 32
MB = 2**20
PEERS = []


class Peer:
    """A handler that records what it hears and checks the order of it."""

    def __init__(self, name, run=RUN, **options):
        identity = Identity(name.to_bytes(32))
        self.key = identity.key
        self.transport = Transport(identity, run, self, **options)
        self.up, self.members = set(), set()
        self.changes, self.failures, self.inbox = [], [], []
        self.sizes = (4 * MB, 64 * MB)
        self.address = ""
        PEERS.append(self)

    async def listen(self, port=0):
        self.port = await self.transport.listen("127.0.0.1", port)
        self.address = f"127.0.0.1:{self.port}"
        return self

    def want(self, *others):
        self.transport.want({other.key: other.address for other in others})

    def send(self, other, *message, **options):
        return self.transport.send(other.key, *message, **options)

    @property
    def headers(self):
        return [header for _, header, _ in self.inbox]

    def link_up(self, key):
        assert key not in self.up
        self.up.add(key)
        self.changes.append("up")

    def link_down(self, key):
        self.up.remove(key)
        self.changes.append("down")

    def dial_failed(self, key, reason):
        self.failures.append(reason)

    def received(self, key, header, blob):
        assert key in self.up
        self.inbox.append((key, header, blob))

    def limits(self, key):
        return self.sizes

    def is_member(self, key):
        return key in self.members


def on_uvloop(test):
    async def run(**arguments):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        try:
            await test(**arguments)
        finally:
            await asyncio.gather(*(peer.transport.close() for peer in PEERS))
            PEERS.clear()
        assert not errors

    return functools.wraps(test)(lambda **arguments: uvloop.run(run(**arguments)))


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.002)


async def linked(caller, listener):
    if not listener.address:
        await listener.listen()
    caller.want(listener)
    await until(lambda: listener.key in caller.up and caller.key in listener.up)
    return caller, listener


@pytest.fixture
def fast_ticks(monkeypatch):
    monkeypatch.setattr(transport, "TICK_S", 0.03)


@pytest.mark.parametrize("shaped", [False, True])
@on_uvloop
async def test_messages_of_every_size_arrive_intact_and_in_order(shaped):
    a, b = await linked(
        *(Peer(name, shaper=EmulatedLink(900, 700, 0.005) if shaped else None) for name in (1, 2))
    )
    noise = os.urandom(3 * MB + 1)
    blobs = [None, *(Blob.of(noise[:size]) for size in (0, 1, 32768, 32769, 2**18, len(noise)))]
    messages = list(itertools.product([b"", b"h", noise[:400_000]], blobs))
    for header, blob in messages:
        assert a.send(b, header, blob, Lane.STEP)
        assert b.send(a, header, blob)
    await until(lambda: len(a.inbox) == len(b.inbox) == len(messages))
    for inbox in (a.inbox, b.inbox):
        assert [(header, blob) for _, header, blob in inbox] == messages
        assert all(Blob.of(blob.data) == blob for _, _, blob in inbox if blob)
    payload = sum(len(header) + (blob.size if blob else 0) for header, blob in messages)
    assert payload < a.transport.sent_bytes < 1.01 * payload


@on_uvloop
async def test_small_messages_share_one_record():
    a, b = await linked(Peer(1), Peer(2))
    before = a.transport.sent_bytes
    for lane in reversed(Lane):
        a.send(b, b"%d" % lane, lane=lane)
    await asyncio.sleep(0)
    assert a.transport.sent_bytes - before == 4 + 3 * 11 + 16
    await until(lambda: b.headers == [b"0", b"1", b"2"])


@on_uvloop
async def test_urgent_messages_overtake_and_old_ones_expire_mid_blob():
    a, b = await linked(Peer(1), Peer(2))
    large = Blob.of(bytes(48 * MB))
    a.send(b, b"background", large, Lane.BACKGROUND)
    await asyncio.sleep(0)
    a.send(b, b"old", large, Lane.STEP, expires=1)
    a.send(b, b"old and queued", None, Lane.STEP, expires=1)
    a.send(b, b"current", large, Lane.STEP, expires=2)
    await asyncio.sleep(0)
    await asyncio.sleep(0)
    a.send(b, b"control")
    a.transport.expire(2)
    await until(lambda: b"background" in b.headers)
    assert b.headers == [b"control", b"current", b"background"]
    assert b.changes == ["up"]


@on_uvloop
async def test_queues_are_bounded_lane_by_lane():
    a, b = await linked(Peer(1), Peer(2))
    largest = Blob.of(bytes(64 * MB))
    assert sum(a.send(b, b"", largest, Lane.STEP, expires=0) for _ in range(20)) == 5
    assert sum(a.send(b, b"", expires=0) for _ in range(20_000)) == transport.MAX_QUEUED_MESSAGES
    a.transport.expire(1)
    assert a.send(b, b"", largest, Lane.STEP)
    assert not a.send(Peer(3), b"no link")


@pytest.mark.parametrize("seed", range(4))
@on_uvloop
async def test_crossing_dials_settle_on_one_link_without_a_break(seed, monkeypatch):
    monkeypatch.setattr(transport, "_DEFERENCE_S", 0)
    rng = random.Random(seed)
    peers = [
        await Peer(name, shaper=EmulatedLink(None, None, rng.random() / 50)).listen() for name in range(12)
    ]
    for peer in peers:
        peer.link_up = lambda key, peer=peer: (Peer.link_up(peer, key), peer.transport.send(key, b"first"))
    for peer in peers:
        peer.want(*peers)
        await asyncio.sleep(rng.random() * seed / 200)
    await until(lambda: all(len(peer.inbox) == 11 for peer in peers))
    await asyncio.sleep(0.2)
    assert all(peer.changes == ["up"] * 11 and peer.transport.links == 11 for peer in peers)


@on_uvloop
async def test_an_abandoned_dial_that_arrives_late_does_not_replace_the_link():
    a, b = await Peer(1).listen(), await Peer(2).listen()
    held, verdict = asyncio.Event(), asyncio.Future()

    async def delay_the_last_message(from_b, to_b):
        from_a, to_a = await asyncio.open_connection("127.0.0.1", a.port)
        to_a.write(await from_b.readexactly(54))
        to_b.write(await from_a.readexactly(202))
        last = await from_b.readexactly(164)
        held.set()
        await until(lambda: a.up)
        to_a.write(last)
        verdict.set_result(await from_a.read(1))
        to_a.close()
        to_b.close()

    async with await asyncio.start_server(delay_the_last_message, "127.0.0.1", 0) as relay:
        b.transport.want({a.key: f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"})
        await held.wait()
        a.want(b)
        await verdict
    assert a.changes == b.changes == ["up"]


@on_uvloop
async def test_a_restarted_peer_replaces_its_stale_link():
    line = EmulatedLink(None, None, 0)
    _, b = await linked(Peer(1, shaper=line), Peer(2))
    line.blocked.add(b.key)
    reborn, _ = await linked(Peer(1), b)
    b.send(reborn, b"hello")
    await until(lambda: reborn.inbox)
    assert b.changes == ["up", "down", "up"]


@on_uvloop
async def test_dialling_goes_on_until_the_peer_is_back():
    a, b = await linked(Peer(1), Peer(2))
    b.send(a, b"last words", Blob.of(bytes(MB)))
    await b.transport.close()
    await until(lambda: len(a.failures) >= 2)
    assert a.headers == [b"last words"]
    assert "connection refused" in a.failures[-1]
    await Peer(2).listen(b.port)
    await until(lambda: a.changes == ["up", "down", "up"])


@on_uvloop
async def test_a_partition_is_noticed_by_both_sides_and_heals(fast_ticks):
    line = EmulatedLink(None, None, 0)
    a, b = await linked(await Peer(1, shaper=line).listen(), Peer(2))
    b.want(a)
    line.blocked.add(b.key)
    a.send(b, b"lost")
    b.send(a, b"lost")
    await until(lambda: a.failures and b.failures)
    assert a.changes == b.changes == ["up", "down"]
    line.blocked.clear()
    await until(lambda: a.up and b.up)
    assert a.inbox == b.inbox == []


@on_uvloop
async def test_idleness_stalls_and_a_full_upload_are_not_death(fast_ticks):
    a, b = await linked(Peer(1, upload_bytes_per_s=2000), Peer(2))
    idle, _ = await linked(Peer(3), b)
    a.send(b, b"", Blob.of(bytes(MB)), Lane.STEP, expires=0)
    time.sleep(20 * transport.TICK_S)
    await asyncio.sleep(40 * transport.TICK_S)
    assert a.changes == idle.changes == ["up"]


@on_uvloop
async def test_a_link_lasts_while_either_side_wants_it(fast_ticks):
    a, b = await linked(Peer(1), Peer(2))
    b.want(a)
    a.want()
    await asyncio.sleep(15 * transport.TICK_S)
    assert a.changes == ["up"]
    b.want()
    await until(lambda: a.changes == b.changes == ["up", "down"])


@on_uvloop
async def test_a_dropped_peer_is_refused_for_a_while(monkeypatch):
    a, b = await linked(Peer(1), Peer(2))
    b.received = lambda key, *message: (b.inbox.append(message), b.transport.drop(key))
    monkeypatch.setattr(transport, "REFUSAL_S", 1.5)
    a.send(b, b"rude")
    a.send(b, b"unheard")
    await until(lambda: b.changes == ["up", "down", "up"])
    assert b.inbox == [(b"rude", None)]
    assert any("refuses us" in reason for reason in a.failures)


@pytest.mark.parametrize(("header", "size"), [(11, 0), (0, 101), (0, MB)])
@on_uvloop
async def test_a_message_over_the_limit_closes_the_link(header, size):
    a, b = await linked(Peer(1), Peer(2))
    b.sizes = (10, 100)
    a.send(b, bytes(10), Blob.of(bytes(100)))
    a.send(b, bytes(header), Blob.of(bytes(size)))
    await until(lambda: "down" in a.changes and "down" in b.changes)
    assert b.headers == [bytes(10)]


@on_uvloop
async def test_failed_dials_say_why(monkeypatch):
    listener = await Peer(1).listen()
    stranger, misled = Peer(2, run=b"another run"), Peer(3)
    monkeypatch.setattr(greeting, "VERSION", 2)
    newer = Peer(4)
    stranger.want(listener)
    await until(lambda: stranger.failures)
    assert "another run" in stranger.failures[0]
    assert listener.transport.sent_bytes == 0
    newer.want(listener)
    misled.transport.want({newer.key: listener.address})
    await until(lambda: newer.failures and misled.failures)
    assert "wrong version: the peer speaks 1 and we speak 2" in newer.failures[0]
    assert "a different peer" in misled.failures[0]
    assert listener.changes == []


@pytest.mark.parametrize("address", ["nonsense", ":1", "127.0.0.1:0", "127.0.0.1:99999", "a\n\0:1", "a..b:x"])
@on_uvloop
async def test_a_malformed_address_is_a_failed_dial(address):
    a = Peer(1)
    a.transport.want({b"\xff" * 32: address})
    await until(lambda: a.failures)
    assert "host:port" in a.failures[0]
    assert a.failures[0].isprintable()


@on_uvloop
async def test_an_unusable_port_is_a_user_error():
    first = await Peer(1).listen()
    with pytest.raises(UserError, match=f"port {first.port} is in use"):
        await Peer(2).listen(first.port)
    with pytest.raises(UserError, match="no port 70000"):
        await Peer(2).listen(70000)


@on_uvloop
async def test_visitors_and_silent_callers_cannot_crowd_members_out(monkeypatch):
    monkeypatch.setattr(crowd, "MAX_VISITORS", 2)
    monkeypatch.setattr(transport, "MAX_HANDSHAKES", 4)
    host, early, late = Peer(1), Peer(2), Peer(3)
    host.members = {early.key, late.key}
    await linked(early, host)
    silent = [socket.create_connection(("127.0.0.1", host.port)) for _ in range(12)]
    visitors = [Peer(name) for name in range(4, 8)]
    for visitor in visitors:
        await linked(visitor, host)
        visitor.want()
    await linked(late, host)
    assert host.up == {peer.key for peer in (early, late, *visitors[2:])}
    assert early.changes == ["up"]
    assert [caller.recv(1) for caller in silent[:8]] == [b""] * 8
    for caller in silent:
        caller.close()


@pytest.mark.parametrize("shaped", [False, True])
@on_uvloop
async def test_a_flood_is_slowed_and_loses_nothing(shaped):
    flooder, host = await linked(Peer(1), Peer(2, shaper=EmulatedLink(None, None, 0) if shaped else None))
    honest, _ = await linked(Peer(3), host)
    flood = [b"%d" % number for number in range(12_000)]
    started = time.monotonic()
    assert all(flooder.send(host, header) for header in flood)
    await until(lambda: host.inbox)
    honest.send(host, b"honest")
    await until(lambda: len(host.inbox) > len(flood))
    assert time.monotonic() - started > (len(flood) - 256) / link.FRAMES_PER_S - link.FRAME_BURST_S
    assert host.headers[-1] != b"honest"
    assert [header for header in host.headers if header != b"honest"] == flood


@pytest.mark.parametrize("limited", ["upload", "download"])
@on_uvloop
async def test_a_rate_is_a_total_shared_fairly(limited):
    line = EmulatedLink(80, None, 0) if limited == "upload" else EmulatedLink(None, 80, 0)
    home = Peer(1, shaper=line)
    others = [(await linked(Peer(name), home))[0] for name in (2, 3)]
    arrivals = []
    for peer in (home, *others):
        peer.received = lambda key, header, blob: arrivals.append(header)
    started = time.monotonic()
    for other, header, size in zip(others, (b"large", b"small"), (4 * MB, MB), strict=True):
        sender, receiver = (home, other) if limited == "upload" else (other, home)
        sender.send(receiver, header, Blob.of(bytes(size)), Lane.STEP)
    await until(lambda: len(arrivals) == 2)
    assert arrivals == [b"small", b"large"]
    assert time.monotonic() - started > 0.95 * 5 * MB / 10e6


@on_uvloop
async def test_emulated_delay_holds_messages_back():
    a, b = await linked(Peer(1, shaper=EmulatedLink(None, None, 0.1)), Peer(2))
    started = time.monotonic()
    a.send(b, b"")
    await until(lambda: b.inbox)
    assert time.monotonic() - started > 0.099


@pytest.mark.parametrize("shaped", [False, True])
@on_uvloop
async def test_under_churn_a_gap_in_a_stream_always_shows_as_a_broken_link(shaped, monkeypatch):
    monkeypatch.setattr(transport, "REFUSAL_S", 0.01)
    monkeypatch.setattr(transport, "_DEFERENCE_S", 0)
    rng = random.Random(1)
    blobs = [None, Blob.of(bytes(1000)), Blob.of(bytes(300_000))]

    class Counting(Peer):
        """Numbers its messages from zero on every link, so any silent loss or mix-up shows."""

        def link_up(self, key):
            super().link_up(key)
            counts[self, key] = [itertools.count(), itertools.count()]

        def received(self, key, header, blob):
            super().received(key, header, None)
            assert int(header) == next(counts[self, key][1])

    async def start(name, port=0):
        line = EmulatedLink(2000, 2000, rng.random() / 200) if shaped else None
        return await Counting(name, shaper=line).listen(port)

    def send_everywhere():
        for peer in peers:
            for key in peer.up:
                peer.transport.send(key, b"%d" % next(counts[peer, key][0]), rng.choice(blobs), Lane.STEP)

    counts = {}
    peers = [await start(name) for name in range(5)]
    for _ in range(200):
        for peer in peers:
            peer.want(*peers)
        send_everywhere()
        name = rng.randrange(5)
        if rng.random() < 0.03:
            await peers[name].transport.close()
            peers[name] = await start(name, peers[name].port)
        elif rng.random() < 0.5:
            peers[name].transport.drop(rng.choice(peers).key)
        await asyncio.sleep(0.005)
    for peer in peers:
        peer.want(*peers)
    await until(lambda: all(len(peer.up) == 4 for peer in peers))
    assert sum(len(peer.inbox) for peer in PEERS) > 200
    assert sum(peer.changes.count("down") for peer in PEERS) > 20


@on_uvloop
async def test_visitors_that_never_read_share_one_budget_of_memory():
    host, member, answer = Peer(1), Peer(2), Blob.of(bytes(4 * MB))
    visitors = [Peer(name) for name in range(3, 23)]
    host.members.add(member.key)
    for caller in member, *visitors:
        await linked(caller, host)
    # Nothing is written while this loop runs, as if nobody read.
    for caller in [member, *visitors] * 16:
        host.send(caller, b"", answer, Lane.BACKGROUND)
    queued = {key: sum(kept.outbox.queued_bytes) for key, kept in host.transport._links.items()}
    assert queued.pop(member.key) == 64 * MB
    assert 0 < sum(queued.values()) <= 512 * MB


def begin(sender, receiver, lane, size):
    """Announce a blob, and send next to none of it."""
    line = sender.transport._links[receiver.key]
    line.outbox.put(lane, b"", Blob(b"", bytes(size)), None)
    line.write_some(1, lane)
    line.outbox.queues[lane].clear()


def half_received(peer):
    return sum(line.inbox.open_bytes for line in peer.transport._links.values())


@on_uvloop
async def test_one_link_holds_two_largest_blobs_however_many_lanes_it_uses():
    a, b = await linked(Peer(1), Peer(2))
    begin(a, b, Lane.BACKGROUND, 60 * MB)
    begin(a, b, Lane.STEP, 60 * MB)
    await until(lambda: half_received(b) == 120 * MB)
    begin(a, b, Lane.CONTROL, 60 * MB)
    await until(lambda: "down" in b.changes)


@on_uvloop
async def test_links_that_we_did_not_ask_for_share_one_budget_for_open_blobs():
    host, neighbour, modest, *greedy = (Peer(name) for name in range(12))
    for caller in neighbour, modest, *greedy:
        host.members.add(caller.key)
        await linked(caller, host)
    host.want(neighbour)
    begin(neighbour, host, Lane.STEP, 64 * MB)
    begin(modest, host, Lane.STEP, MB)
    for caller in greedy:
        begin(caller, host, Lane.STEP, 60 * MB)
    await until(lambda: host.changes.count("down") == 4)
    assert half_received(host) == (64 + 1 + 5 * 60) * MB
    assert neighbour.changes == modest.changes == ["up"]


@on_uvloop
async def test_visitors_share_a_slice_of_the_processor_and_take_turns():
    host, neighbour, polite, *rude = (Peer(name) for name in range(13))
    for caller in neighbour, polite, *rude:
        await linked(caller, host)
    host.want(neighbour)
    cost_s, heard = 0.002, []

    def received(key, header, blob):
        end = time.thread_time() + cost_s
        while time.thread_time() < end:
            pass
        heard.append(header)

    host.received = received
    started = time.monotonic()
    for caller in rude * 30:
        caller.send(host, b"rude")
        caller.transport._links[host.key].write_some(1, Lane.CONTROL)
    await until(lambda: host.transport._crowd._visitor_turns._waiting)
    before = len(heard)
    polite.send(host, b"polite")
    neighbour.send(host, b"neighbour")
    await until(lambda: len(heard) == 302)
    assert time.monotonic() - started > 299 * cost_s / crowd.VISITOR_SHARE - 1
    assert max(heard.index(b"neighbour"), heard.index(b"polite")) < before + 4 * len(rude)
