"""A short version of benchmarks/steering.py. Shifts are in standard deviations of one batch's gradient."""

from math import inf

import numpy as np
import pytest

from swarmgrad.lab import invariants
from swarmgrad.lab.steering import Tactic, measure
from swarmgrad.node.setup import workload
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import queue
from swarmgrad.protocol.rules.workers import FORGIVING_STEPS
from swarmgrad.protocol.types.run import Rules

PEERS = 8
ONE_STEP = PEERS**-0.5
"""How far chance moves one step."""


def test_the_pull_of_vetoes_levels_off_even_without_the_bench():
    found = measure(PEERS, 200, Tactic("lean", unbenched=True))
    assert found.vetoes > 70
    for shift in found.shifts.values():
        assert max(shift.totals) < 2 * ONE_STEP


def test_the_same_vetoes_steer_if_unused_batches_are_dropped(monkeypatch):
    monkeypatch.setattr(queue, "give_back", lambda *_: None)
    monkeypatch.setattr(invariants, "broken", lambda *_: ())
    found = measure(PEERS, 200, Tactic("lean", unbenched=True))
    assert all(shift.totals[-1] > 10 * ONE_STEP for shift in found.shifts.values())


def test_the_bench_leaves_an_attacker_about_one_choice_of_rounding_in_128_steps():
    found = measure(PEERS, 256, Tactic("rounding", choosy=0.03))
    assert 2 <= found.vetoes <= 4 and found.shifts["sum"].each_step < 0.001


@pytest.mark.parametrize("bits", [0, 4])
def test_choices_of_rounding_in_rounds_stay_within_the_bound_by_default_but_not_at_four_bits(bits):
    found = measure(20, 256, Tactic("rounding", choosy=0.03), Precision(bits, bits), local_steps=4)
    assert found.vetoes >= 2 and (0 < found.chosen.each_step < 0.001) == (not bits)


def test_without_the_bench_coarse_rounding_errors_can_be_chosen():
    """A batch that comes back is rounded afresh, so only the bench and the number of bits limit this."""
    coarse = Precision(input_bits=4, slice_bits=4)
    found = measure(PEERS, 120, Tactic("rounding", unbenched=True), coarse)
    assert found.shifts["sum"].each_step > 0.003


def gain_of_the_best_veto(rounds: int, seed: int) -> float:
    """Of the rounding errors in one step, whose updates are normal noise with a deviation of 1."""
    draws, codec = np.random.default_rng(seed), Codec(4096, 1, Precision())
    updates, direction = draws.standard_normal((rounds, 4096), np.float32), draws.standard_normal(4096)
    inputs = [codec.encode(update, draws.bytes(8))[0] for update in updates]

    def error_without(vetoed: int | None) -> float:
        kept = [number for number in range(rounds) if number != vetoed]
        packed = codec.slice(0, [inputs[n] for n in kept], [1] * len(kept), inf, draws.bytes(8), rounds)
        error = codec.aggregate([packed], inf) - updates[kept].sum(axis=0) / rounds
        return float(error @ direction / np.linalg.norm(direction))

    return max(map(error_without, range(rounds))) - error_without(None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/trainers-rounding-is-a-choice.md")
def test_choices_of_rounding_in_the_rounds_of_a_large_swarm_stay_within_the_bound():
    """A simulation of so many would take hours, so this takes the vetoes that the bench allows as given."""
    peers = 1000
    rounds = workload.of_rounds(Rules(), peers).step_batches
    vetoes_in_a_step = min(1, most_hostile(peers) / FORGIVING_STEPS)
    assert vetoes_in_a_step * np.mean([gain_of_the_best_veto(rounds, seed) for seed in range(8)]) < 0.001
