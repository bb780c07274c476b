"""The run file and the blocks of format 6. Fields that no reader needs are left undecoded."""

from typing import Any

from msgspec import Raw, Struct

from swarmgrad.node.formats.records import (
    Bits,
    Calibration,
    Certificate,
    Member,
    Outcome,
    Record,
    Signed,
    Statement,
    decode,
)
from swarmgrad.numeric.specs import OptimizerSpec

FORMAT = 6


class Task(Struct, frozen=True):
    shards: tuple[bytes, ...]
    fixed_shards: int
    dataset: dict[str, Any] | None
    local_steps: int

    @property
    def data_shards(self) -> tuple[bytes, ...]:
        return self.shards[: len(self.shards) - self.fixed_shards]

    @property
    def batches(self) -> object:
        """It is equal for tasks that train on the same data."""
        return self.dataset or self.data_shards


class Rules(Struct, frozen=True):
    planned_peers: int
    max_invitations: int
    hostile_percent: int
    few_train: bool | None
    checkpoint_steps: int


class Passes(Record, frozen=True):
    """What has become of an earlier run's invitations."""

    run_id: bytes
    spent: Raw
    void_below: int
    issued: int
    unused: int


class Census(Struct, frozen=True):
    size: int = 0
    members: bytes = b""


class Inherited(Struct, frozen=True):
    """What a successor's first state took from the run before it."""

    census: Census = Census()
    awaited: frozenset[int] = frozenset()
    probation: dict[int, int] = {}
    names: dict[int, str] = {}
    teams: dict[int, str] = {}
    marks: dict[int, Any] = {}
    credit: bytes = b""
    checked: bytes = b""
    dealt: int = 0
    returned: bytes = b""


class Origin(Struct, frozen=True):
    run_id: bytes = b""
    step: int = 0
    banned: tuple[int, ...] = ()
    absent: tuple[int, ...] = ()
    former: tuple[int, ...] = ()
    data_since: int = 0
    ancestors: tuple[tuple[bytes, int], ...] = ()
    admitted: int = 0
    passes: tuple[Passes, ...] = ()
    state: Inherited = Inherited()


class Run(Struct, frozen=True):
    format: int
    steps: int
    task: Task
    calibration: Calibration
    optimizer: OptimizerSpec
    precision: Bits
    rules: Rules
    checkpoint: bytes
    founders: tuple[Member, ...]
    origin: Origin | None
    revision: int

    @property
    def source(self) -> Origin:
        """A run without an earlier one has an empty origin."""
        return self.origin or Origin()


class Slice(Record, frozen=True):
    rows: Raw
    contributors: bytes
    recipe: Raw
    outcome: Outcome


class Checks(Record, frozen=True):
    checkers: bytes
    eighths: tuple[int, ...]
    """The eighths of a batch that each of them has checked."""


class Work(Record, frozen=True):
    radii: tuple[float, ...]
    slices: tuple[Slice, ...]
    roots: Raw
    pledging: bool
    silent: Raw
    checks: tuple[Checks, ...]


class Delegation(Record, frozen=True):
    """A sign-up key."""

    key: bytes
    per_day: int
    uses: int


class Invitation(Record, frozen=True):
    key: bytes
    grant: Raw
    use: Raw
    issued: int
    delegation: Delegation | None


class Application(Record, tag="application", frozen=True):
    member: Member
    signature: Raw
    invitation: Invitation | None


class Verdict(Record, tag="verdict", frozen=True):
    case: Raw
    finding: Raw
    certificate: Raw
    final: bool
    credited: bytes
    """The jurors who have computed the disputed gradient."""


class Equivocation(Record, tag="equivocation", frozen=True):
    pass


class Lapse(Record, tag="lapse", frozen=True):
    pass


class Refuted(Record, tag="refuted", frozen=True):
    pass


class Seal(Record, frozen=True):
    voters: bytes
    """Those of the next block."""
    banned: bytes
    state: bytes
    """The digest of the state after the block."""


class Block(Record, frozen=True):
    height: int
    round: int
    parent: bytes
    parent_certificate: Certificate | None
    beacon: Raw
    step: int
    state_hash: bytes | None
    checkpoint: bytes | None
    work: Work | None
    redraw: bool
    entries: tuple[Signed | Application | Verdict | Equivocation | Lapse | Refuted, ...]
    seconds: int
    interlude: bool
    pledges: Raw
    present: Raw
    seal: Seal


class Presence(Statement, frozen=True):
    address: str
    leaving: bool
    for_good: bool
    offering: bool
    name: str
    team: str


class Invitations(Statement, frozen=True):
    issued: int
    withdrawn: tuple[bytes, ...]
    void_below: int
    revoked: tuple[bytes, ...]


class Effort(Statement, frozen=True):
    effort: int


class Motion(Record, frozen=True):
    number: int
    change: bytes
    at: int | None
    """The last step with the old settings. None is soon after a quorum has agreed."""
    then: str
    """Whether the run is to "train", "pause" or "end" afterwards."""


class Amendment(Statement, frozen=True):
    motion: Motion


class Consent(Statement, frozen=True):
    pass


class Resumption(Statement, frozen=True):
    wanted: bool


class _Tagged(Record, frozen=True):
    tag: str


_STATEMENTS = {
    kind.__name__: kind for kind in (Presence, Invitations, Effort, Amendment, Consent, Resumption)
}


def statements(block: Block) -> list[tuple[int, Statement | Application]]:
    """The entries that a reader follows, in order, each with its signer. An application has none, so -1."""
    found: list[tuple[int, Statement | Application]] = []
    for entry in block.entries:
        if isinstance(entry, Application):
            found.append((-1, entry))
        elif isinstance(entry, Signed) and (kind := _STATEMENTS.get(decode(entry.body, _Tagged).tag)):
            found.append((entry.signer, decode(entry.body, kind)))
    return found
