"""Credit is for work that was done, in training and in checking."""

from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.succession.changes import changed_records
from swarmgrad.protocol.disputes.juror import Juror
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.debts import Lane, Source
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.rules.trials import juries
from swarmgrad.protocol.step.proofs import Proofs
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Verdict
from swarmgrad.protocol.types.statements import Input

from .successors import founded_from


def earned(state):
    size = len(state.membership.members)
    return [credit.batches(each, size).tolist() for each in (state.training.credit, state.training.checked)]


def checks_done(swarm):
    return Counter(who for _, who, note in swarm.notes if note.event == "checked")


@pytest.mark.parametrize("length", [1, 4])
def test_checks_earn_as_much_as_the_gradients_that_they_repeat(length):
    swarm = WatchedSwarm(14, gradient=1, options={"floats": 300, "local_steps": length})
    swarm.advance(6)
    (trained, checked), done = earned(swarm.checker.view.state), checks_done(swarm)
    gradients = sum(len(block.work.confirmed) for block in swarm.checker.blocks if block.work)
    assert sum(trained) == pytest.approx(gradients * length, rel=0.05)
    assert sum(checked) == 2 * gradients * length
    assert all(amount <= done[peer] * length for peer, amount in enumerate(checked))


def test_a_slice_earns_by_the_batch_that_its_author_signed_for():
    swarm = WatchedSwarm(7, gradient=1)
    slow = swarm.hosts[6]
    slow.peer.ctx.sign = sign = Mock(wraps=slow.peer.ctx.sign)
    for slow.profile.gradient_seconds in 1, 4, 1:
        swarm.advance(25, seconds=600)
    signed = (call.args[0] for call in sign.call_args_list)
    efforts = {(given.height, given.column): given.effort for given in signed if isinstance(given, Input)}
    used = [
        efforts[block.height, column] / 8 / len(block.work.slices)
        for block in swarm.checker.blocks
        for column, result in enumerate(block.work.slices if block.work else ())
        if bitmap.contains(result.contributors, 6)
    ]
    assert len(set(used)) > 1 and earned(swarm.checker.view.state)[0][6] == pytest.approx(sum(used))


def test_a_debt_earns_by_the_batch_from_which_it_was_computed():
    swarm = WatchedSwarm(7)
    swarm.advance(2)
    view, work = swarm.checker.view, swarm.checker.blocks[-1].work
    before, columns = view.state.draft(), len(work.slices)
    eighth = Source(1, bytes(32), 1, before.training.draw, 1, bytes(32))
    before.training.lanes = (Lane(columns, {}, {6: dict.fromkeys(range(columns), eighth)}, {}),)
    credit.earn(View(view.run, view.domain, view.verifier, before), after := before.draft(), work)
    assert earned(after)[0][5:] == [3, 2.125]


@pytest.mark.parametrize("forgery", ["one more", "twice", "stranger"])
def test_a_leader_cannot_credit_a_check_that_nobody_has_signed(monkeypatch, forgery):
    honest, forged = Proofs.checks, []

    def checks(self, roots):
        true, other = honest(self, roots)
        if self._stage.ctx.me != 3:
            return true, other
        eighths = Counter(credit.unpack_checks(true)) + Counter({3 if forgery == "one more" else 99: 8})
        forged.append((true, other, true) if forgery == "twice" else (credit.pack_checks(eighths), other))
        return forged[-1]

    monkeypatch.setattr(Proofs, "checks", checks)
    swarm = WatchedSwarm(7)
    swarm.checker.hostile = frozenset({3})
    swarm.advance(16)
    committed = [block.work.checks for block in swarm.checker.blocks if block.work]
    assert forged and not set(forged) & set(committed)


def test_a_checker_that_copies_loses_what_its_checks_have_earned():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="echo")
    assert swarm.run_until(lambda: swarm.checker.view.state.trials.marks, 300)
    state = swarm.checker.view.state
    assert [earned(state)[1][peer] <= 2 for peer in (min(state.trials.marks), 0)] == [True, False]


def convicting(peers=14, **options):
    swarm = WatchedSwarm(peers, hostile=[peers - 1], attack="sign-flip", **options)
    assert swarm.run_until(lambda: swarm.checker.view.state.trials.marks, 300)
    entries = [entry for block in swarm.checker.blocks for entry in block.entries]
    return swarm, next(entry for entry in entries if isinstance(entry, Verdict) and entry.final)


@pytest.mark.parametrize("length", [1, 4])
def test_jurors_earn_a_check_unless_they_vote_without_computing(monkeypatch, length):
    cast, lazy = Juror._cast, []

    def guess(self, trial, tag, finding):
        lazy[:] = lazy or {self._ctx.me} - {*trial.case.accused}
        cast(self, trial, bytes(len(tag)) if self._ctx.me in lazy else tag, finding)

    monkeypatch.setattr(Juror, "_cast", guess)
    swarm, verdict = convicting(options={"floats": 300, "local_steps": length})
    checked = Counter(dict(enumerate(earned(swarm.checker.view.state)[1])))
    for checks in (checks for block in swarm.checker.blocks if block.work for checks in block.work.checks):
        checked.subtract({peer: size * length / 8 for peer, size in credit.unpack_checks(checks).items()})
    signers, credited = set(bitmap.unpack(verdict.certificate.signers)), bitmap.unpack(verdict.credited)
    assert signers.difference(credited) == set(lazy)
    assert +checked == dict.fromkeys(credited, length)


def test_a_verdict_credits_nobody_outside_its_jury(monkeypatch):
    monkeypatch.setattr(juries, "proven_jurors", lambda case, tags: bitmap.pack([*tags, 7]))
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip")
    swarm.advance(8)
    assert swarm.checker.view.state.trials.cases and not swarm.checker.view.state.trials.marks


def test_a_successor_keeps_tokens_and_teams_and_a_follower_is_told_of_forged_credit():
    swarm = WatchedSwarm(3)
    swarm.advance(4)
    old = swarm.checker.view.state.draft()
    old.membership.names[2], old.membership.teams[2] = "Ada", "Owls"
    before, after = (
        replace(swarm.run, task=replace(swarm.run.task, options={"batch": batch, "context": 16}))
        for batch in (4, 8)
    )
    origin = founded_from(before, swarm.run_id, old, old.training.step, after).origin
    new = ledger.genesis(after := replace(after, origin=origin), bytes(32), FakeVerifier()).state
    assert earned(new) == [[amount / 2 for amount in each] for each in earned(old)] == [[2] * 3] * 2
    assert (new.membership.names, new.membership.teams) == ({2: "Ada"}, {2: "Owls"})
    assert not list(changed_records(before, after, old))
    forged = replace(
        after, origin=replace(origin, state=origin.state | {"checked": origin.state["checked"][:16]})
    )
    assert "peer 2" in next(changed_records(before, forged, old))
