"""A peer stops in silence only on evidence that it owes nothing. Otherwise it names what is left undone."""

import random
import shutil
from dataclasses import replace
from pathlib import Path

import pytest
from msgspec import structs

from swarmgrad.cli.endings import explain
from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.storage.shelf import is_right
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue, Shelve
from swarmgrad.protocol.data import audit
from swarmgrad.protocol.data.receipts import Receipts, from_step, receipt
from swarmgrad.protocol.leaving import LEAVE_SECONDS
from swarmgrad.protocol.types.amendments import Change, Data, Motion
from swarmgrad.protocol.types.net_messages import Give, Want
from swarmgrad.protocol.types.records import encode
from swarmgrad.tasks.registry import prepare_task

from .test_last_copies import BATCH_BYTES, SHARDS, Swarm
from .test_leaving import set_pace

ALL = 1 << 30


def complaint(swarm, host, order, seconds=600):
    """What the command says as it fails, or nothing if it succeeds."""
    if host.peer is None:
        swarm.start(host)
    swarm.feed(host, order)
    assert swarm.run_until(lambda: host.stop, seconds)
    return explain(host.stop)


def leave(swarm, host):
    return complaint(swarm, host, fx.Leave(for_good=True))


def without_model(swarm, host):
    """Its task takes for ever to build. Returns what ends that."""
    work = swarm._work
    swarm._work = lambda each, queue: None if (each, queue) == (host, Queue.MODEL) else work(each, queue)

    def release():
        swarm._work = work
        work(host, Queue.MODEL)

    return release


@pytest.mark.parametrize("fate", ["slow", "killed", "frozen", "interrupted"])
def test_the_last_member_with_the_model_does_not_leave_it_to_an_heir_that_lacks_it(fate):
    swarm = WatchedSwarm(3)
    first, second, heir = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([heir], 30)
    swarm.advance(20)
    swarm.leave([first], 30)
    release = without_model(swarm, heir)
    swarm.start(heir)
    swarm.start(first)
    swarm.feed(first, fx.Leave(for_good=True))
    swarm.expect(lambda: len(swarm.noted("departed", first)) == 2)
    swarm.restart([second])
    swarm.feed(second, fx.Leave(for_good=True))
    swarm.expect(lambda: swarm.noted("departed", second))
    match fate:
        case "killed":
            swarm.crash(heir)
        case "frozen":
            swarm.pause(heir)
        case "interrupted":
            swarm.feed(second, fx.Quit())
    swarm.expect(lambda: first.stop and second.stop, 2 * LEAVE_SECONDS)
    assert f"hold step {swarm.step}. Keep its folder" in explain(second.stop)

    swarm.resume(heir) if heir.peer else swarm.start(heir)
    release()
    assert leave(swarm, second) == ""
    swarm.advance(3, [heir])


@pytest.mark.parametrize(("peers", "dialable", "leaver"), [(14, 1, 13), (14, 2, 1), (25, 2, 24), (25, 9, 0)])
def test_a_leave_succeeds_in_a_pause_although_few_members_can_be_dialled(peers, dialable, leaver):
    swarm = WatchedSwarm(peers, hidden=range(dialable, peers), floats=4096, gradient=1)
    swarm.advance(2)
    swarm.propose(then="pause")
    swarm.expect(lambda: swarm.view.paused)
    swarm.leave([host := swarm.hosts[leaver]], 60)
    assert leave(swarm, host) == ""


def test_a_founder_does_not_leave_before_anybody_has_the_first_model():
    swarm = WatchedSwarm(2, rules={"min_peers": 5}, floats=4096)
    founder, heir = swarm.hosts
    release = without_model(swarm, heir)
    swarm.restart([heir])
    assert "hold step 0. Keep its folder" in leave(swarm, founder)
    release()
    assert leave(swarm, founder) == ""


def test_after_the_end_the_last_two_members_do_not_leave_on_each_others_word():
    swarm = WatchedSwarm(3, steps=8)
    swarm.expect(lambda: len(swarm.noted("finished")) == 3)
    swarm.restart(swarm.hosts[:1])
    assert leave(swarm, swarm.hosts[0]) == ""
    swarm.restart(last := swarm.hosts[1:])
    for host in last:
        swarm.feed(host, fx.Leave(for_good=True))
    swarm.expect(lambda: all(host.stop for host in last), 2 * LEAVE_SECONDS)
    assert all("hold step 8. Keep its folder" in explain(host.stop) for host in last)


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    monkeypatch.setattr("swarmgrad.tasks.shards.SHARD_LEVEL", 4)
    return lambda *given, **rules: Swarm(tmp_path, *given, **rules)


def sound(swarm, hosts):
    paths = [path for host in hosts for path in swarm.folder_of(host).glob("*") if path.name in swarm.names]
    return {path.name for path in paths if is_right(bytes.fromhex(path.name), path.read_bytes())}


def spoil(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("seed", range(4))
def test_no_history_of_leaves_loses_a_shard_with_a_folder_that_may_be_deleted(start, seed):
    """Disks are of any size, lines are slow, copies rot, and members crash while others leave."""
    chance = random.Random(seed)
    swarm = start([chance.choice([0.1, 0.3, 0.7, 1.1]) for _ in range(5)], chance.sample(range(3, 6), 1))
    assert swarm.trains(3)
    kept, outcomes = list(swarm.hosts), set()
    for host in swarm.hosts[0], *chance.sample(swarm.hosts[1:], 4):
        other = chance.choice([each for each in kept if each is not host])
        if rotting := sorted(swarm.folder_of(other).glob("006d6b6c04*")) if other.number else []:
            spoil(chance.choice(rotting))
        host.profile.upload_bytes_per_second = chance.choice([10_000, 1e9])
        if chance.random() < 0.3:
            swarm.at(chance.uniform(0, 5), lambda other=other: swarm.crash(other))
        before = sound(swarm, kept)
        outcomes.add(said := leave(swarm, host))
        if not said:
            kept.remove(host)
            assert sound(swarm, kept) >= before
        swarm.wait(5)
        for each in kept:
            each.profile.upload_bytes_per_second = 1e9
            if each.peer is None:
                swarm.start(each)
        swarm.wait(5)
    assert all("Keep its folder" in said for said in outcomes - {""})


@pytest.mark.parametrize("for_good", [False, True])
def test_a_volunteer_with_the_only_copy_stays_for_as_long_as_the_copying_takes(start, monkeypatch, for_good):
    swarm = start([1.1, 0.03, 0.03, 1.1])
    source, keeper, *_, heir = swarm.hosts
    swarm.crash(heir)
    assert swarm.trains(5) and leave(swarm, source) == ""
    for host in swarm.hosts:
        host.profile.gradient_seconds = 20
    finish, began = swarm._finish, swarm.now

    def slowly(host, request):
        if host is heir and isinstance(request.job, Shelve):
            swarm.at(2.5, lambda: finish(host, request))
        else:
            finish(host, request)

    monkeypatch.setattr(swarm, "_finish", slowly)
    swarm.start(heir)
    assert complaint(swarm, keeper, fx.Leave(for_good)) == "" and swarm.now > began + LEAVE_SECONDS
    assert sound(swarm, swarm.up) == swarm.names


@pytest.mark.parametrize("for_good", [False, True])
def test_a_source_names_the_shards_that_nobody_has_room_for(start, for_good):
    swarm = start([0.1] * 3)
    assert swarm.trains(3)
    said = complaint(swarm, swarm.hosts[0], fx.Leave(for_good), LEAVE_SECONDS)
    unheld = SHARDS - len(sound(swarm, swarm.up))
    assert unheld and f"a sound copy of {unheld} of its shards. Keep its folder" in said


@pytest.mark.parametrize(
    ("shares", "for_good"), [([0.68] * 2 + [0.13] * 5, False), ([0.5] + [0.13] * 6, True)], ids=str
)
def test_unequal_disks_hold_all_the_data_between_them(start, shares, for_good):
    swarm = start(shares)
    assert swarm.trains(10) and sound(swarm, swarm.hosts[1:]) != swarm.names
    assert complaint(swarm, swarm.hosts[0], fx.Leave(for_good)) == ""
    assert sound(swarm, swarm.up) == swarm.names and swarm.trains(5)


@pytest.mark.parametrize("gives_receipts", [True, False], ids=["this release", "an earlier one"])
@pytest.mark.parametrize("damaged", [False, True])
def test_a_damaged_copy_does_not_count(start, monkeypatch, damaged, gives_receipts):
    swarm = start([1.1])
    source, keeper = swarm.hosts
    assert swarm.trains(5) and sound(swarm, [keeper]) == swarm.names
    if not gives_receipts:
        monkeypatch.setattr(Receipts, "takes", lambda *_: False)
    if damaged:  # A simulated shelf does not fetch it again.
        spoil(swarm.folder_of(keeper) / min(swarm.names))
    said = leave(swarm, source)
    assert "a sound copy of 1 of its shards" in said if damaged else said == ""


@pytest.mark.parametrize("share", [0.03, 0.4])
def test_no_shard_is_lost_although_the_member_with_most_room_is_a_liar(start, share):
    swarm = start([1.1] + [share] * 6, hostile_percent=15)
    source, liar, *honest = swarm.hosts
    assert swarm.trains(5)
    said = leave(swarm, source)
    shutil.rmtree(swarm.folder_of(liar))
    assert "of its shards. Keep its folder" in said if share < 0.1 else said == ""
    assert said or sound(swarm, honest) == swarm.names


@pytest.mark.parametrize("share", [0.03, 0.3])
def test_no_shard_is_lost_although_liars_give_receipts_for_all_and_hold_none(start, share):
    swarm = start([0.03] * 3 + [share] * 17, hostile_percent=15)
    source, liars, honest = swarm.hosts[0], swarm.hosts[1:4], swarm.hosts[4:]
    for liar in liars:
        receipts = liar.peer.leaving.debts._receipts
        receipts._answer = lambda *given, answer=receipts._answer: answer(*given[:-1], [True])
    assert swarm.trains(2)
    said = leave(swarm, source)
    assert "of its shards. Keep its folder" in said if share < 0.1 else said == ""
    assert said or sound(swarm, honest) == swarm.names


def test_a_sources_receipt_lets_a_volunteer_go_although_nobody_else_has_room(start):
    swarm = start([1.1] + [0.03] * 6, hostile_percent=15)
    assert swarm.trains(5) and leave(swarm, swarm.hosts[1]) == ""


@pytest.mark.parametrize("share", [0.1, 1.1])
def test_the_data_counts_after_the_runs_end_too_since_a_successor_needs_it(start, share):
    swarm = start([share] * 2)
    swarm.stop_at = 4
    swarm.stop_running_peers_at(4)
    assert swarm.run_until(lambda: len(swarm.noted("finished")) == 3, 120)
    swarm.crash(source := swarm.hosts[0])
    said = leave(swarm, source)
    assert "of its shards. Keep its folder" in said if share < 1 else said == ""


@pytest.mark.parametrize("for_good", [True, False])
@pytest.mark.parametrize("hidden", [(2, 3), (2,)], ids=["from behind NAT", "with an open port"])
def test_a_member_leaves_on_the_receipts_of_one_behind_nat(start, hidden, for_good):
    swarm = start([0.03, 1.1, 1.1], hidden)
    source, _, keeper, leaver = swarm.hosts
    assert swarm.trains(5) and leave(swarm, source) == "" and sound(swarm, [keeper]) == swarm.names
    assert complaint(swarm, leaver, fx.Leave(for_good)) == ""


def test_a_leaver_goes_through_the_members_behind_nat_until_it_finds_the_holder(start, monkeypatch):
    monkeypatch.setattr(audit, "DISTANT_MEMBERS", 1, raising=False)
    swarm = start([0.03, 1.1, 1.1] + [0.03] * 5, range(2, 9))
    assert swarm.trains(5) and leave(swarm, swarm.hosts[0]) == ""
    assert leave(swarm, swarm.hosts[2]) == "" and sound(swarm, swarm.hosts[3:4]) == swarm.names
    assert "of its shards. Keep its folder" in leave(swarm, swarm.hosts[3])


def with_archives(count, peers=4, hidden=()):
    profiles = [Profile(dialable=number not in hidden) for number in range(peers)]
    swarm = Simulation(profiles, steps=10_000, archive=True, floats=4096)
    for host in swarm.hosts[count:]:
        host.peer.ctx.options = replace(host.peer.ctx.options, archive=False)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= 30, 120)
    return swarm


def test_the_only_archive_names_its_steps_although_others_have_yet_to_prune_them():
    swarm = with_archives(1)
    said = complaint(swarm, swarm.hosts[0], fx.Leave(for_good=True), LEAVE_SECONDS)
    assert (
        "too few other archives have shown a sound copy of steps 1 to " in said and "Keep its folder" in said
    )


@pytest.mark.parametrize("damaged", [False, True])
def test_an_archive_leaves_once_another_has_read_all_its_steps(monkeypatch, damaged):
    swarm = with_archives(2)
    leaver, heir, *_ = swarm.hosts
    read, spoilt = heir.store.read, heir.store.pack_digests("aggregate", 7)[:damaged]
    monkeypatch.setattr(heir.store, "read", lambda digest: None if digest in spoilt else read(digest))
    said = leave(swarm, leaver)
    assert "too few other archives have shown a sound copy of step 7. Keep" in said if damaged else said == ""


@pytest.mark.parametrize(("archives", "heir", "is_enough"), [(1, 1, False), (3, 1, True), (2, 0, True)])
def test_no_lone_member_that_could_be_a_liar_frees_an_archive(archives, heir, is_enough):
    """Of eight, one may be hostile. So it takes two archives, or the organizer's."""
    swarm = with_archives(archives, peers=8)
    leaver, liar = swarm.hosts[1 - heir], swarm.hosts[7].peer
    take = liar.leaving.debts.takes

    def vouch(sender, message, blob):
        if not (isinstance(message, Want) and message.digest.startswith(from_step(0)[:-8])):
            return take(sender, message, blob)
        liar.ctx.send([sender], Give(), Blob.of(bytes(receipt(message.digest).data) + b"\1" * 256))
        return True

    if not is_enough:
        liar.leaving.debts.takes = vouch
    said = leave(swarm, leaver)
    assert said == "" if is_enough else "too few other archives have shown a sound copy of steps" in said


def test_an_archive_behind_nat_leaves_on_the_receipts_of_another():
    swarm = with_archives(2, hidden=(0, 1))
    assert leave(swarm, swarm.hosts[0]) == ""


@pytest.mark.parametrize("fate", ["sound", "lacking", "unreadable"])
def test_an_archive_owes_the_model_with_which_the_run_began(monkeypatch, fate):
    monkeypatch.setattr("swarmgrad.tasks.builtin.synthetic.SyntheticTask.portable_initial", False)
    swarm = Simulation([Profile() for _ in range(4)], steps=10_000, archive=True)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= 3, 120)
    leaver, *heirs = swarm.hosts
    pieces = leaver.store.pack_digests("initial", 0)
    for heir in heirs:
        if fate == "lacking":
            heir.store.delete_packs("initial", 1)
        elif fate == "unreadable":
            heir.store.read = lambda name, read=heir.store.read: None if name == pieces[-1] else read(name)
    said = leave(swarm, leaver)
    assert "a sound copy of step 0. Keep" in said if fate == "unreadable" else said == ""
    assert said or any(all(map(heir.store.read, pieces)) for heir in heirs)


def test_a_step_that_an_archive_cannot_read_just_now_is_still_owed(monkeypatch):
    swarm = with_archives(2)
    for host in swarm.hosts[:2]:
        host.store.delete_packs("aggregate", 2)
    monkeypatch.setattr(swarm.hosts[0].store, "unread_packs", lambda _: {1})
    assert "too few other archives have shown a sound copy of step 1. Keep" in leave(swarm, swarm.hosts[0])


def test_two_archives_do_not_leave_on_each_others_word():
    swarm = with_archives(2, peers=7)
    for host in swarm.hosts[:2]:
        swarm.feed(host, fx.Leave(for_good=True))
    assert swarm.run_until(lambda: all(host.stop for host in swarm.hosts[:2]), 120)
    assert all("too few other archives have shown" in explain(host.stop) for host in swarm.hosts[:2])


def test_an_archive_stays_while_a_new_one_copies_its_steps():
    swarm = with_archives(1)
    heir = swarm.join(Profile())
    assert swarm.run_until(lambda: heir.peer.ctx.me >= 0, 120)
    assert leave(swarm, swarm.hosts[0]) == "" and held_steps(heir) >= set(range(1, 31))


def test_a_shard_that_the_disk_cannot_show_just_now_is_still_owed(start):
    swarm = start([1.1])
    source, keeper = swarm.hosts
    assert swarm.trains(5)
    swarm.crash(source)
    (swarm.folder_of(keeper) / min(swarm.names)).unlink()
    (path := swarm.shards / min(swarm.names)).unlink()
    path.symlink_to(path)  # Even its size cannot be read.
    assert "a sound copy of 1 of its shards" in leave(swarm, source)


def test_a_limit_that_is_reached_during_a_handover_ends_it(start):
    swarm = start([0.03] * 2)
    source = swarm.hosts[0]
    source.profile.upload_bytes_per_second = 20_000
    heir = swarm.join(Profile(0.5, data_bytes=ALL))
    assert swarm.run_until(lambda: heir.peer.ctx.me >= 0 and sound(swarm, [heir]), 300)
    swarm.feed(source, fx.Leave())
    assert swarm.run_until(lambda: {"wait": "data"} in swarm.noted("stopping", source), 60)
    said = complaint(swarm, source, fx.Leave(reason="it has used its upload"), 2)
    assert "of its shards (it serves no longer, as it has used its upload). Keep its folder" in said


@pytest.mark.parametrize("archive", [False, True])
def test_scheduled_data_is_handed_over_or_named(start, tmp_path, archive):
    swarm = start([3, 1.1, 1.1])
    source, heir, *_ = swarm.hosts
    heir.peer.ctx.options = replace(heir.peer.ctx.options, archive=archive)
    assert swarm.trains(3)
    (tmp_path / "new").write_bytes(random.Random(1).randbytes(BATCH_BYTES * 161))
    spec = prepare_task("records:make", {}, [tmp_path / "new"], swarm.shards, 0)
    data = Data(0, spec.shards, spec.dataset, spec.data_bytes, spec.plain_bytes, 0, 1.0)
    swarm.wish(source, motion=Motion(1, encode(Change(data=data)), at=1000))
    assert swarm.run_until(lambda: (p := heir.peer.ctx.view.state.amendments.pending) and p.passed, 60)
    said = complaint(swarm, source, fx.Leave())
    if archive:
        assert said == "" and all((swarm.folder_of(heir) / name.hex()).exists() for name in spec.shard_names)
    else:
        assert f"a sound copy of {len(spec.shard_names)} of its shards" in said


@pytest.mark.parametrize("has_heir", [False, True])
def test_an_archive_that_leaves_owes_its_replaced_data(start, tmp_path, has_heir):
    swarm = start([9, 9, 9])
    source, archive, heir, _ = swarm.hosts
    for host in [archive, heir][: 1 + has_heir]:
        host.peer.ctx.options = replace(host.peer.ctx.options, archive=True)
    assert swarm.trains(3)
    (tmp_path / "new").write_bytes(random.Random(1).randbytes(BATCH_BYTES * 161))
    spec = prepare_task("records:make", {}, [tmp_path / "new"], swarm.shards, 0)
    data = Data(0, spec.shards, spec.dataset, spec.data_bytes, spec.plain_bytes, 0, 1.0)
    swarm.wish(source, motion=Motion(1, encode(Change(data=data))))
    assert swarm.run_until(lambda: archive.peer.ctx.view.run.task.has_data_of(spec), 120) and swarm.trains(5)
    swarm.feed(archive, fx.Leave(for_good=True))
    assert swarm.run_until(lambda: archive.stop, 120)
    assert archive.stop.owed.shards == (0 if has_heir else SHARDS + 1)


def ended_without_an_archive():
    swarm = Simulation([Profile(stays=False) for _ in range(4)], steps=100, archive=True, floats=4096)
    *others, archive = swarm.hosts
    assert swarm.run_until(lambda: swarm.step_of(archive) >= 3, 30)
    swarm.crash(archive)
    assert swarm.run_until(lambda: len(swarm.noted("finished")) == 3, 120)
    return swarm, others, archive


def held_steps(host):
    return {step for step, _ in host.store.packs("aggregate")}


@pytest.mark.parametrize("disk_seconds", [0.1, 2])
def test_an_archive_that_returns_at_the_end_fills_its_gaps_and_the_others_stay_for_that(disk_seconds):
    swarm, _, archive = ended_without_an_archive()
    swarm.start(archive)
    assert swarm.run_until(lambda: swarm.noted("finished", archive), 60) and len(held_steps(archive)) < 90
    archive.profile.disk_seconds = disk_seconds
    assert swarm.run_until(lambda: archive.stop, 600)
    assert held_steps(archive) == set(range(1, 101)) and explain(archive.stop) == ""


@pytest.mark.parametrize("pruned", [False, True])
def test_an_archive_that_is_to_stop_at_a_step_fills_its_gaps_or_names_them(pruned):
    swarm = WatchedSwarm(4, archive=True, floats=4096)
    *others, archive = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.crash(archive)
    swarm.advance(100)
    set_pace(swarm, 5)
    for host in others if pruned else ():
        host.store.delete_packs("aggregate", 21)
    archive.profile.disk_seconds = 0.3
    swarm.start(archive)
    archive.peer.ctx.options = replace(archive.peer.ctx.options, leave_at=100)
    swarm.expect(lambda: archive.stop, 600)
    if pruned:
        assert "to 20: run the same command again" in explain(archive.stop)
    else:
        assert held_steps(archive) >= set(range(1, 101)) and explain(archive.stop) == ""


def test_an_archive_names_the_steps_that_it_cannot_get():
    swarm, others, archive = ended_without_an_archive()
    for host in others:
        host.store.delete_packs("aggregate", 21)
    reached = max(held_steps(archive))
    swarm.start(archive)
    assert swarm.run_until(lambda: archive.stop, 300)
    assert f"this archive lacks steps {reached + 1} to 20: run the same command again" in explain(
        archive.stop
    )


def test_a_stop_that_owes_nothing_ends_in_time_although_a_voter_keeps_asking():
    swarm = WatchedSwarm(4)
    swarm.advance(2, swarm.hosts)
    set_pace(swarm, 600)
    swarm.wait(10)
    leaver, asker, *_ = swarm.hosts
    status = (sync := asker.peer.follower.sync)._status
    sync._status = lambda: structs.replace(status(), held_step=0)
    swarm.feed(leaver, fx.Leave())
    for _ in range(round(2 * LEAVE_SECONDS)):
        swarm.feed(leaver, fx.Received(asker.number, Want(bytes(32))))
        swarm.wait(1)
    assert leaver.stop and explain(leaver.stop) == ""


def test_a_restored_member_does_not_wait_for_a_block_that_needs_its_own_vote():
    swarm = WatchedSwarm(3)
    swarm.advance(3, swarm.hosts)
    swarm.restart([lost := swarm.hosts[2]], wipe=True)
    swarm.wait(10)
    assert not lost.peer.ctx.life.resumed
    assert complaint(swarm, lost, fx.Leave(), 10) == ""
