"""Slow work that any peer asks its host to do: its disk, its data, and applying steps to its model."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import ClassVar, Generic, TypeVar

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import DiskError
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.commits import Certified, Commit
from swarmgrad.protocol.types.records import MAX_COUNT, Record
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Base, Trust

R = TypeVar("R")
CHUNK_BYTES = 4 << 20
"""The most in one piece of a checkpoint or one data shard."""


class Queue(Enum):
    """Jobs in one queue run one at a time, in order."""

    MODEL = auto()
    MATH = auto()
    DISK = auto()
    SERVE = auto()
    CHORES = auto()
    DATA = auto()


class Job(Generic[R]):
    queue: ClassVar[Queue]
    deferrable: ClassVar[bool] = False
    """Other jobs in its queue may go first. None is among its results."""
    foreign: ClassVar[bool] = False
    """It works on what other members have sent or chosen, so an error in it ends only the job."""
    vital: ClassVar[bool] = False
    """It changes my ledger or my model, so an error in taking its result ends the peer."""
    taskless: ClassVar[bool] = False
    """It is of the model's queue and never calls the task, so it may pass a job that waits for a file."""


@dataclass(frozen=True)
class ModelState:
    step: int
    state_hash: bytes
    checkpoint: bytes | None
    radii: bytes = bytes(32)
    """The digest of the radii that bound the next step."""
    radius: float | None = field(default=None, compare=False)
    """For the log: that of the whole vector in this step, if the step has just been applied."""
    kept: float = field(default=1.0, compare=False)
    """For the log: the least share of a slice that the projection has kept in this step."""
    was_rebuilt: bool = field(default=False, compare=False)
    """For the log: the host has found the model damaged since the step before, and has replayed it."""


@dataclass(frozen=True)
class Apply(Job[ModelState | None]):
    """Run the optimizer on a saved step. None if it is not the next, or a slice is not to be had."""

    queue = Queue.MODEL
    vital = taskless = True
    step: int
    work: StepRecord
    slices: list[Blob | None]


@dataclass(frozen=True)
class Tidy(Job[None]):
    """Prune, and write the stripes that the last `Apply` took. The next one must wait for this."""

    queue = Queue.CHORES
    vital = True
    keep_from: int
    """History from this step on must survive pruning."""


@dataclass(frozen=True)
class Restore(Job[ModelState | list[bytes]]):
    """Load a checkpoint, or name the pieces that the disk lacks: none, if it lacks only an aggregate."""

    queue = Queue.MODEL
    vital = True
    step: int
    manifest: bytes


ANY_HEIGHT = 1 << 62
"""The `doubt` of a lost disk, which may have voted anywhere and so casts no vote at all."""


class WalRecord(Record, frozen=True):
    """A write-ahead record of what a voter must not forget within a height."""

    height: int
    round: int = 0
    prevoted: int = -1
    precommitted: int = -1
    entry: Certified | None = None
    lock: Certified | None = None
    blocks: tuple[bytes, ...] = ()
    """Those that I voted for. Any may turn out to be locked, and must be proposed again if all restart."""
    doubt: int = 0
    """Up to this height I may have cast votes whose record was lost with a disk."""


@dataclass(frozen=True)
class SaveRecord(Job[None]):
    queue = Queue.DISK
    record: WalRecord


@dataclass(frozen=True)
class SaveCommits(Job[None]):
    queue = Queue.DISK
    vital = True
    commits: list[Commit]
    view: View
    """After the last of them."""
    bases: Sequence[View] = ()
    """The view after each of them that is the first to publish a checkpoint."""
    handovers: Sequence[Commit] = ()
    """Those of them that change a small set of voters."""


@dataclass(frozen=True)
class SaveBase(Job[None]):
    """Have my ledger begin with these blocks, and go on from the view after them."""

    queue = Queue.DISK
    vital = True
    commits: Sequence[Commit]
    view: View
    handovers: Sequence[Commit]


@dataclass(frozen=True)
class FindBase(Job[Base | int | None]):
    """It looks at a few states only. If older ones remain, it returns the `latest` to go on with."""

    queue = Queue.SERVE
    deferrable = foreign = True
    trust: Trust
    latest: int = MAX_COUNT


class HoldWrites(Job[None]):
    """From now on, all writes but a vote's may go to memory. It must pass those that wait for room."""

    queue = Queue.SERVE


class ReleaseWrites(Job[DiskError | None]):
    """Put all that is held on the disk and hold no more, or say why not."""

    queue = Queue.DISK


class FindFirst(Job[int]):
    """The height from which my ledger is unbroken."""

    queue = Queue.SERVE


@dataclass(frozen=True)
class ReadFingerprint(Job[bytes]):
    """How the digest of a block that I have pruned begins. It is empty if I do not know."""

    queue = Queue.SERVE
    height: int


@dataclass(frozen=True)
class SaveBlobs(Job[None]):
    queue = Queue.DISK
    kind: str
    number: int
    blobs: list[Blob]


class SaveMissedStep(SaveBlobs):
    """Many may be queued, and my votes must not wait for them."""

    deferrable = True


@dataclass(frozen=True)
class ReadBlobs(Job[list[Blob | None]]):
    queue = Queue.SERVE
    digests: list[bytes]
    asked_at: float | None = None
    """When another peer asked for them. For that one they need not be on my disk any more."""


@dataclass(frozen=True)
class ListData(Job[set[bytes]]):
    """The names of the training data on my disk. `spares` and `task` are as in `Shelve`."""

    queue = Queue.DATA
    spares: frozenset[bytes] = frozenset()
    task: TaskSpec | None = None
    trim: bool = True
    """First delete what is over the limit, as far as it cannot be a last copy."""


@dataclass(frozen=True)
class LayOut(Job[list[bytes]]):
    """Read and check these batches, so that a gradient finds them in memory. Returns those that I lack."""

    queue = Queue.DATA
    names: Sequence[bytes]
    in_use: frozenset[bytes]
    """The batches that jobs have yet to read, which stay in memory."""


@dataclass(frozen=True)
class Shelve(Job[list[bytes]]):
    """Keep fetched data, which is checked already. Returns the names that are not on the disk after that."""

    queue = Queue.DATA
    blob: Blob
    needed: bool
    """Even a single batch is worth the disk."""
    spares: frozenset[bytes]
    """Those that I keep for others."""
    elsewhere: frozenset[bytes] = frozenset()
    """Those that others have shown me. No other shard of the present data makes way."""
    in_use: frozenset[bytes] = frozenset()
    task: TaskSpec | None = None
    """That of the present data, if it may have changed."""


@dataclass(frozen=True)
class PrependCommits(Job[tuple[Commit, int] | None]):
    """Have my unbroken ledger begin earlier, with these blocks and some of those kept just before them.

    Returns its first block and the height of the last kept one, or None if it can begin no earlier.
    """

    queue = Queue.DISK
    commits: Sequence[Commit]


@dataclass(frozen=True)
class FindGaps(Job[list[tuple[int, StepRecord]]]):
    """The steps of these blocks whose aggregates are not on my disk, oldest first."""

    queue = Queue.SERVE
    heights: range


class ListSteps(Job[list[int]]):
    """The steps that have aggregates on my disk, sound or not, oldest first.

    The run's start counts as one, if I store the model that it began with.
    """

    queue = Queue.SERVE


class CheckStart(Job[list[bytes]]):
    """The pieces of the run's first model that I cannot read from my disk now."""

    queue = Queue.SERVE


@dataclass(frozen=True)
class CheckSteps(Job[set[int]]):
    """Those of these steps whose blocks and aggregates are read from my disk now, and are sound."""

    queue = Queue.SERVE
    steps: range


@dataclass(frozen=True)
class Replay(Job[View | None]):
    """The view after my stored blocks up to `last`, or up to a damaged one. None if the first is damaged.

    At a pruned block it goes on from the oldest stored state.
    """

    queue = Queue.CHORES
    view: View
    last: int


@dataclass(frozen=True)
class MendCommits(Job[View | None]):
    """Replace the stored blocks after `view`, up to one that the next names. Returns the view after them."""

    queue = Queue.CHORES
    deferrable = foreign = True
    view: View
    commits: tuple[Commit, ...]
    tip: bytes
    """The digest of my last block, which no other names."""


@dataclass(frozen=True)
class ReadCommits(Job[list[Commit]]):
    """As many as fit in one message, up to the first that is damaged."""

    queue = Queue.SERVE
    start: int
    most: int = MAX_COMMITS
