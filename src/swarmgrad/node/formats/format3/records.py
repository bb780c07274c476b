"""What format 3 stored. Fields that a migration does not need are left undecoded."""

from typing import Any

from msgspec import Raw, Struct

from swarmgrad.node.formats.records import (
    Calibration,
    Certificate,
    Member,
    Outcome,
    Record,
    Signed,
    Statement,
)

FORMAT = 3
AUDITED, COMMIT = 0, 3
INNOCENT, GUILTY = 0, 2
WITHHOLDING = 3


class Run(Struct, frozen=True):
    format: int
    name: str
    seed: int
    steps: int
    task: dict[str, Any]
    calibration: Calibration
    optimizer: dict[str, Any]
    precision: dict[str, int]
    rules: dict[str, Any]
    checkpoint: bytes
    inviter: bytes
    founders: tuple[Member, ...]


class Slice(Record, frozen=True):
    rows: Raw
    contributors: bytes
    recipe: Raw
    outcome: Outcome


class Work(Record, frozen=True):
    radius: float
    slices: tuple[Slice, ...]
    audits: tuple[Signed, ...]


class Verdict(Record, tag="verdict", frozen=True):
    case: bytes
    finding: int
    certificate: Certificate
    final: bool = True


class Equivocation(Record, tag="equivocation", frozen=True):
    first: Signed


class Invitation(Record, frozen=True):
    key: bytes


class Application(Record, tag="application", frozen=True):
    member: Member
    signature: Raw
    invitation: Invitation | None


class Block(Record, frozen=True):
    height: int
    round: int
    parent: bytes
    parent_certificate: Certificate | None
    beacon: Raw
    step: int
    state_hash: bytes
    checkpoint: bytes | None
    work: Work | None
    redraw: bool
    entries: tuple[Signed | Verdict | Equivocation | Application, ...]


class AuditNote(Statement, frozen=True):
    ticket: Raw
    target: int


class Accusation(Statement, frozen=True):
    charge: int
    statement: Signed
    gross: bool = True
    attestation: Signed | None = None


class Presence(Statement, frozen=True):
    address: str
    leaving: bool = False


class Effort(Statement, frozen=True):
    effort: int
