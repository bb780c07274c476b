"""Data that no volunteer can hold: the ledger deals it, and crews fetch the batches of their jobs."""

import random
import shutil
from collections import Counter
from dataclasses import replace
from pathlib import Path
from statistics import median

import pytest

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import SaveCommits
from swarmgrad.protocol.data.holders import KEEPERS, Ring
from swarmgrad.protocol.follower import Follower
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.training.timing import Timing
from swarmgrad.protocol.types.run import Rules, Workload

BATCH_BYTES = 2048


class Streaming(Simulation):
    """Host 0 is the source. The others have `room` for so many bytes of the data."""

    def __init__(self, folder, profiles, batches, room=400_000, hostile=(), **rules):
        (folder / "data").write_bytes(random.Random(0).randbytes(BATCH_BYTES * (batches + 1)))
        profiles = [Profile() for _ in range(profiles)] if isinstance(profiles, int) else profiles
        profiles = [profiles[0], *(replace(profile, data_bytes=room) for profile in profiles[1:])]
        rules = Rules(**{"workload": Workload(len(profiles), 4)} | rules)
        data = [folder / "data"]
        super().__init__(profiles, steps=10_000, rules=rules, task="records:make", options={}, data=data)
        self.checker, self._plans = Checker(self, frozenset(hostile)), {}
        self.observers.append(self._note_plan)

    def _note_plan(self, host, effect):
        if isinstance(effect, fx.Perform) and isinstance(effect.job, SaveCommits):
            attempt = effect.job.view.state.training.previous
            if attempt and attempt.phase == "stepped":
                self._plans[attempt.number] = attempt.plan

    @property
    def used(self):
        return [order.batch_at(self.run, at) for plan in self._plans.values() for at in plan.batches]

    @property
    def fetched(self):
        return sum(host.shelf.fetched_bytes for host in self.hosts)

    @property
    def training(self):
        return self.checker.view.state.training

    def reaches(self, step, seconds=120, hosts=None):
        return self.run_until(
            lambda: all(self.step_of(host) >= step for host in hosts or self.hosts), seconds
        )

    def lose(self, numbers):
        lost = {self.run.task.dataset.batch(number.to_bytes(8)).name for number in numbers}
        for host in self.hosts:
            find = host.shelf._find
            host.shelf._find = lambda name, find=find, **how: None if name in lost else find(name, **how)
        return lost


@pytest.fixture
def streaming(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    return lambda *given, **options: Streaming(tmp_path, *given, **options)


def test_no_batch_is_used_twice_in_an_epoch_and_only_its_crew_fetches_it(streaming):
    swarm = streaming([Profile(dialable=number % 3 == 0) for number in range(12)], 4000, mesh_peers=4)
    assert swarm.reaches(80)
    used, crew = swarm.used, max(map(len, swarm.checker.view.crews))
    assert len(set(used)) == len(used) > 0.95 * 12 * 80
    assert swarm.fetched < 1.2 * crew * BATCH_BYTES * len(used)
    assert not swarm.noted("awaiting_data")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="keepers also fetch what the run never reads")
def test_a_short_run_fetches_only_what_its_crews_and_keepers_need(streaming):
    swarm = streaming(7, 1000, room=600_000)
    if not swarm.reaches(15):
        pytest.fail("the swarm does not train")
    crew = max(map(len, swarm.checker.view.crews))
    assert swarm.fetched / (BATCH_BYTES * len(swarm.used)) < 1.1 * (crew + KEEPERS)


def test_a_calm_crew_has_its_batches_before_its_try_opens_and_mostly_from_its_mates(streaming):
    swarm, givers = streaming([Profile(0.5, delay_seconds=0.05) for _ in range(16)], 4000), Counter()
    assert swarm.reaches(5)
    swarm.notes.clear()

    def count(host, effect):
        if isinstance(effect, fx.Send) and effect.blob and merkle.part_named(bytes(effect.blob.data[:32])):
            givers[host.number == 0] += 1

    swarm.observers.append(count)
    assert swarm.reaches(25)
    assert median(note["batches"] for note in swarm.noted("phases")) < 0.02
    assert givers[False] > givers[True] > 0


def test_each_epoch_counts_every_batch_once_although_members_go(streaming):
    swarm = streaming(8, 250, room=300_000, workload=Workload(8, 8, total_batches=500))
    assert swarm.reaches(10)
    swarm.feed(swarm.hosts[7], fx.Leave())
    assert swarm.reaches(20, hosts=swarm.hosts[:7])
    swarm.crash(swarm.hosts[6], power=True)
    assert swarm.run_until(lambda: swarm.training.ending, 600)
    assert Counter(swarm.used) == dict.fromkeys(range(250), 2)


def test_a_liar_that_serves_nothing_is_banned_and_its_batches_are_kept_as_evidence(streaming):
    liar = Profile(parts=parts_for("sign-flip", first_step=3, settings={}, allies=(7,)))
    swarm = streaming([*(Profile() for _ in range(7)), liar], 2000, hostile=[7])
    swarm.hosts[7].engine._librarian._files = lambda _: None
    assert swarm.run_until(lambda: swarm.noted("banned"), 60)
    assert swarm.reaches(60, hosts=swarm.hosts[:7])
    assert {note["peer"] for note in swarm.noted("banned")} == {7}
    for host in swarm.hosts[1:7]:
        assert any((part := merkle.part_named(name)) and part.level == 0 for name in host.shelf._files)


def test_a_holder_that_forges_data_is_passed_over(streaming):
    swarm, forgeries = streaming(6, 2000, sources=(0, 1)), []

    def forged(name):
        forgeries.append(data := bytes(swarm.hosts[0].shelf.serve(name).data))
        return Blob.of(data[:50] + bytes(100) + data[150:])

    swarm.hosts[1].engine._librarian._files = forged
    assert swarm.reaches(30) and forgeries
    assert all(host.shelf.serve(name) for host in swarm.hosts[1:] for name in list(host.shelf._files))


def test_a_lone_organizer_names_the_shard_that_it_lacks(streaming):
    swarm = streaming(1, 400)
    assert swarm.reaches(2)
    names = [name.hex() for name in swarm.run.task.shard_names]
    swarm.lose(range(400))
    assert swarm.run_until(lambda: swarm.noted("awaiting_data"), 120)
    reason = swarm.noted("awaiting_data")[0]["reason"]
    assert any(f"shards/{name} is missing or damaged" in reason for name in names)


def test_without_any_holder_the_run_waits_says_so_and_goes_on_when_one_returns(streaming):
    swarm = streaming(8, 4000)
    assert swarm.reaches(10)
    swarm.crash(swarm.hosts[0])
    assert not swarm.reaches(120, 120, swarm.hosts[1:])
    assert any(0 in note["holders"] for note in swarm.noted("awaiting_data"))
    pause = swarm.noted("paused", swarm.hosts[1])[-1]
    assert "data" in pause["reason"] and pause["missing"] == [0]
    swarm.start(swarm.hosts[0])
    assert swarm.reaches(120, 600)
    assert not swarm.training.queue.postponed and not swarm.training.queue.left_out


def test_the_wait_for_a_source_that_returns_is_not_taken_for_the_time_of_a_batch(streaming, monkeypatch):
    """Members that stated it would fall out of their ring together, and a new one spends odds."""
    swarm, times = streaming([Profile(0.2) for _ in range(6)], 4000, room=100_000), []
    assert swarm.reaches(4)
    swarm.crash(swarm.hosts[0])
    assert swarm.run_until(lambda: swarm.training.setbacks == 4, 120)
    assert not swarm.run_until(lambda: swarm.training.setbacks != 4, 2)
    monkeypatch.setattr(Timing, "record_batch", lambda _, seconds: times.append(seconds))
    swarm.start(swarm.hosts[0])
    assert swarm.reaches(swarm.training.step + 3, hosts=swarm.hosts[1:])
    assert 0.2 <= max(times) < 0.5


def test_nor_is_the_wait_in_the_first_tries_of_an_outage(streaming, monkeypatch):
    """A member that has yet to ask all its links goes by its sources to tell an outage from a slow line."""
    swarm, times = streaming([Profile(0.2, delay_seconds=0.1) for _ in range(30)], 4000, room=100_000), [0]
    swarm.reaches(4)
    monkeypatch.setattr(Timing, "record_batch", lambda _, seconds: times.append(seconds))
    swarm.crash(swarm.hosts[0])
    swarm.run_until(lambda: swarm.training.setbacks == 3, 120)
    assert max(times) < 1


def test_a_member_without_its_batches_computes_nothing_and_goes_on_applying_steps(streaming):
    swarm = streaming(6, 4000)
    assert swarm.reaches(10)
    host, dataset, blocked = swarm.hosts[1], swarm.run.task.dataset, []
    gradient, fetcher = host.engine.gradient, host.peer.network.fetcher

    def watched(parameters, seeds, step):
        """A real task would wait for such a batch, and its peer's model with it."""
        blocked.extend(seed for seed in seeds if not host.shelf.serve(dataset.batch(seed).name))
        return gradient(parameters, seeds, step)

    arrived, host.engine.gradient = fetcher.arrived, watched
    fetcher.arrived = lambda peer, blob: merkle.part_named(bytes(blob.data[:32])) or arrived(peer, blob)
    assert swarm.reaches(60) and not blocked
    assert not [note for note in swarm.noted("computed", host) if note["step"] > 15]


def test_an_archive_that_nobody_was_told_of_is_found_and_replaces_the_source(streaming):
    swarm = streaming([Profile(dialable=number % 2 == 0) for number in range(20)], 8000, mesh_peers=4)
    swarm.crash(archive := swarm.hosts[6])
    archive.profile = Profile()
    swarm.start(archive)
    assert swarm.reaches(20)
    early = swarm.now
    swarm.crash(swarm.hosts[0])
    assert swarm.reaches(80, 300, swarm.hosts[1:])
    settled = swarm.now
    assert swarm.reaches(100, 300, swarm.hosts[1:])
    assert swarm.now - settled < 1.5 * early
    assert all(6 in host.peer.ctx.links for host in swarm.hosts[1:] if host is not archive)


def test_keepers_with_room_let_the_data_outlive_its_source(streaming):
    swarm = streaming(13, 640, room=1_400_000)
    assert swarm.run.task.data_bytes > 1_400_000
    assert swarm.reaches(10)
    swarm.crash(swarm.hosts[0])
    assert swarm.reaches(70, hosts=swarm.hosts[1:]) and not swarm.training.queue.postponed


@pytest.mark.parametrize("members", [1, 3, 4, 50])
def test_a_keeper_keeps_the_shards_that_others_ask_it_for(members):
    ring = Ring(frozenset(range(members)))
    kept = Counter((shard, peer) for peer in range(members) for shard in ring.kept_by(peer, 333))
    assert kept == Counter((shard, peer) for shard in range(333) for peer in ring.keepers(shard, 333))
    assert len(kept) == 333 * min(members, KEEPERS)


def test_every_shard_has_three_keepers_when_all_have_room_for_twice_their_share(streaming):
    swarm = streaming(16, 4000, room=3_800_000)
    assert swarm.reaches(3)
    copies = Counter(name for host in swarm.hosts[1:] for name in host.peer.loader._spares)
    dataset = swarm.run.task.dataset
    assert min(copies[dataset.shard(number).name] for number in range(dataset.shards)) >= KEEPERS


def test_a_run_goes_on_when_its_only_copy_is_put_back_beside_the_running_source(streaming):
    swarm = streaming(3, 4000)
    swarm.crash(source := swarm.hosts[0])
    spare, source.profile = source.shelf._folder, Profile(data_bytes=1 << 30)
    swarm.start(source)
    assert not swarm.reaches(1, 60) and swarm.noted("awaiting_data")
    shutil.copytree(spare, source.shelf._folder, dirs_exist_ok=True)
    assert swarm.reaches(60, 120)
    assert {*swarm.run.task.shard_names} <= source.peer.loader._held


def test_a_gap_in_the_data_holds_up_no_other_batch_and_is_made_up_for(streaming):
    swarm = streaming(4, 800, workload=Workload(4, 4, total_batches=800))
    lost = swarm.lose(range(0, 800, 4))
    assert swarm.run_until(lambda: swarm.training.queue.counted == 600, 1200)
    assert swarm.run_until(lambda: swarm.noted("awaiting_data"), 120) and not swarm.training.ending
    lost.clear()
    assert swarm.run_until(lambda: swarm.training.ending, 600)
    assert sorted(swarm.used) == list(range(800))


def test_a_newcomer_gets_data_from_members_that_its_ledger_does_not_list_yet(streaming, monkeypatch):
    swarm = streaming([Profile(1)], 400)
    members = [swarm.join(Profile(1, data_bytes=10**9)) for _ in range(2)]
    assert swarm.reaches(3)
    swarm.crash(swarm.hosts[0])
    monkeypatch.setattr(Follower, "_on_commits", lambda *_: None)
    newcomer = swarm.join(Profile(1, data_bytes=10**9))
    swarm.wait(3)
    assert (
        newcomer.peer.ctx.view.height == 1 and newcomer.shelf.fetched_bytes == members[0].shelf.fetched_bytes
    )
    assert newcomer.peer.network.links.wanted == {0}
