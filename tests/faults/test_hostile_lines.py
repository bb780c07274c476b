"""What the hostile can do to lines by coming and going, and to leaders by the form of their words."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.step.column import Column
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.types.statements import Call, Checked, Result
from swarmgrad.tasks.builtin.synthetic import SyntheticTask

LIE = bytes([1] * 32)


def in_a_long_step(peers):
    swarm = WatchedSwarm(peers)
    swarm.advance(2, swarm.hosts)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 3000
    swarm.wait(2)
    return swarm


def test_a_member_that_goes_in_the_middle_of_a_step_keeps_its_place_in_every_line():
    """Leaders know the lines by then, and can make a member look absent."""
    swarm = in_a_long_step(14)
    line, step = list(swarm.checker.view.lines.line(0)), swarm.step
    for peer in line[:3]:
        swarm.give_notice(swarm.hosts[peer])
    assert swarm.run_until(lambda: swarm.checker.view.grid.voters.isdisjoint(line[:3]), 400)
    assert swarm.step == step and list(swarm.checker.view.lines.line(0)) == line


@pytest.mark.parametrize("author", [12, 13], ids=["as checker", "as author"])
def test_an_ally_that_has_left_the_roll_since_the_draw_adds_nothing_to_a_lie(author):
    """Two of fourteen may be hostile, but only one of the thirteen who stay."""
    swarm = in_a_long_step(14)
    step = swarm.step
    swarm.leave([swarm.hosts[13]], 200, for_good=True)
    assert swarm.run_until(lambda: swarm.checker.view.hostile == 1, 400) and swarm.step == step
    assert not swarm.checker.view.lines.confirms(author, {12, 13})

    swarm.wait(1)
    reports = swarm.hosts[0].peer._cell._reports
    stage, spec = reports._stage, reports.spec(12)
    word = Checked(stage.height, stage.step, spec.state_hash, (Result(12, spec.effort, spec.draw, LIE),))
    for ally in 12, 13:
        reports.add(stage.view.domain.sign(swarm.hosts[ally].identity, ally, bytes(8), word))
    assert 12 in reports.backers(12, LIE) and not reports.confirms(12, LIE)


def test_a_word_that_cannot_be_accused_spoils_no_veto(monkeypatch):
    """Each leader asks whole committees, and the liars answer first."""

    def answer(column, *query, on_query=Column.on_query):
        column._stage.scope.after(0.02 * (column._stage.ctx.me < 17), lambda: on_query(column, *query))

    monkeypatch.setattr("swarmgrad.protocol.step.referee.WITNESSES", 20)
    monkeypatch.setattr(Column, "on_query", answer)
    skirmish = Skirmish("swarmgrad.lab.attacks.checks:Spoiler", 20, 2).run()
    assert skirmish.lies and not any(block.round for block in skirmish.checker.blocks)


def test_a_lie_in_the_first_exchange_after_a_pause_is_refuted_at_once():
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip", rules={"min_peers": 8})
    swarm.wait(3)
    swarm.join(Profile())
    swarm.advance(1)
    assert swarm.noted("accused") and not any(block.round for block in swarm.checker.blocks)


def test_the_next_leader_cannot_call_off_the_checks_of_this_round():
    attempts = 0
    for seed in range(4):  # In one run of twelve, no attacker is ever the next leader.
        skirmish = Skirmish("swarmgrad.lab.attacks.checks:Dismiss", 14, 16, seed=seed, gradient_seconds=1)
        calls = WatchedSwarm.sent(skirmish.simulation, Call)
        skirmish.run()
        assert not any(block.round for block in skirmish.checker.blocks)
        attempts += len(calls)
    assert attempts >= 4


def test_a_leader_cannot_swamp_an_honest_author_of_a_task_that_is_not_exact(monkeypatch):
    """Hostile leaders overlook all that confirms member 0."""

    def partisan(reports, author, root, confirms=Reports.confirms):
        stage = reports._stage
        blind = author == 0 and stage.step > 1 and stage.leader == stage.ctx.me in skirmish.attackers
        return not blind and confirms(reports, author, root)

    monkeypatch.setattr(Reports, "confirms", partisan)
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    machines = [Profile(1, delay_seconds=0.03, upload_bytes_per_second=20e6 / 8) for _ in range(14)]
    options = {"machines": machines, "task_options": {"floats": 4000}, "scale": 2000}
    for seed in range(4):
        skirmish = Skirmish("swarmgrad.lab.attacks.checks:Disown", 14, 30, seed, **options)
        assert 0 not in skirmish.run_until(lambda s=skirmish: 0 in s.suspended, further=1).suspended
