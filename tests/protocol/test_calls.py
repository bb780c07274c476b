"""Nobody can choose the ring's order, and a refused call does not stop the steps."""

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import odds

from .bench import Bench


def calling(members=100):
    bench = Bench(members)
    bench.commit(*(bench.announcement(m, batch_ms=1000) for m in range(members)))
    return bench, bench.state.rings.call


def test_a_small_swarm_spends_no_odds_and_takes_a_returning_member_at_once():
    bench = Bench(16)
    bench.commit(*(bench.announcement(m, batch_ms=1000) for m in range(15)))
    bench.commit(bench.announcement(15, batch_ms=1000))
    bench.calm_step()
    assert 15 in bench.current.ring.places and list(map(len, bench.view.crews)) == [3, 3, 3, 3, 4]
    assert (bench.state.rings.odds_left, bench.state.rings.calls) == (odds.RUN_ODDS, 0)


def test_steps_go_on_in_large_crews_until_the_first_seed_is_drawn():
    bench, call = calling()
    assert len(call.drawers) == 16 and min(map(len, bench.view.crews)) == 16
    bench.calm_step()
    bench.commit(*map(bench.draw, call.drawers))
    assert min(map(len, bench.view.crews)) == 16
    bench.calm_step()
    assert min(map(len, bench.view.crews)) == 7


def test_the_order_of_the_draws_does_not_change_the_ring():
    (one, call), (other, _) = calling(), calling()
    one.commit(*map(one.draw, call.drawers))
    for drawer in reversed(call.drawers):
        other.commit(other.draw(drawer), round=1)
    assert one.state.rings.ring == other.state.rings.ring
    assert one.state.rings.ring.members != call.ring.members


def test_members_that_leave_after_the_call_keep_their_places():
    bench, call = calling()
    leavers = sorted(set(range(100)) - set(call.drawers))[:10]
    bench.commit(*(bench.announcement(m, attendance="gone") for m in leavers), *map(bench.draw, call.drawers))
    assert sorted(bench.state.rings.ring.members) == list(range(100))


def test_only_a_drawer_draws_and_only_for_this_call():
    bench, call = calling()
    with pytest.raises(Invalid, match="nobody needs"):
        bench.commit(bench.draw(min(set(range(100)) - set(call.drawers))))
    stale = bench.draw(call.drawers[1])
    bench.commit(*map(bench.draw, call.drawers[1:]))
    bench.close("call")
    with pytest.raises(Invalid, match="bad BLS"):
        bench.commit(stale)


def test_a_withheld_seed_costs_its_odds_and_the_drawer_its_place():
    bench, call = calling()
    bench.commit(*map(bench.draw, call.drawers[1:]))
    bench.close("call")
    rings = bench.state.rings
    assert (
        rings.calls == 2
        and rings.odds_left == odds.RUN_ODDS - call.ring.allowance - rings.call.ring.allowance
    )
    assert call.drawers[0] not in rings.call.drawers and bench.state.workers.scores == {call.drawers[0]: 1}


def test_a_few_gaps_bring_no_call_until_the_ring_is_old():
    bench = Bench(400).begin()
    resting = bench.current.ring.members[3::20]
    bench.commit(*(bench.announcement(member) for member in resting))
    assert bench.state.workers.scores == dict.fromkeys(resting, 1)
    for _ in range(3):
        bench.calm_step()
    assert bench.state.rings.calls == 1
    bench.commit(seconds=3600)
    bench.calm_step()
    assert bench.state.rings.calls == 2


def test_setbacks_bring_larger_crews_and_a_new_ring():
    bench, sizes = Bench(100).begin(), []
    for _ in range(8):
        sizes.append(len(bench.view.crews))
        bench.commit(*bench.certify_all())
        bench.close("exchange")
    assert (
        sizes == sorted(sizes, reverse=True) and (sizes[0], sizes[-1]) == (14, 1) and bench.state.rings.call
    )
    bench.calm_step()
    assert len(bench.view.crews) == 14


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
