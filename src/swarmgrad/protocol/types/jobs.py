"""A job is deterministic work. Its name is the hash of everything that decides its result."""

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.types.records import Record, encode


class UpdateJob(Record, frozen=True):
    """The mean gradient of some batches, or one local round."""

    step: int
    """The number of steps that the parameters have behind them."""
    edition: int
    """The number of the last amendment that has taken effect."""
    batches: tuple[int, ...]
    """Their positions in the run's order of batches."""
    lag: int = 0
    """How many batches the optimizer's schedule is behind that of `step` full steps. A round follows it."""

    def name(self, run_id: bytes) -> bytes:
        return derive("update job", run_id, encode(self))


class Update(Record, frozen=True):
    """A job with its certified root."""

    job: UpdateJob
    root: bytes


class Plan(Record, frozen=True):
    """The updates that a step adds up."""

    updates: tuple[Update, ...]
    columns: int
    divisor: int
    """Usually the batches of a full step. Each update weighs as many parts of it as it has batches."""

    @property
    def batches(self) -> list[int]:
        return [batch for update in self.updates for batch in update.job.batches]

    def slice_names(self, run_id: bytes) -> list[bytes]:
        """The name of the job that clips and adds up each column."""
        whole = derive("plan", run_id, encode(self))
        return [derive("slice job", whole, column) for column in range(self.columns)]
