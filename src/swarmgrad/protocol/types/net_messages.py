"""The messages of `protocol.net`: relaying, punching links, fetching blobs and admitting guests."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, Count, Digest, Record, Signed, Statement, parse
from swarmgrad.protocol.types.run import Address, MemberId

MAX_MESSAGE_BYTES = 2 * MAX_BLOCK_BYTES + (1 << 16)
MAX_REASON = 200
MAX_ENDPOINTS = 3
MAX_BATCH = 128


class Routed(Record, tag="routed", frozen=True):
    """Please pass this statement on."""

    to: MemberId
    signed: Signed
    detour: bool = False


class Batch(Record, tag="batch", frozen=True):
    """Statements that were routed to you. An empty body stands for the one before it."""

    statements: Annotated[tuple[Signed, ...], Meta(max_length=MAX_BATCH)]


class Parcel(Record, tag="parcel", frozen=True):
    """Please pass this letter or receipt on, with the blob."""

    to: MemberId
    signed: Signed
    expires: Count | None = None
    urgent: bool = True


class Returned(Record, tag="returned", frozen=True):
    """I cannot pass this letter on."""

    letter: Digest


class Letter(Statement, frozen=True):
    """A message for a member that I have no link to."""

    to: MemberId
    serial: Count
    message: bytes
    blob: Digest | None


class Receipt(Statement, frozen=True):
    letter: Digest


class Meet(Record, tag="meet", frozen=True):
    """Let us punch a link. This is how my port looks from outside."""

    endpoints: Annotated[tuple[Address, ...], Meta(min_length=1, max_length=MAX_ENDPOINTS)]
    answer: bool


class Want(Record, tag="want", frozen=True):
    digest: Digest


class Give(Record, tag="give", frozen=True):
    """The blob is one that you wanted."""


class Lack(Record, tag="lack", frozen=True):
    digest: Digest


class Apply(Record, tag="apply", frozen=True):
    """If your ledger does not list me, this is why you may serve me."""

    application: Application
    watching: bool = False
    """I want no seat."""


class Refusal(Record, tag="refusal", frozen=True):
    reason: Annotated[str, Meta(max_length=MAX_REASON)]


class CallBack(Record, tag="call-back", frozen=True):
    """Please dial me, so that I know whether this address works."""

    address: Address


class Whereabouts(Statement, frozen=True):
    """Dial me here, whatever the ledger says. No block takes this, so it cannot undo a leave."""

    address: Address


_LETTER: msgspec.msgpack.Decoder[Letter | Receipt] = msgspec.msgpack.Decoder(Letter | Receipt)


def read_letter(signed: Signed) -> Letter | Receipt:
    return parse(_LETTER, signed.body)
