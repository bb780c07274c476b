"""What a member lets lapse has an effect only beyond what chance does to the others."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.parts.debts import KEEP_STEPS, LANES
from swarmgrad.protocol.rules.parts.forfeits import excess
from swarmgrad.protocol.rules.state.leaders import SPARE_TURNS
from swarmgrad.protocol.step.contributor import Contributor


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ({}, {}),
        ({0: 3, 1: 1}, {0: 3, 1: 1}),
        ({0: 9, 1: 4, 2: 2}, {0: 5}),
        (dict.fromkeys(range(9), 50), {}),
    ],
    ids=["nobody", "a few", "over a third", "everybody"],
)
def test_the_allowance_is_twice_what_a_third_of_the_members_have_reached(counts, expected):
    assert excess(counts, range(9)) == expected


def test_a_leader_that_gives_up_its_turns_gets_no_more():
    swarm = WatchedSwarm(8, hostile=[7], attack="stall")
    swarm.advance(100)
    assert swarm.checker.view.state.lost_turns == {7: SPARE_TURNS + 1}
    assert not any(block.round for block in swarm.checker.blocks[-30:])


def test_members_without_a_vote_do_not_raise_their_own_allowance():
    counts = dict.fromkeys(range(6, 24), 5) | {0: 1, 1: 1}
    assert excess(counts, range(6)) == dict.fromkeys(range(6, 24), 3)


def voters_beside_the_first_of_200_invited(voters, invited):
    swarm = WatchedSwarm(voters, gradient=1, rules={"max_invitations": 1000})
    swarm.advance(2)
    swarm.feed(swarm.hosts[0], fx.Issued(200))
    swarm.advance(2)
    swarm.advance(6, [swarm.join(Profile(1)) for _ in range(invited)])
    return swarm


def test_members_without_a_vote_shed_no_more_batches_together_than_one_could(monkeypatch):
    swarm, send = voters_beside_the_first_of_200_invited(4, 6), Contributor._send
    disliked = {peer: swarm.step + peer for peer in range(4, 10)}

    def withhold(own, stage, slices):
        if stage.view.dues.batch(stage.ctx.me).step == disliked.get(stage.ctx.me):
            return own._abstain(stage, slices)
        return send(own, stage, slices)

    monkeypatch.setattr(Contributor, "_send", withhold)
    swarm.advance(KEEP_STEPS + 3 * LANES, seconds=600)
    assert swarm.checker.view.state.training.waivers == {4: 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each seat brings three places without a vote")
def test_the_first_of_many_invited_never_outnumber_the_voters():
    swarm = voters_beside_the_first_of_200_invited(6, 8)
    work = [block.work for block in swarm.checker.blocks if block.work][-1]
    assert sum(map(work.share_of, range(6))) > sum(map(work.share_of, range(6, 14)))


def test_a_leader_that_passes_its_turns_by_early_interludes_soon_loses_them(monkeypatch):
    """Behind NAT, voters cannot tell that nobody has died. It knows the draw that its step would give."""
    swarm, review = WatchedSwarm(8, hidden=range(2, 8), options={"floats": 64}), Leader.review
    swarm.checker.hostile = frozenset({7})

    def passing(leader):
        if leader._stage.ctx.me == 7:
            leader.beat(may_regroup=False)
        review(leader)

    monkeypatch.setattr(Leader, "review", passing)
    swarm.advance(150)
    assert swarm.checker.view.state.lost_turns == {7: SPARE_TURNS + 1}
    assert all(block.work for block in swarm.checker.blocks[-30:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a beat that is due costs no turn")
def test_a_leader_that_lets_a_timely_beat_replace_its_step_loses_its_turn(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 2)
    swarm, propose, passed = WatchedSwarm(7, gradient=30, options={"floats": 64}), Leader._propose, set()
    swarm.checker.hostile = frozenset({6})

    def withholding(leader, work, *given, **named):
        if work and leader._stage.ctx.me == 6:
            return passed.add(leader._stage.view.height)
        return propose(leader, work, *given, **named)

    monkeypatch.setattr(Leader, "_propose", withholding)
    swarm.run_until(lambda: swarm.step >= 60, 10_000)
    assert len(passed) <= SPARE_TURNS + 1
