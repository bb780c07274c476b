"""What may change while a run goes on, and the run as changed. No type here can name anything else."""

from collections.abc import Callable, Sequence
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import asdict, replace

from swarmgrad.errors import Invalid
from swarmgrad.numeric.specs import Amount, Fraction, Group, OptimizerSpec, Points
from swarmgrad.protocol.types.records import Count, Digest, Record, parse, require
from swarmgrad.protocol.types.run import MAX_SHARD_BYTES, Dataset, Run, TaskSpec, Workload

MAX_CHANGE_BYTES = 1 << 17
ChangeBytes = Annotated[bytes, Meta(max_length=MAX_CHANGE_BYTES)]
"""An encoded `Change`."""


class Rates(Record, frozen=True):
    """The fields of an `OptimizerSpec` on which neither its state nor any clipping depends."""

    learning_rate: Annotated[float, Meta(gt=0, le=1e18)]
    weight_decay: Amount
    momentum: Fraction
    muon_gain: Annotated[float, Meta(gt=0, le=1e18)]
    warmup_steps: Count
    decay_steps: Count
    cooldown_steps: Count
    final_rate_share: Annotated[float, Meta(ge=0, le=1)]
    schedule: Literal["linear", "cosine", "wsd"] | Points
    momentum_schedule: Points
    groups: tuple[Group, ...]

    @classmethod
    def of(cls, spec: OptimizerSpec) -> "Rates":
        return cls(*(getattr(spec, name) for name in cls.__struct_fields__))

    def given_to(self, spec: OptimizerSpec | None) -> OptimizerSpec:
        if spec is None:
            raise Invalid("this run has no rounds")
        same = [group.tensors for group in self.groups] == [group.tensors for group in spec.groups]
        require(same, "the optimizer's groups must keep their tensors")
        try:
            return OptimizerSpec(**asdict(spec) | asdict(self))
        except ValueError as error:
            raise Invalid(str(error)) from error


class Data(Record, frozen=True):
    """Other data for the same model. The fields that `TaskSpec` has too mean the same."""

    kept: Count
    """So many of the first shards stay, such as those with a pretrained model."""
    shards: tuple[Digest, ...]
    """These follow them."""
    dataset: Dataset | None
    data_bytes: Count
    plain_bytes: Count
    folder_bytes: Count
    first_loss: Annotated[float, Meta(ge=-1e300)]
    """On the new held-out data, for telling whether the run diverges."""

    def given_to(self, task: TaskSpec) -> TaskSpec:
        require(task.shards or task.dataset, "this task reads no data")
        if (dataset := self.dataset) and dataset.shard_level:
            require(
                dataset.batch_bytes << dataset.shard_level <= MAX_SHARD_BYTES, "shards that are too large"
            )
        own, fixed = task.data_shards[: self.kept] + self.shards, task.shards[len(task.data_shards) :]
        # A script's files are unpacked outside the limit on shards, and all its shards but the last are full.
        unpacked = max(self.folder_bytes, (len(own) - 1) * MAX_SHARD_BYTES, 1) if task.folder_bytes else 0
        return replace(
            task,
            shards=own + fixed,
            dataset=self.dataset,
            data_bytes=self.data_bytes,
            plain_bytes=self.plain_bytes,
            folder_bytes=unpacked,
        )


class Change(Record, frozen=True):
    """What is None stays as it is."""

    steps: Annotated[int, Meta(ge=1, le=1 << 40)] | None = None
    optimizer: Rates | None = None
    local_optimizer: Rates | None = None
    data: Data | None = None
    workload: Workload | None = None


class Motion(Record, frozen=True):
    """An amendment, as the organizer proposes it."""

    number: Count
    """One more than the last that the ledger has taken."""
    change: ChangeBytes
    at: Count | None = None
    """The last step with the old settings. None is soon after a quorum has agreed."""
    then: Literal["train", "pause", "end"] = "train"


class Edition(Record, frozen=True):
    """A change that has taken effect."""

    number: Count
    after: Count
    """The last step without it."""
    change: bytes


class Amended(Run, frozen=True, kw_only=True):
    """A run with the settings of its later steps. It is never stored."""

    before: Run
    edition: Edition

    @property
    def versions(self) -> list[Run]:
        found: list[Run] = [self]
        while isinstance(last := found[-1], Amended):
            found.append(last.before)
        return found

    def at(self, step: int) -> Run:
        run: Run = self
        while isinstance(run, Amended) and step <= run.edition.after:
            run = run.before
        return run

    @property
    def data_since(self) -> int:
        return self._since(TaskSpec.has_data_of)

    @property
    def epochs_since(self) -> int:
        return self._since(TaskSpec.has_batches_of)

    def _since(self, same: Callable[[TaskSpec, TaskSpec], bool]) -> int:
        run: Run = self
        while isinstance(run, Amended):
            if not same(run.task, run.before.task):
                return run.edition.after
            run = run.before
        return run.data_since


_CHANGE = msgspec.msgpack.Decoder(Change)
NO_CHANGE = msgspec.msgpack.encode(Change())


def decode_change(data: bytes) -> Change:
    return parse(_CHANGE, data)


def with_edition(run: Run, edition: Edition) -> Amended:
    change, task, calibration = decode_change(edition.change), run.task, run.calibration
    if change.local_optimizer:
        task = replace(task, local_optimizer=change.local_optimizer.given_to(task.local_optimizer))
    if change.data:
        task = change.data.given_to(task)
        calibration = replace(calibration, initial_loss=max(calibration.initial_loss, change.data.first_loss))
    optimizer = change.optimizer.given_to(run.optimizer) if change.optimizer else run.optimizer
    new: dict[str, Any] = {
        "steps": change.steps or run.steps,
        "task": task,
        "calibration": calibration,
        "optimizer": optimizer,
        "rules": replace(run.rules, workload=change.workload or run.rules.workload),
    }
    new |= {"before": run, "edition": edition}
    return Amended(**asdict(run) | new)


def as_of(run: Run, number: int) -> Run:
    """The run without any edition after the amendment of this number."""
    while isinstance(run, Amended) and run.edition.number > number:
        run = run.before
    return run


def amended(run: Run, editions: Sequence[Edition]) -> Run:
    """The run under these editions. `run` may be any of its versions, and is reused as far as it agrees."""
    known = run.versions[::-1]
    run = known[0]
    for number, edition in enumerate(editions, 1):
        same = known[number] if number < len(known) else None
        reusable = isinstance(same, Amended) and same.before is run and same.edition == edition
        run = same if same and reusable else with_edition(run, edition)
    return run
