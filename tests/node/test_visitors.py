"""Among the visitors of a peer, those who have applied for a seat come first."""

import asyncio
import tracemalloc

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.net import crowd
from swarmgrad.node.net.failures import Cause
from swarmgrad.node.net.frames import BATCH, MAX_RECORD_BYTES, PREFIX
from swarmgrad.node.net.noise import TAG_BYTES
from swarmgrad.node.net.transport import Lane

from .loopback import MB, Peer, linked, on_uvloop, until


@on_uvloop
async def test_applicants_keep_half_of_the_places_however_many_others_call(monkeypatch):
    monkeypatch.setattr(crowd, "MAX_VISITORS", 4)
    visitors = [Peer(name) for name in range(2, 12)]
    host = Peer(1, is_applicant={visitor.key for visitor in visitors[:4]}.__contains__)
    for visitor in visitors:
        await linked(visitor, host)
        visitor.transport.want({host.key: ""})
    assert host.up == {visitor.key for visitor in visitors[:2] + visitors[-2:]}


@on_uvloop
async def test_visitors_that_are_crowded_out_do_not_come_back_at_once(monkeypatch):
    monkeypatch.setattr(crowd, "MAX_VISITORS", 1)
    first, host = await linked(Peer(2), Peer(1))
    Peer(3).want(host)
    await until(lambda: "down" in first.changes)
    await asyncio.sleep(1.5)
    assert host.changes.count("down") <= 3


@on_uvloop
async def test_a_watchers_download_waits_for_a_newcomers():
    watcher, newcomer = Peer(2), Peer(3)
    host = Peer(1, upload_bytes_per_s=4 * MB, is_watcher=lambda key: key == watcher.key)
    watcher.inbox = newcomer.inbox
    for guest in watcher, newcomer:
        await linked(guest, host)
    host.send(watcher, b"watcher", Blob.of(bytes(MB)), Lane.BACKGROUND)
    host.send(newcomer, b"newcomer", Blob.of(bytes(2 * MB)), Lane.BACKGROUND)
    await until(lambda: len(newcomer.inbox) == 2)
    assert newcomer.headers == [b"newcomer", b"watcher"]


@on_uvloop
async def test_what_waits_for_a_turn_counts_against_the_room_and_goes_with_its_link(monkeypatch):
    monkeypatch.setattr(crowd, "MAX_UNASKED_BYTES", MB)
    host, strangers = Peer(1), [Peer(name) for name in range(2, 22)]
    host.sizes = MB, 0
    for stranger in strangers:
        await linked(stranger, host)
    links, turns = list(host.transport._links.values()), host.transport._crowd._visitor_turns
    turns.charge(1000)
    for link in links:
        record = PREFIX.pack(BATCH << 24 | MAX_RECORD_BYTES) + bytes(MAX_RECORD_BYTES + TAG_BYTES)
        link.get_buffer(-1)[: len(record)] = record
        link.buffer_updated(len(record))
    assert sum(not link.reason for link in links) == MB // len(record)
    tracemalloc.start()
    for link in (link for link in links if not link.reason):
        turns.wait(link._pause(memoryview(record)))
        link.close(Cause.LOCAL)
    held, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert held < len(record)


@on_uvloop
async def test_strangers_use_up_the_time_of_neither_applicants_nor_watchers():
    applicant, watcher, stranger = Peer(2), Peer(3), Peer(4)
    host = Peer(1, is_applicant=applicant.key.__eq__, is_watcher=watcher.key.__eq__)
    for visitor in applicant, watcher, stranger:
        await linked(visitor, host)
    host.transport._crowd.turnstile(host.transport._links[stranger.key]).charge(1000)
    for visitor in stranger, applicant, watcher:
        visitor.send(host, visitor.key)
    await until(lambda: len(host.inbox) == 2)
    assert set(host.headers) == {applicant.key, watcher.key}


@on_uvloop
async def test_links_that_read_nothing_go_once_their_queues_together_are_too_long(monkeypatch):
    monkeypatch.setattr(crowd, "MAX_UNSENT_BYTES", 8 * MB)
    host, readers, news = Peer(1), [Peer(name) for name in range(2, 8)], bytes(3 * MB)
    for reader in readers:
        await linked(reader, host)
    for count, reader in enumerate(readers):
        host.transport._links[reader.key].writable = False
        for header in news, *(bytes(MB // 2) for _ in range(count)):
            host.send(reader, header)
    await until(lambda: host.changes.count("down"))
    assert host.up == {reader.key for reader in readers[:5]}
