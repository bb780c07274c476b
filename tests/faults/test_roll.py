"""The hostile share is of the whole roll, whoever comes first, sleeps, leaves or is kept out of blocks."""

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.rules.state import clock, roll

COUP = "swarmgrad.lab.attacks.trials:Coup"


def join_hostile(swarm, count, attack=COUP):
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
    state = swarm.checker.view.state
    assert state.membership.waiting == {1, 2, 3} and swarm.checker.view.grid.voters == {0} and swarm.step == 0
    swarm.wait(150)
    assert swarm.step > 0 and swarm.checker.view.state.membership.waiting == {1, 2, 3}
    for _ in range(8):
        swarm.join(Profile())
    swarm.wait(5)
    assert swarm.checker.view.grid.voters == {0} and len(swarm.checker.view.state.membership.waiting) == 11
    swarm.join(Profile())
    swarm.advance(10)
    assert len(swarm.checker.view.grid.voters) == 13 and swarm.checker.view.hostile == 3


def test_friends_train_on_while_a_later_crowd_gathers_and_withdrawals_let_it_in():
    swarm = WatchedSwarm(3)
    swarm.advance(2)
    swarm.feed(swarm.hosts[0], fx.Issued(37))
    swarm.advance(2)
    newcomer = swarm.join(Profile())
    swarm.leave(swarm.hosts[2:3], 10)
    swarm.advance(20)
    assert swarm.checker.view.grid.voters == {0, 1} and swarm.checker.view.state.membership.waiting == {3}
    swarm.feed(swarm.hosts[0], fx.Issued(37, frozenset(bytes([n]) * 32 for n in range(36))))
    assert swarm.run_until(lambda: swarm.contributed(newcomer), 10)


def lone_voter_of_six():
    """With three newcomers the roll needs five awake for a new layout, and has four."""
    swarm = WatchedSwarm(6)
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:], 15)
    return swarm


def test_newcomers_contribute_while_too_few_of_the_roll_are_awake_to_seat_them():
    swarm = lone_voter_of_six()
    newcomers = [swarm.join(Profile()) for _ in range(3)]
    swarm.advance(20)
    assert swarm.checker.view.grid.voters == {0} and all(map(swarm.contributed, newcomers))
    for host in newcomers:
        swarm.crash(host)
    swarm.advance(5)
    for host in *newcomers, *swarm.hosts[1:3]:
        swarm.start(host)
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 7, 30)
    swarm.advance(3, newcomers)


def test_a_lone_voter_goes_on_without_a_liar_that_it_cannot_convict():
    swarm = lone_voter_of_six()
    newcomers = [swarm.join(Profile()) for _ in range(2)]
    join_hostile(swarm, 1, "sign-flip")
    assert swarm.run_until(lambda: swarm.noted("accused", swarm.hosts[0]), 30)
    swarm.advance(3)
    for _ in range(20):
        swarm.advance(3)
        assert all(map(swarm.contributed, newcomers)) and not swarm.contributed(swarm.hosts[-1])


def test_a_swarm_that_falls_asleep_keeps_its_floor_says_who_is_missing_and_wakes():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack=COUP, rules={"absence_blocks": 16})
    for group in range(3), range(3, 5):
        for number in group:
            swarm.crash(swarm.hosts[number])
        swarm.advance(24)
    assert len(swarm.checker.view.grid.voters) == 10
    for host in swarm.hosts[5:9]:
        swarm.crash(host)
    swarm.wait(5)
    step = swarm.step
    swarm.wait(30)
    assert swarm.step == step
    assert swarm.noted("paused", swarm.hosts[9])[-1]["reason"].endswith("5, 6, 7, 8")
    for host in swarm.hosts[:9]:
        swarm.start(host)
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 14, 60)
    swarm.advance(3, swarm.hosts)


def test_a_run_whose_members_drift_away_goes_on_once_they_have_expired():
    swarm = WatchedSwarm(8, rules={"absence_blocks": 16, "expiry_days": 100 / roll.DAY_SECONDS})
    slow_down(swarm, 5)
    for left in range(7, 2, -1):
        swarm.crash(swarm.hosts[left])
        assert swarm.run_until(lambda left=left: roll.size(swarm.checker.view.state) == left, 600)
        swarm.advance(4, seconds=200)
    assert swarm.checker.view.grid.voters == {0, 1, 2}
    assert 0.8 * swarm.now < swarm.checker.view.state.clock <= swarm.now
    swarm.start(swarm.hosts[7])
    assert swarm.run_until(lambda: swarm.contributed(swarm.hosts[7]), 200)


def test_a_leader_cannot_hurry_the_clock(monkeypatch):
    swarm = WatchedSwarm(4)
    slow_down(swarm, 10)
    assert swarm.run_until(lambda: swarm.checker.view.state.clock > 0, 100)
    monkeypatch.setattr(swarm.hosts[0].peer.ctx.stopwatch, "tick", lambda _: clock.MAX_TICK_SECONDS)
    swarm.advance(20, seconds=600)
    assert swarm.noted("round") and swarm.checker.view.state.clock <= swarm.now


@pytest.mark.parametrize(("peers", "crashed"), [(4, 1), (6, 1), (7, 1), (10, 3)])
@pytest.mark.parametrize("power", [False, True])
def test_a_leave_after_a_crash_stops_nothing(peers, crashed, power):
    swarm = WatchedSwarm(peers)
    swarm.advance(3)
    for host in swarm.hosts[-crashed:]:
        swarm.crash(host, power=power)
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:2], 15)
    swarm.advance(5)


@pytest.mark.parametrize("step_seconds", [0.05, 1200])
@pytest.mark.parametrize(("peers", "leavers", "mesh_peers"), [(2, 1, 100), (9, 1, 100), (20, 8, 4)])
def test_leaving_takes_seconds_whatever_a_step_takes(step_seconds, peers, leavers, mesh_peers):
    swarm = WatchedSwarm(peers, rules={"mesh_peers": mesh_peers})
    swarm.advance(2)
    slow_down(swarm, step_seconds)
    swarm.wait(20 if step_seconds > 1 else 0)
    assert swarm.leave(swarm.hosts[-leavers:], 60) < 8
    slow_down(swarm, 0.05)
    swarm.advance(5, seconds=3 * step_seconds + 60)
    assert len(swarm.checker.view.state.membership.away) == leavers


def test_a_leader_that_ignores_the_leavers_loses_its_round():
    swarm = WatchedSwarm(6)
    swarm.advance(2)
    slow_down(swarm, 1200)
    swarm.wait(20)
    leader = swarm.hosts[swarm.checker.view.leader(0)]
    leader.peer._height._leader.beat = lambda **_: None
    assert swarm.leave([host for host in swarm.hosts if host is not leader][:3], 60) < 12
    assert len(swarm.checker.view.grid.voters) == 3


def test_a_hung_leader_holds_up_no_block_of_a_handover():
    swarm = WatchedSwarm(6)
    slow_down(swarm, 100)
    swarm.advance(3, seconds=1000)
    swarm.wait(20)
    for host in swarm.hosts[4:]:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.away, 200)
    start = swarm.now
    swarm.pause(swarm.hosts[swarm.checker.view.leader(0)])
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
    assert swarm.checker.view.grid.voters == {0, 1, 2}


def test_with_slow_steps_the_absent_lose_their_seats_in_a_few_blocks_and_the_present_keep_theirs():
    swarm = WatchedSwarm(5)
    slow_down(swarm, 600)
    swarm.advance(2, seconds=2000 + 2 * 600)
    swarm.crash(swarm.hosts[4])
    swarm.advance(8, seconds=10_000 + 8 * 600)
    assert swarm.checker.view.grid.voters == {0, 1, 2, 3}
    assert {news["peer"] for news in swarm.noted("evicted")} == {4}


@pytest.mark.parametrize("seed", range(6))
def test_an_auditor_that_has_timed_no_gradient_does_not_end_the_first_round(seed):
    swarm = WatchedSwarm(5, seed=seed)
    slow_down(swarm, 600)
    swarm.wait(500)
    assert not swarm.noted("round")


@pytest.mark.parametrize("step_seconds", [0.2, 5, 600])
def test_an_applicant_that_leaves_before_it_is_admitted_takes_no_seat(step_seconds):
    swarm = WatchedSwarm(1)
    slow_down(swarm, step_seconds)
    swarm.advance(1, seconds=2000)
    applicant = swarm.join(Profile())
    assert swarm.run_until(lambda: applicant.peer.ctx.membership.applied_at, 2000)
    assert swarm.leave([applicant], 60) < 35
    swarm.advance(8, seconds=30 * step_seconds)
    assert len(swarm.checker.view.state.membership.members) == 2 and swarm.checker.view.grid.voters == {0}


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_a_peer_behind_nat_names_the_missing_to_whom_it_has_no_link(mesh_peers):
    swarm = WatchedSwarm(12, hidden=range(3, 12), rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    for host in swarm.hosts[7:]:
        swarm.crash(host)
    swarm.wait(20)
    for host in swarm.hosts[:7]:
        assert swarm.noted("paused", host)[-1]["reason"].endswith("missing: peers 7, 8, 9, 10, 11")
    for host in swarm.hosts[7:9]:
        swarm.start(host)
    swarm.advance(3, swarm.hosts[:9])
    swarm.wait(1)
    assert all(swarm.noted("unpaused", host) for host in swarm.hosts[:7])


def test_a_slow_step_is_no_pause_to_a_peer_that_has_lost_some_of_its_few_links():
    swarm = WatchedSwarm(12, hidden=range(4, 12))
    swarm.advance(3)
    slow_down(swarm, 1200)
    swarm.wait(5)
    for host in swarm.hosts[:2]:
        swarm.crash(host)
    swarm.wait(100)
    assert not swarm.noted("paused")


def test_unused_invitations_do_not_let_leavers_take_the_quorum_with_them():
    swarm = WatchedSwarm(1, invited=9)
    for _ in range(6):
        swarm.join(Profile())
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 7, 120)
    swarm.leave(swarm.hosts[6:], 30, for_good=True)
    last = swarm.hosts[5]
    swarm.feed(last, fx.Leave(for_good=True))
    swarm.wait(15)
    assert roll.size(swarm.checker.view.state) == 6 and not swarm.noted("departed", last)
    assert last.stop.wait is Wait.INVITATIONS
    swarm.start(last)
    swarm.advance(3)
    swarm.feed(swarm.hosts[0], fx.Issued(9, frozenset(bytes([n]) * 32 for n in range(3))))
    for host in last, swarm.hosts[4]:
        swarm.leave([host], 30, for_good=True)
    swarm.advance(3)
    assert roll.size(swarm.checker.view.state) == 4


@pytest.mark.usefixtures("no_second_chance")
def test_newcomers_ban_a_liar_while_most_founders_sleep():
    swarm = WatchedSwarm(7)
    swarm.advance(2)
    liar, *_ = [swarm.join(Profile()) for _ in range(7)]
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 14, 120)
    swarm.leave(swarm.hosts[3:7], 30)
    me, compute = liar.peer.ctx.me, liar.engine.gradient
    swarm.checker.hostile = frozenset({liar.number})
    liar.engine.gradient = lambda parameters, spec: compute(parameters, spec) * (-1 if spec.peer == me else 1)
    assert swarm.run_until(lambda: swarm.noted("banned") or swarm.noted("suspended"), 60)
    assert swarm.checker.view.state.membership.banned == {me} and not swarm.noted("suspended")
