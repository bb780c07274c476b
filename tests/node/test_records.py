"""SQLite's edges: a log that was never synced, a reader without locks, and a row that leaves no trace."""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.events import EventLog, parse_events
from swarmgrad.node.storage.records import RECENT
from swarmgrad.node.storage.store import DATABASE, Store

CELL_COUNT_OFFSET = 3
"""In the header of a page of SQLite's."""
RECORDS = [b"%04d" % height * 200 for height in range(1, 3001)]
HALTING_WRITER = """
import pathlib, sys, time
from swarmgrad.node.storage.store import DATABASE, Store
store = Store(pathlib.Path(sys.argv[1]))
store.append(1, b"block")
index = open(f"{sys.argv[1]}/{DATABASE}-shm", "r+b", buffering=0)
header = index.read(48)
while print(flush=True) or sys.stdin.readline():
    index.seek(0)
    index.write(header[:8] + bytes(40))
    print(flush=True)
    time.sleep(0.1)
    index.seek(0)
    index.write(header)
"""
"""For each line that it reads, it leaves the two copies of the index's header unlike for a moment."""


@pytest.fixture
def crashed(tmp_path):
    """The folder of a peer that was killed with all its records still in the log."""
    with closing(Store(tmp_path / "live")) as store:
        store.append_many(1, RECORDS[:600])
        store.put(WAL_RECORD, b"a vote")
        return shutil.copytree(tmp_path / "live", tmp_path / "crashed")


def test_what_a_killed_peer_left_in_the_log_is_synced_before_it_is_believed(crashed, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    with closing(Store(crashed)) as store:
        assert store.get(WAL_RECORD) == b"a vote"
        assert {(crashed / f"{DATABASE}-wal").stat().st_ino, crashed.stat().st_ino} <= set(synced)


@pytest.mark.parametrize("name", ["started", "repaired", "pruned"])
def test_a_line_that_excuses_missing_steps_outlasts_a_power_cut(tmp_path, monkeypatch, name):
    path, synced = tmp_path / "events.jsonl", {}
    monkeypatch.setattr(os, "fsync", lambda file: synced.update({os.fstat(file).st_ino: path.read_bytes()}))
    with closing(EventLog(path)) as log:
        log.write(name, {"height": 0})
        log.write("applied", {"step": 60})
    assert [event["event"] for event in parse_events(synced.get(path.stat().st_ino, b""))] == [name]
    assert tmp_path.stat().st_ino in synced


@pytest.mark.parametrize("clean_stop", [True, False])
def test_a_peer_that_starts_during_an_offline_read_does_not_look_damaged(crashed, clean_stop):
    (crashed / f"{DATABASE}-shm").unlink()
    if clean_stop:
        Store(crashed).close()
    with closing(Store(crashed, readonly=True)) as reader:
        assert reader.records(1, 10) == RECORDS[:10]
        with closing(Store(crashed)) as peer:
            for first in range(600, 3000, 100):
                peer.append_many(first + 1, RECORDS[first : first + 100])
                peer.put(WAL_RECORD, b"vote %d" % first * 2000)
        assert reader.records(1, 600) == RECORDS[:600]
        assert reader.get(WAL_RECORD) == b"vote 2900" * 2000
        assert reader.records(601, 3000) == RECORDS[600:]


@pytest.mark.parametrize("size", [0, 20, 32, 100, 5000])
def test_a_reader_does_not_delete_the_log_of_a_peer_that_is_starting(tmp_path, size):
    """A starting peer makes its log a moment before the log's index."""
    Store(home := tmp_path / "live").close()
    (home / f"{DATABASE}-wal").write_bytes(bytes(size))
    reader = Store(home, readonly=True)
    with closing(Store(home)) as peer:
        reader.close()
        peer.append_many(1, RECORDS[:3])
        killed = shutil.copytree(home, tmp_path / "killed")
    with closing(Store(killed)) as store:
        assert store.records(1, 10) == RECORDS[:3]


def test_a_reader_that_meets_a_running_peers_commit_half_made_reads_on(tmp_path):
    command, pipe = [sys.executable, "-c", HALTING_WRITER, tmp_path], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0) as writer:

        def begin_commit():
            writer.stdout.readline()
            writer.stdin.write(b"\n")
            writer.stdout.readline()

        begin_commit()
        with closing(Store(tmp_path, readonly=True)) as reader:
            begin_commit()
            assert reader.records(1, 1) == [b"block"]


def test_promises_that_vanish_from_a_long_ledger_count_as_a_lost_disk(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.append_many(1, [b"block"] * (RECENT + 1))
        store.put(WAL_RECORD, b"a vote")
    with closing(sqlite3.connect(tmp_path / DATABASE)) as database:
        (page,) = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'named'").fetchone()
        (size,) = database.execute("PRAGMA page_size").fetchone()
    with (tmp_path / DATABASE).open("r+b") as file:
        file.seek((page - 1) * size + CELL_COUNT_OFFSET)
        file.write(bytes(2))
    with closing(Store(tmp_path)) as store:
        assert store.created


@pytest.mark.parametrize("offset", [0, 16, 20, 28, 31, 100, 108, 3960, 4070, None])
def test_damage_to_the_first_page_costs_no_block(tmp_path, offset):
    with closing(Store(tmp_path)) as store:
        store.append_many(1, RECORDS[:300])
        store.put(WAL_RECORD, b"a vote")
    data = bytearray((tmp_path / DATABASE).read_bytes())
    if offset is None:
        data[:4096] = bytes(4096)
    else:
        data[offset] ^= 4
    (tmp_path / DATABASE).write_bytes(data)
    with closing(Store(tmp_path)) as store:
        assert store.records(1, 1000) == RECORDS[:300]
        assert store.created and store.get(WAL_RECORD) is None
    assert not list(tmp_path.glob("*.copy*"))
