"""Faults that cost more time, votes or tiles than they need to, and a pause that is needed."""

from functools import partial

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.step.intake import Intake


def known(reason):
    """A set-up that goes wrong raises another error, and so fails the test."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("archive", [True, False])
def test_a_distant_newcomer_gets_the_model_of_a_quick_swarm(archive):
    """A round trip lasts about 27 steps. Without an archive, the founder keeps only the least history."""
    swarm = WatchedSwarm(1, delay=0.001, archive=archive, rules={"checkpoint_steps": 2})
    swarm.hosts[0].profile.gradient_seconds = 0.02
    swarm.advance(30)
    newcomer = swarm.join(Profile(delay_seconds=1.5))
    loaded = swarm.run_until(lambda: swarm.step_of(newcomer) >= 30, 25)
    if newcomer.peer.ctx.view.height <= 30:
        pytest.fail("the newcomer has not read the ledger")
    assert loaded


@known("a restarted peer has forgotten its pace, and waits for a leader as if steps took seconds")
def test_peers_that_have_just_restarted_soon_pass_over_two_leaders_without_power():
    """Steps take 0.15 s. The dead leaders' links stay open for 10 s."""
    swarm = WatchedSwarm(7)
    swarm.advance(8, swarm.hosts)
    swarm.restart(swarm.hosts)
    if not swarm.run_until(lambda: len(swarm.noted("resumed")) == 14, 5):
        pytest.fail("not all have resumed")
    leaders = list(dict.fromkeys(map(swarm.checker.view.leader, range(14))))
    for number in leaders[:2]:
        swarm.crash(swarm.hosts[number], power=True)
    assert swarm.advance(2) < 6


def test_two_draws_of_silent_trainers_in_a_row_do_not_stall_a_quick_swarm(monkeypatch):
    """Steps take 0.3 s. Each draw takes three redraws, and only one of its four trainers speaks."""
    swarm, draws, contributed = WatchedSwarm(14, rules={"few_train": True}), [], Intake.contributed

    def withheld(intake, own):
        view, me = intake._stage.view, intake._stage.ctx.me
        if view.state.training.step == 13 and view.state.training.draw not in draws:
            draws.append(view.state.training.draw)
        if view.state.training.draw not in draws[:2] or me == min(view.authors):
            contributed(intake, own)

    monkeypatch.setattr(Intake, "contributed", withheld)
    swarm.advance(13)
    assert swarm.advance(1) < 30 and len(draws) == 3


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


def test_a_few_quick_peers_do_not_delay_the_first_step(monkeypatch):
    """Two owners in one column are quick, and give up on their rows. The redraw must cost no gradient."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)

    def first_step(seed, quick):
        swarm = WatchedSwarm(14, seed=seed, gradient=60, options={"floats": 64})
        for owner in list(dict.fromkeys(swarm.checker.view.grid.owners(0)))[:quick]:
            swarm.hosts[owner].profile.gradient_seconds = 0.05
        return swarm.advance(1, seconds=1200)

    assert sum(first_step(seed, 2) - first_step(seed, 0) for seed in range(4)) < 4 * 30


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


@known("each step waits for their checks, and then for their stand-ins'")
def test_attackers_that_never_check_lengthen_steps_by_little_more_than_their_share():
    def seconds(**attack):
        swarm = WatchedSwarm(14, gradient=1, delay=0.02, **attack)
        swarm.advance(4)
        return swarm.advance(6)

    assert seconds(hostile=[12, 13], attack="shirk") < 1.25 * seconds()
