"""What the ledger's rules should prevent, and do not yet."""

import pytest

from swarmgrad.protocol.rules import workers

from .bench import Bench


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def state_times(bench, times):
    ready = bench.state.workers.ready
    bench.commit(*(bench.announcement(m, batch_ms=ms) for m, ms in times.items() if ready.get(m, 0) != ms))


@open_bug("leaving a shuffled ring costs a miss, even with notice")
def test_two_breaks_with_notice_do_not_bench_a_member():
    bench = Bench(100).begin()
    for profile in [{"attendance": "away"}, {"batch_ms": 1000}] * 2:
        bench.commit(bench.announcement(5, **profile))
        bench.calm_step()
    assert 5 not in workers.benched(bench.view.rules, bench.state)


@open_bug("it costs nothing to leave the ring that has been called for")
def test_attackers_pay_a_miss_for_each_call_that_they_force():
    """Each half of them offers itself for a new ring, and spoils that ring before it takes over."""
    bench, called, waiting = Bench(54), range(4), range(4, 8)
    state_times(bench, dict.fromkeys([*called, *range(8, 54)], 1000))
    for _ in range(8):
        if call := bench.state.rings.call:
            spoiled = dict.fromkeys(called, 0) | {called[0]: call.ring.pace_ms}
            state_times(bench, spoiled | dict.fromkeys(waiting, 1000))
            called, waiting = waiting, called
        bench.calm_step()
    assert bench.state.rings.calls <= 3 + sum(bench.state.workers.scores.values())


@open_bug("a seat follows admission at once")
def test_a_newcomer_gets_no_seat_until_it_has_signed_something_since_its_admission():
    """Until then it may know no address but its inviter's."""
    bench = Bench(4).begin()
    bench.admit([1])
    for _ in range(3):
        bench.commit(voters=range(4))
    assert 4 not in bench.view.voters
