"""Peers that are dead, hung, cut off or gone cost the others time, and only once."""

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import clock

from .limits import missed

JOB_DEADLINE_SECONDS = 0.5


def test_peers_started_in_two_groups_form_one():
    swarm = WatchedSwarm(8)
    swarm.partition(range(4), range(4, 8))
    swarm.wait(30)
    assert swarm.step == 0
    swarm.heal()
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize(("delay", "round_trips"), [(0.0005, 150), (0.15, 8)])
def test_one_default_suits_fast_and_slow_links(delay, round_trips):
    swarm = WatchedSwarm(10, delay=delay)
    swarm.advance(3)
    normal = swarm.advance(10) / 10
    assert normal < round_trips * 2 * delay
    assert all(map(swarm.contributed, swarm.hosts))
    assert_is_soon_passed_over(swarm, normal)


@pytest.mark.parametrize(("power", "steps"), [(False, 5), (True, 5)])
def test_nobody_waits_for_the_dead_step_after_step(power, steps):
    swarm = WatchedSwarm(16)
    swarm.advance(3)
    normal = swarm.advance(8)
    swarm.crash(swarm.hosts[5], power=power)
    swarm.advance(steps)
    assert swarm.advance(8) < 1.25 * normal


def test_a_full_disk_costs_only_its_owner():
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    swarm.hosts[0].store.full = True
    swarm.advance(6, swarm.hosts[1:])
    assert swarm.step_of(swarm.hosts[0]) <= 2
    swarm.hosts[0].store.full = False
    swarm.advance(15, swarm.hosts)
    assert swarm.contributed(swarm.hosts[0])


def test_an_evicted_peer_is_readmitted():
    swarm = WatchedSwarm(5, gradient=1)
    swarm.crash(absent := swarm.hosts[4])
    swarm.expect(lambda: 4 not in swarm.view.voters, (clock.HEARD_TICKS + 2) * clock.MIN_TICK_SECONDS)
    swarm.start(absent)
    swarm.advance(12, [absent])
    assert swarm.contributed(absent)


def test_all_members_can_leave():
    swarm = WatchedSwarm(6, hidden=[4, 5])
    swarm.advance(2)
    for host in swarm.hosts:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: len(swarm.noted("departed")) == 6, 60)


@pytest.mark.parametrize(
    ("seed", "slack"),
    [*((seed, JOB_DEADLINE_SECONDS) for seed in (11, 17, 26)), missed(11, 0, error=BrokenPromise)],
)
def test_a_hung_leader_that_is_drawn_again_costs_no_second_timeout(seed, slack):
    swarm = WatchedSwarm(10, delay=0.0005, seed=seed)
    swarm.advance(3)
    normal = swarm.advance(10) / 10
    assert_is_soon_passed_over(swarm, normal, slack)


@pytest.mark.parametrize("peers", [4, 6, 10])
def test_steps_go_on_when_a_peer_dies_that_only_the_sole_relay_has_a_link_to(peers):
    swarm = WatchedSwarm(peers, hidden=range(1, peers))
    swarm.advance(3)
    swarm.crash(swarm.hosts[-1])
    swarm.advance(10, seconds=20)


def test_a_swarm_that_loses_most_of_its_dialable_peers_trains_again_without_them():
    swarm = WatchedSwarm(9, hidden=range(3, 9), gradient=1)
    swarm.advance(3)
    for host in swarm.hosts[1:3]:
        swarm.crash(host)
    start = swarm.now
    swarm.advance(3, seconds=60)
    swarm.expect(lambda: swarm.view.voters.isdisjoint({1, 2}), start + 60 - swarm.now)
    assert len(swarm.view.voters) == 7


@pytest.mark.parametrize(
    ("peers", "mesh_peers", "dialable"),
    [(8, 100, True), (30, 100, False), (30, 16, True), missed(64, 16, True)],
)
def test_a_newcomer_counts_within_three_steps_of_having_the_model(peers, mesh_peers, dialable):
    swarm = WatchedSwarm(peers, delay=0.05, rules={"mesh_peers": mesh_peers})
    for host in swarm.hosts:
        host.profile.gradient_seconds = 1
    swarm.advance(3)
    newcomer = swarm.join(Profile(gradient_seconds=1, delay_seconds=0.05, dialable=dialable))
    assert swarm.run_until(lambda: swarm.step_of(newcomer) == swarm.step, 60)
    swarm.advance(3)
    assert swarm.contributed(newcomer)
    assert swarm.run_until(lambda: newcomer.peer.ctx.me in swarm.view.voters, 60)


def test_six_slow_members_of_ten_do_not_stop_the_steps_and_three_do_not_set_the_pace():
    swarm = WatchedSwarm(10, gradient=0.5)
    swarm.advance(3)
    calm = swarm.advance(5)
    for host in swarm.hosts[7:]:
        host.profile.gradient_seconds = 5
    swarm.advance(8)
    assert swarm.advance(5) < 1.25 * calm
    for host in swarm.hosts[4:]:
        host.profile.gradient_seconds = 5
    swarm.advance(10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ring must admit 2f + 1 members")
def test_eight_slow_members_of_ten_do_not_set_the_pace():
    """The two quick members alone would compute two batches a second."""
    swarm = WatchedSwarm(10, gradient=0.5)
    swarm.advance(3)
    for host in swarm.hosts[2:]:
        host.profile.gradient_seconds = 20
    swarm.advance(15, seconds=2000)
    counted, seconds = swarm.view.state.training.counted, swarm.advance(10, seconds=2000)
    assert (swarm.view.state.training.counted - counted) / seconds > 1


def assert_is_soon_passed_over(swarm, normal, slack=JOB_DEADLINE_SECONDS):
    """A leader that hangs gives no sign, so only a timeout can replace it. Its crew misses one deadline."""
    swarm.pause(swarm.hosts[swarm.view.leader(0)])
    height, patience = swarm.view.height, 2 * normal + max(4 * normal, 0.5)
    swarm.expect(lambda: swarm.view.height > height, patience + slack)
    assert swarm.advance(2) < patience + slack
