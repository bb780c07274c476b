"""Wrong shares convict, being late only benches, and honest code is never banned."""

from collections import Counter

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import ledger, standing, workers
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.state import Lapse
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.records import encode

from .bench import Bench, true_result, wrong_result
from .swarm import Swarm


def convictions(bench):
    return [(event.member, event.banned) for event in bench.events if isinstance(event, Conviction)]


def split_first_crew(bench, result=None):
    """The last member of the first crew signs another result, so that the try must close without it."""
    work = bench.current.works[0]
    *others, odd = work.crew
    dissent = bench.tally(work.name, [odd], result or wrong_result(work.name))
    bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, others), dissent)
    bench.close()
    bench.commit(bench.step())
    return work, odd


def test_a_liar_that_prevents_its_crews_certificate_is_convicted_by_a_trial():
    bench = Bench(20).begin()
    work, liar = split_first_crew(bench)
    (trial,) = (each for each in bench.current.works if each.is_trial)
    assert trial.job == work.job and set(trial.crew).isdisjoint(work.crew) and not convictions(bench)
    bench.calm_step()
    assert convictions(bench) == [(liar, False)]
    assert all(liar not in crew for crew in bench.view.crews)
    assert bench.training.counted == bench.training.queue.next - 20


def test_an_honest_minority_gets_its_miss_back():
    bench = Bench(20).begin()
    work = bench.current.works[0]
    honest, *liars = work.crew
    lie = bench.tally(work.name, liars, wrong_result(work.name))
    bench.commit(*bench.certify_all(but=[work]), lie, bench.tally(work.name, [honest]))
    bench.close()
    assert bench.state.workers.scores == {honest: 1}
    bench.commit(bench.step())
    bench.calm_step()
    assert bench.state.workers.scores == {} and convictions(bench) == [(m, False) for m in sorted(liars)]


@pytest.mark.parametrize("kind", ["failed", "missing"])
def test_having_no_result_is_no_lie(kind):
    bench = Bench(20).begin()
    _, member = split_first_crew(bench, Result(kind, b"\1"))
    assert not any(work.is_trial for work in bench.current.works)
    assert bench.state.workers.scores == {member: 1} and member in bench.state.workers.ready


def test_a_wrong_slice_convicts_after_the_step():
    bench = Bench(20).begin()
    bench.commit(*bench.certify_all())
    name = bench.view.plan.slice_names(bench.domain.run_id)[0]
    lie = bench.tally(name, [5], wrong_result(name))
    with pytest.raises(Invalid, match="without news"):
        bench.commit(lie)
    bench.commit(bench.step())
    bench.commit(lie)
    assert convictions(bench) == [(5, False)]


def lie_about_last_try(bench, member):
    previous = bench.training.previous
    name = previous.works[0].name
    return bench.tally(name, [member], wrong_result(name), previous.number)


def test_only_a_wrong_share_from_a_try_within_the_notice_bans():
    bench = Bench(20).begin()
    bench.calm_step()
    bench.commit(lie_about_last_try(bench, 5))
    bench.calm_step()
    with pytest.raises(Invalid, match="without news"):
        bench.commit(lie_about_last_try(bench, 5))
    bench.calm_step()
    name = bench.training.previous.works[0].name
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(name, [5], true_result(name), bench.training.previous.number))
    bench.commit(lie_about_last_try(bench, 5))
    assert convictions(bench) == [(5, False), (5, True)]
    bench.commit()
    assert 5 not in bench.view.voters


def test_a_leader_cannot_spoil_the_signature_behind_a_ban():
    """Two swapped signatures have the right sum, but neither would prove anything to `verify`."""
    bench = Bench(7, keys=(Identity, Verifier)).begin()
    bench.calm_step()
    bench.commit(lie_about_last_try(bench, 5))
    bench.calm_step()
    bench.calm_step()
    lie, true = lie_about_last_try(bench, 5), bench.certify_all()[0]
    data = ledger.build(bench.view, 0, bench.commits[-1].certificate, 0, [lie, true])
    swapped = tuple(
        replace(tally, signed=replace(tally.signed, signature=other.signed.signature))
        for tally, other in ((lie, true), (true, lie))
    )
    with pytest.raises(Invalid, match="bad BLS signature"):
        ledger.apply(bench.view, encode(replace(decode_block(data), entries=swapped)))
    assert 5 in ledger.apply(bench.view, data).state.roll.banned


def test_a_chip_with_a_lasting_fault_only_votes_in_the_end_and_is_never_banned():
    swarm = Swarm(10)
    swarm.faulty[3] = lambda work: wrong_result(work.name)
    swarm.run(steps=400, seconds=10_000)
    assert convictions(swarm) == [(3, False)] * 2
    assert standing.only_votes(swarm.state, 3) and 3 in swarm.view.voters


def test_shares_that_are_held_back_across_a_notice_are_one_offence():
    bench = Bench(20).begin()
    bench.calm_step()
    name = bench.current.works[0].name
    held_back = bench.tally(name, [5], wrong_result(name))
    bench.commit(lie_about_last_try(bench, 5))
    for _ in range(40):
        bench.calm_step()
        bench.commit(held_back, strict=False)
    assert convictions(bench) == [(5, False)]


def test_a_silent_member_must_announce_itself_again_and_an_old_word_will_not_do():
    bench = Bench(20).begin()
    work = bench.current.works[0]
    sleeper, old_word = work.crew[0], bench.announcement(work.crew[0], batch_ms=1000)
    bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, work.crew[1:]))
    bench.close()
    assert sleeper not in bench.state.workers.ready
    with pytest.raises(Invalid, match="stale"):
        bench.commit(old_word)
    bench.commit(bench.announcement(sleeper, batch_ms=1000))
    assert sleeper in bench.state.workers.ready


def test_the_bench_holds_the_worst_and_leaves_an_honest_majority_free():
    bench = Bench(20).begin()
    state = bench.state.draft()
    state.workers.scores = {1: 5, 2: 2, 3: 2, 4: 2, 5: 1}
    state.workers.lapses = dict.fromkeys(state.workers.scores, Lapse(state.training.step))
    assert workers.benched(bench.view.rules, state) == [1, 4, 3]
    state.workers.ready = dict.fromkeys(range(8), 1000)
    assert workers.benched(bench.view.rules, state) == [1]


def test_a_miss_is_forgiven_by_steps_and_not_by_the_clock(monkeypatch):
    """Otherwise attackers could pick a rounding error at every step of a slow run."""
    monkeypatch.setattr(workers, "FORGIVING_STEPS", 3)
    bench = Bench(20).begin()
    split_first_crew(bench, Result("missing", b"\1"))
    for _ in range(24):
        bench.commit(seconds=3600)
    while bench.training.step < 3:
        assert bench.state.workers.scores
        bench.calm_step()
    assert not bench.state.workers.scores


def test_a_miss_that_most_have_is_forgiven_but_frees_nobody_from_the_bench():
    bench = Bench(20).begin()
    bench.state.workers.scores[7] = 2
    bench.calm_step()
    bench.close()
    assert bench.training.setbacks == 1 and bench.state.workers.scores == {7: 2}


def test_one_of_two_never_trains_unchecked_because_the_other_was_late():
    bench = Bench(2).begin()
    bench.commit(bench.tally(bench.current.works[0].name, [0]))
    bench.close()
    assert bench.view.crews == ()
    bench.commit(bench.announcement(1, batch_ms=1000))
    assert list(map(sorted, bench.view.crews)) == [[0, 1]]
    bench.commit(bench.announcement(1, batch_ms=0), *bench.certify_all())
    bench.commit(bench.step())
    assert bench.view.crews == ()
    bench.commit(bench.announcement(1, attendance="gone"))
    assert bench.view.crews == ((0,),)


@pytest.mark.parametrize(
    "first", [None, Result("missing", b""), Result("failed", b"\1"), Result("root", bytes(32))]
)
def test_a_true_share_that_comes_after_the_plan_takes_no_miss_back(first):
    bench = Bench(20).begin()
    work = bench.current.works[0]
    *mates, late = work.crew
    bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, mates))
    bench.commit(*([bench.tally(work.name, [late], first)] if first else []))
    bench.close()
    bench.commit(bench.tally(work.name, [late]))
    assert bench.current.works[0].certified and bench.state.workers.scores == {late: 1}


@pytest.mark.parametrize("members", [4, 8, 20])
def test_a_member_that_breaks_its_crew_in_every_step_keeps_no_batch_out(members):
    bench, waited = Bench(members, hostile_percent=0).begin(), Counter()
    breaker = bench.current.works[0].crew[0]
    for _ in range(12):
        (work,) = (work for work in bench.current.works if breaker in work.crew)
        waited.update(work.job.batches)
        bench.commit(*bench.certify_all(but=[work]), bench.tally(work.name, work.crew[1:]))
        bench.close()
        bench.commit(bench.announcement(breaker, batch_ms=1000), bench.step())
    assert max(waited.values()) <= 3


def test_the_key_of_a_member_that_has_left_certifies_nothing_in_later_tries():
    bench = Bench(60).begin()
    crew = bench.current.crews[0]
    assert bench.current.ring.is_enough(crew, 2)
    ring = bench.state.rings.ring
    bench.commit(*(bench.announcement(member, attendance="gone") for member in crew[:2]))
    bench.calm_step()
    bench.commit(*bench.certify_all())
    assert bench.state.rings.ring == ring
    with pytest.raises(Invalid, match="without enough signers"):
        bench.commit(bench.step(signers=crew))
