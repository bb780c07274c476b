"""Who belongs to a run of format 6, followed from a stored state through the blocks after it.

Members, their addresses and names, voters and bans follow exactly from entries and seals. Evictions,
expiries and promotions would need the rules. So an evicted member counts as present until it has lost its
seat, nothing expires, and a probationer is promoted once it has a seat.
"""

from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from swarmgrad.node.formats.format6.records import (
    Application,
    Block,
    Census,
    Delegation,
    Invitations,
    Presence,
    Run,
    statements,
)
from swarmgrad.node.formats.format6.seals import Link, fewest_voters
from swarmgrad.node.formats.hand_on import Roll, latest_first
from swarmgrad.node.formats.records import Member, Record

PROBATION_BATCHES = 3


class Allowance(NamedTuple):
    """What a sign-up key has admitted."""

    used: int = 0
    left_today: int = 0
    day_ends: int = 0


class Places(Record, frozen=True):
    planned: int
    """So many members are expected, whatever has been issued."""


class Membership(Struct, kw_only=True):
    """The part of the ledger's state that is about the members."""

    members: list[Member]
    names: dict[int, str]
    teams: dict[int, str]
    banned: set[int]
    away: set[int]
    away_since: dict[int, int]
    """Those of the away who are still on the roll, with the ledger's clock as they went."""
    probation: dict[int, int]
    waiting: set[int] = set()
    """They are admitted, and off the roll until enough of the other invited have come."""
    invitations: set[bytes] = set()
    withdrawn: set[bytes] = set()
    void_below: int = 0
    issued_invitations: int = 0
    unused_invitations: int = 0
    delegates: dict[bytes, Allowance] = {}
    counted_invitations: int = 0
    census: Census | None = None
    """Revision 1 has none of the fields from this one on, and counts the invited in the field before."""
    places: Places | None = None
    awaited: frozenset[int] = frozenset()

    def follow(self, run: Run, block: Block, link: Link, clock: int) -> None:
        """`link` is that of the block, and `clock` the ledger's time after it."""
        counted = self._counted(run)
        for signer, statement in statements(block):
            match statement:
                case Application():
                    self._admit(run, statement)
                case Presence():
                    self._announce(signer, statement, clock)
                case Invitations():
                    self._declare(statement)
        self.banned = set(link.banned)
        for peer in link.voters & self.probation.keys():
            del self.probation[peer]
            counted += 1
        planned = self._planned(run)
        if self.waiting and planned - self._expected(run) >= fewest_voters(run, planned):
            self.waiting, counted = set(), planned
        self.waiting -= link.voters
        self.census = Census(max(counted, len(self._on_roll())))

    def roll(self, run: Run, voters: frozenset[int], step_voters: frozenset[int] = frozenset()) -> Roll:
        """Members stop one by one for a migration, so the voters of the last step count as present too."""
        on_roll = self._on_roll()
        absent = on_roll - (voters - self.away) - step_voters
        return Roll(
            members=self.members,
            banned=sorted(self.banned),
            absent=latest_first(absent, self.away_since, voters),
            former=sorted(set(range(len(self.members))) - on_roll - self.banned),
            waiting=sorted(self.waiting.union(self.awaited) - self.banned),
            admitted=run.source.admitted + len(self.invitations),
            invited=self._expected(run) - len(self.awaited),
            counted=self._counted(run),
        )

    def _on_roll(self) -> set[int]:
        left = self.away - self.away_since.keys()
        return set(range(len(self.members))).difference(left, self.banned, self.waiting, self.probation)

    def _room(self, run: Run) -> int:
        return max(0, run.rules.max_invitations - run.source.admitted - len(self.invitations))

    def _expected(self, run: Run) -> int:
        invited = self.unused_invitations + sum(key.left_today for key in self.delegates.values())
        planned = self.places.planned - len(self.members) if self.places else 0
        return max(min(invited, self._room(run)), planned) + len(self.awaited)

    def _planned(self, run: Run) -> int:
        """The size of the roll once everybody who is expected is on it."""
        return len(self._on_roll()) + len(self.waiting - self.banned) + self._expected(run)

    def _counted(self, run: Run) -> int:
        """The number of members of which the ledger takes a share to be hostile."""
        size, planned = len(self._on_roll()), self._planned(run)
        if self.census is None:
            return min(size + self.counted_invitations, planned)
        may_shrink = self.places is None or max(1, size) >= fewest_voters(run, planned)
        return min(self.census.size, planned) if may_shrink else self.census.size

    def _admit(self, run: Run, application: Application) -> None:
        peer = len(self.members)
        self.members.append(application.member)
        if (invitation := application.invitation) is None:
            self.probation[peer] = PROBATION_BATCHES
            return
        if invitation.delegation:
            self._sign_up(run, invitation.delegation)
        else:
            if not run.source.passes:  # Otherwise its number may be one of an earlier run.
                self._count_issued(invitation.issued)
            self.unused_invitations = max(0, self.unused_invitations - 1)
        self.invitations.add(invitation.key)
        self.waiting.add(peer)

    def _sign_up(self, run: Run, key: Delegation) -> None:
        used, left, day_ends = self.delegates.get(key.key, Allowance())
        left = min(left or key.per_day, key.uses - used, self._room(run) - self.unused_invitations)
        self.delegates[key.key] = Allowance(used + 1, max(0, left - 1), day_ends)

    def _count_issued(self, issued: int) -> None:
        self.unused_invitations += max(0, issued - self.issued_invitations)
        self.issued_invitations = max(issued, self.issued_invitations)

    def _declare(self, news: Invitations) -> None:
        withdrawn = set(news.withdrawn) - self.withdrawn - self.invitations
        if voids := news.void_below > self.void_below:
            self.void_below, self.unused_invitations = news.void_below, 0
            self.issued_invitations = max(self.issued_invitations, news.void_below)
            self.places = self.places and Places(0)
        self._count_issued(news.issued)
        self.withdrawn |= withdrawn.union(news.revoked)
        self.unused_invitations = max(0, self.unused_invitations - len(withdrawn))
        ended = [key for key in self.delegates if voids or key in news.revoked]
        self.delegates |= {key: Allowance(self.delegates[key].used) for key in ended}

    def _announce(self, peer: int, presence: Presence, clock: int) -> None:
        self.members[peer] = replace(self.members[peer], address=presence.address)
        for labels, label in (self.names, presence.name), (self.teams, presence.team):
            if label or peer in labels:
                labels[peer] = label
        if presence.leaving and peer not in self.away:
            self.away.add(peer)
            self.away_since[peer] = clock
        if presence.leaving and presence.for_good:
            self.away_since.pop(peer, None)
            self.waiting.discard(peer)
        if not presence.leaving and peer in self.away:
            self.away.remove(peer)
            self.awaited -= {peer}
            if self.away_since.pop(peer, None) is None and peer not in self.probation:
                self.waiting.add(peer)


def first_membership(run: Run) -> Membership:
    origin, founders = run.source, len(run.founders)
    planned = max(0, run.rules.planned_peers - founders) if run.revision == 1 else 0
    first = Membership(
        members=list(run.founders),
        names=dict(origin.state.names),
        teams=dict(origin.state.teams),
        banned=set(origin.banned),
        away={*origin.absent, *origin.former},
        away_since={peer: -rank for rank, peer in enumerate(origin.absent)},
        probation=dict(origin.state.probation),
        issued_invitations=planned,
        unused_invitations=max([planned, *(passes.unused for passes in origin.passes[:1])]),
    )
    if run.revision > 1:
        first.places = Places(run.rules.planned_peers)
        first.awaited = origin.state.awaited.intersection(origin.former)
        first.census = Census(max(origin.state.census.size, founders - len({*origin.banned, *origin.former})))
    return first
