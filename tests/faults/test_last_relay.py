"""The only member with an open port does not strand those who need it to find each other."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx


def leaves_as_a_newcomer_is_seated(delay):
    swarm = WatchedSwarm(1, invited=2)
    (relay,) = swarm.hosts
    first = swarm.join(Profile(dialable=False))
    swarm.advance(3, [first])
    second = swarm.join(Profile(dialable=False))
    swarm.expect(lambda: len(relay.peer.ctx.view.seated) == 3)
    swarm.wait(delay)
    swarm.feed(relay, fx.Leave())
    return swarm, relay, [first, second]


@pytest.mark.parametrize("delay", [0, 0.1, 0.5])
def test_it_stays_until_they_have_punched_a_link(delay):
    """Their first attempt fails."""
    swarm, relay, others = leaves_as_a_newcomer_is_seated(delay)
    swarm.wait(2)
    for host in others:
        host.profile.punch_odds = 1
    swarm.expect(lambda: relay.stop, 15)
    swarm.advance(5, others)


def test_it_goes_in_the_end_although_they_cannot():
    swarm, relay, _ = leaves_as_a_newcomer_is_seated(0)
    swarm.expect(lambda: relay.stop, 30)
    assert not relay.stop.owed
