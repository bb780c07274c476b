"""A short version of benchmarks/steering.py."""

import pytest

from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.steering import measure_shift, noisy_swarm
from swarmgrad.protocol.rules import debts


@pytest.mark.parametrize("tactic", ["greedy-rounding", "all"])
def test_choosing_among_true_values_does_not_steer(tactic):
    found = measure_shift(noisy_swarm(20, 240), TACTICS[tactic])
    assert found.shift < 0.04
    assert found.least_share > 0.7


def test_the_same_attackers_steer_if_unused_slices_are_forgotten(monkeypatch):
    monkeypatch.setattr(debts.Dues, "settle", lambda *_: (debts.Lane(), set()))
    assert measure_shift(noisy_swarm(20, 50), TACTICS["greedy-rounding"], settling=2).shift > 0.15
