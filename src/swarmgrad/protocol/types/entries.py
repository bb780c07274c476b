"""What a block can hold. Each entry carries the signatures that make it valid."""

from itertools import pairwise
from typing import Annotated, Literal

from msgspec import Meta

from swarmgrad.numeric import pieces
from swarmgrad.protocol.types.amendments import Motion
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.records import Bitmap, BlsSignature, Count, Digest, Record, Signature
from swarmgrad.protocol.types.run import MAX_JOB_BATCHES, Address, MemberId, Name

MAX_BATCH_MS = 1 << 32
MAX_SIGNERS = 1 << 17
MAX_WITHDRAWALS = 128
Keys = Annotated[tuple[Digest, ...], Meta(max_length=MAX_WITHDRAWALS)]


class Sum(Record, frozen=True):
    """The BLS signatures of several members on one message, added up."""

    signers: Bitmap
    signature: BlsSignature

    def __post_init__(self) -> None:
        # No signature covers the bitmap's length, so the ledger would keep any padding for good.
        if not self.signers or self.signers.endswith(b"\0"):
            raise ValueError("an empty or padded list of signers")


class Shares(Record, frozen=True):
    """Like `Sum`, for the few members that sign one job. A list of them is shorter than a bitmap."""

    signers: Annotated[tuple[MemberId, ...], Meta(min_length=1, max_length=MAX_SIGNERS)]
    signature: BlsSignature

    def __post_init__(self) -> None:
        if any(earlier >= later for earlier, later in pairwise(self.signers)):
            raise ValueError("signers out of order")


class Profile(Record, frozen=True):
    """All that a member says about itself. It announces the whole profile whenever a part changes."""

    attendance: Literal["here", "away", "gone"] = "here"
    """A member that is "away" gives up its seat. One that is "gone" also leaves the roll."""
    batch_ms: Annotated[int, Meta(ge=0, le=MAX_BATCH_MS)] = 0
    """How long it needs for a batch, with the transfers that this takes. It is 0 if it does not train."""
    address: Address = ""
    name: Name = ""
    team: Name = ""
    revision: Count = 1
    """The latest revision of the rules that its release can follow."""
    version: Annotated[str, Meta(max_length=32, pattern=r"\A[0-9A-Za-z.+]*\Z")] = ""
    consent: Annotated[bytes, Meta(max_length=32)] = b""
    """The digest of the amendment that it agrees to."""
    resume: Count = 0
    """The height at which a pause began that it wants to end."""
    punches: bool = False
    """Whether it can punch links to other members, although it has no address."""
    nonce: Annotated[bytes, Meta(max_length=8)] = b""
    """Drawn at a start that followed a lost disk. No earlier life can have voted after the block with it."""


class Announcement(Record, tag="announcement", frozen=True):
    member: MemberId
    height: Count
    """The member's latest block when it signed. An announcement soon expires, and counts only once."""
    profile: Profile
    signature: Signature


class Presence(Record, tag="presence", frozen=True):
    """These members were there when the ledger's clock showed this time."""

    clock: Count
    signed: Sum


class Result(Record, frozen=True):
    """What a job gave."""

    kind: Literal["root", "failed", "missing"]
    """It is "failed" if the task raised an error, and "missing" if an input did not arrive in time."""
    value: Annotated[bytes, Meta(max_length=MAX_JOB_BATCHES // 8)]
    """The Merkle root of the result, or else a bitmap of the job's batches that are at fault."""

    def __post_init__(self) -> None:
        if self.kind == "root" and len(self.value) != 32:
            raise ValueError("a root that is no digest")


class Tally(Record, tag="tally", frozen=True):
    """These members got this result for this job."""

    try_number: Count
    job: Digest
    result: Result
    signed: Shares


class Slice(Record, frozen=True):
    root: Digest
    signed: Shares


class Model(Record, frozen=True):
    """What the members hold after a step."""

    step: Count
    state_hash: Digest
    checkpoint: Digest | None
    """The digest of the checkpoint's manifest, if one is due at this step."""
    radii: Digest = bytes(32)
    """The digest of the radii that bound the next step."""


class Step(Record, tag="step", frozen=True):
    try_number: Count
    slices: Annotated[tuple[Slice, ...], Meta(min_length=1, max_length=pieces.MOST)]
    before: Model
    stored: Sum
    """A quorum's word that it holds that model, and has these slices on disk."""


class Publication(Record, tag="publication", frozen=True):
    """A quorum's word on the model after the last step, for when no further step comes to publish it."""

    model: Model
    signed: Sum


Deadline = Literal["jobs", "overtime", "exchange"]
"""The overtime follows the deadline of the jobs. It is for helpers to repeat those that are late."""


class TimeUp(Record, tag="time up", frozen=True):
    """A quorum's deadline has passed."""

    phase: Deadline
    number: Count
    """The try's number."""
    signed: Sum


class InvitationNews(Record, frozen=True):
    issued: Count
    """How many invitations the organizer has issued in all."""
    withdrawn: Keys = ()
    """The keys of invitations that it takes back."""
    void_below: Count = 0
    """It also takes back all invitations with a lower number, whose keys it may have lost."""
    revoked: Keys = ()
    """Keys that it takes back and `issued` never counted: sign-up keys, their invitations, and passes."""


class Invitations(Record, tag="invitations", frozen=True):
    news: InvitationNews
    signature: Signature


class Amendment(Record, tag="amendment", frozen=True):
    height: Count
    """The organizer's latest block when it signed."""
    motion: Motion
    signature: Signature


Entry = Application | Invitations | Announcement | Presence | Tally | Step | Publication | TimeUp | Amendment
