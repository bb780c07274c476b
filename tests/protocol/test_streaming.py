"""Data that no volunteer can hold: the ledger deals it, and peers fetch what they and their audits need."""

import random
import shutil
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from swarmgrad.protocol.rules.parts import lines
from swarmgrad.protocol.rules.training import gradients

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.data.holders import KEEPERS, Ring
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.types.run import Rules

BATCH_BYTES = 2048


@pytest.fixture
def streaming(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")

    def start(profiles, batches, steps, room=400_000, **rules):
        (tmp_path / "data").write_bytes(random.Random(0).randbytes(BATCH_BYTES * (batches + 1)))
        profiles = [profiles[0], *(replace(profile, data_bytes=room) for profile in profiles[1:])]
        rules = Rules(**{"shuffle_batches": 16} | rules)
        data = [tmp_path / "data"]
        return Simulation(profiles, steps=steps, rules=rules, task="records:make", options={}, data=data)

    return start


def reaches(swarm, step, seconds=120, hosts=None):
    return swarm.run_until(lambda: all(swarm.step_of(host) >= step for host in hosts or swarm.hosts), seconds)


def events(swarm, name):
    return [(number, note.fields) for _, number, note in swarm.notes if note.event == name]


def used_batches(swarm):
    """Each gradient that a step used, once, with its batches."""
    used = {}
    for view, work in simulated_records(swarm).works():
        for peer in view.grid.place:
            if work.share_of(peer) and peer not in view.dues.idle:
                spec = gradients.due(view, peer, b"")
                for seed in spec.batch_seeds:
                    used[peer, seed] = swarm.run.task.dataset.batch(seed).number
    return list(used.values())


def test_a_contributor_without_a_seat_uses_no_batch_twice(streaming):
    swarm = streaming([Profile(), Profile()], 400, 100)
    swarm.feed(swarm.hosts[0], fx.Issued(11))
    assert reaches(swarm, 2)
    newcomer = swarm.join(Profile(data_bytes=400_000))
    assert reaches(swarm, 100) and newcomer.peer.ctx.view.grid.voters == {0, 1}
    used = used_batches(swarm)
    assert len(set(used)) == len(used) > 250


def test_no_batch_is_used_twice_in_an_epoch_and_little_more_is_fetched(streaming):
    profiles = [Profile(dialable=number % 3 == 0) for number in range(12)]
    swarm = streaming(profiles, 4000, 80, mesh_peers=4)
    assert reaches(swarm, 80)
    used = used_batches(swarm)
    assert len(set(used)) == len(used) > 0.8 * 12 * 80
    assert sum(host.shelf.fetched_bytes for host in swarm.hosts) < 3 * BATCH_BYTES * len(used)
    assert not events(swarm, "awaiting_data")


@pytest.mark.parametrize(("peers", "checkers"), [(7, 1), (20, 3)])
def test_peers_fetch_a_batch_only_for_its_trainer_and_the_checkers_that_it_needs(streaming, peers, checkers):
    """With one checker fewer, a liar and its allies would get a gradient through too often."""
    swarm = streaming([Profile() for _ in range(peers)], 4000, 60)
    allies = most_hostile(peers) - 1
    assert lines.capture(peers - 1, allies, checkers - 1) > lines.RUN_ODDS

    def totals(step):
        if not reaches(swarm, step):
            pytest.fail("the swarm does not train")
        fetched = sum(host.shelf.fetched_bytes for host in swarm.hosts)
        return np.array([fetched, BATCH_BYTES * len(used_batches(swarm))])

    stocked = totals(10)
    fetched, used = totals(30) - stocked
    assert fetched < 1.1 * (1 + checkers) * used


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="keepers also fetch what the run never reads")
def test_a_short_run_fetches_only_what_its_trainers_checkers_and_keepers_need(streaming):
    swarm, checkers = streaming([Profile() for _ in range(7)], 1000, 15, room=600_000), 1
    if not reaches(swarm, 15):
        pytest.fail("the swarm does not train")
    fetched = sum(host.shelf.fetched_bytes for host in swarm.hosts)
    assert fetched / (BATCH_BYTES * len(used_batches(swarm))) < 1.1 * (1 + checkers + KEEPERS)


def test_a_batch_is_lacking_only_until_it_has_come(streaming):
    swarm = streaming([Profile() for _ in range(4)], 4000, 100)
    assert reaches(swarm, 5)
    peer, seen = swarm.hosts[1].peer, []

    def look():
        for spec in peer._repeats.jobs:
            names = [swarm.run.task.dataset.batch(seed).name for seed in spec.batch_seeds]
            seen.append((all(map(swarm.hosts[1].shelf.serve, names)), peer._repeats.is_stuck(spec)))
        return swarm.step_of(swarm.hosts[1]) >= 30

    assert swarm.run_until(look, 60)
    assert {(True, False), (False, True)} <= set(seen) and (True, True) not in seen


def test_epochs_follow_each_other_and_a_departed_members_batches_are_not_lost(streaming):
    swarm = streaming([Profile() for _ in range(6)], 500, 200, room=300_000, absence_blocks=16)
    assert reaches(swarm, 10)
    swarm.feed(swarm.hosts[5], fx.Leave())
    assert reaches(swarm, 200, hosts=swarm.hosts[:5])
    counts = Counter(used_batches(swarm))
    assert len(counts) == 500
    assert max(counts.values()) <= 3 and np.mean([count == 2 for count in counts.values()]) > 0.7


def test_few_trainers_use_each_batch_once_in_an_epoch_although_one_crashes(streaming):
    swarm = streaming([Profile() for _ in range(16)], 600, 200, few_train=True, absence_blocks=16)
    assert reaches(swarm, 5)
    swarm.crash(swarm.hosts[15])
    assert reaches(swarm, 35, hosts=swarm.hosts[:15])
    used = used_batches(swarm)
    assert len(set(used)) == len(used) > 0.85 * 16 * 35
    view = swarm.hosts[0].peer.ctx.view
    left = np.frombuffer(batches.inherited(swarm.run, batches.unused(view.state)), ">u4").tolist()
    dealt = min(view.state.training.dealt << swarm.run.task.dataset.shard_level, 600)
    assert len({*used, *left}) == len(used) + len(left) == dealt
    assert not events(swarm, "awaiting_data")


def test_a_liar_that_serves_nothing_is_banned_and_its_batch_is_kept_as_evidence(streaming):
    liar = Profile(parts=parts_for("sign-flip", first_step=3, settings={}, allies=(7,)))
    swarm = streaming([*(Profile() for _ in range(7)), liar], 2000, 60)
    swarm.hosts[7].engine._files = lambda _: None
    assert swarm.run_until(lambda: events(swarm, "banned"), 60)
    assert reaches(swarm, 60, hosts=swarm.hosts[:7])
    assert {fields["peer"] for _, fields in events(swarm, "banned")} == {7}
    for host in swarm.hosts[1:7]:
        assert any((part := merkle.part_named(name)) and part.level == 0 for name in host.shelf._files)


def test_a_holder_that_forges_data_is_passed_over(streaming):
    swarm = streaming([Profile() for _ in range(6)], 2000, 30, sources=(0, 1))
    honest = swarm.hosts[0].engine._files

    def forged(name):
        data = bytes(honest(name).data)
        return Blob.of(data[:50] + bytes(100) + data[150:])

    swarm.hosts[1].engine._files = forged
    assert reaches(swarm, 30)
    assert not events(swarm, "accused")
    assert all(host.shelf.serve(name) for host in swarm.hosts[1:] for name in list(host.shelf._files))


def test_a_lone_organizer_names_the_shard_that_it_lacks(streaming):
    swarm = streaming([Profile()], 400, 400)
    assert reaches(swarm, 2)
    names = [name.hex() for name in swarm.run.task.shard_names]
    for name in names:
        (swarm.hosts[0].shelf._folder / name).write_bytes(b"damaged")
    assert swarm.run_until(lambda: events(swarm, "awaiting_data"), 120)
    reason = events(swarm, "awaiting_data")[0][1].get("reason", "")
    assert any(f"shards/{name} is missing or damaged" in reason for name in names)


def test_without_any_holder_the_run_waits_says_so_and_goes_on_when_one_returns(streaming):
    swarm = streaming([Profile() for _ in range(8)], 4000, 120)
    assert reaches(swarm, 10)
    swarm.crash(swarm.hosts[0])
    assert reaches(swarm, 20, hosts=swarm.hosts[1:]), "what was fetched ahead carries it for a while"
    assert not reaches(swarm, 120, 60, swarm.hosts[1:])
    assert any(0 in fields["holders"] for _, fields in events(swarm, "awaiting_data"))
    swarm.start(swarm.hosts[0])
    assert reaches(swarm, 120, 600)
    assert not events(swarm, "banned") and not events(swarm, "suspended")


def test_a_member_without_its_batch_computes_nothing_and_goes_on_applying_steps(streaming):
    swarm = streaming([Profile() for _ in range(6)], 4000, 200)
    assert reaches(swarm, 10)
    host, dataset, blocked = swarm.hosts[1], swarm.run.task.dataset, []
    gradient = host.engine.gradient

    def watched(parameters, spec):
        """A real task would wait for such a batch, and its peer's model with it."""
        blocked.extend(seed for seed in spec.batch_seeds if not host.shelf.serve(dataset.batch(seed).name))
        return gradient(parameters, spec)

    arrived, host.engine.gradient = host.peer.fetcher.arrived, watched
    host.peer.fetcher.arrived = lambda peer, blob: (
        merkle.part_named(bytes(blob.data[:32])) or arrived(peer, blob)
    )
    for path in host.shelf._folder.iterdir():
        path.write_bytes(path.read_bytes()[::-1])
    assert reaches(swarm, 60) and not blocked
    assert not [fields for number, fields in events(swarm, "computed") if number == 1 and fields["step"] > 15]


def test_an_archive_that_nobody_was_told_of_is_found_and_replaces_the_source(streaming):
    swarm = streaming([Profile(dialable=number % 2 == 0) for number in range(20)], 8000, 100, mesh_peers=4)
    swarm.crash(archive := swarm.hosts[6])
    archive.profile = Profile()
    swarm.start(archive)
    assert reaches(swarm, 20)
    early = swarm.now
    swarm.crash(swarm.hosts[0])
    assert reaches(swarm, 80, 300, swarm.hosts[1:])
    settled = swarm.now
    assert reaches(swarm, 100, 300, swarm.hosts[1:])
    assert swarm.now - settled < 1.5 * early
    assert all(6 in host.peer.ctx.links for host in swarm.hosts[1:] if host is not archive)


def test_keepers_with_room_let_the_data_outlive_its_source(streaming):
    swarm = streaming([Profile() for _ in range(13)], 640, 70, room=1_400_000)
    assert swarm.run.task.data_bytes > 1_400_000
    assert reaches(swarm, 10)
    swarm.crash(swarm.hosts[0])
    assert reaches(swarm, 70, hosts=swarm.hosts[1:])


@pytest.mark.parametrize("members", [1, 3, 4, 50])
def test_a_keeper_keeps_the_shards_that_others_ask_it_for(members):
    ring = Ring(frozenset(range(members)))
    kept = Counter((shard, peer) for peer in range(members) for shard in ring.kept_by(peer, 333))
    assert kept == Counter((shard, peer) for shard in range(333) for peer in ring.keepers(shard, 333))
    assert len(kept) == 333 * min(members, KEEPERS)


def test_one_epoch_trains_on_nearly_every_batch(streaming):
    swarm = streaming([Profile() for _ in range(4)], 256, 64, room=None, shuffle_batches=1024)
    reaches(swarm, 64)
    assert len(set(used_batches(swarm))) > 0.97 * len(used_batches(swarm))


def test_every_shard_has_three_keepers_when_all_have_room_for_twice_their_share(streaming):
    swarm = streaming([Profile() for _ in range(16)], 4000, 3, room=3_800_000)
    loaders = [host.peer._loader for host in swarm.hosts[1:]]
    if not (reaches(swarm, 3) and all(loader._keepers_hold for loader in loaders)):
        pytest.fail("the volunteers keep no spare copies")
    copies, dataset = Counter(name for loader in loaders for name in loader._spares), swarm.run.task.dataset
    assert min(copies[dataset.shard(number).name] for number in range(dataset.shards)) >= KEEPERS


def test_a_run_goes_on_when_its_only_copy_is_put_back_beside_the_running_source(streaming):
    swarm = streaming([Profile() for _ in range(3)], 4000, 60)
    swarm.crash(source := swarm.hosts[0])
    spare, source.profile = source.shelf._folder, Profile(data_bytes=1 << 30)
    swarm.start(source)
    assert not reaches(swarm, 1, 60) and events(swarm, "awaiting_data")
    shutil.copytree(spare, source.shelf._folder, dirs_exist_ok=True)
    assert reaches(swarm, 60, 120)
    assert {*swarm.run.task.shard_names} <= source.peer._loader._held


def test_checkers_on_late_lines_fetch_their_batches_although_the_authors_have_gone(streaming):
    swarm = streaming([Profile(0.3) for _ in range(34)], 4000, 100)
    ctx = swarm.hosts[0].peer.ctx
    assert swarm.run_until(lambda: len(ctx.view.pledged) > 30, 60)
    step, gone = ctx.view.state.training.step + 1, set(range(29, 34)) & ctx.view.pledged.keys()
    for number in gone:
        swarm.crash(swarm.hosts[number])
    assert reaches(swarm, step, hosts=swarm.hosts[:29])
    checks = Counter(fields["peer"] for _, fields in events(swarm, "checked") if fields["step"] == step)
    assert gone and all(checks[author] >= 3 for author in gone)
    assert ctx.view.state.training.pledges.account.failed == 0


def waiting(swarm, state):
    return Counter(np.frombuffer(batches.inherited(swarm.run, batches.unused(state)), ">u4").tolist())


def test_few_trainers_use_all_that_is_dealt_despite_liars_and_a_crash(streaming):
    liars = [Profile(parts=parts_for("sign-flip", first_step=3, settings={}, allies=(14, 15))) for _ in "ab"]
    swarm = streaming([*(Profile() for _ in range(14)), *liars], 20, 200, few_train=True)
    assert reaches(swarm, 2)
    swarm.crash(swarm.hosts[13])
    assert reaches(swarm, 40, hosts=swarm.hosts[:13])
    dataset, used, left = swarm.run.task.dataset, Counter(), 0
    for view, work in simulated_records(swarm).works():
        shards = (batches._shard_in_turn(swarm.run, dataset, n) for n in range(view.state.training.dealt))
        assert used + waiting(swarm, view.state) == Counter(number for shard in shards for number in shard)
        specs = (gradients.due(view, peer, b"") for peer in view.authors if work.share_of(peer))
        used.update(dataset.batch(seed).number for spec in specs for seed in spec.batch_seeds)
        left += len(view.state.training.lanes[0].left)
    assert left and events(swarm, "suspended")


def test_steps_go_on_although_nobody_has_some_batches(streaming):
    """Once most members hold such a batch, only a redraw frees them."""
    swarm = streaming([Profile() for _ in range(4)], 400, 300, few_train=False, shuffle_batches=8)
    assert reaches(swarm, 3)
    lost = {swarm.run.task.dataset.batch(number.to_bytes(8)).name for number in range(0, 400, 4)}
    for host in swarm.hosts:
        find = host.shelf._find
        host.shelf._find = lambda name, find=find, **how: None if name in lost else find(name, **how)
    assert reaches(swarm, 60, seconds=1200) and events(swarm, "awaiting_data")
