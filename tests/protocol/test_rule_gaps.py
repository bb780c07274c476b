"""What the ledger's rules should prevent, and do not yet."""

import pytest

from .bench import Bench


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("a seat follows admission at once")
def test_a_newcomer_gets_no_seat_until_it_has_signed_something_since_its_admission():
    """Until then it may know no address but its inviter's."""
    bench = Bench(4).begin()
    bench.admit([1])
    for _ in range(3):
        bench.commit(voters=range(4))
    assert 4 not in bench.view.voters
