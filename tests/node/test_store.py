import errno
import fcntl
import itertools
import os
import queue
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.sectors import Fault
from swarmgrad.node.storage import scrubbing
from swarmgrad.node.storage.packs import Packs, check_packs
from swarmgrad.node.storage.records import Records
from swarmgrad.node.storage.store import Store

BLOBS = [Blob.of(bytes([index]) * size) for index, size in enumerate([0, 1, 300, 70])]
DIGESTS = [blob.digest for blob in BLOBS]
RECORDS = [b"record %03d " % height * 20 for height in range(1, 41)]


def fill(store):
    store.append_many(1, RECORDS)
    store.put("vote", b"for the first block")
    store.write_pack("step", 1, BLOBS)


def contents(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def spoil(path, text):
    data = path.read_bytes()
    assert text in data
    path.write_bytes(data.replace(text, b"?" + text[1:]))


@pytest.fixture
def store(tmp_path):
    with closing(Store(tmp_path)) as opened:
        yield opened


@pytest.fixture
def filled(tmp_path):
    with closing(Store(tmp_path)) as opened:
        fill(opened)
    return tmp_path


def test_everything_survives_reopening(filled):
    with closing(Store(filled)) as store:
        assert not store.created
        assert store.records(1, 1000) == RECORDS
        assert (store.get("vote"), store.get("other")) == (b"for the first block", None)
        assert store.pack_digests("step", 1) == DIGESTS
        assert [store.read(digest).data for digest in DIGESTS] == [blob.data for blob in BLOBS]
        assert store.size() == sum(map(len, contents(filled).values()))


def test_ledger_has_no_gaps_and_appends_repeat(store):
    assert store.created
    assert (store.height(), store.records(1, 5)) == (0, [])
    for height in (1, 2, 2, 3, 1):
        store.append(height, RECORDS[height - 1])
    for height in (0, 5):
        with pytest.raises(ValueError, match="cannot follow"):
            store.append(height, b"")
    assert store.records(2, 2**70) == RECORDS[1:3]
    assert store.records(2**70, 1) == store.records(1, -1) == []
    store.truncate(2)
    assert store.records(1, 5) == RECORDS[:1]


def test_packs_share_numbers_and_digests(store):
    store.write_pack("step", 10, BLOBS[:2])
    store.write_pack("step", 10, BLOBS[1:3] * 2)
    store.write_pack("step", 9, iter(BLOBS[3:]))
    store.write_pack("checkpoint", 1, BLOBS[2:3])
    assert [number for number, _ in store.packs("step")] == [9, 10]
    assert store.pack_digests("step", 10) == DIGESTS[:3]
    store.delete_packs("step", below=10)
    assert [store.has(digest) for digest in DIGESTS] == [True, True, True, False]
    store.delete_packs("step", below=11)
    assert [store.read(digest) for digest in DIGESTS] == [None, None, BLOBS[2], None]


def test_a_deleted_pack_is_overwritten_only_once_its_name_is_gone_for_good(tmp_path):
    blobs = [Blob.of(os.urandom(9000 - 1000 * step)) for step in range(8)]
    inodes = []
    with closing(Store(tmp_path)) as store:
        for step, blob in enumerate(blobs):
            store.write_pack("step", step, [blob])
            inodes.append(next((tmp_path / "packs").glob(f"step.{step}.*")).stat().st_ino)
            store.delete_packs("step", below=step)
            assert store.size() == sum(map(len, contents(tmp_path).values()))
    assert len(set(inodes[:3])) == 3
    assert inodes[3:] == inodes[:-3]
    assert len(contents(tmp_path / "packs")) == 1
    with closing(Store(tmp_path)) as store:
        assert [store.read(blob.digest) for blob in blobs] == [None] * 7 + blobs[-1:]


def test_rewriting_heals_a_damaged_pack(filled):
    (path,) = (filled / "packs").iterdir()
    spoil(path, BLOBS[2].data)
    with closing(Store(filled)) as store:
        assert store.read(DIGESTS[2]) is None
        assert not store.has(DIGESTS[2])
        store.write_pack("step", 1, BLOBS)
        assert store.read(DIGESTS[2]) == BLOBS[2]
        assert store.packs("step") == [(1, path.stat().st_size)]


def test_a_start_hashes_only_the_newest_packs_unless_one_is_damaged(tmp_path, monkeypatch):
    monkeypatch.setattr(scrubbing, "SAMPLE_PACKS", 2)
    blobs = {number: Blob.of(b"step %d" % number) for number in range(1, 7)}
    with closing(Store(tmp_path)) as store:
        for number, blob in blobs.items():
            store.write_pack("step", number, [blob, BLOBS[2]])
        spoil(next(tmp_path.glob("packs/step.1.*")), b"step 1")
        scrubber, repairs = scrubbing.Scrubber(store), []
        assert scrubber.sample() == 0
        scrubber.patrol(lambda: repairs.append(1))
        assert repairs == [1] and store.pack_digests("step", 1) == [BLOBS[2].digest]
        for number in (2, 6):
            spoil(next(tmp_path.glob(f"packs/step.{number}.*")), b"step %d" % number)
        assert scrubbing.Scrubber(store).sample() == 2
    assert check_packs(tmp_path / "packs") == 6


def test_a_patrol_spares_packs_that_were_pruned_or_written_again_meanwhile(filled):
    with closing(Store(filled)) as store:
        store.write_pack("step", 0, BLOBS[:2])
        spoil(next(filled.glob("packs/step.1.*")), BLOBS[2].data)
        scrubber = scrubbing.Scrubber(store)
        store.delete_packs("step", 1)
        store.write_pack("step", 1, BLOBS)
        scrubber.patrol(pytest.fail)
        assert [number for number, _ in store.packs("step")] == [1] and all(map(store.read, DIGESTS))


def test_damage_deep_in_a_long_ledger_is_never_read_and_makes_the_next_start_thorough(filled, monkeypatch):
    monkeypatch.setattr("swarmgrad.node.storage.records.RECENT", 8)
    spoil(filled / "ledger.sqlite", b"record 003")
    with closing(Store(filled)) as store:
        assert not store.suspect
        scrubbing.Scrubber(store).patrol(pytest.fail)
    with closing(Store(filled)) as store:
        assert store.suspect
        with pytest.raises(Invalid):
            store.records(3, 1)


def test_unfinished_packs_are_swept_and_torn_ones_kept_until_there_is_a_good_copy(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.write_pack("step", 1, BLOBS)
    (path,) = (tmp_path / "packs").iterdir()
    os.truncate(path, path.stat().st_size - 1)
    (tmp_path / "packs" / "abc.unfinished").write_bytes(b"half a pack")
    with closing(Store(tmp_path)) as store:
        assert not any(map(store.has, DIGESTS))
        assert list((tmp_path / "packs").iterdir()) == [path.with_suffix(".damaged")]
        assert store.size() == sum(map(len, contents(tmp_path).values()))
        store.write_pack("step", 1, BLOBS)
    assert list((tmp_path / "packs").iterdir()) == [path]


def test_a_damaged_pack_is_kept_until_its_step_is_pruned(filled):
    (path,) = (filled / "packs").iterdir()
    spoil(path, BLOBS[2].data)
    spoilt = path.read_bytes()
    with closing(Store(filled)) as store:
        assert scrubbing.Scrubber(store).sample() == 1
    with closing(Store(filled)) as store:
        store.delete_packs("step", 1)
        assert path.with_suffix(".damaged").read_bytes() == spoilt
        store.delete_packs("step", 2)
    assert not list((filled / "packs").iterdir())


def test_read_errors_that_pass_change_no_pack(filled, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "a loose cable")

    before = contents(filled / "packs")
    with closing(Store(filled)) as store, monkeypatch.context() as patch:
        patch.setattr("pathlib.Path.open", fail)
        assert scrubbing.Scrubber(store).sample() == 0
        scrubbing.Scrubber(store).patrol(pytest.fail)
        assert store.read(DIGESTS[2]) is None
    assert contents(filled / "packs") == before


@pytest.mark.parametrize("readonly", [False, True])
def test_a_pack_on_a_bad_sector_keeps_no_other_from_being_read_and_is_left_alone(
    tmp_path, monkeypatch, readonly
):
    with closing(Store(tmp_path)) as store:
        store.write_pack("step", 1, [old := Blob.of(b"old")])
        store.write_pack("step", 2, [new := Blob.of(b"new")])

    def bad_sector(path, *given, usual=Path.open):
        if path.name.startswith("step.1."):
            raise OSError(errno.EIO, "a bad sector")
        return usual(path, *given)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", bad_sector)
        with closing(Store(tmp_path, readonly=readonly)) as store:
            assert store.read(new.digest) and not store.has(old.digest)
    with closing(Store(tmp_path)) as store:
        assert store.read(old.digest)


def test_a_pack_is_synced_whole_before_it_is_named(store, tmp_path, monkeypatch):
    synced = []

    def record(descriptor):
        (path,) = (tmp_path / "packs").iterdir()
        synced.append((os.fstat(descriptor).st_ino, path.suffix, path.stat().st_size))

    monkeypatch.setattr(os, "fsync", record)
    store.write_pack("step", 1, BLOBS)
    file = next((tmp_path / "packs").iterdir()).stat()
    directory = (tmp_path / "packs").stat()
    assert synced == [(file.st_ino, ".unfinished", file.st_size), (directory.st_ino, ".pack", file.st_size)]


def test_a_damaged_record_raises_and_can_be_written_again(filled):
    spoil(filled / "ledger.sqlite", RECORDS[6])
    with closing(Store(filled)) as store:
        assert store.records(1, 6) == RECORDS[:6]
        with pytest.raises(Invalid, match="record 7"):
            store.records(1, 7)
        store.append(7, RECORDS[6])
        assert store.records(1, 100) == RECORDS


def test_a_damaged_cache_harms_nothing_else(filled):
    with closing(Store(filled)) as store:
        store.put("state-3", b"could be computed again")
    spoil(filled / "ledger.sqlite", b"could be computed")
    with closing(Store(filled)) as store:
        assert not store.created and store.records(1, 100) == RECORDS and store.get("vote")
        with pytest.raises(Invalid):
            store.get("state-3")


@pytest.mark.parametrize("text", [b"SQLite format", b"vote", b"for the first"])
def test_a_damaged_database_is_moved_aside(filled, text):
    spoil(filled / "ledger.sqlite", text)
    before = contents(filled)
    with pytest.raises(Invalid):
        Store(filled, readonly=True)
    assert contents(filled) == before
    with closing(Store(filled)) as store:
        assert store.created
        assert store.records(1, 100) == RECORDS
        assert store.get("vote") is None
        assert store.read(DIGESTS[2]) == BLOBS[2]
    assert (filled / "ledger.sqlite.damaged1").read_bytes() == before[filled / "ledger.sqlite"]


def test_mistakes_get_a_user_error(filled):
    with pytest.raises(UserError, match="no ledger"):
        Store(filled / "elsewhere", readonly=True)
    with closing(Store(filled)), pytest.raises(UserError, match="another peer"):
        Store(filled)
    with closing(sqlite3.connect(filled / "ledger.sqlite")) as database:
        database.execute("PRAGMA user_version = 2")
    with pytest.raises(UserError, match="format 2"):
        Store(filled)


WRITER = """
import itertools, pathlib, sys
from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.storage.store import Store
store = Store(pathlib.Path(sys.argv[1]))
for height in itertools.count(1):
    store.write_pack("step", height, [Blob.of(b"%d" % height * 1000)])
    store.append(height, b"%d" % height)
    print(height, flush=True)
"""


@pytest.mark.parametrize("keep_log_index", [True, False])
def test_a_killed_writer_loses_nothing_and_readers_change_nothing(tmp_path, keep_log_index):
    with subprocess.Popen([sys.executable, "-c", WRITER, tmp_path], stdout=subprocess.PIPE) as writer:
        try:
            for _ in range(5):
                confirmed = int(writer.stdout.readline())
                with closing(Store(tmp_path, readonly=True)) as live:
                    assert live.records(confirmed, 1) == [b"%d" % confirmed]
        finally:
            writer.kill()
        confirmed = max([confirmed, *map(int, writer.stdout)])
    if not keep_log_index:
        (tmp_path / "ledger.sqlite-shm").unlink()
    before = contents(tmp_path)
    for readonly in (True, False):
        assert contents(tmp_path) == before
        with closing(Store(tmp_path, readonly)) as store:
            assert store.records(1, confirmed) == [b"%d" % height for height in range(1, confirmed + 1)]
            assert all(store.read(Blob.of(record * 1000).digest) for record in store.records(1, confirmed))


def test_a_read_only_store_refuses_writes(filled):
    before = contents(filled)
    with closing(Store(filled, readonly=True)) as store:
        assert store.records(1, 100) == RECORDS
        with pytest.raises(PermissionError):
            store.delete_packs("step", 2)
    assert contents(filled) == before


@contextmanager
def files_cannot_outgrow(size):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)


def test_a_full_disk_raises_and_the_store_recovers(store, tmp_path):
    fill(store)
    large = Blob.of(bytes(3_000_000))
    writes = [
        lambda: store.write_pack("step", 2, [large]),
        lambda: store.append(41, large.data),
        lambda: store.put("vote", large.data),
    ]
    with files_cannot_outgrow(1_000_000):
        for write in writes:
            with pytest.raises(OSError) as raised:
                write()
            assert raised.value.errno in (errno.EFBIG, errno.EIO)
        assert (store.height(), store.get("vote")) == (40, b"for the first block")
        assert not store.has(large.digest)
        assert len(list((tmp_path / "packs").iterdir())) == 1
    for write in writes:
        write()
    assert store.records(41, 1)[0] == store.get("vote") == store.read(large.digest).data == large.data


def test_other_calls_proceed_during_a_pack_write(store):
    fill(store)
    started, resume = threading.Event(), threading.Event()
    late = Blob.of(b"late")

    def slow_blobs():
        yield late
        started.set()
        resume.wait()

    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(store.write_pack, "checkpoint", 1, slow_blobs())
        started.wait()
        try:
            store.append(41, b"next")
            assert store.read(DIGESTS[2]) == BLOBS[2]
            assert not store.has(late.digest)
        finally:
            resume.set()
        writing.result()
    assert store.has(late.digest)


def test_the_log_stays_small(store, tmp_path):
    for height in range(1, 41):
        store.append(height, bytes(200_000))
        store.records(height, 1)
    assert (tmp_path / "ledger.sqlite-wal").stat().st_size <= 2**21


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    directory = tmp_path_factory.mktemp("original")
    with closing(Store(directory)) as store:
        fill(store)
    return directory


@given(data=st.data(), pattern=st.sampled_from(["ledger.sqlite", "packs/*"]), cut=st.booleans())
def test_damage_anywhere_never_yields_wrong_bytes(original, data, pattern, cut):
    directory = original.with_name("damaged")
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(original, directory)
    (path,) = directory.glob(pattern)
    raw = path.read_bytes()
    page_heads = [page + offset for page in range(0, len(raw), 4096) for offset in range(110)]
    offset = data.draw(st.integers(0, len(raw) - 1) | st.sampled_from(page_heads))
    noise = data.draw(st.binary(min_size=1, max_size=8))
    path.write_bytes(raw[:offset] + (b"" if cut else noise + raw[offset + len(noise) :]))
    with suppress(Invalid, UserError), closing(Store(directory, readonly=True)) as store:
        for blob in BLOBS:
            found = store.read(blob.digest)
            assert found is None or found.data == blob.data
        assert store.get("vote") == b"for the first block"
        assert store.records(1, 100) == RECORDS


def test_a_damaged_definition_that_still_parses_does_not_pass_for_an_empty_ledger(original, tmp_path):
    path = shutil.copytree(original, tmp_path / "damaged") / "ledger.sqlite"
    path.write_bytes(path.read_bytes().replace(b"INTEGER PRIMARY", b"IN$000 APRIMARY"))
    with pytest.raises(Invalid, match="is damaged"):
        Store(path.parent, readonly=True)
    with closing(Store(path.parent)) as store:
        assert store.created and path.with_name("ledger.sqlite.damaged1").exists()


@pytest.mark.parametrize("size", [0, 4096 - 88, 2**20 - 8, 2**20 + 1, 3_000_001])
@pytest.mark.parametrize("picky", [False, True])
def test_a_pack_is_whole_whether_or_not_the_disk_takes_direct_writes(tmp_path, monkeypatch, size, picky):
    write, blob = os.write, Blob.of(os.urandom(size))

    def refuse_direct(descriptor, data):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & getattr(os, "O_DIRECT", 0):
            raise OSError(errno.EINVAL, "unaligned")
        return write(descriptor, data[:100_000])

    with closing(Store(tmp_path)) as store, monkeypatch.context() as patch:
        patch.setattr(os, "write", refuse_direct if picky else write)
        store.write_pack("step", 1, [blob])
    with closing(Store(tmp_path)) as store:
        assert store.read(blob.digest).data == blob.data


def test_a_rescue_that_is_cut_short_at_any_point_is_taken_up_again(tmp_path, monkeypatch):
    class Cut(BaseException):
        pass

    blocks = [b"block %d" % number for number in range(20)]
    with closing(Store(tmp_path / "running")) as store:
        store.put("promises", b"a vote that will rot")
        with closing(sqlite3.connect(tmp_path / "running" / "ledger.sqlite")) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        store.append_many(1, blocks)
        killed = shutil.copytree(tmp_path / "running", tmp_path / "killed")
    file = killed / "ledger.sqlite"
    file.write_bytes(file.read_bytes().replace(b"will rot", b"has rot."))

    def cutting(call, calls, limit):
        def maybe(*arguments, **options):
            if next(calls) == limit:
                raise Cut
            return call(*arguments, **options)

        return maybe

    for limit in itertools.count():
        folder, calls, finished = shutil.copytree(killed, tmp_path / str(limit)), itertools.count(), False
        with monkeypatch.context() as patch, suppress(Cut):
            for owner, name in (Path, "rename"), (Path, "unlink"), (os, "fsync"), (Records, "salvage"):
                patch.setattr(owner, name, cutting(getattr(owner, name), calls, limit))
            Store(folder).close()
            finished = True
        with closing(Store(folder)) as store:
            assert store.records(1, 100) == blocks and store.get("promises") is None, limit
        if finished:
            break
    assert limit > 4


@contextmanager
def unreadable(monkeypatch, start):
    def fail(path, *given, usual=Path.open):
        if path.name.startswith(start):
            raise OSError(errno.EIO, "a loose cable")
        return usual(path, *given)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", fail)
        yield


def test_a_blob_is_lacking_only_while_it_cannot_be_read(store, monkeypatch):
    fill(store)
    with unreadable(monkeypatch, "step.1."):
        assert not store.read(DIGESTS[2]) and not store.has(DIGESTS[2])
    assert store.read(DIGESTS[2]) == BLOBS[2] and store.has(DIGESTS[2])


def test_a_pack_that_could_not_be_read_at_the_start_counts_and_is_tried_again(filled, monkeypatch):
    with unreadable(monkeypatch, "step.1."):
        store = Store(filled)
    with closing(store):
        assert store.size() == sum(map(len, contents(filled).values())) and not store.has(DIGESTS[2])
        assert store.check_again() == 0 and store.read(DIGESTS[2]) == BLOBS[2] and store.surprises == (0, 1)


@pytest.mark.parametrize("listed", [False, True])
def test_a_repair_names_an_unreadable_pack_and_a_start_takes_it_back(filled, monkeypatch, listed):
    before = contents(filled / "packs")
    packs = Packs(filled / "packs", readonly=False) if listed else None
    with unreadable(monkeypatch, "step.1."):
        faults = (packs or Packs(filled / "packs", readonly=False)).repair()
        assert faults == dict.fromkeys(before, Fault.UNREADABLE) and check_packs(filled / "packs") == 0
    with closing(Store(filled)) as store:
        assert all(map(store.read, DIGESTS)) and contents(filled / "packs") == before


def test_a_pack_that_could_not_be_read_at_the_start_is_still_named(filled, monkeypatch):
    with unreadable(monkeypatch, "step.1."), closing(Store(filled)) as store:
        assert (store.packs("step"), store.unread_packs("step"), store.unread_packs("other")) == (
            [],
            {1},
            set(),
        )


def test_a_damaged_pack_is_written_again_once_another_has_its_blob(store, tmp_path):
    fill(store)
    before = contents(tmp_path / "packs")
    spoil(*before, BLOBS[2].data)
    assert not store.read(DIGESTS[2])
    store.write_pack("other", 1, BLOBS[2:3])
    assert store.check_again() == 1 and before.items() < contents(tmp_path / "packs").items()
    assert check_packs(tmp_path / "packs") == len(contents(tmp_path / "packs")) == 2


def test_a_damaged_pack_of_a_step_that_is_spared_outlasts_pruning(filled):
    spoil(next((filled / "packs").iterdir()), BLOBS[2].data)
    with closing(Store(filled)) as store:
        scrubbing.Scrubber(store).sample()
        store.delete_packs("step", 2, kept={1})
    assert list(filled.glob("packs/*.damaged"))


def test_rot_that_comes_after_a_patrol_is_found_by_the_next_and_reported(store, tmp_path, monkeypatch):
    monkeypatch.setattr(scrubbing, "PATROL_SECONDS", 0.01)
    monkeypatch.setattr(scrubbing, "LOOK_SECONDS", 0.01)
    scrubber, news = scrubbing.Scrubber(store), queue.Queue()
    fill(store)
    spoil(next((tmp_path / "packs").iterdir()), BLOBS[2].data)
    with ThreadPoolExecutor(2) as pool:
        pool.submit(scrubber.keep_patrolling, lambda: None, pytest.fail)
        pool.submit(scrubber.watch, lambda: None, news.put)
        try:
            assert news.get(timeout=60) is False and not store.has(DIGESTS[2])
        finally:
            scrubber.stopped.set()
