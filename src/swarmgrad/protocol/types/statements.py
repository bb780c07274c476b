"""What members sign in the step of format 6. Each statement stands on its own as evidence."""

from enum import IntEnum
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.errors import Invalid
from swarmgrad.numeric import pieces
from swarmgrad.protocol.types.amendments import Motion
from swarmgrad.protocol.types.blocks import (
    MAX_AUTHORS,
    MAX_COLUMNS,
    Entry,
    Finding,
    Outcome,
    Root,
    Roots,
    SliceResult,
    Timings,
)
from swarmgrad.protocol.types.commits import Certified, Proposal, Vote
from swarmgrad.protocol.types.joining import Invitations, Presence
from swarmgrad.protocol.types.records import (
    DIGEST_BYTES,
    MAX_ENTRIES,
    Bitmap,
    BlsSignature,
    Count,
    Digest,
    Length,
    Record,
    Signed,
    Statement,
    encode,
    parse,
)
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, FULL_EFFORT, MemberId

Columns = Annotated[int, Meta(ge=1, le=MAX_COLUMNS)]
Eighths = Annotated[int, Meta(ge=1, le=FULL_EFFORT)]
MAX_KEEPERS = 256
BlsKey = Annotated[bytes, Meta(min_length=96, max_length=96)]
FINGERPRINT_BYTES = 16
Fingerprint = Annotated[bytes, Meta(min_length=FINGERPRINT_BYTES, max_length=FINGERPRINT_BYTES)]
MAX_BATCHES = 24
"""In one gradient."""
DRAW_BYTES = 16
TAG_BYTES = 8
Draw = Annotated[bytes, Meta(min_length=DRAW_BYTES, max_length=DRAW_BYTES + MAX_BATCHES * BATCH_NUMBER_BYTES)]
MAX_PATH_BYTES = 2 * DIGEST_BYTES * pieces.MOST.bit_length()
MAX_RESULTS = 24
MAX_CALLS = 16
"""Of one leader in one round."""
Peers = Annotated[tuple[MemberId, ...], Meta(max_length=MAX_AUTHORS)]
TileList = Annotated[tuple[tuple[Count, Fingerprint], ...], Meta(max_length=1 << 14)]
"""Rows with the start of their signed tile's digest, or trainers with that of their root.

Full digests bind the result, in `Recipe`.
"""


class Recipe(Record, frozen=True):
    """Everything that decides a slice."""

    height: Count
    column: Count
    columns: Columns
    radius: Length
    tiles: Annotated[tuple[Digest, ...], Meta(min_length=1)]
    weights: tuple[Annotated[int, Meta(ge=1, le=4 * MAX_COLUMNS)], ...]
    """None if `tiles` are the trainers' own inputs."""
    divisor: Annotated[float, Meta(ge=0, le=1 << 32)] = 0.0
    """Of the weighted sum. Zero stands for the sum of the weights."""
    carry: Digest | None = None
    """The residue of the column's last slice."""

    @property
    def parts(self) -> tuple[bytes, ...]:
        return (*self.tiles, self.carry) if self.carry else self.tiles

    @property
    def digest(self) -> bytes:
        return digest(encode(self))


class Input(Statement, frozen=True):
    """One quantized slice of my gradient."""

    step: Count
    """For which it was computed. A slice that is sent again keeps its step, and gets a new height."""
    column: Count
    columns: Columns
    effort: Eighths
    state_hash: Digest
    draw: Draw
    """The start of the beacon that drew its batch, and then the batch's number if there is a dataset."""
    root: Digest
    """Of the whole gradient."""
    path: Annotated[bytes, Meta(max_length=MAX_PATH_BYTES)]
    """With it, the slice's bytes open under the root."""
    digest: Digest

    @property
    def slot(self) -> tuple[int | bytes, ...]:
        """Only two values for one slice conflict. Rival blocks ask for other slices at one height."""
        return self.step, self.column, self.columns, self.effort, self.state_hash, self.draw


class Tile(Statement, frozen=True):
    """I clipped these inputs, whose bytes in order make up `bundle`, into `outcome`."""

    step: Count
    row: Count
    column: Count
    columns: Columns
    radius: Length
    state_hash: Digest
    inputs: Annotated[tuple[Signed, ...], Meta(min_length=1)]
    bundle: Digest
    outcome: Outcome
    carry: Fingerprint | None = None
    """The residue of my last tile, whose bytes follow the inputs' in the bundle."""
    timings: Timings = b""
    """Of the inputs, in their order."""

    @property
    def slot(self) -> tuple[int, ...]:
        return self.row, self.column


def tile_seed(height: int, row: int, column: int) -> bytes:
    return derive("tile", height, row, column)


class Attestation(Statement, frozen=True):
    """I recomputed this signed tile, bit for bit."""

    row: Count
    column: Count
    tile: Digest


class Holdings(Statement, frozen=True):
    """The attested tiles that I hold for one of my columns."""

    column: Count
    tiles: TileList
    lacks_residue: bool = False
    """Nobody has given me the residue of the column's last slice."""


class Complaint(Statement, frozen=True):
    """Owners of my column that fail to deliver, each with my share of a `Lapse`."""

    version: Count
    """A later one withdraws the earlier."""
    owners: Annotated[tuple[tuple[MemberId, BlsSignature], ...], Meta(max_length=MAX_ENTRIES)]


class Result(Record, frozen=True):
    author: MemberId
    effort: Eighths
    draw: Draw
    root: Root
    """Empty if I cannot confirm any."""
    tag: Annotated[bytes, Meta(max_length=TAG_BYTES)] = b""
    """It shows that I have not copied the root."""


class Checked(Statement, frozen=True):
    """Gradients of this step that I have computed: my own, or those in whose lines I stand."""

    step: Count
    state_hash: Digest
    results: Annotated[tuple[Result, ...], Meta(max_length=MAX_RESULTS)]


class Call(Statement, frozen=True):
    """From a leader: each gradient that is still open, with the checkers that it wants for it."""

    round: Count
    number: Annotated[int, Meta(ge=1, le=MAX_CALLS)]
    stand_ins: Annotated[tuple[tuple[MemberId, Peers], ...], Meta(max_length=MAX_AUTHORS)]
    rivals: Annotated[tuple[tuple[MemberId, Digest], ...], Meta(max_length=MAX_AUTHORS)] = ()
    """Roots that checkers have signed against these authors'. Whoever gets the same need not doubt it."""


class Query(Statement, frozen=True):
    """From a leader: these roots do not give a slice's `inputs`. Which of its inputs have others?"""

    round: Count
    column: Count
    inputs: Digest
    roots: Roots


class Strays(Statement, frozen=True):
    """The answer to a query, with its roots. With none, it has the inputs of a tile that lack a pledge."""

    column: Count
    inputs: Annotated[tuple[Signed, ...], Meta(max_length=MAX_AUTHORS)]
    others: Roots


class Proof(Statement, frozen=True):
    """From a leader: the reports behind its proposal that one committee must read, or else every voter."""

    round: Count
    committee: Count | None
    heralds: Peers
    """Those who are to pass it on."""
    reports: Annotated[tuple[Signed, ...], Meta(max_length=MAX_AUTHORS)]


class CoinPart(Statement, frozen=True):
    """A keeper's share of the coin for one of this step's blocks of pledges."""

    lot: Count
    signature: BlsSignature


class Toss(Statement, frozen=True):
    """From a leader: that coin."""

    round: Count
    lot: Count
    coin: BlsSignature


class Dealing(Statement, frozen=True):
    """My part of the coin's next key, as `threshold.Dealt` describes it."""

    commitments: Annotated[tuple[BlsKey, ...], Meta(max_length=MAX_KEEPERS)]
    shares: Annotated[tuple[Digest, ...], Meta(max_length=MAX_KEEPERS)]
    proof: BlsSignature


class WrongShare(Statement, frozen=True):
    """This unseals my share of a dealing, so that anybody can see that it is wrong."""

    dealer: MemberId
    opening: BlsKey


class Plan(Statement, frozen=True):
    round: Count
    columns: Annotated[tuple[TileList, ...], Meta(max_length=MAX_COLUMNS)]
    slow: Bitmap = b""
    """The columns that reported far later than the first."""
    afresh: bool = False
    """The columns are to do without their residues, which may have been lost."""

    @property
    def slot(self) -> tuple[int, ...]:
        return (self.round,)


class Claim(Statement, frozen=True):
    """I clipped the tiles that this plan would name into this slice."""

    column: Count
    plan: Digest
    result: SliceResult


def plan_digest(tiles: TileList, *, afresh: bool) -> bytes:
    """Of one column's part of a plan."""
    return digest(encode((tiles, afresh)))


class NewRound(Statement, frozen=True):
    """I lead this round and am there. A leader that does not say so is replaced before its work is due."""

    round: Count
    opening: Certified | None
    """What ended the round or the height before. It reaches those whom the last leader has left out."""


class Charge(IntEnum):
    GRADIENT = 0
    TILE = 1
    SLICE = 2


class Accusation(Statement, frozen=True):
    charge: Charge
    statement: Signed
    gross: bool = True
    """I have found the work wrong, and stake my membership on that. Otherwise its batch failed for me."""
    attestation: Signed | None = None
    recipe: Recipe | None = None
    suspect: Count = 0
    """Against a `Checked`, the place of the wrong result."""
    overruled: bool = False
    """I have only read a line's reports. It belongs in a `Refuted`, and can cost me nothing."""
    root: Root = b""
    """The true one, if I know it. A juror that gets the same need not compute the gradient again."""


class Effort(Statement, frozen=True):
    """From the next block on, I compute this many eighths of my batch."""

    effort: Eighths


class Deferral(Statement, frozen=True):
    """My gradient for this step came too late. Let it fall due as it is, in place of computing it again."""

    step: Count


class Fitness(Statement, frozen=True):
    """Whether my machine can be trusted with gradients. If not, I only vote and aggregate."""

    fit: bool


class Amendment(Statement, frozen=True):
    """From the organizer."""

    motion: Motion


class Consent(Statement, frozen=True):
    """I agree to the pending amendment, which has this digest."""

    motion: Digest


class Resumption(Statement, frozen=True):
    """I want the present pause to end. The organizer answers that it does not, to show that it is there."""

    wanted: bool = True


class Release(Statement, frozen=True):
    """The latest rules that I can follow, and the version of swarmgrad that has them."""

    revision: Count
    version: Annotated[str, Meta(max_length=32, pattern=r"\A[0-9A-Za-z.+]*\Z")]


class Ballot(Record, frozen=True):
    case: Digest
    finding: Finding
    signature: BlsSignature
    tag: Annotated[bytes, Meta(max_length=TAG_BYTES)] = b""
    """The same for all jurors who have computed the gradient. No block reveals it."""


class EntryBatch(Statement, frozen=True):
    """What I would like the next block to include."""

    entries: Annotated[tuple[Entry, ...], Meta(max_length=MAX_ENTRIES)]
    ballots: Annotated[tuple[Ballot, ...], Meta(max_length=MAX_ENTRIES)]
    present: BlsSignature | None = None
    """My share of `Block.present`."""


AnyStatement = (
    Input
    | Tile
    | Attestation
    | Holdings
    | Complaint
    | Checked
    | Call
    | Query
    | Strays
    | Proof
    | CoinPart
    | Toss
    | Dealing
    | WrongShare
    | Plan
    | Claim
    | NewRound
    | Proposal
    | Vote
    | Accusation
    | Presence
    | Invitations
    | Effort
    | Deferral
    | Fitness
    | Amendment
    | Consent
    | Resumption
    | Release
    | EntryBatch
)
_STATEMENT: msgspec.msgpack.Decoder[AnyStatement] = msgspec.msgpack.Decoder(AnyStatement)
S = TypeVar("S", bound=Statement)


def read(signed: Signed) -> AnyStatement:
    """Decode a statement without checking its signature."""
    return parse(_STATEMENT, signed.body)


def read_as(signed: Signed, kind: type[S]) -> S:
    statement = read(signed)
    if not isinstance(statement, kind):
        raise Invalid(f"expected a statement of type {kind.__name__}")
    return statement
