"""An engine that runs on sizes alone. Its model is only a hash, and its blobs only have the right length."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

from swarmgrad.crypto.hashing import Blob, derive, digest
from swarmgrad.node.compute.history import History
from swarmgrad.node.compute.librarian import Librarian
from swarmgrad.node.storage.overflow import Overflow
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol import core_jobs
from swarmgrad.protocol.core_jobs import ModelState
from swarmgrad.protocol.rules import steps
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training import jobs as training
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.run import FORMAT, Calibration, Member, Rules, Run, TaskSpec

FIRST_CHECKPOINT = Blob.of(derive("first parameters"))
"""A checkpoint is one blob, which holds the state hash."""


@lru_cache(maxsize=16)
def _zeros(size: int) -> bytes:
    """All blobs of one size share their bytes, which no simulated disk or link hashes."""
    return bytes(size)


def run_of(
    floats: int, seed: int, steps: int, precision: Precision, rules: Rules, founders: Sequence[Member]
) -> Run:
    """A run that only machines of this kind can follow."""
    return Run(
        format=FORMAT,
        name="simulation",
        seed=seed,
        steps=steps,
        task=TaskSpec("synthetic"),
        calibration=Calibration(floats, floats, bytes(32), 1.0, 0.1, 10.0),
        optimizer=OptimizerSpec(),
        precision=precision,
        rules=rules,
        checkpoint=FIRST_CHECKPOINT.digest,
        inviter=founders[0].key,
        founders=tuple(founders),
    )


def _after(model: ModelState, work: StepRecord) -> bytes:
    return derive("step", model.state_hash, *work.roots, work.batches, work.divisor, work.progress)


class Machine:
    """It prunes nothing, and only a real engine can be made to compute wrongly."""

    def __init__(self, store: Store, genesis: View) -> None:
        self._store, self._genesis, self.run = store, genesis, genesis.run
        self._librarian = Librarian(Overflow(store), History(store, self.run, lambda: None))
        self.model: ModelState | None = None
        self._hashes: dict[int, bytes] = {}
        """By step: the model's, and the one before it or after it."""

    def perform(self, job: core_jobs.Job[Any]) -> Any:
        match job:
            case core_jobs.Restore():
                blob = self._store.read(job.manifest) if job.step else FIRST_CHECKPOINT
                return self._arrive(job.step, bytes(blob.data)) if blob else [job.manifest]
            case core_jobs.Apply():
                return self._apply(job.work)
            case training.PrepareStep():
                if not self.model or self.model.step + 1 != job.work.number:
                    return None
                after = _after(self.model, job.work)
                self._hashes = {self.model.step: self.model.state_hash, job.work.number: after}
                return after
            case training.ComputeUpdate():
                if (state_hash := self._hashes.get(job.job.step)) is None:
                    return None
                root = derive("update", job.name, state_hash)
                inputs = [
                    self._part(derive("input", root, column), job.columns) for column in range(job.columns)
                ]
                return training.Computed(root, inputs, [b""] * job.columns)
            case training.OpenInput():
                return (
                    job.blob.digest == self._part(derive("input", job.root, job.column), job.columns).digest
                )
            case training.ComputeSlice():
                name = digest(job.name + b"".join(blob.digest for blob in job.inputs))
                return self._part(name, job.plan.columns)
            case core_jobs.Tidy():
                return None
        return self._librarian.perform(job)

    def _part(self, name: bytes, columns: int) -> Blob:
        return Blob(name, _zeros(self._genesis.codec(columns).size("slice")))

    def _apply(self, work: StepRecord) -> ModelState | None:
        if not self.model or self.model.step + 1 != work.number or not all(map(self._store.has, work.roots)):
            return None
        return self._arrive(work.number, _after(self.model, work))

    def _arrive(self, step: int, state_hash: bytes) -> ModelState:
        checkpoint = Blob.of(state_hash) if steps.checkpoint_is_due(self._genesis.run, step) else None
        if checkpoint:
            self._store.write_pack("checkpoint", step, [checkpoint])
        self._hashes = {step: state_hash} | {at: old for at, old in self._hashes.items() if at == step - 1}
        self.model = ModelState(step, state_hash, checkpoint.digest if checkpoint else None)
        return self.model
