"""A peer blames only what it can prove, and refuses nobody's valid signature for long."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.keys import _GROUP_ORDER, Identity, Verifier
from swarmgrad.lab.simulator import fakes
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.forgers import Forgers
from swarmgrad.protocol.tally import Tally
from swarmgrad.protocol.training.timing import Timing
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import Rival

from .trainers import Trainers

MESSAGE = b"message"


def real_keys():
    identities = [Identity(bytes([number]) * 32) for number in range(10)]
    identities[1].bls_secret = _GROUP_ORDER - identities[0].bls_secret
    return identities, Verifier()


def peer_with(identities, verifier):
    def verify(signers, message, signature):
        return verifier.bls_verify([identities[each].bls_key for each in signers], message, signature)

    view = SimpleNamespace(verifier=verifier, certificates=SimpleNamespace(verify_bls=verify))
    ctx = SimpleNamespace(view=view, forgers=Forgers(), now=0.0, notes=[])
    ctx.note = lambda event, peer: ctx.notes.append(peer)
    return ctx


@pytest.mark.parametrize("seed", range(12))
def test_exactly_those_are_blamed_whose_part_fails_by_itself(seed):
    """Members 0 and 1 have opposite keys. Honest collectors pass their true signatures on."""
    (identities, verifier), chance = real_keys(), random.Random(seed)
    ctx, others = peer_with(identities, verifier), chance.sample(range(2, 8), seed % 6)
    false = set(others[: seed // 6 * 2])
    tally = Tally(ctx, MESSAGE, 0, lambda _: False)
    for collector, liar in (8, 0), (9, 1):
        tally.add(collector, identities[liar].bls_sign(MESSAGE), frozenset([liar]))
    for member in others:
        tally.add(member, identities[member].bls_sign(b"other" if member in false else MESSAGE))
    total, true = tally.total(), set(others) - false
    assert set(ctx.forgers) == set(ctx.notes) == false
    assert (total and set(bitmap.unpack(total.signers))) == ({0, 1, *true} if true else None)


def test_a_forger_costs_few_checks_however_often_it_forges_and_its_true_signature_counts_again(monkeypatch):
    identities, verifier = real_keys()
    ctx, checks, verify = peer_with(identities, verifier), [], verifier.bls_verify
    monkeypatch.setattr(verifier, "bls_verify", lambda *word: checks.append(word) or verify(*word))
    tally, false = Tally(ctx, MESSAGE, 0, bool), identities[2].bls_sign(b"other")
    for ctx.now in (tenth / 10 for tenth in range(3000)):
        assert not tally.add(2, false)
    assert len(checks) < 20 and ctx.notes == [2]
    ctx.now += 60
    assert tally.add(2, identities[2].bls_sign(MESSAGE))


@pytest.mark.parametrize("is_real", [True, False], ids=["BLS", "the simulator's stand-in"])
def test_a_verifier_refuses_signatures_that_are_no_finite_points(is_real):
    identity = Identity(bytes(32)) if is_real else fakes.FakeIdentity(bytes(32))
    verifier, true = Verifier() if is_real else fakes.FakeVerifier(), identity.bls_sign(MESSAGE)
    identity.bls_secret = (_GROUP_ORDER if is_real else fakes._MODULUS) - identity.bls_secret
    nothing = verifier.bls_combine([true, identity.bls_sign(MESSAGE)])
    for false in nothing, b"", true[1:], b"\0" + true, b"\xff" * 48:
        assert verifier.bls_combine([true, false]) is None
        assert not verifier.bls_verify([identity.bls_key], MESSAGE, false)
    assert verifier.bls_combine([]) is None


@pytest.mark.parametrize("signature", range(1, 9))
def test_a_pair_keeps_its_pace_after_one_flipped_bit(signature, monkeypatch):
    swarm = WatchedSwarm(2)
    swarm.advance(3)
    calm, identity, signed = swarm.advance(20), swarm.hosts[1].identity, []
    sign, swarm.checker.hostile = identity.bls_sign, frozenset({1})

    def flip_once(message):
        signed.append(true := sign(message))
        return true[:-1] + bytes([true[-1] ^ 1]) if len(signed) == signature else true

    monkeypatch.setattr(identity, "bls_sign", flip_once)
    swarm.wait(30)
    assert swarm.advance(20) < 1.5 * calm


def test_a_punctual_member_whose_own_deadline_is_late_gets_no_miss_for_its_silent_mate(monkeypatch):
    swarm = Trainers(8).run(steps=4, seconds=60)
    punctual, silent = (swarm.members[member] for member in swarm.view.crews[0])
    for_jobs, patient = Timing.for_jobs, punctual.trainer._timing
    monkeypatch.setattr(Timing, "for_jobs", lambda me, attempt: for_jobs(me, attempt) + 30 * (me is patient))
    silent.is_up = False
    swarm.run(steps=2, seconds=60)
    assert set(swarm.state.workers.scores) == {silent.me}


def test_a_member_that_has_left_the_census_raises_no_alarm_of_a_second_ledger():
    swarm = WatchedSwarm(7)
    swarm.advance(3)
    victim, liar = swarm.hosts[0], swarm.hosts[6]
    block = replace(decode_block(encode(swarm.checker.blocks[-1])), height=2, parent=bytes(32))
    swarm.leave([liar], 60, for_good=True)
    swarm.advance(3)
    assert swarm.view.state.roll.census.size == 6
    swarm.feed(victim, fx.Received(6, Rival(Commit(encode(block), block.parent_certificate))))
    swarm.wait(5)
    assert not swarm.noted("rival")
