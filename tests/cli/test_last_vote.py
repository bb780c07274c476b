"""A step that a stopped peer has voted for may be committed elsewhere. Only its owner can give it up."""

import shutil
import sqlite3
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import UserError
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.storage.store import DATABASE, EARLIER, Store
from swarmgrad.node.succession.continuation import follow
from swarmgrad.node.succession.last_vote import check_last_vote
from swarmgrad.node.succession.swap import earlier, swap
from swarmgrad.protocol.jobs import WalRecord
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Phase, decode_commit, encode
from swarmgrad.protocol.types.statements import Certified
from tests.cli.conftest import Collective

POWER_CUT = """
import os, sys
if "join" in sys.orig_argv:
    from swarmgrad.node.shell import SaveRecord, Shell
    from swarmgrad.protocol.types.blocks import decode_block

    def attempt(shell, job, sound=Shell._attempt):
        result = sound(shell, job)
        if isinstance(job, SaveRecord) and job.record.precommitted >= 0:
            if any(block.work and block.step == 6 for block in map(decode_block, job.record.blocks)):
                os._exit(9)
        return result

    Shell._attempt = attempt
"""


@pytest.fixture(scope="module")
def cut_off(shared_collective):
    """Two of four members that have lost power just after their last vote for step 6."""
    shared_collective.found(min_peers=4)
    (shared_collective.folder / "sitecustomize.py").write_text(POWER_CUT)
    lines = shared_collective.invite(3)
    peers = [shared_collective.join("organizer"), *map(shared_collective.join, "abc", lines)]
    deadline = time.monotonic() + 180
    while len(homes := [peer.home for peer in peers if peer.process.poll() == 9]) < 2:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    for peer in peers:
        peer.process.kill()
    return homes[:2]


@pytest.fixture
def stopped(cut_off, shared_collective, tmp_path):
    founder, follower = (Home(shutil.copytree(home, tmp_path / home.name)) for home in cut_off)
    file, address = shared_collective.folder / "run.toml", shared_collective.address()
    return founder, follower, ("init", file, "--from", founder.path, "--address", address)


def test_its_founder_and_its_follower_must_each_give_the_step_up(stopped, cli):
    founder, follower, init = stopped
    assert "add --at-step 5" in cli(*init, fails=True) and not founder.run().origin
    cli(*init, "--at-step", 5)
    with pytest.raises(UserError, match="voted for step 6"):
        follow(follower, founder.run_file.read_bytes(), print)
    assert not follower.run().origin
    follow(follower, founder.run_file.read_bytes(), print, at_step=5)
    assert follower.run().start == 5


def test_nobody_is_asked_if_the_successor_needs_all_who_remain(stopped, cli):
    founder, follower, init = stopped
    members = enumerate(stored_view(founder).state.membership.members)
    staying = founder.identity().key, follower.identity().key
    cli(*init, "--without", *(peer for peer, member in members if member.key not in staying))
    follow(follower, founder.run_file.read_bytes(), print)
    assert follower.run().start == 5


@pytest.fixture(scope="module")
def handed_over(tmp_path_factory):
    """Three of four have left in turn at one step, and the organizer has trained on."""
    collective = Collective(tmp_path_factory.mktemp("handed-over"))
    with closing(collective):
        collective.found(min_peers=4)
        organizer, *others = collective.join("organizer"), *map(collective.join, "abc", collective.invite(3))
        organizer.advances(3)
        collective.succeed("amend", "--pause", "--home", organizer.home)
        organizer.until(lambda: stored_view(Home(organizer.home)).state.amendments.paused_at)
        step = stored_view(Home(organizer.home)).state.training.step
        for peer in others:
            peer.until(lambda peer=peer: peer.step == step)
            peer.leave()
        collective.succeed("amend", "--resume", "--home", organizer.home)
        organizer.advances(3)
        organizer.leave()
    return collective, step


def successor_of_the_first_leaver(collective, cli, folder):
    first, last = (Home(shutil.copytree(collective.folder / name, folder / name)) for name in "ac")
    cli("init", collective.folder / "run.toml", "--from", first.path, "--address", collective.address())
    return first.run(), last


def test_one_who_handed_the_run_over_is_asked_before_its_heirs_are_outvoted(handed_over, cli, tmp_path):
    collective, step = handed_over
    run, last = successor_of_the_first_leaver(collective, cli, tmp_path)
    with pytest.raises(UserError, match=f"peer 0 may have trained on.*--at-step {step}"):
        follow(last, run.encode(), print)
    follow(last, run.encode(), print, at_step=step)
    assert last.run().start == step


def test_it_is_also_asked_if_the_founder_last_saw_the_heir_away(handed_over, cli, tmp_path):
    run, last = successor_of_the_first_leaver(handed_over[0], cli, tmp_path)
    with pytest.raises(UserError, match="may have trained on"):
        follow(last, replace(run, origin=replace(run.origin, absent=(0,))).encode(), print)


def test_nobody_is_asked_about_voters_whom_the_founder_saw_go(handed_over, cli, tmp_path):
    run, last = successor_of_the_first_leaver(handed_over[0], cli, tmp_path)
    origin = replace(run.origin, absent=(0,), height=stored_view(last).state.height + 1)
    follow(last, replace(run, origin=origin).encode(), print)
    assert last.run().start == handed_over[1]


def test_a_member_with_the_founders_last_block_is_asked_about_its_voters(handed_over, cli, tmp_path):
    run, last = successor_of_the_first_leaver(handed_over[0], cli, tmp_path)
    origin = replace(run.origin, absent=(0,), height=stored_view(last).state.height)
    with pytest.raises(UserError, match="peer 0 may have trained on"):
        follow(last, replace(run, origin=origin).encode(), print)


@pytest.mark.parametrize("has_missed_it", [False, True])
def test_a_successor_without_a_step_settles_nothing(handed_over, cli, tmp_path, has_missed_it):
    run, last = successor_of_the_first_leaver(handed_over[0], cli, tmp_path)
    if not has_missed_it:
        swap(last, run.encode(), ())
    ancestors = tuple(run.origin.lineage.items())
    origin = replace(run.origin, run_id=digest(run.encode()), ancestors=ancestors, absent=(0,), height=0)
    with pytest.raises(UserError, match="peer 0 may have trained on"):
        check_last_vote(last, stored_view(last), replace(run, origin=origin), None)


def damage_the_last_step(folder):
    with closing(Reader(folder)) as reader:
        height = reader.history.height_of(step := reader.saved_step())
    with closing(sqlite3.connect(folder.path / DATABASE)) as database, database:
        database.execute("UPDATE ledger SET value = x'00' WHERE height = ?", (height,))
        database.execute("DELETE FROM named")
    assert stored_view(folder).state.training.step < step


def test_a_follower_whose_last_blocks_are_damaged_is_asked(handed_over, cli, tmp_path):
    collective, step = handed_over
    run, last = successor_of_the_first_leaver(collective, cli, tmp_path)
    damage_the_last_step(last)
    with pytest.raises(UserError, match=f"damage hides.*--at-step {step}"):
        follow(last, run.encode(), print)
    follow(last, run.encode(), print, at_step=step)
    assert last.run().start == step


@pytest.mark.parametrize("ancestor", ["in another folder", "deleted", "garbled", "cut short"])
def test_nor_does_one_whose_ancestor_is_out_of_sight(handed_over, cli, tmp_path, ancestor):
    collective, step = handed_over
    old = Home(shutil.copytree(collective.folder / "c", tmp_path / "c"))
    home = Home(tmp_path / "new") if ancestor == "in another folder" else old
    init = "init", collective.folder / "run.toml", "--address", collective.address(), "--from"
    cli(*init, old.path, "--home", home.path)
    if ancestor == "deleted":
        shutil.rmtree(home.path / EARLIER)
    elif ancestor == "garbled":
        (earlier(home, home.run().origin.run_id).path / DATABASE).write_bytes(b"junk" * 4096)
    elif ancestor == "cut short":
        damage_the_last_step(earlier(home, home.run().origin.run_id))
    first = home.run()
    assert f"--at-step {step}" in cli(*init, home.path, "--without", 0, fails=True)
    ancestors = tuple(first.origin.lineage.items())
    origin = replace(first.origin, run_id=home.run_blob().digest, ancestors=ancestors, absent=(0,), height=0)
    with pytest.raises(UserError, match=f"--at-step {step}"):
        follow(home, replace(first, origin=origin).encode(), print)
    assert home.run() == first
    cli(*init, home.path, "--without", 0, "--at-step", step)


def test_a_voter_that_was_about_to_leave_may_have_saved_the_step(stopped, cli):
    founder, follower, init = stopped
    cli(*init, "--at-step", 5)
    view = stored_view(follower)
    (state := view.state.draft()).membership.away.update(view.grid.voters)
    with pytest.raises(UserError, match="voted for step 6"):
        check_last_vote(follower, View(view.run, view.domain, view.verifier, state), founder.run(), None)


def test_a_vote_for_the_block_that_takes_a_seat_counts_as_that_block(handed_over, cli, tmp_path):
    run, last = successor_of_the_first_leaver(handed_over[0], cli, tmp_path)
    with closing(Reader(last)) as reader:
        after = ledger.genesis(reader.run, reader.run_id, Verifier())
        for record in reader.store.records(1, reader.store.height()):
            before, after = after, ledger.extend(after, (commit := decode_commit(record)).block, vouched=True)
            if after.state.training.step and len(after.grid.voters) == 1:
                break
    assert len(before.grid.voters) > 1 == len(after.grid.voters)
    lock = Certified(before.height, Phase.AUDITED, digest(commit.block), commit.certificate, None, -1)
    with closing(Store(last.path)) as store:
        store.put(WAL_RECORD, encode(WalRecord(before.height, prevoted=0, lock=lock, blocks=(commit.block,))))
    check_last_vote(last, before, run, None)
    with closing(Store(last.path)) as store:
        store.put(WAL_RECORD, encode(WalRecord(before.height, 0, 0, 0, lock=lock, blocks=(commit.block,))))
    with pytest.raises(UserError, match="peer 0 may have trained on"):
        check_last_vote(last, before, run, None)


def test_a_founder_whose_successor_could_train_without_it_is_asked_before_an_undo(handed_over, cli, tmp_path):
    collective, _ = handed_over
    home = Home(shutil.copytree(collective.folder / "organizer", tmp_path / "organizer"))
    init = "init", collective.folder / "run.toml", "--from", home.path, "--address", collective.address()
    cli(*init)
    cli(*(undo := ("init", "--undo", "--home", home.path)))
    cli(*init)
    # The others have come back, and the successor has seated them.
    run = replace(home.run(), origin=replace(home.run().origin, absent=()))
    cli(*undo)
    swap(home, run.encode(), ())
    with closing(EventLog(home.events_file)) as log:
        log.write("started", {})
    assert f"--at-step {run.start}" in cli(*undo, fails=True) and home.run() == run
    second = replace(run, nonce=b"second", origin=replace(run.origin, absent=(1, 2, 3)))
    with pytest.raises(UserError, match="may have trained in this peer's successor"):
        follow(home, second.encode(), print)
    cli(*undo, "--at-step", run.start)
    assert not home.run().origin


def test_an_undone_successor_still_counts_for_the_next(handed_over, cli, tmp_path):
    collective, _ = handed_over
    home = Home(shutil.copytree(collective.folder / "organizer", tmp_path / "organizer"))
    init = "init", collective.folder / "run.toml", "--from", home.path, "--address", collective.address()
    cli(*init)
    run = replace(home.run(), origin=replace(home.run().origin, absent=()))
    cli(*(undo := ("init", "--undo", "--home", home.path)))
    swap(home, run.encode(), ())
    cli(*undo)
    assert "may have trained in this peer's successor" in cli(*init, "--without", 1, 2, 3, fails=True)
    cli(*init, "--without", 1, 2, 3, "--at-step", run.start)


def test_so_does_one_in_another_folder(handed_over, cli, tmp_path):
    collective, _ = handed_over
    old = Home(shutil.copytree(collective.folder / "organizer", tmp_path / "organizer"))
    init = "init", collective.folder / "run.toml", "--from", old.path, "--address", collective.address()
    cli(*init, "--home", (first := Home(tmp_path / "first")).path)
    assert f"--at-step {first.run().start}" in cli(*init, fails=True) and not old.run().origin
    cli(*init, "--at-step", first.run().start)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing proves the founder's height")
def test_a_founder_cannot_hide_an_heir_behind_a_false_height(handed_over, cli, tmp_path):
    run, last = successor_of_the_first_leaver(handed_over[0], cli, tmp_path)
    origin = replace(run.origin, absent=(0,), height=1 << 30)
    with pytest.raises(UserError, match="may have trained on"):
        follow(last, replace(run, origin=origin).encode(), print)
