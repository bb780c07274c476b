"""Members come and go without a new ring, and neither they nor an outage can use up the run's odds."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import calls, workers

from .attacks import Deserters
from .bench import Bench
from .swarm import Swarm


def state_times(bench, times):
    ready = bench.state.workers.ready
    bench.commit(*(bench.announcement(m, batch_ms=ms) for m, ms in times.items() if ready.get(m, 0) != ms))


def working(bench):
    return set().union(*bench.view.crews)


def begun_without(members, absent, batch_ms=1000):
    bench = Bench(members)
    bench.commit(seconds=3600)
    state_times(bench, {member: batch_ms for member in range(members) if member not in absent})
    bench.calm_step()
    assert bench.current.ring.allowance and bench.state.rings.calls == 1
    return bench


def fail_one_crew(bench):
    work = bench.current.works[-1]
    bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, work.crew[:2]))
    bench.close()
    bench.commit(bench.step())
    state_times(bench, dict.fromkeys(work.crew, bench.state.workers.ready[work.crew[0]]))


def test_members_that_wake_work_in_the_next_try_without_a_call():
    bench = begun_without(100, range(8))
    crews = len(bench.view.crews)
    state_times(bench, dict.fromkeys(range(8), 1000))
    bench.calm_step()
    assert working(bench) == set(range(100)) and len(bench.view.crews) > crews
    bench.calm_step()
    assert bench.state.rings.calls == 1


def test_sleepers_and_slow_members_make_no_gaps():
    bench = Bench(100)
    state_times(bench, dict.fromkeys(range(20, 100), 1000) | dict.fromkeys(range(5), 1900))
    bench.calm_step()
    assert {len(crew) for crew in bench.view.crews[:-1]} == {bench.current.ring.need(0)}
    assert working(bench) == set(range(20, 100))


def test_a_member_that_joins_after_the_shuffle_has_no_place():
    """It could have chosen its number, and so its neighbours."""
    bench = Bench(100).begin()
    bench.admit([1])
    bench.commit(bench.announcement(100, batch_ms=1000))
    bench.calm_step()
    assert 100 in bench.state.roll.census.members and 100 not in bench.current.ring.places


def test_a_tenth_of_newcomers_bring_a_call():
    bench = Bench(200).begin()
    bench.commit(seconds=calls.REST_SECONDS)
    bench.admit(range(1, 23))
    state_times(bench, dict.fromkeys(range(200, 222), 1000))
    bench.calm_step()
    bench.calm_step()
    assert working(bench) == set(range(222))


@pytest.mark.parametrize("profile", [{"attendance": "away"}, {"batch_ms": 0}, {"batch_ms": 5000}])
def test_breaks_restarts_and_slower_times_cost_no_miss(profile):
    bench = Bench(100).begin()
    for _ in range(3):
        bench.commit(bench.announcement(5, **profile))
        bench.calm_step()
        assert 5 not in working(bench)
        bench.commit(bench.announcement(5, batch_ms=1000))
        bench.calm_step()
        assert 5 in working(bench)
    assert not bench.state.workers.scores and not workers.benched(bench.view.rules, bench.state)


def test_the_pace_follows_the_members_without_a_call():
    bench = Bench(100).begin()
    for batch_ms in 10_000, 300, 1000:
        state_times(bench, dict.fromkeys(range(100), batch_ms))
        bench.calm_step()
        assert (bench.current.pace_ms, len(bench.view.crews), bench.state.rings.calls) == (batch_ms, 14, 1)


def test_a_member_that_gets_a_little_slower_keeps_its_place():
    bench = Bench(100).begin()
    state_times(bench, {0: 1100, 1: 1900})
    bench.calm_step()
    assert {0, 1} & working(bench) == {0}


def test_a_member_that_has_vanished_gets_no_crew_and_no_miss():
    bench = Bench(100).begin()
    for _ in range(4):
        bench.commit(seconds=10, voters=range(1, 100))
    bench.commit(*bench.certify_all(), voters=range(1, 100))
    bench.commit(bench.step())
    assert working(bench) == set(range(1, 100)) and not bench.state.workers.scores


def test_one_leader_cannot_keep_members_out_of_the_crews_by_hiding_their_votes():
    bench = Bench(100).begin()
    bench.commit(*bench.certify_all(), seconds=10, voters=range(67))
    bench.commit(bench.step(), seconds=10)
    assert working(bench) == set(range(100))


@pytest.mark.parametrize(("batch_ms", "failures"), [(50, 1), (5000, 3)])
def test_failed_crews_bring_spare_members_for_a_while_and_sooner_if_batches_are_quick(batch_ms, failures):
    bench = Bench(100).begin(batch_ms)
    for _ in range(failures):
        assert not any(bench.current.ring.is_enough(crew[1:], 2) for crew in bench.view.crews[:3])
        fail_one_crew(bench)
    assert all(bench.current.ring.is_enough(crew[:3] + crew[4:], 2) for crew in bench.view.crews)
    for _ in range(30):
        bench.calm_step()
    assert min(map(len, bench.view.crews)) == bench.current.ring.need(0)


def test_attackers_who_spoil_each_ring_that_is_called_for_force_no_calls():
    """Each half of them offers itself for a new ring, and rests before it takes over. One stays, but slow."""
    bench, called, waiting = Bench(54), range(4), range(4, 8)
    state_times(bench, dict.fromkeys([*called, *range(8, 54)], 1000))
    for _ in range(12):
        spoiled = dict.fromkeys(called, 0) | {called[0]: 1190}
        state_times(bench, spoiled | dict.fromkeys(waiting, 1000))
        called, waiting = waiting, called
        bench.calm_step()
    assert bench.state.rings.calls == 1


def test_nor_do_attackers_who_leave_gaps_in_every_new_ring():
    assert Swarm(100, Deserters()).run(steps=1000, seconds=1800).state.rings.calls <= 2


def test_whatever_gain_is_feigned_calls_come_only_one_for_each_rest():
    """Here four in ten leave each ring, which is far more than attackers could."""
    bench = Bench(300).begin()
    for _ in range(60):
        ring = bench.current.ring
        filling = [member for member in ring.members if member not in ring.guests]
        gone = [member for place, member in enumerate(filling) if place % 5 < 2]
        state_times(bench, dict.fromkeys(range(300), 1000) | dict.fromkeys(gone, 0))
        bench.commit(seconds=20)
        bench.calm_step()
    assert 3 < bench.state.rings.calls <= 4 + bench.state.clock // calls.REST_SECONDS


def test_the_best_ring_returns_without_a_call_once_its_members_are_back():
    bench = Bench(300).begin()
    first, crews = bench.current.ring, bench.view.crews
    bench.commit(seconds=calls.REST_SECONDS)
    for batch_ms in 0, 1000:
        state_times(bench, dict.fromkeys(range(120), batch_ms))
        for _ in range(3):
            bench.calm_step()
        assert (bench.current.ring.members == first.members) == bool(batch_ms)
    assert (bench.view.crews, bench.state.rings.calls) == (crews, 2)


def test_a_ring_from_a_dear_seed_does_not_replace_a_better_one():
    bench = Bench(400).begin()
    bench.commit(seconds=3600)
    state_times(bench, dict.fromkeys(bench.current.ring.members[3::20], 0))
    while not bench.state.rings.call:
        bench.calm_step()
    ring, last = bench.current.ring, bench.current.works[-1]
    bench.commit(bench.tally(last.name, last.crew))
    for work in bench.current.works[:-1]:
        bench.commit(bench.tally(work.name, work.crew[:5]), bench.tally(work.name, work.crew[5:]))
    bench.commit(bench.step())
    assert bench.state.rings.prices[-1] > 10 and bench.current.ring.members == ring.members
    assert not bench.state.rings.call


@pytest.mark.parametrize("phase", ["jobs", "exchange"])
def test_an_outage_of_any_kind_spends_no_odds(phase):
    bench = Bench(60).begin()
    ring, left = bench.current.ring, bench.state.rings.odds_left
    for _ in range(8):
        state_times(bench, dict.fromkeys(range(60), 1000))
        bench.commit(*bench.certify_all() if phase == "exchange" else (), seconds=100)
        bench.close(phase)
    state_times(bench, dict.fromkeys(range(60), 1000))
    bench.calm_step()
    assert (bench.current.ring.members, bench.state.rings.odds_left) == (ring.members, left)


def test_a_restarted_peer_keeps_its_stated_time():
    swarm, stated = WatchedSwarm(7, gradient=1), set()
    swarm.advance(2)
    swarm.observers.append(lambda *_: stated.add(swarm.checker.view.state.roll.profiles[3].batch_ms))
    swarm.restart(swarm.hosts)
    swarm.advance(4)
    assert stated and 0 not in stated
