"""A flaky task or device, or one that differs from all others, does not empty the swarm."""

import numpy as np
import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.membership import shortage
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.trials import cases, fitness
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


@pytest.fixture(params=[True, False], ids=["exact", "inexact"])
def exact(request, monkeypatch):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", request.param)
    return request.param


def alter(host, change):
    """Until its next start, this machine's gradients pass through `change`."""
    compute = host.engine.gradient
    host.engine.gradient = lambda parameters, spec: change(compute(parameters, spec), spec)


def noisy(seed, chosen=lambda spec: True):
    random = np.random.default_rng(seed)
    return lambda gradient, spec: gradient + chosen(spec) * random.random(len(gradient), np.float32)


def halted(swarm):
    return shortage.too_many_unfit(swarm.checker.view)


def started(peers, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(2, swarm.hosts)
    return swarm


@pytest.mark.parametrize("peers", [4, 20])
def test_a_flaky_task_halts_the_swarm_with_its_cause_and_bans_nobody(exact, peers):
    swarm = started(peers)
    for host in swarm.hosts:
        alter(host, noisy(host.number, lambda spec: spec.batch_seed[0] < 26))
    assert swarm.run_until(lambda: halted(swarm), 300)
    step = swarm.step
    swarm.wait(20)
    assert swarm.step == step and not swarm.noted("suspect") and not swarm.noted("suspended")
    assert all("unseeded randomness" in swarm.noted("paused", host)[-1]["reason"] for host in swarm.hosts)

    unfit = [host for host in swarm.hosts if swarm.noted("unfit", host)]
    assert len(unfit) < peers
    swarm.restart(swarm.hosts)
    swarm.advance(6, swarm.hosts)
    assert not swarm.checker.view.state.trials.unfit and all(map(swarm.contributed, unfit))


def test_a_machine_signs_no_gradient_that_it_cannot_repeat():
    swarm = started(8)
    victim = swarm.hosts[0]
    alter(victim, noisy(0, lambda spec: spec.peer == 0))
    swarm.advance(20, swarm.hosts)
    assert not swarm.noted("suspect") and swarm.checker.view.state.trials.unfit == {0}
    assert "differed" in swarm.noted("unfit", victim)[0]["reason"]


@pytest.mark.parametrize("seed", range(3))
def test_machines_that_spoil_a_few_of_their_computations_are_not_banned(seed):
    swarm = started(20, seed=seed)
    for host in swarm.hosts:
        chance = np.random.default_rng([seed, host.number])
        alter(host, noisy(host.number, lambda _, chance=chance: chance.random() < 0.02))
    swarm.run_until(lambda: halted(swarm) or swarm.step > 40, 60)
    assert (
        swarm.noted("unfit") and not swarm.noted("suspect") and not swarm.checker.view.state.membership.banned
    )


def test_a_false_accuser_cannot_use_a_flaky_task_to_ban(exact):
    """Every juror gets another result than the accused, and another again."""
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="cry-wolf")
    swarm.run_until(lambda: all(host.engine.model for host in swarm.hosts), 10)
    for host in swarm.hosts:
        alter(host, noisy(host.number))
    swarm.wait(60)
    assert halted(swarm) and {note["peer"] for note in swarm.noted("suspended")} <= {12, 13}


def test_an_auditor_whose_two_results_differ_accuses_nobody_and_only_votes_until_it_restarts(exact):
    swarm = started(8)
    victim = swarm.hosts[0]
    alter(victim, noisy(0, lambda spec: spec.peer != 0))
    assert swarm.run_until(lambda: swarm.checker.view.state.trials.unfit == {0}, 60)
    swarm.advance(6, swarm.hosts)
    (told,) = swarm.noted("unfit")
    assert "differed" in told["reason"] and not swarm.noted("suspect") and not swarm.contributed(victim)
    assert 0 in swarm.checker.view.grid.voters and not halted(swarm)
    swarm.restart([victim])
    swarm.advance(8, swarm.hosts)
    assert swarm.contributed(victim)


@pytest.mark.parametrize("peers", [4, 14])
def test_a_device_that_always_differs_is_never_banned_from_an_inexact_task(monkeypatch, peers):
    """It passed the self-test, and its owner restarts it whenever it complains."""
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    swarm = started(peers)
    victim = swarm.hosts[0]
    for _ in range(cases.BANNING_OFFENCE + 1):
        alter(victim, lambda gradient, _: -gradient)
        swarm.advance(50, swarm.hosts)
        swarm.restart([victim])
    assert cases.offences(swarm.checker.view.state, 0) == cases.BANNING_OFFENCE - 1
    assert "another machine" in swarm.noted("unfit", victim)[-1]["reason"]
    assert {note["peer"] for note in swarm.noted("suspended")} == {0}


def test_a_liar_in_an_inexact_task_is_banned_at_its_third_offence(monkeypatch):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="drift")
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned == {12, 13}, 60)
    told = swarm.noted("suspended", swarm.hosts[0])
    assert [note["peer"] for note in told if note["reason"].startswith("contributor")].count(12) == 2
    swarm.advance(3)


def test_once_more_are_convicted_than_can_be_hostile_the_rest_only_stop_computing():
    """Six of twenty machines compute other bytes, each the same ones every time."""
    swarm = started(20)
    swarm.checker.hostile = frozenset(range(6))  # A wrong result that a machine has signed is evidence.
    for host in swarm.hosts[:6]:
        alter(host, lambda gradient, _, factor=2 + host.number: gradient * np.float32(factor))
    swarm.advance(80, swarm.hosts[6:])
    state = swarm.checker.view.state
    assert len(state.membership.banned) == 4 and state.membership.banned | state.trials.unfit == set(range(6))

    spared = [host for host in swarm.hosts[:6] if host.number not in state.membership.banned]
    assert all("library versions" in swarm.noted("unfit", host)[0]["reason"] for host in spared)
    swarm.restart(spared)
    assert swarm.run_until(lambda: all(map(swarm.contributed, spared)), 60)
    assert swarm.checker.view.state.membership.banned == state.membership.banned


def test_liars_that_come_one_after_another_do_not_add_up():
    """Each is the only hostile member of eight."""
    swarm = started(7)
    for number in range(7, 10):
        swarm.checker.hostile |= {number}
        liar = swarm.join(Profile(parts=parts_for("sign-flip", first_step=1, settings={}, allies=())))
        assert swarm.run_until(lambda: liar.number in swarm.checker.view.state.membership.banned, 120)  # noqa: B023
        swarm.advance(3, swarm.hosts[:7])
    assert not swarm.noted("suspended")


def test_departures_between_convictions_do_not_spare_the_last_liar():
    """Three of twenty are hostile. The last lies once it is one of eleven, and the others are banned."""
    swarm = started(20)
    swarm.checker.hostile = frozenset({1, 2, 3})
    for host in swarm.hosts[1:3]:
        alter(host, lambda gradient, _: 2 * gradient)
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned == {1, 2}, 120)
    for host in swarm.hosts[13:]:
        swarm.leave([host], 120, for_good=True)
    swarm.advance(3)
    assert roll.size(swarm.checker.view.state) == 11
    alter(swarm.hosts[3], lambda gradient, _: 2 * gradient)
    assert swarm.run_until(lambda: 3 in swarm.checker.view.state.trials.convicted, 120)
    assert swarm.checker.view.state.membership.banned == {1, 2, 3} and not swarm.noted("suspended")


def test_admissions_between_convictions_do_not_lower_their_count():
    swarm = started(8)
    swarm.checker.hostile = frozenset({0, 1})
    for host in swarm.hosts[:2]:
        newcomer = swarm.join(Profile())
        assert swarm.run_until(lambda: swarm.contributed(newcomer), 60)  # noqa: B023
        alter(host, lambda gradient, _: 2 * gradient)
        assert swarm.run_until(lambda: host.number in swarm.checker.view.state.membership.banned, 120)  # noqa: B023
    assert fitness.too_many_convicted(swarm.run.rules, swarm.checker.view.state)
