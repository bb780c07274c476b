"""What was given up during a spell of read errors is there again once the spell has passed."""

import errno
import io
from contextlib import closing, contextmanager

import pytest

from swarmgrad.cli.main import main
from swarmgrad.crypto.hashing import Blob
from swarmgrad.node import events, sectors
from swarmgrad.node.storage import rescue
from swarmgrad.node.storage.long_log import trim_log
from swarmgrad.node.storage.rescue import open_or_rescue, rescue_if_damaged
from swarmgrad.node.storage.store import DATABASE, Store

BLOCKS = [b"block %03d " % height * 100 for height in range(1, 201)]


@contextmanager
def spell(monkeypatch, name, start=0, stop=1 << 40):
    """These bytes of each file whose name begins so cannot be read."""

    class Failing(io.FileIO):
        def readinto(self, buffer):
            is_chosen = self.name.name.startswith(name) and self.tell() < self.name.stat().st_size
            if is_chosen and start < self.tell() + len(buffer) and self.tell() < stop:
                raise OSError(errno.EIO, "a loose cable")
            return super().readinto(buffer)

    with monkeypatch.context() as patch:
        patch.setattr(sectors, "_Forgiving", type("Forgiving", (sectors._Forgiving, Failing), {}))
        yield


def repaired_in_a_spell(folder, monkeypatch, share):
    """Returns the heights that the salvage has found."""
    with closing(Store(folder)) as store:
        store.append_many(1, BLOCKS)
    size = (database := folder / DATABASE).stat().st_size
    with spell(monkeypatch, DATABASE, int(share * size), int((share + 0.2) * size)):
        with monkeypatch.context() as patch:
            patch.setattr(rescue, "_try_opening", lambda *_, **__: None)  # SQLite's own reads would succeed.
            open_or_rescue(database, despite_errors=True).close()
        with closing(Store(folder)) as store:
            found = store.sound_heights()
    assert len(found) < len(BLOCKS)
    return found


@pytest.mark.parametrize("share", [0, 0.4, 0.8])
@pytest.mark.parametrize("by_a_start", [True, False])
def test_the_blocks_that_a_repair_could_not_read_come_back(tmp_path, monkeypatch, share, by_a_start):
    repaired_in_a_spell(tmp_path, monkeypatch, share)
    if not by_a_start:
        rescue_if_damaged(tmp_path / DATABASE)
    with closing(Store(tmp_path, readonly=not by_a_start)) as store:
        assert store.records(1, 1000) == BLOCKS


@pytest.mark.parametrize("count", [1, 100])
def test_they_are_not_mixed_into_a_ledger_that_has_parted_from_them(tmp_path, monkeypatch, count):
    kept = max(repaired_in_a_spell(tmp_path, monkeypatch, 0.8))
    with spell(monkeypatch, DATABASE), closing(Store(tmp_path)) as store:
        store.append_many(kept + 1, [b"another"] * count)
        store.prune(kept + count, range(kept + 1))
        before = store.sound_heights()
    with closing(Store(tmp_path)) as store:
        assert store.sound_heights() == before


def test_a_reader_finds_a_sound_pack_that_a_repair_has_set_aside(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.write_pack("aggregate", 1, [blob := Blob.of(b"a slice")])
    (pack,) = (tmp_path / "packs").iterdir()
    aside = pack.rename(pack.with_suffix(".damaged"))
    with closing(Store(tmp_path, readonly=True)) as store:
        assert store.read(blob.digest) == blob and aside.exists()


def test_verify_calls_no_ledger_damaged_that_it_cannot_read(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "run.toml").write_text('name = "n"\nsteps = 1\n[task]\nname = "synthetic"\nfloats = 500')
    assert main(["init", "--address", "127.0.0.1:1", "--home", "home"]) == 0
    (tmp_path / "home" / DATABASE).write_bytes(b"SQLite makes the same of a page that it cannot read." * 100)
    assert main(["verify", "home"]) == 1 and "is damaged" in capsys.readouterr().err
    with spell(monkeypatch, DATABASE):
        assert main(["verify", "home"]) == 2 and "try again" in capsys.readouterr().err


def write_losses(log, steps):
    for step in steps:
        log.write("loss", {"step": step, "loss": 1.0})


@pytest.mark.parametrize("name", ["losses.jsonl", "events.jsonl.1"])
def test_the_log_waits_for_a_spell_to_pass_before_it_turns_over(tmp_path, monkeypatch, name):
    with closing(events.EventLog(path := tmp_path / "events.jsonl", 800_000)) as log:
        write_losses(log, range(8500))
        with spell(monkeypatch, name):
            write_losses(log, range(8500, 11_000))
            trim_log(path, 8000)
        write_losses(log, range(11_000, 12_000))
    steps = [event["step"] for event in events.lasting_events(path)]
    assert (steps[0], steps[-1]) == (0, 11_999) and max(map(int.__sub__, steps[1:], steps)) <= 4


def test_it_does_not_wait_for_ever(tmp_path, monkeypatch):
    path = tmp_path / "events.jsonl"
    with closing(events.EventLog(path, 40_000)) as log, spell(monkeypatch, "events.jsonl.1"):
        for step in range(2000):
            write_losses(log, [step])
            assert path.stat().st_size < 21_000
