"""Nothing is computed or signed on a mere proposal, so one that fails leaves no trace."""

from dataclasses import replace

import pytest
from msgspec import msgpack
from swarmgrad.protocol.types.statements import Attestation, Input, Tile

from swarmgrad.errors import Invalid
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import jobs
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.messages import decode_message
from swarmgrad.protocol.types.records import encode


def run(profiles, steps):
    simulation = Simulation(profiles, seed=1, steps=steps)
    checker, requests = Checker(simulation), []

    def observe(host, effect):
        if host.number == 0 and isinstance(effect, fx.Perform):
            requests.append((host.peer.ctx.view.state.training.step, effect.job))

    simulation.observers.append(observe)
    assert simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) >= steps, 600)
    return simulation, checker, requests


def early_gradients(requests):
    return [
        job
        for step, job in requests
        if isinstance(job, jobs.Contribute) and job.view.state.training.step > step
    ]


def test_a_step_is_previewed_during_the_votes_but_no_gradient_is_begun():
    simulation, _, requests = run([Profile(gradient_seconds=0.05, delay_seconds=0.05) for _ in range(8)], 12)
    assert any(isinstance(job, jobs.Preview) for _, job in requests)
    assert not early_gradients(requests)
    notes = [note for _, peer, note in simulation.notes if peer == 0 and note.event == "computed"]
    assert [note.fields["step"] for note in notes] == list(range(1, 13))


def fail_first_rounds(monkeypatch, *, every):
    """Nobody prevotes in the first round of some heights, after all have previewed its proposal."""
    vote = Agreement.vote

    def picky(agreement):
        block = agreement.candidate and agreement.candidate.block
        if not (block and block.height % every == block.round == 0):
            vote(agreement)

    monkeypatch.setattr(Agreement, "vote", picky)


def test_failed_proposals_make_nobody_sign_two_versions(monkeypatch):
    fail_first_rounds(monkeypatch, every=3)
    swarm, signed = WatchedSwarm(8, delay=0.05), {}
    sent = [swarm.sent(kind) for kind in (Input, Tile, Attestation)]
    swarm.advance(10)
    for host, send, statement in (item for found in sent for item in found):
        if send.message.signer == host.number:
            slot = statement.slot or (statement.row, statement.column)
            key = host.number, type(statement), statement.height, slot
            signed.setdefault(key, set()).add(send.message)
    assert any(block.round for block in swarm.checker.blocks)
    assert signed and all(len(versions) == 1 for versions in signed.values())
    assert not swarm.noted("suspect") and not swarm.checker.view.state.membership.banned
    assert all(bitmap.count(block.work.slices[0].contributors) == 8 for block in swarm.checker.blocks)


def test_a_liar_cannot_pass_a_statement_off_as_work_on_another_block(court):
    signed = court.tile(2)[0]
    assert decode_message(encode(signed)) == signed
    with pytest.raises(Invalid):
        decode_message(encode([*msgpack.decode(encode(signed)), bytes(32)]))


def test_a_liar_is_banned_and_no_accuser_pays_although_proposals_fail(monkeypatch):
    fail_first_rounds(monkeypatch, every=2)
    swarm = WatchedSwarm(10, hostile=[9], attack="sign-flip", delay=0.05)
    swarm.advance(20)
    state = swarm.checker.view.state
    assert state.membership.banned == {9} and not state.suspended("accuser") and not state.trials.cases


class Misled(Engine):
    """Always previews the first step's aggregate, as a machine with bad memory might."""

    first = None

    def perform(self, job):
        if isinstance(job, jobs.Preview):
            self.first = self.first or job
            job = replace(self.first, step=job.step)
        return super().perform(job)


def test_a_wrong_preview_changes_nothing():
    profiles = [Profile(gradient_seconds=0.01, delay_seconds=0.05) for _ in range(6)]
    profiles[0].parts = Parts(engine=Misled)
    simulation, checker, requests = run(profiles, 16)
    assert sum(isinstance(job, jobs.Preview) for _, job in requests) >= 12
    assert not [note for _, _, note in simulation.notes if note.event in ("diverged", "suspect", "accused")]
    assert not checker.view.state.membership.banned
    assert all(block.work.share_of(peer) == 1 for block in checker.blocks[1:] for peer in range(6))
    others = [peer for row in checker.view.grid.row_members if 0 not in row for peer in row]
    assert others and all(checker.blocks[0].work.share_of(peer) == 1 for peer in others)
    assert not any(block.round for block in checker.blocks)
