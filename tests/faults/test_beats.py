"""Seats follow the clock while a long step is computed, and neither that nor its many leaders waste work."""

from collections import Counter
from itertools import islice

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.types.statements import Call, Plan

from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.records import Signed


@pytest.fixture(autouse=True)
def few_heartbeats(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)


def slow_swarm(peers, seconds, local_steps=8, **options):
    swarm = WatchedSwarm(peers, options={"floats": 64, "local_steps": local_steps}, **options)
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds
    return swarm


def assert_nothing_was_computed_twice(swarm):
    work = Counter(
        (number, note.fields["step"], note.fields.get("peer"))
        for _, number, note in swarm.notes
        if note.event in ("computed", "checked")
    )
    assert set(work.values()) == {1}


@pytest.mark.parametrize("local_steps", [1, 8])
def test_a_seat_is_freed_and_taken_again_within_a_step_whose_work_goes_on(local_steps):
    swarm, calm = slow_swarm(14, 400, local_steps), slow_swarm(14, 400, local_steps)
    swarm.wait(30)
    first, sleeper = swarm.checker.view, swarm.hosts[5]
    swarm.crash(sleeper, power=True)
    assert swarm.run_until(lambda: 5 not in swarm.checker.view.grid.voters, 220)
    between = swarm.checker.view
    swarm.start(sleeper)
    assert swarm.run_until(lambda: 5 in swarm.checker.view.grid.voters, 90)
    for view in between, swarm.checker.view:
        assert view.state.training.step == 0 and view.authors == first.authors & view.grid.voters
        for author in view.authors:
            assert view.dues.batch(author).draw == first.dues.batch(author).draw
            assert list(view.lines.line(author)) == list(first.lines.line(author))
    swarm.advance(1, seconds=calm.advance(1, seconds=4000) + 400 - swarm.now)
    assert_nothing_was_computed_twice(swarm)


def test_the_checks_of_a_member_that_then_sleeps_reach_later_leaders():
    def holds_its_report():
        leader = swarm.hosts[swarm.checker.view.leader(0)].peer
        return leader and leader._cell and quick.number in leader._cell._reports.checking

    swarm = slow_swarm(14, 600, 1)
    quick = swarm.hosts[3]
    quick.profile.gradient_seconds = 1
    swarm.wait(30)
    swarm.crash(quick, power=True)
    swarm.wait(100)
    turns = [swarm.wait(20) or bool(holds_its_report()) for _ in range(2)]
    assert all(turns)


def test_a_crowd_is_admitted_in_one_beat_and_seated_within_the_step():
    swarm = slow_swarm(14, 1000)
    swarm.wait(21)
    for _ in range(28):
        swarm.join(Profile(1000))
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 42, 120)
    admitted = [sum(isinstance(entry, Application) for entry in b.entries) for b in swarm.checker.blocks]
    assert max(admitted) == 28 and swarm.step == 0


def test_distant_voters_keep_their_seats_by_one_summed_signature():
    swarm = slow_swarm(10, 1000)
    for host in swarm.hosts[8:]:
        host.profile.delay_seconds = 0.2
    swarm.wait(30)
    view, start = swarm.checker.view, len(swarm.checker.blocks)
    swarm.wait(300)
    blocks = swarm.checker.blocks[start:]
    assert not swarm.noted("evicted") and not any(isinstance(e, Signed) for b in blocks for e in b.entries)
    assert all(
        {8, 9} <= {*bitmap.unpack(b.present.signers), *bitmap.unpack(b.parent_certificate.signers)}
        for b in blocks
    )
    for signers in range(10), [10]:
        forged = replace(blocks[0], present=replace(blocks[0].present, signers=bitmap.pack(signers)))
        with pytest.raises(Invalid):
            ledger.extend(view, ledger.sealed(view, forged))


def regroup(leader):
    stage = leader._stage
    leader.beat = lambda **_: leader._proposed < stage.round and leader._propose(None, (), hashed=False)


def hurry(leader):
    leader._propose(None, (), interlude=True, hashed=False)


def run_the_clock(leader):
    leader._stage.ctx.stopwatch.tick = lambda _: 3600
    hurry(leader)


def redraw(leader):
    leader._abandon()


def plan_nothing(leader):
    stage = leader._stage
    columns = (((0, bytes(16)),),) * stage.grid.columns
    stage.ctx.send([stage.ctx.me], stage.ctx.sign(Plan(stage.view.height, stage.round, columns)))
    stage.voting.after(1, leader.resign)


def call_off_the_checks(leader):
    stage = leader._stage
    stage.router.spread(stage.ctx.me, stage.ctx.sign(Call(stage.view.height, stage.round, 1, ())))


@pytest.mark.parametrize("meddle", [regroup, hurry, run_the_clock, redraw, plan_nothing, call_off_the_checks])
def test_hostile_leaders_of_beats_neither_delay_the_step_nor_evict_anybody(meddle, monkeypatch):
    review, drawn, hostile, turns = Leader.review, View.leader, range(17, 20), set()

    def lead(leader):
        stage = leader._stage
        turn = stage.view.height, stage.round
        if stage.ctx.me == stage.leader in hostile and turn not in turns and stage.is_long:
            turns.add(turn)
            meddle(leader)
        review(leader)

    def lucky(view, round):
        return hostile[round] if view.height in (3, 6, 9) and round < 3 else drawn(view, round)

    monkeypatch.setattr(Leader, "review", lead)
    monkeypatch.setattr(View, "leader", lucky)
    swarm = slow_swarm(20, 300)
    swarm.checker.hostile = frozenset(hostile)
    assert swarm.run_until(lambda: swarm.step == 1, 1100)
    blocks, state = swarm.checker.blocks, swarm.checker.view.state
    assert len(turns) >= 2 and not swarm.noted("evicted")
    assert state.clock <= swarm.now and len(blocks) <= swarm.now / 18 + 1
    assert all(block.seconds or block.round for block in blocks[:-1])
    assert not any(block.redraw for block in blocks) and not state.training.lapses
    assert all(block.interlude for block in islice(blocks, 400 // 20, len(blocks) - 1))
    assert_nothing_was_computed_twice(swarm)


def test_beats_do_not_renew_the_wait_for_a_plan_that_cannot_be_made(monkeypatch):
    swarm, plan = slow_swarm(7, 100, local_steps=1), Planner.plan
    swarm.advance(1, seconds=1000)

    def is_redrawn():
        return any(block.redraw for block in swarm.checker.blocks)

    monkeypatch.setattr(Planner, "plan", lambda planner: plan(planner) if is_redrawn() else None)
    swarm.advance(1, seconds=3000)
    assert is_redrawn()
