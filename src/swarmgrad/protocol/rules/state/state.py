"""All that the committed blocks imply. Every peer derives the same state from the same ledger."""

import copy
from typing import Annotated, Literal, NamedTuple, Self

from msgspec import UNSET, Struct, UnsetType, field

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.rules.parts.carries import Carries
from swarmgrad.protocol.rules.parts.debts import NOTHING_OWED, Lane
from swarmgrad.protocol.rules.parts.exchange import Cast, Terms
from swarmgrad.protocol.rules.parts.grid import Layout
from swarmgrad.protocol.rules.parts.keepers import Key
from swarmgrad.protocol.rules.parts.pledges import Pledges
from swarmgrad.protocol.rules.parts.radius import Radii
from swarmgrad.protocol.rules.parts.speeds import Speeds
from swarmgrad.protocol.types.amendments import Edition, Motion
from swarmgrad.protocol.types.blocks import Count, Finding, Signed, encode
from swarmgrad.protocol.types.canonical import ORDERED
from swarmgrad.protocol.types.run import FULL_EFFORT, Member, Name, PeerId
from swarmgrad.protocol.types.statements import Charge

Role = Literal["contributor", "author", "accuser", "probationer", "supplier", "exhibitor"]
"""From revision 2, the last two record whose batches and exhibits others could not get."""
FIRST_SUSPENSION_BLOCKS = 16
HEARING_REDRAWS = 8
"""Examiners' word lapses once the jury has sat through so many redraws, as a step may need the accused."""


class Threshold(Struct, frozen=True):
    """What a verdict of one panel takes. It is fixed as the panel is drawn."""

    votes: int
    first_votes: int
    """So many of the first jurors do as well."""


class Case(Struct, frozen=True):
    accusation: Signed
    charge: Charge
    gross: bool
    """The accuser calls the work wrong, and stakes its membership on that."""
    accused: tuple[PeerId, ...]
    step: int
    """The step whose starting parameters a juror needs, or a later one."""
    opened: int
    panels: tuple[tuple[PeerId, ...], ...] = ()
    """Every jury drawn so far. The case waits in line while there is none."""
    thresholds: tuple[Threshold, ...] = ()
    sitting: int = 0
    """How many of the last jury have been called."""
    age: int = 0
    """In blocks, of the last jury."""
    examiners: tuple[PeerId, ...] = ()
    """They look at a case that waits, until they have made their finding."""
    hearing: Finding | None = None
    """That finding. It decides how soon the jury sits, and punishes nobody."""
    refuted: bool = False
    """A line has overruled the accused result."""
    redraws: int = 0
    """Since its first jury was drawn. `age` leaves them out."""

    @property
    def waited(self) -> int:
        """The blocks for which its jury has sat, if that is the first."""
        return self.age + self.redraws

    @property
    def accuser(self) -> PeerId:
        return self.accusation.signer

    @property
    def matter(self) -> tuple[PeerId, Charge]:
        """Cases on one matter would cost the same peer the same role."""
        return self.accused[0], self.charge

    @property
    def upheld(self) -> bool:
        standing = self.refuted or self.redraws < HEARING_REDRAWS
        return standing and self.hearing in (Finding.UNCOMPUTABLE, Finding.GUILTY)


class Mark(Struct, frozen=True):
    """A member's conviction, which stays with it for good."""

    height: int
    step: int
    """The one that was being decided then."""
    case: Case | None = None
    """If it was about a gradient, which the member then repeats to test its machine."""


class Silence(NamedTuple):
    """A member's record of missed gradients and checks."""

    strikes: int
    until: int
    """The last step whose lines it is out of."""
    since: int
    """The block that put it out."""


class Allowance(NamedTuple):
    """What a sign-up key has admitted. Its day begins with an admission, and goes by the ledger's clock."""

    used: int = 0
    left_today: int = 0
    day_ends: int = 0
    """Zero between days."""


class Census(Struct, frozen=True):
    """The roll at one block. Whoever has gone since, the hostile among its members are a share of `size`."""

    size: Count
    """With all who could still be admitted then."""
    members: bytes
    """A bitmap."""


class Places(NamedTuple):
    """What the run file says of the invited."""

    planned: int
    """So many members are expected, until the unused invitations are withdrawn or expire."""
    most: int
    """Of invitations that this ledger takes."""


class Suspension(Struct, frozen=True):
    until: int
    """In `State.tries`."""
    count: int


class Roster(Struct, frozen=True):
    """Who will sit in the next layout, fixed before the beacon that deals them is known."""

    voters: tuple[PeerId, ...]
    willing: tuple[PeerId, ...]
    dialable: tuple[PeerId, ...]
    probationers: tuple[PeerId, ...]
    hostile: int
    deal_at: int


class LedgerEvent(Struct, frozen=True):
    """Something that a block did to a member."""

    event: Literal[
        "accused", "banned", "suspended", "joined", "left", "evicted", "expired", "readmitted", "promoted"
    ]
    peer: PeerId
    reason: str = ""
    case: Case | None = None


class _Part(Struct, kw_only=True):
    def draft(self) -> Self:
        """A copy that the next block may change."""
        twin = copy.copy(self)
        for name in self.__struct_fields__:
            if isinstance(value := getattr(self, name), list | dict | set):
                setattr(twin, name, value.copy())
            elif isinstance(value, _Part):
                setattr(twin, name, value.draft())
        return twin


class Membership(_Part, kw_only=True):
    """Who belongs to the run, and who sits where."""

    members: list[Member]
    seen: list[int]
    """For each member, the last height at which the ledger showed it alive."""
    voted: list[int] | UnsetType = UNSET
    """For each member, the last height that it is known to have reached as a voter."""
    enrolled_at: dict[PeerId, int] | UnsetType = UNSET
    """The block from which those who waited for the first step must show that they are there."""
    announced: dict[PeerId, int] = {}
    offering: set[PeerId] = set()
    """Members that offer to own tiles although they may have no address."""
    names: dict[PeerId, Name] = {}
    """What members have chosen to be called."""
    teams: dict[PeerId, Name] = {}
    away: set[PeerId] = set()
    """Members that have given up their seats or lost them."""
    away_since: dict[PeerId, int] = {}
    """Those of them that are still on the roll, with the clock as they went."""
    waiting: set[PeerId] = set()
    """Admitted, and off the roll until enough of the other invited have come."""
    gathered_at: int = 0
    """While the first of the invited wait, the clock from which the first step expects no others."""
    uncounted: set[PeerId] = set()
    """On the roll, but since the layout's bound on the hostile was fixed."""
    counted_next: set[PeerId] = set()
    """Those of them that the bound of the roster or the coming layout covers."""
    returned_at: dict[PeerId, int] = {}
    """The step at which each member last came back."""
    probation: dict[PeerId, int] = {}
    """How many more confirmed batches each probationer needs."""
    unproven_steps: dict[PeerId, int] = {}
    """The steps for which each contributor without a vote has owed a gradient, and given none."""
    doubted: dict[PeerId, int] = {}
    """The step until which those that have lied, or missed several, share a few places."""

    invitations: set[bytes] = set()
    """The keys of those that have been used."""
    withdrawn: set[bytes] = set()
    void_below: int = 0
    """Invitations with a lower number are withdrawn too."""
    issued_invitations: int = 0
    inherited_invitations: dict[bytes, int] = {}
    """By earlier run, how many of its unused ones are counted. None are until one of them comes."""
    invited_at: int = 0
    """The clock at the last of them."""
    unused_invitations: int = 0
    counted_invitations: int = 0
    """How many were unused when the roll last grew. From revision 2 on, `census` takes its place."""
    census: Census | UnsetType = UNSET
    """The smallest since the roll last grew, of those whose members filled their floor of seats."""
    places: Places | UnsetType = UNSET
    awaited: set[PeerId] | UnsetType = UNSET
    """Members that were waiting for votes in an earlier run, and have not called in this one."""
    expired_invitations: tuple[Count, ...] | UnsetType = UNSET
    """The last number that has expired, of this run and then of each that its `passes` name."""
    delegates: dict[bytes, Allowance] = {}
    """The sign-up keys that have admitted anybody."""

    layout: Layout
    layout_since: int = 0
    layout_tries: int = 0
    """The ledger's `tries` as of that block."""
    deals: int = 0
    """How many layouts have been dealt. Each takes a share of the run's odds of a captured committee."""
    roster: Roster | None = None
    next_layout: Layout | None = None
    next_layout_at: int = 0
    """The first block that may begin it."""
    unanswered: set[PeerId] = set()
    """Its voters that have not been heard since it was dealt."""
    answered_at: int = 0
    redraws: int = 0
    """Forced redraws since the last step."""

    banned: set[PeerId] = set()
    banned_at: dict[PeerId, int] = {}
    """The block of each ban in this ledger, which is the last that its member may read."""


class Training(_Part, kw_only=True):
    """How far the model has come, and what each member owes to the next steps."""

    step: int = 0
    radii: Radii
    hashed_step: int = -1
    recent_hashes: dict[int, bytes] = {}
    """By step, the published hashes of the parameters at which a gradient may still be disputed."""
    checkpoint: tuple[int, bytes]
    """The latest step with a published checkpoint, and the digest of its manifest."""

    efforts: dict[PeerId, tuple[int, int]] = {}
    resized_at: dict[PeerId, int] = {}
    """The ledger's `tries` at the last change of each."""
    growths: dict[PeerId, int] = {}
    """How often each member has raised its effort."""
    draw: bytes
    """Decides the next step's new batches, checkers and attesters."""
    choices: int = 1
    """From how many draws the hostile could pick it, since each of their leaders could end the step."""
    beats_before: int = 0
    """The ledger's `beats` as of that draw."""
    cast: Cast | None = None
    """None if the last block has begun the step. It then follows from the rest of the state."""
    terms: Terms | None = None
    """Likewise None, unless the last block was an interlude."""
    lanes: tuple[Lane, ...] = NOTHING_OWED
    """What is still owed to the next step, and to each of those after it."""
    waivers: dict[PeerId, int] = {}
    """How often a batch or a debt of each member has been waived."""
    carries: Carries = Carries()
    pledges: Pledges = Pledges()
    key: Key | None = None
    """Of the coin."""
    next_key: Key | None = None
    silences: dict[PeerId, Silence] = {}
    excluded: set[PeerId] = set()
    """Those who therefore stand at the end of every line at this step, and seldom train."""
    slow: set[PeerId] = set()
    """Where few train, those who train but stand at the end of every line."""
    unused: dict[PeerId, int] = {}
    omissions: dict[PeerId, int] = {}
    """Where few train, the gradients that steps have done without, by their trainer and by their leader."""
    left_out_by: dict[PeerId, tuple[bytes, ...]] | UnsetType = UNSET
    """For each such trainer, those leaders, as `forfeits.heard` keeps them."""
    turnover: float = 0.0
    """How many checkers have lately gone in the course of a step."""
    speeds: Speeds = Speeds()
    turnout: float = 0.0
    """How many inputs a slice has lately had."""
    credit: bytes = b""
    checked: bytes = b""
    """The batches that each member has trained on, and those that it has checked. No rule reads them."""

    hands: dict[PeerId, bytes] = {}
    """The numbers of the dataset's batches that each member has been dealt and has not used."""
    dealt: int = 0
    """How many shards have been dealt, over all epochs."""
    returned: bytes = b""
    """The hands of departed members, until they are dealt again."""
    postponed: dict[int, bytes] | UnsetType = UNSET
    """The batches that redraws have taken back, by the step after which they are dealt again."""
    setbacks: dict[bytes, tuple[int, int]] | UnsetType = UNSET
    """How often each batch has been postponed since its last use, and the last such step."""

    missed: dict[PeerId, int] = {}
    """Steps in a row at which each owner delivered no tile."""
    resting: dict[PeerId, int] = {}
    """The try until which each of these owns no tiles."""
    lapses: dict[PeerId, Suspension] = {}
    """The last rest of each owner that its column has certified as failing."""


class Trials(_Part, kw_only=True):
    """The open cases, and what earlier ones still cost."""

    recent_columns: dict[int, tuple[int, int]] = {}
    """The columns and the try of the last exchanges, by the heights at which they were opened."""
    suspensions: dict[Role, dict[PeerId, Suspension]] = {}
    vetoed: dict[PeerId, Suspension] = {}
    """The last term of each member whose own gradient has been refuted, which costs a step its exchange."""
    cases: Annotated[dict[bytes, Case], ORDERED] = {}
    """The oldest first. No rule may depend on the order of another dictionary, which a snapshot loses."""
    marks: dict[PeerId, Mark] = {}
    notices: dict[PeerId, int] | UnsetType = UNSET
    """For marked members, the last step for which a wrong root bans them."""
    convicted: dict[PeerId, tuple[int, int, int]] = {}
    """For each member's last conviction: its step, how many had been admitted, and the roll's size."""
    unfit: set[PeerId] = set()
    """Members that have reported that their machines cannot be trusted with gradients."""
    reported: dict[PeerId, int] = {}
    """The block with each member's last report on that."""
    juror_debt: int = 0
    """Jurors called beyond the allowance. Those who find against the accused are taken off again."""
    idle_blocks: int = 0
    """How many blocks in a row have been made while the swarm did not train."""


class Pending(Struct, frozen=True):
    motion: Motion
    at: int | None
    """The step after which it takes effect, once that is known."""
    passed: bool = False
    """A quorum has agreed."""

    @property
    def name(self) -> bytes:
        return digest(encode(self.motion))


class Amendments(_Part, kw_only=True):
    """What has been changed since the run file, and what is proposed."""

    editions: tuple[Edition, ...] = ()
    count: int = 0
    """How many have been proposed."""
    enacted: int = 0
    """The number of the last that took effect."""
    pending: Pending | None = None
    agreed: set[PeerId] = set()
    paused_at: int = 0
    """The block that began the present pause, if any."""
    lifting: set[PeerId] = set()
    """Those who want it to end."""
    upheld_at: int = 0
    """The block with the organizer's last answer to such members."""


class Knowledge(NamedTuple):
    """A member's last `Release`."""

    revision: int
    version: str
    height: int


class Revision(_Part, kw_only=True):
    """Which release's rules hold."""

    number: int = 1
    """For the next block. It rises within the last block of the old rules, so no rule may ask it."""
    applied: int = 1
    """That of the last block."""
    coming: int = 0
    """Unless it is 0, it begins at the next base, if enough voters still know it."""
    known: dict[PeerId, Knowledge] = {}


class State(_Part, kw_only=True):
    """The chain's own fields, and its parts. Readers of old folders find the first ones by name."""

    height: int = 0
    tip: bytes
    beacon: bytes
    quorum: int = 0
    """The size of a quorum at `height`."""
    clock: int = 0
    """Seconds for which the swarm has been making blocks."""
    recent_ticks: list[int] = []
    """The last blocks that have advanced the clock."""
    beats: int = 0
    """How many blocks were interludes or published no hash."""
    first_step: bytes = b""
    """The digest of the block with the first step. Two ledgers of one run file differ in it."""
    lost_turns: dict[PeerId, int] = {}
    """How often each member has led a round whose block did not commit."""
    membership: Membership
    training: Training
    trials: Trials
    amendments: Amendments = field(default_factory=Amendments)
    revision: Revision = field(default_factory=Revision)

    @property
    def tries(self) -> int:
        """The blocks that were steps or took the place of one. Beats do not hasten what counts these."""
        return self.height - self.beats

    def follows(self, revision: int) -> bool:
        """Whether the block that made this state, or is making this draft, has those rules."""
        return self.revision.applied >= revision

    def effort_of(self, peer: PeerId) -> tuple[int, int]:
        """The eighths of a batch that a peer computes, and the block that last changed that."""
        return self.training.efforts.get(peer, (FULL_EFFORT, 0))

    def is_willing(self, peer: PeerId) -> bool:
        """To announce an address is to offer to own tiles."""
        return bool(self.membership.members[peer].address) or peer in self.membership.offering

    def lapsed(self) -> dict[PeerId, int]:
        """Those that rest for a lapse, with how many they have had in a row."""
        return {peer: term.count for peer, term in self.training.lapses.items() if term.until > self.tries}

    def suspended(self, role: Role) -> set[PeerId]:
        return {
            peer for peer, term in self.trials.suspensions.get(role, {}).items() if term.until > self.tries
        }

    def suspend(self, peer: PeerId, role: Role, first: int = FIRST_SUSPENSION_BLOCKS) -> None:
        terms = self.trials.suspensions.get(role, {})
        count = terms[peer].count + 1 if peer in terms else 1
        until = self.tries + (first << min(count - 1, 30))
        self.trials.suspensions[role] = terms | {peer: Suspension(until, count)}
