"""Simulated peers keep the bound on the hostile, and their sleepers, as the roll grows and shrinks."""

from functools import partial

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Wait


@pytest.fixture(params=[1, 2])
def profile(request):
    """That of a peer whose run stays at this revision."""
    return partial(Profile, revision=request.param)


@pytest.fixture
def short_memories(monkeypatch):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)


def members(swarm):
    return swarm.checker.view.state.membership


def prune_past(swarm, sleeper):
    running = [host for host in swarm.hosts if host.peer]
    assert swarm.run_until(lambda: all(h.store.first() > sleeper.store.height() + 8 for h in running), 300)


def test_a_liar_that_leaves_and_returns_gets_no_seat_among_too_few(profile):
    swarm = WatchedSwarm(6, gradient=0.5, revision=profile().revision)
    swarm.advance(2)
    swarm.leave(swarm.hosts[1:], 30)
    swarm.checker.hostile = frozenset({6})
    attack = "swarmgrad.lab.attacks.entries:Turnstile"
    swarm.join(profile(parts=parts_for(attack, first_step=1, settings={}, allies=[6])))
    assert swarm.run_until(lambda: 6 in members(swarm).returned_at, 60)
    swarm.advance(6)
    swarm.advance(20, [swarm.join(profile())])
    assert swarm.checker.view.grid.voters == {0}


def test_invitations_that_are_issued_late_keep_the_seats_of_a_leaver(profile):
    swarm = WatchedSwarm(7, revision=profile().revision)
    swarm.advance(2)
    swarm.feed(swarm.hosts[0], fx.Issued(3))
    swarm.advance(3)
    swarm.feed(leaver := swarm.hosts[1], fx.Leave(for_good=True))
    assert swarm.run_until(lambda: leaver.stop, 60)
    assert (leaver.stop.wait is Wait.INVITATIONS) == (swarm.run.revision == 1)
    for host in swarm.hosts[0], *swarm.hosts[2:6]:
        swarm.feed(host, fx.Leave())
    swarm.wait(120)
    assert len(swarm.checker.view.grid.voters) == 7 and swarm.checker.view.hostile == 1


def five_of_six_invited():
    swarm = WatchedSwarm(1, rules={"checkpoint_steps": 4})
    swarm.advance(2)
    swarm.feed(swarm.hosts[0], fx.Issued(6))
    swarm.advance(2)
    swarm.advance(6, [swarm.join(Profile()) for _ in range(5)])
    assert swarm.run_until(lambda: len(members(swarm).waiting) == 5, 30)
    return swarm


def test_the_last_arrival_seats_nobody_who_has_crashed():
    swarm = five_of_six_invited()
    for host in swarm.hosts[1:4]:
        swarm.crash(host)
    swarm.advance(40, [swarm.join(Profile())])
    assert len(members(swarm).members) == 7 and not members(swarm).waiting


def test_a_member_that_was_enrolled_in_its_sleep_has_lost_no_disk(short_memories):
    swarm = five_of_six_invited()
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    swarm.advance(5)
    swarm.join(Profile())
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 7, 60)
    prune_past(swarm, sleeper)
    for host in swarm.hosts[2:4]:
        swarm.crash(host)
    swarm.start(sleeper)
    swarm.advance(5, [sleeper])


def test_a_sleeper_returns_by_a_snapshot_while_the_roll_is_too_large_for_the_layout(short_memories):
    swarm = WatchedSwarm(6, rules={"checkpoint_steps": 4})
    swarm.advance(2)
    swarm.leave(swarm.hosts[2:], 30)
    swarm.advance(20, [swarm.join(Profile())])
    assert members(swarm).uncounted == {6}
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    prune_past(swarm, sleeper)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: 1 in swarm.checker.view.grid.voters, 30)


def upgraded(*, leavers, sleepers=0):
    """So many of seven members have left for good at revision 1, and then as many others were invited."""
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 4}, revision=1)
    for host in swarm.hosts[7 - leavers :]:
        swarm.advance(2)
        swarm.leave([host], 30, for_good=True)
    swarm.advance(5)
    swarm.feed(swarm.hosts[0], fx.Issued(leavers))
    swarm.leave(swarm.hosts[7 - leavers - sleepers : 7 - leavers], 30)
    for host in swarm.hosts:
        host.profile.revision = 2
    swarm.advance(5)
    swarm.restart([host for host in swarm.hosts if host.peer])
    assert swarm.run_until(lambda: swarm.checker.view.state.follows(2), 120)
    swarm.advance(10)
    return swarm


def test_a_sleeper_returns_by_a_snapshot_while_too_few_are_awake_for_an_upgrades_floor(short_memories):
    swarm = upgraded(leavers=1, sleepers=4)
    swarm.start(sleeper := swarm.hosts[2])
    swarm.advance(10, [sleeper])
    swarm.leave([sleeper], 30)
    prune_past(swarm, sleeper)
    swarm.start(sleeper)
    swarm.advance(5, [sleeper], 30)


def test_the_seats_pass_on_until_enough_are_awake_for_an_upgrades_floor():
    swarm = upgraded(leavers=1, sleepers=4)
    swarm.start(heir := swarm.hosts[2])
    assert swarm.run_until(lambda: 2 in swarm.checker.view.grid.voters, 30)
    swarm.leave([swarm.hosts[1]], 30)
    swarm.advance(5, [heir])
    for host in swarm.hosts[3:6]:
        swarm.start(host)
    assert swarm.run_until(lambda: swarm.checker.view.hostile == 1, 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/upgrade-seats-the-departed.md")
def test_five_members_outlast_a_crash_after_an_upgrade_as_they_did_before():
    swarm = upgraded(leavers=2)
    swarm.crash(swarm.hosts[4])
    goal = swarm.step + 5
    assert swarm.run_until(lambda: swarm.step >= goal, 300)
