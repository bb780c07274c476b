"""Whether a packed input can have come from values near a recomputation's."""

import numpy as np
import pytest

from swarmgrad.numeric.codec import KEY_BYTES, Codec
from swarmgrad.numeric.specs import Precision

FLOATS = 200_000
SEED = b"seed"
CODEC = Codec(FLOATS, 2, Precision(4, 4, 4))
FIRST = 128 * CODEC.shape.span(1).start
"""The first float of the column that is checked."""
BLOCK = np.dtype([("headers", "u1", 4), ("levels", "u1", 16 * Precision(4, 4, 4).input_bits)])


def normal(seed, floats=FLOATS):
    return np.random.default_rng(seed).standard_normal(floats, dtype=np.float32)


def fits(own, packed, tolerance=1e-3):
    values = CODEC.take(1, own)
    return CODEC.fits(1, values, np.float32(tolerance) * np.abs(values), packed, SEED)


def pack(gradient, seed=SEED):
    return bytearray(CODEC.encode(gradient, seed)[1])


@pytest.mark.parametrize("bits", [3, 4, 8])
@pytest.mark.parametrize("scale", [0, 1e-42, 1e-25, 1e-14, 1e-9, 1, 1e14, 1e33])
@pytest.mark.parametrize("floats", [1, 100, 5000])
def test_the_same_gradient_fits_without_slack(scale, floats, bits):
    codec, gradient = Codec(floats, 3, Precision(bits)), normal(0, floats) ** 3 * np.float32(scale)
    for column, packed in enumerate(codec.encode(gradient, SEED)):
        values = codec.take(column, gradient)
        assert not codec.gaps(column, values, packed).any()
        assert codec.fits(column, values, 0 * values, packed, SEED)


@pytest.mark.parametrize("bits", [3, 4, 8])
@pytest.mark.parametrize("scale", [1e-15, 1e-12, 1, 1e11])
@pytest.mark.parametrize("relative", [1e-6, 1e-3, 0.3])
@pytest.mark.parametrize("absolute", [0, 1e-4, 3])
def test_any_values_within_the_slack_fit(bits, scale, relative, absolute):
    codec, rng = Codec(FLOATS, 1, Precision(bits)), np.random.default_rng(0)
    own = codec.take(0, normal(0) ** 3 * np.float32(scale) * (rng.random(FLOATS) < 0.99))
    slack = np.float32(relative) * np.abs(own) + np.float32(absolute * scale)
    for shift in rng.uniform(-1, 1, len(own)), rng.choice([-1, 1], len(own)), np.sign(own), -np.sign(own):
        theirs = own + shift.astype(np.float32) * slack
        assert codec.fits(0, own, slack, codec.encode(theirs[:FLOATS], SEED)[0], SEED)


@pytest.mark.parametrize("factor", [0, -1, 0.5, 0.995, 1.005, 2, -1000])
def test_a_scaled_gradient_does_not_fit(factor):
    assert not fits(normal(0), pack(normal(0) * np.float32(factor)))


def test_another_seed_does_not_fit():
    """Otherwise a liar could try seeds until the rounding suited it."""
    assert not fits(normal(0), pack(normal(0), b"other"))


@pytest.mark.parametrize(("true", "sent"), [(0, 1e-12), (1e-9, -1e-9), (1e-9, 1e-6), (1e-9, 0)])
def test_large_neighbours_hide_no_lie_in_one_small_value(true, sent):
    own, lie = normal(0), normal(0)
    own[FIRST + 72], lie[FIRST + 72] = true, sent
    assert fits(own, pack(own)) and not fits(own, pack(lie))


@pytest.mark.parametrize("inflation", [2, 1000])
def test_the_true_levels_under_another_top_do_not_fit(inflation):
    forged, wide = pack(normal(0)), pack(normal(0) * inflation)
    blocks = np.frombuffer(forged, BLOCK, offset=KEY_BYTES)
    blocks["headers"][7] = np.frombuffer(wide, BLOCK, offset=KEY_BYTES)["headers"][7]
    assert not fits(normal(0), forged)


def test_a_group_cannot_be_rounded_to_coarser_levels():
    """Each choice of levels has other rounding errors, and a liar would take those that lean its way."""
    own, refused = normal(0), 0
    for group in range(FIRST // 64, FIRST // 64 + 200, 4):
        lie = own.copy()
        lie[64 * group + np.abs(own[64 * group :][:64]).argmin()] /= 2
        refused += not fits(own, pack(lie))
    assert refused == 50


def test_one_changed_sign_does_not_fit():
    forged = pack(normal(0))
    np.frombuffer(forged, BLOCK, offset=KEY_BYTES)["levels"][7, 0] ^= 1
    assert not fits(normal(0), forged)
