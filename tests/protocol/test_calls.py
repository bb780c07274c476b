"""Nobody can choose the ring's order, and a refused call does not stop the steps."""

from fractions import Fraction
from math import comb

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import odds
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.run import Workload

from .bench import Bench


def calling(members=100, batch_ms=1000, **options):
    bench = Bench(members, **options)
    bench.commit(*(bench.announcement(m, batch_ms=batch_ms) for m in range(members)))
    return bench, bench.state.rings.call


def test_a_small_swarm_spends_no_odds_and_takes_a_returning_member_at_once():
    bench = Bench(16)
    bench.commit(*(bench.announcement(m, batch_ms=1000) for m in range(15)))
    bench.commit(bench.announcement(15, batch_ms=1000))
    bench.calm_step()
    assert 15 in bench.current.ring.places and list(map(len, bench.view.crews)) == [3, 3, 3, 3, 4]
    assert (bench.state.rings.odds_left, bench.state.rings.calls) == (odds.RUN_ODDS, 0)


@pytest.mark.parametrize(("batch_ms", "revision"), [(100, 2), (1000, 1)])
def test_the_first_step_has_large_crews_and_gives_the_seed_for_small_ones(batch_ms, revision):
    bench, _ = calling(batch_ms=batch_ms, revision=revision)
    assert min(map(len, bench.view.crews)) == 16
    bench.commit(*bench.certify_all())
    bench.commit(bench.step())
    assert min(map(len, bench.view.crews)) == 7 and bench.state.rings.call is None


def test_with_slow_batches_the_first_seed_comes_from_trials_that_use_up_no_batch():
    bench, _ = calling()
    assert {(len(work.job.batches), work.is_trial) for work in bench.current.works} == {(1, True)}
    bench.commit(*bench.certify_all())
    assert min(map(len, bench.view.crews)) == 7 and bench.state.rings.call is None
    assert (bench.training.step, bench.training.setbacks) == (0, 0)
    assert sorted(batch for work in bench.current.works for batch in work.job.batches) == list(range(100))


def test_attackers_can_spoil_only_one_try_of_trials():
    bench, _ = calling()
    bench.commit(*(bench.tally(work.name, work.crew[1:]) for work in bench.current.works))
    bench.close()
    assert bench.state.rings.call and not any(work.is_trial for work in bench.current.works)


def test_a_swarm_with_slow_batches_makes_its_first_step_in_small_crews():
    """Those compute eight batches each, and the first ring's would compute fourteen."""
    swarm = WatchedSwarm(80, floats=10_000, gradient=2, rules={"workload": Workload(80, 20)})
    assert swarm.advance(1) < 14 * 2


def test_a_large_swarm_needs_no_seed_for_its_first_ring():
    bench, _ = calling(1800)
    assert min(map(len, bench.view.crews)) == 55
    bench.calm_step()
    assert bench.current.ring.need(0) == 9


def test_a_large_swarm_with_quick_batches_cuts_fewer_crews_that_can_spare_members():
    quick, slow = Bench(1000).begin(batch_ms=250), Bench(1000).begin(batch_ms=2500)
    assert (len(quick.view.crews), len(slow.view.crews)) == (40, 111)
    quick.commit(*(quick.tally(work.name, work.crew[::2] + work.crew[1:9:2]) for work in quick.current.works))
    assert quick.current.phase == "exchange"


def test_at_revision_1_the_crews_of_a_large_swarm_get_spare_members_once_misses_are_common():
    bench = Bench(1000, revision=1).begin(batch_ms=2500)
    late = bench.current.works[:60]
    bench.commit(*bench.certify_all(but=late), *(bench.tally(work.name, work.crew[1:]) for work in late))
    bench.close()
    bench.commit(bench.step())
    bench.commit(*(bench.tally(work.name, work.crew[:3] + work.crew[5:]) for work in bench.current.works))
    assert bench.current.phase == "exchange"


def test_nobody_can_work_out_a_hashed_ring_before_the_members_keys_are_known():
    (one, _), other = calling(400), Bench(400)
    other.state.roll.keys = bytes(32)
    other.commit(*(other.announcement(m, batch_ms=1000) for m in range(400)))
    assert one.current.ring.members != other.current.ring.members


def test_a_large_run_waits_for_most_members_to_get_ready_but_not_for_ever():
    bench = Bench(1000)
    bench.commit(*(bench.announcement(m, batch_ms=1000) for m in range(700)), seconds=140)
    assert not bench.view.crews
    bench.commit(seconds=10)
    assert bench.view.crews


def test_the_order_of_the_tallies_does_not_change_the_ring():
    (one, call), (other, _) = calling(batch_ms=100), calling(batch_ms=100)
    one.calm_step()
    for tally in reversed(other.certify_all()):
        other.commit(tally, round=1)
    other.commit(other.step())
    assert one.state.rings.ring == other.state.rings.ring
    assert one.state.rings.ring.members != call.ring.members


def test_nor_does_the_order_of_the_tallies_of_trials():
    (one, call), (other, _) = calling(), calling()
    one.commit(*one.certify_all())
    for tally in reversed(other.certify_all()):
        other.commit(tally, round=1)
    assert one.state.rings.ring == other.state.rings.ring
    assert one.state.rings.ring.members != call.ring.members


def test_members_that_leave_after_the_call_keep_their_places():
    bench, _ = calling()
    bench.commit(*(bench.announcement(m, attendance="gone") for m in range(10)))
    bench.calm_step()
    assert sorted(bench.state.rings.ring.members) == list(range(100))


def test_only_signers_who_are_enough_give_a_seed_and_only_with_a_root():
    bench, _ = calling()
    first, second = bench.current.works[:2]
    bench.commit(bench.tally(first.name, first.crew[1:]), bench.tally(first.name, first.crew[:1]))
    bench.commit(bench.tally(second.name, second.crew, Result("missing", b"")))
    assert bench.current.works[0].certified and not bench.state.rings.call.seed


def test_a_ring_pays_for_the_seeds_that_attackers_could_have_chosen_instead():
    bench, _ = calling(batch_ms=100)
    bench.commit(*bench.certify_all(but=bench.current.works[:3]))
    bench.close()
    bench.commit(bench.step())
    ring = bench.state.rings.ring
    assert ring.doublings == 7 and ring.need(0) == 9


def test_a_seed_from_trials_has_the_same_price():
    bench, _ = calling()
    bench.commit(*bench.certify_all(but=bench.current.works[:3]))
    bench.close()
    ring = bench.state.rings.ring
    assert ring.doublings == 7 and ring.need(0) == 9


def test_all_the_seeds_of_a_call_together_spend_at_most_its_allowance():
    cases = [(number, missing) for number in range(300) for missing in range(21)]
    assert sum(Fraction(comb(20, missing), 2 ** odds.doublings(n, 20, missing)) for n, missing in cases) <= 1


def test_a_call_without_a_seed_costs_its_odds():
    bench, call = calling()
    bench.close()
    bench.commit(*(bench.announcement(m, batch_ms=1000) for m in range(100)))
    rings = bench.state.rings
    assert rings.calls == 2
    assert rings.odds_left == odds.RUN_ODDS - call.ring.allowance - rings.call.ring.allowance


def test_at_revision_1_a_member_that_gets_a_little_slower_keeps_its_place():
    bench = Bench(100, revision=1).begin()
    bench.commit(bench.announcement(0, batch_ms=2000), bench.announcement(1, batch_ms=2100))
    bench.calm_step()
    assert {0, 1}.intersection(set().union(*bench.view.crews)) == {0}


def test_a_few_gaps_bring_no_call_until_the_ring_is_old():
    bench = Bench(400).begin()
    resting = bench.current.ring.members[3::20]
    bench.commit(*(bench.announcement(member) for member in resting))
    assert not bench.state.workers.scores
    for _ in range(3):
        bench.calm_step()
    assert bench.state.rings.calls == 1
    bench.commit(seconds=3600)
    bench.calm_step()
    assert bench.state.rings.calls == 2


@pytest.mark.parametrize(("revision", "calls", "crews"), [(1, 8, 12), (2, 1, 14)])
def test_setbacks_bring_larger_crews_and_at_revision_1_new_rings(revision, calls, crews):
    bench, sizes = Bench(100, revision=revision).begin(), []
    for _ in range(8):
        sizes.append(len(bench.view.crews))
        bench.commit(*bench.certify_all())
        bench.close("exchange")
    assert sizes == sorted(sizes, reverse=True) and (sizes[0], sizes[-1]) == (14, 1)
    assert bench.state.rings.calls == calls
    bench.calm_step()
    bench.calm_step()
    assert len(bench.view.crews) == crews


def two_trainers_among_seven(slower_ms):
    bench = Bench(7)
    bench.commit(bench.announcement(0, batch_ms=1000), bench.announcement(1, batch_ms=slower_ms))
    return bench


def test_a_slow_member_trains_if_there_is_no_crew_without_it():
    bench = two_trainers_among_seven(3000)
    assert list(map(sorted, bench.view.crews)) == [[0, 1]]
    bench.close()
    bench.commit(bench.announcement(0, batch_ms=1000), bench.announcement(1, batch_ms=3000))
    assert bench.current.pace_ms == 3000


def test_such_a_member_cannot_set_a_deadline_of_years():
    assert two_trainers_among_seven(1 << 32).current.pace_ms == 2000


@pytest.mark.parametrize("leaves_first", [True, False])
def test_a_member_that_stops_politely_during_its_job_gets_a_miss_only_if_it_says_so_too_late(leaves_first):
    bench = Bench(60).begin()
    work = bench.current.works[0]
    leaver, *mates = work.crew
    bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, mates))
    if not leaves_first:
        bench.commit(bench.tally(work.name, [leaver], Result("missing", b"")))
        bench.close()
    bench.commit(bench.announcement(leaver, attendance="away"))
    if leaves_first:
        bench.close()
    assert bench.state.workers.scores == ({} if leaves_first else {leaver: 1})


def test_an_outage_of_the_data_spends_no_odds():
    bench = Bench(60).begin()
    rings, crews = bench.state.rings, bench.view.crews
    for _ in range(8):
        bench.commit(*(bench.tally(w.name, w.crew, Result("missing", b"\1")) for w in bench.current.works))
    bench.calm_step()
    assert (bench.state.rings, bench.view.crews) == (rings, crews)
