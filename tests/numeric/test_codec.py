import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.linalg import norm

from swarmgrad.numeric import pieces
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision

FINE = Precision(8, 8)
NO_LIMIT = 1e30

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def normal(floats, seed=0):
    return np.random.default_rng(seed).standard_normal(floats, dtype=np.float32)


def pack_all(codec, vectors):
    return [codec.encode(vector, b"%d" % index)[0] for index, vector in enumerate(vectors)]


@pytest.mark.parametrize("floats", [1, 2, 7, 100, 127, 128, 129, 1000, 70_001])
@pytest.mark.parametrize("columns", [1, 2, 6, 33])
def test_a_lone_gradient_survives_a_whole_step(floats, columns):
    codec, gradient = Codec(floats, columns, FINE), normal(floats)
    inputs = codec.encode(gradient, b"input")
    slices = [codec.slice(j, [inputs[j]], [1], NO_LIMIT, b"slice") for j in range(columns)]
    for stage, packed in (("input", inputs), ("slice", slices)):
        assert {len(item) for item in packed} == {codec.size(stage)}
    result = codec.aggregate(slices, NO_LIMIT)
    assert result.shape == (floats,) and result.dtype == np.float32
    assert norm(result - gradient) < 0.03 * norm(gradient)


def test_some_columns_are_packed_as_they_are_among_all():
    codec, gradient = Codec(5000, 7, FINE), normal(5000)
    inputs = codec.encode(gradient, b"")
    assert codec.encode(gradient, b"", [6, 2]) == [inputs[6], inputs[2]]
    for column in -1, 7, 2**70:
        with pytest.raises(ValueError, match="no such column"):
            codec.encode(gradient, b"", [column])


def test_columns_share_out_every_coordinate_once():
    codec, vector = Codec(5000, 7, Precision(4, 4)), np.arange(1, 5001, dtype=np.float32)
    taken = np.concatenate([codec.take(j, vector) for j in range(7)])
    assert np.array_equal(np.sort(taken[taken > 0]), vector)


@pytest.mark.parametrize("columns", [4, 33])
def test_a_short_vector_is_still_spread_over_the_columns(columns):
    codec, vector = Codec(1000, columns, Precision(4, 4)), np.ones(1000, np.float32)
    assert max(codec.take(j, vector).sum() for j in range(columns)) <= 1.1 * 1000 / min(
        columns, pieces.FEWEST
    )


def mixed_scales(floats):
    return normal(floats) * np.float32(10) ** np.resize(np.float32([4, 0, -3, 0, -6, 1, 0]), floats)


def sparse_rows(floats):
    return normal(floats) * np.resize(np.repeat(np.float32([0, 1, 0, 0, 1e-2]), 12), floats)


SHAPES = {
    "even": normal,
    "constant": lambda floats: np.ones(floats, np.float32),
    "heavy tails": lambda floats: normal(floats) / normal(floats, 1),
    "mixed scales": mixed_scales,
    "sparse rows": sparse_rows,
}


@pytest.mark.parametrize("bits", [3, 4, 8])
@pytest.mark.parametrize("shape", SHAPES)
def test_the_rounding_of_each_value_is_unbiased(bits, shape):
    codec, gradient = Codec(512, 1, Precision(input_bits=bits)), SHAPES[shape](512)
    errors = np.array(
        [codec.decode("input", 0, item) - gradient for item in pack_all(codec, [gradient] * 900)]
    )
    chance, polynomials = errors.std(axis=0) / 30, 2e-4 * abs(gradient)
    assert (abs(errors.mean(axis=0)) <= 4.5 * chance + polynomials).all()


@pytest.mark.parametrize(("bits", "variance"), [(3, 0.3), (4, 0.06), (5, 0.013), (6, 0.003), (8, 0.00018)])
def test_rounding_noise_is_as_documented(bits, variance):
    codec, gradient = Codec(2**16, 1, Precision(input_bits=bits)), normal(2**16)
    error = codec.decode("input", 0, codec.encode(gradient, b"")[0]) - gradient
    assert np.mean((error / gradient) ** 2) < 1.05 * variance


@pytest.mark.parametrize("shape", SHAPES)
def test_at_every_stage_small_values_keep_their_sign_and_about_their_size_and_zeros_stay_zero(shape):
    codec, gradient = Codec(4096, 1, Precision(4, 4)), SHAPES[shape](4096)
    inputs = pack_all(codec, [gradient] * 6)
    final = codec.slice(0, inputs, [1] * 6, NO_LIMIT, b"")
    small = (gradient != 0) & (abs(gradient) <= np.quantile(abs(gradient[gradient != 0]), 0.1))
    for stage, packed in ("input", inputs[0]), ("slice", final):
        values = codec.decode(stage, 0, packed)
        assert np.array_equal(np.sign(values), np.sign(gradient))
        assert np.mean((values[small] / gradient[small] - 1) ** 2) < (3 if shape == "mixed scales" else 0.7)


def test_bits_that_are_left_open_are_eight():
    assert Precision(slice_bits=5).with_defaults() == Precision(8, 5)
    assert Codec(10**6, 2, Precision()).bits == Codec(10**6, 2, Precision(8, 8)).bits


def test_any_array_of_the_right_shape_is_a_gradient():
    codec, gradient = Codec(300, 2, Precision(4, 4)), normal(300)
    unaligned = np.frombuffer(b"x" + gradient.tobytes(), np.float32, offset=1)
    for other in unaligned, gradient.astype(np.float64), gradient.repeat(2)[::2]:
        assert codec.encode(other, b"") == codec.encode(gradient, b"")


def test_offsets_past_32_bits_do_not_wrap():
    """One column ends five floats short, which only a right offset can tell."""
    codec = Codec(2**32 + 2**23 - 5, 2880, Precision(4, 4))
    last = (codec.floats - 1) // 128 % codec.shape.pieces
    values = codec.decode("input", last, b"\x77" * codec.size("input"))
    assert codec.shape.pieces == 2880 and values[-128:-5].all() and not values[-5:].any()


def test_values_that_are_not_finite_count_as_zero():
    codec, dirty, clean = Codec(300, 2, Precision(4, 4)), normal(300), normal(300)
    dirty[[0, 150, 299]], clean[[0, 150, 299]] = [np.nan, np.inf, -np.inf], 0
    assert list(map(bytes, codec.encode(dirty, b"s"))) == list(map(bytes, codec.encode(clean, b"s")))


def test_zero_stays_zero():
    codec = Codec(300, 1, Precision(4, 4))
    final = codec.slice(0, pack_all(codec, [np.zeros(300, np.float32)] * 3), [1] * 3, 1.0, b"")
    assert not codec.decode("slice", 0, final).any()


def test_a_weight_counts_like_that_many_copies():
    codec = Codec(1024, 1, FINE)
    a, b, c = pack_all(codec, [normal(1024, seed) * (seed + 1) for seed in range(3)])
    weighted = codec.slice(0, [a, b, c], [12, 4, 8], 100.0, b"")
    copied = codec.slice(0, [a, a, a, b, c, c], [4] * 6, 100.0, b"")
    assert norm(codec.decode("slice", 0, weighted)) == pytest.approx(
        norm(codec.decode("slice", 0, copied)), rel=1e-4
    )


def test_a_huge_input_pulls_no_further_than_a_large_one():
    codec = Codec(4096, 1, FINE)
    honest = [normal(4096) + normal(4096, seed) for seed in range(1, 7)]
    liars = (np.sign(normal(4096, 9)) * np.float32(size) for size in (1e4, 1e30))
    slices = (codec.slice(0, pack_all(codec, [*honest, liar]), [1] * 7, 200.0, b"") for liar in liars)
    large, huge = (codec.decode("slice", 0, data) for data in slices)
    assert norm(large - huge) < 0.03 * norm(large)


def test_the_aggregate_stays_within_half_the_radius():
    codec, gradient = Codec(2048, 2, FINE), normal(2048)
    slices = [codec.encode(gradient * scale, b"")[j] for j, scale in enumerate((1e9, 0.01))]
    result = codec.aggregate(slices, 10.0)
    assert 4.99 < norm(codec.take(0, result)) <= 5.0 * (1 + 1e-6)
    assert np.array_equal(codec.take(1, result), codec.decode("slice", 1, slices[1]))


@given(st.data(), st.integers(1, 600), st.sampled_from([0.0, 1e-30, 1.0, 1e300]))
def test_any_bytes_of_the_right_length_are_harmless(data, floats, radius):
    codec = Codec(floats, 2, Precision(*(data.draw(st.integers(3, 8)) for _ in range(2))))

    def hostile(stage):
        size = codec.size(stage)
        repeated = st.binary(min_size=1, max_size=2).map(lambda pattern: (pattern * size)[:size])
        return [data.draw(repeated | st.binary(min_size=size, max_size=size)) for _ in range(2)]

    for copies in 1, 4:
        final = codec.slice(1, hostile("input") * copies, range(1, 2 * copies + 1), radius, b"")
        assert np.isfinite(codec.decode("slice", 1, final)).all()
    assert np.isfinite(codec.aggregate(hostile("slice"), radius) ** 2).all()


@pytest.mark.parametrize(
    "misuse",
    [
        lambda codec: codec.encode(normal(99), b""),
        lambda codec: codec.slice(0, [], [], 1.0, b""),
        lambda codec: codec.slice(0, [bytes(codec.size("input") + 1)], [1], 1.0, b""),
        lambda codec: codec.slice(0, [bytes(codec.size("input"))], [0], 1.0, b""),
        lambda codec: codec.slice(0, [bytes(codec.size("input"))], [1, 1], 1.0, b""),
        lambda codec: codec.decode("slice", 0, bytes(codec.size("slice") - 1)),
        lambda codec: codec.aggregate([bytes(codec.size("slice"))], 1.0),
        lambda codec: Codec(100, 2, Precision(input_bits=9)),
        lambda codec: Codec(100, 2, Precision(slice_bits=1)),
        lambda codec: codec.slice(2, [bytes(codec.size("input"))], [1], 1.0, b""),
        lambda codec: codec.slice(0, [bytes(codec.size("input"))], [1], float("nan"), b""),
        lambda codec: codec.slice(0, [bytes(codec.size("input"))], [2**64], 1.0, b""),
        lambda codec: codec.take(-1, normal(100)),
        lambda codec: Codec(0, 2, Precision(4, 4)),
    ],
)
def test_wrong_sizes_are_refused(misuse):
    with pytest.raises(ValueError):
        misuse(Codec(100, 2, Precision(4, 4)))
