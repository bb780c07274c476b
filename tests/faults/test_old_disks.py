"""A disk that may be old is never its own witness."""

from dataclasses import replace

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import remember
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.jobs import SaveCommits
from swarmgrad.protocol.rules.membership import coming_voters
from swarmgrad.protocol.types.blocks import Phase
from swarmgrad.protocol.types.statements import Vote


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
        swarm.feed(sleeper, fx.Leave())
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
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: swarm.checker.view.grid.voters == {0}, 30)
    swarm.advance(1, swarm.hosts)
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
