"""What a failed leader or a greedy peer costs, and how waits follow a new pace. All times are simulated."""

from collections import Counter, defaultdict

import pytest

from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.attacks.base import statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.tally import Tally
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Phase, Proposal, Vote
from swarmgrad.protocol.types.entries import Step
from swarmgrad.protocol.types.net_messages import Give
from swarmgrad.protocol.types.signing import NO_SUBJECT
from swarmgrad.protocol.types.sync_messages import Commits

from ..faults.limits import missed


def test_a_leader_that_hangs_after_proposing_a_step_costs_no_new_try():
    swarm = WatchedSwarm(10, delay=0.03)
    swarm.advance(3)
    usual, hung = swarm.advance(5) / 5, []

    def hang(host, effect):
        said = statement_in(effect.message) if isinstance(effect, Send) and not hung else None
        if isinstance(said, Proposal):
            hung.extend(entry for entry in decode_block(said.block).entries if isinstance(entry, Step))
            if hung:
                swarm.at(0, lambda: swarm.pause(host))

    swarm.observers.append(hang)
    swarm.expect(lambda: hung and swarm.step > hung[0].before.step, 4 * usual)
    assert swarm.view.state.training.last_step.roots == tuple(each.root for each in hung[0].slices)


def test_a_leader_that_hangs_before_its_commit_costs_one_round():
    swarm, hung = WatchedSwarm(10, delay=0.05), []
    swarm.advance(4)

    def hang(host, _):
        height = host.peer._height
        if height and height.leader == host.number and height.agreement.lock and not hung:
            hung.append(host.peer.ctx.view.height)
            swarm.at(0, lambda: swarm.pause(host))

    swarm.observers.append(hang)
    swarm.expect(lambda: hung and swarm.view.height > hung[0], 60)
    swarm.wait(0.1)
    commits = [note for note in swarm.noted("committed") if note["height"] == hung[0]]
    assert len(commits) == 9 and all(note["round"] <= 1 for note in commits)


@pytest.mark.parametrize("peers", [4, 10])
def test_steps_go_on_when_gradients_suddenly_take_thousands_of_times_as_long(peers):
    swarm = WatchedSwarm(peers, gradient=0.002)
    swarm.advance(20)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 40
    assert swarm.advance(12, seconds=2000) < 12 * 2 * 40


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the deadline follows the stated times")
@pytest.mark.parametrize(("peers", "revision"), [(4, 2), (10, 1), (20, 2)])
def test_a_slowdown_of_all_machines_throws_no_job_away(peers, revision):
    swarm = WatchedSwarm(peers, gradient=0.5, revision=revision)
    swarm.advance(8)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 10
    swarm.expect(lambda: swarm.view.state.training.setbacks or swarm.step == 11)
    assert swarm.step == 11


def test_jobs_that_never_end_still_meet_a_deadline():
    swarm = WatchedSwarm(10, gradient=0.5)
    swarm.advance(8)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 1e6
    swarm.expect(lambda: swarm.view.state.training.setbacks, 120)


class Impatient(Attack):
    """Tells everybody that the round is over, unless an ally leads it."""

    def on_height(self):
        ctx, view = self.ctx, self.ctx.view
        signature = ctx.options.identity.bls_sign(view.domain.vote(view.height, 0, Phase.TIMEOUT, NO_SUBJECT))
        if view.leader(0) not in self.allies:
            self.send(self.victims, ctx.sign(Vote(view.height, 0, Phase.TIMEOUT, NO_SUBJECT, signature)))


def test_the_hostile_cannot_depose_a_leader(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "impatient", Impatient)
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="impatient")
    wishes = swarm.sent(Vote)
    swarm.advance(30)
    assert sum(vote.phase is Phase.TIMEOUT for _, _, vote in wishes) > 30
    assert not any(block.round for block in swarm.checker.blocks)


def with_a_greedy_voter(**options):
    """It begins at step 4, since the newest two blocks are never rationed."""
    return WatchedSwarm(7, hostile=[6], attack="greedy", first_step=4, delay=0.03, seed=2, **options)


def test_a_voter_gets_about_one_aggregate_a_step_from_each_peer():
    swarm = with_a_greedy_voter(options={"floats": 9_000_000})
    served = defaultdict(list)

    def observe(host, effect):
        if isinstance(effect, Send) and isinstance(effect.message, Give) and 6 in effect.to:
            served[host.number, host.peer.ctx.view.step].append(effect.blob.size)

    swarm.observers.append(observe)
    swarm.advance(6, seconds=600)
    aggregate = swarm.view.codec().columns * swarm.view.codec().size("slice")
    assert aggregate / 2 < max(map(sum, served.values()))
    # The blob that ends a ration goes out whole.
    assert max(sum(sizes[:-1]) for sizes in served.values()) < 1.1 * aggregate
    assert max(sizes[-1] for sizes in served.values()) < 3 * aggregate


def test_one_page_of_the_ledger_is_not_sent_to_a_peer_without_end():
    swarm = with_a_greedy_voter()
    pages = swarm.sent(Commits)
    swarm.advance(30)
    sent = Counter(host.number for host, send, page in pages if page.start == 1 and 6 in send.to)
    assert 1 <= max(sent.values()) <= 3


def test_a_voter_that_comes_back_without_its_disk_is_not_rationed():
    swarm = WatchedSwarm(3, delay=0.03, seed=2, options={"floats": 9_000_000})
    swarm.advance(12, seconds=600)
    host, step_seconds = swarm.hosts[2], swarm.hosts[0].peer.ctx.step_seconds
    swarm.restart([host], wipe=True)
    assert swarm.expect(lambda: swarm.step_of(host) >= 12, 600) < 4 * step_seconds


@pytest.mark.parametrize("seconds", [15, missed(10)])
@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_two_dead_leaders_are_replaced_while_the_gradients_are_made(seconds, mesh_peers):
    swarm = WatchedSwarm(21, delay=0.05, gradient=30, rules={"mesh_peers": mesh_peers})
    swarm.advance(3, seconds=1000)
    swarm.expect(lambda: swarm.checker.blocks[-1].seconds)  # The worst moment, a whole tick before the next.
    view = swarm.view
    for round in range(2):
        swarm.pause(swarm.hosts[view.leader(round)])
    assert swarm.run_until(lambda: swarm.view.height > view.height, seconds)
    assert swarm.checker.blocks[-1].round == 2
    swarm.advance(1, seconds=5 * 30)


def test_a_false_sum_does_not_displace_a_smaller_true_one_and_no_vote_counts_twice():
    swarm = WatchedSwarm(12)
    ctx, message = swarm.hosts[0].peer.ctx, b"message"
    tally = Tally(ctx, message, 0, lambda voters: len(voters) >= 6)

    def add(author, signers, named=None):
        signatures = [swarm.hosts[peer].identity.bls_sign(message) for peer in signers]
        return tally.add(author, ctx.view.verifier.bls_combine(signatures), frozenset(named or signers))

    assert not add(1, [1], named=range(5))
    assert not add(2, range(4)) and not add(3, range(2, 5)) and not add(10, [10])
    assert set(ctx.forgers) == {1}
    certificate = add(11, [11])
    assert bitmap.unpack(certificate.signers) == [0, 1, 2, 3, 10, 11]
    assert ctx.view.certificates.verify_bls([0, 1, 2, 3, 10, 11], message, certificate.signature)


@pytest.mark.parametrize("peers", [4, 7])
def test_a_quorum_leaves_a_dead_leaders_round_although_each_voter_takes_all_others_for_gone(peers):
    swarm = WatchedSwarm(peers, gradient=3)
    swarm.advance(3)
    swarm.wait(1)
    view = swarm.view
    swarm.crash(swarm.hosts[view.leader(0)], power=True)
    for peer in (host.peer for host in swarm.hosts if host.peer):
        others = view.voters - {peer.ctx.me}
        peer._carryover.missed_turns.update(dict.fromkeys(others, (view.height, view.state.clock)))
    swarm.advance(2, seconds=90)
