"""What travels between two linked peers. A message may carry one blob."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from swarmgrad.protocol.blocks import MAX_BLOCK_BYTES, Commit, Count, Digest, Entry, Record, Signed, parse
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.statements import Certified, Fingerprint

MAX_MESSAGE_BYTES = 2 * MAX_BLOCK_BYTES + (1 << 16)
MAX_COMMITS = 64


class Routed(Record, tag="routed"):
    """Please pass this statement on."""

    to: PeerId
    signed: Signed
    detour: bool = False


class Bounce(Record, tag="bounce"):
    """I have lost my link to the peer that you asked me to reach."""

    peer: PeerId


class Abstain(Record, tag="abstain"):
    """Do not wait for my input."""

    height: Count


class Inspect(Record, tag="inspect"):
    """Please audit my tile. The blob is its bundle of inputs."""

    height: Count
    tile: Signed


class Offer(Record, tag="offer"):
    """My column's slice is on its way."""

    height: Count
    column: Count
    digest: Digest


class Push(Record, tag="push"):
    """The blob is the slice that I offered."""

    height: Count
    column: Count


class WantTile(Record, tag="want-tile"):
    height: Count
    fingerprint: Fingerprint


class Want(Record, tag="want"):
    digest: Digest


class Give(Record, tag="give"):
    """The blob is one that you wanted."""


class Lack(Record, tag="lack"):
    digest: Digest


class Submit(Record, tag="submit"):
    """From a peer without a seat: please get this into the ledger."""

    entry: Entry


class Status(Record, tag="status"):
    """Where I stand. `hello` asks for your status, and `ask` for whatever I lack."""

    mode: Literal["hello", "tell", "ask"]
    height: Count
    round: Count = 0
    plan_round: int = -1
    has_proposal: bool = False
    proofs: Annotated[tuple[Certified, ...], Meta(max_length=2)] = ()
    """The certificates behind my round and my lock."""
    lacks_block: bool = False
    blank: bool = False
    """I lost my disk and have not recovered, so do not count on what I say."""


class Commits(Record, tag="commits"):
    start: Count
    commits: Annotated[tuple[Commit, ...], Meta(max_length=MAX_COMMITS)]


Message = (
    Signed | Certified | Routed | Bounce | Abstain | Inspect | Offer | Push | WantTile | Want | Give | Lack
    | Submit | Status | Commits
)  # fmt: skip
_MESSAGE: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def decode_message(data: bytes) -> Message:
    return parse(_MESSAGE, data)
