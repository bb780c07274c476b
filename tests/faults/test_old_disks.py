"""A disk that may be old is never its own witness."""

from contextlib import contextmanager
from dataclasses import replace
from unittest.mock import patch

import pytest
from swarmgrad.protocol.rules.membership.membership import coming_voters

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import remember
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Apply, Restore, SaveCommits, SaveRecord
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.net_messages import Want


def reboot(swarm, hosts, **knowledge):
    for host in hosts:
        swarm.crash(host, power=True)
    for host in hosts:
        memory = remember(host.store, swarm.run, swarm.run_id, FakeVerifier())
        swarm.start(host, replace(memory, **{"unproven": True} | knowledge))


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
    live, height = swarm.hosts[down:], swarm.checker.view.height
    reboot(swarm, live)
    assert swarm.run_until(lambda: swarm.checker.view.height > height, 60)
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
    assert swarm.run_until(lambda: 0 not in swarm.checker.view.grid.voters, 30)
    swarm.crash(owner)
    swarm.advance(5, friends)
    owner.store, alone_at = backup, backup.height() + 1
    memory = remember(backup, swarm.run, swarm.run_id, FakeVerifier())
    swarm.start(owner, replace(memory, unproven=True))
    recovery = owner.peer.recovery
    assert swarm.run_until(lambda: recovery.done, 60)
    assert recovery.unproven_through >= max(alone_at, owner.store.height())


def test_the_only_voter_waits_for_its_owners_word_after_a_reboot():
    swarm = WatchedSwarm(1)
    swarm.advance(3, swarm.hosts)
    reboot(swarm, swarm.hosts)
    assert waits_for_its_owner(swarm, swarm.hosts[0])
    reboot(swarm, swarm.hosts, owners_word=True)
    swarm.advance(3)


@pytest.mark.parametrize("knowledge", [{}, {"unproven": False}, {"owners_word": True}], ids=str)
@pytest.mark.parametrize("whole", [False, True], ids=["without the last aggregate", "with it"])
def test_an_old_copy_that_catches_up_to_a_night_alone_does_not_go_on_from_there(knowledge, whole):
    """Its mark may even be sound, if the later copy ran on another machine."""
    swarm = WatchedSwarm(2)
    owner, sleeper = swarm.hosts
    swarm.advance(3, swarm.hosts)
    backup = owner.store.copy()
    swarm.advance(3, swarm.hosts)
    if whole:
        swarm.give_notice(sleeper)
        assert swarm.run_until(lambda: swarm.checker.view.grid.voters == {0}, 30)
        swarm.advance(2, swarm.hosts)
        swarm.stop_running_peers_at(swarm.step + 2)
        swarm.wait(5)
        swarm.crash(sleeper)
        swarm.restart([owner])
    else:
        swarm.leave([sleeper], 30)
    heir = swarm.join(Profile())
    swarm.advance(15, [heir])
    swarm.leave([owner], 30)
    swarm.advance(3, [heir])
    swarm.crash(heir)
    owner.store = backup
    reboot(swarm, [owner], **knowledge)
    swarm.start(sleeper)
    assert waits_for_its_owner(swarm, owner)
    assert owner.store.height() == sleeper.store.height()
    assert owner.peer.replica.current or not whole
    swarm.start(heir)
    swarm.advance(10, swarm.hosts)


def test_the_only_voter_gets_over_a_lost_disk_by_its_owners_word_once_it_has_caught_up():
    swarm = WatchedSwarm(3)
    owner, *others = swarm.hosts
    swarm.advance(3, swarm.hosts)
    for host in others:
        swarm.give_notice(host)
    assert swarm.run_until(lambda: swarm.checker.view.grid.voters == {0}, 30)
    swarm.advance(1, swarm.hosts)
    owner.profile.gradient_seconds = 60  # The others get its last steps, which would go with its disk.
    swarm.wait(2)
    assert {swarm.step_of(host) for host in swarm.hosts} == {swarm.step}
    owner.profile.gradient_seconds = others[0].profile.gradient_seconds
    swarm.restart([owner], wipe=True)
    swarm.restart(others)
    swarm.wait(10)
    assert waits_for_its_owner(swarm, owner)
    reboot(swarm, [owner], owners_word=True)
    swarm.advance(10, swarm.hosts)


def test_a_founder_that_learns_that_it_has_no_seat_stops_asking_for_its_owners_word():
    swarm = WatchedSwarm(1)
    founder, heir = swarm.hosts[0], swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.leave([founder], 30)
    reboot(swarm, [heir])
    swarm.restart([founder], wipe=True)
    assert waits_for_its_owner(swarm, heir)
    assert founder.store.height() == heir.store.height()
    assert "--moved" not in founder.peer.recovery.complaint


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


@pytest.mark.parametrize("lost", [True, False], ids=["lost", "rebooted"])
def test_a_member_that_is_handed_the_only_seat_as_it_comes_back_goes_on(lost):
    swarm = WatchedSwarm(2)
    leaver, heir = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([heir], 30)
    leaver.profile.gradient_seconds = 5
    swarm.advance(3)
    swarm.restart([heir], wipe=True) if lost else reboot(swarm, [heir])
    assert swarm.run_until(lambda: heir.peer.ctx.membership.applied_at, 30)
    swarm.leave([leaver], 30)
    assert swarm.checker.view.grid.voters == {1}
    swarm.advance(5, [heir])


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


def until_its_last_block_with_others(swarm, heir):
    """The others leave, and the heir has saved all but the block that makes it the only voter."""
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        if host is not heir:
            swarm.feed(host, fx.Leave())

    def is_last():
        view = heir.peer.ctx.view
        saved = all(host.store.height() == view.state.height for host in swarm.hosts)
        return saved and coming_voters(view, redraw=False) == [{heir.number}]

    assert swarm.run_until(is_last, 30)


@pytest.mark.parametrize("peers", [2, 3])
def test_an_heir_that_reboots_before_anybody_has_locked_its_layout_resumes_unaided(peers):
    swarm = WatchedSwarm(peers)
    *leavers, heir = swarm.hosts
    until_its_last_block_with_others(swarm, heir)
    swarm.restart(leavers)
    reboot(swarm, [heir])
    swarm.advance(10, swarm.hosts)


@pytest.mark.parametrize("peers", [2, 3])
def test_a_copy_of_an_heir_does_not_resume_where_the_others_only_locked_its_layout(peers):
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
    """The heir comes back in a handover, whose blocks give it no place, so it cannot finish its recovery.

    It has lost its disk, and the leavers crash before they have saved the block that seats it.
    """
    *leavers, heir = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([heir], 30)
    for host in leavers:
        host.profile.gradient_seconds = 5
    swarm.advance(3)
    swarm.restart([heir], wipe=True)
    assert swarm.run_until(lambda: heir.peer.ctx.membership.applied_at, 30)
    for host in leavers:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: coming_voters(swarm.checker.view, redraw=False) == [{heir.number}], 30)
    assert heir.number not in swarm.checker.view.grid.place
    height, failing = swarm.checker.view.state.height, SaveCommits if locked else SaveRecord

    def fill_disk(host, effect):
        if host in leavers and isinstance(getattr(effect, "job", None), failing):
            host.store.full = host.life == 1 and host.store.height() == height

    swarm.observers.append(fill_disk)
    swarm.partition(range(len(leavers)), [heir.number])
    assert swarm.run_until(lambda: all(host.store.full for host in leavers), 30)
    for host in leavers:
        swarm.crash(host)
        host.store.full = False
    swarm.heal()
    swarm.wait(5)
    assert max(host.store.height() for host in swarm.hosts) == height
    return leavers, heir


@pytest.mark.parametrize(("peers", "unproven"), [(2, False), (3, False), (3, True)])
@pytest.mark.parametrize("locked", [False, True])
def test_voters_that_crash_as_they_hand_over_to_a_lost_disk_resume(peers, unproven, locked):
    swarm = WatchedSwarm(peers)
    leavers, _ = crash_in_the_handover(swarm, locked=locked)
    reboot(swarm, leavers, unproven=unproven)
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize("peers", [2, 3])
@pytest.mark.parametrize("locked", [False, True])
def test_owners_can_end_the_wait_if_the_heir_with_the_lost_disk_restarts_too(peers, locked):
    swarm = WatchedSwarm(peers)
    leavers, heir = crash_in_the_handover(swarm, locked=locked)
    swarm.restart([heir], wipe=True)
    swarm.restart(leavers)
    if locked:
        assert all(waits_for_its_owner(swarm, host) for host in leavers)
        reboot(swarm, leavers, unproven=False, owners_word=True)
    # The block that seats it may or may not hold an entry of this start.
    if not swarm.run_until(lambda: heir.peer.ctx.membership.in_ledger, 30):
        assert waits_for_its_owner(swarm, heir)
        reboot(swarm, [heir], owners_word=True)
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize("peers", [2, 3])
@pytest.mark.parametrize("locked", [False, True])
def test_an_heir_whose_entry_is_in_a_block_is_no_longer_lost_after_a_restart(peers, locked):
    swarm = WatchedSwarm(peers)
    crash_in_the_handover(swarm, locked=locked)
    swarm.restart(swarm.hosts)
    swarm.advance(3, swarm.hosts)


def test_old_copies_do_not_resume_behind_an_heir_that_went_on_and_then_lost_its_disk():
    swarm = WatchedSwarm(3)
    leavers, heir = crash_in_the_handover(swarm, locked=True)
    backups = [host.store.copy() for host in leavers]
    reboot(swarm, leavers, owners_word=True)
    swarm.advance(5, swarm.hosts)
    resumed = len(swarm.noted("resumed"))
    for host, backup in zip(leavers, backups, strict=True):
        swarm.crash(host)
        host.store = backup
    swarm.restart([heir], wipe=True)
    reboot(swarm, leavers)
    swarm.wait(30)
    assert len(swarm.noted("resumed")) == resumed


def test_an_early_copy_of_the_founder_does_not_make_a_lost_disk_its_own_witness():
    swarm = WatchedSwarm(1)
    (founder,), backup = swarm.hosts, swarm.hosts[0].store.copy()
    leaver, heir = swarm.join(Profile()), swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.leave([founder, leaver], 30)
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
    assert swarm.run_until(lambda: len(late.peer.ctx.view.grid.voters) == 7, 60)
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


def slow_to_load(host):
    perform = host.engine.perform

    def delay_the_model(job):
        if isinstance(job, Apply | Restore):
            raise OSError("the simulator will try this job again")
        return perform(job)

    return patch.object(host.engine, "perform", delay_the_model)


def left_while_a_lost_disk_loads(leaving, slow_steps):
    swarm = WatchedSwarm(8)
    awake, leavers = swarm.hosts[:-leaving], swarm.hosts[-leaving:]
    lost = awake[-1]
    swarm.advance(3, swarm.hosts)
    swarm.restart([lost], wipe=True)
    with slow_to_load(lost):
        swarm.advance(2)
        for host in swarm.hosts:
            host.profile.gradient_seconds = 8
        swarm.advance(slow_steps)
        swarm.leave(leavers, 30)
    return swarm, awake, lost


@contextmanager
def leaving_beside_two_lost_disks():
    """Those have lost their seats, and the three voters that stay may not hold every step."""
    swarm = WatchedSwarm(8)
    lost, leavers = swarm.hosts[3:5], swarm.hosts[5:]
    swarm.advance(3, swarm.hosts)
    swarm.restart(lost, wipe=True)
    with slow_to_load(lost[0]), slow_to_load(lost[1]):
        swarm.advance(2)
        for host in swarm.hosts:
            host.profile.gradient_seconds = 8
        assert swarm.run_until(lambda: swarm.checker.view.state.membership.away == {3, 4}, 200)
        swarm.advance(1)
        for host in leavers:
            swarm.feed(host, fx.Leave())
        yield swarm, leavers


def test_leavers_wait_for_lost_disks_that_may_need_their_copies():
    with leaving_beside_two_lost_disks() as (swarm, leavers):
        swarm.wait(20)
    swarm.advance(2, swarm.hosts[:5], 200)
    assert not any(host.peer for host in leavers)


def test_a_liar_that_never_stops_fetching_holds_no_leaver_for_ever(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.attendance.leaving.SERVING_SECONDS", 100)
    with leaving_beside_two_lost_disks() as (swarm, leavers):
        for turn in range(22):
            assert turn > 15 or all(host.peer for host in leavers)
            for host in filter(lambda host: host.peer, leavers):
                swarm.feed(host, fx.Received(3, Want(bytes(32))))
            swarm.wait(10)
        assert not any(host.peer for host in leavers)


@pytest.mark.parametrize("seed", range(3))
def test_a_lost_disk_that_still_loads_keeps_no_seat_that_the_others_can_do_without(seed):
    swarm = WatchedSwarm(4, seed=seed)
    *staying, lost, leaver = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.restart([lost], wipe=True)
    with slow_to_load(lost):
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
    with slow_to_load(lost[0]), slow_to_load(lost[1]), slow_to_load(lost[2]):
        swarm.advance(2)
        for host in swarm.hosts:
            host.profile.gradient_seconds = 0.3
        swarm.advance(2)
        swarm.leave([leaver], 90)
        swarm.advance(2, staying, 70)


@pytest.mark.parametrize("leaving", [2, 3])
def test_a_swarm_goes_on_although_a_lost_disk_has_lost_its_seat_before_others_leave(leaving):
    swarm, awake, _ = left_while_a_lost_disk_loads(leaving, slow_steps=2)
    goal = swarm.step + 2
    assert swarm.run_until(lambda: min(map(swarm.step_of, awake)) >= goal, 200)


@pytest.mark.parametrize("leaving", [2, 3])
def test_a_swarm_goes_on_after_a_handover_while_a_lost_disk_loads_its_model(leaving):
    swarm, awake, lost = left_while_a_lost_disk_loads(leaving, slow_steps=1)
    recovery, view = lost.peer.recovery, swarm.checker.view
    assert swarm.run_until(
        lambda: view.state.membership.layout_since + 1 == view.state.height and not recovery.done, 60
    )
    assert swarm.run_until(lambda: lost.number in view.grid.voters and recovery.done, 60)
    goal = swarm.step + 2
    assert swarm.run_until(lambda: min(map(swarm.step_of, awake)) >= goal, 200), recovery.complaint


def test_lost_disks_and_a_voter_that_missed_a_handover_do_not_resume_in_their_old_layout():
    swarm = WatchedSwarm(4)
    *lost, stale = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.crash(stale)
    heir = swarm.join(Profile())
    assert swarm.run_until(lambda: swarm.checker.view.grid.voters == {0, 1, 2, 4}, 120)
    swarm.leave(lost, 30)
    swarm.advance(5, [heir])
    resumed = len(swarm.noted("resumed"))
    swarm.restart(lost, wipe=True)
    swarm.crash(heir)
    swarm.start(stale)
    assert all(waits_for_its_owner(swarm, host) for host in lost)
    assert len(swarm.noted("resumed")) == resumed
    swarm.start(heir)
    swarm.advance(40, swarm.hosts)
    assert len(swarm.noted("resumed")) == resumed + 5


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
        return saved and (len(view.grid.place), len(view.grid.voters)) == (3, voters)

    assert swarm.run_until(is_time, 30)
    backup = founder.store.copy()
    swarm.advance(10, swarm.hosts)
    swarm.restart(lost, wipe=True)
    swarm.crash(founder)
    founder.store, resumed = backup, len(swarm.noted("resumed"))
    reboot(swarm, [founder])
    swarm.wait(30)
    assert len(swarm.noted("resumed")) == resumed


@pytest.mark.parametrize("hidden", [False, True], ids=["the only voter reboots", "a voter behind NAT dies"])
def test_a_member_without_a_seat_is_told_of_a_pause(hidden):
    swarm = WatchedSwarm(2 + hidden, hidden=[2] * hidden)
    sleeper, voter = swarm.hosts[1], swarm.hosts[2 * hidden]
    swarm.advance(3, swarm.hosts)
    swarm.leave([sleeper], 30)
    swarm.advance(10)
    swarm.crash(voter) if hidden else reboot(swarm, [voter])
    swarm.start(sleeper)
    swarm.wait(30)
    assert not sleeper.peer.ctx.seated
    (pause,) = swarm.noted("paused", sleeper)
    assert "no block" in pause["reason"] and ("peer 2" in pause["reason"]) == hidden
    reboot(swarm, [voter], owners_word=True)
    swarm.advance(10, swarm.hosts)
    assert swarm.run_until(lambda: swarm.noted("unpaused", sleeper), 5)


def test_a_member_without_a_seat_takes_no_slow_step_for_a_pause():
    swarm = WatchedSwarm(2)
    voter, sleeper = swarm.hosts
    swarm.advance(3, swarm.hosts)
    swarm.leave([sleeper], 30)
    voter.profile.gradient_seconds = 40
    swarm.wait(400)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: sleeper.peer.recovery.done, 200)
    assert not swarm.noted("paused", sleeper)


def test_one_of_two_voters_gets_over_a_lost_disk_with_a_line_that_names_the_last_block():
    swarm = WatchedSwarm(2)
    other, lost = swarm.hosts
    swarm.advance(3, swarm.hosts)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 5
    swarm.advance(2, swarm.hosts)
    swarm.wait(1)  # No vote for the next block is under way.
    swarm.restart([lost], wipe=True)
    state = other.peer.ctx.view.state
    lost.peer.ctx.options = replace(lost.peer.ctx.options, anchor=(state.height, state.tip))
    assert not waits_for_its_owner(swarm, lost)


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
    state = friend.peer.ctx.view.state
    lost.anchor = state.height, state.tip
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
    assert waits_for_its_owner(swarm, lost) and not lost.peer.recovery.done


def test_a_line_that_names_an_earlier_block_restores_no_lost_disk():
    swarm, other, lost = lose_a_disk_among_few(2)
    lost.anchor = other.peer.ctx.view.state.height, other.peer.ctx.view.state.tip
    swarm.advance(1, swarm.hosts)
    swarm.wait(1)
    swarm.restart([lost], wipe=True)
    assert waits_for_its_owner(swarm, lost)
