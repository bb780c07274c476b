"""A key without its folder does not set out from a block at which one liar could have had the say."""

import time
from argparse import ArgumentParser
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from swarmgrad.cli import enrolment, join
from swarmgrad.cli.main import main
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup.invitations import read_invite


@pytest.mark.parametrize(
    ("has_key", "hours", "faulty", "refused"),
    [(True, 2, 0, True), (True, 0, 0, False), (True, 2, 2, False), (False, 2, 0, False)],
    ids=["the first invitation", "a renewed one", "one from a swarm of seven", "a newcomer"],
)
def test_a_lost_folder_needs_a_late_invitation(
    tmp_path, monkeypatch, capsys, has_key, hours, faulty, refused
):
    """No peer is started, and nothing is dialled."""

    async def fetch_run(*_):
        return bytes(Home(organizer).run_blob().data)

    organizer, member = tmp_path / "organizer", Home(tmp_path / "member")
    (file := tmp_path / "run.toml").write_text('name = "n"\nsteps = 9\n[task]\nname = "synthetic"')
    assert main(["init", str(file), "--home", str(organizer), "--address", "127.0.0.1:1"]) == 0
    assert main(["invite", "--home", str(organizer)]) == 0
    invite = read_invite(capsys.readouterr().out.splitlines()[-1])
    invite = replace(
        invite, made_at=int(time.time()) - hours * 3600, trust=replace(invite.trust, faulty=faulty)
    )
    if has_key:
        member.path.mkdir()
        member.create_identity()
    monkeypatch.setattr(enrolment, "fetch_run", fetch_run)
    monkeypatch.setattr(enrolment, "confirm", lambda _: True)
    join.configure(parser := ArgumentParser())
    with pytest.raises(UserError, match="invite --renew") if refused else nullcontext():
        enrolment.enrol(parser.parse_args([str(invite), "--home", str(member.path)]))
    assert member.run_file.exists() != refused
