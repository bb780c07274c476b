"""Dialling by name, and what a member's false address can make a peer do. All traffic stays on loopback."""

import asyncio
import json
import resource
import shutil
import socket
import subprocess
import sys
import threading
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.net import addresses, backoff, connecting, transport
from swarmgrad.node.net.transport import Transport

from .loopback import PEERS, Peer, linked, on_uvloop, until

DAY = 86400


def on_guarded_loop(scene):
    async def run():
        try:
            await scene()
        finally:
            await asyncio.gather(*(peer.transport.close() for peer in PEERS))
            PEERS.clear()

    with addresses.runner("machine") as runner:
        runner.run(run())


@pytest.fixture
def names(monkeypatch):
    """Other names hang until the test is over."""
    known, over = {}, threading.Event()

    def look_up(host, *_, **__):
        if host not in known:
            over.wait()
            raise socket.gaierror
        return [(0, 0, 0, "", (ip, 0)) for ip in known[host]]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    yield known
    over.set()


def test_dead_name_servers_hold_up_no_other_name(names):
    async def scene():
        caller, callee = Peer(1), await Peer(2).listen()
        slow = {bytes([255 - n]) * 32: f"{n}.slow.test:7433" for n in range(40)}
        names["good.test"] = ["127.0.0.1"]
        caller.transport.want(slow)
        await asyncio.sleep(0.05)
        caller.transport.want(slow | {callee.key: f"good.test:{callee.port}"})
        await until(lambda: caller.up)
        assert not caller.failures

    on_guarded_loop(scene)


def test_a_silent_first_address_does_not_hide_the_second(names, monkeypatch):
    async def open_socket(ip, port):
        await asyncio.sleep(DAY if ip == "127.0.0.2" else 0)
        return await connecting.open_socket(ip, port)

    async def scene():
        caller, callee = Peer(1), await Peer(2).listen()
        caller.transport.want({callee.key: f"two.test:{callee.port}"})
        await until(lambda: caller.up)
        assert not caller.failures

    names["two.test"] = ["127.0.0.2", "127.0.0.1"]
    monkeypatch.setattr(addresses, "open_socket", open_socket)
    on_guarded_loop(scene)


@on_uvloop
async def test_a_call_back_reaches_a_peer_and_leaves_its_link_alone():
    a, b = await linked(await Peer(1).listen(), Peer(2))
    b.transport.call_back(a.key, a.address)
    await until(lambda: len(a.changes) == 3)
    assert a.up == {b.key} and b.changes == ["up"]


@on_uvloop
async def test_a_process_is_told_when_another_uses_its_key():
    told = []
    _, host = await linked(Peer(1, on_twin=told.append), Peer(2))
    Peer(1).want(host)
    await until(lambda: told)
    assert told[0] == host.key


@on_uvloop
async def test_idle_callers_get_a_small_share_of_the_open_files(monkeypatch):
    monkeypatch.setattr(transport, "open_file_limit", lambda: 64)
    host = await Peer(1).listen()
    callers = [await asyncio.open_connection("127.0.0.1", host.port) for _ in range(20)]
    await until(lambda: sum(reader.at_eof() for reader, _ in callers) == 12)
    await linked(Peer(2), host)
    for _, writer in callers:
        writer.close()


def test_a_peer_raises_its_limit_on_open_files():
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    script = (
        f"import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (256, {hard}))\n"
        "from swarmgrad.node.net.descriptors import open_file_limit; print(open_file_limit())"
    )
    assert int(subprocess.check_output([sys.executable, "-c", script])) >= min(hard, 10240)


def dials(monkeypatch, seconds, address_of, searching=False, answering=(), once_true=()):
    """The times of the failed dials, on a clock that jumps over each wait."""
    clock, times = SimpleNamespace(now=0.0), []
    monkeypatch.setattr(backoff, "time", SimpleNamespace(monotonic=lambda: clock.now))
    waits = backoff.Backoff()
    for true in once_true:
        waits.answered(b"key", true)
    while clock.now < seconds:
        waits.search(searching)
        address = address_of(len(times))
        clock.now += max(0, waits.wait_s(b"key", address))
        waits.failed(b"key", address)
        times.append(clock.now)
        for true in answering:
            waits.answered(b"key", true)
    return times


@pytest.mark.parametrize("address_of", [lambda _: "victim:25", lambda n: f"victim:{n}"])
@pytest.mark.parametrize("searching", [False, True])
def test_a_false_address_is_dialled_ever_less_whatever_its_owner_does(monkeypatch, address_of, searching):
    times = dials(monkeypatch, 365 * DAY, address_of, searching, answering=["true:1"])
    assert sum(time < DAY for time in times) < 250 and len(times) < 400


@pytest.mark.parametrize("address_of", [lambda _: "victim:25", lambda n: f"victim:{n}"])
def test_a_restart_adds_one_dial_of_a_false_address_even_after_a_crash(tmp_path, address_of):
    clock, count = SimpleNamespace(now=0.0), 0
    for hour in range(1, 25):
        waits = backoff.Backoff(lambda: clock.now, Random(hour))
        waits.keep_in(tmp_path / "unanswered")
        assert waits.wait_s(b"key", address_of(count)) <= 0
        while (due := clock.now + max(0, waits.wait_s(b"key", address_of(count)))) < hour * 3600:
            clock.now = due
            waits.failed(b"key", address_of(count))
            count += 1
        clock.now = hour * 3600
    assert count < 250 + 24


@on_uvloop
async def test_a_transport_goes_on_from_the_failed_dials_of_its_last_start(tmp_path, monkeypatch):
    monkeypatch.setattr(backoff, "STEADY_FAILURES", 4)
    absent, file = await Peer(2).listen(), tmp_path / "unanswered"
    await absent.transport.close()
    for failures in 3, 1:
        caller = Peer(1)
        caller.transport = Transport(Identity(bytes(32)), bytes(32), caller, failures_file=file)
        caller.want(absent)
        await until(lambda caller=caller, failures=failures: len(caller.failures) >= failures)
        await caller.transport.close()
    assert caller.transport._dialer._backoff._members[absent.key].failures.total() >= 4


@pytest.mark.parametrize("damage", [b"", b"\x81\xc4", b"\x81\xc4\x01k\x92\x00\x81\xa1\xff\x01"])
def test_a_damaged_count_of_dials_is_ignored(tmp_path, damage):
    (file := tmp_path / "unanswered").write_bytes(damage)
    (waits := backoff.Backoff()).keep_in(file)
    assert not waits.wait_s(b"k", "host:1")


def test_a_paused_peer_keeps_looking_for_the_others(monkeypatch):
    times = dials(monkeypatch, DAY, lambda _: "asleep:1", searching=True, once_true=["asleep:1"])
    assert times[-1] - times[-2] <= 30


@pytest.mark.parametrize("damage", [b"", b"\n\xff torn\nab" * 20], ids=["whole", "damaged"])
@on_uvloop
async def test_a_peer_that_restarts_during_a_long_outage_soon_notices_its_end(monkeypatch, tmp_path, damage):
    """Each dial of an address that has never answered would wait many times longer than the last."""
    for name, value in ("STEADY_S", 0.01), ("SEARCHING_S", 0.01), ("STEADY_FAILURES", 0), ("PATIENCE", 1e9):
        monkeypatch.setattr(backoff, name, value)
    (file := tmp_path / "answered").write_bytes(damage)
    caller, sleeper = Peer(1, answered_file=file), await Peer(2).listen()
    caller.want(sleeper)
    await until(lambda: sleeper.key in caller.up)
    for peer in caller, sleeper:
        await peer.transport.close()
    caller = Peer(1, answered_file=file)
    caller.transport.want({sleeper.key: sleeper.address}, searching=True)
    await until(lambda: len(caller.failures) > 3)
    await Peer(2).listen(sleeper.port)
    await until(lambda: sleeper.key in caller.up)


@pytest.mark.skipif(
    not (shutil.which("ip") and shutil.which("unshare"))
    or subprocess.run(["unshare", "-rn", "true"]).returncode,
    reason="it needs network namespaces",
)
def test_a_peer_does_not_dial_its_own_router_by_its_public_address():
    script = Path(__file__).with_name("behind_router.py")
    found = json.loads(subprocess.check_output(["unshare", "-rn", sys.executable, script], timeout=120))
    assert found == {"at first": "OWN_ROUTER", "beyond": "linked", "later": "OWN_ROUTER", "calls": 0}


def test_a_member_that_keeps_saying_that_it_is_back_only_doubles_the_dials():
    clock = SimpleNamespace(now=0.0)
    waits, gaps = backoff.Backoff(lambda: clock.now), []
    for dial in range(220):
        if dial >= 200:
            waits.hasten(b"key")
        gaps.append(max(0, waits.wait_s(b"key", "host:1")))
        clock.now += gaps[-1]
        waits.failed(b"key", "host:1")
    assert max(gaps[200::2]) <= backoff.STEADY_S
    assert min(gaps[199::2]) > 10 * backoff.SEARCHING_S


@on_uvloop
async def test_a_member_that_is_back_is_dialled_in_the_middle_of_a_long_wait(monkeypatch):
    monkeypatch.setattr(backoff, "STEADY_S", 0.01)
    monkeypatch.setattr(backoff, "STEADY_FAILURES", 0)
    monkeypatch.setattr(backoff, "PATIENCE", 1e9)
    caller, sleeper = Peer(1), await Peer(2).listen()
    await sleeper.transport.close()
    caller.want(sleeper)
    await until(lambda: len(caller.failures) == 2)
    await Peer(2).listen(sleeper.port)
    caller.transport.hasten(sleeper.key)
    await until(lambda: sleeper.key in caller.up)
