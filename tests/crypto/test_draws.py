from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmgrad.crypto.draws import below, fraction, sample, shuffled

SEEDS = [b"%d" % number for number in range(12_000)]


def test_draws_never_change():
    assert shuffled(range(10), b"seed") == [1, 6, 0, 7, 2, 4, 8, 5, 3, 9]
    assert sample(range(10**9), 3, b"seed") == [8359701, 120068700, 911784558]
    assert below(1000, b"seed") == 595
    assert fraction(b"seed") == 0.12472725911660609


@given(st.lists(st.integers()), st.integers(0, 100), st.binary())
def test_a_sample_is_the_start_of_a_permutation(items, count, seed):
    order = shuffled(items, seed)
    assert sorted(order) == sorted(items)
    assert sample(items, count, seed) == order[:count]


@pytest.mark.parametrize(
    "draw",
    [
        lambda seed: tuple(shuffled("abcd", seed)),
        lambda seed: below(24, seed),
        lambda seed: below(24 << 200, seed) >> 200,
        lambda seed: int(24 * fraction(seed)),
    ],
)
def test_all_24_outcomes_are_equally_likely(draw):
    counts = Counter(map(draw, SEEDS))
    assert len(counts) == 24
    # Chi-squared with 23 degrees of freedom exceeds 49.7 once in a thousand.
    assert sum((count - 500) ** 2 / 500 for count in counts.values()) < 49.7


def test_an_empty_range_is_an_error():
    with pytest.raises(ValueError, match="no whole number"):
        below(0, b"seed")
