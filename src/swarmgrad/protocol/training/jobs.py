"""The arithmetic that training asks its host for. All of it gives the same bytes on every sound machine."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core_jobs import Job, Queue
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.jobs import Plan, UpdateJob


@dataclass(frozen=True)
class Computed:
    root: bytes
    inputs: Sequence[Blob]
    paths: Sequence[bytes]
    """For each column, the digests with which its input opens under the root."""


@dataclass(frozen=True)
class TaskFailed:
    places: Sequence[int]
    """Of the job's batches on which the task has raised an error, or has given values that are not finite."""
    reason: str


@dataclass(frozen=True)
class Unsteady:
    """This machine has given two results for one job, so it must not train."""

    reason: str


@dataclass(frozen=True)
class Unable:
    """This machine cannot compute just now, as when its memory is full. That alone blames no batch."""

    reason: str
    places: Sequence[int] = ()
    """Of the batches that it could not compute, if it could compute another."""


Outcome = Computed | TaskFailed | Unsteady | Unable | None


@dataclass(frozen=True)
class ComputeUpdate(Job[Outcome]):
    """None if the job's parameters are not here, or if it is no longer `wanted`."""

    queue = Queue.MODEL
    job: UpdateJob
    name: bytes
    """It seeds the rounding."""
    columns: int
    twice: bool
    wanted: Callable[[], bool]


@dataclass(frozen=True)
class PrepareStep(Job[bytes | None]):
    """Compute the parameters after a step that may be committed soon, and leave the model as it is.

    Returns their state hash, or None if the model is not at the step before.
    """

    queue = Queue.MODEL
    work: StepRecord
    slices: Sequence[Blob]


class TimeBatch(Job[float | Unable | None]):
    """The seconds that this machine needs for one batch. None if it has no model."""

    queue = Queue.MODEL


@dataclass(frozen=True)
class OpenInput(Job[bool | None]):
    """Whether these bytes, and no others, are that column of the update with this root."""

    queue = Queue.MATH
    foreign = deferrable = True
    name: bytes
    root: bytes
    column: int
    columns: int
    path: bytes
    blob: Blob


@dataclass(frozen=True)
class ComputeSlice(Job[Blob | Unsteady | None]):
    """Clip and add up one column of a plan. The blob's digest is the slice's root.

    None if the model is not at the plan's step, since the radii belong to the model.
    """

    queue = Queue.MATH
    foreign = deferrable = True
    plan: Plan
    name: bytes
    column: int
    inputs: Sequence[Blob]
    """In the order of the plan's updates."""
    twice: bool
