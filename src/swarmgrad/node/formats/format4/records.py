"""What a ledger of format 4 or 5 stored. Fields that a migration does not need are left undecoded."""

from typing import NamedTuple

from msgspec import Raw, Struct

from swarmgrad.node.formats.records import (
    Bits,
    Certificate,
    Member,
    Outcome,
    Record,
    Statement,
    decode,
    is_marked,
)
from swarmgrad.node.formats.records import Calibration as Sizes
from swarmgrad.numeric.specs import OptimizerSpec

INNOCENT, UNCOMPUTABLE, GUILTY, NEAR = range(4)
GRADIENT, TILE, SLICE, WITHHOLDING = range(4)
DIGEST_BYTES = 32
SKIPPED = Raw()


class Dataset(Struct, frozen=True):
    batches: int
    batch_bytes: int
    shard_level: int

    @property
    def shards(self) -> int:
        return -(-self.batches >> self.shard_level)


class Task(Struct, frozen=True):
    local_steps: int
    dataset: Dataset | None


class Calibration(Sizes, frozen=True):
    suspend_gap: float


class Rules(Struct, frozen=True):
    min_peers: int
    planned_peers: int
    max_invitations: int
    hostile_percent: int
    expiry_days: float
    trainers: int
    layout_blocks: int
    absence_blocks: int
    shuffle_batches: int
    checkpoint_steps: int


class Origin(Struct, frozen=True):
    run_id: bytes = b""
    step: int = 0
    banned: tuple[int, ...] = ()
    absent: tuple[int, ...] = ()
    former: tuple[int, ...] = ()
    dealt: int = 0
    unused: bytes = b""
    probation: tuple[tuple[int, int], ...] = ()
    admitted: int = 0
    data_since: int = 0
    ancestors: tuple[tuple[bytes, int], ...] = ()


class Run(Struct, frozen=True):
    format: int
    seed: int
    steps: int
    task: Task
    calibration: Calibration
    optimizer: OptimizerSpec
    precision: Bits
    rules: Rules
    checkpoint: bytes
    founders: tuple[Member, ...]
    origin: Origin | None

    @property
    def is_format5(self) -> bool:
        return self.format == 5

    @property
    def start(self) -> int:
        return (self.origin or Origin()).step

    @property
    def invitations(self) -> int:
        return max(0, self.rules.max_invitations - (self.origin or Origin()).admitted)

    @property
    def exact(self) -> bool:
        return not self.calibration.suspend_gap

    @property
    def draws_trainers(self) -> bool:
        return self.task.local_steps > 1 and (self.exact or self.is_format5)


class Signed(Record, tag="signed", frozen=True):
    signer: int
    nonce: bytes
    body: bytes
    signature: bytes
    parent: bytes | None = None


class SliceResult(Record, frozen=True):
    rows: bytes
    contributors: bytes
    recipe: bytes
    outcome: Outcome


class Work(Record, frozen=True):
    radii: tuple[float, ...]
    slices: tuple[SliceResult, ...]
    audits: tuple[Signed, ...]

    @property
    def digests(self) -> tuple[bytes, ...]:
        return tuple(result.outcome.digest for result in self.slices)

    def unused(self, peer: int) -> set[int]:
        """The columns that took nothing from a member."""
        return {c for c, result in enumerate(self.slices) if not is_marked(result.contributors, peer)}


class Verdict(Record, tag="verdict", frozen=True):
    case: bytes
    finding: int
    certificate: Certificate
    final: bool = True


class Equivocation(Record, tag="equivocation", frozen=True):
    first: Signed


class Lapse(Record, tag="lapse", frozen=True):
    owner: int


class Confirmed(Record, tag="confirmed", frozen=True):
    trainer: int
    state_hash: bytes
    digests: bytes


class Invitation(Record, frozen=True):
    key: bytes
    grant: bytes
    use: bytes
    issued: int = 0


class Application(Record, tag="application", frozen=True):
    member: Member
    signature: bytes
    invitation: Invitation | None


Entry = Signed | Verdict | Equivocation | Lapse | Confirmed | Application


class Block(Record, frozen=True):
    height: int
    round: int
    parent: bytes
    parent_certificate: Certificate | None
    beacon: bytes
    step: int
    state_hash: bytes | None
    checkpoint: bytes | None
    work: Work | None
    redraw: bool
    entries: tuple[Entry, ...]
    seconds: int = 0
    handover: bool = False


class Input(Statement, frozen=True):
    step: int
    column: int
    columns: int
    effort: int
    state_hash: bytes
    draw: bytes
    digest: bytes


class RoundResult(Record, frozen=True):
    trainer: int
    effort: int
    draw: bytes
    digests: bytes


class Checked(Statement, frozen=True):
    step: int
    state_hash: bytes
    results: tuple[RoundResult, ...]


class Tile(Statement, frozen=True):
    step: int


class Claim(Statement, frozen=True):
    pass


class Accusation(Statement, frozen=True):
    charge: int
    statement: Signed
    gross: bool = True
    attestation: Signed | None = None
    recipe: Raw = SKIPPED
    suspect: int = 0


class Presence(Statement, frozen=True):
    address: str
    leaving: bool = False
    for_good: bool = False
    offering: bool = False


class Invitations(Statement, frozen=True):
    issued: int
    withdrawn: tuple[bytes, ...]
    void_below: int = 0


class Effort(Statement, frozen=True):
    effort: int


class Deferral(Statement, frozen=True):
    step: int


class Fitness(Statement, frozen=True):
    fit: bool


class AuditNote(Statement, frozen=True):
    ticket: bytes
    target: int


class Round(NamedTuple):
    """What names one gradient, or one local round."""

    peer: int
    step: int
    state_hash: bytes
    effort: int
    draw: bytes
    columns: int


def read(signed: Signed) -> Statement:
    entries = Accusation | Presence | Invitations | Effort | Deferral | Fitness
    statement: Statement = decode(signed.body, entries | Input | Checked | Tile | Claim)
    return statement


def disputed(accusation: Accusation) -> tuple[Round, int, bytes]:
    """The round, the column and the digest that a charge of a wrong gradient is about."""
    given = decode(accusation.statement.body, Input | Checked)
    if isinstance(given, Input):
        peer = accusation.statement.signer
        name = Round(peer, given.step, given.state_hash, given.effort, given.draw, given.columns)
        return name, given.column, given.digest
    places = [
        (result, column) for result in given.results for column in range(len(result.digests) // DIGEST_BYTES)
    ]
    result, column = places[accusation.suspect]
    columns = len(result.digests) // DIGEST_BYTES
    name = Round(result.trainer, given.step, given.state_hash, result.effort, result.draw, columns)
    return name, column, digest_at(result.digests, column)


def digest_at(digests: bytes, column: int) -> bytes:
    return digests[DIGEST_BYTES * column :][:DIGEST_BYTES]
