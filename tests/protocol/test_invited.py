"""Whatever can admit somebody is counted, and whatever is no longer counted admits nobody."""

from itertools import count
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.setup import register
from swarmgrad.protocol.consensus.attendance import news_of
from swarmgrad.protocol.rules import admission, ledger, roll
from swarmgrad.protocol.types.entries import Invitations
from swarmgrad.protocol.types.joining import Delegation

from .bench import Bench

HOUR = 3600


class Ticket(NamedTuple):
    key: object
    grant: bytes
    number: int
    terms: Delegation | None = None


class Organizer(Bench):
    """A run that has taken a step, with its organizer's register. Invitations expire after six hours."""

    def __init__(self, founders, **rules):
        super().__init__(founders, expiry_days=0.25, **rules)
        self.record, self.is_running, self._serial = register.Register(), True, count()
        if "planned_peers" not in rules:
            self.begin().calm_step()

    @property
    def expected(self):
        return roll.planned_size(self.view.rules, self.state) - len(roll.members(self.state))

    def block(self, *entries, seconds=0, times=1):
        """With whatever the organizer's peer has to tell the ledger."""
        for _ in range(times):
            news = self.is_running and news_of(self.record.summary, self.state.admission)
            word = (
                [Invitations(news, self.identities[0].sign(self.domain.invitation_news(news)))]
                if news
                else []
            )
            self.commit(
                *word,
                *entries,
                self.presence(range(len(self.state.roll.members))),
                strict=False,
                seconds=seconds,
            )

    def _ticket(self, signer, number, terms=None):
        key = self.identity("ticket", next(self._serial))
        return Ticket(key, signer.sign(self.domain.grant(key.key, number)), number, terms)

    def invite(self, many):
        number = register.number(self.view, self.record, many)
        tickets = [self._ticket(self.identities[0], number) for _ in range(many)]
        self.record.keys.update(ticket.key.key for ticket in tickets)
        return tickets

    def sign_up_lines(self, many):
        """From a new sign-up key that admits so many in a day."""
        signer = self.identity("sign-up", next(self._serial))
        terms = Delegation(signer.key, many, 1000, self.record.void_below, b"")
        terms = replace(terms, grant=self.identities[0].sign(self.domain.delegation(terms)))
        return [self._ticket(signer, terms.issued, terms) for _ in range(many)]

    def withdraw(self, ticket):
        register.withdraw(self.view, self.record, ticket.key.key, ticket.number)

    def _application(self, guest, ticket):
        shown = self.domain.apply(guest, "", (ticket.key, ticket.grant), ticket.number, ticket.terms)
        return self.domain.application_with(guest, "", shown.invitation, self.state.height)

    def refusal(self, ticket):
        try:
            ledger.enter(self.view.draft(), self._application(self.identity("probe"), ticket))
        except Invalid as error:
            return str(error)
        return ""

    def join(self, *tickets):
        self.block()
        for ticket in tickets:
            self.commit(self._application(guest := self.identity("guest", next(self._serial)), ticket))
            self.identities.append(guest)


def test_a_key_can_be_revoked_after_any_number_of_invitations_were_withdrawn():
    people = Organizer(1, max_invitations=1800)
    for _ in range(3):
        people.invite(1700)
        register.withdraw_all(people.view, people.record)
        people.block()
    (line,) = people.sign_up_lines(1)
    register.withdraw(people.view, people.record, line.terms.key, None)
    people.block()
    assert "withdrawn" in people.refusal(line)


def test_a_withdrawal_that_the_ledger_has_no_room_for_is_refused(monkeypatch):
    monkeypatch.setattr(admission, "SPARE_WITHDRAWALS", 0)
    people = Organizer(1, max_invitations=2)
    for ticket in people.invite(2):
        people.withdraw(ticket)
    with pytest.raises(UserError, match="--withdraw-unused"):
        people.withdraw(*people.invite(1))


def test_replacements_count_although_the_run_was_full_until_the_same_block():
    people = Organizer(1, max_invitations=20)
    tickets = people.invite(20)
    people.block()
    for ticket in tickets[:15]:
        people.withdraw(ticket)
    people.invite(15)
    people.block(times=2)
    assert people.expected == 20


def test_invitations_count_in_full_after_the_register_is_lost():
    people = Organizer(1)
    people.invite(20)
    people.block()
    people.record = register.Register()
    people.invite(20)
    people.block()
    assert people.expected == 40


def test_only_the_invitations_after_a_withdrawal_of_all_are_counted():
    people = Organizer(1)
    old, *_ = people.invite(20)
    register.withdraw_all(people.view, people.record)
    people.block()
    assert "withdrawn" in people.refusal(old) and people.expected == 0
    new, *_ = people.invite(3)
    people.block()
    assert not people.refusal(new) and people.expected == 3


def test_a_withdrawal_that_expiry_has_overtaken_uncounts_no_other_invitation():
    people = Organizer(4)
    old, *_ = people.invite(5)
    people.block()
    people.is_running = False
    people.withdraw(old)
    people.invite(9)
    people.block(times=8, seconds=HOUR)
    people.is_running = True
    people.block(times=3)
    assert "expired" in people.refusal(old) and people.expected == 9


def test_an_expired_invitation_stays_so_and_a_sign_up_key_does_not_expire():
    people = Organizer(1)
    (ticket, *_), (line, _) = people.invite(20), people.sign_up_lines(2)
    people.block(times=9, seconds=HOUR)
    people.invite(1)
    people.block()
    assert "expired" in people.refusal(ticket) and people.expected == 1
    assert not people.refusal(line)


def test_the_first_comers_cannot_wait_out_the_invitations_of_the_others():
    people = Organizer(1)
    people.join(*people.invite(20)[:3])
    people.block(times=30, seconds=HOUR)
    assert people.view.voters == {0} and people.expected == 17


def test_sign_ups_fill_the_places_of_the_planned_peers():
    people = Organizer(1, max_invitations=10, planned_peers=10)
    people.join(*people.sign_up_lines(9))
    people.block(times=2)
    assert len(people.view.voters) == 10 and people.expected == 0
