"""A member signs odd values into each field of each message and block, in every role."""

import random
from contextlib import suppress
from typing import get_args

import pytest
from msgspec import inspect
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import decode_commit
from swarmgrad.protocol.types.net_messages import Letter, Parcel
from swarmgrad.protocol.types.records import Signed, encode
from swarmgrad.protocol.types.sync_messages import Status

from .oddities import plain, variants

STATEMENTS = list(get_args(wire.Sent))
KINDS = [kind for kind in get_args(wire.Message) if kind is not Signed] + STATEMENTS + [Letter]
SMALL_BYTES = 12 << 10
"""Well above any block of these swarms, and below any padded field."""


def signer_for(domain, identities):
    """Each version has a nonce of its own, so that two of them prove nothing."""

    def sign(signed):
        if signed.signer not in identities:
            return signed
        fresh = replace(signed, nonce=digest(signed.body)[:8])
        return replace(fresh, signature=identities[signed.signer].sign(domain.statement(fresh)))

    return sign


class Liar:
    """Whoever first sends a message of a kind has its role. Everybody gets the variants before the truth."""

    def __init__(self, swarm, kind):
        self.swarm, self.kind, self.host, self.fed = swarm, kind, None, 0
        swarm.observers.append(self._observe)

    def _observe(self, host, effect):
        if isinstance(effect, fx.Send) and self.host is None and host.peer.ctx.seated:
            message = effect.message
            own = isinstance(message, Signed) and message.signer == host.number
            if isinstance(wire.read_sent(message) if own else message, self.kind):
                self.turn(host, message, effect.blob)

    def invent(self):
        host = self.swarm.hosts[1]
        ctx, made = host.peer.ctx, plain(inspect.type_info(self.kind), host.peer.ctx.view.height)
        if self.kind in STATEMENTS:
            made = ctx.view.domain.sign(host.identity, ctx.me, bytes(8), made)
        self.turn(host, made, Blob.of(bytes(ctx.view.codec().size("input"))))

    def write(self):
        """A letter of the first height, since a peer that the ledger does not list takes no later one."""
        host = self.swarm.hosts[1]
        letter = Letter(1, 2, 0, encode(Status("ask", 1)), None)
        self.turn(host, Parcel(2, host.peer.ctx.sign(letter)), None)

    def turn(self, host, message, blob):
        self.host, self.swarm.checker.hostile = host, frozenset([host.number])
        self.swarm.at(0, lambda: self._lie(message, blob))

    def _lie(self, message, blob):
        swarm, liar = self.swarm, self.host
        sign = signer_for(swarm.checker.view.domain, {liar.number: liar.identity})
        work = next((block.work for block in swarm.checker.blocks[::-1] if block.work), None)
        held, odd = work.digests[:1] if work else (), []
        for _, changed in variants(message, sign, held):
            with suppress(Invalid):
                odd.append(wire.decode_message(encode(changed)))
        for host in swarm.hosts:
            for changed in random.Random(host.number).sample(odd, len(odd)) if host is not liar else ():
                # A forgery makes a peer deaf to its sender until the next heartbeat.
                host.peer.network.ignored.clear()
                swarm.feed(host, fx.Received(liar.number, changed, blob))
                self.fed += 1


@pytest.mark.parametrize("kind", KINDS, ids=lambda kind: kind.__name__)
def test_odd_messages_harm_nobody_but_their_sender(kind):
    swarm = WatchedSwarm(8, hidden=[5, 6, 7], rules={"mesh_peers": 4}, task="synthetic")
    guest = swarm.join(Profile(), invited=False)
    guest.peer.ctx.refused = lambda _: None  # Or it would exit.
    swarm.advance(2)
    liar = Liar(swarm, kind)
    if kind is Letter:
        liar.write()
    swarm.join(Profile())
    swarm.advance(3)
    if liar.host is None:
        liar.invent()
    swarm.advance(5)
    assert liar.fed or not kind.__struct_fields__
    assert guest.peer.ctx.me == -1
    assert {note["peer"] for note in swarm.noted("convicted")} <= {liar.host.number}
    assert max(len(encode(block)) for block in swarm.checker.blocks) < SMALL_BYTES


def test_an_odd_commit_or_block_is_refused_or_is_small():
    swarm = WatchedSwarm(7, task="synthetic")
    swarm.advance(2)
    swarm.join(Profile())
    assert swarm.run_until(lambda: swarm.noted("joined", swarm.hosts[0]), 10)
    swarm.advance(2)
    view, taken = ledger.genesis(swarm.run, swarm.run_id, FakeVerifier()), 0
    sign = signer_for(view.domain, {host.number: host.identity for host in swarm.hosts})
    for commit in commits(swarm.hosts[0].store):
        for path, odd in variants(commit, sign) if decode_block(commit.block).entries else ():
            with suppress(Invalid):
                odd = decode_commit(encode(odd))
                if path[0] == "block" and "seal" not in path:
                    block = decode_block(odd.block)
                    data = ledger.build(
                        view, block.round, block.parent_certificate, block.seconds, block.entries
                    )
                    odd, after = replace(commit, block=data), ledger.apply(view, data)
                else:
                    after = ledger.apply(view, odd.block) if path[0] == "block" else ledger.accept(view, odd)
                taken += after.leader(0) in after.voters
                assert len(encode(odd)) < SMALL_BYTES, path
        view = ledger.accept(view, commit)
    assert taken > 20
