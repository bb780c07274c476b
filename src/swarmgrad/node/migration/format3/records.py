"""What format 3 stored. Fields that a migration does not need are left undecoded."""

from typing import Any

import msgspec
from msgspec import Raw, Struct

from swarmgrad.errors import Invalid

FORMAT = 3
AUDITED, COMMIT = 0, 3
INNOCENT, GUILTY = 0, 2
WITHHOLDING = 3


class Record(Struct, frozen=True, array_like=True):
    pass


class Member(Record, frozen=True):
    key: bytes
    bls_key: bytes
    bls_proof: bytes
    address: str


class Calibration(Struct, frozen=True):
    floats: int
    trainable: int
    initial_digest: bytes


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


class Signed(Record, tag="signed", frozen=True):
    signer: int
    nonce: bytes
    body: bytes
    signature: bytes


class Certificate(Record, frozen=True):
    round: int
    signers: bytes
    signature: bytes


class Outcome(Record, frozen=True):
    digest: bytes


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


class Commit(Record, frozen=True):
    block: bytes
    audit: Certificate | None
    certificate: Certificate


class Statement(Record, tag=True, frozen=True):
    height: int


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


class Manifest(Record, frozen=True):
    format: int
    step: int
    pieces: tuple[bytes, ...]


def require(condition: object, reason: str) -> None:
    if not condition:
        raise Invalid(reason)


def marked(bitmap: bytes) -> list[int]:
    bits = int.from_bytes(bitmap, "little")
    return [number for number in range(bits.bit_length()) if bits >> number & 1]


def is_marked(bitmap: bytes, number: int) -> bool:
    return bool(int.from_bytes(bitmap, "little") >> number & 1)


def decode(data: bytes, kind: Any) -> Any:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except msgspec.DecodeError as error:
        raise Invalid(f"a record of an earlier format is malformed: {error}") from error
