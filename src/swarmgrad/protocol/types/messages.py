"""What members send to a leader, beside the proposals and votes that every format shares."""

from typing import Annotated

from msgspec import Meta

from swarmgrad.protocol.types.commits import Certified
from swarmgrad.protocol.types.entries import (
    Amendment,
    Announcement,
    Entry,
    Invitations,
    Presence,
    Publication,
    Step,
    TimeUp,
)
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.records import Bitmap, BlsSignature, Digest, Record, Statement

MAX_SUBMITTED, MAX_SHARES = 128, 8
Request = Application | Announcement | Presence | Invitations | Amendment
"""The entries that a peer without a seat can have."""


class Submission(Statement, frozen=True):
    """All that I want in the next block."""

    lock: Certified | None
    """A new leader may have missed it, and must then propose its block again."""
    entries: Annotated[tuple[Entry, ...], Meta(max_length=MAX_SUBMITTED)]
    shares: Annotated[tuple[tuple[Digest, BlsSignature], ...], Meta(max_length=MAX_SHARES)]
    """My signatures on my presence and on petitions, each after the message that it signs."""
    summed: Bitmap = b""
    """If it names any voters, the shares are a collector's sums of their signatures, and not its own."""


class WantPetition(Statement, frozen=True):
    """From a leader: a quorum has signed this message, and I lack the entry that it stands for."""

    message: Digest


class GivePetition(Statement, frozen=True):
    petition: Step | TimeUp | Publication


class Submit(Record, tag="submit", frozen=True):
    """From a peer without a seat, which has no route to the leader: please pass this on."""

    entry: Request
