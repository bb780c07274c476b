"""Hole punching through the kernel's own NAT. Every address exists only in namespaces that the test makes."""

import socket
import time
from contextlib import ExitStack, contextmanager, suppress

import pytest

from swarmgrad.lab.internet import MACHINE, Line, inside, internet
from swarmgrad.node.net import addresses, punching
from swarmgrad.node.net.link import Link

from .houses import Machine, needs_houses, until

pytestmark = needs_houses

DELAY_MS = 30


@contextmanager
def pair(one="drop", other="drop", introducers=1):
    """Two peers behind these routers that want each other, their introducers, and a bystander's house."""
    routers = [one, other, *["open"] * (introducers + 1)]
    with ExitStack() as stack:
        *houses, bystander = stack.enter_context(internet([Line(r, delay_ms=DELAY_MS) for r in routers]))
        a, b, *open_ones = (Machine(house, stack) for house in houses)
        for machine in open_ones:
            machine.listen()
        a.want(b, *open_ones)
        b.want(a, *open_ones)
        yield a, b, open_ones, bystander


def attempt(a, b):
    theirs = b.open_port(a), a.open_port(b)
    a.punch(b, theirs[0])
    b.punch(a, theirs[1])
    return theirs


def exchange(a, b):
    until(lambda: b.key in a.peer.up and a.key in b.peer.up)
    a.do(a.peer.send, b, b"there")
    b.do(b.peer.send, a, b"back")
    until(lambda: (a.peer.headers, b.peer.headers) == ([b"back"], [b"there"]))


@contextmanager
def trap(namespace, port):
    """Yields a function that counts the connections made to a port so far."""
    with inside(namespace), socket.create_server(("", port), backlog=1024) as server:
        server.setblocking(False)
        calls = []

        def count_calls():
            with suppress(BlockingIOError):
                while True:
                    server.accept()[0].close()
                    calls.append(None)
            return len(calls)

        yield count_calls


def lie(monkeypatch, liars, ip, port):
    """These introducers tell every caller that it calls from there."""
    honest, keys = Link.start, {liar.key for liar in liars}

    def start(link, pace):
        if link._hub.credentials.key in keys:
            link.host, link.port = ip, port
        honest(link, pace)

    monkeypatch.setattr(Link, "start", start)


@pytest.mark.parametrize(
    "routers", ["drop drop", "renumber renumber", "drop reset", "reset reset", "open drop", "open open"]
)
def test_two_peers_behind_nat_get_a_link_of_their_own(routers):
    with pair(*routers.split()) as (a, b, _, _):
        endpoints = attempt(a, b)
        assert [found[0].split(":")[0] for found in endpoints] == [b.house.address, a.house.address]
        exchange(a, b)
        # Or a peer whose port is closed would announce it.
        assert not a.transport.is_incoming(b.key) and not b.transport.is_incoming(a.key)
        assert a.transport._links[b.key].host == b.house.address


def test_a_failed_punch_is_silent_and_the_next_comes_from_another_port(monkeypatch):
    monkeypatch.setattr(punching, "PUNCH_S", 0.5)
    with pair("drop", "random") as (a, b, _, _):
        first = attempt(a, b)
        time.sleep(1)
        assert attempt(a, b)[1] != first[1]
        assert (a.peer.changes, b.peer.changes, a.peer.failures) == (["up"], ["up"], [])


def test_one_honest_introducer_of_three_is_enough(monkeypatch):
    with pair(introducers=3) as (a, b, introducers, bystander), trap(bystander.machine, 8000) as calls:
        lie(monkeypatch, introducers[1:], bystander.address, 8000)
        assert all(len(found) == 2 for found in attempt(a, b))
        exchange(a, b)
        assert calls() <= 2


def test_whoever_answers_at_a_false_endpoint_does_not_become_the_peer():
    with pair() as (a, b, (liar,), _):
        for one, other in (a, b), (b, a):
            one.open_port(other)
            one.punch(other, [liar.address])
        time.sleep(1)
        assert (a.peer.changes, b.peer.changes) == (["up"], ["up"])
        attempt(a, b)
        exchange(a, b)


def test_no_endpoint_steers_a_peer_into_its_own_house_or_to_a_well_known_port():
    with pair("reset") as (a, b, _, bystander), ExitStack() as stack:
        places = [(a.house.router, 8080), (a.house.machine, 8081), (bystander.machine, 22)]
        traps = [stack.enter_context(trap(*place)) for place in [*places, (bystander.machine, 8082)]]
        forbidden = [
            f"{a.house.address}:8080", "192.168.1.1:8080", f"{MACHINE}:8081", "127.0.0.1:8081",
            "0.0.0.0:8081", "localhost:8081", "[::ffff:127.0.0.1]:8081", f"{bystander.address}:22",
            f"{bystander.address}:65558", "", ":", "\0:8080",
        ]  # fmt: skip
        a.open_port(b)
        a.punch(b, [*forbidden, f"{bystander.address}:8082"])
        until(traps[-1])
        time.sleep(0.5)
        assert [calls() for calls in traps] == [0, 0, 0, 1]


def test_an_introducer_that_hides_a_peers_own_address_cannot_steer_it_to_its_router(monkeypatch):
    monkeypatch.setattr(addresses, "REPORTS_DUE_S", 0)
    with pair("reset") as (a, b, (liar,), bystander), trap(a.house.router, 8080) as calls:
        lie(monkeypatch, [liar], bystander.address, 9000)
        a.open_port(b)
        a.punch(b, [f"{a.house.address}:8080"])
        time.sleep(1)
        assert not calls()


def test_a_peer_punches_only_for_a_key_that_it_wants_and_once_for_each_port():
    with pair() as (a, b, (introducer,), bystander), trap(bystander.machine, 8000) as calls:
        a.open_port(b)
        a.want(introducer)
        a.punch(b, [f"{bystander.address}:8000"])
        time.sleep(0.5)
        assert not calls()
        a.want(introducer, b)
        for _ in range(3):
            a.punch(b, [f"{bystander.address}:8000"])
            time.sleep(0.3)
        assert calls() == 1


def test_many_members_together_get_few_dials_to_a_third_party():
    class Member:
        address = ""

        def __init__(self, number):
            self.key = number.to_bytes(32)

    members = [Member(number) for number in range(100)]
    with pair() as (a, _, introducers, bystander), ExitStack() as stack:
        traps = [stack.enter_context(trap(bystander.machine, 8000 + n)) for n in range(len(members))]
        a.want(*introducers, *members)
        started = time.monotonic()
        for number, member in enumerate(members):
            a.open_port(member)
            a.punch(member, [f"{bystander.address}:{8000 + number}"])
        allowed = 1 + punching.DIALS_PER_S * (punching.DIAL_BURST_S + time.monotonic() - started)
        time.sleep(1)
        assert 10 < sum(calls() for calls in traps) <= allowed < 40
