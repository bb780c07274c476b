"""The messages of `protocol.sync`: comparing ledgers, and fetching blocks and snapshots."""

from typing import Annotated, Literal

from msgspec import Meta

from swarmgrad.protocol.types.commits import Certified, Commit
from swarmgrad.protocol.types.records import Bitmap, BlockBytes, Count, Digest, Length, Record, Statement

MAX_COMMITS = 64
MAX_STATE_PIECES, MAX_PIECE_BYTES = 32, 4 << 20
PieceBytes = Annotated[int, Meta(ge=1, le=MAX_PIECE_BYTES)]
LastRound = Annotated[int, Meta(ge=-1, le=1 << 48)]
"""A round, or -1 for none."""


class Status(Record, tag="status", frozen=True):
    """Where I stand. `hello` asks for your status, `ask` for what I lack, `follow` for the next block too."""

    mode: Literal["hello", "tell", "ask", "follow"]
    height: Count
    round: Count = 0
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
    held_step: Count = 0
    """The step that my model can reach with the aggregates on my disk."""
    revision: Count = 1
    """Of my ledger's rules. An older release may be unable to read anything else that says so."""


class ClosedStatus(Status, tag="closed-status", frozen=True):
    """After a reboot. Releases that know only revision 1 cannot read it."""

    closed_through: Count = 0
    """I will never again vote up to this round, even after a restart, and `proofs` covers my votes in it."""


class Poll(Statement, frozen=True):
    """To a voter that I have no link to: where do you stand?"""

    muted_through: LastRound = -1
    """As in my `Status`. A voter that sits out can save the others the wait for its vote."""


class StatusReply(Statement, frozen=True):
    asker: Annotated[bytes, Meta(max_length=8)]
    """The nonce of the process that polled me."""
    status: Status | ClosedStatus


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
