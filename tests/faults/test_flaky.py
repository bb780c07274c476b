"""A flaky task or device, or one that differs from all others, does not empty the swarm."""

from collections import Counter

import numpy as np
import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.engine import RETEST
from swarmgrad.protocol.jobs import Confirm
from swarmgrad.protocol.rules.membership import shortage
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.trials import fitness
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


@pytest.fixture(params=[True, False], ids=["exact", "float64"])
def exact(request, monkeypatch):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", request.param)
    monkeypatch.setattr(SyntheticTask, "in_float64", not request.param)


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
    assert swarm.step == step and not swarm.noted("banned")
    assert all("unseeded randomness" in swarm.noted("paused", host)[-1]["reason"] for host in swarm.hosts)

    unfit = [host for host in swarm.hosts if swarm.noted("unfit", host)]
    swarm.restart(swarm.hosts)
    assert swarm.run_until(lambda: all(map(swarm.contributed, unfit)) and swarm.step > step + 3, 120)
    assert not swarm.checker.view.state.trials.unfit


def marks(swarm):
    return swarm.checker.view.state.trials.marks


def test_a_machine_that_never_repeats_itself_is_marked_and_then_stops_itself(exact):
    swarm = started(8)
    victim, sound = swarm.hosts[0], swarm.step + 1
    alter(victim, noisy(0, lambda spec: spec.peer == 0))
    swarm.advance(30, swarm.hosts)
    assert marks(swarm).keys() == swarm.checker.view.state.trials.unfit == {0}
    assert "differed" in swarm.noted("unfit", victim)[0]["reason"]
    assert not any(
        block.work.share_of(0) for block in swarm.checker.blocks if block.work and block.step > sound
    )


@pytest.mark.parametrize(("revision", "notice"), [(1, 0), (2, 32)])
@pytest.mark.parametrize("spoilt", [1, 300], ids=["one value", "all"])
def test_one_fault_costs_a_suspension_and_a_second_is_never_signed(exact, spoilt, revision, notice):
    swarm, faults, computed = started(8, revision=revision), [True], Counter()
    victim = swarm.hosts[0]

    def spoil(gradient, spec):
        computed[spec] += 1
        if spec.peer == 0 and faults and faults.pop():
            return np.concatenate([-gradient[:spoilt], gradient[spoilt:]])
        return gradient

    alter(victim, spoil)
    assert swarm.run_until(lambda: 0 in marks(swarm), 60)
    assert 0 in swarm.checker.view.benched
    swarm.advance(max(12, notice + 6), swarm.hosts)
    assert swarm.contributed(victim) and not swarm.noted("unfit")
    assert {count for spec, count in computed.items() if (spec.peer, spec.step) == (0, swarm.step)} == {2}
    accused = len(swarm.noted("accused"))
    faults.append(True)
    swarm.advance(12, swarm.hosts)
    assert not faults and swarm.noted("skipped", victim) and len(swarm.noted("accused")) == accused


def test_a_sound_machine_computes_nothing_twice(exact):
    swarm, computed = started(8), Counter()
    alter(swarm.hosts[0], lambda gradient, spec: computed.update([spec]) or gradient)
    swarm.advance(6, swarm.hosts)
    assert len(computed) > 6 and set(computed.values()) == {1}


def test_a_checker_that_sees_another_root_computes_again_and_is_not_even_marked():
    swarm = started(14)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 0.5
    swarm.advance(8, swarm.hosts)
    alter(swarm.hosts[0], noisy(0, lambda spec: spec.peer != 0))
    swarm.advance(8, swarm.hosts)
    assert swarm.checker.view.state.trials.unfit == {0} and not swarm.noted("accused")


def test_jurors_that_get_the_root_which_the_accuser_names_compute_it_once():
    swarm, again = WatchedSwarm(14, hostile=[13], attack="sign-flip"), []
    swarm.observers.append(lambda _, effect: again.append(isinstance(getattr(effect, "job", 0), Confirm)))
    assert swarm.run_until(lambda: 13 in marks(swarm), 60) and not any(again)


def test_a_checker_that_copies_roots_is_banned(exact):
    swarm = WatchedSwarm(14, hostile=[13], attack="echo")
    swarm.run_until(lambda: swarm.checker.view.state.membership.banned or swarm.step > 30, 60)
    assert swarm.checker.view.state.membership.banned == {13}


@pytest.mark.parametrize("seed", range(3))
def test_machines_that_spoil_a_few_of_their_computations_are_not_banned(seed):
    swarm = started(20, seed=seed)
    for host in swarm.hosts:
        chance = np.random.default_rng([seed, host.number])
        alter(host, noisy(host.number, lambda _, chance=chance: chance.random() < 0.02))
    swarm.run_until(lambda: halted(swarm) or swarm.step > 40, 60)
    assert swarm.noted("unfit") or marks(swarm)
    assert not swarm.checker.view.state.membership.banned


def test_a_false_accuser_cannot_use_a_flaky_task_to_ban(exact):
    """Every juror gets another result than the accused, and another again."""
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="cry-wolf")
    swarm.run_until(lambda: all(host.engine.model for host in swarm.hosts), 10)
    for host in swarm.hosts:
        alter(host, noisy(host.number))
    swarm.wait(60)
    assert halted(swarm) and {note["peer"] for note in swarm.noted("suspended")} <= {12, 13}


def test_a_checker_whose_two_results_differ_accuses_nobody_and_only_votes_until_it_restarts(exact):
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
def test_a_device_that_always_differs_is_stopped_with_advice_until_it_is_mended(exact, peers):
    """It passed the self-test, and its owner restarts it whenever it complains."""
    swarm = started(peers)
    victim = swarm.hosts[0]
    for _ in range(4):
        alter(victim, lambda gradient, _: -gradient)
        swarm.advance(50, swarm.hosts)
        swarm.restart([victim])
    assert ["library versions" in note["reason"] for note in swarm.noted("unfit", victim)] == [True] * 4
    assert marks(swarm).keys() == {0} and not victim.engine.history.model_at(marks(swarm)[0].case.step - 1)
    assert swarm.run_until(lambda: swarm.contributed(victim), 60) and not victim.store.packs(RETEST)


@pytest.mark.parametrize("past", ["lost its disk", "passed its case"])
def test_a_marked_device_that_differs_and_has_no_case_to_try_is_stopped_with_advice(exact, past):
    swarm = started(8)
    victim, others = swarm.hosts[7], swarm.hosts[:7]
    alter(victim, lambda gradient, _: -gradient)
    assert swarm.run_until(lambda: swarm.noted("accused"), 60)
    swarm.advance(8, others)
    if past == "passed its case":
        swarm.restart([victim])
    swarm.advance(80, others)
    swarm.notes.clear()
    swarm.restart([victim], wipe=past == "lost its disk")
    alter(victim, lambda gradient, _: -gradient)
    swarm.advance(30, swarm.hosts)
    assert marks(swarm).keys() == {7} and "library versions" in swarm.noted("unfit", victim)[0]["reason"]
    swarm.restart([victim])
    assert swarm.run_until(lambda: swarm.contributed(victim), 60)


def test_a_marked_peer_that_is_the_only_checker_waits_for_no_confirmed_gradient():
    swarm = started(4)
    victim = swarm.hosts[0]
    alter(victim, lambda gradient, _: -gradient)
    assert swarm.run_until(lambda: marks(swarm), 60)
    swarm.restart([victim])
    swarm.leave(swarm.hosts[2:], 60)
    swarm.advance(80, [victim])
    swarm.restart([victim])
    blocks = len(swarm.checker.blocks)
    swarm.advance(4, [victim], 10)
    assert all(block.work for block in swarm.checker.blocks[blocks:])


def test_a_liar_is_banned_at_its_second_conviction(exact):
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="drift")
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned == {12, 13}, 60)
    terms = [note for note in swarm.noted("suspended", swarm.hosts[0]) if "contributor" in note["reason"]]
    assert sorted(note["peer"] for note in terms) == [12, 13]
    swarm.advance(3)


def test_machines_that_each_differ_in_their_own_way_all_stop_and_come_back():
    swarm = started(20)
    for host in swarm.hosts[:6]:
        alter(host, lambda gradient, _, factor=2 + host.number: gradient * np.float32(factor))
    swarm.advance(80, swarm.hosts[6:])
    assert swarm.checker.view.state.trials.unfit == set(range(6))
    swarm.restart(swarm.hosts[:6])
    assert swarm.run_until(lambda: all(map(swarm.contributed, swarm.hosts[:6])), 60)


def lie(swarm, host):
    """It doubles its own gradients, and takes no notice of a conviction."""
    swarm.checker.hostile |= {host.number}
    host.peer._court.health.begin = lambda: None
    alter(host, lambda gradient, spec: gradient * np.float32(1 + (spec.peer == host.number)))


def test_once_more_are_convicted_than_can_be_hostile_nobody_is_banned_for_a_gradient():
    swarm = started(20)
    for host in swarm.hosts[:4]:
        lie(swarm, host)
    swarm.advance(40, swarm.hosts[4:])
    terms = swarm.checker.view.state.trials.suspensions["contributor"]
    assert min(terms[peer].count for peer in range(4)) > 1 and not swarm.noted("banned")


def test_liars_that_come_one_after_another_do_not_add_up():
    """Each is the only hostile member of eight."""
    swarm = started(7)
    for number in range(7, 10):
        swarm.checker.hostile |= {number}
        liar = swarm.join(Profile(parts=parts_for("sign-flip", first_step=1, settings={}, allies=())))
        assert swarm.run_until(lambda: liar.number in swarm.checker.view.state.membership.banned, 120)  # noqa: B023
        swarm.advance(3, swarm.hosts[:7])
    assert len(swarm.noted("suspended", swarm.hosts[0])) == 3


def test_departures_between_convictions_do_not_spare_the_last_liar():
    """Three of twenty are hostile. The last lies once it is one of eleven, and the others are banned."""
    swarm = started(20)
    for host in swarm.hosts[1:3]:
        lie(swarm, host)
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned == {1, 2}, 120)
    for host in swarm.hosts[13:]:
        swarm.leave([host], 120, for_good=True)
    swarm.advance(3)
    assert roll.size(swarm.checker.view.state) == 11
    lie(swarm, swarm.hosts[3])
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned == {1, 2, 3}, 120)
    assert len(swarm.noted("suspended", swarm.hosts[0])) == 3


def test_admissions_between_convictions_do_not_lower_their_count():
    swarm = started(8)
    for host in swarm.hosts[:2]:
        newcomer = swarm.join(Profile())
        assert swarm.run_until(lambda: swarm.contributed(newcomer), 60)  # noqa: B023
        lie(swarm, host)
        assert swarm.run_until(lambda: host.number in swarm.checker.view.state.trials.convicted, 120)  # noqa: B023
    assert fitness.too_many_convicted(swarm.run.rules, swarm.checker.view.state)


def test_a_file_that_rots_again_and_again_bans_nobody(exact):
    """Only a thorough look finds the damage, and mends it."""
    swarm, rotten = started(8), []
    victim = swarm.hosts[0]
    victim.engine._data_was_sound = lambda thorough: not (thorough and rotten and rotten.pop())
    alter(victim, lambda gradient, spec: -gradient if rotten and spec.peer == 0 else gradient)
    for _ in range(2):
        rotten.append(True)
        swarm.advance(20, swarm.hosts)
        assert not rotten and marks(swarm).keys() == {0}
