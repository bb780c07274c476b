"""Nobody signs an invitation's network, so it must not open more addresses than the run's founder did."""

import socket
from argparse import ArgumentParser
from functools import partial
from io import StringIO

import pytest
from msgspec.structs import replace

from swarmgrad.cli import enrolment, join
from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net import addresses
from swarmgrad.node.net.greeting import Credentials, Greeting
from swarmgrad.node.setup import first_call
from swarmgrad.node.setup.bootstrap import fetch_run
from swarmgrad.node.setup.invitations import Invite


def test_an_invitation_cannot_widen_the_network_of_an_internet_run(collective, monkeypatch):
    """No peer is started, and nothing is dialled."""
    collective.found(admission="open")
    run = Home(collective.folder / "organizer").run()
    (founder,) = run.founders
    run = replace(run, founders=(replace(founder, address="11.0.0.1:7000"),))

    async def fetch_run(*_):
        return run.encode()

    monkeypatch.setattr(enrolment, "fetch_run", fetch_run)
    monkeypatch.setattr(enrolment, "confirm", lambda _: True)
    monkeypatch.setattr(enrolment, "is_attended", lambda: True)
    invite = Invite(digest(run.encode()), "machine", ((founder.key, founder.address),), None)
    join.configure(parser := ArgumentParser())
    arguments = parser.parse_args([str(invite), "--home", str(collective.folder / "a"), "--temporary"])
    with pytest.raises(UserError, match="is for this machine, but the run is on the internet"):
        enrolment.enrol(arguments)
    assert not arguments.home.path.exists()


@pytest.mark.parametrize(("network", "address"), [("machine", "127.0.0.1:1"), ("private", "10.0.0.1:1")])
def test_no_private_address_is_called_before_the_volunteer_has_agreed(
    tmp_path, monkeypatch, network, address
):
    asked = []
    monkeypatch.setattr(enrolment, "fetch_run", lambda *_: pytest.fail("it was called"))
    monkeypatch.setattr(enrolment, "confirm", asked.append)
    invite = Invite(bytes(32), network, ((bytes(32), address),), None)
    join.configure(parser := ArgumentParser())
    with pytest.raises(UserError, match="nothing was dialled"):
        enrolment.enrol(parser.parse_args([str(invite), "--home", str(tmp_path / "a"), "--temporary"]))
    assert address in asked[0]


@pytest.fixture
def unattended(tmp_path, monkeypatch):
    """Joins, and returns the addresses that it would have dialled. None is."""
    called = []

    async def refuse(ip, port):
        called.append(f"{ip}:{port}")
        raise ConnectionRefusedError

    async def no_router(*_):
        return False

    monkeypatch.setattr(addresses, "open_socket", refuse)
    monkeypatch.setattr(addresses, "answers_at_first_hop", no_router)
    monkeypatch.setattr(enrolment, "fetch_run", partial(fetch_run, seconds=0.5))
    monkeypatch.setattr(first_call, "PATIENCE_SECONDS", 0)
    for stream in "stdin", "stdout", "stderr":
        monkeypatch.setattr(f"sys.{stream}", StringIO())

    def run(invite, *words):
        join.configure(parser := ArgumentParser())
        with pytest.raises(UserError):
            enrolment.enrol(
                parser.parse_args([str(invite), "--home", str(tmp_path / "a"), "--temporary", *words])
            )
        return set(called)

    return run


def naming(network, *places):
    contacts = tuple((Identity(bytes([n]) * 32).key, place) for n, place in enumerate(places))
    return Invite(bytes(32), network, contacts, None)


@pytest.mark.parametrize(("network", "address"), [("machine", "127.0.0.1:1"), ("private", "10.0.0.1:1")])
def test_an_unattended_join_calls_no_private_address_on_an_invitations_word(unattended, network, address):
    assert not unattended(naming(network, address))


@pytest.mark.parametrize("words", [["--private-network"], ["--address", "10.0.0.2:1"]])
def test_no_contact_outside_a_private_network_can_open_it_to_an_unattended_join(unattended, words):
    assert unattended(naming("private", "11.0.0.1:1", "10.0.0.1:1", "127.0.0.1:1"), *words) == {"10.0.0.1:1"}


def test_the_option_for_a_private_network_does_not_open_loopback(unattended):
    assert not unattended(naming("machine", "127.0.0.1:1"), "--private-network")


def test_an_owner_that_listens_on_loopback_has_it_called_and_nothing_else(unattended):
    invite = naming("machine", "11.0.0.1:1", "10.0.0.1:1", "127.0.0.1:1")
    assert unattended(invite, "--listen", "127.0.0.1:2") == {"127.0.0.1:1"}


@pytest.mark.parametrize("network", ["machine", "internet"])
def test_loopback_is_called_for_a_run_that_this_user_has_there(collective, unattended, network):
    """Its peer need not be up yet, and may be behind a proxy."""
    collective.found()
    home = Home(collective.folder / "organizer")
    home.save_settings(replace(home.settings(), network=network))
    invite = Invite(home.run_blob().digest, "machine", ((home.identity().key, "127.0.0.1:1"),), None)
    assert unattended(invite) == ({"127.0.0.1:1"} if network == "machine" else set())


def test_a_port_on_loopback_is_called_if_a_peer_listens_there_and_not_if_another_program_does(
    collective, unattended
):
    collective.found(address := collective.address())
    peer = collective.join("organizer")
    peer.until(lambda: peer.events("started"))
    with socket.create_server(("127.0.0.1", 0)) as other:
        assert unattended(naming("machine", address, f"127.0.0.1:{other.getsockname()[1]}")) == {address}


def test_a_renewed_line_does_not_change_the_network_of_a_folder(collective):
    collective.found()
    home = Home(collective.folder / "organizer")
    home.save_settings(replace(home.settings(), network="internet"))
    invite = Invite(home.run_blob().digest, "machine", ((home.identity().key, "127.0.0.1:1"),), None)
    join.configure(parser := ArgumentParser())
    enrolment.enrol(parser.parse_args([str(invite), "--home", str(home.path), "--temporary"]))
    assert home.settings().network == "internet"


def test_that_call_carries_no_byte_that_the_inviter_chose():
    def fixed_bytes(choice):
        calls = [Greeting(Credentials(Identity(bytes(32)), choice), choice).output for _ in range(32)]
        return [column[0] if len(set(column)) == 1 else None for column in zip(*calls, strict=True)]

    assert fixed_bytes(bytes(32)) == fixed_bytes(b"\n" * 32)
