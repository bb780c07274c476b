"""A folder that stays on a running machine, while a copy of it goes on elsewhere."""

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="both of the original's marks are still sound")
def test_the_only_voter_does_not_fork_a_run_that_its_copy_took_further():
    swarm = WatchedSwarm(1)
    (owner,) = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.crash(owner)
    original, owner.store = owner.store, owner.store.copy()
    swarm.start(owner)
    friend = swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.checker.count_saved()
    swarm.crash(friend)
    swarm.crash(owner)
    owner.store, height = original, original.height()
    swarm.start(owner)
    swarm.wait(30)
    assert original.height() == height
