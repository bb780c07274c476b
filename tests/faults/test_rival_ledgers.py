"""A peer reports every other ledger that is proved, and stops only once it meets its own vote there."""

from dataclasses import replace

import pytest
from msgspec import structs

from swarmgrad.crypto.hashing import digest
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.net.guest_admission import GuestAdmission
from swarmgrad.protocol.sync.chain import SECOND_LEDGER
from swarmgrad.protocol.sync.rivals import VOTED_ELSEWHERE
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certificate, Commit, Phase
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import Commits, Rival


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
    swarm.feed(member, fx.Leave(for_good=True))
    assert swarm.run_until(lambda: owner.peer.ctx.view.voters == {0}, 30)
    train(swarm, owner, 5)
    backup = owner.store.copy()
    swarm.crash(member)
    swarm.start(member)
    train(swarm, member, 40)
    for host in swarm.hosts:
        swarm.crash(host)
    owner.store = backup
    swarm.start(owner, swarm.recall(owner, owners_word=True))
    train(swarm, owner, 1)
    swarm.stop_running_peers_at(swarm.step_of(owner) + steps_alone)
    train(swarm, owner, steps_alone)
    assert not stopped(swarm)
    swarm.start(member)
    swarm.run_until(lambda: False, 20)
    assert stopped(swarm) == {0}
    assert (1, [0]) in reports(swarm)


def reports(swarm):
    return [(who, note.fields["peers"]) for _, who, note in swarm.notes if note.event == "rival"]


def go_on_from(swarm, host, backup):
    host.store = backup
    swarm.start(host, swarm.recall(host, owners_word=True))


def test_a_longer_ledger_that_does_not_list_a_member_is_found_out_too(monkeypatch):
    swarm = Simulation([Profile()], 0, steps=10**6)
    (owner,) = swarm.hosts
    train(swarm, owner, 5)
    backup = owner.store.copy()
    train(swarm, owner, 5)
    train(swarm, friend := swarm.join(Profile()), 30)
    for host in swarm.hosts:
        swarm.crash(host)
    go_on_from(swarm, owner, backup)
    swarm.stop_running_peers_at(100)
    assert swarm.run_until(lambda: swarm.step_of(owner) == 100, 120)
    monkeypatch.setattr(GuestAdmission, "on_application", lambda *_: False)  # Its invitation has expired.
    swarm.start(friend)
    swarm.run_until(lambda: stopped(swarm), 60)
    assert stopped(swarm) == {0}


def test_two_ledgers_that_have_ended_at_one_height_are_reported():
    swarm = WatchedSwarm(4, steps=5)
    assert swarm.run_until(lambda: all(host.peer.ctx.has_ended for host in swarm.hosts), 60)
    state, store = swarm.hosts[1].peer.ctx.view.state, swarm.hosts[1].store
    rival = certify(swarm, next(commits(store, state.height)), [1, 2, 3], round=7)
    read, view = store.records, swarm.hosts[1].peer.ctx.view
    store.records = lambda start, *more: [encode(rival)] if start == state.height else read(start, *more)[:1]
    swarm.hosts[1].peer.ctx.view = replace(view, tip=digest(rival.block))
    swarm.restart(swarm.hosts[:1])
    swarm.wait(10)
    assert (0, [1, 2, 3]) in reports(swarm)


def certify(swarm, real, signers, **changes):
    """Another block in place of a real one."""
    block, domain = (
        encode(structs.replace(decode_block(real.block), **changes)),
        swarm.hosts[0].peer.ctx.view.domain,
    )

    def proof(phase):
        vote = domain.vote(decode_block(block).height, 0, phase, digest(block))
        signature = FakeVerifier().bls_combine(
            [swarm.hosts[peer].identity.bls_sign(vote) for peer in signers]
        )
        return Certificate(0, bitmap.pack(signers), signature)

    return Commit(block, proof(Phase.PRECOMMIT))


@pytest.mark.parametrize("height", [1, 3])
def test_only_a_quorum_of_a_blocks_voters_can_have_a_rival_reported_and_only_once(height):
    swarm = WatchedSwarm(4)
    swarm.advance(6, swarm.hosts)
    real = next(commits(swarm.hosts[0].store, height))

    def show(commit):
        swarm.feed(swarm.hosts[0], fx.Received(1, Rival(commit)))
        swarm.wait(0.5)

    rival = certify(swarm, real, [1, 2, 3], round=7)
    for false in real, certify(swarm, real, [1, 2], round=7), structs.replace(real, block=rival.block):
        show(false)
    assert not reports(swarm)
    show(rival)
    show(certify(swarm, real, [1, 2, 3], round=8))
    assert reports(swarm) == [(0, [1, 2, 3])]
    swarm.advance(3, swarm.hosts)


def test_a_commit_with_a_spoilt_proof_is_dropped_without_an_alarm():
    swarm = WatchedSwarm(4)
    swarm.advance(3, swarm.hosts)
    swarm.partition([0], [1, 2, 3])
    swarm.advance(3, swarm.hosts[1:])
    height = swarm.hosts[0].peer.ctx.view.height
    real = next(commits(swarm.hosts[1].store, height))
    stripped = structs.replace(real, certificate=structs.replace(real.certificate, round=9))
    for sender, commit in enumerate([stripped, certify(swarm, real, [1, 2], seconds=1)], 1):
        swarm.feed(swarm.hosts[0], fx.Received(sender, Commits(height, (commit,))))
    assert not swarm.noted("unfollowed")
    swarm.feed(swarm.hosts[0], fx.Received(3, Commits(height, (certify(swarm, real, range(4), seconds=1),))))
    assert [note["height"] for note in swarm.noted("unfollowed")] == [height]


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
    swarm.advance(1, swarm.hosts)
    early = (liar := swarm.hosts[0]).store.copy()
    lost = swarm.join(Profile())
    assert swarm.run_until(lambda: lost.peer.follower.recovery.done, 30)
    others = [swarm.join(Profile()).number for _ in range(5)]
    swarm.advance(60, swarm.hosts)
    view, swarm.checker.hostile = swarm.view, frozenset({0, 1})
    swarm.partition([0, 1], others)
    swarm.crash(liar)
    liar.store = early
    swarm.restart([lost], wipe=True)
    if invited_again:
        lost.peer.ctx.options = replace(lost.peer.ctx.options, anchor=(view.last_height, view.tip))
    swarm.start(liar)
    if invited_again:
        swarm.expect(lambda: liar.store.height() > view.last_height)
    swarm.wait(5)
    return swarm, lost


FOLLOWS_THE_FIRST = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="both ledgers are valid")


@pytest.mark.parametrize("invited_again", [True, pytest.param(False, marks=FOLLOWS_THE_FIRST)])
def test_a_liar_that_once_was_the_only_voter_does_not_make_a_lost_disk_resume(invited_again):
    swarm, lost = lose_a_disk_beside_a_second_ledger(invited_again=invited_again)
    if resumed := swarm.noted("resumed", lost)[1:]:
        raise BrokenPromise(f"it resumed at step {resumed[0]['step']}")
    assert swarm.noted("refused", lost)[-1]["reason"] == SECOND_LEDGER
