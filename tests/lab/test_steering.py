"""A short version of benchmarks/steering.py."""

from itertools import combinations

import numpy as np
import pytest

from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.steering import measure_shift, noisy_swarm
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.parts import debts


@pytest.mark.parametrize("tactic", ["greedy-rounding", "commute", "all"])
def test_choosing_among_true_values_does_not_steer(tactic):
    found = measure_shift(noisy_swarm(20, 240), TACTICS[tactic])
    assert found.shift < 0.04
    assert found.least_share > 0.7


def test_the_same_attackers_steer_if_unused_slices_are_forgotten(monkeypatch):
    monkeypatch.setattr(debts.Dues, "settle", lambda *_: (debts.Lane(), set()))
    assert measure_shift(noisy_swarm(20, 50), TACTICS["greedy-rounding"], settling=2).shift > 0.15


@pytest.mark.parametrize(("columns", "bits"), [(3, 4), (6, 4), (3, 2), (6, 2)])
def test_an_owner_gains_little_from_what_the_rounding_of_its_carry_loses(columns, bits):
    """No later tile makes up for that, so it adds up over a run. The unit is one input's deviation."""
    codec, chance, gains = Codec(128 * 66, columns, Precision(bits, bits, bits)), np.random.default_rng(0), []
    for _ in range(500):
        aim, *gradients = chance.standard_normal((5, codec.floats), np.float32)
        aim, inputs = codec.take(0, aim), [codec.encode(gradient, b"")[0] for gradient in gradients]
        leans = []
        for chosen in (inputs, *combinations(inputs, 3)):
            tile = codec.tile(0, chosen, 1e9, b"", keep=True)
            kept = len(chosen) * codec.decode("tile", 0, tile.data) + codec.decode("carry", 0, tile.residue)
            lost = kept - sum(codec.decode("input", 0, data) for data in chosen)
            leans.append(lost @ aim / np.linalg.norm(aim))
        gains.append(max(leans))
    assert np.mean(gains) < 0.02
