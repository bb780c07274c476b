"""Messages on a link: their order, their lanes and their rate."""

import asyncio
import itertools
import os
import time

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.links import EmulatedLink
from swarmgrad.node.net.link import Link
from swarmgrad.node.net.transport import Lane

from .loopback import MB, Peer, linked, on_uvloop, until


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
        sender.send(receiver, header, Blob.of(bytes(size)), Lane.BACKGROUND)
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


@on_uvloop
async def test_an_emulated_link_sends_nothing_once_its_dial_is_given_up(monkeypatch):
    """uvloop then closes the socket, but does not say that it is closing."""
    a, b = Peer(1, shaper=EmulatedLink(None, None, 0.01)), await Peer(2).listen()
    connection_made, dialled = Link.connection_made, []

    def give_up(link, stream):
        connection_made(link, stream)
        if link.dialled:
            a.transport._dialer._dials[b.key].task.cancel()
            asyncio.get_running_loop().call_later(0.001, a.want)
            dialled.append(stream)

    monkeypatch.setattr(Link, "connection_made", give_up)
    a.want(b)
    await until(lambda: dialled and not dialled[0]._timer)
    assert not a.changes and not b.changes
