"""The settings that format 7 adds to the run file."""

from typing import Annotated

from msgspec import Meta, Struct

from swarmgrad.protocol.types import run as shared

FORMAT = 7
MAX_STEP_BATCHES = 1 << 16
MAX_JOB_BATCHES = 1 << 12


class Workload(Struct, frozen=True, forbid_unknown_fields=True):
    """How many batches the run trains on."""

    step_batches: Annotated[int, Meta(ge=1, le=MAX_STEP_BATCHES)] = 1
    """The batches of a full step. A step's sum is always divided by this number."""
    job_batches: Annotated[int, Meta(ge=1, le=MAX_JOB_BATCHES)] = 1
    """The most batches that one crew computes in one try."""
    total_batches: Annotated[int, Meta(ge=0, le=1 << 47)] = 0
    """The run ends once so many have counted or been left out. If it is 0, the run ends by its steps."""
    most_left_out: Annotated[int, Meta(ge=0)] = 0
    """A run that leaves out more failing batches than this is reported as a failure."""


class Rules(shared.Rules, frozen=True, forbid_unknown_fields=True):
    workload: Workload = Workload()
    slack: Annotated[int, Meta(ge=0, le=64)] = 0
    """How many members a crew can lose and still certify its job."""
    least_signers: Annotated[int, Meta(ge=1, le=64)] = 2
    """The fewest members that must agree on a result, even in a swarm with no room for a liar."""


class Run(shared.Run, frozen=True, forbid_unknown_fields=True):
    rules: Rules
