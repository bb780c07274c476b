"""One damaged file costs an only voter no more than time, and any error names it."""

import pytest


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


@pytest.mark.xfail(strict=True, reason="an error in reading the log ends the start")
def test_an_unreadable_old_log_stops_no_start(collective, stopped):
    (stopped / "events.jsonl.1").mkdir()
    peer = collective.join("organizer")
    assert peer.wait() == 0, peer.output
