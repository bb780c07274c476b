"""When the amendments of a run of format 6 took effect, and what they changed in its run file."""

from collections.abc import Iterable
from typing import Any, NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from swarmgrad.node.formats.format6.records import (
    Amendment,
    Block,
    Consent,
    Motion,
    Resumption,
    Run,
    Task,
    statements,
)
from swarmgrad.node.formats.format6.seals import is_quorum
from swarmgrad.node.formats.records import Record, convert, decode

NOTICE_STEPS = 2
"""A change that names no step takes effect so many steps after a quorum has agreed."""
SHARD_BYTES = 4_000_000
RATES = (
    *("learning_rate", "weight_decay", "momentum", "muon_gain", "warmup_steps", "decay_steps"),
    *("cooldown_steps", "final_rate_share", "schedule", "momentum_schedule", "groups"),
)
"""The optimizer's settings that a change lists, in this order."""


class Data(Record, frozen=True):
    kept: int
    """So many of the first shards stay, and the new ones follow them."""
    shards: tuple[bytes, ...]
    dataset: dict[str, Any] | None
    data_bytes: int
    plain_bytes: int
    folder_bytes: int
    first_loss: float


class Change(Record, frozen=True):
    """What is None stays as it is."""

    steps: int | None = None
    optimizer: list[Any] | None = None
    local_optimizer: list[Any] | None = None
    data: Data | None = None


class Edition(Record, frozen=True):
    """A change that has taken effect."""

    number: int
    after: int
    """The last step without it."""
    change: bytes


class Pending(Struct):
    motion: Motion
    at: int | None
    passed: bool = False


class Amendments(Struct):
    """The part of the ledger's state that is about amendments and pauses."""

    editions: list[Edition] = []
    pending: Pending | None = None
    agreed: set[int] = set()
    paused_at: int = 0
    lifting: set[int] = set()
    """The members who want the pause to end."""

    def follow(self, run: Run, block: Block, voters: frozenset[int], revision: int) -> None:
        """Does what the rules did with a certified block, which had these voters."""
        for signer, statement in statements(block):
            match statement:
                case Amendment(motion=motion):
                    usual = "pause" if self.paused_at else "train"
                    withdraws = decode(motion.change, Change) == Change() and motion.then == usual
                    self.pending, self.agreed = None if withdraws else Pending(motion, motion.at), set()
                case Consent():
                    self.agreed.add(signer)
                case Resumption(wanted=True):
                    self.lifting.add(signer)
        resting = bool(self.paused_at) and not block.interlude
        if pending := self.pending:
            change, last_step = decode(pending.motion.change, Change), self._last_step(run)
            if not pending.passed and is_quorum(self.agreed, voters):
                pending.passed = True
                if pending.at is None:
                    soon = min(block.step + NOTICE_STEPS, last_step, change.steps or last_step)
                    pending.at = block.step if self.paused_at else soon
            if (last_step if pending.at is None else pending.at) <= block.step and (block.work or resting):
                self.pending, self.agreed = None, set()
                if pending.passed and pending.at == block.step:
                    self._enact(pending.motion, change, block)
        if resting and self.paused_at and is_quorum(self.lifting, voters):
            self.paused_at, self.lifting = 0, set()
            if revision >= 2:
                self.pending, self.agreed = None, set()

    def _last_step(self, run: Run) -> int:
        lengths = (decode(edition.change, Change).steps for edition in reversed(self.editions))
        return next(filter(None, lengths), run.steps)

    def _enact(self, motion: Motion, change: Change, block: Block) -> None:
        if motion.then == "end":
            change = replace(change, steps=block.step)
        if change != Change():
            self.editions.append(Edition(motion.number, block.step, msgpack.encode(change)))
        if motion.then == "pause":
            self.paused_at = block.height
        else:
            self.paused_at, self.lifting = 0, set()


class Version(NamedTuple):
    """The settings of a run from one step on."""

    after: int
    """The last step without them."""
    fields: dict[str, Any]
    """The whole run file as plain values, with the amendments so far."""
    run: Run
    data_since: int
    """The step after which its batches began."""
    edition: Edition | None = None


def versions(run_file: bytes, editions: Iterable[Edition]) -> list[Version]:
    """The run as it was founded, and then as each edition left it."""
    run = decode(run_file, Run)
    found = [Version(run.source.step, decode(run_file, dict[str, Any]), run, run.source.data_since)]
    for edition in editions:
        old = found[-1]
        fields = _changed(old.fields, old.run.task, decode(edition.change, Change))
        run = convert(fields, Run)
        data_since = old.data_since if run.task.batches == old.run.task.batches else edition.after
        found.append(Version(edition.after, fields, run, data_since, edition))
    return found


def _changed(fields: dict[str, Any], old: Task, change: Change) -> dict[str, Any]:
    task, calibration, optimizer = (dict(fields[part]) for part in ("task", "calibration", "optimizer"))
    if change.optimizer:
        optimizer.update(zip(RATES, change.optimizer, strict=True))
    if change.local_optimizer:
        task["local_optimizer"] = task["local_optimizer"] | dict(
            zip(RATES, change.local_optimizer, strict=True)
        )
    if data := change.data:
        shards = old.data_shards[: data.kept] + data.shards
        task["shards"] = [*shards, *old.shards[len(old.data_shards) :]]
        task |= {"dataset": data.dataset, "data_bytes": data.data_bytes, "plain_bytes": data.plain_bytes}
        if task["folder_bytes"]:
            task["folder_bytes"] = max(data.folder_bytes, (len(shards) - 1) * SHARD_BYTES, 1)
        calibration["initial_loss"] = max(calibration["initial_loss"], data.first_loss)
    steps = change.steps or fields["steps"]
    return fields | {"steps": steps, "task": task, "calibration": calibration, "optimizer": optimizer}
