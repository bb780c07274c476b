"""A public run with real peers: the example's sign-up page, and watchers."""

import json
import re
import runpy
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest

from swarmgrad.cli.main import main
from swarmgrad.signup import UserError, has_lapsed, invitation

PAGE = Path(__file__).parents[2] / "examples/signup.py"


def test_people_sign_up_on_the_example_page_until_its_key_is_revoked(collective):
    collective.found()
    home, key, codes = (collective.folder / name for name in ("organizer", "signup.key", "codes.txt"))
    made = collective.command("invite", "--home", home, "--delegate", "--per-day", 2)
    key.write_text(made.stdout)
    codes.write_text("\ufeffred\r\ngreen \r\n\r\nblue\r\n", "utf-8")
    assert len({invitation(made.stdout) for _ in range(200)}) == 200
    organizer = collective.join("organizer").takes_part()

    words = [sys.executable, PAGE, key, codes, "--port=0", f"--home={home}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as page:
        try:
            address, browser = page.stdout.readline().strip(), build_opener(ProxyHandler({}))

            def sign_up(code):
                with browser.open(address, f"code={code}".encode()) as answer:
                    return re.search("swarmgrad join (.*)</pre>", answer.read().decode())[1]

            for wrong in "", "pink":
                with pytest.raises(HTTPError, match="403"):
                    sign_up(wrong)
            assert sign_up("red") == sign_up("red")
            for peer in [collective.join(code, sign_up(code)) for code in ("red", "green")]:
                peer.until(lambda peer=peer: peer.events("computed"))
            third = collective.join("blue", sign_up("blue"))
            third.until(lambda: "today's sign-ups are used up" in third.output)
            collective.succeed("invite", "--home", home, "--revoke", made.stderr.split()[-1])
            assert third.wait() == 2 and "withdrawn" in third.output
            with pytest.raises(HTTPError, match="503"):
                sign_up("blue")
        finally:
            page.kill()
    assert len(organizer.events("joined")) == 2


def test_status_shows_a_teams_credit_and_where_the_time_went(collective):
    collective.found(steps=60, min_peers=3)
    lines = dict(zip("ab", collective.invite(2), strict=True))
    peers = [
        collective.join(name, line, "--name", name, "--team", "Night Owls") for name, line in lines.items()
    ]
    assert [peer.wait() for peer in (collective.join("organizer"), *peers)] == [0, 0, 0]
    seen = json.loads(collective.succeed("status", peers[0].home, "--json"))
    (team,), mine = seen["teams"], seen["peers"][seen["me"]]
    assert (team["name"], team["members"]) == ("Night Owls", 2)
    assert team["batches"] == sum(row["batches"] for row in seen["peers"][1:])
    assert 0 < mine["batches"] <= sum(event["batches"] for event in peers[0].events("computed"))
    assert min(seen["time_shares"].values()) > 0 and sum(seen["time_shares"].values()) == pytest.approx(1)
    told = collective.succeed("status", peers[0].home)
    assert "% training" in told and "a (Night Owls)" in told


def test_outsiders_watch_verify_and_export(collective):
    collective.found()
    home = collective.folder / "organizer"
    line = collective.succeed("invite", "--home", home, "--watch").strip()
    organizer = collective.join("organizer").takes_part()
    collective.join("member", *collective.invite()).takes_part()
    first, second = (collective.start("watch", name, line) for name in "ab")
    first.follows()
    second.follows()
    first.leave()
    collective.succeed("verify", first.home)
    exported = collective.succeed("export", first.home, collective.folder / "model.safetensors")
    assert any(event["state_hash"] in exported for event in organizer.events("applied"))
    assert "only watches" in collective.succeed("status", second.home)
    assert "only for watching" in collective.command("join", "--home", first.home).stderr
    assert "nothing to leave" in collective.command("leave", "--home", first.home).stderr
    collective.start("watch", "a").follows()
    collective.succeed("invite", "--home", home, "--revoke", line)
    assert second.wait() == 2 and "withdrawn" in second.output
    assert len(organizer.events("joined")) == 1


def test_a_watcher_of_an_open_run_takes_no_seat_until_it_joins(collective):
    collective.found(admission="open")
    organizer = collective.join("organizer").takes_part()
    watcher = collective.start("watch", "a", *collective.invite())
    watcher.follows()
    watcher.follows(100)
    watcher.leave()
    assert not organizer.events("joined")
    collective.join("a").takes_part()


def test_two_things_to_withdraw_are_refused_since_one_would_stay(collective, cli):
    collective.found()
    words = "invite", "--home", collective.folder / "organizer"
    key, line, other = cli(*words, "--delegate"), cli(*words), cli(*words)
    known = collective.command(*words, "--watch").stderr.split()[-1]
    for two in (known, line), (f"{known},", key), (line, key), (line, other), (line, "--revoke", other):
        assert "one at a time" in cli(*words, "--revoke", *two, fails=True)
    assert "Withdrew 1" in cli(*words, "--revoke", "swarmgrad", "join", line[:40], line[40:])


def test_mistakes_with_keys_get_one_clear_line(collective, cli):
    collective.found()
    words = "invite", "--home", (home := collective.folder / "organizer")
    key, line = cli(*words, "--delegate"), cli(*words)
    assert "add --delegate" in cli(*words, "--uses", 5, fails=True)
    assert "max_invitations" in cli(*words, "--delegate", "--uses", 500, fails=True)
    assert "no key with that id" in cli(*words, "--revoke", "0" * 12, fails=True)
    assert "Withdrew 1" in cli(*words, "--revoke", key)
    assert "not an invitation" in collective.command("join", key, "--home", home.parent / "a").stderr
    assert "a member's folder" in collective.command("watch", "--home", home).stderr
    for wrong, complaint in (line, "not a sign-up key"), (key[:-9], "cut short"):
        with pytest.raises(UserError, match=complaint):
            invitation(wrong)


def test_no_invitation_is_printed_whose_place_a_key_could_take_unseen(collective, cli):
    collective.found(max_invitations=4)
    words = "invite", "--home", collective.folder / "organizer"
    organizer = collective.join("organizer").takes_part()
    collective.join("member", *collective.invite()).takes_part()
    cli(*words, "--delegate", "--uses", 2)
    organizer.leave()
    assert "sign-up key can take" in cli(*words, "--count", 2, fails=True)
    cli(*words)
    collective.join("organizer").takes_part()
    cli(*words, "--count", 2)


def test_nor_while_the_organizers_running_peer_has_not_told_the_ledger(collective, cli, monkeypatch):
    collective.found(max_invitations=1)
    words = "invite", "--home", collective.folder / "organizer"
    cli(*words, "--delegate")
    organizer = collective.join("organizer").takes_part()
    organizer.process.send_signal(signal.SIGSTOP)
    with monkeypatch.context() as impatient:
        impatient.setattr("swarmgrad.cli.invite.BLOCK_SECONDS", 0)
        assert "none was issued" in cli(*words, fails=True)
    organizer.process.send_signal(signal.SIGCONT)
    organizer.advances(50)
    collective.join("member", cli(*words)).takes_part()


def test_an_interrupted_wait_for_a_block_leaves_no_unprinted_invitation(collective, cli, monkeypatch):
    collective.found()
    words = "invite", "--home", collective.folder / "organizer"
    cli(*words, "--delegate")
    collective.join("organizer").takes_part().process.send_signal(signal.SIGSTOP)
    with monkeypatch.context() as interrupted:
        clock = SimpleNamespace(monotonic=lambda: 0, sleep=Mock(side_effect=KeyboardInterrupt))
        interrupted.setattr("swarmgrad.cli.invite.time", clock)
        assert main([*map(str, words), "--count", "30"])
    assert "Withdrew 0," in cli(*words, "--withdraw-unused")


@pytest.mark.parametrize("end", ["revoked", "all withdrawn", "successor"])
def test_the_page_replaces_only_a_line_that_has_lapsed_unused(collective, cli, end):
    collective.found()
    home, key, codes = (collective.folder / name for name in ("organizer", "signup.key", "codes.txt"))
    words, options = ("invite", "--home", home), SimpleNamespace(key=key, codes=codes, home=home)
    line_for = runpy.run_path(str(PAGE))["invitation_for"]
    key.write_text(cli(*words, "--delegate", "--per-day", 2))
    organizer = collective.join("organizer").takes_part()
    used, unused = line_for("red", options), line_for("green", options)
    member = collective.join("red", used).takes_part()
    assert line_for("green", options) == unused
    if end == "successor":
        member.leave()
        organizer.leave()
        cli("init", collective.folder / "run.toml", "--from", home)
    else:
        cli(*words, *(("--revoke", key.read_text()) if end == "revoked" else ("--withdraw-unused",)))
        organizer.until(lambda: has_lapsed(unused, home))
    key.write_text(cli(*words, "--delegate"))
    assert line_for("red", options) == used
    assert unused != line_for("green", options) == line_for("green", options)


def test_an_open_run_prints_no_line_for_watchers_that_would_admit_members(collective, cli):
    collective.found(admission="open")
    assert "anybody may join" in cli(
        "invite", "--home", collective.folder / "organizer", "--watch", fails=True
    )
