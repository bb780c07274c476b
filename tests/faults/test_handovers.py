"""Restarts and lost disks at the blocks that hand the swarm to other voters."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.attendance import Attendance
from swarmgrad.protocol.core_jobs import SaveCommits
from swarmgrad.protocol.rules import ledger


def admit(swarm, count, *, dialable=True):
    """Newcomers catch up, and one block admits them all. It is the last when this returns."""
    build = ledger.build
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Attendance, "knock", lambda _: None)
        hosts = [swarm.join(Profile(dialable=dialable)) for _ in range(count)]
        swarm.advance(2, hosts)
        applications = [
            h.peer.ctx.membership.application(h.address, h.peer.ctx.view.last_height) for h in hosts
        ]
        patch.setattr(ledger, "build", lambda *given: build(*given[:-1], [*given[-1], *applications]))
        swarm.expect(lambda: len(swarm.view.membership.members) == len(swarm.hosts), 10)


def lose_handover(swarm, losers):
    """Their disks fill up just as they would save the block after which the new voters go on."""
    voters = swarm.view.voters

    def fill_disk(host, effect):
        job = getattr(effect, "job", None)
        if host in losers and isinstance(job, SaveCommits) and job.view.voters != voters:
            host.store.full = host.life == 1

    swarm.observers.append(fill_disk)
    swarm.expect(lambda: any(host.store.full for host in losers), 60)
    swarm.wait(0.05)


def restart_with_room(swarm, hosts):
    swarm.restart(hosts)
    for host in hosts:
        host.store.full = False


def resumptions(swarm, hosts):
    return {len(swarm.noted("resumed", host)) for host in hosts}


@pytest.mark.parametrize(("founders", "newcomers"), [(4, 7), (7, 11)])
def test_old_voters_that_lost_the_handover_do_not_resume_behind_the_new(founders, newcomers):
    swarm = WatchedSwarm(founders)
    swarm.advance(2)
    losers = swarm.hosts[: swarm.view.quorum]
    admit(swarm, newcomers)
    lose_handover(swarm, losers)
    swarm.advance(3, swarm.hosts[len(losers) :])
    swarm.partition(range(len(losers)), range(len(losers), len(swarm.hosts)))
    restart_with_room(swarm, losers)
    swarm.wait(5)
    assert resumptions(swarm, losers) == {1}
    assert "have not yet told me" in swarm.noted("paused", losers[0])[-1]["reason"]
    swarm.heal()
    swarm.advance(5, swarm.hosts)
    assert resumptions(swarm, losers) == {2}


@pytest.mark.parametrize(("founders", "mesh_peers"), [(4, 100), (12, 4)])
def test_newcomers_behind_nat_are_heard_when_all_lose_the_handover_with_their_power(founders, mesh_peers):
    swarm = WatchedSwarm(founders, hidden=range(founders // 2, founders), rules={"mesh_peers": mesh_peers})
    swarm.advance(2)
    admit(swarm, founders + 3, dialable=False)
    lose_handover(swarm, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host, power=True)
    height = swarm.view.last_height - 1
    assert max(host.store.height() for host in swarm.hosts) == height
    restart_with_room(swarm, swarm.hosts)
    swarm.expect(lambda: resumptions(swarm, swarm.hosts[:founders]) == {2}, 10)
    assert all(swarm.noted("resumed", host)[-1]["height"] >= height for host in swarm.hosts[:founders])
    swarm.advance(3, swarm.hosts)


def test_newcomers_that_vanish_stop_no_restart_while_the_new_voters_have_a_quorum():
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    admit(swarm, 6)
    lose_handover(swarm, swarm.hosts)
    for host in swarm.hosts[7:]:
        swarm.crash(host)
    restart_with_room(swarm, swarm.hosts[:7])
    swarm.advance(3, swarm.hosts[:7])


@pytest.mark.parametrize("founders", [2, 3])
def test_a_newcomer_that_leaves_at_once_stays_for_the_seat_that_it_has_been_dealt(founders):
    swarm = WatchedSwarm(founders, gradient=1)
    swarm.advance(2)
    admit(swarm, founders - 1)
    leavers = swarm.hosts[founders:]
    swarm.expect(lambda: all(host.peer.ctx.me >= 0 for host in leavers), 1)
    for host in leavers:
        swarm.feed(host, fx.Leave())
    for host in leavers:
        swarm.expect(lambda host=host: swarm.noted("departed", host), 60)
        swarm.crash(host)
    swarm.advance(4)


def test_leavers_stay_until_their_heirs_have_saved_the_block_that_seats_them():
    swarm = WatchedSwarm(5)
    swarm.advance(2, swarm.hosts)
    leavers, heirs = swarm.hosts[:3], swarm.hosts[3:]
    for host in leavers:
        swarm.feed(host, fx.Leave())
    lose_handover(swarm, heirs)
    swarm.wait(1)
    for host in heirs:
        swarm.crash(host)
    swarm.wait(10)
    assert not swarm.noted("departed")
    restart_with_room(swarm, heirs)
    swarm.expect(lambda: len(swarm.noted("departed")) == len(leavers), 10)
    for host in leavers:
        swarm.crash(host)
    swarm.restart(heirs)
    swarm.advance(3, heirs, 30)


@pytest.mark.parametrize("fault", ["reboot", "lost disk", "old disk"])
@pytest.mark.parametrize("blocks", range(5))
def test_a_voter_may_lose_its_disk_or_all_may_reboot_at_any_block_of_a_handover(fault, blocks):
    """Three of seven leave, and the fault strikes one of the four who stay."""
    swarm = WatchedSwarm(7, gradient=2, seed=blocks, rules={"hostile_percent": 0})
    swarm.advance(1, swarm.hosts)
    (victim, *_), backup = swarm.hosts, swarm.hosts[0].store.copy()
    swarm.advance(1, swarm.hosts)
    height = swarm.view.height + blocks
    for host in swarm.hosts[4:]:
        swarm.feed(host, fx.Leave())
    swarm.expect(lambda: swarm.view.height > height)
    if fault == "old disk":
        swarm.checker.count_saved()
        swarm.crash(victim)
        victim.store = backup
    swarm.restart(swarm.hosts if fault == "reboot" else [victim], wipe=fault == "lost disk", unproven=True)
    swarm.advance(3, swarm.hosts[:4])
    assert victim.peer.ctx.life.resumed
