"""An owner who says `--moved` after the check that a lost disk asks for begins no second ledger."""

import re

import pytest

from swarmgrad.lab.watched import WatchedSwarm


def passes_the_check(swarm, host):
    """As the peer words it, by the step and the block that `status` shows for each member."""
    unit, limit = re.search(
        r"is past (\w+) (\d+).*--moved", swarm.noted("paused", host)[-1]["reason"]
    ).groups()
    last = swarm.checker.blocks[max(member.store.height() for member in swarm.hosts) - 1]
    return {"step": last.step, "block": last.height}[unit] <= int(limit)


@pytest.mark.parametrize(("peers", "lost", "asleep"), [(4, 2, 1), (7, 3, 2), (7, 2, 2)])
def test_the_word_does_not_stand_in_for_the_locks_of_sleeping_voters(peers, lost, asleep):
    """Only a lost disk saw the commit. The rest of its quorum are lost or asleep, or hide their locks."""
    swarm = WatchedSwarm(peers)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 1
    swarm.advance(6, swarm.hosts)
    swarm.wait(0.2)
    view = swarm.view
    hosts = sorted(swarm.hosts, key=lambda host: host.number != view.leader(0))
    wiped, sleepers, unlocked = hosts[:lost], hosts[lost : lost + asleep], hosts[lost + asleep :]
    # So many may have missed the round, or may lie about it.
    assert len(unlocked) <= peers - view.quorum + view.hostile
    disks = [host.store.copy() for host in unlocked]
    assert swarm.run_until(lambda: swarm.view.height > view.height, 10)
    for host in hosts:
        swarm.crash(host)
    for host, disk in zip(unlocked, disks, strict=True):
        host.store = disk
        swarm.checker.rolled_back.add(host.number)
    swarm.restart(unlocked)
    swarm.restart(wiped, wipe=True)
    swarm.wait(30)
    assert all(passes_the_check(swarm, host) for host in wiped)
    swarm.restart(wiped, moved=True)
    swarm.wait(120)
    assert {host.store.height() for host in hosts} == {view.state.height}
    for host in *wiped, *unlocked:
        *_, last = (note for _, who, note in swarm.notes if who == host.number and "paused" in note.event)
        assert "to come back" in last.fields.get("reason", "")
    swarm.restart(sleepers)
    swarm.advance(3, hosts)
