"""One damaged file costs an only voter no more than time, and any error names it."""

import asyncio
from contextlib import closing

import pytest

from swarmgrad.cli.endings import explain
from swarmgrad.errors import Invalid
from swarmgrad.node.home import Home
from swarmgrad.node.steward import Steward
from swarmgrad.node.storage.store import DATABASE, Store


@pytest.fixture
def stopped(collective):
    collective.found(steps=12)
    peer = collective.join("organizer", "--steps", 6)
    assert peer.wait() == 0, peer.output
    return peer.home


def test_a_flipped_bit_in_the_log_stops_no_start(collective, stopped):
    log = stopped / "events.jsonl"
    log.write_bytes(log.read_bytes().replace(b'"applied","step":3', b'"applied","stdp":3'))
    assert b"stdp" in log.read_bytes()
    peer = collective.join("organizer")
    assert peer.wait() == 0 and peer.step == 12, peer.output


def test_a_damaged_run_file_is_named_and_does_not_make_the_disk_count_as_lost(collective, stopped):
    good = (path := stopped / "run.bin").read_bytes()
    path.write_bytes(good.replace(b"test", b"tesu", 1))
    peer = collective.join("organizer", "--repair")
    assert peer.wait() == 2 and "run.bin" in peer.output
    path.write_bytes(good)
    peer = collective.join("organizer")
    assert peer.wait() == 0 and peer.step == 12, peer.output


@pytest.mark.parametrize("step", [3, 6])
def test_a_step_that_damage_has_raised_in_the_log_hides_no_later_one(collective, stopped, tmp_path, step):
    log = stopped / "events.jsonl"
    log.write_bytes(log.read_bytes().replace(b'"applied","step":%d' % step, b'"applied","step":93'))
    peer = collective.join("organizer", "--export-every", 10, tmp_path / "models")
    assert peer.wait() == 0, peer.output
    assert (tmp_path / "models" / "step-00000010.safetensors").exists()


def test_an_unreadable_old_log_stops_no_start(collective, stopped):
    (stopped / "events.jsonl.1").mkdir()
    collective.succeed("join", "--home", stopped)


def test_a_key_with_a_flipped_bit_is_put_right(collective, stopped):
    good = (stopped / "key").read_text()
    (stopped / "key").write_text(good[:-2] + ("1" if good[-2] == "0" else "0") + "\n")
    peer = collective.join("organizer")
    assert peer.wait() == 0 and peer.step == 12 and "put right" in peer.output, peer.output
    assert (stopped / "key").read_text() == good


def test_a_peer_that_has_stopped_keeps_no_block_in_sqlites_log(collective, stopped):
    (stopped / "ledger.sqlite-wal").write_bytes(b"")
    peer = collective.join("organizer")
    peer.until(lambda: peer.events("started"))
    assert peer.events("started")[0]["height"] >= 6


def test_a_leave_knows_of_a_request_to_join_without_the_log(collective):
    collective.found(min_peers=3)
    collective.join("organizer")
    volunteer = collective.join("volunteer", collective.invite(2)[0])
    volunteer.until(lambda: volunteer.events("asking"))
    volunteer.until(lambda: volunteer.events("joined"))
    volunteer.process.kill()
    volunteer.wait()
    asked = volunteer.events("asking")[-1]["height"]
    (volunteer.home / "events.jsonl").unlink()

    async def first_event():
        steward = Steward(Home(volunteer.home), [], explain, leave_at=None, stay=False, for_good=True)
        steward.shell.stop()
        with closing(steward.shell.engine.store):
            await steward.run()
        return steward.shell.first_events[0]

    assert asyncio.run(first_event()).requested_at == asked


def test_a_zeroed_page_of_old_blocks_stops_no_export(collective, tmp_path):
    collective.found(steps=150)
    peer = collective.join("organizer")
    assert peer.wait() == 0, peer.output
    collective.succeed("export", peer.home, before := tmp_path / "before.safetensors")
    with closing(Store(peer.home, readonly=True)) as store:
        (block,) = store.records(20, 1)
    with (peer.home / DATABASE).open("r+b") as file:
        file.seek(file.read().index(block[:200]) // 4096 * 4096)
        file.write(bytes(4096))
    with pytest.raises(Invalid, match="is damaged"):
        Store(peer.home, readonly=True)
    collective.succeed("export", peer.home, after := tmp_path / "after.safetensors")
    assert after.read_bytes() == before.read_bytes()
