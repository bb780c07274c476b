"""Whatever can admit somebody is counted, and whatever is no longer counted admits nobody."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.setup import register
from swarmgrad.node.succession.changes import changed_roll
from swarmgrad.node.succession.founding import rules_to_go_on
from swarmgrad.node.succession.source import roll_of
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership import admission
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.view import View

from .society import HOUR, Impossible, Society


def upgrade(people):
    people.state.revision.number = 2
    people.block()


def ten_of_nineteen(revision):
    people = Society(1, revision)
    for ticket in people.invite(18, hostile=2)[:9]:
        people.join(ticket)
    people.wait(6)
    assert people.view.hostile == 2
    return people


@pytest.mark.parametrize("revision", [1, 2])
def test_a_key_can_be_revoked_after_any_number_of_invitations_were_withdrawn(revision):
    people = Society(1, revision, max_invitations=1800)
    for _ in range(3):
        people.invite(1700)
        people.withdraw_all()
        people.tickets, people.recalled = [], []
        people.wait(16)
    people.delegate(5)
    key = people.key[1].key
    people.revoke()
    people.block()
    assert key in people.state.membership.withdrawn


def test_a_register_that_lists_more_keys_than_fit_still_revokes(monkeypatch):
    monkeypatch.setattr(admission, "SPARE_WITHDRAWALS", 0)
    people = Society(1, 1)
    people.withdraw_all()
    people.block()
    people.invite(20)
    people.record.withdrawn = {bytes([number]) * 32 for number in range(200)}
    people.record.revoked = {b"k" * 31 + b"y"}
    people.wait(3)
    assert people.state.membership.withdrawn == people.record.revoked and roll.expected(people.state) == 20


def test_a_withdrawal_that_the_ledger_has_no_room_for_is_refused(monkeypatch):
    monkeypatch.setattr(admission, "SPARE_WITHDRAWALS", 0)
    people = Society(1, 2, max_invitations=2)
    for ticket in people.invite(2):
        people.withdraw(ticket)
    with pytest.raises(UserError, match="--withdraw-unused"):
        people.withdraw(*people.invite(1))


def test_replacements_count_although_the_run_was_full_until_the_same_block():
    people = Society(1, 2, max_invitations=20)
    tickets = people.invite(20)
    people.block()
    for ticket in tickets[:15]:
        people.withdraw(ticket)
    people.invite(15)
    people.wait(2)
    assert roll.expected(people.state) == 20


@pytest.mark.parametrize("revision", [1, 2])
def test_invitations_count_in_full_after_the_register_is_lost(revision):
    people = Society(1, revision)
    people.invite(20)
    people.block()
    people.record = register.Register()
    people.invite(20)
    people.block()
    assert roll.expected(people.state) == 40


def test_a_withdrawal_that_expiry_has_overtaken_uncounts_no_other_invitation():
    people = Society(4, 2)
    old, *_ = people.invite(5)
    people.block()
    people.crash([0])
    people.withdraw(old)
    people.invite(9)
    people.wait(8, HOUR)
    people.wake([0])
    people.wait(3)
    assert "expired" in people.refusal(old) and roll.expected(people.state) == 9


@pytest.mark.parametrize("revision", [1, 2])
@pytest.mark.parametrize("change", [upgrade, Society.found_successor])
def test_an_expired_invitation_stays_so_and_a_sign_up_key_does_not_expire(revision, change):
    people = Society(1, revision)
    ticket, *_ = people.invite(20)
    people.wait(9, HOUR)
    change(people)
    people.invite(1)
    people.block()
    assert "expired" in people.refusal(ticket)
    people.delegate(2)
    people.sign_up(hostile=False)


def test_at_the_first_revision_no_honest_peer_proposes_an_invitation_that_is_not_counted():
    people = Society(1, 1)
    ticket, *_ = people.invite(20)
    people.wait(9, HOUR)
    with pytest.raises(Impossible):
        people.fork().join(ticket)
    people.invite(1)
    people.block()
    assert roll.expected(people.state) == 21


def admits_only_the_counted_after_an_upgrade(people):
    """Two invitations expire, and a release that does not count them again then issues a third."""
    old = people.invite(2)
    people.wait(9, HOUR)
    people.record.issued += 1
    people.block()
    upgrade(people)
    return people.state.membership.unused_invitations == 1 + sum(not people.refusal(each) for each in old)


@pytest.mark.parametrize("then", [Society.block, Society.revoke, lambda people: people.found_successor(1)])
def test_an_upgrade_takes_no_sign_up_for_a_used_invitation(then):
    people = Society(1, 1)
    people.delegate(3)
    for _ in range(3):
        people.sign_up(hostile=False)
    then(people)
    assert admits_only_the_counted_after_an_upgrade(people)


def test_an_upgrade_counts_the_invitations_that_have_expired_since_all_were_withdrawn():
    people = Society(1, 1)
    for ticket in people.invite(3):
        people.join(ticket)
    people.withdraw_all()
    people.block()
    assert admits_only_the_counted_after_an_upgrade(people)


def test_the_first_comers_cannot_wait_out_the_invitations_of_the_others():
    people = Society(1, 2)
    for ticket in people.invite(20)[:3]:
        people.join(ticket)
    people.wait(30, HOUR)
    assert people.voters == {0} and roll.expected(people.state) == 17


def test_sign_ups_fill_the_places_of_the_planned_peers():
    people = Society(1, 2, max_invitations=10, planned_peers=10)
    assert register.uses_for_a_key(people.view, people.record, 9) == 9
    people.delegate(9)
    for _ in range(9):
        people.sign_up(hostile=False)
    people.wait(8)
    assert len(people.voters) == roll.planned_size(people.state) == 10


def test_at_the_first_revision_a_key_without_room_is_refused():
    people = Society(1, 1, max_invitations=9, planned_peers=10)
    with pytest.raises(UserError, match="--withdraw-unused"):
        register.uses_for_a_key(people.view, people.record, 9)
    people.withdraw_all()
    assert register.uses_for_a_key(people.view, people.record, None) == 9


def test_an_upgrade_restores_the_bound_that_a_leaver_has_lowered():
    people = Society(7, 1, prudent=False)
    people.invite(3)
    people.block()
    people.resign(1)
    people.wait(6)
    assert people.view.hostile == 0
    upgrade(people)
    people.wait(6)
    assert people.view.hostile == 1 and len(people.voters) == 7


@pytest.mark.parametrize("revision", [1, 2])
def test_a_successor_allows_for_as_many_hostile_as_its_earlier_run(revision):
    people = ten_of_nineteen(revision)
    people.found_successor()
    assert people.view.hostile == 2


def five_who_wait_and_sleep(revision):
    """The first of them is the one liar of seven."""
    people = Society(1, revision)
    for ticket in people.invite(6, hostile=1)[:5]:
        people.join(ticket)
    people.crash(range(1, 6))
    return people


@pytest.mark.parametrize("successors", [1, 2])
@pytest.mark.parametrize("revision", [1, 2])
def test_a_waiting_member_gains_no_vote_by_following_a_successor_first(revision, successors):
    people = five_who_wait_and_sleep(revision)
    for _ in range(successors):
        people.found_successor()
    people.come_back([1])
    people.wait(8)
    assert people.voters == {0} and roll.planned_size(people.state) == 7
    people.come_back([2, 3, 4, 5])
    people.join(*people.tickets)
    people.wait(8)
    assert len(people.voters) == roll.planned_size(people.state) == 7


@pytest.mark.parametrize("trained", [0, 10])
def test_another_organizers_successor_begins_without_the_members_who_were_waiting(trained):
    people = Society(2, 2, min_peers=2)
    for ticket in people.invite(18)[:5]:
        people.join(ticket)
    people.crash(range(2, 7))
    people.found_successor()
    run = replace(people.view.run, origin=replace(people.view.run.origin, step=trained, passes=()))
    view = ledger.genesis(run, bytes(32), people.view.verifier)
    assert roll.planned_size(view.state) == 7 and view.voters_to_begin == len(view.grid.voters) == 2


@pytest.mark.parametrize("same_organizer", [True, False])
def test_a_successor_begins_without_the_waiting_although_they_made_up_its_first_peers(same_organizer):
    people = Society(2, 2, min_peers=2)
    for ticket in people.invite(20)[:2]:
        people.join(ticket)
    people.crash([2, 3])
    assert people.state.membership.waiting == {2, 3}
    rules = rules_to_go_on(replace(people.view.run.rules, min_peers=4), people.state, ())
    people.found_successor()
    origin = replace(people.view.run.origin, step=10, passes=people.view.run.passes * same_organizer)
    run = replace(people.view.run, rules=rules, origin=origin)
    view = ledger.genesis(run, bytes(32), people.view.verifier)
    assert view.voters_to_begin == len(view.grid.voters) == 2


def test_a_successor_awaits_nobody_whom_it_leaves_out_or_who_stays_away_too_long():
    people = five_who_wait_and_sleep(2)
    people.found_successor(without=[1, 2])
    assert roll.planned_size(people.state) == 5
    people.wait(8, HOUR)
    assert roll.planned_size(people.state) == 1


@pytest.mark.xfail(strict=True, reason="journal/bugs/key-takes-the-room-of-invitations.md")
def test_a_sign_up_in_the_block_before_the_organizers_word_takes_no_printed_invitations_place():
    people = Society(4, 2, max_invitations=1)
    people.delegate(1)
    (ticket,) = people.invite(1)
    people.crash([0])
    with suppress(Impossible):
        people.sign_up(hostile=False)
    assert not people.refusal(ticket)


def test_a_follower_is_told_if_a_successor_forgets_the_census_or_the_invitations():
    people = ten_of_nineteen(2)
    old = people.view
    people.found_successor()
    run = people.view.run
    assert not list(changed_roll(run, roll_of(old)))
    for origin in replace(run.origin, state={}), replace(run.origin, passes=()):
        assert "allows for 1 hostile" in " ".join(changed_roll(replace(run, origin=origin), roll_of(old)))


def test_at_the_first_revision_no_honest_leader_lets_two_leavers_lower_the_floor_together():
    people = Society(8, 1)
    people.invite(3)
    people.block()
    notices = [people.presence(peer, leaving=True, for_good=True) for peer in (1, 2)]
    assert len(ledger.select_entries(people.view, notices)[0]) == 1


def migrated():
    """As earlier releases founded it: at the first revision, and with the invitations but no census."""
    people = ten_of_nineteen(1)
    people.found_successor(revision=1)
    return people


def test_a_migration_allows_for_as_many_hostile_once_it_has_upgraded():
    upgrade(people := migrated())
    people.wait(4)
    assert people.view.hostile == 2


@pytest.mark.parametrize("size", [0, 1 << 48])
def test_no_inherited_census_leaves_a_successor_without_a_bound_or_a_quorum(size):
    people = ten_of_nineteen(2)
    people.found_successor()
    run = people.view.run
    origin = replace(run.origin, state={"census": {"size": size, "members": b"\xff" * 99}})
    view = ledger.genesis(replace(run, origin=origin), bytes(32), people.view.verifier)
    assert view.hostile >= 1 and len(view.grid.voters) == 10


@pytest.mark.parametrize("trained", [0, 10])
def test_a_successor_begins_with_members_that_have_no_vote_yet(trained):
    people = Society(1, 2, min_peers=2)
    for ticket in people.invite(20)[:2]:
        people.join(ticket)
    people.crash([1, 2])
    people.found_successor()
    people.state.first_step = b""
    people.come_back([1, 2])
    people.wait(0 if trained else 4, 20)
    view = people.view
    run = replace(view.run, origin=replace(view.run.origin, step=trained))
    assert View(run, view.domain, view.verifier, view.state).voters_to_begin == len(people.voters) == 1
