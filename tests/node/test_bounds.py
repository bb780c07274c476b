"""What a stranger can make a transport hold or spend."""

import socket
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.links import EmulatedLink
from swarmgrad.node.net import crowd, link, pacing, transport
from swarmgrad.node.net.transport import Lane

from .loopback import MB, Peer, linked, on_uvloop, until


@on_uvloop
async def test_queues_are_bounded_lane_by_lane():
    a, b = await linked(Peer(1), Peer(2))
    largest = Blob.of(bytes(64 * MB))
    assert sum(a.send(b, b"", largest, Lane.STEP, expires=0) for _ in range(20)) == 5
    assert sum(a.send(b, b"", expires=0) for _ in range(20_000)) == transport.MAX_QUEUED_MESSAGES
    a.transport.expire(1)
    assert a.send(b, b"", largest, Lane.STEP)
    assert not a.send(Peer(3), b"no link")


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


@on_uvloop
async def test_members_that_never_read_share_one_budget_and_leave_room_for_one_that_does():
    host, reader, answer = Peer(1), Peer(2), Blob.of(bytes(4 * MB))
    hogs, host.sizes = [Peer(name) for name in range(3, 23)], (MB, 4 * MB)
    for caller in reader, *hogs:
        host.members.add(caller.key)
        await linked(caller, host)
    for caller in hogs * 16 + [reader] * 2:
        host.send(caller, b"", answer, Lane.BACKGROUND)
    assert sum(sum(kept.outbox.queued_bytes) for kept in host.transport._links.values()) <= 320 * MB
    await until(lambda: len(reader.headers) == 2 and all(hog.headers for hog in hogs))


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
async def test_visitors_share_a_slice_of_the_processor_and_take_turns(monkeypatch):
    host, neighbour, polite, *rude = (Peer(name) for name in range(13))
    for caller in neighbour, polite, *rude:
        await linked(caller, host)
    host.want(neighbour)
    cost_s, heard, preempted_s = 0.002, [], 0.0

    def clock():
        """Stands still while the handler is preempted. A starved process would never use up the share."""
        return time.monotonic() - preempted_s

    def received(key, header, blob):
        nonlocal preempted_s
        wall, cpu = time.monotonic(), time.thread_time()
        while time.thread_time() < cpu + cost_s:
            pass
        preempted_s += max(0, time.monotonic() - wall - (time.thread_time() - cpu))
        heard.append(header)

    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=clock))
    host.received = received
    started = clock()
    for caller in rude * 30:
        caller.send(host, b"rude")
        caller.transport._links[host.key].write_some(1, Lane.CONTROL)
    await until(lambda: host.transport._crowd._visitor_turns._waiting)
    before = len(heard)
    polite.send(host, b"polite")
    neighbour.send(host, b"neighbour")
    await until(lambda: len(heard) == 302)
    assert clock() - started > 299 * cost_s / crowd.VISITOR_SHARE - 1
    assert max(heard.index(b"neighbour"), heard.index(b"polite")) < before + 4 * len(rude)


@on_uvloop
async def test_a_neighbours_messages_are_charged_for_their_processor_time(monkeypatch):
    neighbour, host = await linked(Peer(1), Peer(2))
    host.want(neighbour)
    charged = []
    monkeypatch.setattr(crowd.Turnstile, "charge", lambda _, seconds: charged.append(seconds))
    neighbour.send(host, b"costly")
    await until(lambda: host.inbox)
    assert charged


async def with_costly_bytes(monkeypatch):
    neighbour, host = await linked(Peer(1), Peer(2))
    host.want(neighbour)
    meter, read, charged = Meter(host, monkeypatch), link.Link._read, []

    def costly(self, data):
        meter.spent += len(data) / MB
        read(self, data)

    monkeypatch.setattr(link.Link, "_read", costly)
    monkeypatch.setattr("swarmgrad.node.net.turnstile.time", transport.time)
    monkeypatch.setattr(crowd.Turnstile, "charge", lambda _, seconds: charged.append(seconds))
    return neighbour, host, meter, charged


@pytest.mark.parametrize("blobs", [1, 64])
@on_uvloop
async def test_a_neighbour_pays_for_decrypting_blobs_that_nobody_wants(monkeypatch, blobs):
    neighbour, host, meter, charged = await with_costly_bytes(monkeypatch)
    for _ in range(blobs):
        neighbour.send(host, b"junk", Blob.of(bytes(MB // 2 // blobs)))
    await until(lambda: meter.heard.total() == blobs)
    assert sum(charged) > 0.4 + 0.01 * (blobs - 1)


@on_uvloop
async def test_a_neighbour_pays_nothing_for_the_bytes_of_a_blob_that_was_due(monkeypatch):
    neighbour, host, meter, charged = await with_costly_bytes(monkeypatch)
    object.__setattr__(host.transport._hub, "was_due", lambda *_: True)
    neighbour.send(host, b"due", Blob.of(bytes(4 * MB)))
    await until(lambda: meter.heard)
    assert sum(charged) < 0.05


@on_uvloop
async def test_a_neighbour_pays_for_a_blob_that_it_never_finishes(monkeypatch):
    neighbour, host, meter, charged = await with_costly_bytes(monkeypatch)
    neighbour.transport.send(host.key, b"junk", Blob.of(bytes(60 * MB)), Lane.STEP, 1)
    await until(lambda: meter.spent > 0.5)
    neighbour.transport.expire(2)
    await until(lambda: not half_received(host))
    assert not meter.heard and sum(charged) > 0.4


class Meter:
    """Stands for both clocks. Only the test and costly messages move them, so a busy machine does not."""

    def __init__(self, host, monkeypatch):
        self.now, self.spent, self.heard = time.monotonic(), 0.0, Counter()
        host.received = self._received
        monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: self.now))
        clocks = SimpleNamespace(monotonic=time.monotonic, thread_time=lambda: self.spent)
        monkeypatch.setattr(transport, "time", clocks)

    def _received(self, key, header, blob):
        self.spent += 0.01
        self.heard[header] += 1
        return header == b"blocks"


def send_singly(sender, host, header, count):
    for _ in range(count):
        sender.send(host, header)
        sender.transport._links[host.key].write_some(1, Lane.CONTROL)


@pytest.mark.parametrize("liars", [1, 3])
@on_uvloop
async def test_flooding_neighbours_get_a_third_of_the_processor_and_starve_no_busy_one(monkeypatch, liars):
    host, *neighbours = (Peer(name) for name in range(21))
    for caller in neighbours:
        await linked(caller, host)
    host.want(*neighbours)
    busy, meter = neighbours[-1], Meter(host, monkeypatch)

    async def pass_seconds(seconds):
        for _ in range(seconds):
            host.transport._crowd.share_out()
            meter.now += 1
            turns = [host.transport._crowd.turnstile(host.transport._links[n.key]) for n in flooding]
            await until(lambda turns=turns: all(each._pace.wait_s(60) > 0 for each in turns))

    flooding = neighbours[:liars]
    for liar in flooding:
        send_singly(liar, host, b"junk", 1000)
    await pass_seconds(1)
    before = meter.spent
    await pass_seconds(10)
    assert before < 2 * liars and 2 < meter.spent - before < 3.4

    send_singly(busy, host, b"blocks", 1000)
    send_singly(busy, host, b"work", 1000)
    await until(lambda: meter.heard[b"work"] > 20)
    flooding.append(busy)
    await pass_seconds(1)
    meter.heard.clear()
    await pass_seconds(5)
    assert meter.heard[b"work"] > 0.9 * meter.heard[b"junk"] / liars > 30


@pytest.mark.parametrize(("neighbours", "liars"), [(27, 4), (60, 9)])
def test_liars_who_fill_the_processor_between_them_are_held_to_a_third(monkeypatch, neighbours, liars):
    """Only one is heard at a time, so at first none of them can use up its own share."""
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(pacing, "time", clock)
    links = [SimpleNamespace(key=bytes([name]), up=True, wanted=True) for name in range(neighbours)]
    host = crowd.Crowd({link.key: link for link in links}, bool, bool, None)
    waiting, heard = [host.turnstile(link) for link in links[:liars]], Counter()
    for second in range(30):
        host.share_out()
        for _ in range(100):
            clock.now += 0.01
            if turns := next((each for each in waiting if each.admits()), None):
                turns.charge(0.01)
                waiting.append(waiting.pop(waiting.index(turns)))
                heard[second // 10] += 1
    assert 200 < heard[1] + heard[2] < 2000 / 3 + 10
