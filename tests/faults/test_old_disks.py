"""A disk that may be old is never its own witness."""

from contextlib import contextmanager

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue
from swarmgrad.protocol.types.commits import Phase, Vote


def reboot(swarm, hosts, **knowledge):
    for host in hosts:
        swarm.crash(host, power=True)
    for host in hosts:
        swarm.start(host, swarm.recall(host, **{"unproven": True} | knowledge))


def waits_for_its_owner(swarm, host):
    step = swarm.step
    swarm.wait(30)
    return swarm.step == step and "--moved" in swarm.noted("paused", host)[-1]["reason"]


@pytest.mark.parametrize(("peers", "down"), [(2, 0), (3, 0), (4, 1), (7, 2), (20, 6)])
def test_a_swarm_resumes_unaided_after_all_its_machines_reboot_twice(peers, down):
    swarm = WatchedSwarm(peers)
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts[:down]:
        swarm.crash(host)
    live, height = swarm.hosts[down:], swarm.view.height
    reboot(swarm, live)
    assert swarm.run_until(lambda: swarm.view.height > height, 60)
    reboot(swarm, live)
    swarm.advance(4, live)


def test_an_unproven_disk_sits_out_the_height_at_which_it_may_have_voted():
    swarm = WatchedSwarm(7)
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host)
    victim, *others = swarm.hosts
    height, votes = victim.store.height() + 1, swarm.sent(Vote)
    reboot(swarm, others, unproven=False)
    reboot(swarm, [victim])
    swarm.advance(8)
    voted = [vote.height for host, _, vote in votes if host is victim and vote.phase is not Phase.TIMEOUT]
    assert min(voted) >= height + 2


def test_a_peer_that_has_caught_up_does_not_vouch_for_the_disk_that_it_started_from():
    swarm = WatchedSwarm(1)
    (owner,) = swarm.hosts
    backup = owner.store.copy()
    swarm.advance(3, swarm.hosts)
    friends = [swarm.join(Profile()) for _ in range(3)]
    swarm.advance(20, swarm.hosts)
    swarm.feed(owner, fx.Leave())
    assert swarm.run_until(lambda: 0 not in swarm.view.voters, 30)
    swarm.crash(owner)
    swarm.advance(5, friends)
    owner.store, alone_at = backup, backup.height() + 1
    reboot(swarm, [owner])
    recovery = owner.peer.follower.recovery
    assert swarm.run_until(lambda: recovery.done, 60)
    assert recovery.unproven_through >= max(alone_at, owner.store.height())


def test_the_only_voter_waits_for_its_owners_word_after_a_reboot():
    swarm = WatchedSwarm(1)
    swarm.advance(3, swarm.hosts)
    reboot(swarm, swarm.hosts)
    assert waits_for_its_owner(swarm, swarm.hosts[0])
    reboot(swarm, swarm.hosts, owners_word=True)
    swarm.advance(3)


def test_the_owners_word_yields_to_a_member_that_shows_later_blocks():
    swarm = WatchedSwarm(1)
    (owner,), backup = swarm.hosts, swarm.hosts[0].store.copy()
    swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.crash(owner)
    owner.store = backup
    reboot(swarm, [owner], owners_word=True)
    assert waits_for_its_owner(swarm, owner) and owner.store.height() == swarm.hosts[1].store.height()
    reboot(swarm, [owner], owners_word=True)
    swarm.advance(5, swarm.hosts)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="it looks just like a reboot of every machine")
def test_a_swarm_whose_disks_all_go_back_at_a_reboot_does_not_resume_from_there():
    swarm = WatchedSwarm(2)
    swarm.advance(3, swarm.hosts)
    backups = [host.store.copy() for host in swarm.hosts]
    swarm.advance(5, swarm.hosts)
    swarm.checker.count_saved()
    for host, backup in zip(swarm.hosts, backups, strict=True):
        swarm.crash(host, power=True)
        host.store = backup
    reboot(swarm, swarm.hosts)
    swarm.wait(30)


def test_an_early_copy_of_the_founder_does_not_make_a_lost_disk_its_own_witness():
    swarm = WatchedSwarm(1)
    (founder,), backup = swarm.hosts, swarm.hosts[0].store.copy()
    leaver, heir = swarm.join(Profile()), swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.leave([founder, leaver], 30, for_good=True)
    swarm.advance(5, [heir])
    founder.store = backup
    swarm.restart([heir], wipe=True)
    reboot(swarm, [founder])
    swarm.wait(5)
    swarm.start(leaver)
    assert waits_for_its_owner(swarm, heir)


def test_an_early_copy_of_the_founder_makes_no_witnesses_of_lost_disks():
    swarm = WatchedSwarm(1, invited=6)
    (founder,), backup = swarm.hosts, swarm.hosts[0].store.copy()
    *lost, _, _, early, late = [swarm.join(Profile()) for _ in range(6)]
    assert swarm.run_until(lambda: early.store.height() >= 2, 30)
    swarm.crash(early)
    assert swarm.run_until(lambda: len(late.peer.ctx.view.voters) == 7, 60)
    swarm.advance(1, [late])
    swarm.crash(late)
    swarm.advance(5, lost)
    swarm.checker.count_saved()
    for host in swarm.hosts:
        swarm.crash(host)
    founder.store, resumed = backup, len(swarm.noted("resumed"))
    reboot(swarm, [founder])
    swarm.restart(lost, wipe=True)
    for host in early, late:
        swarm.wait(5)
        swarm.start(host)
    swarm.wait(30)
    assert len(swarm.noted("resumed")) == resumed


@contextmanager
def slow_to_load(swarm, *hosts):
    work = swarm._work
    swarm._work = lambda host, queue: None if queue is Queue.MODEL and host in hosts else work(host, queue)
    yield
    swarm._work = work
    for host in hosts:
        work(host, Queue.MODEL)


def left_while_a_lost_disk_loads(leaving, slow_steps):
    swarm = WatchedSwarm(8)
    awake, leavers = swarm.hosts[:-leaving], swarm.hosts[-leaving:]
    lost = awake[-1]
    swarm.advance(3, swarm.hosts)
    swarm.restart([lost], wipe=True)
    with slow_to_load(swarm, lost):
        swarm.advance(2)
        for host in swarm.hosts:
            host.profile.gradient_seconds = 8
        swarm.advance(slow_steps)
        swarm.leave(leavers, 30)
    return swarm, awake, lost


@pytest.mark.parametrize("seed", range(3))
def test_a_lost_disk_that_still_loads_keeps_no_seat_that_the_others_can_do_without(seed):
    swarm = WatchedSwarm(4, seed=seed)
    *staying, lost, leaver = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.restart([lost], wipe=True)
    with slow_to_load(swarm, lost):
        swarm.advance(2)
        for host in swarm.hosts:
            host.profile.gradient_seconds = 3
        swarm.advance(1)
        swarm.leave([leaver], 30)
        swarm.advance(2, staying, 70)


@pytest.mark.parametrize("seed", range(3))
def test_a_leaver_strands_no_swarm_in_which_lost_disks_hold_seats_and_still_load(seed):
    swarm = WatchedSwarm(10, seed=seed)
    staying, leaver, lost = swarm.hosts[:6], swarm.hosts[6], swarm.hosts[7:]
    swarm.advance(3, swarm.hosts)
    swarm.restart(lost, wipe=True)
    with slow_to_load(swarm, *lost):
        swarm.advance(2)
        for host in swarm.hosts:
            host.profile.gradient_seconds = 0.3
        swarm.advance(2)
        swarm.leave([leaver], 90)
        swarm.advance(2, staying, 70)


@pytest.mark.parametrize("slow_steps", [1, 2])
@pytest.mark.parametrize("leaving", [2, 3])
def test_a_swarm_goes_on_although_a_lost_disk_has_lost_its_seat_before_others_leave(leaving, slow_steps):
    swarm, awake, _ = left_while_a_lost_disk_loads(leaving, slow_steps)
    goal = swarm.step + 2
    assert swarm.run_until(lambda: min(map(swarm.step_of, awake)) >= goal, 200)


def test_lost_disks_and_a_voter_that_missed_a_handover_do_not_resume_in_their_old_layout():
    swarm = WatchedSwarm(4)
    *lost, stale = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.crash(stale)
    heir = swarm.join(Profile())
    assert swarm.run_until(lambda: swarm.view.voters == {0, 1, 2, 4}, 120)
    second = swarm.join(Profile())
    swarm.advance(3, [second])
    swarm.leave(lost, 30)
    swarm.advance(5, [heir])
    resumed = len(swarm.noted("resumed"))
    swarm.restart(lost, wipe=True)
    swarm.crash(heir)
    swarm.crash(second)
    swarm.start(stale)
    assert all(waits_for_its_owner(swarm, host) for host in lost)
    assert len(swarm.noted("resumed")) == resumed
    swarm.restart([heir, second])
    swarm.advance(40, swarm.hosts)
    assert len(swarm.noted("resumed")) == resumed + 6


@pytest.mark.parametrize("peers", [2, 3])
def test_backups_of_different_ages_do_not_resume_together_after_a_reboot(peers):
    """The later ones hold votes that the first has forgotten."""
    swarm, backups = WatchedSwarm(peers), []
    for host in swarm.hosts:
        swarm.advance(3, swarm.hosts)
        backups.append(host.store.copy())
    swarm.advance(5, swarm.hosts)
    swarm.checker.count_saved()
    for host, backup in zip(swarm.hosts, backups, strict=True):
        swarm.crash(host, power=True)
        host.store = backup
    for _ in range(2):
        reboot(swarm, swarm.hosts)
        assert waits_for_its_owner(swarm, swarm.hosts[0])
    assert len(swarm.noted("resumed")) == peers


@pytest.mark.parametrize("voters", [1, 3])
def test_lost_disks_do_not_resume_on_the_word_of_an_old_copy(voters):
    swarm = WatchedSwarm(1)
    founder, lost = swarm.hosts[0], [swarm.join(Profile()) for _ in range(2)]

    def is_time():
        view = founder.peer.ctx.view
        saved = founder.store.height() == view.state.height
        return saved and len(view.membership.members) > 1 and len(view.voters) == voters

    assert swarm.run_until(is_time, 30)
    backup = founder.store.copy()
    swarm.advance(10, swarm.hosts)
    swarm.restart(lost, wipe=True)
    swarm.crash(founder)
    founder.store, resumed = backup, len(swarm.noted("resumed"))
    reboot(swarm, [founder])
    swarm.wait(30)
    assert len(swarm.noted("resumed")) == resumed


@pytest.mark.parametrize("hidden", [False, True])
def test_a_member_without_a_seat_is_told_of_a_pause(hidden):
    swarm = WatchedSwarm(3, hidden=[2] * hidden)
    _, sleeper, voter = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([sleeper], 30)
    swarm.advance(10)
    swarm.crash(voter)
    swarm.start(sleeper)
    swarm.wait(30)
    assert not sleeper.peer.ctx.seated
    (pause,) = swarm.noted("paused", sleeper)
    assert pause["reason"].endswith("missing: peer 2")
    reboot(swarm, [voter])
    swarm.advance(10, swarm.hosts)
    assert swarm.run_until(lambda: swarm.noted("unpaused", sleeper), 5)


def test_a_member_without_a_seat_takes_no_slow_step_for_a_pause():
    swarm = WatchedSwarm(3)
    *voters, sleeper = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([sleeper], 30)
    for voter in voters:
        voter.profile.gradient_seconds = 40
    swarm.wait(400)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: sleeper.peer.follower.recovery.done, 200)
    assert not swarm.noted("paused", sleeper)


def lose_a_disk_among_few(peers):
    """The last voter loses its disk while no vote is under way."""
    swarm = WatchedSwarm(peers)
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 5
    swarm.advance(2, swarm.hosts)
    swarm.wait(1)
    return swarm, swarm.hosts[0], swarm.hosts[-1]


def come_back_with_a_line(swarm, lost, friend):
    lost.anchor = friend.peer.ctx.view.last_height, friend.peer.ctx.view.tip
    swarm.restart([lost], wipe=True)


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize("peers", [2, 3])
def test_the_word_of_all_other_voters_restores_a_lost_disk(peers, restarted):
    swarm, other, lost = lose_a_disk_among_few(peers)
    if restarted:
        swarm.crash(lost)
        swarm.restart([other])
    come_back_with_a_line(swarm, lost, other)
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize("seed", range(12))
def test_a_pair_keeps_one_ledger_whenever_one_of_them_loses_its_disk(seed):
    swarm = WatchedSwarm(2, seed=seed)
    swarm.advance(3, swarm.hosts)
    swarm.wait(0.013 * seed)
    lost, other = swarm.hosts[seed % 2], swarm.hosts[1 - seed % 2]
    swarm.crash(lost)
    swarm.wait(1)
    come_back_with_a_line(swarm, lost, other)
    swarm.advance(3, swarm.hosts)


def test_the_word_of_a_voter_that_may_be_an_old_copy_restores_no_lost_disk():
    swarm, other, lost = lose_a_disk_among_few(2)
    backup = other.store.copy()
    swarm.advance(2, swarm.hosts)
    swarm.crash(lost)
    swarm.crash(other)
    other.store = backup
    swarm.checker.rolled_back.add(other.number)
    reboot(swarm, [other])
    come_back_with_a_line(swarm, lost, other)
    assert waits_for_its_owner(swarm, lost) and not lost.peer.follower.recovery.done


def test_a_line_that_names_an_earlier_block_restores_no_lost_disk():
    swarm, other, lost = lose_a_disk_among_few(2)
    lost.anchor = other.peer.ctx.view.last_height, other.peer.ctx.view.tip
    swarm.advance(1, swarm.hosts)
    swarm.wait(1)
    swarm.restart([lost], wipe=True)
    assert waits_for_its_owner(swarm, lost)


def restored(peers, count, **options):
    """All have trained on since the backups of the first `count`, whose machines are off."""
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(3, swarm.hosts)
    backups = [host.store.copy() for host in swarm.hosts[:count]]
    swarm.advance(5, swarm.hosts)
    swarm.checker.count_saved()
    for host, backup in zip(swarm.hosts, backups, strict=False):
        swarm.crash(host, power=True)
        host.store = backup
    return swarm, swarm.hosts[:count]


@pytest.mark.parametrize("outage", [15, 300, 1200])
@pytest.mark.parametrize("seed", range(3))
def test_a_restored_quorum_hears_a_voter_that_is_awake_and_cannot_be_dialled(seed, outage):
    swarm, old = restored(4, 3, hidden=[3], seed=seed)
    swarm.hosts[3].profile.backs_off = True
    swarm.wait(outage)
    reboot(swarm, old, age=outage)
    swarm.wait(40)
    assert {host.store.height() for host in old} == {swarm.hosts[3].store.height()}


@pytest.mark.parametrize(("peers", "count"), [(2, 2), (3, 3), (4, 3), (7, 5), (20, 14)])
def test_copies_do_not_resume_on_each_others_word(peers, count):
    swarm, old = restored(peers, count)
    for host in swarm.hosts[count:]:
        swarm.crash(host)
    reboot(swarm, old, copied=True)
    assert all(waits_for_its_owner(swarm, host) for host in (old[0], old[-1]))
    assert len(swarm.noted("resumed")) == peers


@pytest.mark.parametrize(("peers", "down", "copies"), [(2, 0, 1), (4, 1, 1), (7, 2, 1), (20, 6, 2)])
def test_a_few_copies_resume_unaided_after_a_general_reboot(peers, down, copies):
    swarm = WatchedSwarm(peers)
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host, power=True)
    live = swarm.hosts[down:]
    reboot(swarm, live[:copies], copied=True)
    reboot(swarm, live[copies:])
    swarm.advance(4, live)


def test_a_pair_of_copies_goes_on_by_the_word_of_one_owner():
    swarm = WatchedSwarm(2)
    swarm.advance(3, swarm.hosts)
    reboot(swarm, swarm.hosts, copied=True)
    reboot(swarm, swarm.hosts[:1], copied=True, owners_word=True)
    swarm.advance(4, swarm.hosts)


def test_a_rebooted_voter_waits_for_no_absent_one_while_the_others_run():
    swarm = WatchedSwarm(7)
    swarm.advance(3, swarm.hosts)
    swarm.crash(swarm.hosts[0])
    reboot(swarm, swarm.hosts[1:2], age=3600)
    assert swarm.run_until(lambda: swarm.hosts[1].peer.follower.recovery.done, 2)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="it looks just like a power cut")
def test_a_quorum_of_disk_images_does_not_resume_while_the_last_voter_sleeps():
    """With their latest disks the three must go on, and they get the same input."""
    swarm, old = restored(4, 3)
    swarm.crash(swarm.hosts[3])
    reboot(swarm, old)
    swarm.wait(60)
