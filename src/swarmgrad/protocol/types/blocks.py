"""What the ledger stores. A block is hashed as it was received."""

from functools import lru_cache
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from swarmgrad.numeric.rates import FULL_STEP, StepSize
from swarmgrad.protocol.types.commits import Certificate
from swarmgrad.protocol.types.entries import Entry, Model, Publication, Step
from swarmgrad.protocol.types.records import (
    MAX_BLOCK_BYTES,
    Bitmap,
    Count,
    Digest,
    Record,
    parse,
    require,
)
from swarmgrad.protocol.types.run import PeerId

MAX_ENTRIES = 2048


class StepRecord(Struct, frozen=True):
    """All that a peer needs from the ledger to fetch a step and apply it."""

    number: int
    roots: tuple[bytes, ...]
    """The root of each slice."""
    batches: int
    divisor: int
    progress: int
    """How far the optimizer's schedule had come before this step, in batches. A step has `divisor`."""
    stride: int | UnsetType = UNSET
    """How far this step moves it. Steps of revision 1 lack this field and the next."""
    planned: int | UnsetType = UNSET
    """The divisor of its plan. Only that of rounds can be under the batches of a full step."""

    @property
    def weights(self) -> tuple[int, ...]:
        """The fields that its `Step` entry lacks."""
        fields = self.batches, self.divisor, self.progress, self.stride, self.planned
        return tuple(field for field in fields if field is not UNSET)

    @property
    def is_of_revision_1(self) -> bool:
        return self.stride is UNSET

    @property
    def size(self) -> StepSize:
        if self.stride is UNSET or self.planned is UNSET:
            return FULL_STEP
        return StepSize(self.batches / self.planned, self.stride / self.divisor)

    @property
    def position(self) -> float:
        """The same in steps. It is `number - 1`, unless a run that ends by its batches had short steps."""
        return self.progress / self.divisor

    @property
    def digests(self) -> tuple[bytes, ...]:
        """A slice's root is the digest of its blob."""
        return self.roots

    def figures(self, me: PeerId | None) -> dict[str, float | None]:
        return {"batches": self.batches}


class Seal(Record, frozen=True):
    """What follows from a block by the rules. With it, a later release can check a ledger without them."""

    last_voters: Bitmap
    """The voters of this block. It is empty if they are the same as `voters`."""
    voters: Bitmap
    """The voters of the next block."""
    next_voters: Bitmap
    """The voters of the block after that."""
    banned: Bitmap
    members: Count
    keys: Digest
    """A chain of hashes over the keys of all those members, in order."""
    step: Count
    weights: Annotated[tuple[Count, ...], Meta(min_length=3, max_length=5)] | None
    """Those of the step in this block, so that a peer can apply it without the state."""
    state: Digest


class Block(Record, frozen=True):
    height: Count
    round: Count
    """The round in which it was first proposed. That round's leader is the block's maker."""
    parent: Digest
    parent_certificate: Certificate | None
    seconds: Count
    """How far it advances the ledger's clock. A block that advances it is a tick."""
    entries: Annotated[tuple[Entry, ...], Meta(max_length=MAX_ENTRIES)]
    seal: Seal

    @property
    def certifiers(self) -> bytes:
        return self.seal.last_voters or self.seal.voters

    @property
    def seats(self) -> bytes:
        return self.seal.voters

    @property
    def step(self) -> int:
        return self.seal.step

    @property
    def work(self) -> StepRecord | None:
        step = next((entry for entry in self.entries if isinstance(entry, Step)), None)
        if step is None or (weights := self.seal.weights) is None:
            return None
        roots = tuple(each.root for each in step.slices)
        return StepRecord(self.step, roots, *weights)

    @property
    def model(self) -> Model | None:
        """The model that this block publishes, if any."""
        published = (
            entry.before if isinstance(entry, Step) else entry.model
            for entry in self.entries
            if isinstance(entry, Step | Publication)
        )
        return next(published, None)

    @property
    def hashed_step(self) -> int:
        return model.step if (model := self.model) else self.step

    @property
    def state_hash(self) -> bytes | None:
        return model.state_hash if (model := self.model) else None

    @property
    def radii(self) -> bytes:
        return model.radii if (model := self.model) else b""

    @property
    def checkpoint(self) -> bytes | None:
        return model.checkpoint if (model := self.model) else None


_BLOCK = msgspec.msgpack.Decoder(Block)


@lru_cache(maxsize=2)
def decode_block(data: bytes) -> Block:
    """A block is read as a proposal, by the ledger and as a commit. All of them share one copy."""
    require(len(data) <= MAX_BLOCK_BYTES, "a block that is too large")
    return parse(_BLOCK, data)
