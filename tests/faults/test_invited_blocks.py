"""The block that an invitation names tells the true ledger from a second one."""

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.sync.chain import HELD_LEDGER


def restart_invited(swarm, host, anchor, **how):
    host.anchor = anchor
    swarm.restart([host], **how)


def test_a_peer_does_not_resume_on_a_ledger_that_contradicts_its_new_invitation():
    swarm = WatchedSwarm(1)
    swarm.advance(1, swarm.hosts)
    early = (liar := swarm.hosts[0]).store.copy()  # It is still the only voter.
    victim = swarm.join(Profile())
    assert swarm.run_until(lambda: victim.peer.follower.recovery.done, 30)
    others = [swarm.join(Profile()).number for _ in range(5)]
    assert swarm.run_until(lambda: len(swarm.view.voters) == 7, 60)
    true, swarm.checker.hostile = (swarm.view.last_height, swarm.view.tip), frozenset({0, 1})
    swarm.partition([0, 1], others)
    swarm.crash(liar)
    liar.store = early
    swarm.restart([victim], wipe=True)
    swarm.start(liar)
    assert swarm.run_until(lambda: victim.store.height() > true[0], 60)
    starts = len(swarm.noted("resumed", victim))
    restart_invited(swarm, victim, true)
    if swarm.run_until(lambda: len(swarm.noted("resumed", victim)) > starts, 10):
        raise BrokenPromise("it resumed on the second ledger")
    assert swarm.noted("refused", victim)[-1]["reason"] == HELD_LEDGER


def test_a_lost_disk_whose_invitation_names_a_block_that_nobody_has_goes_on_with_another():
    swarm = WatchedSwarm(2)
    swarm.advance(4, swarm.hosts)
    lost, true = swarm.hosts[1], (swarm.view.last_height, swarm.view.tip)
    false = 1000, true[1]
    restart_invited(swarm, lost, false, wipe=True)
    swarm.wait(30)
    restart_invited(swarm, lost, false, moved=True)
    swarm.wait(30)
    assert (
        not lost.peer.follower.recovery.done
        and "names block 1,000" in swarm.noted("paused", lost)[-1]["reason"]
    )
    restart_invited(swarm, lost, true, moved=True)
    swarm.advance(4, swarm.hosts)
