"""A short version of benchmarks/steering.py."""

from itertools import combinations

import numpy as np
import pytest

from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.steering import measure_shift, noisy_swarm
from swarmgrad.lab.watched import WatchedSwarm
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


@pytest.mark.parametrize(("few_train", "stage"), [(False, "tile"), (False, "slice"), (True, "input")])
def test_by_default_a_rounding_error_that_attackers_can_choose_and_drop_is_small(few_train, stage):
    """A layout's end drops those of tiles and slices, and an omission that of a trainer's input."""
    rules, options = {"few_train": few_train}, {"floats": 20_000}
    codec = WatchedSwarm(1, rules=rules, options=options, precision=Precision()).checker.view.codec()
    gradient = np.random.default_rng(0).standard_normal(codec.floats, np.float32)
    (given,) = codec.encode(gradient, b"")
    tile = codec.tile(0, [given], 1e9, b"").data
    packed = {"input": given, "tile": tile, "slice": codec.slice(0, [tile], [1], 1e9, b"").data}
    values = [codec.take(0, gradient), *(codec.decode(name, 0, data) for name, data in packed.items())]
    assert np.diff(values, axis=0)[list(packed).index(stage)].std() < 0.03
