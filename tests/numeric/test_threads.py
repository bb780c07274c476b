"""Long vectors are shared among threads, which must change no byte."""

import numpy as np
import pytest

from swarmgrad.numeric import selftest
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Hasher, Model, checksum_of
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.numeric.threads import use_threads
from swarmgrad.numeric.vectors import add_to_mean, is_finite

FLOATS = 3_300_077
"""Over three stretches, of which the last ends within a run."""


@pytest.fixture(autouse=True)
def one_thread_afterwards():
    yield
    use_threads(1)


def vector(seed):
    return np.random.default_rng(seed).standard_normal(FLOATS, np.float32)


def on_threads(count, compute):
    use_threads(count)
    return compute()


@pytest.mark.parametrize(
    ("columns", "bits", "spec"),
    [(1, 8, OptimizerSpec(clip_norm=1)), (7, 2, OptimizerSpec("sgd", nesterov=True, short_momentum=True))],
)
def test_whole_steps_give_the_same_bytes(columns, bits, spec):
    def steps():
        return selftest.transcript(Codec(FLOATS, columns, Precision(bits, bits)), spec)

    assert on_threads(1, steps) == on_threads(3, steps)


def test_previews_give_the_same_hash_and_checksum():
    codec = Codec(FLOATS, 3, Precision(8, 8))

    def steps():
        model = Model(OptimizerSpec(), FLOATS, vector(0))
        for step in (1, 2):
            ahead = model.preview(codec, codec.encode(vector(step), b""), 100.0, np.empty(FLOATS, np.float32))
            model.adopt(ahead)
        assert ahead.checksum == checksum_of(model.parameters) == Hasher.of(model.parameters).checksum
        return ahead.state_hash, ahead.checksum, model.arrays[1].tobytes()

    assert on_threads(1, steps) == on_threads(5, steps)


@pytest.mark.parametrize("threads", [1, 3])
def test_any_stretch_of_an_aggregate_is_that_of_the_whole(threads):
    use_threads(threads)
    codec = Codec(FLOATS, 3, Precision(8, 8))
    aggregate = codec.project(codec.encode(original := vector(0), b""), 1e9)
    whole = aggregate.values(0, FLOATS)
    assert np.allclose(whole, original, rtol=0.1)
    for start, stop in (5, 5), (5, 9), (127, 2_500_001), (FLOATS - 130, FLOATS):
        assert np.array_equal(aggregate.values(start, stop), whole[start:stop])
    with pytest.raises(ValueError, match="no stretch"):
        aggregate.values(1, FLOATS + 1)


@pytest.mark.parametrize("threads", [1, 3])
def test_a_mean_is_that_of_numpy(threads):
    use_threads(threads)
    parts, total = [vector(seed) for seed in range(3)], np.full(FLOATS, np.nan, np.float32)
    for place, part in enumerate(parts):
        add_to_mean(total, part, place, len(parts))
    assert np.array_equal(total, (parts[0] + parts[1] + parts[2]) / np.float32(3))


@pytest.mark.parametrize("place", [0, 2_000_000, FLOATS - 1])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_one_value_that_is_not_finite_is_found(place, value):
    use_threads(3)
    values = np.full(FLOATS, np.finfo(np.float32).max)
    assert is_finite(values)
    assert add_to_mean(values.copy(), values, 1, 3), "the part is tested, and not the sum"
    values[place] = value
    assert not is_finite(values)
    assert not add_to_mean(np.zeros_like(values), values, 1, 3)
