"""Leaving takes seconds, and stops no run that the others could carry. Where they cannot, they say why."""

from math import inf

import pytest
from swarmgrad.protocol.consensus.beats import Beats
from swarmgrad.protocol.jobs import ClipSlice
from swarmgrad.protocol.step.slices import Slices

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue

SLOW = 1200
ROUNDS = {"floats": 64, "local_steps": 2}


def set_pace(swarm, seconds):
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds


def in_a_slow_step(swarm):
    set_pace(swarm, SLOW)
    swarm.wait(10)
    return swarm


def with_a_seat_requested(voters, by):
    """During a slow step, an applicant or a sleeper has just asked these voters for a seat."""
    swarm = WatchedSwarm(voters if by == "applicant" else voters + 1)
    swarm.advance(2)
    if by == "sleeper":
        swarm.leave(swarm.hosts[voters:], 15)
    in_a_slow_step(swarm)
    swarm.join(Profile()) if by == "applicant" else swarm.start(swarm.hosts[voters])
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
    height = swarm.checker.view.height
    swarm.wait(60)
    assert swarm.checker.view.height == height


@pytest.mark.parametrize("options", [{}, ROUNDS], ids=["gradients", "rounds"])
@pytest.mark.parametrize(("peers", "leavers", "mesh_peers"), [(2, 1, 100), (6, 4, 100), (13, 6, 4)])
def test_a_handover_waits_for_nobodys_model(peers, leavers, mesh_peers, options):
    swarm = WatchedSwarm(peers, rules={"mesh_peers": mesh_peers, "checkpoint_steps": 1}, options=options)
    swarm.advance(2)
    release, step = stall_models(swarm, swarm.hosts), swarm.step
    assert swarm.leave(swarm.hosts[:leavers], 60) < 8
    assert swarm.checker.view.state.training.hashed_step == step - 1
    release()
    swarm.advance(3, swarm.hosts[leavers:])
    assert not swarm.noted("rebuilding")
    assert swarm.hosts[-1].engine.history.published(step)


def test_voters_that_lack_the_last_slices_fetch_them_at_once_for_a_handover(monkeypatch):
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    late = swarm.hosts[0].peer
    monkeypatch.setattr(Slices, "hint", lambda *_: ([], SLOW))
    submit = late.ctx.submit
    late.ctx.submit = lambda request: isinstance(request.job, ClipSlice) or submit(request)
    with monkeypatch.context() as patient:
        patient.setattr(late.fetcher, "hurry", lambda _: None)
        swarm.advance(2)
        set_pace(swarm, SLOW)
        swarm.wait(2)
    assert not late.replica.stocked
    assert swarm.leave(swarm.hosts[1:], 60) < 8
    assert swarm.checker.view.grid.voters == {0} and late.replica.stocked


def test_a_voter_who_came_for_a_handover_that_never_begins_takes_part_in_the_step(monkeypatch):
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    release = stall_models(swarm, swarm.hosts[:2])
    monkeypatch.setattr(Beats, "due_at", lambda *_: inf)
    swarm.feed(swarm.hosts[3], fx.Leave())
    swarm.wait(3)
    assert all(host.peer._height.stage.behind for host in swarm.hosts[:2])
    height = swarm.checker.view.height
    release()
    swarm.advance(1, seconds=10)
    assert swarm.checker.blocks[height - 1].work


@pytest.mark.parametrize("successor", ["applicant", "sleeper"])
def test_the_last_voter_hands_over_to_a_peer_that_waits_for_the_next_block(successor):
    swarm = with_a_seat_requested(1, successor)
    swarm.wait(10)
    assert swarm.leave(swarm.hosts[:1], 60) < 8
    set_pace(swarm, 0.05)
    swarm.advance(3, seconds=3 * SLOW)
    assert swarm.checker.view.grid.voters == {1}


@pytest.mark.parametrize("waited", [3, 60])
@pytest.mark.parametrize("ghost", ["applicant", "sleeper"])
def test_no_handover_counts_on_a_peer_that_asked_for_a_seat_and_has_gone_again(ghost, waited):
    swarm = with_a_seat_requested(2, ghost)
    swarm.wait(waited)
    seated = 2 in swarm.checker.view.grid.voters
    assert swarm.leave(swarm.hosts[2:], 60) < (8 if seated else max(2, 32 - waited))
    assert swarm.leave(swarm.hosts[1:2], 60) < 8
    assert swarm.checker.view.grid.voters == {0}


def test_a_voter_that_has_not_heard_of_a_successor_learns_of_it_before_it_goes():
    swarm = WatchedSwarm(7, hidden=range(2, 7))
    swarm.advance(2)
    swarm.leave(swarm.hosts[2:4], 15)
    swarm.advance(2)
    extra = swarm.join(Profile(dialable=False))
    assert swarm.run_until(lambda: extra.peer.ctx.me in swarm.checker.view.grid.voters, 30)
    swarm.leave([extra], 15)
    swarm.advance(5)
    sleeper = next(host for host in swarm.hosts if host.number not in swarm.checker.view.grid.voters)
    in_a_slow_step(swarm).start(sleeper)
    swarm.wait(5)
    assert swarm.leave(swarm.hosts[6:7], 60) < 8
    assert sleeper.number in swarm.checker.view.grid.voters


def test_the_last_voter_hands_over_to_a_floor_of_seats_that_holds_more_absentees():
    swarm = WatchedSwarm(2)
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:], 15)
    in_a_slow_step(swarm)
    for _ in range(5):
        swarm.join(Profile())
    swarm.wait(10)
    assert swarm.leave(swarm.hosts[:1], 60) < 8
    swarm.advance(3)
    assert len(swarm.checker.view.grid.voters) == 7


@pytest.mark.parametrize("peers", [2, 3])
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


def test_voters_without_a_link_to_a_leader_that_has_left_do_not_wait_for_it():
    swarm = WatchedSwarm(12, hidden=range(2, 12))
    swarm.advance(2)
    while swarm.checker.view.leader(0) < 2:
        swarm.advance(1)
    height = swarm.checker.view.height
    in_a_slow_step(swarm)
    assert swarm.checker.view.height == height and {"height": height, "round": 1} not in swarm.noted("round")
    swarm.leave([swarm.hosts[swarm.checker.view.leader(0)]], 15)
    swarm.wait(15)
    assert {"height": height, "round": 1} in swarm.noted("round")


def test_a_halt_lets_no_leaver_go_before_the_handover():
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    for host in swarm.hosts[:2]:
        host.peer._court.health.on_unsteady("a test")
    assert swarm.run_until(
        lambda: len(swarm.checker.view.state.trials.unfit) == 2 and swarm.noted("paused"), 30
    )
    swarm.wait(1)
    assert swarm.leave(swarm.hosts[:2], 60) < 8
    assert swarm.checker.view.grid.voters == {2, 3}


def test_a_lone_voter_goes_on_when_a_crowd_of_contributors_has_gone():
    swarm = in_a_slow_step(WatchedSwarm(1))
    crowd = [swarm.join(Profile()) for _ in range(5)]
    swarm.wait(10)
    for host in crowd:
        swarm.crash(host)
    set_pace(swarm, 1)
    assert swarm.run_until(lambda: len(swarm.checker.view.state.membership.members) == 6, 2 * SLOW)
    tries = swarm.checker.view.state.tries
    swarm.advance(2, seconds=10 * SLOW)
    assert swarm.checker.view.state.tries <= tries + 3


def test_newcomers_train_beside_a_lone_voter_that_checks_their_rounds():
    swarm = WatchedSwarm(6, options=ROUNDS)
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:], 15)
    newcomers = [swarm.join(Profile()) for _ in range(3)]
    assert swarm.run_until(lambda: all(map(swarm.contributed, newcomers)), 60)
    assert swarm.checker.view.grid.voters == {0}
    checked = {(note["step"], note["peer"]) for note in swarm.noted("checked", swarm.hosts[0])}
    for block in (block for block in swarm.checker.blocks if block.work):
        used = [peer for peer in range(6, 9) if block.work.share_of(peer)]
        assert all(any(peer == trainer and step <= block.step for step, trainer in checked) for peer in used)


@pytest.mark.parametrize("waiter", ["probationer", "member"])
def test_those_who_may_not_take_over_say_whom_they_wait_for(waiter):
    swarm = WatchedSwarm(6, rules={"admission": "open"})
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:], 15)
    in_a_slow_step(swarm)
    newcomer = swarm.join(Profile(), invited=waiter == "member")
    swarm.wait(10)
    assert swarm.leave(swarm.hosts[:1], 60) < 8
    assert_quiet(swarm)
    assert last_pause(swarm, newcomer).endswith("missing: peer 0")
    set_pace(swarm, 0.05)
    swarm.start(swarm.hosts[0])
    assert swarm.run_until(lambda: swarm.contributed(newcomer), 60)


def test_a_run_whose_founders_go_before_its_first_step_pauses_until_they_are_back():
    swarm = WatchedSwarm(6, invited=1, gradient=60)  # Or the block with their notices would hold that step.
    last, *founders = swarm.hosts
    for founder in founders:
        swarm.feed(founder, fx.Leave(False))
    assert swarm.run_until(lambda: not any(founder.peer for founder in founders), 300)
    swarm.join(Profile())
    swarm.wait(660)
    assert not swarm.step and "missing: peers 1, 2, 3, 4, 5" in swarm.noted("paused", last)[-1]["reason"]
    for host in swarm.hosts:
        host.profile.gradient_seconds = Profile.gradient_seconds
    for founder in founders:
        swarm.start(founder)
    swarm.advance(5, swarm.hosts, seconds=60)


@pytest.mark.parametrize("hung_leader", [False, True])
def test_voters_that_wait_for_more_make_no_blocks_and_still_admit_them(hung_leader):
    swarm = WatchedSwarm(4, rules={"min_peers": 5})
    assert_quiet(swarm)
    leader = swarm.hosts[swarm.checker.view.leader(0)]
    if hung_leader:
        leader.peer._height._leader.review = lambda: None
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


def test_all_the_others_resume_although_their_seats_were_about_to_pass_to_a_dead_voter():
    def is_about_to_pass():
        view = swarm.checker.view
        coming = view.state.membership.next_layout
        stored = all(host.peer.ctx.view.height == view.height for host in others)
        return (
            stored and coming and coming.seats == (0,) and view.height >= view.state.membership.next_layout_at
        )

    swarm, others = with_a_dead_voter()
    for host in others:
        swarm.feed(host, fx.Leave())
    swarm.run_until(is_about_to_pass, 30)
    for act in swarm.crash, swarm.start:
        for host in others:
            act(host)
    swarm.advance(3, others)


@pytest.mark.parametrize("blocks", [1, 2, 3, 8, 13, 14, 15])
def test_all_the_others_resume_wherever_their_handover_beside_a_dead_voter_is_cut_short(blocks):
    swarm, others = with_a_dead_voter()
    in_a_slow_step(swarm)
    height = swarm.checker.view.height + blocks
    for host in others:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: swarm.checker.view.height >= height, 30)
    swarm.restart(others)
    set_pace(swarm, 0.05)
    swarm.advance(3, others, seconds=3 * SLOW)


@pytest.mark.parametrize(("peers", "dead"), [(4, 1), (5, 1), (10, 3), (20, 6)])
def test_seats_that_only_absentees_can_fill_go_to_leavers_rather_than_the_dead(peers, dead):
    swarm = WatchedSwarm(peers)
    swarm.advance(2)
    in_a_slow_step(swarm)
    for host in swarm.hosts[:dead]:
        swarm.crash(host)
    others = swarm.hosts[dead:]
    swarm.leave(others, 60)
    assert min(swarm.checker.view.grid.voters) >= dead
    set_pace(swarm, 0.05)
    for host in others:
        swarm.start(host)
    swarm.advance(3, others)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the heir may have gone on alone")
def test_all_the_others_resume_although_their_heir_died_after_its_roll_call():
    def has_answered():
        state = swarm.checker.view.state
        return (
            state.membership.next_layout
            and state.membership.next_layout.seats == (0,)
            and not state.membership.unanswered
        )

    swarm = WatchedSwarm(5)
    swarm.advance(2)
    heir, *others = swarm.hosts
    for host in others:
        swarm.feed(host, fx.Leave())
    if not swarm.run_until(has_answered, 30):
        pytest.fail("no handover")
    swarm.crash(heir)
    swarm.wait(30)
    swarm.restart(others)
    goal = swarm.step + 3
    assert swarm.run_until(lambda: swarm.step >= goal, 120)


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
