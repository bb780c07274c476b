"""The messages of the step of format 6, and the list of all that its peers send. Each may carry one blob."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmgrad.protocol.types.blocks import Entry
from swarmgrad.protocol.types.commits import Certified
from swarmgrad.protocol.types.net_messages import (
    MAX_BATCH,
    MAX_ENDPOINTS,
    MAX_MESSAGE_BYTES,
    MAX_REASON,
    Apply,
    Batch,
    CallBack,
    Give,
    Lack,
    Letter,
    Meet,
    Parcel,
    Receipt,
    Refusal,
    Returned,
    Routed,
    Want,
    Whereabouts,
    read_letter,
)
from swarmgrad.protocol.types.records import Count, Digest, Length, Record, Signed, parse
from swarmgrad.protocol.types.run import MemberId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES, MAX_PATH_BYTES, AnyStatement, Fingerprint
from swarmgrad.protocol.types.sync_messages import (
    MAX_COMMITS,
    MAX_PIECE_BYTES,
    MAX_STATE_PIECES,
    Base,
    Commits,
    Compare,
    Locked,
    Poll,
    Pruned,
    Rival,
    Roll,
    Status,
    StatusReply,
    Trust,
    WantBase,
    WantCommits,
)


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


class Deposit(Record, tag="deposit", frozen=True):
    """The blob is a slice that I will owe to your tile."""


class Kept(Record, tag="kept", frozen=True):
    """I keep this slice of yours until it is due."""

    digest: Digest


class Submit(Record, tag="submit", frozen=True):
    """From a peer without a seat: please get this into the ledger."""

    entry: Entry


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


def decode_message(data: bytes) -> Message:
    return parse(_MESSAGE, data)


def read_sent(signed: Signed) -> AnyStatement | Poll | StatusReply | Whereabouts:
    """Like `statements.read`, with the statements that only travel and are never evidence."""
    return parse(_SENT, signed.body)
