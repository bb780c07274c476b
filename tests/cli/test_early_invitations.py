"""A key without its folder does not set out from a block at which one liar could have had the say.

No peer is started, and nothing is dialled.
"""

import re
import time
from argparse import ArgumentParser
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.cli import enrolment, join
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.node.storage.store import DATABASE, Store


@pytest.fixture
def invite(tmp_path, monkeypatch, cli):
    """Runs the organizer's `invite`."""

    async def fetch_run(*_):
        return bytes(Home(organizer).run_blob().data)

    (file := tmp_path / "run.toml").write_text('name = "n"\nsteps = 9\n[task]\nname = "synthetic"')
    cli("init", file, "--home", organizer := tmp_path / "organizer", "--address", "198.51.100.1:1")
    monkeypatch.setattr(enrolment, "fetch_run", fetch_run)
    monkeypatch.setattr(enrolment, "confirm", lambda _: True)
    return lambda *words: read_invite(cli("invite", "--home", organizer, *words))


@pytest.fixture
def lost(tmp_path):
    (home := Home(tmp_path / "member")).create_identity()
    return home


def enrol(home, *line):
    join.configure(parser := ArgumentParser())
    enrolment.enrol(
        parser.parse_args([*map(str, line), "--home", str(home.path), "--temporary", "--private-network"])
    )
    assert home.run_file.exists()


def code_in_refusal(home, line):
    with pytest.raises(UserError, match="invite --renew") as refusal:
        enrol(home, line)
    assert not home.run_file.exists()
    return re.search(r"--code (\w+)", str(refusal.value))[1]


@pytest.mark.parametrize("hours", [2, 0, -2], ids=["old", "new", "postdated"])
def test_a_lost_folder_needs_a_line_from_after_its_loss(invite, lost, hours):
    first = replace(invite(), made_at=int(time.time()) - hours * 3600)
    code = code_in_refusal(lost, first)
    assert code_in_refusal(lost, invite("--renew", "--code", "0" * 12)) == code
    enrol(lost, answer := invite("--renew", first, "--code", code.upper()))
    for path in set(lost.path.iterdir()) - {lost.key_file}:
        path.unlink()
    assert code_in_refusal(lost, answer) != code


def test_the_command_with_which_a_lost_folder_came_back_resumes_it(invite, lost):
    enrol(lost, line := invite("--renew", "--code", code_in_refusal(lost, invite("--renew"))))
    Store(lost.path).close()  # As its peer does.
    enrol(lost, line)


def test_the_first_invitation_does_not_replace_that_line_before_a_block_has_come(invite, lost):
    code = code_in_refusal(lost, first := invite())
    enrol(lost, replace(invite("--renew", "--code", code), anchor=(anchor := (25, bytes(32)))))
    Store(lost.path).close()
    saved = lost.settings()
    for line in first, replace(first, anchor=(99, bytes(32)), made_at=first.made_at + 3600, trust=None):
        enrol(lost, line)
        kept = lost.settings()
        assert (kept.anchor, kept.trust, kept.invited_at) == (anchor, saved.trust, saved.invited_at)


def test_a_line_for_a_new_code_replaces_a_block_that_nobody_has(invite, lost, cli, capsys):
    code = code_in_refusal(lost, first := invite())
    enrol(lost, replace(invite("--renew", "--code", code), anchor=(25, bytes(32))))
    Store(lost.path).close()
    enrol(lost, replace(first, anchor=(7, bytes(32)), code=code))
    new_code = re.findall(r"--code (\w+)", capsys.readouterr().out)[-1]
    assert new_code != code and lost.settings().anchor[0] == 25
    enrol(lost, replace(first, anchor=(8, bytes(32)), code=new_code))
    enrol(lost, first)
    assert lost.settings().anchor[0] == 8


def test_a_folder_that_has_reached_that_block_takes_any_line_again(invite, lost, monkeypatch):
    code = code_in_refusal(lost, first := invite())
    enrol(lost, replace(invite("--renew", "--code", code), anchor=(25, bytes(32))))
    Store(lost.path).close()
    monkeypatch.setattr(enrolment, "stored_view", lambda _: SimpleNamespace(state=SimpleNamespace(height=25)))
    enrol(lost, replace(first, anchor=(99, bytes(32))))
    assert lost.settings().anchor[0] == 99 and not lost.code_file.exists()


def test_a_line_that_claims_a_swarm_of_seven_needs_the_code_too(invite, lost):
    code_in_refusal(lost, replace(line := invite(), trust=replace(line.trust, faulty=2)))


def test_so_does_a_run_on_one_machine(invite, lost, monkeypatch):
    monkeypatch.setattr(enrolment, "_check_network", lambda *_: None)
    monkeypatch.setattr(enrolment, "is_attended", lambda: True)
    code_in_refusal(lost, replace(invite(), network="machine"))


def test_a_newcomer_needs_none(invite, tmp_path):
    enrol(Home(tmp_path / "newcomer"), replace(invite(), made_at=0))


def test_a_mistyped_code_gets_no_answer_and_a_folder_that_is_behind_gives_none(invite, cli, tmp_path):
    command, ahead = ["invite", "--home", tmp_path / "organizer"], replace(invite(), anchor=(5, bytes(32)))
    assert "12 digits" in cli(*command, "--renew", "--code", "0" * 11, fails=True)
    assert "catch up" in cli(*command, "--renew", ahead, "--code", "0" * 12, fails=True)


@pytest.mark.parametrize("gives_its_line", [True, False])
def test_a_folder_that_has_lost_its_ledger_and_its_bookmark_needs_the_code(invite, tmp_path, gives_its_line):
    enrol(home := Home(tmp_path / "member"), first := invite())
    enrol(home, first)
    (home.path / DATABASE).unlink()
    with pytest.raises(UserError, match="invite --renew") as refusal:
        enrol(home, *[first] * gives_its_line)
    enrol(home, invite("--renew", first, "--code", re.search(r"--code (\w+)", str(refusal.value))[1]))


@pytest.mark.parametrize("content", [b"", bytes(1 << 14), b"junk" * 4096], ids=["empty", "zeros", "junk"])
def test_so_does_one_whose_ledger_cannot_be_read(invite, tmp_path, content):
    enrol(home := Home(tmp_path / "member"), first := invite())
    (home.path / DATABASE).write_bytes(content)
    for _ in range(2):
        with pytest.raises(UserError, match="invite --renew") as refusal:
            enrol(home)
    enrol(home, invite("--renew", first, "--code", re.search(r"--code (\w+)", str(refusal.value))[1]))


def test_a_ledger_whose_blocks_can_be_rescued_needs_no_code(invite, tmp_path):
    enrol(home := Home(tmp_path / "member"), invite())
    with closing(Store(home.path)) as store:
        store.append(1, b"a block")
    with (home.path / DATABASE).open("r+b") as file:
        file.write(b"junk" * 64)
    damaged = (home.path / DATABASE).read_bytes()
    enrol(home)
    assert (home.path / DATABASE).read_bytes() == damaged
