"""Each ledger rule about cases, met by an attempt to frame, to shield or to stall."""

import random

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.parts.grid import hostile_odds
from swarmgrad.protocol.rules.state.state import FIRST_SUSPENSION_BLOCKS, Suspension
from swarmgrad.protocol.rules.trials import cases, juries, ladder
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Equivocation, Finding, Refuted
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES
from swarmgrad.protocol.types.statements import DRAW_BYTES, Attestation, Charge, read

LIFE = cases.TERMS * cases.TERM_BLOCKS


def accuse(court, accuser=0, accused=1, **details):
    accusation = court.accusation(accuser, court.input(accused)[0], **details)
    court.commit(accusation)
    return accusation


def decide(court, accusation, finding):
    return court.commit(court.verdict(accusation, finding))


def refused(court, reason, *entries):
    with pytest.raises(Invalid, match=reason):
        court.commit(*entries)


def equivocation(court, peer):
    return Equivocation(court.input(peer)[0], court.input(peer, digest=bytes(32))[0])


def test_accusations_alone_ban_nobody(court):
    court.commit(*(court.accusation(accuser, court.input(1)[0]) for accuser in range(2, 20)))
    court.wait(LIFE + 18 * juries.FIRST_JURORS)
    assert not court.state.membership.banned and not court.state.trials.cases and not court.view.benched


@pytest.mark.parametrize(
    ("gross", "finding", "news"),
    [
        (True, Finding.GUILTY, [("suspended", 1)]),
        (True, Finding.UNCOMPUTABLE, [("suspended", 1), ("suspended", 0)]),
        (True, Finding.INNOCENT, [("banned", 0)]),
        (False, Finding.GUILTY, [("suspended", 1)]),
        (False, Finding.UNCOMPUTABLE, [("suspended", 1)]),
        (False, Finding.INNOCENT, [("suspended", 0)]),
    ],
)
def test_who_pays_for_each_finding(court, gross, finding, news):
    assert decide(court, accuse(court, gross=gross), finding) == news
    assert not court.state.trials.cases


def test_a_wrong_tile_convicts_its_attester_too(court):
    tile = court.tile(1)[0]
    attestation = court.sign(2, Attestation(1, 0, 0, tile.digest))
    court.commit(accusation := court.accusation(0, tile, Charge.TILE, attestation=attestation))
    assert decide(court, accusation, Finding.GUILTY) == [("suspended", 1), ("suspended", 2)]


@pytest.mark.parametrize("accused_first", [True, False])
def test_an_attester_is_tried_although_the_owner_is_banned_for_something_else(court, accused_first):
    tile, proof = court.tile(1)[0], equivocation(court, 1)
    attestation = court.sign(2, Attestation(1, 0, 0, tile.digest))
    accusation = court.accusation(0, tile, Charge.TILE, attestation=attestation)
    for entry in (accusation, proof) if accused_first else (proof, accusation):
        court.commit(entry)
    assert decide(court, accusation, Finding.GUILTY) == [("suspended", 2)]


def test_nobody_can_be_made_a_false_accuser(court):
    accusation = court.accusation(0, court.input(1)[0], gross=False)
    refused(court, "bad signature", replace(accusation, signer=2))
    refused(court, "bad signature", court.sign(0, replace(read(accusation), gross=True), by=2))


def test_only_a_voter_accuses_and_only_another_member(court):
    given = court.input(1)[0]
    refused(court, "may not accuse", replace(court.accusation(0, given), signer=20))
    refused(court, "nobody to accuse", court.accusation(1, given))
    refused(court, "may not accuse", equivocation(court, 2), court.accusation(2, given))
    refused(court, "nobody to accuse", equivocation(court, 1), court.accusation(0, given))


def test_an_accuser_has_one_case_at_a_time(court):
    accusation = accuse(court)
    refused(court, "open case", accusation)
    refused(court, "open case", court.accusation(0, court.input(2)[0]))
    assert len(court.state.trials.cases) == 1


def test_a_lost_case_cannot_be_replayed_against_its_accuser(court):
    accusation = accuse(court, gross=False)
    decide(court, accusation, Finding.INNOCENT)
    early = court.sign(0, replace(read(accusation), height=99))
    refused(court, "suspended accuser", early)
    court.wait(FIRST_SUSPENSION_BLOCKS)
    refused(court, "suspended accuser", accusation)
    assert accuse(court).digest in court.state.trials.cases


def test_one_imprecise_input_is_punished_once(court):
    given = court.input(1)[0]
    first, second = (court.accusation(accuser, given, gross=False) for accuser in (0, 2))
    court.commit(first, second)
    assert decide(court, first, Finding.UNCOMPUTABLE) == [("suspended", 1)]
    assert not court.state.trials.cases
    for repeated in first, second:
        refused(court, "has been punished", repeated)


def test_two_verdicts_in_one_block_suspend_once(court):
    first, second = accuse(court, gross=False), accuse(court, 2, gross=False)
    court.wait(juries.WIDENING_BLOCKS, idle=True)
    verdicts = [court.verdict(made, Finding.UNCOMPUTABLE) for made in (first, second)]
    assert all(verdict.final for verdict in verdicts)
    assert court.commit(*verdicts) == [("suspended", 1)]


@pytest.mark.parametrize("finding", [Finding.GUILTY, Finding.UNCOMPUTABLE])
def test_all_that_was_begun_before_a_mark_is_one_offence_and_the_next_bans(court, finding):
    earlier = court.input(1, effort=1)[0], court.tile(1)[0]
    decide(court, accuse(court, gross=False), finding)
    court.wait(1)
    refused(court, "has been punished", court.accusation(2, earlier[0]))
    refused(court, "has been punished", court.accusation(2, earlier[1], Charge.TILE))
    refused(court, "has been punished", court.accusation(2, court.input(1)[0]))
    court.state.training.step += 1
    assert 1 in court.view.benched
    assert decide(court, accuse(court, 2, gross=False), finding) == [("banned", 1)]


def test_a_mark_outlasts_its_suspension_and_counts_in_every_role(court):
    decide(court, accuse(court), Finding.GUILTY)
    court.wait(ladder.SUSPENSION_STEPS)
    assert court.view.benched == {1}  # Those blocks were all within one step, as vetoes are.
    court.state.training.step += 1
    court.wait(1)
    assert not court.view.benched
    court.commit(accusation := court.accusation(0, court.tile(1)[0], Charge.TILE))
    assert decide(court, accusation, Finding.GUILTY) == [("banned", 1)]


def test_a_statement_can_be_accused_only_while_jurors_hold_its_step(court):
    given = court.input(1)[0]
    refused(court, "too old", court.accusation(0, court.input(1, height=2)[0]))
    court.wait(cases.LIMITATION_BLOCKS)
    assert court.commit(court.accusation(0, given)) == [("accused", 1)]
    refused(court, "too old", court.accusation(2, given))


@pytest.mark.parametrize("step", [0, 24, 42])
def test_an_ally_cannot_sign_an_input_that_is_dear_to_try(court, step):
    court.state.training.step = 40
    refused(court, "another time", court.accusation(0, court.input(1, step=step)[0]))


def test_a_verdict_needs_enough_drawn_jurors(large_court):
    court = large_court
    accusation = accuse(court)
    (jury,) = court.state.trials.cases[accusation.digest].panels
    outsiders = [peer for peer in range(200) if peer not in jury]
    assert len(set(jury)) == juries.JURY_SIZE
    spread = [*jury[:24], *jury[-12:]]
    for jurors in jury[:24], spread[:35], outsiders, [*spread[:35], outsiders[0]], [*jury[:36], outsiders[0]]:
        refused(court, "enough jurors", court.verdict(accusation, Finding.GUILTY, jurors))
    assert court.commit(court.verdict(accusation, Finding.GUILTY, spread)) == [("suspended", 1)]


def test_the_first_jurors_decide_alone_if_nearly_all_agree(large_court):
    court = large_court
    accusation = accuse(court)
    called = juries.called(court.state.trials.cases[accusation.digest])
    assert len(called) == juries.FIRST_JURORS
    assert court.commit(court.verdict(accusation, Finding.GUILTY, called[-25:])) == [("suspended", 1)]


def test_the_whole_jury_is_called_if_the_first_cannot_decide(large_court):
    court = large_court
    accusation = accuse(court)
    court.wait(juries.WIDENING_BLOCKS)
    assert len(juries.called(court.state.trials.cases[accusation.digest])) == juries.JURY_SIZE


def test_votes_from_two_juries_do_not_add_up(large_court):
    court = large_court
    accusation = accuse(court)
    court.wait(cases.TERM_BLOCKS)
    first, second = map(set, court.state.trials.cases[accusation.digest].panels)
    pooled = sorted(first - second)[:20] + sorted(second - first)[:20]
    refused(court, "enough jurors", court.verdict(accusation, Finding.GUILTY, pooled))
    assert court.commit(court.verdict(accusation, Finding.GUILTY, first)) == [("suspended", 1)]


@pytest.mark.parametrize("seed", range(10))
def test_a_jury_convicts_while_a_third_are_down_and_the_hostile_cast_no_ballots(large_court, seed):
    court = large_court
    awake = set(random.Random(seed).sample(range(2, 200), 200 - 66 - 30))
    accusation = accuse(court)
    while case := court.state.trials.cases.get(accusation.digest):
        jurors = awake & juries.judges(case)
        court.commit(*[court.verdict(accusation, Finding.GUILTY, jurors)] * juries.decides(case, jurors))
    assert court.state.trials.marks.keys() == {1}


def test_a_small_swarm_convicts_with_over_a_third(court):
    accusation = accuse(court)
    refused(court, "enough jurors", court.verdict(accusation, Finding.GUILTY, range(2, 8)))
    assert court.commit(court.verdict(accusation, Finding.GUILTY, range(2, 9))) == [("suspended", 1)]


def test_ballots_count_only_for_their_case_their_finding_and_their_signers(court):
    accusation, other = accuse(court), accuse(court, 2, 3)
    court.wait(juries.WIDENING_BLOCKS, idle=True)
    acquittal = court.verdict(accusation, Finding.INNOCENT)
    few = court.verdict(accusation, Finding.GUILTY, [2, 3, 4])
    for forged in [
        replace(acquittal, finding=Finding.GUILTY),
        replace(court.verdict(other, Finding.GUILTY), case=accusation.digest),
        replace(few, certificate=replace(few.certificate, signers=bitmap.pack(range(20)))),
    ]:
        refused(court, "BLS", forged)
    court.commit(acquittal)
    refused(court, "without an open case", acquittal)


def test_a_leader_cannot_try_accusations_until_it_likes_the_jury(large_court):
    court, drawn = large_court, set()
    start = court.view
    for accused in 1, 2, 3:
        court.view, court._parent = start, None
        accusation = accuse(court, accused=accused)
        drawn.add(court.state.trials.cases[accusation.digest].panels)
    assert len(drawn) == 1


@pytest.mark.parametrize("peers", [60, 240, 1000, 100_000])
def test_a_hostile_jury_is_out_of_reach(peers):
    first = hostile_odds(peers, juries.FIRST_JURORS, juries.FIRST_VOTES)
    assert first + hostile_odds(peers, juries.JURY_SIZE, juries.JURY_VOTES) < 1e-14


def test_sham_cases_neither_shield_a_liar_nor_delay_its_trial_for_long(large_court):
    court, allies = large_court, range(170, 200)
    shams = [court.accusation(ally, court.input(1, effort=1)[0]) for ally in allies]
    court.commit(*shams, real := court.accusation(0, court.input(1)[0]))
    assert sum(bool(case.panels) for case in court.state.trials.cases.values()) == 1
    refused(court, "enough jurors", court.verdict(real, Finding.GUILTY, range(200)))
    court.wait(5)
    assert decide(court, real, Finding.GUILTY) == []
    assert 1 in court.view.benched
    court.wait(4)
    assert decide(court, real, Finding.GUILTY) == [("suspended", 1)]
    assert not court.state.trials.cases


def storm(court):
    """Fills the line with small charges against thirty peers."""
    made = [court.accusation(ally, court.input(ally - 100)[0], gross=False) for ally in range(170, 200)]
    court.commit(*made)
    return made


def test_a_storm_calls_a_bounded_share_of_the_swarm_and_every_case_is_tried_in_the_end(large_court):
    court, blocks, jurors = large_court, 0, 0
    storm(court)
    while court.state.trials.cases:
        sitting = [case for case in court.state.trials.cases.values() if case.panels]
        blocks, jurors = blocks + 1, jurors + sum(case.sitting for case in sitting)
        assert jurors <= juries.FIRST_JURORS + blocks * 200 / juries.VOTERS_PER_JUROR
        court.commit(*(court.verdict(case.accusation, Finding.INNOCENT) for case in sitting))
    assert blocks < 170


def test_a_case_that_examiners_uphold_passes_the_line(large_court):
    court = large_court
    storm(court)
    real = accuse(court, gross=False)
    examiners = court.state.trials.cases[real.digest].examiners
    refused(court, "enough jurors", court.verdict(real, Finding.GUILTY, examiners[:1]))
    refused(court, "another stage", replace(court.verdict(real, Finding.GUILTY), final=True))
    assert decide(court, real, Finding.GUILTY) == []
    assert court.view.benched == {1}
    assert decide(court, real, Finding.GUILTY) == [("suspended", 1)]


@pytest.mark.parametrize(("gross", "age"), [(False, 0), (True, juries.WIDENING_BLOCKS)])
def test_a_cheap_or_old_sham_keeps_no_examiners_from_a_gross_case(large_court, gross, age):
    court = large_court
    storm(court)
    accuse(court, 4, gross=gross)
    court.wait(age)
    real = accuse(court)
    assert juries.called(court.state.trials.cases[real.digest])


def test_a_sham_that_allies_uphold_keeps_no_examiners_from_another_charge(large_court):
    court = large_court
    storm(court)
    claim, recipe, _ = court.claim(1)
    court.commit(sham := court.accusation(4, claim, Charge.SLICE, recipe=recipe))
    assert decide(court, sham, Finding.GUILTY) == []
    real = accuse(court)
    assert decide(court, real, Finding.GUILTY) == []
    court.wait(cases.TERM_BLOCKS)
    assert 1 in court.view.benched


def test_examiners_punish_nobody_and_acquit_nobody(large_court):
    court = large_court
    storm(court)
    real = accuse(court, gross=False)
    dismissal = court.verdict(real, Finding.INNOCENT)
    assert court.commit(dismissal) == []
    refused(court, "enough jurors", dismissal)
    court.wait(1)
    while not court.state.trials.cases[real.digest].panels:
        court.wait(1)
    assert court.state.height < 170
    assert ("suspended", 1) in decide(court, real, Finding.GUILTY)


def test_an_owner_whose_tile_examiners_find_wrong_loses_it_until_the_trial(large_court):
    court = large_court
    owner = next(peer for peer in range(1, 60) if court.view.grid.tiles_owned(peer))
    storm(court)
    court.commit(accusation := court.accusation(0, court.tile(owner)[0], Charge.TILE))
    court.commit(second := court.accusation(60, court.tile(owner)[0], Charge.TILE))
    court.wait(juries.WIDENING_BLOCKS)
    waiting = next(made for made in (accusation, second) if court.state.trials.cases[made.digest].examiners)
    assert court.view.grid.tiles_owned(owner)
    decide(court, waiting, Finding.GUILTY)
    assert not court.view.grid.tiles_owned(owner)


@pytest.mark.parametrize("revision", [1, 2])
def test_an_expired_case_costs_only_the_right_to_accuse_for_longer_each_time(court, revision):
    court.state.revision.number = court.state.revision.applied = revision
    if revision == 2:
        court.commit(court.accusation(0, court.tile(1)[0], Charge.TILE))
        assert court.wait(LIFE) == [] and not court.state.trials.cases
    for length in FIRST_SUSPENSION_BLOCKS, 2 * FIRST_SUSPENSION_BLOCKS:
        court.commit(court.accusation(0, court.tile(1)[0], Charge.TILE))
        assert court.wait(LIFE) == [("suspended", 0)]
        court.wait(length - 1)
        assert court.state.suspended("accuser") == {0}
        court.wait(1)
    assert not court.state.membership.banned and not court.state.suspended("accuser")


def test_an_expired_case_that_needs_no_exhibit_suspends_nobody(court):
    accuse(court)
    assert court.wait(LIFE - 1) == [] and court.state.trials.cases
    assert court.wait(2) == [] and not court.state.trials.cases


def refutation(court, *signers, **changes):
    return Refuted(
        tuple(court.accusation(0, court.input(p, **changes)[0], gross=False, overruled=True) for p in signers)
    )


def test_an_accusation_alone_keeps_nobody_out_and_stops_no_step(court):
    assert not cases.justifies_veto([accuse(court)]) and not court.view.benched


def test_one_entry_refutes_a_burst_and_each_signer_is_tried(court):
    entry = refutation(court, 1, 2, 3)
    assert cases.justifies_veto([entry]) and court.commit(entry) == [("accused", peer) for peer in (1, 2, 3)]
    assert court.view.benched == {1, 2, 3} and court.view.authors.isdisjoint({1, 2, 3})
    assert [peer for _, peer in decide(court, entry.accusations[0], Finding.GUILTY)] == [1]


def test_an_author_whose_checkers_gave_up_is_acquitted_at_no_cost_to_the_leader(court):
    court.commit(entry := refutation(court, 1))
    assert decide(court, entry.accusations[0], Finding.INNOCENT) == []
    court.wait(cases.SITTING_OUT)
    assert not court.view.benched


def test_a_step_cannot_be_vetoed_twice_for_one_peer_or_for_old_work(court):
    old = refutation(court, 2)
    refused(court, "without its checks", old.accusations[0])
    refused(court, "sits out already", refutation(court, 1, 1))
    court.commit(refutation(court, 1))
    refused(court, "sits out already", refutation(court, 1))
    refused(court, "not a result of this step", old)


def test_an_author_that_is_always_acquitted_cannot_veto_a_step_after_each_pardon(large_court, monkeypatch):
    court, terms = large_court, []
    monkeypatch.setattr(cases, "PARDON_BLOCKS", 10)
    for _ in range(3):
        court.commit(entry := refutation(court, 1))
        start = court.state.height
        assert not decide(court, entry.accusations[0], Finding.UNSURE)
        while 1 in court.view.benched:
            court.wait(1)
        terms.append(court.state.height - start)
        court.wait(10)
    assert terms == [4, 16, 64]


def test_whoever_cannot_be_confirmed_sits_out_ever_longer_but_not_for_good(court, monkeypatch):
    terms = []
    monkeypatch.setattr(cases, "PARDON_BLOCKS", 10)
    for pause in 0, 0, 0, 30:
        court.wait(pause)
        court.commit(entry := refutation(court, 1))
        start = court.state.height
        assert not decide(court, entry.accusations[0], Finding.UNSURE)
        while 1 in court.view.benched:
            court.wait(1)
        terms.append(court.state.height - start)
    assert terms == [4, 16, 64, 4] and not court.state.trials.convicted


@pytest.mark.parametrize("expires", [False, True])
def test_a_refutation_that_no_jury_bears_out_leaves_no_term_and_lengthens_none(court, expires):
    court.commit(entry := refutation(court, 1))
    decide(court, entry.accusations[0], Finding.UNSURE)
    court.wait(cases.SITTING_OUT)
    for _ in range(3):
        court.commit(entry := refutation(court, 1))
        court.wait(LIFE + 1) if expires else decide(court, entry.accusations[0], Finding.INNOCENT)
        trials = court.state.trials
        assert not court.view.benched and trials.vetoed[1].count == trials.suspensions["author"][1].count == 1


def test_only_a_refutation_of_revision_2_can_end_unsure(court):
    refused(court, "cannot have", court.verdict(accusation := accuse(court), Finding.UNSURE))
    decide(court, accusation, Finding.GUILTY)
    court.state.revision.number = court.state.revision.applied = 1
    court.commit(entry := refutation(court, 2))
    refused(court, "cannot have", court.verdict(entry.accusations[0], Finding.UNSURE))
    decide(court, entry.accusations[0], Finding.INNOCENT)
    assert 2 in court.view.benched


def test_revision_2_ends_the_old_terms_of_the_acquitted_alone(court):
    court.state.revision.number = court.state.revision.applied = 1
    court.commit(entry := refutation(court, 1, 2, 3))
    decide(court, entry.accusations[0], Finding.INNOCENT)
    decide(court, entry.accusations[1], Finding.GUILTY)
    assert court.state.trials.vetoed.keys() == {1, 2, 3}
    court.state.revision.number = 2
    court.commit()
    assert court.state.trials.vetoed.keys() == court.state.trials.suspensions["author"].keys() == {2, 3}


@pytest.mark.parametrize("kind", ["court", "rounds_court"])
def test_no_case_makes_a_juror_compute_more_batches_than_a_step_asks_for(request, kind):
    court = request.getfixturevalue(kind)
    draw = bytes(DRAW_BYTES + (court.view.batches + 1) * BATCH_NUMBER_BYTES)
    refused(court, "more batches", court.accusation(0, court.input(1, draw=draw)[0], gross=False))
    refused(court, "more batches", refutation(court, 1, draw=draw))


@pytest.mark.parametrize(("lapsed", "passed_over"), [(6, True), (17, False)])
def test_lapses_cannot_leave_all_the_turns_to_a_few(court, lapsed, passed_over):
    court.state.training.lapses = dict.fromkeys(range(lapsed), Suspension(1000, 1))
    leaders = set()
    for _ in range(30):
        court.commit()
        leaders.add(court.view.leader(0))
    assert leaders.isdisjoint(range(lapsed)) == passed_over and len(leaders) > 9


def test_only_work_from_before_the_last_step_can_be_accused_after_it(court):
    given = court.input(1)[0]
    court.commit()
    court.wait(2, idle=True)
    refused(court, "without training", court.accusation(0, court.input(1)[0]))
    assert court.commit(court.accusation(0, given)) == [("accused", 1)]


def test_quick_empty_blocks_cost_nobody_its_role(court):
    court.commit(court.accusation(2, court.input(3)[0]))
    assert court.wait(2 * LIFE, redraw=True) == [] and court.state.trials.cases
    assert court.wait(LIFE, idle=True) == [] and not court.state.trials.cases


def test_an_equivocation_bans_once_and_never_the_last_voter(court):
    proof = equivocation(court, 1)
    assert court.commit(proof) == [("banned", 1)]
    refused(court, "banned already", proof)
    refused(court, "last voter", *(equivocation(court, peer) for peer in range(20) if peer != 1))
