"""The third standing conviction bans. Convictions lapse with work, and no pause serves a suspension."""

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import Invalid
from swarmgrad.node.succession.changes import changed_records
from swarmgrad.protocol.rules import evidence, ledger, standing
from swarmgrad.protocol.rules.state import Notice
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.records import MAX_COUNT, encode

from .bench import Bench, wrong_result
from .test_evidence import convictions, lie_about_last_try
from .test_inheritance import bequest, successor, told

LIAR = 5


def is_suspended(bench, member=LIAR):
    return standing.is_on_notice(bench.state, member, bench.training.tries + 1)


def serve(bench):
    """Until the liar has had a job again."""
    while not (bench.training.previous and any(LIAR in w.crew for w in bench.training.previous.works)):
        bench.calm_step()


def convict(bench, times=1):
    for _ in range(times):
        serve(bench)
        bench.commit(lie_about_last_try(bench, LIAR))
        bench.calm_step()
        bench.calm_step()
    return bench


def test_the_third_standing_conviction_bans():
    bench = convict(Bench(20).begin(), 3)
    assert convictions(bench) == [(LIAR, False), (LIAR, False), (LIAR, True)]
    assert LIAR not in bench.view.voters


def lie_before_the_certificate(bench):
    serve(bench)
    (work,) = (work for work in bench.current.works if LIAR in work.crew)
    return work, bench.tally(work.name, [LIAR], wrong_result(work.name))


def test_the_state_keeps_a_third_wrong_share_that_came_before_its_jobs_certificate():
    """The ban's block lacks it, and a pruned ledger keeps no other."""
    bench = convict(Bench(20).begin(), 2)
    work, lie = lie_before_the_certificate(bench)
    bench.commit(lie)
    block = bench.commit(bench.tally(work.name, work.crew))
    assert bench.state.roll.banned == {LIAR: block.height} and lie not in block.entries
    assert evidence.behind_ban(bench.state, LIAR, block) == lie


def test_a_leader_cannot_spoil_the_signature_that_may_become_a_third_conviction():
    bench = convict(Bench(7, keys=(Identity, Verifier)).begin(), 2)
    work, lie = lie_before_the_certificate(bench)
    true = bench.certify_all(but=[work])[0]
    data = ledger.build(bench.view, 0, bench.commits[-1].certificate, 0, [lie, true])
    swapped = tuple(
        replace(tally, signed=replace(tally.signed, signature=other.signed.signature))
        for tally, other in ((lie, true), (true, lie))
    )
    with pytest.raises(Invalid, match="bad BLS signature"):
        ledger.apply(bench.view, encode(replace(decode_block(data), entries=swapped)))


def test_wrong_shares_from_before_the_second_conviction_never_make_a_third():
    """A machine may err in two tries in a row, and in several jobs, before it hears of any of that."""
    bench = convict(Bench(20).begin())
    serve(bench)
    held_back = [
        bench.tally(work.name, [LIAR], wrong_result(work.name), attempt.number)
        for attempt in evidence.open_tries(bench.state)
        for work in attempt.works
    ]
    for _ in range(3):
        for lie in held_back:
            bench.commit(lie, strict=False)
        bench.calm_step()
    assert convictions(bench) == [(LIAR, False)] * 2


def test_each_conviction_lapses_after_so_many_counted_jobs(monkeypatch):
    monkeypatch.setattr(standing, "LAPSE_JOBS", 6)
    bench = convict(Bench(7).begin(), 2)
    serve(bench)
    for left in 2, 1:
        for _ in range(5):
            assert bench.state.workers.notices[LIAR].convictions == left
            bench.calm_step()
        bench.calm_step()
    assert LIAR not in bench.state.workers.notices
    assert convictions(convict(bench, 2)) == [(LIAR, False)] * 4


def test_steps_without_the_member_wear_no_conviction_off(monkeypatch):
    monkeypatch.setattr(standing, "LAPSE_JOBS", 6)
    bench = convict(Bench(7).begin())
    bench.commit(bench.announcement(LIAR, batch_ms=0))
    for _ in range(30):
        bench.calm_step()
    assert bench.state.workers.notices[LIAR].convictions == 1


def rest(bench, members):
    bench.commit(*(bench.announcement(member, batch_ms=0) for member in members))
    bench.calm_step()
    assert bench.current is None


def test_a_suspension_does_not_run_out_while_nobody_trains():
    bench = convict(Bench(7).begin())
    rest(bench, set(range(7)) - {LIAR})
    left = bench.state.workers.notices[LIAR].last - bench.training.tries
    for _ in range(200):
        bench.commit(seconds=10)
    assert bench.state.workers.notices[LIAR].last - bench.training.tries == left > 0
    serve(bench.begin())
    for _ in range(standing.NOTICE_TRIES[0]):
        bench.calm_step()
    assert not standing.computes_twice(bench.state, LIAR)


def test_a_suspension_that_alone_stops_the_run_does_run_out():
    bench = convict(Bench(7).begin())
    rest(bench, set(range(7)) - {LIAR, 0})
    for _ in range(standing.NOTICE_TRIES[0]):
        bench.commit(seconds=10)
    assert list(map(sorted, bench.view.crews)) == [[0, LIAR]]


def test_at_revision_1_the_third_conviction_suspends_for_good_and_nothing_lapses(monkeypatch):
    monkeypatch.setattr(standing, "LAPSE_JOBS", 1)
    bench = convict(Bench(7, revision=1).begin(), 3)
    assert convictions(bench) == [(LIAR, False)] * 3 and standing.is_on_notice(bench.state, LIAR, 10**9)


def test_a_share_from_a_try_that_opened_at_revision_1_is_no_third_conviction():
    """Its signer may have run a release that never waits for its owner."""
    bench = convict(Bench(7, revision=1).begin(), 2)
    serve(bench)
    bench.state.revision = 2
    bench.calm_step()
    assert convictions(convict(bench)) == [(LIAR, False)] * 3
    assert convictions(convict(bench))[3:] == [(LIAR, True)]


def test_revision_2_ends_a_suspension_for_good():
    bench = Bench(7).begin()
    bench.state.workers.notices[LIAR] = Notice(1, MAX_COUNT, 3)
    for _ in range(standing.NOTICE_TRIES[-1] + 1):
        bench.calm_step()
    assert not is_suspended(bench) and standing.last_chance(bench.state, LIAR)


def test_a_successor_keeps_the_last_chance_and_the_work_towards_a_lapse():
    source = convict(Bench(7).begin(), 2)
    serve(source)
    heir = successor(source)
    assert heir.state.workers.amends == source.state.workers.amends == {LIAR: 1} and not told(source, heir)
    assert told(source, successor(source, amends={LIAR: 2}))
    assert convictions(convict(heir.begin())) == [(LIAR, True)]


def test_a_member_that_is_behind_believes_only_a_lapse_that_new_credit_explains():
    own = bequest(convict(Bench(7).begin()))
    later = replace(own, step=own.step + 1000, convictions={})
    assert "convictions differs" in next(changed_records(later, own))
    credit = own.credit | {LIAR: own.credit[LIAR] + standing.LAPSE_JOBS}
    assert not list(changed_records(replace(later, credit=credit), own))
