"""What the ledger stores. A block is hashed as it was received."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmgrad.format7.types.entries import Entry
from swarmgrad.protocol.types.commits import Certificate
from swarmgrad.protocol.types.records import (
    MAX_BLOCK_BYTES,
    Bitmap,
    BlockBytes,
    Count,
    Digest,
    Record,
    parse,
    require,
)

MAX_ENTRIES = 2048


class Seal(Record, frozen=True):
    """What follows from a block by the rules. With it, a later release can check a ledger without them."""

    voters: Bitmap
    """The voters of the next block."""
    next_voters: Bitmap
    """The voters of the block after that."""
    banned: Bitmap
    members: Count
    keys: Digest
    """A chain of hashes over the keys of all those members, in order."""
    step: Count
    state: Digest


class Block(Record, frozen=True):
    height: Count
    round: Count
    """The round in which it was first proposed. That round's leader is the block's maker."""
    parent: Digest
    parent_certificate: Certificate | None
    seconds: Count
    """How far it advances the ledger's clock. A block that advances it is a tick."""
    entries: Annotated[tuple[Entry, ...], Meta(max_length=MAX_ENTRIES)]
    seal: Seal


class Commit(Record, frozen=True):
    """A block with a quorum's votes for it: one record of the ledger."""

    block: BlockBytes
    certificate: Certificate


_BLOCK = msgspec.msgpack.Decoder(Block)


def decode_block(data: bytes) -> Block:
    require(len(data) <= MAX_BLOCK_BYTES, "a block that is too large")
    return parse(_BLOCK, data)
