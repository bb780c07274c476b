"""Carries out the protocol's jobs, on the model and the store. Each call blocks."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, singledispatchmethod
from typing import Any

import numpy as np

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node import checkpoints
from swarmgrad.node.history import PROMISES, SNAPSHOT, History, commits
from swarmgrad.node.store import Store
from swarmgrad.node.upkeep import Keeper
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.protocol import evidence, jobs
from swarmgrad.protocol.blocks import MAX_BLOCK_BYTES, Commit, encode
from swarmgrad.protocol.messages import MAX_COMMITS
from swarmgrad.protocol.run import Run
from swarmgrad.protocol.statements import tile_seed
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.calibrate import self_test

SNAPSHOT_BLOCKS = 32


class Engine:
    def __init__(
        self,
        run: Run,
        store: Store,
        load_task: Callable[[], Task],
        disk_bytes: int | None,
        files: Callable[[bytes], Blob | None] = lambda _: None,
    ) -> None:
        """`disk_bytes` is None for an archive. `files` finds blobs that live outside the store."""
        self.run, self.store = run, store
        self._load_task, self._files = load_task, files
        self.history = History(store, run, lambda: regenerate(self.task, run))
        self._keeper = Keeper(store, run, self.history, disk_bytes)
        self.model: Model | None = None
        self.task_cpu_seconds = 0.0
        self._state_hash = b""
        self._tested = False
        self._last: tuple[tuple[object, ...], list[Blob]] | None = None
        self._pinned: tuple[int, bytes, Vector] | None = None

    @cached_property
    def task(self) -> Task:
        return self._load_task()

    @contextmanager
    def _in_task(self) -> Iterator[None]:
        start = time.thread_time()
        yield
        self.task_cpu_seconds += time.thread_time() - start

    def gradient(self, parameters: Vector, step: int, peer: int, effort: int) -> Vector:
        with self._in_task():
            return self.task.contribution(parameters, self.run.batch_seed(step, peer), effort)

    def loss(self) -> tuple[int, float] | None:
        with self._in_task():
            return (self.model.step, self.task.loss(self.model.parameters)) if self.model else None

    @singledispatchmethod
    def perform(self, job: object) -> Any:
        raise TypeError(f"no such job: {job!r}")

    @perform.register
    def _contribute(self, job: jobs.Contribute) -> jobs.Contribution | None:
        model, step = self.model, job.view.state.step + 1
        if model is None or model.step != step - 1:
            return None
        # A step that is tried again, after a veto or a redraw, needs no new gradient.
        key = self._state_hash, step, job.effort, job.view.grid.columns
        if self._last and self._last[0] == key:
            return jobs.Contribution(self._last[1], job.effort, 0)
        start = time.monotonic()
        gradient = self.own_gradient(job, model.parameters)
        seconds = time.monotonic() - start
        inputs = job.view.codec().encode(gradient, self.run.batch_seed(step, job.peer))
        self._last = key, [Blob.of(data) for data in inputs]
        return jobs.Contribution(self._last[1], job.effort, seconds)

    def own_gradient(self, job: jobs.Contribute, parameters: Vector) -> Vector:
        return self.gradient(parameters, job.view.state.step + 1, job.peer, job.effort)

    @perform.register
    def _pin(self, job: jobs.Pin) -> None:
        if (
            self.model
            and self.model.step == job.step - 1
            and (not self._pinned or self._pinned[0] != job.step)
        ):
            self._pinned = job.step, self._state_hash, self.model.parameters.copy()

    @perform.register
    def _recompute(self, job: jobs.Recompute) -> Vector | None:
        if self.model is None or self.model.step < job.step - 1:
            return None
        if self.model.step == job.step - 1:
            state_hash, parameters = self._state_hash, self.model.parameters
        else:
            if not self._pinned or self._pinned[0] != job.step:
                self._pinned = None  # Or it would stay in memory beside the whole replayed model.
                past = self.history.model_at(job.step - 1)
                if past is None:
                    return None
                self._pinned = job.step, past.state_hash(), past.parameters
            _, state_hash, parameters = self._pinned
        if state_hash != job.state_hash:
            return None
        codec = Codec(len(parameters), job.columns, self.run.precision)
        gradient = self.gradient(parameters, job.step, job.peer, job.effort)
        if job.column is None:
            return np.stack([codec.take(column, gradient) for column in range(job.columns)])
        return codec.take(job.column, gradient)

    @perform.register
    def _reproduce(self, job: jobs.Reproduce) -> Blob | None:
        given, floats = job.given, self.run.calibration.floats
        whole = self._recompute(jobs.Recompute(given.step, job.peer, given.effort, given.state_hash, 0, 1))
        if whole is None:
            return None
        codec, seed = (
            Codec(floats, given.columns, self.run.precision),
            self.run.batch_seed(given.step, job.peer),
        )
        return Blob.of(codec.encode(whole[:floats], seed)[given.column])

    @perform.register
    def _clip_tile(self, job: jobs.ClipTile) -> jobs.Clipping:
        view, bundle = job.view, Blob.of(b"".join(blob.data for blob in job.inputs))
        parts = evidence.split(bundle.data, len(job.inputs))
        clipped = view.codec().tile(
            job.column, parts, view.radius, tile_seed(view.height, job.row, job.column)
        )
        outcome = evidence.outcome_of(clipped)
        inputs = [Blob(blob.digest, part) for blob, part in zip(job.inputs, parts, strict=True)]
        return jobs.Clipping(Blob(outcome.digest, clipped.data), outcome, [bundle, *inputs])

    @perform.register
    def _clip_slice(self, job: jobs.ClipSlice) -> jobs.Clipping:
        clipped = evidence.cook(job.view, job.recipe, job.tiles)
        outcome = evidence.outcome_of(clipped)
        return jobs.Clipping(Blob(outcome.digest, clipped.data), outcome, [])

    @perform.register
    def _measure(self, job: jobs.Measure) -> float:
        return evidence.measure(job.view, job.accusation, job.blobs, job.gradient)

    @perform.register
    def _apply(self, job: jobs.Apply) -> jobs.ModelState | None:
        model = self.model
        if model is None:
            raise RuntimeError("a step cannot be applied before a checkpoint is loaded")
        state_hash = self.history.advance(model, job.work, job.slices)
        if state_hash is None:
            return None
        self._state_hash, self._last = state_hash, None
        if self._pinned and self._pinned[0] < job.step - 4:
            self._pinned = None
        return jobs.ModelState(job.step, state_hash, self._keeper.take(model))

    @perform.register
    def _tidy(self, job: jobs.Tidy) -> None:
        self._keeper.tidy(job.keep_from)

    @perform.register
    def _restore(self, job: jobs.Restore) -> jobs.ModelState | list[bytes]:
        self.model = self._last = None
        if job.step == 0 or not self._tested:
            first = self.history.initial()
            if not isinstance(first, Model):
                return first
            self._admit(first)
            self.model = first if job.step == 0 else None
            del first
        if job.step:
            loaded = self._keeper.restore(job.step, job.manifest)
            if not isinstance(loaded, Model):
                return loaded
            self.model = loaded
        self._state_hash = self.model.state_hash() if self.model else b""
        return jobs.ModelState(job.step, self._state_hash, job.manifest if job.step else None)

    def _admit(self, first: Model) -> None:
        """Test this machine, and keep the initial parameters for newcomers who cannot compute them."""
        if not self._tested:
            with self._in_task():
                self_test(self.task, first.parameters, self.run.calibration, self.run.seed)
            self._tested = True
        if not self.task.bit_reproducible and not self.store.packs("initial"):
            self.store.write_pack("initial", 0, checkpoints.initial(first.parameters))

    @perform.register
    def _save_promises(self, job: jobs.SavePromises) -> None:
        self.store.put(PROMISES, encode(job.promises))

    @perform.register
    def _save_commits(self, job: jobs.SaveCommits) -> None:
        state = job.view.state
        before = state.height - len(job.commits)
        self.store.append_many(before + 1, [encode(commit) for commit in job.commits])
        if before // SNAPSHOT_BLOCKS != state.height // SNAPSHOT_BLOCKS:
            self.store.put(SNAPSHOT, encode(state))

    @perform.register
    def _save_blobs(self, job: jobs.SaveBlobs) -> None:
        self.store.write_pack(job.kind, job.number, job.blobs)

    @perform.register
    def _archive(self, job: jobs.Archive) -> None:
        self.store.write_pack("tile", job.step, [Blob.of(encode(job.tile)), job.bundle])

    @perform.register
    def _read_blobs(self, job: jobs.ReadBlobs) -> list[Blob | None]:
        return [self.store.read(name) or self._files(name) for name in job.digests]

    @perform.register
    def _read_commits(self, job: jobs.ReadCommits) -> list[Commit]:
        found, size = [], 0
        with suppress(Invalid):
            for commit in commits(self.store, job.start, MAX_COMMITS):
                found.append(commit)
                size += len(encode(commit))
                if size > MAX_BLOCK_BYTES or len(found) == MAX_COMMITS:
                    break
        return found


def regenerate(task: Task, run: Run) -> Vector | None:
    """The run's initial parameters, if the task gives exactly them on this machine."""
    parameters = np.array(task.initial(), np.float32, copy=None if task.bit_reproducible else True)
    if len(parameters) != run.calibration.floats:
        raise UserError("the task has another size here than in the run: install the founder's versions")
    return parameters if digest(parameters.view(np.uint8).data) == run.calibration.initial_digest else None
