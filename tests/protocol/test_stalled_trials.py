"""No step may wait for a case that itself waits for a step."""

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.trials import cases, juries
from swarmgrad.protocol.types.blocks import Finding, Refuted
from swarmgrad.protocol.types.statements import Charge


def accuse(court, accuser, accused):
    court.commit(accusation := court.accusation(accuser, court.input(accused)[0]))
    return accusation


def accuse_of_slice(court, accuser, accused):
    claim, recipe, _ = court.claim(accused)
    court.commit(accusation := court.accusation(accuser, claim, Charge.SLICE, recipe=recipe))
    return accusation


def refutation(court, accuser, liar):
    return Refuted((court.accusation(accuser, court.input(liar)[0], gross=False, overruled=True),))


@pytest.mark.parametrize("suspended", [False, True])
def test_an_accuser_with_an_open_case_or_a_suspension_may_still_refute(rounds_court, suspended):
    court = rounds_court
    accuser, liar, other = sorted(court.view.authors)[:3]
    if suspended:  # A first expiry is free.
        accuse_of_slice(court, accuser, liar)
        court.wait(cases.TERMS * cases.TERM_BLOCKS)
    earlier = accuse_of_slice(court, accuser, liar)
    if suspended:
        court.wait(cases.TERMS * cases.TERM_BLOCKS)
    assert (earlier.digest in court.state.trials.cases) != suspended
    with pytest.raises(Invalid, match="a suspended accuser" if suspended else "open case"):
        accuse(court, accuser, other)

    court.commit(refutation(court, accuser, liar))
    assert liar in court.view.benched
    with pytest.raises(Invalid, match="sits out already"):
        court.commit(refutation(court, accuser, liar))


def test_a_refutation_is_not_its_accusers_one_case_and_outlasts_any_redraws(rounds_court):
    court = rounds_court
    accuser, liar, other = sorted(court.view.authors)[:3]
    court.commit(refutation(court, accuser, liar))
    assert accuse_of_slice(court, accuser, other).digest in court.state.trials.cases
    court.wait(2 * cases.TERM_BLOCKS, redraw=True)
    assert liar in court.view.benched


@pytest.mark.parametrize("shams_target", [1, 3])
def test_a_sham_gives_up_its_seat_while_the_only_blocks_are_redraws(court, shams_target):
    accuse_of_slice(court, 0, shams_target)
    true = accuse_of_slice(court, 2, 3)
    assert not court.state.trials.cases[true.digest].panels
    court.wait(juries.WIDENING_BLOCKS + len(court.view.grid.voters), redraw=True)
    assert court.state.trials.cases[true.digest].panels


def test_redraws_call_the_whole_jury(court):
    sham = accuse(court, 0, 1)
    assert len(juries.called(court.state.trials.cases[sham.digest])) < 20
    court.wait(juries.WIDENING_BLOCKS, redraw=True)
    assert len(juries.called(court.state.trials.cases[sham.digest])) == 20


def test_redraws_end_a_benching_on_the_word_of_examiners(court):
    first, sham = accuse(court, 0, 1), accuse(court, 2, 3)
    court.commit(court.verdict(sham, Finding.GUILTY), court.verdict(first, Finding.INNOCENT))
    court.wait(cases.TERM_BLOCKS - 1, redraw=True)
    assert 3 in court.view.benched
    court.commit(redraw=True)
    assert 3 not in court.view.benched and sham.digest in court.state.trials.cases
