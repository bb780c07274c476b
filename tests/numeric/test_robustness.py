"""The clipping rule, against byzfl's and against attackers."""

import importlib
import importlib.util
import sys
from types import ModuleType
from unittest import mock

import numpy as np
import pytest
from numpy.linalg import norm

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision

FLOATS = 4096


@pytest.fixture(scope="module")
def centered_clipping():
    """Load byzfl's rule alone: the package's own `__init__` needs torchvision, and the rule needs NumPy."""
    spec = importlib.util.find_spec("byzfl")
    if spec is None:
        pytest.skip("run: pip install --no-deps byzfl==0.0.11")
    package, torch = ModuleType("byzfl"), mock.Mock(Tensor=type("Tensor", (), {}))
    package.__path__ = list(spec.submodule_search_locations)
    unused = {
        "torch": torch,
        "torch.linalg": torch.linalg,
        "scipy": mock.Mock(),
        "scipy.spatial": mock.Mock(),
    }
    with mock.patch.dict(sys.modules, {"byzfl": package, **unused}):
        return importlib.import_module("byzfl.aggregators.aggregators").CenteredClipping


def gradients(count, signal, seed=0):
    rng = np.random.default_rng(seed)
    return (signal * rng.standard_normal(FLOATS) + rng.standard_normal((count, FLOATS))).astype(np.float32)


def pack(codec, vectors):
    return [codec.encode(vector, b"%d" % index)[0] for index, vector in enumerate(vectors)]


@pytest.mark.parametrize("bits", [3, 4, 8])
@pytest.mark.parametrize("count", [2, 7, 33, 99])
@pytest.mark.parametrize("radius", [30.0, 200.0, 1e9])
def test_a_tile_agrees_with_byzfl(centered_clipping, bits, count, radius):
    codec, vectors = Codec(FLOATS, 1, Precision(bits, bits, bits)), gradients(count, signal=1)
    vectors[: count // 6] *= -1000
    oracle, centre = centered_clipping(), np.zeros(FLOATS)
    for _ in range(3):
        oracle.tau = radius - norm(centre)
        centre = oracle(vectors.astype(np.float64))
    tile = codec.tile(0, pack(codec, vectors), radius, b"")
    two_roundings = np.sqrt((1 + {3: 0.3, 4: 0.06, 8: 0.00018}[bits]) ** 2 - 1)  # As in test_codec.py.
    assert norm(codec.decode("tile", 0, tile.data) - centre) < 1.1 * two_roundings * norm(centre)


ATTACKS = {
    "flip": lambda honest: -1000 * honest.mean(axis=0),
    "huge": lambda honest: np.full(FLOATS, 1e30),
    "a little is enough": lambda honest: honest.mean(axis=0) - 1.5 * honest.std(axis=0),
    "inner product": lambda honest: -2 * honest.mean(axis=0),
    "zero": lambda honest: np.zeros(FLOATS),
}


def two_levels(codec, rows, radius):
    """The aggregate, and the radius that the next step would aim for."""
    rows = [row for row in rows if len(row)]
    tiles = [codec.tile(0, row, radius, b"%d" % index) for index, row in enumerate(rows)]
    final = codec.slice(0, [tile.data for tile in tiles], [len(row) for row in rows], radius, b"")
    length = float(np.median([length for tile in tiles for length in tile.lengths]))
    spread = np.sqrt(max(length**2 - final.norm**2, 0))
    return codec.aggregate([final.data], radius), max(2 * spread, 2.5 * final.norm)


@pytest.mark.parametrize("attack", ATTACKS)
@pytest.mark.parametrize("signal", [0.1, 1, 30])
@pytest.mark.parametrize("placement", ["scattered", "whole rows"])
@pytest.mark.parametrize("model_floats", [FLOATS, 1 << 30], ids=["small model", "large model"])
def test_attackers_shift_a_slice_by_under_a_fifth_of_the_radius(attack, signal, placement, model_floats):
    codec, vectors = Codec(FLOATS, 1, Precision().for_floats(model_floats)), gradients(120, signal)
    hostile = np.arange(120) < 18
    if placement == "scattered":
        hostile = np.random.default_rng(1).permutation(hostile)
    vectors[hostile] = ATTACKS[attack](vectors[~hostile])
    inputs = pack(codec, vectors)
    rows = [range(start, start + 6) for start in range(0, 120, 6)]
    honest_rows = [[inputs[peer] for peer in row if not hostile[peer]] for row in rows]
    _, radius = two_levels(codec, honest_rows, 1e9)
    fair, _ = two_levels(codec, honest_rows, radius)
    attacked, _ = two_levels(codec, [[inputs[peer] for peer in row] for row in rows], radius)
    assert norm(attacked - fair) < 0.2 * radius
