"""No step, shard or due export is lost unnamed when owners delete their folders after `leave`."""

import pytest
from checker.departures import Departures
from checker.verdict import broken


@pytest.mark.timeout(900, func_only=True)
def test_owners_who_delete_their_folders_after_a_leave_lose_nothing(tmp_path):
    verdicts = Departures(tmp_path, ["archive", "archive"], seed=0).run()
    print(*verdicts, sep="\n")
    assert not broken(verdicts)
    assert all(verdict.observations for verdict in verdicts)
