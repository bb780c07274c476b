"""People who come, go and invite, around the ledger's real rules and without a network.

It keeps its own truth: who is hostile, who is awake, who belongs and who holds an invitation that counts.
"""

import copy
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace
from swarmgrad.protocol.disputes.mempool import news_of_invitations
from swarmgrad.protocol.rules.membership import membership

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid, UserError
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.node.setup import register
from swarmgrad.protocol.quorums import fewest_voters, quorum
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import roll, trust
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.commits import Certificate
from swarmgrad.protocol.types.joining import Delegation, Invitations, Presence

from .successors import founded_from, stored_origin

ORGANIZER, HOUR, DAY = 0, 3600, 86_400
EXPIRY = DAY // 4

RETURN = "the hostile have a third of the seats, in a layout that has not counted one of them"
DEPARTURE = "the hostile have a third of the seats, and the bound has left out some of the invited"
WITHDRAWAL = "the hostile have a third of the seats, and a withdrawal has uncounted good invitations"
AGE = "the hostile have a third of the seats, and invitations admit that are too old to count"
UNCOUNTED = "somebody can be admitted whom the ledger does not expect"
UNDERRATED = "a layout seats more of the hostile than its bound"
DEAD_SEATED = "a layout begins whose quorum was down before it was dealt"
FALSE_VOTE = "a member is recorded as having voted after it went down"
UNPROVABLE = "a sleeper would need more signers than there are voters"
EXPIRED_IN_PAUSE = "a pause has expired a member"
REFUSED = "a good invitation is refused"
REVIVED = "an invitation admits after it was withdrawn or refused"
HALTED = "enough honest members are up, and they get no block or no seats"


class Impossible(Exception):
    """The move cannot be made, or would leave over 15% hostile."""


class Ticket(NamedTuple):
    identity: FakeIdentity
    grant: bytes
    run_id: bytes
    number: int
    hostile: bool
    printed: int = 0
    """By `Society.time`."""
    terms: Delegation | None = None


class Society:
    def __init__(self, founders, revision, *, prudent=True, **rules):
        """Unless they are `prudent`, peers propose every valid entry, and list each key that they void."""
        rules = Rules(**{"absence_blocks": 16, "expiry_days": EXPIRY / DAY, **rules})
        simulation = Simulation([Profile(revision=revision) for _ in range(founders)], rules=rules)
        self.identities, self.prudent = [host.identity for host in simulation.hosts], prudent
        self.belong, self.awake = set(range(founders)), set(range(founders))
        self.hostile = set(range(founders - founders * 15 // 100, founders))
        self.leaving, self.down_at = set(), {}
        self.tickets, self.dead, self.heard, self.recalled = [], [], {}, []
        self.time = self.serial = 0
        self.faults, self.lost_count, self.size_of_source = set(), None, 0
        self._found(simulation.run, simulation.run_id)

    def _found(self, run, run_id):
        self.view = ledger.genesis(run, run_id, FakeVerifier())
        self.state.first_step = b"taken"
        self.record, self.voided, self.signers = register.Register(), set(), None
        self.key, self.left_today, self.day_ends = None, 0, 0
        self.down_at, self.dealt_at = dict.fromkeys(self.down_at, 0), 0

    def fork(self):
        twin = copy.copy(self)
        vars(twin).update((k, v.copy()) for k, v in vars(self).items() if isinstance(v, set | list | dict))
        twin.record = copy.deepcopy(self.record)
        return twin

    @property
    def state(self):
        return self.view.state

    @property
    def voters(self):
        return self.view.grid.voters

    @property
    def invited(self):
        """An invitation counts once a block has its number, or a later one."""
        return [ticket for ticket in self.tickets if ticket.number <= self.heard.get(ticket.run_id, 0)]

    @property
    def size(self):
        return len(self.belong) + len(self.invited) + self.left_today

    def _new_identity(self):
        self.serial += 1
        return FakeIdentity(derive("somebody", self.serial))

    def _sign(self, peer, statement):
        return self.view.domain.sign(self.identities[peer], peer, bytes(8), statement)

    def presence(self, peer, *, leaving=False, for_good=False):
        return self._sign(peer, Presence(self.view.height, "somewhere:1", leaving, for_good))

    def _application(self, guest, ticket):
        domain = self.view.domain
        shown = domain.apply(guest, "", (ticket.identity, ticket.grant), ticket.number, ticket.terms)
        return domain.application_with(guest, "", shown.invitation, self.view.height)

    def refusal(self, ticket):
        try:
            ledger.check_entry(self.view, self._application(FakeIdentity(derive("probe")), ticket))
        except Invalid as error:
            return str(error)
        return ""

    def _organizers_word(self):
        if self.prudent:
            return news_of_invitations(self.view, self.record.summary)
        record, known = self.record, self.state.membership
        unlisted = tuple(sorted((record.withdrawn | self.voided) - known.withdrawn - known.invitations))
        # With so few invitations, two keys stand for a block's load.
        return Invitations(
            self.view.height, record.issued, unlisted[:2], record.void_below, (*record.revoked,)
        )

    def _owes_presence(self, peer):
        known = self.state.membership
        unseen = known.seen[peer] + 8 < self.view.height
        return membership.owes_answer(self.view, peer) or (
            peer not in self.leaving and (peer in known.away or unseen)
        )

    def _select(self, entries):
        if self.prudent:
            return ledger.select_entries(self.view, entries)[0]
        draft, valid = ledger._draft(self.view), []
        for entry in entries:
            with suppress(Invalid):
                ledger._enter(self.view, draft, entry)
                valid.append(entry)
        return tuple(valid)

    def block(self, *wanted, seconds=0):
        """With the `wanted` entries, and whatever else those who are awake have to say."""
        before = self.view
        word = self._organizers_word() if ORGANIZER in self.awake else None
        signed = [self._sign(ORGANIZER, word)] if word else []
        owed = [
            self.presence(p, leaving=p in self.leaving) for p in sorted(self.awake) if self._owes_presence(p)
        ]
        entries = self._select([*signed, *wanted, *owed])
        if not (before.is_quorum(self.awake) and set(wanted) <= set(entries)):
            raise Impossible
        self.serial += 1
        name = derive("block", self.serial)
        block = Block(
            before.height,
            0,
            self.state.tip,
            self.signers,
            name,
            0,
            bytes(32),
            None,
            None,
            False,
            entries,
            seconds,
        )
        self.view = ledger._apply(before, block, name, vouched=True)
        self.signers = Certificate(0, bitmap.pack(before.grid.voters & self.awake), b"")
        if word and signed[0] in entries:
            self._hear(word)
        self._pass(before, seconds)
        for peer in sorted(self.leaving - self.belong):
            if membership.can_spare(self.state, peer) and not membership.awaits_layout(self.view):
                self.crash([peer])
        self._judge(before, seconds)

    def wait(self, blocks, seconds=0):
        for _ in range(blocks):
            if self.view.is_quorum(self.awake):
                self.block(seconds=seconds)

    def _hear(self, word):
        run_id = self.view.domain.run_id
        self.heard[run_id] = max(self.heard.get(run_id, 0), word.issued)
        # The first word after a withdrawal ends the invitations that the organizer meant, and no others.
        self._end([t for t in self.recalled if t in self.tickets and (self.prudent or self.refusal(t))])
        if self.key and (self.key[1].issued < word.void_below or self.key[1].key in word.revoked):
            self.key, self.left_today, self.day_ends = None, 0, 0
        self._check_tickets()

    def _end(self, tickets):
        self.tickets = [ticket for ticket in self.tickets if ticket not in tickets]
        self.dead += tickets

    def _pass(self, before, seconds):
        expired = {news.peer for news in self.view.news if news.event == "expired"}
        expired.update(peer for peer in before.state.membership.awaited or () if self._is_given_up(peer))
        self.belong -= expired
        if not before.state.amendments.paused_at:
            self.time += seconds
        elif expired:
            self.faults.add(EXPIRED_IN_PAUSE)
        if self.state.clock >= self.day_ends:
            self.left_today = self.day_ends = 0
        if seconds:
            old = [ticket for ticket in self.tickets if self.time - ticket.printed > EXPIRY]
            self._end([ticket for ticket in old if self.refusal(ticket)])

    def _is_given_up(self, peer):
        return self.state.clock > EXPIRY and roll.has_left(self.state, peer)

    def _check_tickets(self):
        self._note(REFUSED, any(map(self.refusal, self.tickets[:1] + self.tickets[-1:])))
        self._note(REVIVED, not all(map(self.refusal, self.dead[:1] + self.dead[-1:])))

    def _note(self, fault, found):
        if found:
            self.faults.add(fault)

    def _judge(self, before, seconds):
        state, known, rules = self.state, self.state.membership, self.view.run.rules
        hostile = len(self.hostile & self.belong) + sum(t.hostile for t in self.invited)
        if 100 * hostile > 15 * max(self.size, self.size_of_source):
            raise Impossible
        if roll.planned_size(state) < self.size:
            self.faults.add(UNCOUNTED)
            self.lost_count = self.lost_count or (AGE if seconds else WITHDRAWAL)
        if roll.hostile(rules, state) < len(self.hostile & roll.members(state)):
            self.lost_count = self.lost_count or DEPARTURE
        seated = len(self.hostile & self.voters)
        self._note(
            self.lost_count or RETURN, 3 * seated >= len(self.voters) and self.voters != before.grid.voters
        )
        self._note(UNDERRATED, seated > self.view.hostile)
        if known.layout_since == state.height:
            dead = {peer for peer, height in self.down_at.items() if height < self.dealt_at}
            self._note(DEAD_SEATED, not self.view.is_quorum(self.voters - dead))
        if known.next_layout_at != before.state.membership.next_layout_at:
            self.dealt_at = state.height
        votes = roll.last_votes(state)
        self._note(FALSE_VOTE, any(votes[peer] > height for peer, height in self.down_at.items()))
        self._note(UNPROVABLE, trust.trust_in(rules, state).faulty >= len(self.voters))

    def invite(self, count, hostile=0):
        try:
            number = register.number(self.view, self.record, count)
        except UserError as error:
            raise Impossible from error
        for place in range(count):
            identity, domain = self._new_identity(), self.view.domain
            grant = self.identities[ORGANIZER].sign(domain.grant(identity.key, number))
            self.tickets.append(Ticket(identity, grant, domain.run_id, number, place < hostile, self.time))
            self.record.keys.add(identity.key)
        return self.tickets[-count:]

    def withdraw(self, ticket):
        number = ticket.number if ticket.run_id == self.view.domain.run_id else None
        register.withdraw(self.view, self.record, ticket.identity.key, number)
        self.recalled.append(ticket)

    def withdraw_all(self):
        self.voided |= self.record.withdrawn | register.unused(self.view, self.record)
        register.withdraw_all(self.view, self.record)
        self.recalled += self.tickets

    def delegate(self, per_day):
        signer, void_below = self._new_identity(), self.record.void_below
        terms = Delegation(signer.key, per_day, 1000, void_below, b"")
        grant = self.identities[ORGANIZER].sign(self.view.domain.delegation(terms))
        self.key = signer, replace(terms, grant=grant)

    def revoke(self):
        register.withdraw(self.view, self.record, self.key[1].key, None)

    def sign_up(self, *, hostile):
        (signer, terms), identity, domain = self.key, self._new_identity(), self.view.domain
        if not self.day_ends:
            self.left_today, self.day_ends = terms.per_day, self.state.clock + DAY
        self.left_today -= 1
        grant = signer.sign(domain.grant(identity.key, terms.issued))
        return self._admit(Ticket(identity, grant, domain.run_id, terms.issued, hostile, terms=terms))

    def join(self, ticket):
        self.tickets.remove(ticket)
        self.heard[ticket.run_id] = max(self.heard.get(ticket.run_id, 0), ticket.number)
        return self._admit(ticket)

    def _admit(self, ticket):
        peer = len(self.identities)
        self.identities.append(self._new_identity())
        self.belong.add(peer)
        self.hostile |= {peer} if ticket.hostile else set()
        self.block(self._application(self.identities[peer], ticket))
        self.awake.add(peer)
        return peer

    def crash(self, peers):
        self.down_at |= dict.fromkeys(self.awake.intersection(peers), self.state.height)
        self.awake.difference_update(peers)
        self.leaving.difference_update(peers)

    def sleep(self, peers):
        """They give notice, and stay for a handover."""
        self.leaving.update(peers)
        self.block(*(self.presence(peer, leaving=True) for peer in peers))
        self.wait(5)
        self.crash(peers)

    def resign(self, peer):
        self.belong.discard(peer)
        self.leaving.add(peer)
        self.block(self.presence(peer, leaving=True, for_good=True))

    def wake(self, peers):
        self.awake.update(peers)
        self.leaving.difference_update(peers)
        self.down_at = {peer: height for peer, height in self.down_at.items() if peer not in peers}

    def come_back(self, peers):
        """After they have left for good, or expired."""
        self.wake(peers)
        self.belong.update(peers)
        self.block(*map(self.presence, peers))

    def toggle_pause(self):
        self.block()
        self.state.amendments.paused_at = 0 if self.state.amendments.paused_at else self.state.height

    def found_successor(self, revision=2, without=()):
        """As earlier releases did, whose successors honour the old invitations."""
        self.block()
        if ORGANIZER not in self.awake & roll.members(self.state) or len(self.view.run.passes) > 1:
            raise Impossible
        run = replace(self.view.run, revision=revision)
        self.belong.difference_update(without)
        origin = stored_origin(self.view, run, without)
        waiting = self.belong & self.state.membership.waiting
        self._found(
            replace(run, origin=origin, founders=tuple(self.state.membership.members)), self.state.tip
        )
        if revision == 1:  # It does not count those who were waiting, until they call.
            self.belong -= waiting - self.awake
        self.block()
        self._check_tickets()

    def found_anew(self, without=()):
        """As this release does. The invitations lapse, but the hostile may still be 15% of the source."""
        run, self.size_of_source = replace(self.view.run, revision=2), max(self.size, self.size_of_source)
        self.belong.difference_update(without)
        self.hostile.difference_update(without)
        self._end(self.tickets)
        self._found(
            founded_from(self.view.run, self.view.domain.run_id, self.state, 0, run, without), self.state.tip
        )

    def recover(self):
        """The hostile fall silent, and all honest members wake."""
        self._check_tickets()
        known = self.state.membership
        honest = self.belong.difference(self.hostile, known.waiting, known.awaited or ())
        self.crash(self.hostile)
        self.wake(self.belong - self.hostile)
        for _ in range(2 * membership.ROLL_CALL_BLOCKS):
            if honest <= self.voters and self.view.is_quorum(self.awake):
                return
            self.wait(1)
        self._note(HALTED, len(honest) >= quorum(fewest_voters(self.size * 15 // 100)) or not self.hostile)
