"""What a leader has been sent for its next block, and whether that block should wait for the next tick."""

from collections import Counter
from functools import cached_property

from swarmgrad.errors import Invalid
from swarmgrad.protocol import petitions
from swarmgrad.protocol.consensus.arrivals import Arrivals
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.routes import group_of
from swarmgrad.protocol.petitions import Petition
from swarmgrad.protocol.rules import closing, course, ledger, seats
from swarmgrad.protocol.rules.events import Change
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.tally import Tally as Signatures
from swarmgrad.protocol.types.entries import Announcement, Entry, Presence, Sum, Tally
from swarmgrad.protocol.types.records import Forged, encode
from swarmgrad.protocol.types.run import PeerId

MESSAGES_PER_SENDER = 6
"""An honest member signs its presence, two deadlines, a step and a hash at most."""
SUMS_PER_COLLECTOR, SPARE_SUMS = 128, 2048
"""Of sums on messages that I have yet to see, from one collector and from all. Every liar in its groups can
make an honest one add up signatures on made-up messages, so those of most of a group have room apart."""
REQUEST_COPIES, FEWEST_REQUESTS = 400_000, 64
"""A block goes to every member, so in a large swarm it takes only so many of the members' own requests."""


def room_for_requests(view: View) -> int:
    return max(FEWEST_REQUESTS, REQUEST_COPIES // len(view.seated))


class Pool:
    """There is one for each height. It tries each entry as it comes, so it holds only valid news."""

    def __init__(self, ctx: Core, view: View, arrivals: Arrivals | None = None) -> None:
        self._ctx, self._view, self._draft = ctx, view, view.draft()
        self._arrivals = arrivals or Arrivals()
        self._entries: dict[bytes, Entry] = {}
        self._has_newly_ready = False
        self._signatures: dict[bytes, Signatures] = {}
        self._messages_of: Counter[PeerId] = Counter()
        self._sums: set[tuple[PeerId, bytes, int]] = set()
        """By collector, message and group, those that are paid for."""
        self._large, self._small = Quota(3 * MESSAGES_PER_SENDER), Quota(SUMS_PER_COLLECTOR)
        self._spare = Quota(SPARE_SUMS)
        self._petitions: dict[bytes, Petition] = {}
        self._entered: set[bytes] = set()
        """The messages of the petitions that are among the entries."""
        self._presences = {view.domain.heard(tick.clock): tick.clock for tick in view.state.ticks[-2:]}

    def __contains__(self, entry: Entry) -> bool:
        return encode(entry) in self._entries

    def add(self, entry: Entry) -> None:
        """Raises `Forged` if a signature is false, which an honest sender would have noticed."""
        if entry not in self and self._enter(entry):
            for message in list(self._petitions):
                self._complete(message)

    def add_share(
        self, sender: PeerId, message: bytes, signature: bytes, summed: frozenset[PeerId] = frozenset()
    ) -> None:
        """A signature on a petition or a presence, or a collector's sum of such. The sender is known."""
        view, is_presence = self._view, message in self._presences
        is_member = 0 <= sender < len(view.state.roll.members)
        if not (is_member if is_presence else sender in view.voters):
            return
        if not (summed or self._messages_of[sender] < MESSAGES_PER_SENDER):
            return
        if summed and not (
            is_presence or message in self._petitions or self._charge(sender, message, summed)
        ):
            return
        signatures = self._signatures.get(message) or Signatures(
            self._ctx, message, 0, lambda signers: not is_presence and len(signers) >= view.quorum
        )
        if signatures.wants(sender, summed):
            self._messages_of[sender] += not summed
            self._signatures[message] = signatures
            signatures.add(sender, signature, summed)
            self._complete(message)

    def _charge(self, collector: PeerId, message: bytes, summed: frozenset[PeerId]) -> bool:
        if (name := (collector, message, group := group_of(min(summed)))) not in self._sums:
            is_reserved = 2 * len(summed) > self._group_sizes[group] and self._large.spend(collector)
            if is_reserved or (self._small.spend(collector) and self._spare.spend(None)):
                self._sums.add(name)
        return name in self._sums

    @cached_property
    def _group_sizes(self) -> Counter[int]:
        return Counter(map(group_of, self._view.voters))

    def add_petition(self, petition: Petition) -> None:
        """My own, or one that I have asked a signer for. Raises `Forged` like `add`."""
        message = petitions.message_of(self._view.domain, petition)
        if message not in self._entered:
            self._petitions[message] = petition
            self._complete(message)

    @property
    def awaits_signatures(self) -> bool:
        return bool(self._petitions)

    def lacking(self) -> dict[bytes, set[PeerId]]:
        """The signers of each message that has a quorum, if I have no valid copy of its petition."""
        return {
            message: signatures.voters
            for message, signatures in self._signatures.items()
            if signatures.certificate and message not in self._entered
        }

    def _complete(self, message: bytes) -> None:
        signatures = self._signatures.get(message)
        if message in self._petitions and signatures and (votes := signatures.certificate):
            petition = self._petitions.pop(message)
            if self._enter(petitions.completed(petition, Sum(votes.signers, votes.signature))):
                self._entered.add(message)

    def _enter(self, entry: Entry) -> bool:
        if isinstance(entry, Announcement) and self._arrivals.must_wait(self._view, entry):
            return False
        try:
            ledger.enter(self._draft, entry)
        except Forged:
            raise
        except Invalid:
            return False
        except Exception as error:
            # The rule may have done half its work. The block must be made all the same.
            self._ctx.mishandled(error)
            self._draft = self._view.draft()
            for earlier in self._entries.values():
                ledger.enter(self._draft, earlier)
            return False
        self._entries[encode(entry)] = entry
        if isinstance(entry, Announcement) and entry.member not in self._view.state.workers.ready:
            is_ready = entry.member in self._draft.state.workers.ready
            self._has_newly_ready |= is_ready and entry.member not in self._arrivals.readied
        return True

    def candidates(self) -> list[Entry]:
        """What training waits for comes first, so that a flood of other entries cannot crowd it out."""
        presences: list[Entry] = []
        for message, clock in self._presences.items():
            if message in self._signatures and (total := self._signatures[message].total()):
                presences.append(Presence(clock, Sum(total.signers, total.signature)))
        announced, first, rest = self._view.state.roll.announced, list[Entry](), list[Entry]()
        for entry in self._entries.values():
            (first if isinstance(entry, Tally | Petition) else rest).append(entry)
        if len(rest) > (room := room_for_requests(self._view)):
            # Those who have waited longest go first, so that members who never stop talking delay nobody.
            rest.sort(key=lambda entry: announced[entry.member] if isinstance(entry, Announcement) else -1)
        return presences + first + rest[:room]

    @cached_property
    def _are_seats_changing(self) -> bool:
        return seats.are_changing(self._view.rules, self._view.state)

    @property
    def changes_seats(self) -> bool:
        return any(isinstance(event, Change) for event in self._draft.events) or self._are_seats_changing

    @property
    def is_urgent(self) -> bool:
        """Anything else waits. Otherwise attackers could use up the leaders' turns at will."""
        before, after = self._view.state, self._draft.state
        current = after.training.current
        if closing.is_under_way(after) and not closing.is_under_way(before):
            return True
        if after.training.published != before.training.published:
            return True
        if current and before.training.current:
            return current.deadline != before.training.current.deadline
        # While no crew can be cut, a member that gets ready may be the one that is missing.
        return self._has_newly_ready and course.may_train(self._view.rules, after)
