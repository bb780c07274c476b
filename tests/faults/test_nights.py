"""Members who switch their machines off without notice."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm


@pytest.mark.parametrize("seconds", [120, 3600])
def test_slow_steps_go_on_while_members_fall_asleep_one_by_one(seconds, monkeypatch):
    """Three of nine go, an hour apart, and the floor needs only five awake."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 20)
    swarm = WatchedSwarm(9, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds
    assert swarm.run_until(lambda: swarm.step >= 2, 20 * seconds)
    for host in swarm.hosts[-3:]:
        swarm.crash(host)
        swarm.wait(3600)
    swarm.advance(1, seconds=4 * seconds)
