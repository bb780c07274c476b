"""Single steps in which one member of each line trains, on the batches of all of it."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from swarmgrad.protocol.rules.parts.lines import SPARE_MISSES
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations, gradients
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.types.statements import Input

from swarmgrad.lab.attacks import BUILT_IN, colluders
from swarmgrad.lab.attacks.choosy import choosing
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.schedules import FewSchedule
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.core_jobs import Queue
from swarmgrad.protocol.rules.state import leaders
from swarmgrad.protocol.types.run import Rules
from swarmgrad.tasks.builtin import synthetic

ATTACKS = [*sorted(BUILT_IN), *(f"{colluders.__name__}:{kind.__name__}" for kind in colluders.ALL)]


def swarm_of(peers, **options):
    return WatchedSwarm(peers, rules={"few_train": True}, **options)


@pytest.mark.parametrize(
    ("peers", "trainers", "batches"), [(1, 1, 1), (5, 5, 1), (6, 3, 2), (16, 5, 3), (20, 5, 4), (100, 9, 11)]
)
def test_a_step_holds_nearly_as_many_batches_as_if_all_trained(peers, trainers, batches):
    view = swarm_of(peers).checker.view
    seeds = {seed for peer in view.authors for seed in gradients.due(view, peer, b"").batch_seeds}
    assert (len(view.authors), view.batches, len(seeds)) == (trainers, batches, trainers * batches)
    assert view.few_train == (batches > 1)


def test_a_trainer_sends_the_mean_of_its_batches():
    swarm = swarm_of(20)
    swarm.advance(1, swarm.hosts)
    view, engine = swarm.checker.view, swarm.hosts[0].engine
    spec, at = gradients.due(view, min(view.authors), b""), engine.model.parameters
    each = [swarm.task.gradient(at, seed, 1).copy() for seed in spec.batch_seeds]
    np.testing.assert_allclose(engine.gradient(at, spec), np.mean(each, 0), atol=1e-6)
    assert not np.allclose(each[0], each[1])


@pytest.mark.parametrize("seed", range(6))
def test_the_radius_is_as_if_all_trained(monkeypatch, seed):
    """Without the task's two or three busy values, which leave each input's length to chance."""
    even = np.minimum(synthetic._steepness_table(), 1.5)
    monkeypatch.setattr(synthetic, "_steepness_table", lambda: even)
    swarms = [
        WatchedSwarm(20, seed=seed, rules={"few_train": few}, options={"floats": 4096})
        for few in (False, True)
    ]
    for swarm in swarms:
        swarm.advance(12)
    everybody, few = (swarm.checker.view.gauges.whole for swarm in swarms)
    assert few == pytest.approx(everybody, rel=0.15)


def test_all_train_while_the_swarm_is_too_small_to_share_lines():
    swarm = swarm_of(6)
    swarm.advance(3)
    swarm.leave(swarm.hosts[5:], 60)
    swarm.advance(6)
    assert not swarm.checker.view.few_train
    swarm.start(swarm.hosts[5])
    assert swarm.run_until(lambda: swarm.checker.view.few_train, 120)
    swarm.advance(3, swarm.hosts)
    for view, work in simulated_records(swarm).works():
        assert 3 <= view.batches * sum(map(work.share_of, view.authors)) <= 6


@pytest.mark.parametrize("local_steps", [1, 2])
def test_a_batch_that_its_trainer_withholds_is_soon_used_by_another(local_steps):
    options = {"floats": 64, "local_steps": local_steps}
    swarm = swarm_of(14, hostile=[12, 13], attack="lurk", options=options)
    swarm.advance(24)
    drawn, used = {}, {}
    for view, work in simulated_records(swarm).works():
        for spec in (gradients.due(view, peer, b"") for peer in view.authors):
            for seed in spec.batch_seeds:
                assert seed not in used
                drawn.setdefault(seed, spec.step)
                used |= {seed: spec.step} if work.share_of(spec.peer) else {}
    delays = {used[seed] - step for seed, step in drawn.items() if step <= 12}
    assert {0, 4} <= delays <= {0, 4, 8, 12}


@pytest.mark.parametrize("role", ["trainer", "slow trainer", "leader"])
def test_whoever_leaves_out_gradients_by_choice_runs_out_of_turns(role, monkeypatch):
    swarm = swarm_of(7, options={"floats": 64})
    slow = {6} if role == "slow trainer" else ()  # It owes no checks, so no leader can name it as silent.
    monkeypatch.setattr(Contributor, "_fit_round", lambda own: own._ctx.me in slow and own._announce(4))

    def lean(stage, peer):
        disliked = gradients.due(stage.view, peer, b"").rounding_key[0] % 2
        return -1 if disliked and (peer == 6) != (role == "leader") else 0

    with choosing({6}, lean):
        swarm.advance(300)
    works = list(simulated_records(swarm).works())
    assert (works[-1][0].effort(6) == 4) == bool(slow)
    unused = sum(not work.share_of(peer) for view, work in works for peer in view.authors)
    assert 3 < unused <= 16


def test_what_hostile_leaders_alone_leave_out_costs_its_trainer_no_turn(monkeypatch):
    monkeypatch.setattr(View, "leader", lambda view, round: (12, 1, 13, 2)[(view.height + round) % 4])
    swarm, victim = swarm_of(14, options={"floats": 64}), 0
    with choosing({12, 13}, lambda _, peer: -(peer == victim)):
        swarm.advance(60)
    works = list(simulated_records(swarm).works())
    assert not any(view.withholders for view, _ in works)
    assert sum(victim in view.authors and not work.share_of(victim) for view, work in works) > SPARE_MISSES


def test_a_trainer_that_withholds_only_under_the_same_leader_runs_out_of_turns(monkeypatch):
    """Peers 0 and 1 rank first, and keep their turns, as where several such trainers raise the allowance."""
    monkeypatch.setattr(leaders, "digest", lambda seeded: seeded[-1] ^ seeded[0] % 2)
    monkeypatch.setattr(leaders, "forfeits", SimpleNamespace(excess=lambda *_: {}))
    swarm = swarm_of(7, options={"floats": 64})
    monkeypatch.setattr(Contributor, "_fit_round", lambda own: own._ctx.me == 6 and own._announce(4))
    with choosing({6}, lambda stage, _: -(stage.view.leader(0) == 0)):
        swarm.advance(100, seconds=600)
    works = list(simulated_records(swarm).works())
    assert 0 < sum(6 in view.authors and not work.share_of(6) for view, work in works) <= 16
    assert any(view.leader(0) == 0 for view, _ in works[-20:])


def test_trainers_cannot_leave_the_hostile_over_a_third_of_the_first_turns():
    view, hostile = swarm_of(14).checker.view, {12, 13}
    for barred, expected in (range(8), range(8, 14)), (range(9), range(14)):
        firsts = set()
        for beacon in range(200):
            state = replace(view.state, beacon=bytes([beacon]), height=0)
            state.membership.seen = [1] * 14
            order = leaders.leader_order(state, view.grid.voters, barred, owners_are_scarce=False)
            firsts.add(order.leader(0))
        assert firsts == set(expected) and len(firsts) >= 3 * len(hostile)


@pytest.mark.parametrize("attack", ATTACKS)
def test_an_attack_breaks_no_promise(attack):
    skirmish = Skirmish(attack, 14, 16, rules=Rules(few_train=True)).run()
    assert skirmish.banned.keys() <= skirmish.attackers


@pytest.mark.parametrize("seed", range(12))
def test_a_schedule_of_faults(seed):
    FewSchedule(seed).run()


def test_an_archive_holds_each_input_of_its_own_that_counts_although_it_is_killed_as_it_sends_it():
    swarm = swarm_of(6, archive=True)
    words = swarm.sent(Input)
    for _ in range(6):
        swarm.advance(2, swarm.hosts)
        words.clear()
        assert swarm.run_until(lambda: bool(words), 10)
        host = words[0][0]
        host.queues[Queue.DISK].clear()  # Its disk is too slow for these, while its word is on the way.
        swarm.wait(0.02)
        swarm.restart([host])
    swarm.advance(2, swarm.hosts)
    assert len(list(simulated_records(swarm).steps())) >= 14


def test_an_honest_member_has_made_every_input_although_attackers_are_half_of_the_trainers():
    swarm = swarm_of(14, hostile=[12, 13], attack="accomplice", options={"floats": 64})
    swarm.advance(300)
    made = {(n["step"], n["peer"], n["root"]) for h in swarm.hosts[:12] for n in swarm.noted("checked", h)}
    crowded = 0
    for view, work in simulated_records(swarm).works():
        used, roots = set(filter(work.share_of, range(14))), confirmations.unpack(work.roots)
        assert {(view.state.training.step + 1, p, roots[p][:8].hex()) for p in used & {12, 13}} <= made
        crowded += 2 * len(used & {12, 13}) >= len(used)
    assert crowded


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its batches are rounded afresh")
def test_a_gradient_that_is_left_out_comes_back_with_its_rounding_error(monkeypatch):
    swarm, plan = swarm_of(14), Planner.plan
    victim = min(swarm.checker.view.authors)
    with monkeypatch.context() as picky:
        picky.setattr(Planner, "plan", lambda me: (columns := plan(me)) and tuple(c[1:] for c in columns))
        swarm.advance(1, swarm.hosts)
    (root,) = {note["root"] for note in swarm.noted("checked") if note["peer"] == victim}
    swarm.advance(8)
    later = [confirmations.of_step(*step) for step in simulated_records(swarm).works()][1:]
    assert root in {used[:8].hex() for roots in later for used in roots.values()}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two of four trainers can be hostile")
def test_most_inputs_of_each_step_are_honest():
    swarm = swarm_of(14, hostile=[12, 13], attack="accomplice")
    for _ in range(300):
        swarm.advance(1)
        work = [block.work for block in swarm.checker.blocks if block.work][-1]
        assert sum(map(work.share_of, range(12))) > work.share_of(12) + work.share_of(13)


def test_the_log_says_how_many_batches_a_trainer_has_computed():
    swarm = WatchedSwarm(16, rules={"few_train": True})
    each = swarm.checker.view.batches
    swarm.advance(1)
    assert each > 1 and {note.get("batches") for note in swarm.noted("computed")} == {each}
