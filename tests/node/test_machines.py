"""What a peer finds out about the file system and the memory limits of its machine."""

import errno
import fcntl
import os
import threading
from types import SimpleNamespace

import psutil
import pytest

from swarmgrad.cli.main import main
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity, register


@pytest.mark.parametrize("kind", ["nfs4", "cifs", "fuse.sshfs"])
def test_a_home_on_a_network_file_system_is_refused_but_can_be_exported(monkeypatch, tmp_path, capsys, kind):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "run.toml").write_text('name = "n"\nsteps = 1\n[task]\nname = "synthetic"\nfloats = 500')
    init = "init --address 127.0.0.1:1 --home"
    assert main(f"{init} old".split()) == 0
    table = [SimpleNamespace(mountpoint=str(tmp_path.resolve()), fstype=kind)]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: table)
    for line in f"{init} new", "invite --home old", "join --home old", "init --from old":
        assert main(line.split()) == 2
        assert "is on a network file system" in capsys.readouterr().err
    assert not Home(tmp_path / "new").key_file.exists()
    assert main(["export", "old", "m.safetensors"]) == main(["verify", "old"]) == 0


def test_the_register_is_locked_through_a_file_that_is_open_for_writing(monkeypatch, tmp_path):
    def flock(file, _):
        if fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
            raise OSError(errno.EBADF, "as where flock is made of byte-range locks")

    monkeypatch.setattr(fcntl, "flock", flock)
    (home := Home(tmp_path)).create_identity()
    with register.editing(home) as entries:
        entries.issued = 3
    assert register.read_register(home).issued == 3


@pytest.mark.parametrize(
    ("own", "file"),
    [
        ("0::/unit/a:b", "unit/a:b/memory.max"),
        ("0::/unit/peer", "unit/memory.max"),
        ("5:memory:/unit/peer\n1:name=systemd:/other\n0::/other", "memory/unit/memory.limit_in_bytes"),
        ("5:memory:/docker/1f\n4:cpu,cpuacct:/docker/1f", "memory/memory.limit_in_bytes"),
    ],
)
def test_the_memory_limit_of_either_version_of_cgroups_counts(monkeypatch, tmp_path, own, file):
    (tmp_path / "own").write_text(f"{own}\n")
    (tmp_path / file).parent.mkdir(parents=True)
    (tmp_path / file).write_text("4096\n")
    (tmp_path / "memory.max").write_text("max\n")
    monkeypatch.setattr(capacity, "OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(capacity, "CGROUPS", tmp_path)
    assert capacity.free_memory() == 4096


@pytest.mark.parametrize(
    "counts", ["anon 3000\nfile 900\nshmem 96", "rss 1\ntotal_rss 3096\ntotal_cache 900"]
)
def test_what_a_cgroup_holds_is_not_free_unless_it_is_cache(monkeypatch, tmp_path, counts):
    for name, text in {"own": "0::/", "memory.max": "4096", "memory.stat": counts}.items():
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(capacity, "OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(capacity, "CGROUPS", tmp_path)
    assert capacity.free_memory() == 1000


def test_what_the_process_holds_counts_against_its_ulimit(monkeypatch):
    limit = capacity.psutil.Process().memory_info().data + 400_000_000
    monkeypatch.setattr(capacity.resource, "getrlimit", lambda _: (limit, limit))
    before, held = capacity.free_memory(), bytearray(200_000_000)
    assert capacity.free_memory() <= before - 0.9 * len(held)
    assert before <= 400_000_000 - (capacity.THREADS - threading.active_count() - 1) * capacity.STACK_BYTES


def test_a_peer_maps_its_model_unless_its_whole_forecast_fits(monkeypatch):
    run = WatchedSwarm(1, floats=20_000_000).run
    least = capacity.peak_memory(run, Settings()) + capacity.library_bytes(run)
    for share, is_mapped in (1.05, True), (1.4, False):
        monkeypatch.setattr(capacity, "free_memory", lambda share=share: share * least)
        assert capacity.fit_memory(run, Settings()).mapped == is_mapped


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the forecast leaves something out")
def test_the_forecast_covers_what_a_real_member_of_four_has_taken_with_mapped_files():
    run = WatchedSwarm(1, floats=20_000_000).run
    assert int(capacity.whole_memory(run, Settings(mapped=True)).split()[1]) >= 553
