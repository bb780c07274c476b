"""Nobody signs an invitation's network, so it must not open more addresses than the run's founder did."""

from argparse import ArgumentParser
from io import StringIO

import pytest
from msgspec.structs import replace

from swarmgrad.cli import enrolment, join
from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net.greeting import Credentials, Greeting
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a user's own swarm gives the same line")
def test_an_unattended_join_calls_no_private_address_on_an_invitations_word(tmp_path, monkeypatch):
    """Nothing is dialled."""
    called = []

    async def fetch_run(_, contacts, __):
        called.extend(contacts)
        raise UserError("nobody answers")

    monkeypatch.setattr(enrolment, "fetch_run", fetch_run)
    for stream in "stdin", "stdout", "stderr":
        monkeypatch.setattr(f"sys.{stream}", StringIO())
    invite = Invite(bytes(32), "machine", ((bytes(32), "127.0.0.1:1"),), None)
    join.configure(parser := ArgumentParser())
    with pytest.raises(UserError):
        enrolment.enrol(parser.parse_args([str(invite), "--home", str(tmp_path / "a"), "--temporary"]))
    assert not called


def test_that_call_carries_no_byte_that_the_inviter_chose():
    def fixed_bytes(choice):
        calls = [Greeting(Credentials(Identity(bytes(32)), choice), choice).output for _ in range(32)]
        return [column[0] if len(set(column)) == 1 else None for column in zip(*calls, strict=True)]

    assert fixed_bytes(bytes(32)) == fixed_bytes(b"\n" * 32)
