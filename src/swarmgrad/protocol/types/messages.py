"""What travels between two linked peers. A message may carry one blob."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from swarmgrad.protocol.types.blocks import (
    MAX_BLOCK_BYTES,
    Application,
    Bitmap,
    BlockBytes,
    Commit,
    Count,
    Digest,
    Entry,
    Length,
    Record,
    Signed,
    parse,
)
from swarmgrad.protocol.types.run import Address, MemberId
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    MAX_PATH_BYTES,
    AnyStatement,
    Certified,
    Fingerprint,
    Statement,
)

MAX_MESSAGE_BYTES = 2 * MAX_BLOCK_BYTES + (1 << 16)
MAX_COMMITS = 64
MAX_STATE_PIECES, MAX_PIECE_BYTES = 32, 4 << 20
MAX_REASON = 200
MAX_ENDPOINTS = 3
MAX_BATCH = 128
PieceBytes = Annotated[int, Meta(ge=1, le=MAX_PIECE_BYTES)]
LastRound = Annotated[int, Meta(ge=-1, le=1 << 48)]
"""A round, or -1 for none."""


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


class Abstain(Record, tag="abstain", frozen=True):
    """Do not wait for my input."""

    height: Count
    tile: tuple[Count, Count] | None = None
    """Or else, do not wait for my tile of this row and column."""


class Inspect(Record, tag="inspect", frozen=True):
    """Please attest my tile. The blob is its bundle of inputs, unless I have sent that in parts."""

    height: Count
    tile: Signed


class Attested(Record, tag="attested", frozen=True):
    """The attestations that make one tile of this column count."""

    height: Count
    column: Count
    words: Annotated[tuple[Signed, ...], Meta(min_length=1)]


class Part(Record, tag="part", frozen=True):
    """The blob is an input or the carry of a tile that I will ask you to attest."""

    height: Count
    row: Count
    column: Count


class Ask(Record, tag="ask", frozen=True):
    """Send me this column's slice as soon as you have it, or else do not send it."""

    height: Count
    column: Count
    wanted: bool = True


class Offer(Record, tag="offer", frozen=True):
    """The column's slice is on its way."""

    height: Count
    column: Count
    digest: Digest


class Push(Record, tag="push", frozen=True):
    """The blob is the column's slice."""

    height: Count
    column: Count


class Item(Record, frozen=True):
    """A trainer's input to a column, or without an author that column's slice."""

    column: Count
    author: MemberId | None
    version: Annotated[bytes, Meta(max_length=FINGERPRINT_BYTES)] = b""
    """The start of its root or digest. Without it, any will do."""


class Order(Record, tag="order", frozen=True):
    """Once you have this, send it if that takes no more than `seconds`, and otherwise tell me."""

    height: Count
    item: Item
    seconds: Length = 0.0
    timed: Length = 0.0
    """The seconds that each of your bytes has taken, if I have had any."""


class Stock(Record, tag="stock", frozen=True):
    """I have it, and my uplink is busy for so long."""

    height: Count
    item: Item
    seconds: Length
    taken: bool
    """That includes your copy."""


class Piece(Record, tag="piece", frozen=True):
    """The blob is an input. With `path`, it opens under the root that its author has signed in `word`."""

    height: Count
    word: Signed
    column: Count
    path: Annotated[bytes, Meta(max_length=MAX_PATH_BYTES)]


class WantTile(Record, tag="want-tile", frozen=True):
    """Without a fingerprint, whichever tile of this row you come to hold: I have no link to its owner."""

    height: Count
    row: Count
    column: Count
    fingerprint: Fingerprint | None = None


class Want(Record, tag="want", frozen=True):
    digest: Digest


class Give(Record, tag="give", frozen=True):
    """The blob is one that you wanted."""


class Lack(Record, tag="lack", frozen=True):
    digest: Digest


class Deposit(Record, tag="deposit", frozen=True):
    """The blob is a slice that I will owe to your tile."""


class Kept(Record, tag="kept", frozen=True):
    """I keep this slice of yours until it is due."""

    digest: Digest


class Submit(Record, tag="submit", frozen=True):
    """From a peer without a seat: please get this into the ledger."""

    entry: Entry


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


class Status(Record, tag="status", frozen=True):
    """Where I stand. `hello` asks for your status, `ask` for what I lack, `follow` for the next block too."""

    mode: Literal["hello", "tell", "ask", "follow"]
    height: Count
    round: Count = 0
    plan_round: LastRound = -1
    has_proposal: bool = False
    proofs: Annotated[tuple[Certified, ...], Meta(max_length=2)] = ()
    """The certificates behind my round and my lock."""
    lacks_block: bool = False
    blank: bool = False
    """I lost my disk and have not recovered, so do not count on what I say."""
    saved_round: LastRound = -1
    """I will never vote in an earlier round, and `proofs` covers every lock that I have acted on."""
    muted_through: LastRound = -1
    """I will not vote up to this round."""
    step_seconds: Length = 0.0
    """How long steps have lately taken, for a peer that has timed none yet."""
    saved_height: Count = 0
    """The last block on my disk."""
    model_step: Count = 0
    revision: Count = 1
    """Of my ledger's rules. An older release may be unable to read anything else that says so."""


class Poll(Statement, frozen=True):
    """To a voter that I have no link to: where do you stand?"""


class Whereabouts(Statement, frozen=True):
    """Dial me here, whatever the ledger says. No block takes this, so it cannot undo a leave."""

    address: Address


class StatusReply(Statement, frozen=True):
    asker: Annotated[bytes, Meta(max_length=8)]
    """The nonce of the process that polled me."""
    status: Status


class Locked(Record, tag="locked", frozen=True):
    """The block that your lock names."""

    height: Count
    block: BlockBytes


class WantCommits(Record, tag="want-commits", frozen=True):
    """I lack this block, or my copy is damaged. Unlike a status, this says nothing of where I stand."""

    start: Count


class Commits(Record, tag="commits", frozen=True):
    start: Count
    commits: Annotated[tuple[Commit, ...], Meta(max_length=MAX_COMMITS)]


class Pruned(Record, tag="pruned", frozen=True):
    """I no longer have the block that you asked for. My ledger begins at this height."""

    first: Count
    banned: bool = False
    """You get no later state either, since one of those blocks banned you."""


class Roll(Record, frozen=True):
    """Whose votes prove a state from `height` on: those of more than `faulty` of `signers`."""

    height: Count
    members: Count
    keys: Digest
    """Of the first so many members. Any later state lists them."""
    signers: Bitmap
    faulty: Count
    voters: Bitmap


class Trust(Roll, frozen=True):
    later: Roll | None = None
    """An invitation's roll is its last base's. From the invitation's own block on, this one holds instead."""


class WantBase(Record, tag="want-base", frozen=True):
    trust: Trust


class Base(Record, tag="base", frozen=True):
    """The latest of my signed states that I can prove to you, if any."""

    commits: Annotated[tuple[Commit, ...], Meta(max_length=MAX_COMMITS)] = ()
    """The block that names it, and the next ones."""
    pieces: Annotated[tuple[tuple[Digest, PieceBytes], ...], Meta(max_length=MAX_STATE_PIECES)] = ()
    first: Count = 0
    """The first block that its checkpoint needs, unless I have pruned that."""
    handovers: Annotated[tuple[Commit, ...], Meta(max_length=MAX_COMMITS)] = ()
    """Blocks that changed a small set of voters, in order."""


class Compare(Record, tag="compare", frozen=True):
    """Our ledgers agree at height `common` and differ at `parted`. Do they agree half-way?"""

    common: Count
    parted: Count
    block: Digest
    """Mine at that height. If there is none between the two, I ask for your `Rival`."""


class Rival(Record, tag="rival", frozen=True):
    """A block of my ledger whose parent yours lacks."""

    commit: Commit


Message = (
    Signed | Certified | Routed | Abstain | Inspect | Part | Offer | Push | WantTile | Want | Give
    | Lack | Submit | Deposit | Kept | Order | Stock | Piece
    | Status | Locked | Commits | Ask | Apply | Refusal | CallBack
    | Parcel | Returned | Meet | Compare | Rival | WantCommits | Pruned | WantBase | Base
    | Batch | Attested
)  # fmt: skip
_MESSAGE: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
_SENT: msgspec.msgpack.Decoder[AnyStatement | Poll | StatusReply | Whereabouts] = msgspec.msgpack.Decoder(
    AnyStatement | Poll | StatusReply | Whereabouts
)
_LETTER: msgspec.msgpack.Decoder[Letter | Receipt] = msgspec.msgpack.Decoder(Letter | Receipt)


def decode_message(data: bytes) -> Message:
    return parse(_MESSAGE, data)


def read_letter(signed: Signed) -> Letter | Receipt:
    return parse(_LETTER, signed.body)


def read_sent(signed: Signed) -> AnyStatement | Poll | StatusReply | Whereabouts:
    """Like `statements.read`, with the statements that only travel and are never evidence."""
    return parse(_SENT, signed.body)
