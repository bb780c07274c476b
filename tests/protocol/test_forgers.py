"""A forger chooses who ignores it. That must hide nothing that others act on."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.certificates import CertificateChecks
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase
from swarmgrad.protocol.types.messages import Submission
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
