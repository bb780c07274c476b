"""Nothing here opens a socket or asks a name server: both are stand-ins."""

import asyncio
import socket

import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Contact
from swarmgrad.node.setup.bootstrap import fetch_run

NOWHERE = [
    "169.254.169.254", "::ffff:169.254.169.254", "64:ff9b::a9fe:a9fe", "2002:a9fe:a9fe::", "fe80::1",
    "fd00:ec2::254", "100.100.100.200", "168.63.129.16", "0.0.0.0", "0.1.2.3", "::", "224.0.0.1",
    "255.255.255.255",
]  # fmt: skip
PLACES = {
    "machine": ["127.0.0.1", "127.8.8.8", "::1", "::ffff:127.0.0.1"],
    "private": ["10.0.0.1", "192.168.1.1", "100.64.0.1", "fd12::1", "::ffff:10.0.0.1"],
    "internet": ["8.8.8.8", "2606:4700::1"],
}


def answers(ips):
    return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 7433)) for ip in ips]


@pytest.fixture
def dialled(monkeypatch):
    """What a peer in a network would connect to, if a member's name resolved to some addresses."""

    def run(network, ips):
        calls = []

        async def connect(ip, _port):
            calls.append(ip)
            raise ConnectionRefusedError

        async def is_router(*_):
            return False

        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: answers(ips))
        monkeypatch.setattr(addresses, "open_socket", connect)
        monkeypatch.setattr(addresses, "answers_at_first_hop", is_router)
        # The highest key there is, so that the caller does not wait to be dialled first.
        contact = Contact(b"\xff" * len(Identity(bytes(32)).key), "member.invalid:7433")

        async def call():
            failed = asyncio.Event()
            monkeypatch.setattr("swarmgrad.node.setup.bootstrap._Caller.dial_failed", lambda *_: failed.set())
            fetching = asyncio.create_task(fetch_run(bytes(32), [contact]))
            await failed.wait()
            fetching.cancel()

        with addresses.runner(network) as runner:
            runner.run(call())
        return set(calls)

    return run


@pytest.mark.parametrize("network", list(PLACES))
def test_a_peer_dials_only_its_runs_network_and_wider_ones(dialled, network):
    everything = [*NOWHERE, *(ip for ips in PLACES.values() for ip in ips)]
    wider = list(PLACES)[list(PLACES).index(network) :]
    assert dialled(network, everything) == {ip for place in wider for ip in PLACES[place]}


@pytest.mark.parametrize(
    ("host", "ips", "network"),
    [
        ("127.0.0.1", ["127.0.0.1"], "machine"),
        ("localhost", ["::1", "127.0.0.1"], "machine"),
        ("node0", ["10.0.0.5"], "private"),
        ("me.example", ["127.0.1.1"], "internet"),
        ("me.lan", ["127.0.1.1"], "private"),
        ("me.example", ["10.0.0.5", "8.8.8.8"], "internet"),
    ],
)
def test_the_organizers_address_sets_the_network(monkeypatch, host, ips, network):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: answers(ips))
    assert addresses.locate(f"{host}:7433") == network


def test_one_of_address_and_listen_implies_the_other():
    assert addresses.endpoints(None, None) == ("", "")
    assert addresses.endpoints("me.example:7", None) == ("me.example:7", "*:7")
    assert addresses.endpoints("[fd12::1]:7", None) == ("[fd12::1]:7", "[::]:7")
    assert addresses.endpoints("127.0.0.1:7", None) == ("127.0.0.1:7", "127.0.0.1:7")
    assert addresses.endpoints(None, "10.0.0.5:7") == ("10.0.0.5:7", "10.0.0.5:7")
    with pytest.raises(UserError, match="add --address"):
        addresses.endpoints(None, "0.0.0.0:7")
