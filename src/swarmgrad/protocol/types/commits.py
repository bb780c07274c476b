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
    PREVOTE = 0
    PRECOMMIT = 1
    TIMEOUT = 2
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
    origin: Annotated[PeerId, Meta(ge=-1, le=1 << 20)]
    """Who made it. Only a hint for relays."""

    @property
    def round(self) -> int:
        return self.certificate.round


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


class Commit(Record, frozen=True):
    """A block with its certificate: one record of the ledger."""

    block: BlockBytes
    certificate: Certificate


_COMMIT = msgspec.msgpack.Decoder(Commit)


def decode_commit(data: bytes) -> Commit:
    return parse(_COMMIT, data)
