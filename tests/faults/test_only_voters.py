"""Once all the others have left for good, one disk holds the run, and no copy may begin a second ledger."""

import pytest

from swarmgrad.cli.endings import explain
from swarmgrad.lab.promises import stored_record
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import SaveCommits, SaveRecord

from .test_old_disks import reboot, waits_for_its_owner
from .test_owners_word import passes_the_check
from .test_snapshots import RULES, outrun, takes_part

FOR_GOOD = fx.Leave(for_good=True)


@pytest.mark.parametrize("knowledge", [{}, {"unproven": False}, {"owners_word": True}], ids=str)
def test_an_old_copy_that_catches_up_to_a_night_alone_does_not_go_on_from_there(knowledge):
    """Its mark may even be sound, if the later copy ran on another machine."""
    swarm = WatchedSwarm(2)
    owner, sleeper = swarm.hosts
    swarm.advance(3, swarm.hosts)
    backup = owner.store.copy()
    swarm.advance(3, swarm.hosts)
    swarm.leave([sleeper], 30, for_good=True)
    heir = swarm.join(Profile())
    swarm.advance(15, [heir])
    swarm.leave([owner], 30, for_good=True)
    swarm.advance(3, [heir])
    swarm.crash(heir)
    owner.store = backup
    reboot(swarm, [owner], **knowledge)
    swarm.start(sleeper)
    assert waits_for_its_owner(swarm, owner)
    assert owner.store.height() == sleeper.store.height()
    swarm.start(heir)
    swarm.advance(10, swarm.hosts)


def test_a_founder_that_learns_that_it_has_no_seat_stops_asking_for_its_owners_word():
    swarm = WatchedSwarm(1)
    founder, heir = swarm.hosts[0], swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.leave([founder], 30, for_good=True)
    reboot(swarm, [heir])
    swarm.restart([founder], wipe=True)
    assert waits_for_its_owner(swarm, heir)
    assert founder.store.height() == heir.store.height()
    assert "--moved" not in founder.peer.follower.recovery.complaint


@pytest.mark.parametrize("lost", [True, False], ids=["lost", "rebooted"])
def test_a_member_that_is_handed_the_only_seat_as_it_comes_back_goes_on(lost):
    swarm = WatchedSwarm(3)
    *leavers, heir = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([heir], 30)
    for host in leavers:
        host.profile.gradient_seconds = 5
    swarm.advance(3)
    swarm.restart([heir], wipe=True) if lost else reboot(swarm, [heir])
    swarm.expect(lambda: heir.number not in swarm.view.membership.away, 30)
    swarm.leave(leavers, 30, for_good=True)
    assert swarm.view.voters == {heir.number}
    swarm.advance(5, [heir])


def until_its_last_block_with_others(swarm, heir):
    """The others leave, and the heir has saved all but the block that makes it the only voter."""
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        if host is not heir:
            swarm.feed(host, FOR_GOOD)

    def is_last():
        view = heir.peer.ctx.view
        saved = all(host.store.height() == view.last_height for host in swarm.hosts)
        return saved and view.voters != view.next_voters == {heir.number}

    deadline = swarm.now + 30
    while not is_last():  # No note marks this moment.
        assert swarm.now < deadline
        swarm.wait(0.001)


@pytest.mark.parametrize("peers", [2, 3])
def test_an_heir_that_reboots_before_anybody_has_locked_its_seat_resumes_unaided(peers):
    swarm = WatchedSwarm(peers)
    *leavers, heir = swarm.hosts
    until_its_last_block_with_others(swarm, heir)
    swarm.restart(leavers)
    reboot(swarm, [heir])
    swarm.advance(10, swarm.hosts)


@pytest.mark.parametrize("peers", [2, 3])
def test_a_copy_of_an_heir_does_not_resume_where_the_others_only_locked_its_seat(peers):
    swarm = WatchedSwarm(peers)
    *leavers, heir = swarm.hosts
    until_its_last_block_with_others(swarm, heir)
    backup = heir.store.copy()

    def lose_the_block(host, effect):
        if host is not heir and isinstance(getattr(effect, "job", None), SaveCommits) and host.life == 1:
            host.store.full = True

    swarm.observers.append(lose_the_block)
    swarm.advance(5, [heir])
    swarm.crash(heir)
    heir.store = backup
    swarm.restart(leavers)
    for host in leavers:
        host.store.full = False
    resumed = len(swarm.noted("resumed", heir))
    reboot(swarm, [heir])
    swarm.wait(30)
    assert len(swarm.noted("resumed", heir)) == resumed


def crash_in_the_handover(swarm, *, locked):
    """The leavers crash before they have saved the block after which the heir goes on alone."""
    *leavers, heir = swarm.hosts
    until_its_last_block_with_others(swarm, heir)
    height, failing = swarm.view.last_height, SaveCommits if locked else SaveRecord

    def fill_disk(host, effect):
        if host in leavers and isinstance(getattr(effect, "job", None), failing):
            host.store.full = host.life == 1 and host.store.height() == height

    swarm.observers.append(fill_disk)
    swarm.wait(1)
    assert all(host.store.full and host.store.height() == height for host in leavers)
    assert (heir.store.height() > height) == locked
    for host in leavers:
        swarm.crash(host)
        host.store.full = False
    return leavers, heir


@pytest.mark.parametrize("peers", [2, 3])
@pytest.mark.parametrize("unproven", [False, True])
@pytest.mark.parametrize("locked", [False, True])
def test_voters_that_crash_as_they_hand_over_resume(peers, unproven, locked):
    swarm = WatchedSwarm(peers)
    leavers, _ = crash_in_the_handover(swarm, locked=locked)
    reboot(swarm, leavers, unproven=unproven)
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize("peers", [2, 3])
def test_its_owner_can_end_the_wait_if_the_heir_loses_its_disk_in_the_handover(peers):
    swarm = WatchedSwarm(peers)
    leavers, heir = crash_in_the_handover(swarm, locked=False)
    swarm.restart([heir], wipe=True)
    swarm.restart(leavers)
    assert waits_for_its_owner(swarm, heir)
    reboot(swarm, [heir], owners_word=True)
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize("peers", [2, 3])
@pytest.mark.parametrize("unproven", [False, True])
def test_old_voters_do_not_resume_behind_an_heir_that_went_on_and_then_lost_its_disk(peers, unproven):
    swarm = WatchedSwarm(peers)
    leavers, heir = crash_in_the_handover(swarm, locked=True)
    swarm.advance(5, [heir])
    resumed = len(swarm.noted("resumed"))
    swarm.restart([heir], wipe=True)
    reboot(swarm, leavers, unproven=unproven)
    assert all(waits_for_its_owner(swarm, host) for host in leavers)
    assert len(swarm.noted("resumed")) == resumed


def with_an_heir_that_lost_its_block(peers):
    """The gradient is long enough for all the notices to enter one block, so that there is one handover."""
    swarm = WatchedSwarm(peers, gradient=1)
    swarm.advance(2, swarm.hosts)
    *leavers, heir = swarm.hosts

    def lose_the_block(host, effect):
        job = getattr(effect, "job", None)
        if host is heir and isinstance(job, SaveCommits) and job.view.voters == {heir.number}:
            assert heir.store.full or heir.life > 1 or len(job.view.state.last_voters) == peers
            heir.store.full = heir.life == 1

    swarm.observers.append(lose_the_block)
    for host in leavers:
        swarm.feed(host, FOR_GOOD)
    swarm.expect(lambda: heir.store.full, 30)
    swarm.wait(1)
    swarm.crash(heir)
    swarm.wait(10)
    assert not swarm.noted("departed")
    return swarm, leavers, heir


@pytest.mark.parametrize("peers", [2, 4])
def test_a_leave_for_good_fails_if_the_heir_never_saves_the_block_that_seats_it(peers):
    swarm, (leaver, *_), _ = with_an_heir_that_lost_its_block(peers)
    assert swarm.run_until(lambda: leaver.stop, 100) and "has not finished leaving" in explain(leaver.stop)


@pytest.mark.parametrize("peers", [2, 4])
def test_leavers_stay_until_their_heir_has_saved_the_block_that_seats_it(peers):
    swarm, leavers, heir = with_an_heir_that_lost_its_block(peers)
    heir.store.full = False
    swarm.start(heir)
    swarm.expect(lambda: len(swarm.noted("departed")) == len(leavers), 10)
    for host in leavers:
        swarm.crash(host)
    swarm.restart([heir])
    swarm.advance(3, [heir], 30)


def test_the_check_fails_if_a_sleeping_member_has_taken_over_within_the_same_step():
    swarm = WatchedSwarm(3)
    owner, heir, stale = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([heir, stale], 30, for_good=True)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 40
    swarm.advance(3, seconds=1000)
    swarm.start(stale)
    step = swarm.step
    swarm.expect(lambda: swarm.step_of(stale) == step, 10)
    swarm.crash(stale)
    swarm.restart([owner, heir])
    swarm.expect(lambda: heir.number not in swarm.view.membership.away, 30)
    swarm.leave([owner], 30, for_good=True)
    swarm.crash(heir)
    assert (swarm.step, swarm.view.voters) == (step, {1})
    swarm.restart([owner], wipe=True)
    swarm.start(stale)
    swarm.wait(30)
    assert swarm.step_of(owner) == step and not passes_the_check(swarm, owner)
    swarm.start(heir)
    swarm.advance(3, swarm.hosts, 1000)


def test_the_only_voter_gets_over_a_lost_disk_by_its_owners_word_once_it_has_caught_up():
    swarm = WatchedSwarm(3)
    owner, *others = swarm.hosts
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 60  # The others get its last steps, which would go with its disk.
    swarm.wait(2)
    for host in others:
        host.peer.ctx.membership.for_good = True
        swarm.give_notice(host)
    swarm.expect(lambda: swarm.view.voters == {0}, 30)
    swarm.wait(2)
    assert {host.store.height() for host in swarm.hosts} == {swarm.view.last_height}
    for host in swarm.hosts:
        host.profile.gradient_seconds = Profile.gradient_seconds
    swarm.restart([owner], wipe=True)
    swarm.restart(others)
    swarm.wait(10)
    assert waits_for_its_owner(swarm, owner)
    reboot(swarm, [owner], owners_word=True)
    swarm.advance(10, swarm.hosts)


def test_an_only_voter_returns_although_it_crashed_before_saving_its_handover(monkeypatch):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    swarm = WatchedSwarm(1, rules=RULES)
    swarm.advance(12)  # So that the handover is no base, which its heir would keep.
    voter, heir, disks = swarm.hosts[0], swarm.join(Profile()), {}

    def copy_disk(*_):
        if stored_record(voter).height == voter.store.height() + 1:
            disks[voter.store.height()] = voter.store.copy()

    swarm.observers.append(copy_disk)
    swarm.expect(lambda: swarm.view.voters == {0, 1}, 60)
    handover = swarm.view.voters_since
    swarm.leave([voter], 60, for_good=True)
    outrun(swarm, swarm.view.height)
    voter.store = disks[handover - 1]
    swarm.start(voter)
    assert takes_part(swarm, voter) and swarm.contributed(heir)
