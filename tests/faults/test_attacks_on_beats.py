"""A long step gives the hostile many turns. They can use them to stop neither the step nor the clock."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from swarmgrad.lab import watched
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.disputes.mempool import Mempool
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.statements import Plan


@pytest.fixture(autouse=True)
def few_heartbeats(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 2)


@pytest.fixture
def with_hostile_leader(monkeypatch):
    def make(peers, meddle):
        """From the second step on, the last member leads every third block."""
        swarm, liar = WatchedSwarm(peers, gradient=150, options={"floats": 64}), peers - 1
        swarm.checker.hostile = frozenset({liar})
        usual, review, drawn = swarm.advance(1, seconds=1000), Leader.review, View.leader
        first = swarm.checker.view.height + 1

        def lead(leader):
            stage = leader._stage
            if stage.ctx.me == stage.leader == liar and leader._proposed < stage.round:
                meddle(leader)
            review(leader)

        def lucky(view, round):
            return liar if view.height > first and not (view.height % 3 or round) else drawn(view, round)

        monkeypatch.setattr(Leader, "review", lead)
        monkeypatch.setattr(View, "leader", lucky)
        return swarm, usual

    return make


def longest_gap(swarm):
    times = [time for time, number, note in swarm.notes if number == 0 and note.event == "committed"]
    return max(later - earlier for earlier, later in pairwise([*times, swarm.now]))


def is_redrawn(swarm):
    return any(block.redraw for block in swarm.checker.blocks)


def propose(leader, slices):
    referee = leader._cell.referee
    referee.rule(slices)
    if not referee._unknown:
        leader._propose(Work(leader._stage.view.radii, slices, confirmations.pack(referee._words())), ())


def propose_before_the_checks(leader):
    if slices := leader._slices():
        propose(leader, slices)


def propose_a_slice_that_nobody_has(leader):
    if slices := leader._slices():
        last = slices[-1]
        propose(leader, (*slices[:-1], replace(last, outcome=replace(last.outcome, digest=bytes(32)))))


def plan_nothing(leader):
    stage = leader._stage
    if leader._planned < stage.round:
        leader._planned = leader._proposed = stage.round
        columns = (((0, bytes(16)),),) * stage.grid.columns
        stage.ctx.send([stage.ctx.me], stage.ctx.sign(Plan(stage.view.height, stage.round, columns)))
        stage.voting.after(1, leader.resign)


@pytest.mark.parametrize("meddle", [propose_before_the_checks, propose_a_slice_that_nobody_has])
def test_a_step_that_cannot_pass_does_not_stop_the_beats(with_hostile_leader, meddle):
    swarm, usual = with_hostile_leader(20, meddle)
    swarm.advance(1, seconds=1.5 * usual)
    assert any(block.round for block in swarm.checker.blocks), "no proposal was refused"
    assert longest_gap(swarm) < 70 and not is_redrawn(swarm)


def test_false_plans_do_not_renew_the_wait_for_a_plan_that_cannot_be_made(with_hostile_leader, monkeypatch):
    (swarm, usual), plan = with_hostile_leader(7, plan_nothing), Planner.plan
    monkeypatch.setattr(Planner, "plan", lambda planner: plan(planner) if is_redrawn(swarm) else None)
    swarm.advance(1, seconds=15 * usual)
    assert is_redrawn(swarm)


def test_beats_do_not_renew_the_wait_for_slices_that_never_come(with_hostile_leader, monkeypatch):
    (swarm, usual), saved = with_hostile_leader(7, lambda _: None), AggregateStore.saved
    monkeypatch.setattr(
        AggregateStore,
        "saved",
        lambda store, step, work: (step != 2 or is_redrawn(swarm)) and saved(store, step, work),
    )
    secure = AggregateStore.secure
    monkeypatch.setattr(
        AggregateStore,
        "secure",
        lambda store, step, *more: (step != 2 or is_redrawn(swarm)) and secure(store, step, *more),
    )
    swarm.advance(1, seconds=6 * usual)
    assert is_redrawn(swarm) and longest_gap(swarm) < 70


def test_beats_go_on_while_voters_refuse_the_redraw_that_each_leader_wants(monkeypatch):
    swarm = WatchedSwarm(7, gradient=600, options={"floats": 64})
    swarm.wait(30)
    monkeypatch.setattr(Leader, "_lead_step", Leader._abandon)
    swarm.wait(300)
    assert longest_gap(swarm) < 70 and not is_redrawn(swarm)


def test_the_odds_of_a_step_allow_for_each_draw_that_a_hostile_leader_could_have_chosen():
    swarm = WatchedSwarm(7, options={"floats": 64})
    swarm.advance(1)
    quick = swarm.checker.view.odds
    for host in swarm.hosts:
        host.profile.gradient_seconds = 300
    assert swarm.run_until(lambda: swarm.checker.view.state.beats > 10, 3000)
    swarm.advance(1, seconds=3000)
    beats = swarm.checker.view.state.beats
    swarm.advance(1, seconds=3000)
    turns = (swarm.checker.view.state.beats - beats) / 7
    assert turns > 3 and quick / swarm.checker.view.odds == 1 + round(turns)


def test_two_members_that_take_turns_at_a_seat_do_not_stop_a_thin_swarm(monkeypatch):
    swarm, own, liars = WatchedSwarm(24, options={"floats": 20_000}, delay=0.02), Mempool._own, {22, 23}
    swarm.checker.hostile = frozenset(liars)
    for sleepers in swarm.hosts[9:14], swarm.hosts[14:18], swarm.hosts[18:22]:
        swarm.advance(3)
        swarm.leave(sleepers, 60)
    swarm.leave([last := swarm.hosts[23]], 60, for_good=True)
    swarm.advance(8)
    for host in swarm.hosts:
        host.profile.gradient_seconds, host.profile.upload_bytes_per_second = 10, 20_000
    swarm.advance(2, seconds=1000)
    usual = swarm.advance(1, seconds=1000)

    def take_turns(mempool):
        ctx = mempool._ctx
        if ctx.me not in liars:
            return own(mempool)
        seated = ctx.me in ctx.view.grid.voters
        presence = replace(ctx.membership.presence, leaving=seated, for_good=seated)
        return [ctx.sign(presence)] if seated != roll.has_left(ctx.view.state, ctx.me) else []

    monkeypatch.setattr(Mempool, "_own", take_turns)
    swarm.start(last)
    assert swarm.run_until(lambda: len(swarm.checker.view.state.membership.returned_at) == 2, 2 * usual)
    for _ in range(2):
        swarm.advance(2, seconds=8 * usual)
    assert len(swarm.noted("readmitted", swarm.hosts[0])) > 8, "they did not take turns"


def test_a_presence_that_was_kept_back_for_ten_minutes_seats_no_dead_member(monkeypatch):
    swarm, own = WatchedSwarm(8, options={"floats": 64}), Mempool._own
    swarm.advance(2)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 3600
    swarm.wait(60)
    ctx = swarm.hosts[6].peer.ctx
    spare = ctx.sign(ctx.membership.presence)
    swarm.crash(swarm.hosts[6])
    swarm.wait(600)
    if 6 in swarm.checker.view.grid.voters:
        pytest.fail("it never lost its seat")
    monkeypatch.setattr(Mempool, "_own", lambda pool: own(pool) + [spare] * (pool._ctx.me == 7))
    assert not swarm.run_until(lambda: 6 in swarm.checker.view.grid.voters, 200)


@pytest.mark.parametrize("seed", [10, 14, 18])
def test_two_flooders_in_a_committee_of_four_do_not_double_a_step(monkeypatch, seed):
    """A trickle of forgeries has them ignored as surely as a flood, and is far quicker to simulate."""
    trickle = {"settings": {"size": 1, "per_second": 0.5}}
    monkeypatch.setattr(watched, "parts_for", lambda name, **given: parts_for(name, **given | trickle))
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)
    swarm = WatchedSwarm(
        14, hostile=[12, 13], attack="flood", gradient=100, seed=seed, options={"floats": 64}
    )
    assert max(swarm.advance(1, seconds=4000) for _ in range(6)) < 2 * 400
