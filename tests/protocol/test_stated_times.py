"""What members state for a batch, and so who is in the crews."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm


def on_home_lines(seed):
    """A vector takes a second on each uplink."""
    swarm = WatchedSwarm(16, floats=4_000_000, gradient=0.3, delay=0.04, seed=seed)
    for host in swarm.hosts:
        host.profile.upload_bytes_per_second = swarm.view.codec(1).size("input")
    return swarm


def at_work(swarm):
    return {member for crew in swarm.view.state.training.current.crews for member in crew}


@pytest.mark.parametrize("seed", range(3))
def test_a_quick_machine_on_a_thin_line_states_a_time_that_keeps_it_out_of_the_crews(seed):
    swarm = on_home_lines(seed)
    thin = swarm.hosts[5].profile
    thin.gradient_seconds, thin.download_bytes_per_second = 0.15, thin.upload_bytes_per_second / 3
    thin.upload_bytes_per_second /= 15
    swarm.tell_uplink(swarm.hosts[5])
    swarm.advance(6)
    # Steps that wait for something else leave it time for its slices, which must not bring it back.
    for host in swarm.hosts[:5] + swarm.hosts[6:]:
        host.profile.disk_seconds = 0.5
    for _ in range(5):
        assert swarm.hosts[5].peer.trainer.batch_ms > 2 * swarm.view.state.training.current.pace_ms
        swarm.advance(1)
        assert 5 not in at_work(swarm)


@pytest.mark.parametrize("seed", range(3))
def test_one_late_model_on_a_good_line_is_soon_forgotten(seed):
    swarm = on_home_lines(seed)
    swarm.advance(4)
    late, trainer = swarm.hosts[5], swarm.hosts[5].peer.trainer
    stated = trainer.batch_ms
    swarm.expect(lambda: swarm.view.state.training.current.phase == "exchange")
    swarm.pause(late)
    swarm.advance(1)
    swarm.wait(2)
    swarm.resume(late)
    swarm.advance(4)
    assert trainer.batch_ms < 1.2 * stated and 5 in at_work(swarm)
