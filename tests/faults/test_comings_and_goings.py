"""Comings and goings hold up neither the run nor its newcomers."""

import random
from functools import partial

import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.attendance import Attendance
from swarmgrad.protocol.core_jobs import Queue
from swarmgrad.protocol.lifecycle import Course
from swarmgrad.protocol.rules import clock, roll
from swarmgrad.protocol.training.jobs import TimeBatch
from swarmgrad.protocol.types.run import Workload


def training(peers, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(2, swarm.hosts)
    return swarm


def goes_on(swarm, seconds):
    goal = swarm.step + 3
    return swarm.run_until(lambda: swarm.step >= goal, seconds)


def test_an_open_run_admits_a_newcomer_after_six_visitors():
    swarm = training(2, rules={"admission": "open", "sign_ups_per_day": 7, "hostile_percent": 0})
    for _ in range(6):
        visitor = swarm.join(Profile(), invited=False)
        assert swarm.run_until(lambda v=visitor: swarm.contributed(v), 30)
        swarm.advance(5)
        swarm.leave([visitor], 30, for_good=True)
    newcomer = swarm.join(Profile(), invited=False)
    swarm.expect(lambda: swarm.contributed(newcomer), 30)


def test_six_of_seven_train_after_the_seventh_joined_at_night():
    swarm = training(6, gradient=0.5)
    swarm.leave(sleepers := swarm.hosts[2:], 30)
    swarm.advance(3)
    swarm.advance(10, [swarm.join(Profile())])
    for host in sleepers:
        swarm.start(host)
    swarm.expect(lambda: len(swarm.view.voters) == 7, 30)
    swarm.leave(swarm.hosts[1:2], 60)
    assert goes_on(swarm, 90)


def test_leavers_hand_over_beside_silent_and_dead_voters():
    swarm = WatchedSwarm(
        40, hidden=range(9, 40), hostile=range(1, 7), attack="silent", options={"floats": 64}
    )
    swarm.advance(3, seconds=300)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 100
    swarm.wait(10)
    going = random.Random(0).sample(swarm.hosts[9:], 8)
    for host in going[:4]:
        swarm.crash(host)
    swarm.wait(5)
    for host in going[4:]:
        swarm.feed(host, fx.Leave())
    swarm.wait(60)
    assert [host.number for host in going if host.peer] == [] and len(swarm.noted("departed")) == 4


@pytest.mark.parametrize("seconds", [0.05, 100])
def test_members_that_keep_coming_back_hold_up_neither_leavers_nor_steps(seconds, monkeypatch):
    swarm, profile = training(20), Attendance.profile.fget
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds
    usual = swarm.advance(2, seconds=60 + 30 * seconds)

    def toggle(attendance):
        ctx = attendance._ctx
        is_due = ctx.me >= 17 and ctx.me not in ctx.view.membership.away
        return replace(profile(attendance), attendance="away") if is_due else profile(attendance)

    monkeypatch.setattr(Attendance, "profile", property(toggle))
    for host in swarm.hosts[:5]:
        swarm.feed(host, fx.Leave())
    swarm.expect(lambda: len(swarm.noted("departed")) == 5, 15)
    assert len(swarm.view.voters.intersection(range(5))) <= 1, "the floor keeps one seat"
    swarm.advance(2, seconds=5 + 4 * usual)


@pytest.mark.parametrize("seed", range(3))
def test_a_swarm_goes_on_at_once_when_two_of_its_three_relays_die(seed):
    swarm = training(9, hidden=range(3, 9), seed=seed)
    for host in swarm.hosts[1:3]:
        swarm.crash(host)
    assert goes_on(swarm, 30) and len(swarm.view.voters) == 9


@pytest.mark.parametrize("lag", [0, 100])
def test_a_peer_that_closes_takes_no_more_blocks_and_gets_their_aggregates(lag):
    swarm = training(4, rules={"checkpoint_steps": 1024})
    host, work = swarm.hosts[3], swarm._work
    if lag:
        swarm._work = lambda one, queue: None if queue is Queue.MODEL and one is host else work(one, queue)
        swarm.advance(lag)
    peer, host.profile.disk_seconds = host.peer, 0.2
    swarm.feed(host, fx.Leave())
    while peer.ctx.life.course in (Course.LEAVING, Course.RELEASED):
        swarm.wait(0.001)
    height = peer.ctx.view.state.height
    assert not peer.follower.replica.stocked and peer.follower.replica.nearly_current != bool(lag)
    assert swarm.run_until(lambda: host.stop, 30) and host.store.height() == height
    works = [block.work for block in swarm.checker.blocks[:height] if block.work]
    assert all(host.store.has(digest) for work in works for digest in work.digests)


def test_a_run_begins_without_the_founders_who_have_left_for_good():
    swarm = WatchedSwarm(6, rules={"min_peers": 2, "planned_peers": 7})
    swarm.wait(5)
    assert swarm.step == 0
    swarm.leave(swarm.hosts[1:], 30, for_good=True)
    swarm.advance(3, [swarm.join(Profile())])


@pytest.mark.parametrize("hidden", [(), range(2, 7)], ids=["dialable", "behind NAT"])
def test_voters_that_have_left_and_come_back_lead_when_the_others_are_gone(hidden):
    swarm = training(7, hidden=hidden)
    swarm.leave(five := swarm.hosts[:5], 60)
    assert swarm.view.membership.away == set(range(5))
    for host in swarm.hosts[5:]:
        swarm.crash(host)
    for host in five:
        swarm.start(host)
    assert goes_on(swarm, 90)


def test_a_slow_newcomer_without_a_vote_does_not_hold_up_the_only_voter():
    swarm = training(1)
    swarm.feed(swarm.hosts[0], fx.Issued(8))

    def steps_in(seconds):
        first = swarm.step
        swarm.wait(seconds)
        return swarm.step - first

    alone = steps_in(10)
    swarm.join(Profile(gradient_seconds=10))
    swarm.wait(20)
    assert roll.newcomers(swarm.view.state) == {1}
    assert steps_in(10) > alone / 2


@pytest.mark.parametrize(("archive", "seconds"), [(True, 25), (False, 25)])
def test_a_distant_newcomer_gets_the_model_of_a_quick_swarm(archive, seconds):
    """A round trip lasts about 27 steps. Without an archive, the founder keeps only the least history."""
    swarm = WatchedSwarm(1, delay=0.001, archive=archive, rules={"checkpoint_steps": 2})
    swarm.hosts[0].profile.gradient_seconds = 0.02
    swarm.advance(30)
    newcomer = swarm.join(Profile(delay_seconds=1.5))
    loaded = swarm.run_until(lambda: swarm.step_of(newcomer) >= 30, seconds)
    if newcomer.peer.ctx.view.height <= 30:
        pytest.fail("the newcomer has not read the ledger")
    assert loaded


def test_peers_that_have_just_restarted_soon_pass_over_two_leaders_without_power():
    """Steps take 0.15 s. The dead leaders' links stay open for 10 s."""
    swarm = WatchedSwarm(7)
    swarm.advance(8, swarm.hosts)
    swarm.restart(swarm.hosts)
    if not swarm.run_until(lambda: len(swarm.noted("resumed")) == 14, 5):
        pytest.fail("not all have resumed")
    leaders = list(dict.fromkeys(map(swarm.view.leader, range(14))))
    for number in leaders[:2]:
        swarm.crash(swarm.hosts[number], power=True)
    assert swarm.advance(2) < 6


@pytest.fixture
def paused():
    """Two of seven voters have lost their disks, and the last is down."""
    swarm = WatchedSwarm(7)
    swarm.advance(4, swarm.hosts)
    swarm.crash(swarm.hosts[6])
    swarm.restart(swarm.hosts[:2], wipe=True)
    step = swarm.step
    if swarm.run_until(lambda: swarm.step > step + 1, 30):
        pytest.fail("the swarm went on without enough witnesses")
    return swarm


def test_a_pause_after_lost_disks_ends_when_the_silent_voter_returns(paused):
    assert all(
        "my ledger was lost" in paused.noted("paused", host)[-1]["reason"] for host in paused.hosts[:2]
    )
    paused.start(paused.hosts[6])
    assert paused.advance(3, paused.hosts) < 30


def test_a_pause_after_lost_disks_names_the_voter_that_can_end_it(paused):
    for host in paused.hosts[:6]:
        reason = paused.noted("paused", host)[-1]["reason"]
        assert "peer 6 to come back" in reason and "successor" in reason
    assert "lost by peers 0, 1" in reason


@pytest.mark.parametrize("hidden_leavers", [(), (2, 3)])
def test_steps_soon_go_on_after_a_change_of_shift_that_leaves_a_bare_quorum(hidden_leavers):
    """Steps take 1.1 s. Leavers 2 and 3 keep seats to fill the floor, and peer 9 comes just in time."""
    for seed in range(3):
        swarm = WatchedSwarm(11, hidden=(1, 4, 6, 9, 10, *hidden_leavers), seed=seed)
        hosts = swarm.hosts
        for host in hosts:
            host.profile.gradient_seconds, host.profile.punch_odds = 0.9, 0
        swarm.advance(3, hosts)
        swarm.leave([hosts[number] for number in (0, 1, 4, 9, 6)], 60)
        swarm.advance(6)
        for number, delay in (0, 1), (1, 1), (4, 1), (9, 2.6):
            swarm.at(delay, partial(swarm.start, hosts[number]))
        swarm.leave([hosts[number] for number in (10, 7, 3, 2, 5)], 60)
        assert swarm.advance(1) < 12


@pytest.mark.parametrize("paused", [False, True])
def test_voters_that_die_minutes_apart_do_not_take_the_quorum(paused):
    swarm = WatchedSwarm(5, gradient=20, options={"floats": 64})
    swarm.advance(2, seconds=600)
    if paused:
        swarm.propose(then="pause")
        if not swarm.run_until(lambda: swarm.view.state.amendments.paused_at, 600):
            pytest.fail("it did not pause")
    for host in swarm.hosts[3:]:
        swarm.crash(host, power=True)
        swarm.wait(300)
    assert swarm.view.voters == {0, 1, 2}


def test_a_pause_behind_nat_frees_silent_seats_and_expires_nobody():
    rules = {"expiry_days": 100 / clock.DAY_SECONDS}
    swarm = WatchedSwarm(10, hidden=range(2, 10), rules=rules, options={"floats": 64})
    swarm.advance(2)
    swarm.propose(then="pause")
    assert swarm.run_until(lambda: swarm.view.state.amendments.paused_at, 600)
    for host in swarm.hosts[7:]:
        swarm.crash(host, power=True)
        swarm.wait(120)
    view = swarm.view
    assert view.voters == set(range(7)) and len(roll.members(view.state)) == 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only members of the census can be drawn")
def test_a_newcomer_contributes_although_invitations_are_spare():
    swarm = training(4)
    swarm.feed(swarm.hosts[0], fx.Issued(11))
    swarm.advance(2)
    swarm.join(Profile())
    swarm.expect(lambda: len(swarm.view.membership.members) == 5, 30)
    last = swarm.step + 40
    swarm.expect(lambda: swarm.step >= last or any(4 in crew for crew in swarm.view.crews))
    assert swarm.step < last


def test_seats_pass_among_the_first_six_but_not_to_a_seventh_until_its_floor_is_awake():
    swarm = training(6)
    swarm.leave(swarm.hosts[2:], 30)
    swarm.checker.hostile = frozenset({6})
    swarm.join(Profile())
    swarm.expect(lambda: len(swarm.view.membership.members) == 7, 30)
    swarm.start(swarm.hosts[2])
    swarm.advance(10, swarm.hosts[2:3])
    swarm.leave(swarm.hosts[:1], 15)
    swarm.advance(10)
    assert swarm.view.voters == {1, 2}
    for host in swarm.hosts[3:5]:
        swarm.start(host)
    swarm.expect(lambda: len(swarm.view.voters) == 7, 30)
    assert swarm.view.state.seats.hostile == 1


@pytest.mark.parametrize("sleeping", [False, True])
def test_distant_members_that_sleep_in_turn_keep_a_third_of_their_pace(sleeping, monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)
    swarm = WatchedSwarm(20, hidden=range(4, 20), delay=0.3, gradient=0.2, options={"floats": 64})
    swarm.advance(2)
    calm, first, blocks = swarm.advance(2) / 2, swarm.step, len(swarm.checker.blocks)
    for turn in range(20):
        if sleeping:
            swarm.feed(host := swarm.hosts[4 + turn % 16], fx.Leave())
            swarm.at(20, partial(swarm.restart, [host]))
        swarm.wait(3)
    if len(swarm.checker.blocks) - blocks < 60 / calm / 2:
        pytest.fail("blocks have stopped too")
    assert swarm.step - first >= 60 / calm / 3


@pytest.mark.parametrize("peers", [10, 28])
def test_slowdowns_of_the_whole_swarm_bench_nobody(peers):
    swarm = WatchedSwarm(peers, gradient=0.1)
    swarm.advance(4)
    for seconds in 3, 0.1, 3, 0.1:
        for host in swarm.hosts:
            host.profile.gradient_seconds = seconds
        swarm.advance(8, seconds=600)
    assert swarm.view.state.training.tries > swarm.step + 4
    assert sum(map(len, swarm.view.crews)) == peers


def test_the_crew_that_had_no_job_as_the_swarm_slowed_down_is_forgiven_too():
    """All others have been silent, so that crew gets the next try alone, and misses it too."""
    swarm = WatchedSwarm(17, gradient=0.1, seed=13, rules={"workload": Workload(4, 4)})
    swarm.advance(6)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 5

    def has_missed_alone():
        last = swarm.view.state.training.previous
        return [len(crew) for crew in last.crews] == [3] and last.works[0].missed

    swarm.expect(has_missed_alone, 20)
    assert not swarm.view.state.workers.scores


def test_a_member_that_crashes_in_two_jobs_trains_again_soon():
    swarm = training(7)
    host = swarm.hosts[3]
    for _ in range(2):
        swarm.expect(lambda: any(3 in crew for crew in swarm.view.crews))
        swarm.crash(host)
        swarm.advance(3)
        swarm.start(host)
    swarm.advance(20, swarm.hosts)
    assert swarm.contributed(host)


@pytest.mark.parametrize(("usual", "first"), [(0.06, 0.3), (2, 9)])
def test_one_slow_first_timing_keeps_a_member_out_of_the_crews_for_two_steps_at_most(usual, first):
    swarm = WatchedSwarm(1, gradient=usual, invited=4, rules={"min_peers": 5})
    *_, noisy = (swarm.join(Profile(seconds, delay_seconds=0.005)) for seconds in (usual, usual, first))
    swarm.expect(lambda: any(isinstance(each.job, TimeBatch) for each in noisy.working.values()))
    noisy.profile.gradient_seconds = usual
    swarm.wait(10)
    swarm.join(Profile(usual, delay_seconds=0.005))
    swarm.expect(lambda: swarm.noted("computed", noisy))
    assert swarm.noted("computed", noisy)[0]["step"] <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only certificates or a deadline end the jobs")
def test_a_step_does_not_wait_for_a_crew_that_has_left():
    swarm = WatchedSwarm(6, gradient=30)
    swarm.advance(2, seconds=200)
    began = swarm.now
    swarm.leave([swarm.hosts[member] for member in swarm.view.crews[-1]], 20)
    swarm.advance(1)
    assert swarm.now - began < 1.15 * 30
