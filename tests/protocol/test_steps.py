"""A step needs certified updates, certified slices, and a quorum that has stored them."""

import msgspec
import pytest
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.entries import Model, Publication
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import TaskSpec, Workload

from .attacks import Lie
from .bench import Bench, wrong_result
from .swarm import Swarm


def planned(members=20, **rules):
    bench = Bench(members, **rules).begin()
    bench.commit(*bench.certify_all())
    return bench


@pytest.mark.parametrize("members", [1, 2, 3, 6, 7, 20, 100])
def test_a_calm_step_takes_two_blocks_and_counts_a_batch_for_each_member(members):
    bench = Bench(members).begin()
    height, step, counted = bench.state.height, bench.training.step, bench.training.counted
    model = bench.model()
    bench.calm_step()
    assert (bench.state.height, bench.training.step) == (height + 2, step + 1)
    record = bench.training.last_step
    assert (record.batches, record.divisor, record.progress) == (members, members, counted)
    assert bench.training.published == (step, model.state_hash)


def test_real_signatures_make_steps_and_a_reader_gets_the_same_state():
    bench = Bench(50, keys=(Identity, Verifier)).begin()
    bench.calm_step()
    assert bench.current.ring.allowance and bench.training.step == 2
    for trust in (False, True):
        view = bench.first_view
        for commit in bench.commits:
            view = ledger.accept(view, commit, trust_voters=trust)
        assert view.state == bench.state


def test_one_block_can_hold_the_last_tallies_and_the_step():
    bench, twin = Bench(20).begin(), planned()
    bench.commit(*bench.certify_all(), twin.step())
    assert bench.training.step == 1


def test_shares_add_up_across_blocks_and_overlapping_tallies():
    bench = Bench(20).begin()
    work = bench.current.works[0]
    bench.commit(bench.tally(work.name, work.crew[:2]))
    bench.commit(bench.tally(work.name, work.crew[1:3]))
    assert bench.current.works[0].certified is None
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(work.name, work.crew[:3]))
    bench.commit(bench.tally(work.name, work.crew[2:]))
    assert bench.current.works[0].certified


def test_another_crew_cannot_sign_for_a_job_at_revision_1():
    bench = Bench(20, revision=1).begin()
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(bench.current.works[0].name, bench.current.works[1].crew))


def test_a_member_cannot_fill_the_state_with_results():
    bench = Bench(20).begin()
    work = bench.current.works[0]
    bench.commit(bench.tally(work.name, work.crew[:1], wrong_result(work.name, 1)))
    with pytest.raises(Invalid, match="without news"):
        bench.commit(bench.tally(work.name, work.crew[:1], wrong_result(work.name, 2)))


def test_a_late_certificate_does_not_change_the_plan():
    bench = Bench(20).begin()
    late = bench.current.works[0]
    bench.commit(*bench.certify_all(but=[late]))
    bench.close()
    plan = bench.view.plan
    bench.commit(bench.tally(late.name, late.crew))
    assert bench.view.plan == plan
    bench.commit(bench.step())
    assert set(late.job.batches) <= {batch for work in bench.current.works for batch in work.job.batches}


def wrong_steps(bench):
    good, voters = bench.step(), sorted(bench.view.voters)
    first, *others = good.slices
    return {
        "without enough signers": bench.step(signers=voters[:3]),
        "less than a quorum": bench.step(holders=voters[:13]),
        "wrong number of slices": replace(good, slices=tuple(others)),
        "without a plan": replace(good, try_number=good.try_number + 1),
        "another step": bench.step(model=Model(1, bytes(32), None)),
        "misplaced checkpoint": bench.step(model=Model(0, bytes(32), bytes(32))),
        "bad BLS": replace(good, slices=(replace(first, signed=others[0].signed), *others)),
        "bad BLS signature": replace(good, before=Model(0, bytes(32), None)),
    }


@pytest.mark.parametrize("reason", wrong_steps(planned()))
def test_a_flawed_step_is_refused_and_leaves_the_draft_as_it_was(reason):
    bench = planned()
    draft = bench.view.draft()
    before = canonical(draft.state)
    with pytest.raises(Invalid, match=reason):
        ledger.enter(draft, wrong_steps(bench)[reason])
    assert canonical(draft.state) == before


def test_a_step_that_was_stored_for_a_failed_try_cannot_come_later():
    bench = planned()
    stale = bench.step()
    bench.close("exchange")
    assert bench.training.setbacks == 1
    bench.commit(*bench.certify_all())
    for entry in stale, replace(stale, try_number=bench.current.number):
        with pytest.raises(Invalid):
            bench.commit(entry)


def test_a_deadline_needs_a_quorum_and_then_several_leaders():
    bench = planned()
    with pytest.raises(Invalid, match="less than a quorum"):
        bench.commit(bench.time_up("exchange", range(13)))
    first_leader = bench.view.leader(0)
    bench.commit(bench.time_up("exchange"))
    for _ in range(5):
        bench.commit(round=next(r for r in range(20) if bench.view.leader(r) == first_leader))
    bench.commit()
    bench.commit()
    bench.commit(bench.step())
    assert bench.training.step == 1


def test_the_last_hash_is_published_once_when_the_run_ends():
    bench = Bench(7, steps=2, checkpoint_steps=2).begin()
    bench.calm_step()
    bench.calm_step()
    assert (bench.training.ending, bench.current) == ("finished", None)
    model = bench.model()
    entry = Publication(model, bench.sum(bench.view.voters, bench.domain.publication(model)))
    bench.commit(entry)
    assert (bench.training.published, bench.training.checkpoint) == (
        (2, model.state_hash),
        (2, model.checkpoint),
    )
    with pytest.raises(Invalid, match="is published"):
        bench.commit(entry)


def test_a_step_cannot_give_a_published_model_a_second_hash():
    bench = planned()
    bench.commit(Publication(bench.model(), bench.sum(range(20), bench.domain.publication(bench.model()))))
    with pytest.raises(Invalid, match="second hash"):
        bench.commit(bench.step(model=Model(0, bytes(32), None)))


def test_a_block_needs_its_seal_and_a_quorum():
    bench = planned()
    before = bench.view
    block = bench.commit(bench.step())
    with pytest.raises(ledger.WrongSeal):
        ledger.apply(before, encode(replace(block, entries=())))
    with pytest.raises(Invalid, match="too few signers"):
        ledger.accept(
            before,
            Commit(bench.commits[-1].block, replace(bench.commits[-1].certificate, signers=b"\7")),
        )


def test_a_peer_that_starts_from_any_snapshot_gets_the_same_states():
    swarm = Swarm(60, Lie()).run(steps=8, seconds=1000)
    view = swarm.first_view
    for commit in swarm.commits:
        snapshot, before = msgspec.msgpack.decode(canonical(view.state), type=State), canonical(view.state)
        ledger.accept(view, commit)
        assert canonical(view.state) == before, "a block has changed the view before it"
        view = ledger.accept(type(view)(view.run, view.domain, view.verifier, snapshot, view.tip), commit)
    assert view.state == swarm.state and swarm.state.workers.notices


def test_a_step_of_rounds_divides_by_the_crews_that_are_there_whatever_attackers_break():
    bench = Bench(8, task=TaskSpec("synthetic", local_steps=4), workload=Workload(20)).begin()
    bench.commit(*bench.certify_all(but=bench.current.works[:1]))
    bench.close()
    assert (len(bench.view.plan.updates), bench.view.plan.divisor) == (3, 4)
    bench.commit(*(bench.announcement(member, batch_ms=1000) for member in range(8)))
    bench.close("exchange")
    bench.commit(*bench.certify_all())
    assert (len(bench.view.plan.updates), bench.view.plan.divisor) == (2, 4)
