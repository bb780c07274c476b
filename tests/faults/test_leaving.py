"""Leaving takes seconds, and stops no run that the others could carry. Where they cannot, they say why."""

from dataclasses import replace

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue

SLOW = 120
ROUNDS = {"floats": 64, "local_steps": 2}


def set_pace(swarm, seconds):
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds


def in_a_slow_step(swarm):
    set_pace(swarm, SLOW)
    swarm.wait(10)
    return swarm


def stall_models(swarm, hosts):
    """A step commits, and an endless computation keeps these from applying it. Returns what ends that."""
    held, work, step = set(), swarm._work, swarm.step

    def hold(host, effect):
        committed = isinstance(effect, fx.Note) and effect.event == "committed"
        if host in hosts and committed and effect.fields["step"] > step:
            held.add(host)

    def release():
        swarm._work = work
        for host in hosts:
            work(host, Queue.MODEL)

    swarm._work = lambda host, queue: None if queue is Queue.MODEL and host in held else work(host, queue)
    swarm.observers.append(hold)
    swarm.wait(5)
    assert all(swarm.step_of(host) < swarm.step for host in hosts)
    return release


def last_pause(swarm, host):
    return swarm.noted("paused", host)[-1]["reason"]


def assert_quiet(swarm):
    swarm.wait(20)
    height = swarm.view.height
    swarm.wait(60)
    assert swarm.view.height == height


@pytest.mark.parametrize("options", [{}, ROUNDS], ids=["gradients", "rounds"])
@pytest.mark.parametrize(("peers", "leavers", "mesh_peers"), [(6, 4, 100), (13, 6, 4)])
def test_a_handover_waits_for_nobodys_model(peers, leavers, mesh_peers, options):
    swarm = WatchedSwarm(peers, rules={"mesh_peers": mesh_peers, "checkpoint_steps": 1}, options=options)
    swarm.advance(2)
    release, step = stall_models(swarm, swarm.hosts), swarm.step
    for host in swarm.hosts[:leavers]:
        swarm.feed(host, fx.Leave())
    swarm.expect(lambda: len(swarm.noted("departed")) == leavers, 8)
    assert swarm.view.state.training.published[0] == step - 1
    release()
    swarm.advance(3, swarm.hosts[leavers:])
    assert not swarm.noted("rebuilding")
    assert swarm.hosts[-1].engine.history.published(step)


@pytest.mark.parametrize("peers", [3, 4])
def test_peers_behind_nat_go_on_without_the_only_dialable_one_and_take_it_back(peers):
    swarm = WatchedSwarm(peers, hidden=range(1, peers))
    for host in swarm.hosts:
        host.profile.punch_odds = 1
    swarm.advance(10)
    swarm.wait(2)
    swarm.leave(swarm.hosts[:1], 15)
    swarm.advance(5)
    swarm.start(swarm.hosts[0])
    assert swarm.run_until(lambda: swarm.contributed(swarm.hosts[0]), 60)


def test_peers_that_cannot_reach_each_other_name_the_relay_that_has_left():
    swarm = WatchedSwarm(3, hidden=[1, 2])
    swarm.advance(3)
    swarm.leave(swarm.hosts[:1], 15)
    assert_quiet(swarm)
    assert last_pause(swarm, swarm.hosts[1]).endswith("to relay, such as peer 0")
    swarm.start(swarm.hosts[0])
    swarm.advance(3, swarm.hosts)


def test_a_run_whose_founders_go_before_its_first_step_pauses_until_they_are_back():
    swarm = WatchedSwarm(6, invited=1, gradient=60)  # Or the block with their notices would hold that step.
    last, *founders = swarm.hosts
    for founder in founders:
        swarm.feed(founder, fx.Leave(False))
    assert swarm.run_until(lambda: not any(founder.peer for founder in founders), 300)
    swarm.join(Profile())
    swarm.wait(660)
    assert not swarm.step and "missing: peers 1, 2, 3, 4, 5" in last_pause(swarm, last)
    for host in swarm.hosts:
        host.profile.gradient_seconds = Profile.gradient_seconds
    for founder in founders:
        swarm.start(founder)
    swarm.advance(5, swarm.hosts, seconds=60)


@pytest.mark.parametrize("hung_leader", [False, True])
def test_voters_that_wait_for_more_take_no_step_and_still_admit_them(hung_leader):
    swarm = WatchedSwarm(4, rules={"min_peers": 5})
    swarm.wait(80)
    assert swarm.step == 0
    leader = swarm.hosts[swarm.view.leader(0)]
    if hung_leader:
        leader.peer._height._leading.review = lambda: None
    swarm.join(Profile())
    swarm.advance(3, swarm.hosts, seconds=60)


@pytest.mark.parametrize(
    ("peers", "dead", "leavers", "waited"), [(13, 3, 2, 0), (13, 3, 2, 20), (13, 4, 1, 40), (19, 4, 3, 10)]
)
def test_a_leaver_behind_nat_finds_out_that_others_have_crashed(peers, dead, leavers, waited):
    swarm = WatchedSwarm(peers, hidden=range(2, peers))
    swarm.advance(2)
    in_a_slow_step(swarm).wait(waited)
    for host in swarm.hosts[-dead:]:
        swarm.crash(host)
    swarm.wait(5)
    assert swarm.leave(swarm.hosts[2 : 2 + leavers], 60) < 40
    set_pace(swarm, 0.05)
    swarm.advance(3, seconds=10 * SLOW)


def with_a_dead_voter():
    swarm = WatchedSwarm(5)
    swarm.advance(2)
    swarm.crash(swarm.hosts[0])
    swarm.advance(2, swarm.hosts[1:])
    return swarm, swarm.hosts[1:]


def test_all_the_others_can_leave_beside_a_dead_voter():
    swarm, others = with_a_dead_voter()
    swarm.leave(others, 60)


@pytest.mark.parametrize("blocks", [1, 2, 3, 5])
def test_all_the_others_resume_wherever_their_handover_beside_a_dead_voter_is_cut_short(blocks):
    swarm, others = with_a_dead_voter()
    in_a_slow_step(swarm)
    height = swarm.view.height + blocks
    for host in others:
        swarm.feed(host, fx.Leave())
    swarm.run_until(lambda: swarm.view.height >= height, 30)
    swarm.restart(others)
    set_pace(swarm, 0.05)
    swarm.advance(3, others, seconds=3 * SLOW)


def test_a_pause_does_not_ask_back_a_member_that_has_left_for_good():
    swarm = WatchedSwarm(4)
    swarm.advance(3)
    witness, *lost, leaver = swarm.hosts
    swarm.feed(leaver, fx.Leave(for_good=True))
    if not swarm.run_until(lambda: swarm.noted("left", witness), 30):
        pytest.fail("the leave was not recorded")
    swarm.crash(leaver)
    swarm.restart(lost, wipe=True)
    swarm.wait(30)
    assert "peer 3 to come back" not in last_pause(swarm, witness)


@pytest.mark.parametrize(
    ("peers", "leavers", "deaths"), [(4, 2, 0), (6, 3, 0), (10, 4, 0), (10, 2, 1), (10, 2, 2)]
)
def test_leavers_whom_the_quorum_needs_hand_over_before_a_shutdown_kills_them(peers, leavers, deaths):
    """It begins early in an exchange of about 20 s, and kills the leavers 10 s later."""
    swarm = WatchedSwarm(peers, gradient=1, delay=0.04, options={"floats": 4096}, scale=500)
    for host in swarm.hosts:
        host.profile.upload_bytes_per_second = 2.5e6 / 8
    swarm.advance(3, seconds=900)
    swarm.wait(2)
    for host in swarm.hosts[-leavers:]:
        swarm.feed(host, fx.Leave())
    swarm.wait(4)
    for host in swarm.hosts[:deaths]:
        swarm.crash(host, power=True)
    swarm.wait(6)
    for host in swarm.hosts[-leavers:]:
        swarm.crash(host)
    swarm.advance(2, seconds=600)


def test_leavers_hand_over_although_each_message_takes_two_seconds():
    swarm = WatchedSwarm(14, gradient=3600, delay=2, options={"floats": 64})
    swarm.wait(150)
    swarm.leave(swarm.hosts[8:], 120)
    assert len(swarm.view.voters.intersection(range(8))) >= swarm.view.quorum


def test_a_peer_that_is_told_to_leave_at_a_step_goes_soon_after_it():
    swarm = WatchedSwarm(4)
    leaver = swarm.hosts[3]
    leaver.peer.ctx.options = replace(leaver.peer.ctx.options, leave_at=5)
    swarm.expect(lambda: leaver.stop)
    assert 5 <= swarm.noted("departed", leaver)[0]["step"] <= 10 and swarm.view.voters == {0, 1, 2}


def test_a_member_that_wakes_in_a_slow_step_takes_a_leavers_seat():
    swarm = WatchedSwarm(7, hidden=range(2, 7))
    swarm.advance(2)
    swarm.leave(swarm.hosts[2:4], 15)
    swarm.advance(2)
    extra = swarm.join(Profile(dialable=False))
    swarm.expect(lambda: extra.peer.ctx.me in swarm.view.voters, 30)
    swarm.leave([extra], 15)
    swarm.advance(5)
    sleeper = next(host for host in swarm.hosts if host.number not in swarm.view.voters)
    in_a_slow_step(swarm).start(sleeper)
    swarm.wait(5)
    assert swarm.leave(swarm.hosts[6:7], 60) < 8
    assert sleeper.number in swarm.view.voters


def test_voters_without_a_link_to_a_leader_that_has_left_do_not_wait_for_it():
    swarm = in_a_slow_step(WatchedSwarm(12, hidden=range(2, 12)))
    swarm.expect(lambda: swarm.view.leader(0) >= 2)
    swarm.leave([swarm.hosts[swarm.view.leader(0)]], 15)
    height = swarm.view.height
    swarm.expect(lambda: swarm.view.height > height, 15)
