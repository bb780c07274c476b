"""The record of the times at which a peer's task may have written files."""

import errno
from pathlib import Path
from time import time_ns

import pytest

from swarmgrad.tasks.custom.times import MOST_SPANS, noting_time, spans_in


def call(record):
    with noting_time(record):
        return time_ns()


def covers(record, time):
    return any(start <= time <= end for start, end in spans_in(record))


@pytest.mark.parametrize("damage", [b"", b"[[1,", b'["\xff"]', b"[1]", bytes(9)])
def test_a_damaged_record_is_begun_again(tmp_path, damage):
    (record := tmp_path / "times").write_bytes(damage)
    assert covers(record, call(record)) and len(spans_in(record)) == 1


def test_a_full_disk_leaves_the_record_as_it_was(tmp_path, monkeypatch):
    def full(path, _):
        path.open("wb").close()
        raise OSError(errno.ENOSPC, "No space left on device")

    first = call(record := tmp_path / "times")
    monkeypatch.setattr(Path, "write_bytes", full)
    call(record)
    assert covers(record, first)


def test_it_stays_small_and_forgets_no_call_not_even_one_that_never_ends(tmp_path):
    times = [call(record := tmp_path / "times") for _ in range(2 * MOST_SPANS)]
    with noting_time(record):
        assert all(covers(record, time) for time in [*times, time_ns()])
    assert len(spans_in(record)) == MOST_SPANS and not covers(record, time_ns() + 1)
