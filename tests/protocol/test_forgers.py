"""A forger chooses who ignores it. That must hide nothing that others act on."""

import pytest
from swarmgrad.protocol.neighbourhood import Neighbourhood
from swarmgrad.protocol.rules.parts.certificates import Certificates
from swarmgrad.protocol.types.statements import NewRound, Tile

from swarmgrad.lab.attacks import statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase, Vote
from swarmgrad.protocol.types.signing import NO_SUBJECT
from swarmgrad.protocol.types.sync_messages import Status, StatusReply

LIAR = 6


def forgery(view):
    certificate = Certificate(99, bitmap.pack(view.grid.voters), bytes(48))
    return Certified(view.height, Phase.PREVOTE, bytes(32), certificate, LIAR)


def forge_before_each_relayed_tile(monkeypatch, liar, victims):
    receive = Peer._receive

    def after_a_forgery(peer, sender, message, blob):
        relayed = isinstance(statement_in(message), Tile) and message.signer == liar != sender
        if relayed and peer.ctx.me in victims:
            receive(peer, liar, forgery(peer.ctx.view), None)
        receive(peer, sender, message, blob)

    monkeypatch.setattr(Peer, "_receive", after_a_forgery)


def test_voters_that_ignore_an_owner_take_its_tile_from_others(monkeypatch):
    swarm, receive = WatchedSwarm(7), Peer._receive
    view = swarm.checker.view
    liar = next(owner for row, owner in enumerate(view.grid.owners(0)) if view.dues.senders(row, 0))
    victims = {max(set(view.grid.column_voters[0]) - {liar})}

    def withheld(peer, sender, message, blob):
        """The liar casts no vote for a step, and keeps its tiles from one whose vote is then needed."""
        said = statement_in(message) if sender == liar else None
        vote = isinstance(said, Vote) and said.phase is Phase.AUDITED
        if not (vote or (isinstance(said, Tile) and peer.ctx.me in victims)):
            receive(peer, sender, message, blob)

    monkeypatch.setattr(Peer, "_receive", withheld)
    forge_before_each_relayed_tile(monkeypatch, liar, victims)
    tiles, announcements = swarm.sent(Tile), swarm.sent(NewRound)
    swarm.advance(10)
    assert any(send.blob and send.message.signer == liar != host.number for host, send, _ in tiles)
    led = {said.height for _, send, said in announcements if send.message.signer == liar and not said.round}
    assert {block.height for block in swarm.checker.blocks if block.round} <= led


CARRIERS = {
    "announcement": lambda ctx, false: NewRound(false.height + 1, 0, false),
    "vote": lambda ctx, false: Vote(false.height, 0, Phase.TIMEOUT, NO_SUBJECT, bytes(48), false),
    "status": lambda ctx, false: StatusReply(
        false.height, ctx.nonce, Status("tell", false.height, proofs=(false,))
    ),
}


@pytest.mark.parametrize("kind", CARRIERS)
def test_relayed_forgeries_cost_one_check_in_a_heartbeat_and_no_relay_is_blamed(monkeypatch, kind):
    swarm, checks, blamed = WatchedSwarm(7), [], []
    host, liar = swarm.hosts[0], swarm.hosts[LIAR]
    monkeypatch.setattr(Neighbourhood, "rejected", lambda _, peer, reason: blamed.append(peer))
    for beats in 1, 2:
        swarm.wait(1)
        assert swarm.run_until(lambda: host.peer._height, 1)
        signed = liar.peer.ctx.sign(CARRIERS[kind](host.peer.ctx, forgery(host.peer.ctx.view)))
        with monkeypatch.context() as patch:
            patch.setattr(Certificates, "verify_bls", lambda *check: checks.append(check))
            for relay in [1, 2, 3] * 5:
                swarm.feed(host, Received(relay, signed))
        assert len(checks) == beats
        assert host.peer._neighbourhood.ignored == {LIAR} and not blamed
