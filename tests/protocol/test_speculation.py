"""Beginning the next height on a proposal saves time, and a proposal that fails leaves no trace."""

from dataclasses import replace

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import jobs
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.rules import evidence
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Equivocation
from swarmgrad.protocol.types.statements import Attestation, EntryBatch, Input, Tile, read


def run(profiles, steps):
    simulation = Simulation(profiles, seed=1, steps=steps)
    checker, requests = Checker(simulation), []

    def observe(host, effect):
        if host.number == 0 and isinstance(effect, fx.Perform):
            requests.append((host.peer.ctx.view.state.step, effect.job))

    simulation.observers.append(observe)
    assert simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) >= steps, 600)
    return simulation, checker, requests


def early_gradients(requests):
    return [job for step, job in requests if isinstance(job, jobs.Contribute) and job.view.state.step > step]


def test_a_quick_gradient_is_computed_during_the_votes_and_counted_once():
    simulation, _, requests = run([Profile(gradient_seconds=0.05, delay_seconds=0.05) for _ in range(8)], 12)
    assert len(early_gradients(requests)) >= 9
    notes = [note for _, peer, note in simulation.notes if peer == 0 and note.event == "computed"]
    assert [note.fields["step"] for note in notes] == list(range(1, 13))


def test_a_slow_gradient_does_not_hold_up_the_commit():
    _, _, requests = run([Profile(gradient_seconds=2, delay_seconds=0.01) for _ in range(8)], 6)
    assert any(isinstance(job, jobs.Preview) for _, job in requests)
    assert not early_gradients(requests)


def fail_first_rounds(monkeypatch, *, every):
    """Nobody prevotes in the first round of some heights, after all have run ahead on its proposal."""
    vote = Agreement.vote

    def picky(agreement):
        block = agreement.candidate and agreement.candidate.block
        if not (block and block.height % every == block.round == 0):
            vote(agreement)

    monkeypatch.setattr(Agreement, "vote", picky)


def test_work_on_top_of_rival_blocks_is_no_equivocation(monkeypatch):
    fail_first_rounds(monkeypatch, every=3)
    swarm, signed = WatchedSwarm(8, delay=0.05), {}
    sent = [swarm.sent(kind) for kind in (Input, Tile, Attestation)]
    swarm.advance(10)
    for host, send, statement in (item for found in sent for item in found):
        if send.message.signer == host.number:
            key = host.number, type(statement), statement.height, statement.slot
            signed.setdefault(key, set()).add(send.message)
    rivals = [pair for pair in signed.values() if len({read(version) for version in pair}) == len(pair) == 2]
    assert any(isinstance(read(first), Tile) for first, _ in rivals)
    for pair in rivals:
        with pytest.raises(Invalid):
            evidence.check_equivocation(swarm.checker.view, Equivocation(*pair))
    assert not swarm.noted("suspect") and not swarm.checker.view.state.banned
    assert all(bitmap.count(block.work.slices[0].contributors) == 8 for block in swarm.checker.blocks)


def test_two_versions_on_top_of_one_proposal_are_equivocation(court):
    view, parent = court.view, bytes(32)
    versions = [read(court.tile(2, radius=radius)[0]) for radius in (1.0, 2.0)]
    pair = [view.domain.sign(court.identities[2], 2, bytes(8), tile, parent) for tile in versions]
    assert evidence.check_equivocation(view, Equivocation(*pair)) == 2


def test_a_liar_is_banned_and_no_accuser_pays_although_proposals_fail(monkeypatch):
    fail_first_rounds(monkeypatch, every=2)
    swarm = WatchedSwarm(10, hostile=[9], attack="sign-flip", delay=0.05)
    swarm.advance(20)
    state = swarm.checker.view.state
    assert state.banned == {9} and not state.suspended("accuser") and not state.cases


def test_a_leader_gets_entries_before_the_commit_that_lets_it_propose():
    swarm = WatchedSwarm(8, delay=0.05)
    swarm.advance(4)
    assert swarm.run_until(lambda: swarm.hosts[0].peer.ctx.ahead, 5)
    entry_batches = swarm.sent(EntryBatch)
    swarm.feed(swarm.hosts[0], fx.Issued(1))
    swarm.advance(2)
    assert swarm.checker.view.state.issued_invitations == 1
    assert any(send.message.parent for _, send, _ in entry_batches)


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
    assert len(early_gradients(requests)) >= 12
    assert not [note for _, _, note in simulation.notes if note.event in ("diverged", "suspect", "accused")]
    assert not checker.view.state.banned
    # The commit corrects it only after the others have made their tiles, so its own row may miss the step.
    others = [peer for row in checker.view.grid.row_members if 0 not in row for peer in row]
    assert others and all(block.work.share_of(peer) == 1 for block in checker.blocks for peer in others)
    assert not any(block.round for block in checker.blocks)
