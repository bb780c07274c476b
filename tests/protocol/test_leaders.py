"""Who leads, how long the others wait for it, and what it has to check. All times are simulated."""

from collections import Counter

import pytest

from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.attacks.base import signed_in, statement_in
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.consensus.leader import Leader
from swarmgrad.protocol.consensus.pacemaker import patience
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.rules import closing, leaders, ledger
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.training.repeats import Repeats
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Proposal, Vote
from swarmgrad.protocol.types.entries import Profile, Tally
from swarmgrad.protocol.types.messages import Submission, Submit


class Mute(Attack):
    """Does all its work, but never proposes."""

    def sends(self, send):
        return [] if isinstance(self.own_statement(send.message), Proposal) else [send]


def test_a_leader_that_wastes_its_turn_gets_no_second_one(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "mute", Mute)
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="mute")
    swarm.advance(30)
    assert sum(block.round for block in swarm.checker.blocks) == 2


class Sitter(Attack):
    """Proposes in time, and then keeps the certificates to itself."""

    def hears(self, received):
        return not isinstance(statement_in(received.message), Vote)


def test_a_leader_that_sits_on_the_votes_costs_no_round(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "sitter", Sitter)
    swarm = WatchedSwarm(14, hostile=[13], attack="sitter", delay=0.05)
    proposals = swarm.sent(Proposal)
    swarm.advance(20)
    assert any(host.number == 13 for host, _, _ in proposals)
    assert not any(note["round"] for note in swarm.noted("committed"))


def test_the_slowest_leader_that_keeps_its_round_costs_under_three_blocks():
    swarm = WatchedSwarm(7, hostile=[6], attack="dally", delay=0.2)
    calm = WatchedSwarm(7, delay=0.2)
    for each in swarm, calm:
        each.advance(5)
    before, proposals = swarm.view.height, swarm.sent(Proposal)
    lost = swarm.advance(21, seconds=600) - calm.advance(21, seconds=600)
    turns = {proposal.height for host, _, proposal in proposals if host.number == 6}
    assert len(turns) >= (swarm.view.height - before) // 7 - 1
    assert lost < len(turns) * 2.5


def test_a_step_waits_for_a_silent_leader_about_as_long_as_for_a_block():
    swarm = WatchedSwarm(10, delay=0.2)
    swarm.advance(8)
    swarm.expect(lambda: swarm.view.plan)
    view, ctx = swarm.view, swarm.hosts[swarm.view.leader(1)].peer.ctx
    swarm.wait(0.3)
    swarm.pause(swarm.hosts[view.leader(0)])
    assert swarm.expect(lambda: swarm.step > view.step) < patience(ctx.pace, 0) + 1
    assert swarm.checker.blocks[-1].round == 1


def test_a_plan_follows_a_tick_that_was_in_its_way_without_another_trip():
    swarm, waits = WatchedSwarm(7, delay=0.2, gradient=2, floats=1000), []

    def observe(host, effect):
        said = statement_in(effect.message) if isinstance(effect, Send) else None
        if isinstance(said, Proposal) and Tally in map(type, decode_block(said.block).entries):
            waits.append(swarm.now - host.peer.ctx.committed_at)

    swarm.observers.append(observe)
    for turn in range(150):
        for host in swarm.hosts:
            host.profile.gradient_seconds = 2 + turn % 5 / 20
        swarm.advance(1)
        if min(waits) < 0.05:
            break
    assert min(waits) < 0.05


@pytest.mark.parametrize(("revision", "wasted"), [(1, True), (2, False)])
def test_voters_that_abstain_do_not_get_to_waste_a_turn(revision, wasted):
    swarm = WatchedSwarm(27, hostile=range(23, 27), attack="abstain", revision=revision, floats=1000)
    swarm.expect(lambda: swarm.view.height > 2 + leaders.SILENT_BLOCKS)
    seen = len(swarm.checker.blocks)
    swarm.expect(lambda: swarm.view.height > 30)
    assert any(block.round for block in swarm.checker.blocks[seen:]) == wasted


def test_members_that_miss_their_jobs_do_not_get_to_waste_a_turn():
    swarm = WatchedSwarm(20, hostile=[17, 18, 19], attack="lurk", first_step=2)
    swarm.advance(3)
    seen = len(swarm.checker.blocks)
    swarm.advance(20)
    assert not any(block.round for block in swarm.checker.blocks[seen:])


def test_patience_grows_if_every_first_proposal_comes_too_late(monkeypatch):
    swarm, propose = WatchedSwarm(7, delay=0.02), Leader._propose
    swarm.advance(5)

    def slowly(leader, proposal):
        if proposal.round:
            return propose(leader, proposal)
        leader._proposed = 0
        return leader._scope.after(2, lambda: leader._agreement.round or propose(leader, proposal))

    monkeypatch.setattr(Leader, "_propose", slowly)
    swarm.wait(30)
    seen = len(swarm.checker.blocks)
    swarm.wait(30)
    assert any(block.round == 0 for block in swarm.checker.blocks[seen:])


def test_a_leader_behind_nat_checks_no_copy_of_a_submission_again(monkeypatch):
    swarm, checks, verify = WatchedSwarm(20, hidden=range(6, 20)), Counter(), FakeVerifier.verify
    swarm.advance(3)
    submissions = swarm.sent(Submission)
    monkeypatch.setattr(FakeVerifier, "verify", lambda *given: checks.update(given[3:]) or verify(*given))
    swarm.advance(5)
    signed = Counter(signed_in(send.message).signature for _, send, _ in submissions)
    assert max(signed.values()) > 2
    assert max(checks[signature] for signature in signed) == 1


def test_silent_leaders_in_a_row_cost_one_wait_each():
    swarm = WatchedSwarm(21, delay=0.05, gradient=30)
    swarm.advance(2, seconds=1000)
    swarm.expect(lambda: swarm.checker.blocks[-1].seconds and not swarm.checker.blocks[-1].work)
    view, wait = swarm.view, patience(swarm.hosts[0].peer.ctx.pace, 0)
    for round in range(3):
        swarm.pause(swarm.hosts[view.leader(round)])
    assert swarm.expect(lambda: swarm.view.height > view.height) < MIN_TICK_SECONDS + 3 * wait + 2
    assert swarm.checker.blocks[-1].round == 3


def test_the_leaders_of_a_closing_propose_at_once_what_the_last_one_has_left_out(monkeypatch):
    swarm, build = WatchedSwarm(21, delay=0.05, gradient=1), ledger.build
    swarm.advance(3)

    def censored(view, round, parent, seconds, entries):
        kept = [
            entry for entry in entries if closing.is_under_way(view.state) or not isinstance(entry, Tally)
        ]
        return build(view, round, parent, seconds, kept)

    monkeypatch.setattr(ledger, "build", censored)
    monkeypatch.setattr(Repeats, "review", lambda _: None)  # The late job must come to a closing.
    swarm.pause(swarm.hosts[swarm.view.leaders[-1]])
    swarm.expect(lambda: closing.is_under_way(swarm.view.state))
    height = swarm.view.height
    assert swarm.expect(lambda: swarm.view.height > height) < 0.125 + 6 * 0.06
    assert sum(work.certified is None for work in swarm.view.state.training.current.works) == 1


def test_a_voter_that_is_saving_a_block_asks_nobody_to_carry_its_presence():
    swarm = WatchedSwarm(10, gradient=3)
    swarm.advance(2)
    swarm.hosts[0].profile.disk_seconds = 0.7
    carried = swarm.sent(Submit)
    swarm.wait(60)
    assert not carried


@pytest.mark.parametrize("here", [{6}, {5, 6}])
def test_an_attacker_does_not_get_every_turn_while_the_honest_are_away(here):
    """Members that have fallen behind say that they are away, and it takes a block to bring them back."""
    state, makers = WatchedSwarm(12).view.state.draft(), set()
    state.workers.scores[5] = 2
    for member in state.seats.voters - here:
        state.roll.profiles[member] = Profile(attendance="away")
    for _ in range(12):
        order = leaders.order(state)
        leaders.pass_turn(state, order, order[0])
        makers.add(order[0])
    assert makers == state.seats.voters
