"""A successor's invitations have lapsed, and it still counts the invited from its first block."""

import pytest

from swarmgrad.node.succession.changes import changed_roll
from swarmgrad.node.succession.source import roll_of
from swarmgrad.protocol.rules.state import roll

from .society import Society
from .test_invited import five_who_wait_and_sleep, ten_of_nineteen


def has_enough_voters(people):
    return people.view.voters_to_begin <= len(people.voters)


@pytest.mark.parametrize("successors", [1, 3])
@pytest.mark.parametrize("revision", [1, 2])
def test_it_allows_for_as_many_hostile_as_its_source_and_begins_at_once(revision, successors):
    people = ten_of_nineteen(revision)
    for _ in range(successors):
        old = people.view
        people.found_anew()
        assert people.view.hostile == 2 and has_enough_voters(people)
        assert not list(changed_roll(people.view.run, roll_of(old)))
    people.wait(8)
    assert people.view.hostile == 2
    assert not people.faults


def test_the_old_invitations_admit_nobody_and_new_ones_take_their_places():
    people = ten_of_nineteen(2)
    lapsed = people.tickets
    people.found_anew()
    assert {people.refusal(ticket) for ticket in lapsed} == {"this invitation is not valid"}
    tickets = people.invite(9)
    people.block()
    assert roll.planned_size(people.state) == 19
    for ticket in tickets:
        people.join(ticket)
    people.wait(8)
    assert len(people.voters) == roll.planned_size(people.state) == 19
    assert not people.faults


def test_spare_invitations_that_the_source_trained_without_do_not_hold_it_up():
    people = Society(2, 2)
    people.invite(20)
    people.block()
    people.found_anew()
    assert people.voters == {0, 1} and has_enough_voters(people)


def test_a_liar_that_was_waiting_gains_no_vote_by_following_first():
    people = five_who_wait_and_sleep(2)
    people.found_anew()
    people.come_back([1])
    people.wait(8)
    assert people.voters == {0} and roll.planned_size(people.state) == 7
    assert not people.faults


def test_it_seats_nobody_whom_it_leaves_out_although_invitations_are_spare():
    people = Society(7, 2)
    people.invite(2)
    people.block()
    people.crash([5, 6])
    people.found_anew(without=[5, 6])
    assert people.voters == {0, 1, 2, 3, 4} and people.view.quorum == 4
    assert people.view.voters_to_begin == 7  # One of the five may be the liar among seven.
    people.withdraw_all()
    people.crash([4])
    people.block()
    assert has_enough_voters(people)
    assert not people.faults
