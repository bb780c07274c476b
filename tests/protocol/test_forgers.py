"""A forger chooses who ignores it. That must hide nothing that others act on."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.certificates import CertificateChecks
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase
from swarmgrad.protocol.types.messages import Submission
from swarmgrad.protocol.types.net_messages import Batch, Routed
from swarmgrad.protocol.types.sync_messages import Status, StatusReply

LIAR = 6


def forgery(view):
    certificate = Certificate(99, bitmap.pack(view.voters), bytes(48))
    return Certified(view.height, Phase.PREVOTE, bytes(32), certificate, LIAR)


def test_voters_that_ignore_a_forger_keep_up_and_are_not_blamed(monkeypatch):
    swarm, receive, deaf = WatchedSwarm(7), Peer._receive, set()
    victims = swarm.hosts[:2]

    def after_a_forgery(peer, sender, message, blob):
        if sender == LIAR and any(peer is host.peer for host in victims):
            receive(peer, LIAR, forgery(peer.ctx.view), None)
            if LIAR in peer.network.ignored:
                deaf.add(peer.ctx.me)
        receive(peer, sender, message, blob)

    monkeypatch.setattr(Peer, "_receive", after_a_forgery)
    swarm.advance(10, victims)
    assert deaf == {0, 1} <= swarm.view.voters
    assert not any(block.round for block in swarm.checker.blocks)


CARRIERS = {
    "submission": lambda ctx, false: Submission(false.height, false, (), ()),
    "status": lambda ctx, false: StatusReply(
        false.height, ctx.nonce, Status("tell", false.height, proofs=(false,))
    ),
}


@pytest.mark.parametrize("kind", CARRIERS)
def test_relayed_forgeries_cost_one_check_in_a_heartbeat_and_no_relay_is_blamed(monkeypatch, kind):
    swarm, checks, blamed = WatchedSwarm(7), [], []
    host, liar = swarm.hosts[0], swarm.hosts[LIAR]
    monkeypatch.setattr(host.peer.network._rejects, "spend", blamed.append)
    for beats in 1, 2:
        swarm.wait(1)
        assert swarm.run_until(lambda: host.peer._height, 1)
        signed = liar.peer.ctx.sign(CARRIERS[kind](host.peer.ctx, forgery(host.peer.ctx.view)))
        with monkeypatch.context() as patch:
            patch.setattr(CertificateChecks, "verify_bls", lambda *check: checks.append(check))
            for relay in [1, 2, 3] * 5:
                swarm.feed(host, Received(relay, signed))
        assert len(checks) == beats
        assert host.peer.network.ignored == {LIAR} and not blamed


@pytest.mark.parametrize("is_batched", [False, True])
def test_a_false_certificate_that_a_relay_passes_on_counts_against_its_signer_alone(is_batched):
    swarm = WatchedSwarm(7)
    swarm.advance(2, swarm.hosts)
    victim, relay, liar = swarm.hosts[0], swarm.hosts[2], swarm.hosts[LIAR]
    assert swarm.run_until(lambda: victim.peer._height, 1)
    false = forgery(victim.peer.ctx.view)
    signed = liar.peer.ctx.sign(Submission(false.height, false, (), ()))
    effects = relay.peer.handle(Received(LIAR, Routed(0, signed)), swarm.now)
    assert [effect.message for effect in effects if isinstance(effect, Send)] == [signed]
    swarm.feed(victim, Received(2, Batch((signed,)) if is_batched else signed))
    assert victim.peer.network.ignored == {LIAR} and not relay.peer.network.ignored


def test_a_false_certificate_without_a_signer_is_not_passed_on():
    """The next peer could blame only the relay for it."""
    swarm = WatchedSwarm(7)
    swarm.advance(2, swarm.hosts)
    relay = swarm.hosts[2].peer
    assert swarm.run_until(lambda: relay._height, 1)
    effects = relay.handle(Received(LIAR, forgery(relay.ctx.view)), swarm.now)
    assert relay.network.ignored == {LIAR} and not any(isinstance(effect, Send) for effect in effects)
