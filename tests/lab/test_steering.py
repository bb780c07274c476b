"""A short version of benchmarks/steering.py. Shifts are in standard deviations of one batch's gradient."""

import pytest

from swarmgrad.lab import invariants
from swarmgrad.lab.regrouping import shift
from swarmgrad.lab.steering import Tactic, measure
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules import queue

PEERS = 8
ONE_STEP = PEERS**-0.5
"""How far chance moves one step."""


@pytest.mark.parametrize("local_steps", [1, 4])
@pytest.mark.parametrize("straggles", [False, True])
def test_no_veto_changes_a_step_even_without_the_bench_and_at_four_bits(straggles, local_steps):
    tactic = Tactic("rounding", unbenched=True, straggles=straggles)
    found = measure(PEERS, 40, tactic, Precision(4, 4), local_steps=local_steps)
    assert found.attempts >= 4 and found.vetoes == found.chosen.each_step == 0


@pytest.mark.parametrize("has_rounds", [False, True])
@pytest.mark.parametrize("peers", [20, 100])
def test_choices_among_widths_stay_within_the_bound_only_by_their_ration(peers, has_rounds):
    assert 0 < shift(peers, 640, has_rounds=has_rounds) < 0.001
    assert shift(peers, 160, has_rounds=has_rounds, is_rationed=False) > 0.001


def test_choices_of_rounding_in_the_rounds_of_a_large_swarm_stay_within_the_bound():
    assert shift(1000, 400, has_rounds=True) < 0.001


# Revision 1, whose steps go on without a vetoed job


def test_the_pull_of_vetoes_levels_off_even_without_the_bench():
    found = measure(PEERS, 200, Tactic("lean", unbenched=True), revision=1)
    assert found.vetoes > 70
    for each in found.shifts.values():
        assert max(each.totals) < 2 * ONE_STEP


def test_the_same_vetoes_steer_if_unused_batches_are_dropped(monkeypatch):
    monkeypatch.setattr(queue, "give_back", lambda *_: None)
    monkeypatch.setattr(invariants, "broken", lambda *_: ())
    found = measure(PEERS, 200, Tactic("lean", unbenched=True), revision=1)
    assert all(each.totals[-1] > 10 * ONE_STEP for each in found.shifts.values())


def test_the_bench_leaves_an_attacker_about_one_choice_of_rounding_in_128_steps():
    found = measure(PEERS, 256, Tactic("rounding", choosy=0.03), revision=1)
    assert 2 <= found.vetoes <= 4 and found.shifts["sum"].each_step < 0.001


@pytest.mark.parametrize("bits", [0, 4])
def test_choices_of_rounding_in_rounds_stay_within_the_bound_by_default_but_not_at_four_bits(bits):
    found = measure(
        20, 256, Tactic("rounding", choosy=0.03), Precision(bits, bits), local_steps=4, revision=1
    )
    assert found.vetoes >= 2 and (0 < found.chosen.each_step < 0.001) == (not bits)


def test_without_the_bench_coarse_rounding_errors_can_be_chosen():
    """A batch that comes back is rounded afresh, so only the bench and the number of bits limit this."""
    coarse = Precision(input_bits=4, slice_bits=4)
    found = measure(PEERS, 120, Tactic("rounding", unbenched=True), coarse, revision=1)
    assert found.shifts["sum"].each_step > 0.003
