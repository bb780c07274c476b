"""Nobody signs an invitation's network, so it must not open more addresses than the run's founder did."""

from argparse import ArgumentParser

import pytest
from msgspec.structs import replace

from swarmgrad.cli import enrolment, join
from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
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
