"""What members send each other during a try. The link or the letter shows who has sent each message."""

from typing import Annotated, NamedTuple

from msgspec import Meta

from swarmgrad.numeric import pieces
from swarmgrad.protocol.types.entries import Result, Shares, Slice
from swarmgrad.protocol.types.records import DIGEST_BYTES, BlsSignature, Count, Digest, Record

SLICE = -1
MAX_PARTS = 1024
"""The most parts that one message names."""


class Part(NamedTuple):
    """One column of an update, which is an input, or one column of the aggregate, which is a slice."""

    column: Count
    work: Annotated[int, Meta(ge=-1 << 20, le=1 << 20)] = SLICE
    """For an input, the place of its job in the try. For a slice, `SLICE` less the jobs that its plan lacks.

    Members begin on a plan before the ledger has fixed it. A try's plans only grow, so that number names one.
    """

    @property
    def is_slice(self) -> bool:
        return self.work <= SLICE


Parts = Annotated[tuple[Part, ...], Meta(max_length=MAX_PARTS)]
MAX_MS = 1 << 30
Milliseconds = Annotated[int, Meta(ge=0, le=MAX_MS)]


class OfTry(Record, frozen=True):
    try_number: Count


class UpdateShare(OfTry, tag="update share", frozen=True):
    """My result for our crew's job."""

    result: Result
    signature: BlsSignature


class Plea(OfTry, tag="plea", frozen=True):
    """This job is late. Please repeat it, and add up its crew's column too."""

    work: Count


class HelperShare(OfTry, tag="helper share", frozen=True):
    """My result for another crew's job."""

    result: Result
    signature: BlsSignature
    work: Count


class UpdateProof(OfTry, tag="update proof", frozen=True):
    """The certificate of an update, so that its receiver need not wait for the ledger."""

    work: Count
    root: Digest
    signed: Shares


class Majority(OfTry, tag="majority", frozen=True):
    """Most of a late job's crew has signed this root. The exchange need not wait for the certificate."""

    work: Count
    root: Digest
    signed: Shares


class SliceShare(OfTry, tag="slice share", frozen=True):
    """If a blob comes with it, that is the slice, whose certificate is to follow."""

    part: Part
    job: Digest
    """The slice's name. If an update has two certificates, honest members may begin on different plans."""
    root: Digest
    signature: BlsSignature


class Proof(OfTry, tag="proof", frozen=True):
    """A slice's certificate. If a blob comes with it, that is the slice."""

    part: Part
    job: Digest
    slice: Slice


class Input(OfTry, tag="input", frozen=True):
    """The blob is this part of the update with this root."""

    part: Part
    root: Digest
    path: Annotated[bytes, Meta(max_length=2 * DIGEST_BYTES * pieces.MOST.bit_length())]
    signed: Shares | None = None
    """The root's certificate, if the sender has it."""


class Offer(OfTry, tag="offer", frozen=True):
    """I hold these parts. An order would wait so long in my queue, and then take so long for each part."""

    parts: Parts
    busy_ms: Milliseconds
    part_ms: Milliseconds


class Take(OfTry, tag="take", frozen=True):
    """An order for parts that you have offered."""

    parts: Parts


class Queued(OfTry, tag="queued", frozen=True):
    """The answer to an order: when each part will have left."""

    times: Annotated[tuple[tuple[Part, Milliseconds], ...], Meta(max_length=MAX_PARTS)]


class Drop(OfTry, tag="drop", frozen=True):
    """I no longer want these parts from you."""

    parts: Parts


class Got(OfTry, tag="got", frozen=True):
    part: Part


class Ask(OfTry, tag="ask", frozen=True):
    """Please offer me these parts, now or once you hold them."""

    parts: Parts


Message = (
    UpdateShare | Plea | HelperShare | Majority | UpdateProof | SliceShare | Proof
    | Input | Offer | Take | Queued | Drop | Got | Ask
)  # fmt: skip
