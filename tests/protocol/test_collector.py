"""A large swarm's votes reach the leader as sums, and no collector can stop or falsify a certificate."""

from collections import Counter

import pytest
from swarmgrad.protocol.consensus.collector import Collector
from swarmgrad.protocol.types.statements import Claim, Holdings

from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.consensus import collector
from swarmgrad.protocol.consensus.tally import Tally
from swarmgrad.protocol.consensus.voter import Voter
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.messages import read_sent
from swarmgrad.protocol.types.net_messages import Routed

PEERS = 60


@pytest.fixture(autouse=True)
def small_swarms_collect(monkeypatch):
    monkeypatch.setattr(collector, "FEWEST_VOTERS", PEERS // 2)


def on_a_grid(**options):
    return WatchedSwarm(PEERS, rules={"mesh_peers": 10}, **options)


def test_a_leader_reads_no_single_vote_from_another_committee(monkeypatch):
    read, on_vote = Counter(), Voter.on_vote

    def count(voter, signed, vote):
        stage = voter._stage
        if stage.leader == stage.ctx.me and signed.signer not in stage.grid.column_voters[stage.column]:
            read[bool(vote.summed)] += 1
        on_vote(voter, signed, vote)

    monkeypatch.setattr(Voter, "on_vote", count)
    swarm = on_a_grid()
    swarm.advance(5)
    assert read[True] and not read[False] and not swarm.noted("round")


@pytest.mark.parametrize("attack", ["false-reports", "lurk", "selective"])
def test_collectors_that_spoil_or_drop_sums_cost_no_honest_leader_its_round(attack):
    hostile = range(PEERS - 9, PEERS)
    swarm, leaders = on_a_grid(hostile=hostile, attack=attack), {}
    swarm.advance(4)
    for _ in range(8):
        leaders[swarm.checker.view.height] = swarm.checker.view.leader(0)
        swarm.advance(1)
    blocks = [block for block in swarm.checker.blocks if leaders.get(block.height, PEERS) < hostile[0]]
    assert blocks and not any(block.round for block in blocks)
    assert all(host.peer.ctx.forgers <= set(hostile) for host in swarm.hosts[: hostile[0]])


def test_steps_go_on_without_any_collector(monkeypatch):
    swarm = on_a_grid()
    swarm.advance(3)
    monkeypatch.setattr(Collector, "on_vote", lambda *_: None)
    routed = swarm.sent(Routed)
    swarm.advance(3)
    repeated = {type(read_sent(message.signed)) for _, _, message in routed if message.detour}
    assert not swarm.noted("round") and Vote in repeated and repeated.isdisjoint([Holdings, Claim])


def test_a_dead_leaders_successor_gets_sums_too():
    swarm = on_a_grid()
    swarm.advance(3)
    votes, height = swarm.sent(Vote), swarm.checker.view.height + 1
    swarm.run_until(lambda: swarm.checker.view.height == height, 60)
    swarm.crash(swarm.hosts[swarm.checker.view.leader(0)])
    swarm.advance(2)
    assert any(vote.summed and vote.round == 1 for _, _, vote in votes)


def test_a_false_sum_does_not_displace_a_smaller_true_one_and_no_vote_counts_twice():
    swarm = on_a_grid()
    ctx, message = swarm.hosts[0].peer.ctx, b"message"
    tally = Tally(ctx, message, 0, lambda voters: len(voters) >= 6)

    def add(author, signers, named=None):
        signatures = [swarm.hosts[peer].identity.bls_sign(message) for peer in signers]
        return tally.add(author, ctx.view.verifier.bls_combine(signatures), frozenset(named or signers))

    assert not add(1, [1], named=range(5))
    assert not add(2, range(4)) and not add(3, range(2, 5)) and not add(10, [10])
    assert ctx.forgers == {1}
    certificate = add(11, [11])
    assert bitmap.unpack(certificate.signers) == [0, 1, 2, 3, 10, 11]
    assert ctx.view.certificates.verify_bls([0, 1, 2, 3, 10, 11], message, certificate.signature)


def test_a_sum_holds_a_majority_of_its_signers_committee_and_nobody_else():
    swarm = on_a_grid()
    swarm.advance(1, swarm.hosts)
    peer = swarm.hosts[0].peer
    stage = peer._height.stage
    mine, other = stage.grid.column_voters[stage.column], stage.grid.column_voters[stage.column - 1]

    def voters_in(summed):
        vote = Vote(stage.height, 0, Phase.AUDITED, bytes(32), bytes(48), None, summed)
        return Collector(stage).voters_in(peer.ctx.sign(vote), vote)

    assert voters_in(bitmap.pack(mine)) == set(mine)
    for summed in bytes(1), bitmap.pack([0]), bitmap.pack(other), bitmap.pack([*mine, other[0]]):
        with pytest.raises(Invalid):
            voters_in(summed)
