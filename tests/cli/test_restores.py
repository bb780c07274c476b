"""Backups, lost files and reboots of a run's only voter, with the real commands."""

import re
import shutil

import pytest

from swarmgrad.node.home import Home
from swarmgrad.node.marks import Marks
from swarmgrad.node.succession.swap import swap


def kill(*peers):
    for peer in peers:
        peer.process.kill()
        peer.wait()


def waits(peer):
    """Whether it asks for its owner's word, and takes no part."""
    peer.until(lambda: peer.events("resumed") or "--moved" in peer.output)
    return not peer.events("resumed")


def refuses(peer):
    """Whether it exits as a retired folder, without having taken part."""
    return waits(peer) and peer.wait() == 2 and "was retired" in peer.output


def restore_in_place(backup, home):
    """Like `rsync -a --delete`, it leaves alone the files that have not changed."""
    for path in [path for path in home.rglob("*") if path.is_file()]:
        kept = backup / path.relative_to(home)
        if not (kept.exists() and kept.read_bytes() == path.read_bytes()):
            path.unlink()
    shutil.copytree(
        backup, home, dirs_exist_ok=True, ignore=lambda _, names: [n for n in names if n == "key"]
    )


def reboot(folder):
    home = Home(folder)
    for path in Marks(home, home.run_blob().digest).outers:
        path.unlink()


@pytest.mark.parametrize("rebooted", [False, True])
def test_an_organizer_restored_in_place_waits_for_a_member_and_catches_up(collective, rebooted):
    collective.found()
    home = collective.folder / "organizer"
    backup = shutil.copytree(home, collective.folder / "backup")
    organizer = collective.join("organizer")
    member = collective.join("member", *collective.invite()).takes_part()
    member.advances()
    kill(organizer, member)
    saved = member.step
    restore_in_place(backup, home)
    if rebooted:
        reboot(home)
    organizer = collective.join("organizer")
    assert waits(organizer)
    organizer = collective.vouch_for(organizer, collective.join("member"))
    assert organizer.takes_part().events("resumed")[0]["step"] >= saved
    organizer.advances()


def test_a_folder_whose_copy_has_gone_on_elsewhere_begins_no_second_ledger(collective):
    """The original's marks are sound, and its friend had gone to sleep before it stopped."""
    collective.found()
    organizer = collective.join("organizer")
    friend = collective.join("friend", *collective.invite()).takes_part()
    friend.advances()
    friend.leave()
    organizer.leave()
    home = Home(organizer.home)
    marks = {path: path.read_bytes() for path in Marks(home, home.run_blob().digest).outers}
    shutil.copytree(home.path, collective.folder / "copy")
    copy, friend = collective.join("copy", "--moved"), collective.join("friend")
    copy.takes_part().advances()
    kill(copy, friend)
    for path, mark in marks.items():
        path.write_bytes(mark)  # As if the copy had run on another machine.
    original = collective.join("organizer")
    original.until(lambda: original.events("paused") or original.events("committed"))
    assert not original.events("committed")
    friend = collective.join("friend")
    original.until(lambda: original.step >= copy.step or original.process.poll() is not None)
    hashes = {event["step"]: event["state_hash"] for event in copy.events("applied")}
    assert all(hashes.get(e["step"], e["state_hash"]) == e["state_hash"] for e in original.events("applied"))
    assert not original.events("rival") and not friend.events("rival")


def reboot_the_only_voter(collective):
    collective.found(min_peers=1)
    (organizer := collective.join("organizer")).advances()
    kill(organizer)
    reboot(organizer.home)
    organizer = collective.join("organizer")
    assert waits(organizer)
    organizer.leave()


def test_after_a_reboot_the_only_voter_needs_its_owners_word_once(collective):
    reboot_the_only_voter(collective)
    kill(collective.join("organizer", "--moved").takes_part())
    organizer = collective.join("organizer")
    assert not waits(organizer)
    organizer.advances()


DIES_AS_IT_RESUMES = """
import os, sys
if "--moved" in sys.orig_argv:
    from swarmgrad.node.events import EventLog

    def write(log, event, *fields, sound=EventLog.write):
        written = sound(log, event, *fields)
        if event == "resumed":
            os._exit(9)
        return written

    EventLog.write = write
"""


def test_its_owners_word_is_kept_before_the_log_says_that_it_has_resumed(collective):
    (collective.folder / "sitecustomize.py").write_text(DIES_AS_IT_RESUMES)
    reboot_the_only_voter(collective)
    assert collective.join("organizer", "--moved").wait() == 9
    assert not waits(collective.join("organizer"))


def test_a_retired_folder_of_the_only_voter_does_not_go_on(collective):
    collective.found(min_peers=1)
    (organizer := collective.join("organizer")).advances()
    assert "stop it" in collective.command("retire", organizer.home).stderr
    organizer.leave()
    collective.succeed("retire", organizer.home)
    for _ in range(2):
        assert refuses(collective.join("organizer"))


def test_retired_originals_do_not_vouch_for_each_other_and_nor_do_their_copies(collective):
    collective.found(min_peers=2)
    (invitation,) = collective.invite()
    peers = collective.join("organizer"), collective.join("member", invitation).takes_part()
    peers[1].advances()
    kill(*peers)
    for peer in peers:
        collective.succeed("retire", peer.home)
        shutil.copytree(peer.home, f"{peer.home} moved")
        reboot(peer.home)
    assert all(map(refuses, [collective.join("organizer"), collective.join("member")]))
    first, second = collective.join("organizer moved"), collective.join("member moved")
    assert waits(first) and waits(second)
    kill(first)
    for copy in collective.join("organizer moved", "--moved"), second:
        copy.advances()


def test_a_pair_that_is_restored_from_backups_at_a_reboot_waits_for_an_owners_word(collective):
    collective.found(min_peers=2)
    (invitation,) = collective.invite()
    peers = collective.join("organizer"), collective.join("member", invitation).takes_part()
    peers[1].advances()
    kill(*peers)
    for peer in peers:
        shutil.copytree(peer.home, f"{peer.home} restored")
        reboot(peer.home)
    first, second = collective.join("organizer restored"), collective.join("member restored")
    assert waits(first) and waits(second)
    kill(first)
    collective.join("organizer restored", "--moved").advances()


def test_a_members_backup_from_the_founders_time_alone_needs_a_coded_line(collective):
    collective.found(min_peers=1)
    invitation, *_ = collective.invite(12)
    organizer, member = collective.join("organizer"), collective.join("member", invitation)
    organizer.until(lambda: organizer.events("joined"))
    member.follows()
    kill(member)
    reboot(member.home)
    (member := collective.join("member")).follows()
    kill(member)
    shutil.copytree(member.home, collective.folder / "backup")
    backup = collective.join("backup")
    assert backup.wait() == 2
    words = "invite", "--home", organizer.home, "--renew", "--code"
    line = collective.succeed(*words, re.search(r"--code (\w+)", backup.output)[1]).strip()
    for _ in range(2):
        (backup := collective.join("backup", line)).follows()
        kill(backup)


def test_a_successor_that_was_left_is_retired_with_its_folder(collective, cli):
    collective.found(min_peers=1)
    assert collective.join("organizer", "--steps", 5).wait() == 0
    home = Home(collective.folder / "organizer")
    cli("init", collective.folder / "run.toml", "--from", home.path)
    successor = home.run_file.read_bytes()
    cli("switch", home.run().origin.run_id.hex(), "--home", home.path)
    cli("retire", home.path)
    swap(home, successor, ())  # As when it follows its copy there.
    assert refuses(collective.join("organizer"))


def test_a_folder_is_retired_from_another_account_or_container_too(collective, cli, monkeypatch, tmp_path):
    collective.found(min_peers=1)
    (organizer := collective.join("organizer")).advances()
    kill(organizer)
    monkeypatch.setattr("swarmgrad.node.marks.machines_place", lambda: tmp_path / "other memory")
    monkeypatch.setattr("swarmgrad.node.marks.spare_places", list)
    cli("retire", organizer.home)
    assert refuses(collective.join("organizer"))
    (organizer := collective.join("organizer", "--moved")).advances()
    kill(organizer)
    assert not waits(collective.join("organizer"))


def test_a_key_that_is_put_back_after_a_refused_join_does_not_begin_the_run_again(collective):
    collective.found()
    (invitation,) = collective.invite()
    organizer = collective.join("organizer")
    member = collective.join("member", invitation).takes_part()
    assert collective.join("again", invitation).wait() == 2
    member.advances()
    kill(organizer, member)
    again = collective.folder / "again"
    shutil.copy(organizer.home / "key", again)
    assert Marks(Home(again), Home(again).run_blob().digest).last_vote() is None
    peer = collective.join("again")
    peer.until(lambda: peer.events("paused") or peer.events("resumed"))
    assert not peer.events("resumed")


def test_founding_again_from_the_same_key_or_backup_gives_another_id(collective):
    address, home, file = (
        collective.address(),
        collective.folder / "organizer",
        collective.folder / "run.toml",
    )
    collective.found(address)
    ids = [Home(home).run_blob().digest]
    backup = shutil.copytree(home, collective.folder / "backup")
    for _ in range(2):
        collective.succeed("init", file, "--from", home, "--at-step", 0)
        ids.append(Home(home).run_blob().digest)
        shutil.rmtree(home)
        shutil.copytree(backup, home)
    shutil.rmtree(home)
    shutil.copytree(backup, home, ignore=lambda _, names: set(names) - {"key"})
    collective.found(address)
    assert len({*ids, Home(home).run_blob().digest}) == 4


def test_a_successor_and_a_switch_back_do_not_bless_a_copy(collective):
    collective.found(min_peers=1)
    home = collective.folder / "organizer"
    backup = shutil.copytree(home, collective.folder / "backup")
    (organizer := collective.join("organizer")).advances()
    organizer.leave()
    shutil.rmtree(home)
    shutil.copytree(backup, home)
    collective.succeed("init", collective.folder / "run.toml", "--from", home, "--at-step", 0)
    collective.succeed("switch", Home(home).run().origin.run_id.hex(), "--home", home)
    assert waits(collective.join("organizer"))
