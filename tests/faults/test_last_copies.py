"""Volunteers never delete the swarm's last copy of a shard, and make new copies as keepers go."""

import random
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.node.storage.shelf import BLOCK_BYTES
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.net_messages import Give
from swarmgrad.protocol.types.run import Rules, Workload
from swarmgrad.tasks.shards import BatchData, write_data

SHARDS, BATCH_BYTES, SHARD_BYTES, HELD_OUT_BYTES = 30, 2048, 36_864, 4096
WHOLE_FILES = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Unread(Task):
    bit_reproducible = True

    def initial(self):
        return np.ones(256, np.float32)

    def gradient(self, parameters, seed, share):
        return parameters + np.float32(seed[0] / 256 - 0.5)

    def loss(self, parameters):
        return float(np.mean(parameters**2))

@task_factory
def make(setup):
    return Unread()
"""


class Swarm(Simulation):
    """Host 0 is the source. Each of the others has room for a share of the data."""

    def __init__(self, folder, shares, behind_nat=(), shards=SHARDS, level=4, hostile_percent=0):
        (folder / "data").write_bytes(random.Random(0).randbytes(BATCH_BYTES * ((shards << level) + 1)))
        shard_bytes = SHARD_BYTES if level else BLOCK_BYTES
        profiles = [Profile(0.5)] + [
            Profile(
                0.5,
                data_bytes=HELD_OUT_BYTES + shard_bytes * round(share * shards),
                dialable=number not in behind_nat,
            )
            for number, share in enumerate(shares, 1)
        ]
        rules = Rules(workload=Workload(len(profiles), 4), hostile_percent=hostile_percent)
        super().__init__(
            profiles, steps=10_000, rules=rules, task="records:make", options={}, data=[folder / "data"]
        )
        self.names = {self.run.task.dataset.shard(number).name.hex() for number in range(shards)}
        self.deleted, self.lost = [], []

    @property
    def up(self):
        return [host for host in self.hosts if host.peer]

    def folder_of(self, host):
        return self.shards if host.profile.data_bytes is None else self.shards.with_name(str(host.number))

    def copies(self):
        held = Counter(path.name for host in self.up for path in self.folder_of(host).glob("*"))
        return {name: held[name] for name in self.names}

    def leave(self, host):
        self.feed(host, fx.Leave())
        assert self.run_until(lambda: host.peer is None, 300)

    def trains(self, steps):
        goal = max(map(self.step_of, self.up)) + steps
        return self.run_until(lambda: min(map(self.step_of, self.up)) >= goal, 60 + 5 * steps)


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    unlink = Path.unlink

    def begin(*given, shards=SHARDS, level=4):
        monkeypatch.setattr("swarmgrad.tasks.shards.SHARD_LEVEL", level)
        swarm = Swarm(tmp_path, *given, shards=shards, level=level)

        def watched(path, missing_ok=False):
            if path.name in swarm.names and path.exists():
                swarm.deleted.append(path)
                swarm.lost += [path] * (swarm.copies()[path.name] == 1)
            unlink(path, missing_ok)

        monkeypatch.setattr(Path, "unlink", watched)
        return swarm

    return begin


@pytest.mark.parametrize("seed", range(8))
def test_in_no_history_does_a_last_copy_go_while_the_keepers_have_room(start, seed):
    """With less room a leaver may take one along, but nobody deletes it."""
    chance = random.Random(seed)
    count, most = chance.randint(6, 9), chance.choice([0.5, 0.7, 0.9])
    shares = [chance.uniform(0.7 * most, most) for _ in range(count)]
    swarm = start(shares, chance.sample(range(3, count + 1), chance.randint(0, 2)))
    source, roomy = swarm.hosts[0], True
    assert swarm.trains(20) and all(count > 1 for count in swarm.copies().values())
    for host in source, *chance.choices(swarm.hosts, k=8):
        if host.peer is None:
            if host is source:
                source.profile = replace(source.profile, data_bytes=1 << 30)  # It has lost its data.
            swarm.start(host)
        elif len(swarm.up) > 4 and chance.random() < 0.8:
            swarm.leave(host)
        else:
            swarm.crash(host, power=chance.random() < 0.5)
            swarm.wait(chance.uniform(0, 10))
            swarm.start(host)
        swarm.wait(chance.uniform(5, 30))
        roomy &= sum(shares[each.number - 1] for each in swarm.up if each.number and each.address) >= 1.25
        assert not swarm.lost
        assert all(swarm.copies().values()) or not roomy
    for host in swarm.hosts[1:]:
        if host.peer is None:
            swarm.start(host)
    assert all(swarm.copies().values()) and swarm.trains(10)
    for host in swarm.hosts[1:]:
        sizes = (path.stat().st_size for path in swarm.folder_of(host).glob("*"))
        assert sum(sizes) <= host.profile.data_bytes


def test_the_data_outlives_its_keepers_one_by_one_while_the_others_have_room(start):
    swarm = start([0.5] * 9)
    assert swarm.trains(40)
    for host in swarm.hosts[:7]:
        swarm.leave(host)
        assert swarm.trains(25)
        assert min(swarm.copies().values()) >= (2 if len(swarm.up) > 6 else 1)
    assert swarm.trains(16 * SHARDS // 3) and swarm.deleted and not swarm.lost


def test_a_peer_that_has_lost_its_ledger_deletes_no_data_until_it_knows_which_is_in_use(start):
    """Files that its run file does not name may have come with an amendment."""
    swarm = start([0.2] * 4)
    assert swarm.trains(5)
    swarm.crash(host := swarm.hosts[1])
    for path in (folder := swarm.folder_of(host)).glob("*"):
        path.unlink()
    folder.mkdir(exist_ok=True)
    write_data((BatchData(bytes([number]) * BATCH_BYTES) for number in range(160)), folder)
    unknown, host.store = list(folder.iterdir()), MemoryStore(created=True)
    swarm.start(host)
    assert swarm.run_until(lambda: not all(map(Path.exists, unknown)), 120)
    assert host.peer.ctx.life.resumed


def test_a_source_that_leaves_first_hands_its_data_to_an_archive(start):
    swarm = start([0.1] * 3)
    source = swarm.hosts[0]
    source.profile.upload_bytes_per_second = 100_000
    assert swarm.trains(3)
    archive = swarm.join(Profile(0.5, data_bytes=1 << 30))
    assert swarm.run_until(lambda: len(list(swarm.folder_of(archive).glob("*"))) > 2, 60)
    assert min(swarm.copies().values()) == 1
    swarm.leave(source)
    assert swarm.names <= {path.name for path in swarm.folder_of(archive).iterdir()}


def test_shards_of_one_batch_outlive_their_keepers_too(start):
    swarm = start([0.4] * 9, shards=100, level=0)
    assert swarm.trains(60)
    for host in swarm.hosts[:6]:
        swarm.leave(host)
        assert all(swarm.copies().values()) and swarm.trains(25)
    assert not swarm.lost


@pytest.mark.parametrize("with_archive", [False, True])
def test_a_source_stays_for_those_who_copy_shards_of_one_batch_and_not_for_who_trains(start, with_archive):
    swarm = start([0.02] * 4, shards=800, level=0)
    source = swarm.hosts[0]
    source.profile.upload_bytes_per_second = 100_000
    assert swarm.trains(30)
    if with_archive:
        archive = swarm.join(Profile(0.5, data_bytes=1 << 30))
        assert swarm.run_until(lambda: len(list(swarm.folder_of(archive).glob("*"))) > 20, 60)
        swarm.leave(source)
        assert all(swarm.copies().values())
    else:
        swarm.feed(source, fx.Leave())
        assert swarm.run_until(lambda: source.peer is None, 30)


@pytest.mark.parametrize("keeps", [False, True])
def test_a_source_stays_only_for_a_member_that_keeps_the_files_that_it_asks_for(tmp_path, monkeypatch, keeps):
    (tmp_path / "whole_files.py").write_text(WHOLE_FILES)
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "data").mkdir()
    for number in range(400):
        (tmp_path / "data" / str(number)).write_bytes(random.Random(number).randbytes(256))
    swarm = Simulation(
        [Profile(0.5), *(Profile(0.5, data_bytes=BLOCK_BYTES) for _ in range(3))],
        steps=10_000,
        task="whole_files:make",
        options={},
        data=sorted((tmp_path / "data").iterdir()),
    )
    source, files, chance = swarm.hosts[0], swarm.run.task.shards, random.Random(0)
    assert swarm.run_until(lambda: swarm.step_of(source) > 20, 300)
    swarm.feed(source, fx.Leave())
    for name in files[:300] if keeps else chance.choices(files, k=300):
        if source.peer:
            source.peer.network.server.want(1, name)
            swarm.run_until(lambda: False, 0.3)
    assert (source.peer is not None) == keeps


def test_a_shard_that_a_member_sends_unasked_shows_no_copy(start):
    swarm = start([0.5] * 4)
    assert swarm.trains(5)
    swarm.leave(swarm.hosts[0])
    host, keeper, liar = swarm.hosts[1:4]
    swarm.pause(keeper)
    custody = host.peer.network.loader.custody
    path = min(path for path in swarm.folder_of(host).iterdir() if path.name in swarm.names)
    custody.inquire(name := bytes.fromhex(path.name), range(SHARD_BYTES), [keeper.number], 1)
    swarm.wait(0.6)
    swarm.feed(host, fx.Received(liar.number, Give(), Blob.of(path.read_bytes())))
    assert name not in custody.shown
    swarm.feed(host, fx.Received(keeper.number, Give(), Blob.of(path.read_bytes())))
    assert set(custody.shown[name]) == {keeper.number}
