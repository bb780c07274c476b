import numpy as np
import pytest

from swarmgrad.numeric.codec import KEY_BYTES, Codec
from swarmgrad.numeric.specs import Precision

FLOATS = 200_000
SEED = b"seed"
CODEC = Codec(FLOATS, 2, Precision())


def normal(seed, floats=FLOATS):
    return np.random.default_rng(seed).standard_normal(floats, dtype=np.float32)


def gap(own, claimed):
    return CODEC.gap(1, CODEC.take(1, own), CODEC.encode(claimed, SEED)[1], SEED)


@pytest.mark.parametrize("scale", [0, 1e-42, 1e-25, 1e-9, 1, 1e14, 1e33])
@pytest.mark.parametrize("floats", [1, 100, 5000])
def test_the_same_gradient_has_no_gap(scale, floats):
    codec, gradient = Codec(floats, 3, Precision()), normal(0, floats) ** 3 * np.float32(scale)
    for column, packed in enumerate(codec.encode(gradient, SEED)):
        assert codec.gap(column, codec.take(column, gradient), packed, SEED) == 0.0


@pytest.mark.parametrize("error", [1e-7, 1e-6, 1e-5, 1e-4])
def test_machine_error_leaves_a_gap_smaller_than_itself(error):
    gradient = normal(0) ** 3
    assert gap(gradient, gradient * (1 + np.float32(error) * normal(1))) < error
    assert gap(gradient, gradient * np.float32(1 + error)) < 2 * error


def test_a_faint_bias_stands_far_above_machine_error():
    gradient = normal(0)
    assert gap(gradient, gradient + 0.01 * normal(1)) > 50 * gap(gradient, gradient + 1e-4 * normal(1))


@pytest.mark.parametrize("factor", [0, -1, 0.5, 2, -1000])
def test_a_scaled_gradient_has_a_wide_gap(factor):
    assert gap(normal(0), normal(0) * np.float32(factor)) > 0.4


def test_another_seed_has_a_gap():
    """Otherwise a liar could try seeds until the rounding suited it."""
    assert CODEC.gap(1, CODEC.take(1, normal(0)), CODEC.encode(normal(0), b"other")[1], SEED) > 0.05


def test_anything_but_zero_is_far_from_a_zero_gradient():
    assert 1 < gap(np.zeros(FLOATS, np.float32), normal(0) * np.float32(1e-9)) < np.inf


@pytest.mark.parametrize("inflation", [2, 1000])
def test_wide_intervals_do_not_hide_a_lie(inflation):
    """The forger sends the true levels, under a top that makes them stand for larger values."""
    bits = Precision().input_bits
    block = np.dtype([("step", "<u4"), ("levels", "u1", 16 * bits)])
    forged, wide = (bytearray(CODEC.encode(normal(0) * factor, SEED)[1]) for factor in (1, inflation))
    steps = np.frombuffer(wide, block, offset=KEY_BYTES)["step"]
    np.frombuffer(forged, block, offset=KEY_BYTES)["step"] = steps
    assert CODEC.gap(1, CODEC.take(1, normal(0)), forged, SEED) > 0.9 * (inflation - 1)


def test_one_changed_level_has_a_gap():
    forged = bytearray(CODEC.encode(normal(0), SEED)[1])
    forged[1000] ^= 1
    assert CODEC.gap(1, CODEC.take(1, normal(0)), forged, SEED) > 0


def test_a_floor_excuses_rounding_error_near_an_optimum_but_not_a_lie():
    codec, rng = Codec(4096, 1, Precision()), np.random.default_rng(0)
    mine, theirs, lie = (rng.normal(0, scale, 4096).astype(np.float32) for scale in (1e-7, 1e-7, 1.0))
    honest, false = (codec.encode(vector, b"seed")[0] for vector in (theirs, lie))
    assert codec.gap(0, mine, honest, b"seed") > 0.1
    assert codec.gap(0, mine, honest, b"seed", floor=1.0) < 1e-4
    assert codec.gap(0, mine, false, b"seed", floor=1.0) > 1
