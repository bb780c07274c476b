"""The hostile share is of the whole roll, whoever comes first, sleeps, leaves or is kept out of blocks."""

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.rules import clock, roll

from .limits import missed

UNNOTICED = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="a crash shows only after a tick")


def join_hostile(swarm, count, attack="bide"):
    allies = [*swarm.checker.hostile, *range(len(swarm.hosts), len(swarm.hosts) + count)]
    swarm.checker.hostile = frozenset(allies)
    for _ in range(count):
        swarm.join(Profile(parts=parts_for(attack, first_step=1, settings={}, allies=allies)))


def slow_down(swarm, seconds):
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds


def test_attackers_that_join_first_wait_for_the_others_who_were_invited():
    swarm = WatchedSwarm(1, invited=19, gradient=0.5, rules={"expiry_days": 30 / 86_400})
    join_hostile(swarm, 3)
    swarm.wait(5)
    assert roll.newcomers(swarm.view.state) == {1, 2, 3} and swarm.view.voters == {0} and swarm.step == 0
    swarm.wait(100)
    assert swarm.step > 0 and roll.newcomers(swarm.view.state) == {1, 2, 3}
    for _ in range(8):
        swarm.join(Profile())
    swarm.wait(5)
    assert swarm.view.voters == {0} and len(roll.newcomers(swarm.view.state)) == 11
    swarm.join(Profile())
    swarm.advance(10)
    assert len(swarm.view.voters) == 13 and swarm.view.hostile == 3


def test_friends_train_on_while_a_later_crowd_gathers_and_withdrawals_let_it_in():
    swarm = WatchedSwarm(3)
    swarm.advance(2)
    swarm.feed(swarm.hosts[0], fx.Issued(37))
    swarm.advance(2)
    newcomer = swarm.join(Profile())
    swarm.leave(swarm.hosts[2:3], 10)
    swarm.advance(20)
    assert swarm.view.voters == {0, 1} and roll.newcomers(swarm.view.state) == {3}
    swarm.feed(swarm.hosts[0], fx.Issued(37, frozenset(bytes([n]) * 32 for n in range(36))))
    assert swarm.run_until(lambda: swarm.contributed(newcomer), 10)


def test_a_swarm_that_falls_asleep_keeps_its_floor_says_who_is_missing_and_wakes():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="bide", gradient=2)
    for group in range(3), range(3, 5):
        for number in group:
            swarm.crash(swarm.hosts[number])
        swarm.wait(90)
    assert len(swarm.view.voters) == 10
    for host in swarm.hosts[5:9]:
        swarm.crash(host)
    swarm.wait(5)
    step = swarm.step
    swarm.wait(30)
    assert swarm.step == step
    assert swarm.noted("paused", swarm.hosts[9])[-1]["reason"].endswith("5, 6, 7, 8")
    for host in swarm.hosts[:9]:
        swarm.start(host)
    assert swarm.run_until(lambda: len(swarm.view.voters) == 14, 60)
    swarm.advance(3, swarm.hosts)


def test_a_run_whose_members_drift_away_goes_on_once_they_have_expired():
    swarm = WatchedSwarm(8, rules={"expiry_days": 100 / clock.DAY_SECONDS})
    slow_down(swarm, 5)
    for left in range(7, 2, -1):
        swarm.crash(swarm.hosts[left])
        assert swarm.run_until(lambda left=left: len(roll.members(swarm.view.state)) == left, 600)
        swarm.advance(4, seconds=200)
    assert swarm.view.voters == {0, 1, 2}
    assert 0.8 * swarm.now < swarm.view.state.clock <= swarm.now
    swarm.start(swarm.hosts[7])
    assert swarm.run_until(lambda: swarm.contributed(swarm.hosts[7]), 200)


@pytest.mark.parametrize(
    ("peers", "crashed", "seconds"),
    [(4, 1, 25), missed(4, 1, 15, error=BrokenPromise), (6, 1, 15), (7, 1, 15), (10, 3, 25)],
)
@pytest.mark.parametrize("power", [False, True])
def test_a_leave_after_a_crash_stops_nothing(peers, crashed, seconds, power):
    swarm = WatchedSwarm(peers, gradient=0.5)
    swarm.advance(3)
    for host in swarm.hosts[-crashed:]:
        swarm.crash(host, power=power)
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:2], seconds)
    swarm.advance(5)


@pytest.mark.parametrize("step_seconds", [0.05, 1200])
@pytest.mark.parametrize(("peers", "leavers", "mesh_peers"), [(3, 1, 100), (9, 1, 100), (20, 8, 4)])
def test_leaving_takes_seconds_whatever_a_step_takes(step_seconds, peers, leavers, mesh_peers):
    swarm = WatchedSwarm(peers, rules={"mesh_peers": mesh_peers})
    swarm.advance(2)
    slow_down(swarm, step_seconds)
    swarm.wait(20 if step_seconds > 1 else 0)
    assert swarm.leave(swarm.hosts[-leavers:], 60) < 8
    slow_down(swarm, 0.05)
    swarm.advance(5, seconds=3 * step_seconds + 60)
    assert len(swarm.view.membership.away) == leavers


@pytest.mark.parametrize(("seconds", "limit"), [(20, 14), missed(20, 12), (23, 12), (26, 12), (29, 12)])
def test_a_leader_that_ignores_the_leavers_loses_its_round(seconds, limit):
    """The voters who stay give it up once a tick is due, wherever between two ticks the others leave."""
    swarm = WatchedSwarm(6)
    swarm.advance(2)
    slow_down(swarm, 1200)
    swarm.wait(seconds)
    leader = swarm.hosts[swarm.view.leader(0)]
    leader.peer._height._leading.review = lambda: None
    until_tick = leader.peer._height._stopwatch.due_at - swarm.now
    assert until_tick <= 10
    took = swarm.leave([host for host in swarm.hosts if host is not leader][:3], 60)
    assert took < min(limit, until_tick + 6)
    assert len(swarm.view.voters) == 3


def test_a_hung_leader_holds_up_no_block_of_a_handover():
    swarm = WatchedSwarm(6)
    slow_down(swarm, 100)
    swarm.advance(3, seconds=1000)
    swarm.wait(20)
    for host in swarm.hosts[4:]:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: swarm.view.membership.away, 200)
    start = swarm.now
    swarm.pause(swarm.hosts[swarm.view.leader(0)])
    assert swarm.run_until(lambda: len(swarm.noted("departed")) == 2, 200)
    assert swarm.now < start + 20


def test_the_only_member_may_go_too():
    swarm = WatchedSwarm(1)
    swarm.advance(2)
    assert swarm.leave(swarm.hosts, 60) < 8


def test_members_that_leave_for_good_lower_the_floor():
    swarm = WatchedSwarm(10)
    swarm.advance(2)
    swarm.leave(swarm.hosts[3:], 15, for_good=True)
    swarm.advance(3)
    assert swarm.view.voters == {0, 1, 2}


def test_with_slow_steps_the_absent_lose_their_seats_in_a_few_blocks_and_the_present_keep_theirs():
    swarm = WatchedSwarm(5)
    slow_down(swarm, 100)
    swarm.advance(2, seconds=2000 + 2 * 600)
    swarm.crash(swarm.hosts[4])
    swarm.advance(8, seconds=10_000 + 8 * 600)
    assert swarm.view.voters == {0, 1, 2, 3}
    assert all(block.seal.voters in (b"\x1f", b"\x0f") for block in swarm.checker.blocks)


@pytest.mark.parametrize("step_seconds", [0.2, 5, 100])
def test_an_applicant_that_leaves_before_it_is_admitted_takes_no_seat(step_seconds):
    swarm = WatchedSwarm(2)
    slow_down(swarm, step_seconds)
    swarm.advance(1, seconds=2000)
    applicant = swarm.join(Profile())
    assert swarm.run_until(lambda: applicant.peer.ctx.membership.asked_at, 2000)
    assert swarm.leave([applicant], 60) < 35
    swarm.advance(8, seconds=30 * step_seconds)
    assert len(swarm.view.membership.members) == 3 and swarm.view.voters == {0, 1}


@pytest.mark.parametrize(("mesh_peers", "seconds"), [(100, 25), (4, 25), missed(100, 20)])
def test_a_peer_behind_nat_names_the_missing_to_whom_it_has_no_link(mesh_peers, seconds):
    swarm = WatchedSwarm(12, hidden=range(3, 12), rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    for host in swarm.hosts[7:]:
        swarm.crash(host)
    swarm.wait(seconds)
    for host in swarm.hosts[:7]:
        assert swarm.noted("paused", host)
        assert swarm.noted("paused", host)[-1]["reason"].endswith("missing: peers 7, 8, 9, 10, 11")
    for host in swarm.hosts[7:9]:
        swarm.start(host)
    swarm.advance(3, swarm.hosts[:9])
    swarm.wait(1)
    assert all(swarm.noted("unpaused", host) for host in swarm.hosts[:7])


def test_a_slow_step_is_no_pause_to_a_peer_that_has_lost_some_of_its_few_links():
    swarm = WatchedSwarm(12, hidden=range(4, 12), gradient=200)
    swarm.wait(220)
    for host in swarm.hosts[:2]:
        swarm.crash(host)
    swarm.wait(100)
    assert not swarm.noted("paused")


def test_unused_invitations_do_not_let_leavers_take_the_quorum_with_them():
    swarm = WatchedSwarm(1, invited=9, gradient=0.5)
    for _ in range(6):
        swarm.join(Profile(0.5))
    assert swarm.run_until(lambda: len(swarm.view.voters) == 7, 120)
    for host in swarm.hosts[5:]:
        swarm.leave([host], 30, for_good=True)
    swarm.feed(last := swarm.hosts[4], fx.Leave(for_good=True))
    swarm.expect(lambda: last.stop)
    assert last.stop.wait is Wait.HEIR and not swarm.noted("departed", last)
    swarm.start(last)
    swarm.advance(3)
    swarm.feed(swarm.hosts[0], fx.Issued(9, frozenset(bytes([n]) * 32 for n in range(3))))
    swarm.leave([last], 30, for_good=True)
    swarm.advance(3)
    assert len(swarm.view.voters) == 4


def test_newcomers_ban_a_liar_while_most_founders_sleep():
    swarm = WatchedSwarm(7)
    swarm.advance(2)
    for _ in range(6):
        swarm.join(Profile())
    assert swarm.run_until(lambda: len(swarm.view.voters) == 13, 120)
    swarm.leave(swarm.hosts[3:7], 30)
    join_hostile(swarm, 1, "sign-flip")
    assert swarm.run_until(lambda: swarm.view.membership.banned == {13}, 60)


def test_a_liar_that_leaves_and_returns_gets_no_seat_among_too_few():
    swarm = WatchedSwarm(6, gradient=0.5)
    swarm.advance(2)
    swarm.leave(swarm.hosts[2:], 30)
    swarm.checker.hostile = frozenset({6})
    liar = swarm.join(Profile())
    swarm.expect(lambda: liar.peer.ctx.me == 6)
    swarm.leave([liar], 60, for_good=True)
    swarm.start(liar)
    swarm.expect(lambda: swarm.noted("returned"))
    swarm.advance(20, [swarm.join(Profile())])
    assert swarm.view.voters == {0, 1} and swarm.checker.trained.keys() <= set(range(6))


def five_of_six_invited():
    swarm = WatchedSwarm(1, gradient=0.5, rules={"checkpoint_steps": 4})
    swarm.advance(2)
    swarm.feed(swarm.hosts[0], fx.Issued(6))
    swarm.advance(2)
    swarm.advance(6, [swarm.join(Profile()) for _ in range(5)])
    assert swarm.run_until(lambda: len(roll.newcomers(swarm.view.state)) == 5, 30)
    return swarm


@pytest.mark.parametrize("ticks", [2, pytest.param(0, marks=UNNOTICED)])
def test_the_last_arrival_seats_nobody_who_has_crashed(ticks):
    swarm = five_of_six_invited()
    for host in swarm.hosts[1:4]:
        swarm.crash(host)
    swarm.wait(ticks * clock.MIN_TICK_SECONDS)
    swarm.advance(40, [swarm.join(Profile())])
    assert len(swarm.view.membership.members) == 7


@pytest.fixture
def short_memories(monkeypatch):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)


def prune_past(swarm, sleeper):
    running = [host for host in swarm.hosts if host.peer]
    assert swarm.run_until(lambda: all(h.store.first() > sleeper.store.height() + 8 for h in running), 300)


def test_a_member_that_was_enrolled_in_its_sleep_has_lost_no_disk(short_memories):
    swarm = five_of_six_invited()
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    swarm.advance(5)
    swarm.join(Profile())
    assert swarm.run_until(lambda: len(swarm.view.voters) == 7, 60)
    prune_past(swarm, sleeper)
    for host in swarm.hosts[2:4]:
        swarm.crash(host)
    swarm.start(sleeper)
    swarm.advance(5, [sleeper])


def test_a_sleeper_returns_by_a_snapshot_while_the_roll_is_too_large_for_the_census(short_memories):
    swarm = WatchedSwarm(6, rules={"checkpoint_steps": 4})
    swarm.advance(2)
    swarm.leave(swarm.hosts[3:], 30)
    swarm.advance(20, [swarm.join(Profile())])
    swarm.expect(lambda: len(swarm.view.membership.members) == 7, 1)
    assert roll.newcomers(swarm.view.state) == {6}
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    prune_past(swarm, sleeper)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: 1 in swarm.view.voters, 30)
