"""The one honest member that takes calls has no seat, and only a block can give it one."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx


def unseat(swarm, host):
    swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: host.number not in swarm.checker.view.grid.voters, 60)
    swarm.crash(host)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("attack", ["purge", "silent", "selective"])
@pytest.mark.parametrize("peers, hostile", [(8, (7,)), (20, (17, 18, 19))])
def test_the_organizer_returns_to_a_swarm_whose_only_relays_are_hostile(peers, hostile, attack, seed):
    swarm = WatchedSwarm(peers, hostile=hostile, attack=attack, hidden=range(1, hostile[0]), seed=seed)
    swarm.advance(3)
    organizer = swarm.hosts[0]
    unseat(swarm, organizer)
    swarm.wait(60)
    swarm.start(organizer)
    assert swarm.run_until(lambda: 0 in swarm.checker.view.grid.voters, 180)
    swarm.advance(3, swarm.hosts[: hostile[0]])


@pytest.mark.parametrize("seed", range(3))
def test_the_organizer_returns_after_the_only_other_relay_has_vanished(seed):
    swarm = WatchedSwarm(6, hidden=range(2, 6), seed=seed)
    swarm.advance(3)
    organizer = swarm.hosts[0]
    unseat(swarm, organizer)
    swarm.crash(swarm.hosts[1])
    swarm.wait(60)
    swarm.start(organizer)
    assert swarm.run_until(lambda: 0 in swarm.checker.view.grid.voters, 180)
    swarm.advance(3, swarm.hosts[2:])
