"""Attacks on the room for entries in a block."""

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.net.addresses import MOVES_PER_HEIGHT
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.net_messages import Whereabouts


def test_presences_do_not_keep_out_the_proof_against_their_author():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="swarmgrad.lab.attacks.entries:Doorstop")
    swarm.advance(20)
    assert swarm.checker.view.state.membership.banned == {12, 13}


def test_a_paused_swarm_gossips_only_a_few_moves_of_each_peer():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="swarmgrad.lab.attacks.entries:Wanderer")
    swarm.advance(60)
    for host in swarm.hosts[:5]:
        swarm.crash(host)
    notices = swarm.sent(Whereabouts)
    swarm.wait(12)
    for honest in swarm.hosts[5:12]:
        assert 0 < sum(host is honest for host, _, _ in notices) <= 2 * MOVES_PER_HEIGHT


def test_a_bulky_proof_does_not_silence_its_carriers():
    skirmish = Skirmish("swarmgrad.lab.attacks.entries:BulkyProof", 14, steps=100).run_until_caught()
    assert skirmish.banned.keys() == skirmish.attackers


def test_presences_do_not_crowd_out_accusations(monkeypatch):
    """At 1,000 peers, 15% are enough to fill every block. Here the block is scaled down instead."""
    monkeypatch.setattr(ledger, "MAX_ENTRIES", 2)
    skirmish = Skirmish("swarmgrad.lab.attacks.entries:Filibuster", 14, steps=100).run_until_caught()
    assert skirmish.banned.keys() == skirmish.attackers
