"""The clipping rule, against byzfl's."""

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
def test_a_slice_agrees_with_byzfl(centered_clipping, bits, count, radius):
    codec, vectors = Codec(FLOATS, 1, Precision(bits, bits)), gradients(count, signal=1)
    vectors[: count // 6] *= -1000
    oracle, centre = centered_clipping(), np.zeros(FLOATS)
    for _ in range(3):
        oracle.tau = radius - norm(centre)
        centre = oracle(vectors.astype(np.float64))
    final = codec.slice(0, pack(codec, vectors), [1] * count, radius, b"")
    two_roundings = np.sqrt((1 + {3: 0.3, 4: 0.06, 8: 0.00018}[bits]) ** 2 - 1)  # As in test_codec.py.
    assert norm(codec.decode("slice", 0, final) - centre) < 1.1 * two_roundings * norm(centre)
