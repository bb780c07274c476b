"""The records of agreement on a block: proposals, votes, certificates and the commit that results."""

from enum import IntEnum
from typing import Annotated

import msgspec
from msgspec import Meta

from swarmgrad.protocol.types.records import (
    Bitmap,
    BlockBytes,
    BlsSignature,
    Count,
    Digest,
    Record,
    Statement,
    parse,
)
from swarmgrad.protocol.types.run import PeerId


class Phase(IntEnum):
    AUDITED = 0
    """A prevote for a new step: I hold the aggregate on disk, and I recomputed my column's slice."""
    REPEATED = 1
    """A prevote for a step that is proposed again: I hold the aggregate on disk."""
    EMPTY = 2
    """A prevote for a block without a step."""
    PRECOMMIT = 3
    TIMEOUT = 4
    """I would like to leave this round. It binds the signer to nothing."""


class Certificate(Record, frozen=True):
    round: Count
    signers: Bitmap
    signature: BlsSignature

    def __post_init__(self) -> None:
        """No signature covers the bitmap's length, and the ledger would keep any padding for good."""
        if self.signers.endswith(b"\0"):
            raise ValueError("a padded list of signers")


class Certified(Record, tag="certified", frozen=True):
    """A quorum's votes."""

    height: Count
    phase: Phase
    subject: Digest
    certificate: Certificate
    audit: Certificate | None
    """The AUDITED certificate of the same block, if it is a step and the phase is a later one."""
    origin: Annotated[PeerId, Meta(ge=-1, le=1 << 20)]
    """Who made it. Only a hint for relays."""

    @property
    def round(self) -> int:
        return self.certificate.round

    @property
    def proof_of_audit(self) -> Certificate | None:
        return self.certificate if self.phase is Phase.AUDITED else self.audit


class Proposal(Statement, frozen=True):
    round: Count
    block: BlockBytes
    justification: Certified | None

    @property
    def slot(self) -> tuple[int, ...]:
        return (self.round,)


class Vote(Statement, frozen=True):
    round: Count
    phase: Phase
    subject: Digest
    signature: BlsSignature
    lock: Certified | None = None
    """Sent with a timeout vote, so that the next leader learns of it."""
    summed: Bitmap = b""
    """If it names any voters, this is a collector's sum of their votes, and not the signer's own."""

    @property
    def slot(self) -> tuple[int, ...] | None:
        repeatable = self.summed or self.phase is Phase.TIMEOUT
        return None if repeatable else (self.round, self.phase is Phase.PRECOMMIT)


class Seal(Record, frozen=True):
    """What follows from a block by the rules. `node.formats.format6` reads a ledger by this alone."""

    voters: Bitmap
    """Of the next block."""
    banned: Bitmap
    state: Digest
    keys: Digest | None
    """Of the members up to the last voter, if the block may have changed the voters."""


class Commit(Record, frozen=True):
    """A block with its proofs: one record of the ledger."""

    block: BlockBytes
    audit: Certificate | None
    certificate: Certificate


_COMMIT = msgspec.msgpack.Decoder(Commit)


def decode_commit(data: bytes) -> Commit:
    return parse(_COMMIT, data)
