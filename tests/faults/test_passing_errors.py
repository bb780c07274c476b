"""A peer that survives an unexpected error must go on, or else exit so that it is restarted."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.sync import replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replica stays busy without a job")
def test_one_error_while_a_step_is_queued_does_not_stop_the_model_for_good(monkeypatch):
    def run_out_of_memory(*_):
        monkeypatch.undo()
        raise MemoryError

    swarm = WatchedSwarm(3)
    swarm.advance(2, swarm.hosts)
    swarm.strict, goal = False, swarm.step + 5
    monkeypatch.setattr(replica, "Apply", run_out_of_memory)
    swarm.expect(lambda: swarm.noted("mishandled"))
    assert swarm.run_until(lambda: all(host.stop or swarm.step_of(host) >= goal for host in swarm.hosts), 120)
