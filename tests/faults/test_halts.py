"""Liars within 15% neither halt a run nor make up most of a step."""

import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import fitness


def turn_hostile(swarm, number):
    host, liars = swarm.hosts[number], sorted(swarm.checker.hostile)
    host.profile.parts = parts_for("sign-flip", first_step=1, settings={}, allies=liars)
    swarm.restart([host])
    if not swarm.run_until(lambda: number in swarm.checker.view.state.banned, 120):
        pytest.fail("the liar was not banned")


@pytest.fixture
def swarm():
    """Of fourteen, with two liars who have not begun."""
    made = WatchedSwarm(14)
    made.checker.hostile = frozenset({12, 13})
    made.advance(2, made.hosts)
    return made


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="convictions are compared with today's roll")
def test_an_honest_leave_between_two_bans_halts_nothing(swarm):
    turn_hostile(swarm, 13)
    swarm.leave([swarm.hosts[5]], 60, for_good=True)
    swarm.advance(6)
    turn_hostile(swarm, 12)
    assert not swarm.checker.view.state.halted_at


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="liars alone reach the count that halts")
def test_one_unfit_machine_after_the_liars_bans_halts_nothing(swarm):
    turn_hostile(swarm, 13)
    turn_hostile(swarm, 12)
    view = swarm.checker.view
    state = view.state.draft()
    state.unfit.add(0)
    fitness.review(view.run.rules, state)
    assert not state.halted_at


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fewest inputs follow from the seats")
def test_a_slice_needs_more_than_twice_as_many_inputs_as_can_be_hostile():
    swarm = WatchedSwarm(20)
    swarm.advance(2, swarm.hosts)
    swarm.leave(swarm.hosts[13:], 60)
    swarm.advance(8)
    assert swarm.checker.view.min_contributors > 2 * swarm.checker.view.hostile
