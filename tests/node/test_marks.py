"""Which folders count as current, unproven or lost."""

import errno
import os
import re
import shutil
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import pytest
from msgspec import structs

from swarmgrad.errors import UserError, describe
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node import marks
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.home import Home
from swarmgrad.node.marks import INNER, Marks
from swarmgrad.node.setup.founding import settle
from swarmgrad.node.storage.mounts import file_system
from swarmgrad.node.storage.store import DATABASE, Store
from swarmgrad.node.succession.lineage import earlier
from swarmgrad.node.succession.swap import install, swap
from swarmgrad.protocol.core_jobs import WalRecord
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Origin
from swarmgrad.protocol.types.signing import member_of


@pytest.fixture(scope="module")
def run():
    return Simulation([Profile()], 0).run.encode()


@pytest.fixture
def home(tmp_path, run, monkeypatch):
    monkeypatch.setattr(marks, "machines_place", lambda: tmp_path / "memory")
    monkeypatch.setattr(marks, "_SPARE_MEMORIES", ())
    home = Home(tmp_path / "home")
    home.create_identity()
    settle(home, run, fresh=True)
    return home


def marks_of(home):
    return Marks(home, home.run_blob().digest)


def start(home):
    with closing(Store(home.path)) as store:
        memory = marks_of(home).recall(store, home.run(), FakeVerifier())
    return "lost" if memory.blank else "unproven" if memory.unproven else "current"


def vote(home, round, *, marked=True, unproven_through=0):
    record = WalRecord(1, round, round)
    with closing(Store(home.path)) as store:
        store.put(WAL_RECORD, encode(record))
    if marked:
        mine = marks_of(home)
        mine.resumed(unproven_through)
        mine.voted(record)


def reboot(home):
    for path in marks_of(home).outers:
        shutil.rmtree(path.parent)


@pytest.mark.parametrize(("kind", "outcomes"), [("tmpfs", ["current", "lost"]), ("ext4", ["unproven"] * 2)])
def test_a_logout_keeps_a_spare_mark_in_memory_but_none_is_put_on_a_disk(
    home, tmp_path, monkeypatch, kind, outcomes
):
    monkeypatch.setattr(marks, "_SPARE_MEMORIES", (tmp_path / "absent", tmp_path))
    monkeypatch.setattr(marks, "file_system", lambda _: kind)
    vote(home, 0)
    shutil.copytree(home.path, tmp_path / "backup")
    vote(home, 1)
    shutil.rmtree(marks.machines_place())
    assert start(home) == outcomes[0]
    shutil.copytree(tmp_path / "backup", home.path, dirs_exist_ok=True)
    assert start(home) == outcomes[1]


def test_a_folder_is_current_until_a_reboot_even_if_it_was_killed_before_a_mark(home):
    assert start(home) == "current"
    vote(home, 0)
    assert start(home) == "current"
    vote(home, 1, marked=False)
    assert start(home) == "current"
    reboot(home)
    assert start(home) == start(home) == "unproven"


def test_a_folder_that_follows_or_migrates_to_a_run_is_unproven(home):
    swap(home, structs.replace(home.run(), name="next").encode(), ())
    assert start(home) == "unproven"


def go_on(home, name="next", *, fresh=False):
    """Returns where the folder keeps the run that it has left."""
    left = earlier(home, home.run_blob().digest)
    swap(home, structs.replace(home.run(), name=name).encode(), (), fresh=fresh)
    return left


def restore(backup, home):
    for path in home.path.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(backup, home.path, dirs_exist_ok=True)


@pytest.mark.parametrize("founder", [True, False])
def test_a_backup_from_just_before_a_successor_is_unproven(home, tmp_path, founder):
    vote(home, 0)
    backup = shutil.copytree(home.path, tmp_path / "backup")
    go_on(home, fresh=founder)
    restore(backup, home)
    assert start(home) == "unproven"
    install(home, go_on(home, "another"))
    assert start(home) == "unproven"


def test_a_successors_peer_sets_aside_the_mark_that_the_swap_could_not_see(home, tmp_path, monkeypatch):
    vote(home, 0)
    backup = shutil.copytree(home.path, tmp_path / "backup")
    successor = structs.replace(home.run(), origin=Origin(home.run_blob().digest, 0, (), ()))
    with monkeypatch.context() as other_account:
        other_account.setattr(marks, "machines_place", lambda: tmp_path / "other memory")
        swap(home, successor.encode(), ())
    with closing(Store(home.path)) as store:
        marks_of(home).recall(store, successor, FakeVerifier())
    restore(backup, home)
    assert start(home) == "unproven"


def test_a_folder_is_unproven_once_its_copy_has_gone_on_to_a_successor(home, tmp_path):
    vote(home, 0)
    go_on(Home(shutil.copytree(home.path, tmp_path / "copy")))
    assert start(home) == "unproven"


@pytest.mark.parametrize("founder", [True, False])
def test_an_undo_brings_the_proof_back_and_takes_it_from_the_successor(home, tmp_path, founder):
    vote(home, 0)
    first, second = go_on(home, fresh=founder), go_on(home, "third", fresh=founder)
    vote(home, 0)
    backup = shutil.copytree(home.path, tmp_path / "backup")
    install(home, second)
    install(home, first)
    assert start(home) == "current"
    restore(backup, home)
    assert start(home) == "unproven"


def test_an_old_copy_of_a_successor_gets_no_proof_by_undoing_it(home, tmp_path):
    vote(home, 0)
    first, second = go_on(home, fresh=True), go_on(home, "third", fresh=True)
    backup = shutil.copytree(home.path, tmp_path / "backup")
    vote(home, 0)
    restore(backup, home)
    for held in second, first:
        install(home, held)
        assert start(home) == "unproven"


def test_a_folder_stays_unproven_through_the_heights_at_which_a_copy_may_have_voted(home):
    vote(home, 0, unproven_through=1)
    assert start(home) == "unproven"


def test_an_old_damaged_block_does_not_bring_back_a_doubt_that_has_passed(home):
    swarm = Simulation([Profile()], 0, true_id=True)
    assert swarm.run_until(lambda: swarm.hosts[0].store.height() >= 5, 30)
    settle(home, swarm.run.encode())
    with closing(Store(home.path)) as store:
        store.append_many(1, swarm.hosts[0].store.records(1, 5))
    vote(home, 0, unproven_through=3)
    with closing(sqlite3.connect(home.path / DATABASE)) as database, database:
        database.execute("UPDATE ledger SET value = x'00' WHERE height = 2")
    assert start(home) == "current"


def test_a_copy_is_unproven_and_is_lost_once_the_original_has_voted(home, tmp_path):
    copy = Home(shutil.copytree(home.path, tmp_path / "copy"))
    assert (start(copy), start(home)) == ("unproven", "current")
    vote(home, 0)
    assert (start(copy), start(home)) == ("lost", "current")


def test_a_restore_in_place_is_lost_and_stays_so_after_a_reboot(home, tmp_path):
    vote(home, 0)
    shutil.copytree(home.path, tmp_path / "backup")
    vote(home, 1)
    shutil.copytree(tmp_path / "backup", home.path, dirs_exist_ok=True)
    assert start(home) == "lost"
    reboot(home)
    assert start(home) == "lost"


def test_a_database_that_has_dropped_its_last_vote_is_lost_even_after_a_reboot(home):
    vote(home, 0)
    before = (home.path / DATABASE).read_bytes()
    vote(home, 1)
    (home.path / DATABASE).write_bytes(before)
    reboot(home)
    assert start(home) == "lost"


@pytest.mark.parametrize("pattern", [DATABASE, f"{DATABASE}*"])
def test_a_loss_outlasts_a_start_that_is_cut_short(home, pattern):
    vote(home, 0)
    reboot(home)
    for path in home.path.glob(pattern):
        path.unlink()
    Store(home.path).close()
    assert start(home) == "lost"


def test_a_ledger_that_was_made_for_another_key_is_lost(home):
    home.key_file.unlink()
    home.create_identity()
    assert start(home) == "lost"


@pytest.mark.parametrize(
    "damage", [lambda m: b"", lambda m: m[:-1], lambda m: b"\1" + m[1:], lambda m: m + m]
)
def test_a_damaged_mark_counts_as_a_loss_until_the_next_vote(home, damage):
    (home.path / INNER).write_bytes(damage((home.path / INNER).read_bytes()))
    assert start(home) == "lost"
    vote(home, 0)
    assert start(home) == "current"


@pytest.mark.parametrize("trick", ["open", "link", "foreign"])
def test_a_place_that_others_control_is_neither_trusted_nor_written(home, tmp_path, monkeypatch, trick):
    outer = marks_of(home).outers[0]
    before = outer.read_bytes()
    if trick == "open":
        outer.parent.chmod(0o777)
    elif trick == "link":
        outer.parent.symlink_to(outer.parent.rename(tmp_path / "elsewhere"))
    else:
        monkeypatch.setattr(os, "getuid", lambda: outer.stat().st_uid + 1)
    with pytest.raises(marks.NoPlaceForMarks, match=re.escape(str(outer.parent))):
        vote(home, 0)
    assert start(home) == "unproven" and outer.read_bytes() == before


@pytest.fixture
def fill_memory(monkeypatch):
    """From that call on, no new file can be written whole."""

    def no_room(path, _):
        path.touch()
        raise OSError(errno.ENOSPC, "No space left on device")

    return lambda: monkeypatch.setattr(Path, "write_bytes", no_room)


def test_a_mark_follows_the_votes_although_the_memory_has_filled_up(home, tmp_path, fill_memory):
    vote(home, 0)
    backup = shutil.copytree(home.path, tmp_path / "backup")
    fill_memory()
    vote(home, 1)
    assert start(home) == "current"
    restore(backup, home)
    assert start(home) == "lost"


def test_no_vote_leaves_without_a_mark_and_the_error_names_the_full_folder(home, fill_memory):
    reboot(home)
    fill_memory()
    for attempt in marks.check_room, lambda: vote(home, 0):
        with pytest.raises(marks.NoPlaceForMarks) as failure:
            attempt()
        assert str(marks.machines_place()) in describe(failure.value) and not failure.value.is_full
        assert "free some space" in describe(failure.value)
    assert not list(marks.machines_place().iterdir())


def test_only_a_founder_needs_room_for_its_mark_to_get_a_folder(home, run, tmp_path, fill_memory):
    (newcomer := Home(tmp_path / "newcomer")).create_identity()
    own = structs.replace(home.run(), founders=(member_of(newcomer.identity(), ""),))
    fill_memory()
    with pytest.raises(marks.NoPlaceForMarks):
        settle(newcomer, own.encode(), fresh=True)
    settle(newcomer, run, fresh=True)
    assert newcomer.run_file.exists()


def test_a_start_sweeps_away_the_old_marks_of_folders_that_have_gone(home, run, tmp_path):
    outers = {}
    for name in "gone", "just gone", "asleep":
        (other := Home(tmp_path / name)).create_identity()
        settle(other, run, fresh=True)
        outers[name] = marks_of(other).outers[0]
        if "gone" in name:
            shutil.rmtree(other.path)
        if "just" not in name:
            os.utime(outers[name], (0, time.time() - 2 * marks.ORPHAN_SECONDS))
    start(home)
    assert [name for name, path in outers.items() if path.exists()] == ["just gone", "asleep"]


def test_resuming_from_a_restored_folder_does_not_vouch_for_the_same_backup(home, tmp_path):
    vote(home, 0)
    shutil.copytree(home.path, tmp_path / "backup")
    vote(home, 1)
    shutil.copytree(tmp_path / "backup", home.path, dirs_exist_ok=True)
    with closing(Store(home.path)) as store:
        (mine := marks_of(home)).recall(store, home.run(), FakeVerifier())
    mine.resumed(0)
    shutil.copytree(tmp_path / "backup", home.path, dirs_exist_ok=True)
    assert start(home) == "lost"


def test_the_example_service_keeps_its_marks_between_starts_and_shares_them_with_its_owner():
    lines = (Path(__file__).parents[2] / "examples" / "swarmgrad.service").read_text().splitlines()
    unit = dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))
    assert not unit.keys() & {"DynamicUser", "RemoveIPC", "TemporaryFileSystem"}
    assert any(f"sudo -u {unit['User']} " in line and "--moved" in line for line in lines)


def test_a_restored_folder_is_told_from_one_that_was_rebooted_renamed_or_retired(home, tmp_path):
    vote(home, 1)
    restored = Home(shutil.copytree(home.path, tmp_path / "restored"))
    renamed = Home(home.path.rename(tmp_path / "renamed"))
    (renamed.path / INNER).chmod(0o600)
    assert marks_of(restored).is_copy and not marks_of(renamed).is_copy
    marks_of(restored).resumed(0)
    marks_of(renamed).retire(renamed.path)
    assert not marks_of(restored).is_copy and not marks_of(renamed).is_copy


def restore_into_the_freed_inode(path, prepare):
    """`prepare` comes before each attempt, since another process may take that inode first."""
    for _ in range(100 if file_system(path) == "ext4" else 0):
        prepare()
        before, content = path.stat(), path.read_bytes()
        path.unlink()
        path.touch(before.st_mode)
        path.write_bytes(content)
        if path.stat().st_ino == before.st_ino:
            return
    pytest.skip("this file system is not known to reuse inodes and count their generations")


def test_a_restored_mark_is_a_copy_although_it_has_the_deleted_ones_number(home):
    vote(home, 1)
    restore_into_the_freed_inode(home.path / INNER, lambda: marks_of(home).resumed(0))
    assert marks_of(home).is_copy


def test_a_retired_folders_copy_starts_although_it_has_the_originals_numbers(home):
    def retire():
        marks_of(home).retire(home.path)
        with pytest.raises(UserError, match="was retired"):
            marks_of(home).refuse_if_retired()

    restore_into_the_freed_inode(home.key_file, retire)
    marks_of(home).refuse_if_retired()


@pytest.mark.parametrize("is_noted", [True, False], ids=["this release", "an earlier one"])
def test_the_archive_of_a_move_is_a_copy_when_it_is_restored_again(home, tmp_path, is_noted):
    vote(home, 1)
    if not is_noted:
        (home.path / marks.INODE).unlink()
    marks_of(home).retire(home.path)
    vote(Home(shutil.copytree(home.path, tmp_path / "moved")), 2)
    shutil.rmtree(tmp_path / "memory")
    assert marks_of(Home(shutil.copytree(home.path, tmp_path / "restored"))).is_copy


@pytest.mark.parametrize("restarts", [False, True])
def test_a_backup_that_is_written_into_the_existing_files_is_a_copy(home, tmp_path, monkeypatch, restarts):
    monkeypatch.setattr(marks, "NOTE_SECONDS", 3600 if restarts else 0, raising=False)
    (mine := marks_of(home)).resumed(0)
    mine.voted(WalRecord(1))
    backup = shutil.copytree(home.path, tmp_path / "backup")
    if restarts:
        mine.resumed(0)
    mine.voted(WalRecord(2))
    assert not mine.is_copy
    shutil.copytree(backup, home.path, dirs_exist_ok=True)
    assert mine.is_copy
