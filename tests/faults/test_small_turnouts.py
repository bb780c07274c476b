"""Small runs of which only a part has come, or is awake."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import roll

WAITS_FOR_MIN_PEERS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="min_peers has no cap")
NEEDS_FIVE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="seven members keep seven seats")


@pytest.mark.parametrize("min_peers", [4, pytest.param(6, marks=WAITS_FOR_MIN_PEERS)])
def test_four_of_ten_begin_once_the_unused_invitations_are_withdrawn(min_peers):
    swarm = WatchedSwarm(1, gradient=1, invited=9, rules={"min_peers": min_peers})
    for _ in range(3):
        swarm.join(Profile(1))
    swarm.expect(lambda: len(swarm.view.membership.members) == 4)
    swarm.feed(swarm.hosts[0], fx.Issued(9, void_below=10))
    swarm.expect(lambda: roll.planned_size(swarm.view.rules, swarm.view.state) < 7)
    assert swarm.run_until(lambda: swarm.step > 0, 300)


@pytest.mark.parametrize("members", [6, pytest.param(7, marks=NEEDS_FIVE)])
def test_a_run_goes_on_after_three_members_have_gone_one_by_one(members):
    swarm = WatchedSwarm(members, gradient=2)
    for host in swarm.hosts[-3:]:
        swarm.advance(10)
        swarm.feed(host, fx.Leave(False))
        swarm.wait(25)
        swarm.crash(host)
    goal = swarm.step + 3
    assert swarm.run_until(lambda: swarm.step >= goal, 120), swarm.noted("paused", swarm.hosts[0])[-1:]
