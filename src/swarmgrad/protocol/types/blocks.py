"""The blocks of format 6, and the entries that only its step needs."""

from enum import IntEnum
from functools import lru_cache
from typing import Annotated

import msgspec
from msgspec import Meta

from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Commit, Phase, Seal, decode_commit
from swarmgrad.protocol.types.joining import Application, Delegation, Invitation
from swarmgrad.protocol.types.records import (
    DIGEST_BYTES,
    MAX_BLOCK_BYTES,
    MAX_COUNT,
    MAX_ENTRIES,
    Bitmap,
    BlockBytes,
    BlsSignature,
    Count,
    Digest,
    Length,
    Record,
    Signature,
    Signed,
    encode,
    parse,
    require,
)
from swarmgrad.protocol.types.run import MemberId, PeerId

MAX_COLUMNS = 1024
MAX_BEAT_ENTRIES = 2048
"""No step waits for a beat to be checked, so it has room for a crowd."""
MAX_REFUTED = 512
MAX_AUTHORS = 1 << 13

Lengths = Annotated[bytes, Meta(max_length=8 * MAX_COLUMNS)]
"""Packed by `radius.pack_lengths`."""
Timings = Annotated[bytes, Meta(max_length=1 << 18)]
"""Packed by `speeds.pack`."""
Root = Annotated[bytes, Meta(max_length=DIGEST_BYTES)]
"""The name of a packed gradient or round, from `rules.training.roots`. Empty if its batch has none."""


class Outcome(Record, frozen=True):
    """The result of one run of the clipping rule."""

    digest: Digest
    lengths: Lengths
    """Of a tile's inputs, in their order."""
    norm: Length
    residue: Digest | None = None
    """Of what rounding took from the result, which the next tile or slice adds back."""


class SliceResult(Record, frozen=True):
    rows: Bitmap
    contributors: Bitmap
    recipe: Digest
    outcome: Outcome
    lengths: Lengths
    """Of the inputs of those contributors that the radius follows, in the order of their numbers."""
    residues: Annotated[bytes, Meta(max_length=1 << 18)] = b""
    """The fingerprints of its tiles' residues, in order."""
    afresh: Bitmap = b""
    """The rows whose tiles carried no residue."""
    carried: bool = False
    """It holds the last slice's residue."""
    inputs: Annotated[bytes, Meta(max_length=DIGEST_BYTES)] = b""
    """The digest of the contributors' roots."""
    timings: Timings = b""
    """Of its inputs, in the order of their senders' numbers, if it was this column's turn."""


class Roots(Record, frozen=True):
    """One for each author, in the order of their numbers."""

    authors: Bitmap = b""
    roots: Annotated[bytes, Meta(max_length=DIGEST_BYTES * MAX_AUTHORS)] = b""


class Checks(Record, frozen=True):
    """Who has confirmed the gradients of one committee's arc."""

    checkers: Bitmap
    eighths: Annotated[tuple[Annotated[int, Meta(ge=1, le=1 << 30)], ...], Meta(max_length=MAX_AUTHORS)]
    """Of a batch, for each of them in the order of their numbers."""


class Work(Record, frozen=True):
    """One training step."""

    radii: Annotated[tuple[Length, ...], Meta(max_length=MAX_COLUMNS)]
    """The published clipping radius of each slice."""
    slices: Annotated[tuple[SliceResult, ...], Meta(min_length=1, max_length=MAX_COLUMNS)]
    roots: Roots
    """Of the gradients that their lines have confirmed, but for those in `as_pledged`."""
    pledging: bool = False
    """Its leader finds that pledges would save time."""
    silent: Bitmap = b""
    """Where few train or lines are late, those who owed the leader a result and gave none."""
    checks: Annotated[tuple[Checks, ...], Meta(max_length=MAX_COLUMNS)] = ()
    """By committee. They earn credit, and decide nothing."""
    as_pledged: Bitmap = b""
    """Authors whose confirmed roots are those of their open pledges."""

    @property
    def confirmed(self) -> list[PeerId]:
        return sorted((*bitmap.unpack(self.roots.authors), *bitmap.unpack(self.as_pledged)))

    @property
    def digests(self) -> tuple[bytes, ...]:
        return tuple(result.outcome.digest for result in self.slices)

    def involves(self, peer: PeerId) -> bool:
        return self.share_of(peer) > 0

    def figures(self, me: PeerId | None) -> dict[str, float | None]:
        used = sum(bitmap.count(result.contributors) for result in self.slices) / len(self.slices)
        return {
            "gradients": used,
            "share": None if me is None else self.share_of(me),
            "radius": max(self.radii),
        }

    def share_of(self, peer: PeerId) -> float:
        """The share of the slices that used this peer's gradient."""
        return sum(bitmap.contains(result.contributors, peer) for result in self.slices) / len(self.slices)


class Finding(IntEnum):
    INNOCENT = 0
    UNCOMPUTABLE = 1
    """The accused has signed a gradient for a batch that raises an error, or whose gradient is not finite."""
    GUILTY = 2
    UNSURE = 3
    """Jurors got another root than the refuted one, and an honest machine might have rounded to either."""


class Verdict(Record, tag="verdict", frozen=True):
    case: Digest
    finding: Finding
    certificate: Certificate
    final: bool = True
    """It is a jury's, and not that of the examiners of a waiting case."""
    credited: Bitmap = b""
    """The jurors who have shown the leader that they computed the gradient."""


class Equivocation(Record, tag="equivocation", frozen=True):
    first: Signed
    second: Signed


class Lapse(Record, tag="lapse", frozen=True):
    """A majority of an owner's column has signed that it fails to deliver at this height."""

    owner: MemberId
    certificate: Certificate


class Refuted(Record, tag="refuted", frozen=True):
    """Accusations of results that their lines have overruled in this step. Each voter reads the checks."""

    accusations: Annotated[tuple[Signed, ...], Meta(min_length=1, max_length=MAX_REFUTED)]


Entry = Signed | Verdict | Equivocation | Lapse | Refuted | Application
"""A signed entry is an accusation, a presence, an effort or news of invitations."""


class Block(Record, frozen=True):
    height: Count
    round: Count
    """The round in which it was first proposed."""
    parent: Digest
    parent_certificate: Certificate | None
    beacon: BlsSignature
    step: Count
    """The number of steps that are committed once this block is."""
    state_hash: Digest | None
    """Of the parameters before this block. A beat has none, so it waits for nobody's model."""
    checkpoint: Digest | None
    """Of the whole state before this block, where a checkpoint is due and there is a `state_hash`."""
    work: Work | None
    redraw: bool
    entries: Annotated[tuple[Entry, ...], Meta(max_length=MAX_BEAT_ENTRIES)]
    seconds: Count = 0
    """How far it advances the ledger's clock."""
    interlude: bool = False
    """It holds no step, and leaves the exchange under way as it is. Any other block opens a new one."""
    pledges: tuple[Signed, ...] = ()
    """Authors' words on their gradients, whose lines the coin of this block draws."""
    present: Certificate | None = None
    """The summed word of members that the parent's certificate, which closes at a quorum, does not show."""
    seal: Seal | None = None
    """Only a draft has none. `ledger.sealed` adds it."""

    @property
    def seats(self) -> bytes:
        return self.seal.voters if self.seal else b""

    @property
    def certifiers(self) -> bytes:
        """A seal names keys only if its block may have changed the voters."""
        return self.seal.voters if self.seal and self.seal.keys is None else b""

    @property
    def audited(self) -> bool:
        return self.work is not None

    @property
    def hashed_step(self) -> int:
        """The step whose result `state_hash` describes."""
        return self.step - (self.work is not None)


_BLOCK = msgspec.msgpack.Decoder(Block)


@lru_cache(maxsize=2)
def decode_block(data: bytes) -> Block:
    """A block is read as a proposal, by the ledger and as a commit. All of them share one copy."""
    return parse(_BLOCK, data)
