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


TOO_LATE = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="sound marks make the wait short")


@pytest.mark.parametrize(
    ("outage", "moved"), [(15, False), (15, True), (600, True), pytest.param(600, False, marks=TOO_LATE)]
)
def test_the_only_voter_hears_whom_it_has_invited_before_it_trains_alone_again(outage, moved):
    swarm = WatchedSwarm(1, invited=1)
    (owner,) = swarm.hosts
    swarm.advance(3, swarm.hosts)
    original = owner.store.copy()
    friend = swarm.join(Profile(dialable=False, backs_off=True))
    swarm.advance(15, swarm.hosts)
    swarm.checker.count_saved()
    swarm.crash(owner)
    swarm.wait(outage)
    owner.store = original
    swarm.start(owner, swarm.recall(owner, age=outage, unproven=moved, owners_word=moved))
    swarm.wait(40)
    assert original.height() == friend.store.height() and not swarm.noted("rival")


@pytest.mark.parametrize(("invited", "seconds"), [(0, 1), (1, 40)])
def test_the_only_voter_goes_on_unaided_if_nobody_calls(invited, seconds):
    swarm = WatchedSwarm(1, invited=invited)
    (owner,) = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.crash(owner)
    swarm.start(owner, swarm.recall(owner, age=86_400))
    swarm.advance(1, swarm.hosts, seconds)
