"""Waits grow with each failed height, but a restarted peer's first guesses are ample already."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.leader import Leader


def seconds_to_pass_over_a_hung_leader(redraws):
    swarm = WatchedSwarm(7)
    swarm.advance(5, swarm.hosts)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Leader, "_plan", lambda _: None)
        assert swarm.run_until(
            lambda: all(h.peer.ctx.view.state.membership.redraws == redraws for h in swarm.hosts), 600
        )
        swarm.run_until(lambda: False, 0.05)
        swarm.restart(swarm.hosts)
    assert swarm.run_until(lambda: len(swarm.noted("resumed")) == 14, 30)
    assert swarm.checker.view.state.membership.redraws == redraws
    swarm.pause(swarm.hosts[swarm.checker.view.leader(0)])
    return swarm.advance(1)


def test_redraws_from_before_a_restart_lengthen_no_wait():
    assert seconds_to_pass_over_a_hung_leader(5) < 2 * seconds_to_pass_over_a_hung_leader(1)
