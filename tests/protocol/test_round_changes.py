"""What a failed leader costs, and how waits follow a change of pace. All times are simulated."""

import pytest
from swarmgrad.protocol.types.statements import NewRound

from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.consensus import pacemaker
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.sync.status_poll import StatusPoll
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Phase, Proposal, Vote
from swarmgrad.protocol.types.signing import NO_SUBJECT

GRADIENT_SECONDS = 30


def slow_down(swarm, seconds):
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_dead_leaders_are_replaced_while_the_gradients_are_made(mesh_peers):
    swarm = WatchedSwarm(21, delay=0.05, rules={"mesh_peers": mesh_peers})
    slow_down(swarm, GRADIENT_SECONDS)
    swarm.advance(3, seconds=1000)
    hung = []

    def hang(host, _):
        """The next two leaders, as soon as their turns are known and before they have said a word."""
        candidate = host.peer._height and host.peer._height.agreement.candidate
        leaders = [candidate.after.leader(round) for round in range(2)] if candidate and not hung else []
        if leaders and candidate.signed.signer not in leaders:
            hung.append(candidate.after.height)
            for leader in leaders:
                swarm.at(0, lambda leader=leader: swarm.pause(swarm.hosts[leader]))

    swarm.observers.append(hang)
    assert swarm.run_until(lambda: hung and swarm.checker.view.height == hung[0], 1000)
    assert swarm.run_until(
        lambda: {"height": hung[0], "round": 2} in swarm.noted("round"), GRADIENT_SECONDS / 3
    )
    swarm.advance(1, seconds=(5 + swarm.checker.view.lines.confirming.lead) * GRADIENT_SECONDS)


def test_a_leader_that_hangs_after_proposing_costs_no_new_tiles_or_slices():
    swarm = WatchedSwarm(10, delay=0.03)
    swarm.advance(3)
    usual, hung = swarm.advance(5) / 5, []

    def hang(host, effect):
        if (
            not hung
            and isinstance(effect, Send)
            and isinstance(said := statement_in(effect.message), Proposal)
        ):
            hung.append(decode_block(said.block))
            swarm.at(0, lambda: swarm.pause(host))

    swarm.observers.append(hang)
    assert swarm.run_until(lambda: hung and swarm.checker.view.height > hung[0].height, 4 * usual)
    assert swarm.checker.blocks[-1].work.slices == hung[0].work.slices


def test_a_leader_that_hangs_before_its_commit_costs_one_round():
    swarm = WatchedSwarm(10, delay=0.05)
    swarm.advance(4)
    hung = []

    def hang(host, _):
        height = host.peer._height
        mine = height and height.stage.leader == host.number and height.agreement.lock
        if mine and not hung and height.agreement.candidate.after.leader(0) != host.number:
            hung.append(height.stage.height)
            swarm.at(0, lambda: swarm.pause(host))

    swarm.observers.append(hang)
    assert swarm.run_until(lambda: hung and swarm.checker.view.height > hung[0], 60)
    swarm.wait(0.1)
    commits = [note for note in swarm.noted("committed") if note["height"] == hung[0]]
    assert len(commits) == 9 and all(note["round"] <= 1 for note in commits)


@pytest.mark.parametrize("peers", [4, 10])
def test_steps_go_on_when_gradients_suddenly_take_thousands_of_times_as_long(peers):
    swarm = WatchedSwarm(peers)
    slow_down(swarm, 0.002)
    swarm.advance(20)
    slow_down(swarm, 40)
    assert swarm.advance(12, seconds=2000) < 12 * (2 + swarm.checker.view.lines.confirming.lead) * 40
    assert sum(block.redraw for block in swarm.checker.blocks) <= 2
    assert not swarm.checker.view.state.training.efforts


def test_a_height_of_many_rounds_is_no_pause_although_no_poll_is_answered(monkeypatch):
    swarm = WatchedSwarm(40, delay=0.03, rules={"mesh_peers": 4})
    swarm.advance(4)
    monkeypatch.setattr(StatusPoll, "answer", lambda *_: None)
    monkeypatch.setattr(Agreement, "vote", lambda _: None)
    monkeypatch.setattr(pacemaker, "BACKOFF", 1.2)
    swarm.wait(25)
    assert len(swarm.noted("round", swarm.hosts[0])) >= 5
    assert not swarm.noted("paused")


class Impatient(Attack):
    """Tells everybody that the round is over, unless an ally leads it."""

    def on_height(self):
        ctx, view = self.ctx, self.ctx.view
        signature = ctx.options.identity.bls_sign(view.domain.vote(view.height, 0, Phase.TIMEOUT, NO_SUBJECT))
        if view.leader(0) not in self.allies:
            for statement in (
                Vote(view.height, 0, Phase.TIMEOUT, NO_SUBJECT, signature),
                NewRound(view.height, 1, None),
            ):
                self.send(self.victims, ctx.sign(statement))


def test_the_hostile_cannot_depose_a_leader(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "impatient", Impatient)
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="impatient")
    wishes = swarm.sent(Vote)
    swarm.advance(30)
    assert sum(vote.phase is Phase.TIMEOUT for _, _, vote in wishes) > 30
    assert not any(block.round for block in swarm.checker.blocks)


def test_a_false_certificate_in_an_announcement_counts_against_its_signer_and_not_its_relay():
    swarm = WatchedSwarm(8)
    swarm.advance(2, swarm.hosts)
    peer, liar = swarm.hosts[0].peer, swarm.hosts[1].peer.ctx
    assert swarm.run_until(lambda: peer._height, 1)
    height, certificate = peer.ctx.view.height, swarm.checker.blocks[-1].parent_certificate
    forged = Certified(height, Phase.PRECOMMIT, bytes(32), certificate, None, 1)
    swarm.feed(swarm.hosts[0], Received(2, liar.sign(NewRound(height + 1, 0, forged))))
    assert peer._neighbourhood.ignored == {1}
