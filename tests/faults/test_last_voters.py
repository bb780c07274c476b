"""The voters that a run cannot spare leave, while those who could relieve them are not ready."""

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx


def test_a_voter_waits_for_a_member_that_is_catching_up():
    swarm = WatchedSwarm(4)
    *voters, successor = swarm.hosts
    swarm.advance(2)
    swarm.leave([successor], 30)
    swarm.leave(voters[2:], 30)
    swarm.advance(100)
    successor.profile.disk_seconds = 1
    swarm.start(successor)
    swarm.wait(1)
    assert successor.links and swarm.step_of(successor) < swarm.step - 50, "it is not catching up"
    swarm.leave(voters[:1], 600)
    successor.profile.disk_seconds = Profile.disk_seconds
    swarm.advance(3, [voters[1], successor])


@pytest.mark.parametrize("reason", ["", "a break"])
def test_a_voter_stays_while_its_successor_fetches_unless_it_takes_a_break(reason):
    swarm = WatchedSwarm(3, gradient=2, options={"floats": 4096}, scale=100)
    voter, other, successor = swarm.hosts
    swarm.advance(2)
    swarm.leave([successor], 30)
    swarm.advance(60, seconds=600)
    for host in (voter, other):
        host.profile.upload_bytes_per_second = 20_000
    swarm.start(successor)
    swarm.wait(1)
    swarm.feed(voter, fx.Leave(reason=reason))
    swarm.wait(190)
    assert swarm.step_of(successor) < swarm.step, "it has caught up too soon"
    assert not (reason and voter.peer)
    other.profile.upload_bytes_per_second = Profile.upload_bytes_per_second
    swarm.expect(lambda: not voter.peer, 900)
    swarm.advance(3, [other, successor])


PAIR = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="a pair needs both of its members")


@pytest.mark.parametrize("peers", [pytest.param(1, marks=PAIR), 2])
def test_a_voter_waits_for_a_newcomer_that_is_not_ready(peers):
    swarm = WatchedSwarm(peers)
    swarm.advance(100)
    newcomer = swarm.join(Profile(disk_seconds=1))
    swarm.wait(1)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 2
    assert len(swarm.view.membership.members) == peers
    swarm.leave(swarm.hosts[:1], 60)
    newcomer.profile.disk_seconds = Profile.disk_seconds
    swarm.advance(3, swarm.hosts[1:])


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="the heir may have gone on")
def test_all_the_others_resume_although_their_heir_has_died():
    swarm = WatchedSwarm(5)
    swarm.advance(2)
    heir, *others = swarm.hosts
    for host in others[1:]:
        swarm.feed(host, fx.Leave())
    if not swarm.run_until(lambda: len(swarm.view.next_voters) == 2, 30):
        pytest.fail("no handover")
    swarm.crash(heir)
    swarm.wait(30)
    swarm.restart(others)
    swarm.advance(3)


def test_leavers_do_not_wait_for_a_busy_heir_to_apply_steps_that_are_on_its_disk():
    swarm = WatchedSwarm(5, gradient=0.5)
    swarm.advance(5)
    heir = swarm.hosts[swarm.view.crews[0][0]]
    other, *leavers = (host for host in swarm.hosts if host is not heir)
    heir.profile.gradient_seconds = 300
    swarm.expect(lambda: swarm.step > swarm.step_of(heir) + 1)
    assert swarm.leave(leavers, 60) < 30
    assert swarm.step_of(heir) < swarm.step, "it was not busy"
    heir.profile.gradient_seconds = 0.5
    swarm.advance(3, [heir, other], 600)
