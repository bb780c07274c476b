"""An archive ends up with every step, although it catches up by a checkpoint like any other peer."""

import dataclasses
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol import links
from swarmgrad.protocol.effects import PacksChanged
from swarmgrad.protocol.net import search
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.sync import backfill
from swarmgrad.protocol.types.amendments import Change, Data, Motion
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.records import encode
from swarmgrad.tasks.registry import prepare_task


def lacking(swarm, host):
    blocks = [block for block in swarm.checker.blocks if block.work and block.step <= swarm.step_of(host)]
    return [block.step for block in blocks if not all(map(host.store.has, block.work.digests))]


@pytest.mark.parametrize("killed_again", [False, True])
def test_an_archive_fetches_the_steps_that_it_jumped(killed_again, monkeypatch):
    monkeypatch.setattr(backfill, "PAGE_BLOCKS", 16)
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8}, archive=True)
    host = swarm.hosts[0]
    swarm.advance(3, [host])
    swarm.crash(host)
    swarm.advance(50)
    swarm.start(host)
    assert swarm.run_until(lambda: any(note["step"] > 40 for note in swarm.noted("loaded", host)), 30)
    assert len(lacking(swarm, host)) > 30
    if killed_again:
        assert swarm.run_until(lambda: len(lacking(swarm, host)) < 20, 30)
        swarm.restart([host])
    swarm.advance(20, [host])
    assert lacking(swarm, host) == []
    assert swarm.contributed(host)


def test_an_archive_takes_part_although_the_others_have_pruned_what_it_lacks():
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8})
    swarm.advance(80)
    swarm.archive = True
    newcomer = swarm.join(Profile())
    swarm.advance(100, [newcomer])
    assert swarm.contributed(newcomer)
    gap = lacking(swarm, newcomer)
    assert gap == list(range(1, len(gap) + 1)) and 0 < len(gap) <= 80

    wants = swarm.sent(Want)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 1
    swarm.wait(20)
    old = {
        digest
        for block in swarm.checker.blocks
        if block.work and block.step in gap
        for digest in block.work.digests
    }
    asked = [want.digest for _, _, want in wants if want.digest in old]
    assert 0 < len(set(asked)) <= swarm.view.state.training.previous.columns
    assert len(asked) <= 50 * len(set(asked))


@pytest.mark.parametrize("twist", ["none", "restart", "newcomer", "false certificate", "false block"])
def test_an_archive_fetches_what_a_snapshot_has_passed_once_another_returns(monkeypatch, twist):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 32)
    swarm = WatchedSwarm(2, rules={"checkpoint_steps": 4})
    swarm.archive = True
    sleeper, whole = swarm.join(Profile()), swarm.join(Profile())
    assert swarm.run_until(lambda: swarm.contributed(sleeper) and swarm.contributed(whole), 60)
    swarm.leave([sleeper], 30)
    swarm.advance(180, [whole])
    for host in swarm.hosts:
        host.profile.gradient_seconds = 10
    swarm.advance(3, [whole])
    swarm.expect(lambda: swarm.step % 4 == 0)  # The others keep the steps since their last checkpoint.
    swarm.leave([whole], 30)
    if twist == "newcomer":
        sleeper = swarm.join(Profile(gradient_seconds=10))
    else:
        swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("snapshot", sleeper) and sleeper.peer.ctx.seated, 120)
    assert whole.store.first() == 1 and len(lacking(swarm, sleeper)) > 150
    if twist == "restart":
        swarm.restart([sleeper])
    swarm.start(whole)
    if twist.startswith("false"):
        true, other, *_ = commits(whole.store, height := whole.store.height() - 100)
        part = "block" if twist == "false block" else "certificate"
        whole.store.append_many(height, [encode(replace(true, **{part: getattr(other, part)}))])
        swarm.wait(90)
        assert height < sleeper.store.first() <= height + 65
        whole.store.append_many(height, [encode(true)])
    assert swarm.run_until(lambda: sleeper.store.first() == 1, 150)
    swarm.wait(60)
    assert lacking(swarm, sleeper) == lacking(swarm, whole) and len(lacking(swarm, whole)) < 20
    view = ledger.genesis(swarm.run, swarm.run_id, swarm.view.verifier)
    for commit in commits(sleeper.store):
        view = ledger.accept(view, commit)
    assert view.state.height == sleeper.store.height()


def test_an_archive_fetches_data_that_came_and_went_while_it_was_away(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    for seed in range(3):
        (tmp_path / str(seed)).write_bytes(random.Random(seed).randbytes(2048 * 300))
    swarm = Simulation(
        [Profile(), Profile(), Profile(), Profile(data_bytes=1 << 30)],
        steps=1000, task="records:make", options={}, data=[tmp_path / "0"], archive=True,
    )  # fmt: skip
    organizer, *_, archive = swarm.hosts
    assert swarm.run_until(lambda: swarm.step_of(archive) > 3, 60)
    swarm.crash(archive)
    names = []
    for number in 1, 2:
        spec = prepare_task("records:make", {}, [tmp_path / str(number)], swarm.shards, 0)
        change = Change(data=Data(0, spec.shards, spec.dataset, 2048 * 300, 4096, 0, 100.0))
        swarm.wish(organizer, motion=Motion(number, encode(change)))
        assert swarm.run_until(lambda: organizer.peer.ctx.view.run.task.dataset == spec.dataset, 120)  # noqa: B023
        names += spec.shard_names
    swarm.start(archive)
    swarm.run_until(lambda: False, 20)
    assert all(map(archive.shelf.serve, names))


def lose_steps(host, steps):
    host.store.delete_packs("aggregate", max(steps) + 1, set(range(max(steps))).difference(steps))


def test_an_archive_fetches_a_step_that_it_finds_damaged_while_it_runs():
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 8}, archive=True)
    swarm.advance(30, swarm.hosts)
    lose_steps(host := swarm.hosts[0], [5, 20])
    swarm.feed(host, PacksChanged(returned=False))
    assert swarm.run_until(lambda: not lacking(swarm, host), 10)


def sleeping_archive(peers, **options):
    swarm = WatchedSwarm(peers, rules={"checkpoint_steps": 8}, archive=True, **options)
    swarm.advance(3, [host := swarm.hosts[-1]])
    swarm.crash(host)
    swarm.advance(60)
    for each in swarm.hosts:
        each.profile.gradient_seconds = 5
    return swarm, host


def test_an_archive_passes_over_the_steps_that_nobody_has():
    swarm, host = sleeping_archive(5)
    for other in swarm.hosts[:-1]:
        lose_steps(other, gone := [17, 30, 31, 32, 45])
    swarm.start(host)
    assert swarm.run_until(lambda: swarm.step_of(host) > 60 and lacking(swarm, host) == gone, 40)


def test_an_archive_first_fetches_the_steps_that_others_will_prune_first():
    swarm, host = sleeping_archive(5)
    for other in swarm.hosts[:-1]:
        lose_steps(other, range(1, 20))
    swarm.start(host)
    assert swarm.run_until(lambda: swarm.step_of(host) > 60 and 20 not in lacking(swarm, host), 40)
    assert len([step for step in lacking(swarm, host) if step > 20]) > 20


@pytest.mark.parametrize("lost", ["steps", "blocks"])
def test_an_archive_dials_the_roll_until_it_finds_the_one_that_has_its_gap(lost, monkeypatch):
    monkeypatch.setattr(links, "HOSTS", 2)
    monkeypatch.setattr(search, "AT_ONCE", 2)
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 32 if lost == "blocks" else 1024)
    swarm = WatchedSwarm(8, rules={"checkpoint_steps": 4})
    swarm.archive = True
    swarm.restart([holder := swarm.hosts[2]])  # A newcomer's contacts are the first host and the last.
    swarm.advance(150 if lost == "blocks" else 50, [holder])
    for each in swarm.hosts:
        each.profile.gradient_seconds = 5
    swarm.crash(holder)
    watcher = swarm.join(Profile(dialable=False))
    watcher.peer.ctx.options = dataclasses.replace(watcher.peer.ctx.options, watching=True)
    swarm.advance(3, [watcher])
    swarm.start(holder)
    assert len(lacking(swarm, watcher)) > 20 and (watcher.store.first() > 1) == (lost == "blocks")
    assert swarm.run_until(lambda: set(lacking(swarm, watcher)) <= set(lacking(swarm, holder)), 400)
    assert not lacking(swarm, watcher) and watcher.store.first() == 1
    swarm.wait(5)
    assert len(watcher.peer.network.links.wanted) == 2


@pytest.mark.parametrize("lost", ["steps", "blocks"])
def test_a_members_archive_finds_its_gap_at_one_behind_nat(lost, monkeypatch):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 32 if lost == "blocks" else 1024)
    swarm = WatchedSwarm(8, rules={"checkpoint_steps": 4}, hidden=range(4, 8))
    swarm.archive = True
    swarm.restart([holder := swarm.hosts[5]])
    swarm.advance(150 if lost == "blocks" else 50, [holder])
    for each in swarm.hosts:
        each.profile.gradient_seconds = 5
    late = swarm.join(Profile(5, dialable=False))
    assert swarm.run_until(lambda: swarm.step_of(late) > 40, 120)
    assert len(lacking(swarm, late)) > 20 and (late.store.first() > 1) == (lost == "blocks")
    assert swarm.run_until(lambda: not lacking(swarm, late) and late.store.first() == 1, 900)
    assert holder.number not in late.peer.ctx.links


@pytest.mark.parametrize(
    "dialable",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only addresses are dialled"),
        ),
    ],
)
def test_an_archive_finds_its_gap_at_one_behind_nat(dialable, monkeypatch):
    monkeypatch.setattr(links, "HOSTS", 2)
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    swarm = WatchedSwarm(8, rules={"checkpoint_steps": 4})
    swarm.archive = True
    holder = swarm.join(Profile(dialable=dialable))
    swarm.advance(50, [holder])
    for each in swarm.hosts:
        each.profile.gradient_seconds = 5
    watcher = swarm.join(Profile(dialable=False))
    watcher.peer.ctx.options = dataclasses.replace(watcher.peer.ctx.options, watching=True)
    swarm.advance(3, [watcher])
    assert swarm.run_until(lambda: set(lacking(swarm, watcher)) <= set(lacking(swarm, holder)), 200)
