"""The rules for late jobs, which the ring's neighbours repeat, and for the bench and the width."""

from itertools import pairwise

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import tallies, width, workers
from swarmgrad.protocol.training import helpers
from swarmgrad.protocol.types.entries import Result

from .bench import Bench, true_result, wrong_result


def helped(bench, late):
    """The certificates of all jobs. In that of the late member, neighbours stand in for it."""
    work = next(work for work in bench.current.works if late in work.crew)
    signers = set(work.crew) - {late}
    neighbours = helpers.nearest(bench.current, work.crew, signers, ())
    return work, [*bench.certify_all(but=[work]), bench.tally(work.name, signers.union(neighbours))]


def let_down(bench, member):
    """A step in which this member signs nothing. It then offers to train again."""
    bench.commit(*helped(bench, member)[1])
    bench.commit(bench.step())
    bench.commit(bench.announcement(member, batch_ms=1000))


def steps_until_dealt(bench, member):
    began = bench.training.step
    while member not in bench.current.members:
        bench.calm_step()
    return bench.training.step - began


@pytest.mark.parametrize("members", [7, 20, 100])
def test_neighbours_complete_a_certificate_and_the_plan_is_the_same(members):
    calm, bench = Bench(members).begin(), Bench(members).begin()
    calm.commit(*calm.certify_all())
    work, certificates = helped(bench, late := bench.current.crews[0][0])
    bench.commit(*certificates)
    assert bench.view.plan == calm.view.plan and len(certificates[-1].signed.signers) <= len(work.crew) + 3
    credit = bench.state.workers.credit.copy()
    bench.commit(bench.step())
    assert bench.state.workers.scores == {late: 1}
    earned = {member: total - credit.get(member, 0) for member, total in bench.state.workers.credit.items()}
    assert max(earned.values()) == max(len(each.job.batches) for each in bench.training.previous.works)


@pytest.mark.parametrize("result", [Result("failed", b"\1"), Result("missing", b"")])
def test_helpers_cannot_certify_the_trouble_of_one_member(result):
    bench = Bench(20).begin()
    work, other = bench.current.works[:2]
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(work.name, [work.crew[0], *other.crew[:3]], result))


def test_helpers_enter_the_state_only_with_a_certificate():
    bench = Bench(20).begin()
    work, other = bench.current.works[:2]
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(work.name, other.crew[:2]))
    bench.commit(bench.tally(work.name, [work.crew[0], *other.crew[:2]]))
    assert tallies.has_signed(bench.current.works[0]) == {work.crew[0]}


def test_a_member_without_a_crew_is_no_helper():
    bench = Bench(20).begin()
    let_down(bench, idle := bench.current.crews[0][0])
    work = bench.current.works[0]
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(work.name, [*work.crew[:3], idle]))


def test_two_roots_do_not_fix_the_plan_and_helpers_convict_the_liar_in_the_same_try():
    bench = Bench(20).begin()
    work, certificates = helped(bench, liar := bench.current.crews[0][0])
    lie = bench.tally(work.name, [liar], wrong_result(work.name))
    bench.commit(*certificates[:-1], lie, bench.tally(work.name, work.crew[1:]))
    assert bench.view.plan is None
    bench.commit(certificates[-1])
    assert len(bench.view.plan.batches) == 20 and bench.state.workers.notices.keys() == {liar}


def test_the_first_deadline_only_begins_the_overtime():
    bench = Bench(20).begin()
    _, certificates = helped(bench, bench.current.crews[0][0])
    with pytest.raises(Invalid, match="nothing that is open"):
        bench.commit(bench.time_up("overtime"))
    bench.commit(*certificates[:-1], bench.time_up("jobs"))
    for _ in range(10):
        bench.commit()
    bench.commit(certificates[-1])
    assert len(bench.view.plan.batches) == 20


@pytest.mark.parametrize("word", ["its share", "that it is late", "its leave"])
def test_a_member_that_is_heard_before_the_step_gets_no_miss(word):
    bench = Bench(20).begin()
    work, certificates = helped(bench, late := bench.current.crews[0][0])
    bench.commit(*certificates)
    result = true_result(work.name) if word == "its share" else tallies.LATE
    leave = bench.announcement(late, attendance="away")
    bench.commit(leave if word == "its leave" else bench.tally(work.name, [late], result), bench.step())
    assert not bench.state.workers.scores


@pytest.mark.parametrize("word", [None, tallies.LATE, Result("missing", b""), Result("failed", b"\1")])
def test_a_member_that_is_long_overdue_gets_a_miss_whatever_it_signs(word):
    bench = Bench(20).begin()
    work, certificates = helped(bench, late := bench.current.crews[0][0])
    mates = bench.tally(work.name, set(work.crew) - {late})
    excuses = [bench.tally(work.name, [late], word)] if word else []
    bench.commit(*certificates[:-1], *excuses, bench.time_up("jobs"))
    bench.commit(mates)
    for _ in range(2):
        assert not bench.state.workers.scores
        bench.commit()
    bench.commit(certificates[-1], bench.tally(work.name, [late]))
    bench.commit(bench.step())
    assert bench.training.last_step.batches == 20 and bench.state.workers.scores == {late: 1}


def test_a_whole_crew_that_says_that_it_is_late_certifies_nothing():
    bench = Bench(20).begin()
    work = bench.current.works[0]
    bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, work.crew, tallies.LATE))
    bench.commit(bench.tally(work.name, work.crew))
    assert len(bench.view.plan.batches) == 20


def test_terms_on_the_bench_double():
    bench, terms = Bench(20).begin(), []
    member = bench.current.crews[0][0]
    for _ in range(4):
        while not any(member in crew and len(crew) == 4 for crew in bench.current.crews):
            bench.calm_step()
        let_down(bench, member)
        terms.append(steps_until_dealt(bench, member))
    assert terms == [1, 8, 16, 32]


def test_a_member_that_crashes_now_and_then_is_never_benched():
    bench = Bench(20).begin()
    member = bench.current.crews[0][0]
    for _ in range(5):
        let_down(bench, member)
        assert steps_until_dealt(bench, member) == 1
        for _ in range(workers.FORGIVING_JOBS):
            bench.calm_step()
        assert not bench.state.workers.scores


def back_as_an_extra():
    bench = Bench(100).begin()
    let_down(bench, member := bench.current.crews[1][0])
    steps_until_dealt(bench, member)
    return bench, member


def test_a_member_that_fails_again_holds_up_nobody_and_is_benched():
    bench, member = back_as_an_extra()
    bench.commit(*(bench.tally(work.name, set(work.crew) - {member}) for work in bench.current.works))
    bench.commit(bench.step())
    assert bench.training.last_step.batches == 100 and bench.state.workers.scores == {member: 2}


def test_an_extra_that_delivers_is_soon_counted_on_again():
    bench, member = back_as_an_extra()
    for _ in range(workers.FORGIVING_JOBS):
        assert bench.current.extras == {member}
        bench.calm_step()
    assert not bench.current.extras and member in bench.current.members


def test_a_member_that_comes_and_goes_seldom_changes_the_split():
    bench, widths = Bench(20).begin(), []
    for step in range(120):
        bench.commit(*bench.certify_all(), bench.announcement(0, batch_ms=1000 * (step % 2)))
        bench.commit(bench.step())
        assert bench.current.members >= bench.state.workers.ready.keys()
        widths.append(len(bench.current.crews))
    changes = sum(before != after for before, after in pairwise(widths))
    assert width.SPARE_CHANGES <= changes <= width.SPARE_CHANGES + 6
