"""Liars within 15% neither halt a run nor make up most of a step, and duty keeps nobody out."""

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types import bitmap


def turn_hostile(swarm, number):
    host, liars = swarm.hosts[number], sorted(swarm.checker.hostile)
    host.profile.parts = parts_for("sign-flip", first_step=1, settings={}, allies=liars)
    swarm.restart([host])
    if not swarm.run_until(lambda: number in swarm.checker.view.state.membership.banned, 120):
        pytest.fail("the liar was not banned")


@pytest.fixture
def swarm():
    """Of fourteen, with two liars who have not begun."""
    made = WatchedSwarm(14)
    made.checker.hostile = frozenset({12, 13})
    made.advance(2, made.hosts)
    return made


def report_unfit(hosts):
    for host in hosts:
        host.peer._court.health.on_unsteady("a test")


def test_an_honest_leave_between_two_bans_halts_nothing(swarm):
    turn_hostile(swarm, 13)
    swarm.leave([swarm.hosts[5]], 60, for_good=True)
    swarm.advance(6)
    turn_hostile(swarm, 12)
    swarm.advance(6)


def test_one_unfit_machine_after_the_liars_bans_halts_nothing(swarm):
    turn_hostile(swarm, 13)
    turn_hostile(swarm, 12)
    report_unfit(swarm.hosts[:1])
    swarm.advance(10)
    assert swarm.checker.view.state.trials.unfit == {0}


@pytest.mark.parametrize(("peers", "awake"), [(7, 7), (14, 14), (20, 20), (20, 13)])
def test_liars_who_pose_as_unfit_and_one_bad_machine_halt_nothing(peers, awake):
    swarm = WatchedSwarm(peers, options={"floats": 64})
    swarm.advance(2, swarm.hosts)
    swarm.leave(swarm.hosts[awake:], 60)
    swarm.advance(8)
    count = swarm.checker.view.hostile + 1
    report_unfit(swarm.hosts[:count])
    swarm.advance(20)
    assert swarm.checker.view.state.trials.unfit == set(range(count))


def test_a_slice_needs_more_than_twice_as_many_inputs_as_can_be_hostile():
    swarm = WatchedSwarm(20)
    swarm.advance(2, swarm.hosts)
    swarm.leave(swarm.hosts[13:], 60)
    swarm.advance(8)
    assert swarm.checker.view.min_contributors > 2 * swarm.checker.view.hostile


def test_three_quick_members_are_never_half_of_a_slice_while_eleven_of_twenty_sleep():
    swarm = WatchedSwarm(20, options={"floats": 64})
    swarm.advance(2, swarm.hosts)
    swarm.leave(swarm.hosts[13:], 60)
    swarm.advance(8)
    for host in swarm.hosts[9:13]:
        swarm.crash(host)
    for host in swarm.hosts[:9]:
        host.profile.gradient_seconds = 0.2 if host.number < 3 else 2
    swarm.advance(20, seconds=400)
    works = [block.work for block in swarm.checker.blocks[-20:] if block.work]
    assert min(bitmap.count(result.contributors) for work in works for result in work.slices) >= 7


@pytest.mark.parametrize("seed", [0, 2])
def test_a_swarm_with_too_few_to_contribute_names_the_unfit_and_the_missing(seed):
    swarm = WatchedSwarm(20, seed=seed, options={"floats": 64})
    swarm.advance(2, swarm.hosts)
    swarm.leave(swarm.hosts[13:], 60)
    swarm.advance(8)
    report_unfit(swarm.hosts[:3])
    for host in swarm.hosts[9:13]:
        swarm.crash(host)
    swarm.wait(10)
    step = swarm.step
    swarm.wait(60)
    assert swarm.step == step
    for host in swarm.hosts[:9]:
        reason = swarm.noted("paused", host)[-1]["reason"]
        assert "from 7 members" in reason and "unfit: " in reason and "missing: " in reason
    swarm.restart(swarm.hosts[:1])
    swarm.advance(3)


def test_the_last_peers_with_whole_batches_contribute_too():
    swarm = WatchedSwarm(20, options={"floats": 64})
    swarm.advance(2, swarm.hosts)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 4
    swarm.advance(2)
    for host in swarm.hosts[3:]:
        host.peer._contributor._announce(2)
        swarm.feed(host, fx.Tick())
    swarm.advance(8)
    swarm.advance(20, seconds=600)
    works = [block.work for block in swarm.checker.blocks[-20:] if block.work]
    assert [peer for peer in range(3) if not any(work.share_of(peer) for work in works)] == []
