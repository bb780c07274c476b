"""Who leads, how long the others wait for it, and what it has to check. All times are simulated."""

from collections import Counter

from swarmgrad.lab.attacks.base import signed_in
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.consensus.leader import Leader
from swarmgrad.protocol.types.messages import Submission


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
