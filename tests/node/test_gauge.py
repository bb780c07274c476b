"""A peer finds its uplink's rate, and then sends a step's blobs one after another."""

import socket
from contextlib import ExitStack
from math import inf

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.internet import Line, internet
from swarmgrad.node.net import link
from swarmgrad.node.net.gauge import SAMPLES, Gauge
from swarmgrad.node.net.transport import Lane

from .houses import Machine, needs_houses, until
from .loopback import MB, Peer, linked, on_uvloop
from .loopback import until as eventually

LINE = 1e6


def drive(gauge, line, ticks, foreign_queue_s=0.0):
    """A sender that always has data, behind a buffer of 200 ms. Returns the rates and the queues."""
    queue_s, history = 0.0, []
    for _ in range(ticks):
        offered = min(gauge.bytes_per_s, 2 * line)
        delivered = min(line, offered + queue_s * line / 0.1)
        queue_s = min(0.2, queue_s + 0.1 * (offered - delivered) / line)
        gauge.limiting = offered == gauge.bytes_per_s
        gauge.adjust(delivered, queue_s + foreign_queue_s)
        history.append((delivered, queue_s))
    return zip(*history[ticks // 2 :], strict=True)


def test_the_line_stays_full_and_its_queue_short_as_its_rate_changes():
    gauge = Gauge(lambda _: None)
    for line in LINE, 4 * LINE, LINE:
        rates, queues = drive(gauge, line, 20 * SAMPLES)
        assert sum(rates) / len(rates) > 0.9 * line and sum(queues) / len(queues) < 0.1


def test_a_queue_that_is_not_mine_does_not_hold_the_rate_down():
    gauge = Gauge(lambda _: None)
    for _ in range(10):
        gauge.adjust(LINE / 10, queue_s=0.2)
    rates, _ = drive(gauge, LINE, 10 * SAMPLES, foreign_queue_s=0.2)
    assert sum(rates) / len(rates) > 0.9 * LINE


def test_a_line_is_held_back_only_while_queues_stand():
    gauge = Gauge(lambda _: None)
    for tick in range(300):
        gauge.adjust(LINE, queue_s=0.2 if tick < 10 or tick % 4 else 0)
        assert (gauge.bytes_per_s < inf) == (3 <= tick <= 71)
    assert gauge.bytes_per_s == inf


@on_uvloop
async def test_at_a_known_rate_blobs_leave_whole_and_the_earliest_deadline_first():
    sender, receivers, arrivals = Peer(1, upload_bytes_per_s=4 * MB), [Peer(n) for n in range(2, 6)], []
    for receiver in receivers:
        await linked(receiver, sender)
        receiver.received = lambda key, header, blob: arrivals.append(header)
    sizes_and_deadlines = [(MB // 8, 9), (MB, 7), (MB // 4, 7), (MB // 2, None)]
    for number, (receiver, (size, expires)) in enumerate(zip(receivers, sizes_and_deadlines, strict=True)):
        sender.send(receiver, b"%d" % number, Blob.of(bytes(size)), Lane.STEP, expires)
    await eventually(lambda: len(arrivals) == 4)
    assert arrivals == [b"3", b"1", b"2", b"0"]


@pytest.mark.parametrize("distant_s", [inf, -1])
@on_uvloop
async def test_a_rate_that_is_far_too_low_rises_on_near_and_distant_links(monkeypatch, distant_s):
    monkeypatch.setattr(link, "DISTANT_S", distant_s)
    sender, receiver = Peer(1), Peer(2)
    await linked(receiver, sender)
    gauge = sender.transport._uplink.gauge
    while gauge.bytes_per_s == inf:
        gauge.adjust(LINE / 10, queue_s=0.2)
    sender.send(receiver, b"", Blob.of(bytes(MB)), Lane.STEP)
    await eventually(lambda: gauge.bytes_per_s > LINE / 8)


def test_a_backlog_in_the_kernel_is_drained_but_only_while_it_fills_a_queue():
    gauge = Gauge(lambda _: None)
    for _ in range(5):
        gauge.adjust(LINE, queue_s=0.2, unsent_bytes=int(LINE))
    assert gauge.bytes_per_s < LINE / 2
    for _ in range(30):
        gauge.limiting = True
        gauge.adjust(gauge.bytes_per_s, queue_s=0, unsent_bytes=int(LINE))
    assert gauge.bytes_per_s > LINE


@on_uvloop
async def test_a_slow_blob_tells_its_speed_as_it_comes_and_can_be_withdrawn():
    flows = {}
    sender = Peer(1, upload_bytes_per_s=MB / 8, on_flow=flows.__setitem__)
    receiver, blob = Peer(2, on_flow=flows.__setitem__), Blob.of(bytes(16 * MB))
    await linked(receiver, sender)
    sender.send(receiver, b"unwanted", blob, Lane.STEP)
    sender.send(receiver, b"next", Blob.of(b"small"), Lane.STEP)
    await eventually(lambda: len(flows) == 2)
    assert flows[None] == 8 / MB and flows[sender.key] > 4 / MB
    sender.transport.unsend(receiver.key, blob.digest)
    await eventually(lambda: receiver.inbox)
    assert receiver.headers == [b"next"]


@needs_houses
def test_the_rate_of_a_real_uplink_is_found_although_no_link_of_it_is_busy():
    line, lines = 50_000, [Line(upload_mbit=0.4, delay_ms=40), *[Line(delay_ms=40)] * 4]
    with ExitStack() as stack:
        sender, *receivers = (Machine(house, stack) for house in stack.enter_context(internet(lines)))
        for receiver in receivers:
            receiver.listen()
        sender.want(*receivers)
        for receiver in receivers:
            sender.do(sender.peer.send, receiver, b"", Blob.of(bytes(MB)), Lane.STEP)
        until(lambda: line / 2 < sender.transport._uplink.gauge.bytes_per_s < 2 * line)


@needs_houses
@pytest.mark.parametrize("bbr", [True, False])
def test_a_real_uplinks_rate_is_found_whether_or_not_bbr_is_allowed(bbr):
    lines = [Line(upload_mbit=8, delay_ms=15, bbr=bbr), *[Line(delay_ms=15)] * 3]
    with ExitStack() as stack:
        sender, *receivers = (Machine(house, stack) for house in stack.enter_context(internet(lines)))
        for receiver in receivers:
            receiver.listen()
        sender.want(*receivers)
        for receiver in receivers:
            sender.do(sender.peer.send, receiver, b"", Blob.of(bytes(MB)), Lane.STEP)
        until(lambda: all(receiver.peer.inbox for receiver in receivers))
        assert 0.5 * LINE < sender.transport._uplink.gauge.bytes_per_s < 2 * LINE
        tcp = sender.transport._links[receivers[0].key]._tcp
        chosen = tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0")
        with open("/proc/sys/net/ipv4/tcp_available_congestion_control") as available:
            assert chosen == (b"bbr" if bbr and "bbr" in available.read() else b"cubic")
