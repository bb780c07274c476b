"""All that the committed blocks imply. Every peer derives the same state from the same ledger."""

import copy
from collections.abc import Collection
from typing import Literal, NamedTuple, Self

from msgspec import UNSET, Struct, UnsetType, field

from swarmgrad.protocol.quorums import tolerated
from swarmgrad.protocol.rules import odds
from swarmgrad.protocol.rules.ring import Crew, Ring
from swarmgrad.protocol.types.amendments import Edition, Motion
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.entries import Deadline, Profile, Result, Tally
from swarmgrad.protocol.types.jobs import Plan, UpdateJob
from swarmgrad.protocol.types.run import Member, PeerId


class Part(Struct, kw_only=True):
    """A part of the state. Its collections hold only values that are never changed in place."""

    def draft(self) -> Self:
        """A copy that the next block may change."""
        twin = copy.copy(self)
        for name in self.__struct_fields__:
            if isinstance(value := getattr(self, name), list | dict | set):
                setattr(twin, name, value.copy())
            elif isinstance(value, Part):
                setattr(twin, name, value.draft())
        return twin


class Tick(NamedTuple):
    height: int
    clock: int


class Census(Struct, frozen=True):
    """The members that may vote and train. At most the hostile share of `size` are hostile among them."""

    size: int
    """The roll when they were counted, with all who could still be admitted then."""
    members: frozenset[PeerId]


class Roll(Part, kw_only=True):
    """Who belongs to the run. The lists have one item for each member that was ever admitted."""

    members: list[Member] = []
    keys: bytes = bytes(32)
    """A chain of hashes over their keys."""
    profiles: list[Profile] = []
    announced: list[int] = []
    """A member's next announcement must name this height or a later one."""
    heard: list[int] = []
    """The ledger's time at which each member last signed something that a block shows."""
    voted: list[int] = []
    """The last height at which a certificate in the ledger shows each member's vote."""
    former: set[PeerId] = set()
    """Members that have left for good, or have been silent for too long. They may come back."""
    banned: dict[PeerId, int] = {}
    """The height of each ban."""
    exhibits: dict[PeerId, Tally] | UnsetType = UNSET
    """The wrong share behind each ban for a third conviction. The ban's own block need not hold it."""
    census: Census


class SignUps(NamedTuple):
    """What one sign-up key has admitted. Its day begins with an admission."""

    used: int = 0
    left_today: int = 0
    day_ends: int = 0


class Admission(Part, kw_only=True):
    used: set[bytes] = set()
    withdrawn: set[bytes] = set()
    """The keys of the invitations that can admit nobody any more."""
    issued: int = 0
    unused: int = 0
    void_below: int = 0
    """Invitations with a lower number have been withdrawn."""
    expired: int = 0
    """Invitations up to this number have expired."""
    invited_at: int = 0
    """The ledger's time from which the unused invitations age."""
    admitted_at: int = 0
    planned: int = 0
    """The run file expects so many members. It is 0 once they are no longer waited for."""
    earlier: int = 0
    """How many invitations were used in the runs that this one continues."""
    sign_ups: dict[bytes, SignUps] = {}
    dormant: frozenset[bytes] | UnsetType = UNSET
    """The sign-up keys through which nobody is expected, although their day goes on."""


class Seats(Struct, frozen=True):
    voters: frozenset[PeerId]
    hostile: int
    """The most of them that may be hostile."""


class Closing(Struct, frozen=True):
    """A deadline has passed. Leaders still have their turns to add what earlier ones left out."""

    leaders: frozenset[PeerId] = frozenset()


class Notice(NamedTuple):
    """A convicted member stays out of these tries. A wrong share in one of them bans it."""

    first: int
    last: int
    convictions: int
    """Those that have not lapsed."""


class Lapse(NamedTuple):
    step: int
    """That of the member's last miss, from which any term on the bench counts."""
    delivered: int = 0
    """The jobs that it has delivered since it last got or lost a miss."""


class Workers(Part, kw_only=True):
    ready: dict[PeerId, int] = {}
    """The members that offer to train, with their milliseconds for a batch."""
    scores: dict[PeerId, int] = {}
    """Their misses that have not been forgiven yet."""
    lapses: dict[PeerId, Lapse] | UnsetType = UNSET
    """Of the members with misses. Revision 1 keeps none."""
    forgiven_step: int = 0
    notices: dict[PeerId, Notice] = {}
    amends: dict[PeerId, int] | UnsetType = UNSET
    """The jobs of each convicted member that steps have counted, since its last conviction came or lapsed."""
    credit: dict[PeerId, int] = {}
    """The batches of the counted jobs that each member has signed."""


class Call(Struct, frozen=True):
    """A request for a new ring. The ring's members are fixed before anybody can know their order."""

    ring: Ring
    seed: bytes = b""
    """The best that the present try has given so far."""


class Rings(Part, kw_only=True):
    ring: Ring | None = None
    """The ring from which the next try's crews are cut."""
    seed: bytes
    odds_left: int = odds.RUN_ODDS
    calls: int = 0
    call: Call | None = None
    reserve: Ring | UnsetType = UNSET
    """Of all rings from seeds, the best if everybody works. It is paid for, so it can return at any time."""
    rested_at: int | UnsetType = UNSET
    """The ledger's time from which no earlier call counts as recent."""
    prices: tuple[int, ...] | UnsetType = UNSET
    """The `doublings` of the latest seeds."""
    strain: int | UnsetType = UNSET
    """The percentage of their speed that steps may give up for spare members. Failed crews raise it."""


class Claim(Struct, frozen=True):
    result: Result
    signers: frozenset[PeerId]


class Work(Struct, frozen=True):
    """One crew's job in a try."""

    job: UpdateJob
    name: bytes
    crew: Crew
    is_trial: bool
    """A trial repeats a disputed job of the last try. Its result is only evidence."""
    claims: tuple[Claim, ...] = ()
    """The results that the crew's members have signed."""
    certified: Result | None = None
    missed: frozenset[PeerId] = frozenset()
    """The members that got a miss for this job, and have not got it back."""


class Try(Part, kw_only=True):
    """One attempt at a step."""

    number: int
    phase: Literal["jobs", "exchange", "stepped", "failed"] = "jobs"
    ring: Ring
    least: int
    """The fewest signers of a certificate in this try."""
    pace_ms: int
    """The time for a batch that its deadline allows. Usually its slowest member has stated it."""
    crews: tuple[Crew, ...]
    columns: int
    """The vector is cut into so many, and each of the first crews adds up one."""
    width: int | UnsetType = UNSET
    """The most crews that it could have had."""
    extras: frozenset[PeerId] | UnsetType = UNSET
    """The members with a miss, without whom their crews are enough."""
    works: list[Work]
    plan: Plan | None = None
    roots: dict[bytes, bytes] = {}
    """The certified root of each update and slice, by the name of its job."""
    overtime: Closing | UnsetType = UNSET
    closing: Closing | None = None
    misses: dict[PeerId, bytes] | UnsetType = UNSET
    """Who has got a miss in this try, with the root whose certificate would take it back, if there is one.

    A try that opened at revision 1 has no such record.
    """
    exhibits: tuple[Tally, ...] | UnsetType = UNSET
    """The roots that members have signed at their last chance."""

    @property
    def has_overtime(self) -> bool:
        return self.overtime is not UNSET

    @property
    def deadline(self) -> Deadline | None:
        """The one that is to pass next."""
        if self.phase == "jobs":
            return "overtime" if self.has_overtime else "jobs"
        return "exchange" if self.phase == "exchange" else None

    @property
    def members(self) -> frozenset[PeerId]:
        return frozenset[PeerId]().union(*self.crews)

    @property
    def has_helpers(self) -> bool:
        """Whether the members of other crews may repeat a job, which they could not at revision 1."""
        return self.misses is not UNSET and len(self.crews) > 1

    def certifies(self, signers: Collection[PeerId]) -> bool:
        """Signers from several crews must allow for faulty machines too.

        Otherwise all the hostile could join the wrong root of one such machine, and convict its sound mates.
        """
        ring, least = self.ring, self.least
        if ring.is_enough(signers, least, tolerated(ring.hostile) if self.has_helpers else 0):
            return True
        crews = self.crews if self.has_helpers and len(signers) > ring.hostile else ()
        return any(ring.is_enough(set(crew).intersection(signers), least) for crew in crews)


class Queue(Part, kw_only=True):
    """The batches, by their positions in the run's order. New data begins a new queue."""

    next: int = 0
    returned: list[int] = []
    postponed: list[int] = []
    """Those that were missing or have failed, in the order in which they are tried again."""
    failures: dict[int, int] = {}
    """How often the task has raised an error on each of them."""
    retried: tuple[int, ...] = ()
    """Those that were last tried again."""
    retries: int = 0
    """How often in a row that was in vain."""
    retry_step: int = 0
    """The step from which they are tried again."""
    next_at_step: int = 0
    """What `next` was after the last step."""
    counted: int = 0
    left_out: int = 0
    first_left_out: list[int] = []
    failed_since_step: int = 0
    """How many different batches have failed for the first time since the last step."""
    spell: set[int] = set()
    """All that have failed since the last step."""
    spell_began: int = 0
    spell_seconds: int = 0
    """The ledger's time at the first of those failures, and from then to the last."""


class Width(NamedTuple):
    crews: int
    """The most that a try has."""
    paid_at: int
    """The step at which all changes of that number are paid for."""


class Training(Part, kw_only=True):
    step: int
    last_step: StepRecord | None = None
    stepped_at: int = 0
    """The block that holds it."""
    counted: int = 0
    """The batches of all steps."""
    published: tuple[int, bytes] | None = None
    """The last step with a published state hash, and that hash."""
    checkpoint: tuple[int, bytes]
    """The last step with a published checkpoint, and the digest of its manifest."""
    queue: Queue = field(default_factory=Queue)
    tries: int = 0
    """The number of the present try. One without crews has no record, and ends with the next block."""
    opened_at: int = 0
    """The block that opened it."""
    current: Try | None = None
    previous: Try | None = None
    """The last try with crews before the present one. Its shares can still convict."""
    width: Width | UnsetType = UNSET
    setbacks: int = 0
    """The tries that crews have failed since the last step."""
    ending: Literal["finished", "failed"] | None = None


class Pending(Struct, frozen=True):
    motion: Motion
    name: bytes
    at: int | None
    """The step after which it takes effect, once that is known."""
    passed: bool = False


class Amendments(Part, kw_only=True):
    editions: tuple[Edition, ...] = ()
    proposed: int = 0
    enacted: int = 0
    """The numbers of the last amendment that was proposed, and of the last that took effect."""
    changed_at: int = 0
    """The last block that proposed or enacted one, or ended a pause. Earlier drafts are stale."""
    pending: Pending | None = None
    paused_at: int = 0
    """The block that began the present pause. It is 0 if there is none."""
    resumed_at: int = 0
    """The ledger's time at which the last pause ended."""


class State(Part, kw_only=True):
    height: int = 0
    ticks: list[Tick]
    """The latest ticks, the oldest first. The last one has the ledger's time, in seconds."""
    last_voters: frozenset[PeerId] = frozenset()
    seats: Seats
    """For the next block."""
    next_seats: Seats
    """For the block after that."""
    seated_at: int = 0
    """The last block whose voters differ from those of the next."""
    turn: bytes = b""
    """The rank of the last block's maker. The next leaders follow it."""
    skipped: tuple[PeerId, ...] = ()
    """The leaders whose rounds have lately made no block, the latest first."""
    revision: int = 1
    coming_revision: int = 0
    roll: Roll
    admission: Admission
    workers: Workers
    rings: Rings
    training: Training
    amendments: Amendments = field(default_factory=Amendments)

    @property
    def clock(self) -> int:
        return self.ticks[-1].clock
