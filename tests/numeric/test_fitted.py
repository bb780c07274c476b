"""Two bits for each value, on fitted levels."""

import numpy as np
import pytest

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision

FLOATS = 1 << 17
CODEC = Codec(FLOATS, 1, Precision(2, 2))
DRAWS = np.random.default_rng(0)
KINDS = {
    "normal": DRAWS.standard_normal(FLOATS),
    "heavy tails": DRAWS.standard_cauchy(FLOATS),
    "one size": DRAWS.choice([-1.0, 1.0], FLOATS),
    "one sign": -DRAWS.random(FLOATS),
    "sparse": DRAWS.standard_normal(FLOATS) * (DRAWS.random(FLOATS) < 0.03),
    "unlike neighbours": DRAWS.standard_normal(FLOATS) * 10.0 ** DRAWS.integers(-12, 10, FLOATS),
}


def rounded(values):
    return CODEC.decode("input", 0, CODEC.encode(np.float32(values), b"")[0])[:FLOATS]


def test_a_value_takes_two_bits_and_a_quarter():
    assert Codec(1 << 15, 1, Precision(2, 2)).size("input") == 8 + (1 << 15) * 2.25 / 8


@pytest.mark.parametrize("kind", KINDS)
def test_no_value_changes_its_sign_or_grows_past_three_times_its_own_size(kind):
    values = np.float32(KINDS[kind])
    back = rounded(values)
    assert (back * np.sign(values) >= 0).all() and (np.abs(back) <= 3 * np.abs(values)).all()


@pytest.mark.parametrize("kind", KINDS)
def test_a_group_keeps_its_length_along_itself(kind):
    values = KINDS[kind].reshape(-1, 64)
    along, squares = (rounded(values.ravel()).reshape(-1, 64) * values).sum(1), (values * values).sum(1)
    assert np.quantile(np.abs(along[squares > 0] / squares[squares > 0] - 1), 0.9) < 0.005


@pytest.mark.parametrize("scale", [1e-13, 1, 1e11])
def test_normal_values_get_a_seventh_of_their_variance_as_noise(scale):
    assert np.var(rounded(KINDS["normal"] * scale) / scale - KINDS["normal"]) < 0.155


def test_values_that_are_not_finite_count_as_zero_and_any_bytes_are_finite():
    assert not rounded(np.resize([np.nan, np.inf, -np.inf, 1e-30], FLOATS)).any()
    assert np.abs(CODEC.decode("input", 0, DRAWS.bytes(CODEC.size("input")))).max() <= 2.0**52
