"""The types of command-line options."""

from argparse import ArgumentTypeError

import pytest

from swarmgrad.arguments import between


@pytest.mark.parametrize("text", ["0", "1001", "1.5", "many", ""])
def test_anything_but_a_number_in_range_is_told_the_range(text):
    assert between(1, 1000)("1000") == 1000
    with pytest.raises(ArgumentTypeError, match="give a whole number from 1 to 1,000"):
        between(1, 1000)(text)
