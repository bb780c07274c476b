"""Among the visitors of a peer, those who have applied for a seat come first."""

import asyncio

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.net import crowd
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
