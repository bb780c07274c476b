"""The hostile cannot certify the wrong root of a faulty machine by joining it from all over the ring."""

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.protocol.quorums import tolerated

from .bench import Bench, wrong_result


def scattered(bench, count):
    """One member of each crew in turn, beginning with the first."""
    crews = bench.current.crews
    return [crews[number % len(crews)][number // len(crews)] for number in range(count)]


@pytest.mark.parametrize("members", [8, 20, 40, 100])
def test_an_update_takes_more_scattered_signers_than_can_be_faulty(members):
    bench = Bench(members).begin()
    faulty = tolerated(bench.view.hostile)
    (work,) = (work for work in bench.current.works if work.crew == bench.current.crews[0])
    bench.commit(bench.tally(work.name, scattered(bench, faulty), wrong_result(work.name)))
    assert not bench.current.roots
    bench.commit(bench.tally(work.name, scattered(bench, faulty + 1)))
    assert work.name in bench.current.roots


@pytest.mark.parametrize("members", [8, 20, 40, 100])
def test_so_does_a_slice(members):
    bench = Bench(members).begin()
    faulty = tolerated(bench.view.hostile)
    bench.commit(*bench.certify_all())
    with pytest.raises(Invalid, match="without enough signers"):
        bench.commit(bench.step(signers=scattered(bench, faulty), result_of=wrong_result))
    bench.commit(bench.step(signers=scattered(bench, faulty + 1)))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a crew of two has no room for a faulty machine"
)
def test_one_liar_and_its_faulty_mate_certify_nothing():
    bench = Bench(8).begin()
    work = bench.current.works[0]
    bench.commit(bench.tally(work.name, work.crew[:2], wrong_result(work.name)))
    assert not bench.current.roots
