"""A peer stops once it meets its own vote on another ledger, and for nothing else about one."""

from dataclasses import replace

import pytest
from msgspec import structs

from swarmgrad.crypto.hashing import digest
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import commits, remember
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Standing
from swarmgrad.protocol.sync.rivals import VOTED_ELSEWHERE
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Phase, decode_block, encode
from swarmgrad.protocol.types.messages import Rival


def stopped(swarm):
    return {who for _, who, note in swarm.notes if note.fields.get("reason") == VOTED_ELSEWHERE}


def train(swarm, host, steps):
    goal = max(0, swarm.step_of(host)) + steps
    assert swarm.run_until(lambda: swarm.step_of(host) >= goal, 120)


@pytest.mark.parametrize("steps_alone", [3, 100], ids=["shorter", "longer"])
def test_a_copy_that_has_begun_a_second_ledger_stops_and_the_member_does_not(steps_alone):
    swarm = Simulation([Profile(), Profile()], 0, steps=10**6)
    owner, member = swarm.hosts
    train(swarm, owner, 5)
    swarm.feed(member, fx.Leave())
    assert swarm.run_until(lambda: owner.peer.ctx.view.grid.voters == {0}, 30)
    train(swarm, owner, 5)
    backup = owner.store.copy()
    swarm.crash(member)
    swarm.start(member)
    train(swarm, member, 40)
    for host in swarm.hosts:
        swarm.crash(host)
    owner.store = backup
    swarm.start(owner, replace(remember(backup, swarm.run, swarm.run_id, FakeVerifier()), owners_word=True))
    train(swarm, owner, 1)
    swarm.stop_running_peers_at(swarm.step_of(owner) + steps_alone)
    train(swarm, owner, steps_alone)
    assert not stopped(swarm)
    swarm.start(member)
    swarm.run_until(lambda: False, 20)
    assert stopped(swarm) == {0}


def test_nobody_stops_for_a_vote_in_a_failed_round_or_for_anothers_or_a_forged_one():
    swarm = WatchedSwarm(4)
    swarm.advance(6, swarm.hosts)
    victim, liar = swarm.hosts[:2]
    real, domain = next(commits(victim.store, 3)), victim.peer.ctx.view.domain

    def show(signer, named, **changes):
        block = encode(structs.replace(decode_block(real.block), **changes))
        signature = signer.identity.bls_sign(domain.vote(3, 0, Phase.PRECOMMIT, digest(block)))
        proof = structs.replace(real.certificate, round=0, signers=bitmap.pack([named]), signature=signature)
        swarm.feed(victim, fx.Received(1, Rival(structs.replace(real, block=block, certificate=proof))))
        swarm.wait(1)

    show(victim, 0, round=7)
    show(liar, 1, parent=bytes(32))
    show(liar, 0, parent=bytes(32))
    assert not stopped(swarm)
    show(victim, 0, parent=bytes(32))
    assert stopped(swarm) == {0}


def lose_a_disk_beside_a_second_ledger(*, invited_again):
    """The one liar of seven goes back to a time when it was the only voter, and is heard first."""
    swarm = WatchedSwarm(1)
    liar, lost = swarm.hosts[0], swarm.join(Profile())
    assert swarm.run_until(lambda: lost.peer.recovery.done, 30)
    assert liar.peer.ctx.view.grid.voters == {0}
    early = liar.store.copy()
    others = [swarm.join(Profile()).number for _ in range(5)]
    swarm.advance(60, swarm.hosts)
    state, swarm.checker.hostile = swarm.checker.view.state, frozenset({0, 1})
    swarm.partition([0, 1], others)
    swarm.crash(liar)
    liar.store = early
    swarm.restart([lost], wipe=True)
    if invited_again:
        lost.peer.ctx.options = replace(lost.peer.ctx.options, anchor=(state.height, state.tip))
    swarm.start(liar)
    liar.peer.ctx.life.standing = Standing.FOLLOWING
    swarm.wait(5)
    assert lost.peer.ctx.seated
    return swarm, lost


FOLLOWS_THE_FIRST = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="both ledgers are valid")


@pytest.mark.parametrize("invited_again", [True, pytest.param(False, marks=FOLLOWS_THE_FIRST)])
def test_a_liar_that_once_was_the_only_voter_does_not_make_a_lost_disk_resume(invited_again):
    swarm, lost = lose_a_disk_beside_a_second_ledger(invited_again=invited_again)
    if resumed := swarm.noted("resumed", lost)[1:]:
        raise BrokenPromise(f"it resumed at step {resumed[0]['step']}")
    assert "my invitation names block" in swarm.noted("paused", lost)[-1]["reason"]
