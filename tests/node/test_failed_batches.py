"""A peer's record of failed batches counts each once, and forgets those that succeed after all."""

from types import SimpleNamespace

import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.home import Home
from swarmgrad.node.usage import failures
from swarmgrad.node.usage.failures import Failure, Failures, read_failures
from swarmgrad.node.usage.format6 import OwnFailures, usage_of
from swarmgrad.node.usage.record import Usage
from swarmgrad.protocol.jobs import Contribute, Contribution
from swarmgrad.protocol.rules.trials import claims


def test_failures_of_several_batches_narrow_down_to_one():
    record = Failures()
    record.add([1, 2, 3], "first")
    record.add([3, 2, 9], "second")
    record.add([4], "third")
    record.clear([2, 4])
    assert record.listed == [Failure(frozenset({3}), "first")]


def test_the_record_is_bounded_but_counts_on(monkeypatch):
    monkeypatch.setattr(failures, "MOST_FAILURES", 2)
    record = Failures()
    for number in range(5):
        record.add([number], "x" * 1000)
    assert (len(record.listed), record.unlisted, len(record.listed[0].error)) == (2, 3, 300)


def test_a_record_of_another_run_or_a_damaged_one_is_skipped(tmp_path):
    home, record = Home(tmp_path), Failures("one")
    record.add([7], "no file \udcff")
    record.save(home)
    assert (read_failures([home], "one"), read_failures([home], "other")) == (record, Failures("other"))
    (tmp_path / "failed-batches.json").write_bytes(b'{"data_id": "\xff')
    assert read_failures([home], "one") == Failures("one")


@pytest.mark.parametrize(
    ("results", "failed"),
    [
        ([claims.Failure("a bad record")] * 2, 1),
        ([claims.Failure("it needs a rare operator", refused=True)], 1),
        ([claims.Failure("out of memory", by_machine=True)], 0),
        ([claims.Failure("a passing error"), Contribution(SimpleNamespace(), [], 0, b"", [])], 0),
    ],
)
def test_only_a_lasting_failure_of_the_task_counts(tmp_path, results, failed):
    view, home = WatchedSwarm(1).checker.view, Home(tmp_path)
    for result in results:  # Each in a new process.
        OwnFailures(home).observe(Contribute(view, 0, 8), result)
    assert usage_of(view, [home]).failed == failed


def test_a_full_disk_does_not_hide_a_failure(tmp_path):
    view, own = WatchedSwarm(1).checker.view, OwnFailures(Home(tmp_path / "unwritable"))
    own.observe(Contribute(view, 0, 8), claims.Failure("a bad record"))
    assert own.usage(view).first_error == "a bad record"


def test_dropped_parts_fail_only_a_run_by_epochs():
    Usage(ended=True, epoch=10, used=9.5, dropped=0.5).require_enough()
    with pytest.raises(UserError, match="has left out 1 batch, and max_left_out"):
        Usage(ended=True, epoch=10, used=9.5, dropped=0.5, wanted=10).require_enough()
