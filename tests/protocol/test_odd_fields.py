"""A member signs odd values into each field of each message, accusation and block, in every role."""

import random
from contextlib import suppress
from typing import get_args

import pytest
from msgspec import inspect
from msgspec.structs import replace
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import claims, evidence

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types import statements as said
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import decode_commit
from swarmgrad.protocol.types.records import Signed, encode

from .oddities import plain, variants

STATEMENTS = [*get_args(said.AnyStatement), wire.Poll, wire.StatusReply, wire.Whereabouts]
KINDS = [kind for kind in get_args(wire.Message) if kind is not Signed] + STATEMENTS + [wire.Letter]
OF_ROUNDS = (wire.Part,)
ROUNDS = {"floats": 64, "local_steps": 8}
SMALL_BYTES = 12 << 10
"""Well above any block or accusation of these swarms, and below any padded field."""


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
        letter = wire.Letter(1, 2, 0, encode(wire.Status("ask", 1)), None)
        self.turn(host, wire.Parcel(2, host.peer.ctx.sign(letter)), None)

    def turn(self, host, message, blob):
        self.host, self.swarm.checker.hostile = host, frozenset([host.number])
        self.swarm.at(0, lambda: self._lie(message, blob))

    def _lie(self, message, blob):
        swarm, liar, state = self.swarm, self.host, self.swarm.checker.view.state
        sign = signer_for(swarm.checker.view.domain, {liar.number: liar.identity})
        work = next((block.work for block in swarm.checker.blocks[::-1] if block.work), None)
        held, odd = [*state.training.carries.slices[:1], *(work.digests[:1] if work else ())], []
        for _, changed in variants(message, sign, held):
            with suppress(Invalid):
                odd.append(wire.decode_message(encode(changed)))
        if self.kind in (said.Presence, said.Invitations, said.Effort, said.Deferral, said.Fitness):
            odd += [wire.Submit(entry) for entry in odd]
        for host in swarm.hosts:
            for changed in random.Random(host.number).sample(odd, len(odd)) if host is not liar else ():
                # A forgery makes a peer deaf to its sender until the next heartbeat.
                host.peer._neighbourhood.ignored.clear()
                swarm.feed(host, fx.Received(liar.number, changed, blob))
                self.fed += 1


@pytest.mark.parametrize("kind", KINDS, ids=lambda kind: kind.__name__)
def test_odd_messages_harm_nobody_but_their_sender(kind):
    options = ROUNDS if kind in OF_ROUNDS else None
    swarm = WatchedSwarm(8, hidden=[5, 6, 7], rules={"mesh_peers": 4}, options=options)
    guest = swarm.join(Profile(), invited=False)
    guest.peer.ctx.refused = lambda _: None  # Or it would exit.
    swarm.advance(2)
    liar = Liar(swarm, kind)
    if kind is wire.Letter:
        liar.write()
    swarm.join(Profile())
    swarm.advance(3)
    if liar.host is None:
        liar.invent()
    swarm.advance(5)
    assert liar.fed or not kind.__struct_fields__
    assert guest.peer.ctx.me == -1
    assert {note["peer"] for note in swarm.noted("suspended")} <= {liar.host.number}
    assert max(len(encode(block)) for block in swarm.checker.blocks) < SMALL_BYTES


def gradient(court):
    return said.Accusation(court.view.height, said.Charge.GRADIENT, court.input(2)[0])


def report(court):
    view, spec = court.view, gradients.due(court.view, 3, bytes(32), 8)
    result = said.Result(3, 8, spec.draw, b"r" * 32)
    checked = said.Checked(view.height, spec.step, spec.state_hash, (result,))
    return said.Accusation(view.height, said.Charge.GRADIENT, court.sign(2, checked))


def tile(court):
    return said.Accusation(court.view.height, said.Charge.TILE, court.tile(2)[0])


def slice_(court):
    signed, recipe, _ = court.claim(2)
    return said.Accusation(court.view.height, said.Charge.SLICE, signed, recipe=recipe)


def with_its_recipe(court, accusation):
    """The accused is an ally, and signs whichever recipe its accuser likes."""
    with suppress(Invalid):
        if accusation.recipe:
            claim = said.read_as(accusation.statement, said.Claim)
            claim = replace(claim, result=replace(claim.result, recipe=accusation.recipe.digest))
            return replace(accusation, statement=court.sign(2, claim))
    return accusation


@pytest.mark.parametrize("make", [gradient, report, tile, slice_])
def test_an_odd_accusation_is_refused_or_is_small_and_can_be_tried(make, court, rounds_court):
    court = rounds_court if make is report else court
    view, taken, faults = court.view, 0, set()
    for path, odd in variants(make(court), signer_for(view.domain, dict(enumerate(court.identities)))):
        try:
            signed = court.sign(1, with_its_recipe(court, odd))
            ledger.check_entry(view, signed)
        except Invalid:
            continue
        taken, accusation = taken + 1, said.read(signed)
        if len(encode(signed)) > SMALL_BYTES // 2:
            faults.add(("padded", path))
        wanted = evidence.exhibits(view, accusation)
        blobs = {name: Blob(name, bytes(size)) for name, size in wanted}
        if accusation.charge is said.Charge.GRADIENT:
            if gradients.disputed(accusation)[0].peer >= len(view.state.membership.members):
                faults.add(("about nobody", path))
            continue
        try:
            claims.check(claims.Claim(view, accusation, [blobs[name] for name, _ in wanted]))
        except Exception as error:
            faults.add((repr(error), path))
    assert not faults and taken > 5


def test_an_odd_commit_or_block_is_refused_or_is_small():
    swarm = WatchedSwarm(7)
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
                resealed = odd.block if "seal" in path else ledger.sealed(view, decode_block(odd.block))
                after = ledger.extend(view, resealed) if path[0] == "block" else ledger.accept(view, odd)[1]
                taken += after.leader(0) in after.grid.voters
                # A slice gets no vote unless it is the voter's own result.
                assert len(encode(odd)) < SMALL_BYTES or "slices" in path, path
        view = ledger.accept(view, commit)[1]
    assert taken > 20
