"""Keeping a peer's history in order: writing checkpoints, completing them from older ones, and pruning."""

import threading
from collections.abc import Callable
from contextlib import suppress
from math import ceil

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.node.compute.checkpoints import Checkpoint, Cutter
from swarmgrad.node.compute.history import History
from swarmgrad.node.compute.horizon import Horizon
from swarmgrad.node.compute.librarian import Librarian
from swarmgrad.node.compute.lowest import Contest, read_lowest, save_lowest
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.protocol.rules.steps import checkpoint_is_due
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.types.run import Run

HISTORY_STEPS = 1024
"""Older history goes even if there is room, since each pack costs memory, and time at a start."""


def first_needed(run: Run, checkpoint: int) -> dict[str, int]:
    """By kind, the first pack that it takes to load a checkpoint."""
    return {"checkpoint": checkpoint, "aggregate": stripes.first_step(run, checkpoint) + 1}


class Keeper:
    def __init__(
        self, store: Store, run: Run, history: History, disk_bytes: int | None, librarian: Librarian
    ) -> None:
        """`disk_bytes` is None for an archive. No block is pruned until `librarian` has saved one."""
        self._store, self._run, self._history, self.disk_bytes = store, run, history, disk_bytes
        self._cutter = Cutter(run)
        self._librarian = librarian
        self._leftovers = librarian.leftovers
        self._horizon = Horizon(store, run, history)
        self._unsaved: tuple[int, list[Blob]] | None = None
        self._latest = run.start
        """The checkpoint that I am writing or fetching."""
        self._downloading = False
        self._recorded = read_lowest(store)
        self._contest = Contest(self._recorded)
        self._pruning = threading.Lock()
        self._keep_from: int | None = None

    def note_loss(self, step: int, loss: float) -> None:
        self._contest.enter(self._history.run_at(step + 1), step, loss)
        self._record_lowest()

    def _record_lowest(self) -> None:
        if (lowest := self._contest.lowest) != self._recorded:
            with suppress(OSError):  # A full disk must not hold up the pruning that makes room on it.
                save_lowest(self._store, lowest)
                self._recorded = lowest

    def take(self, model: BoundedModel) -> bytes | None:
        """Call after each step. Returns the manifest's digest if this one completes a checkpoint."""
        blobs = [piece for pieces in self._cutter.take(model).values() for piece in pieces]
        if complete := checkpoint_is_due(self._run, model.step):
            blobs.append(self._cutter.manifest(model.step))
            self._leftovers.published(model.step, blobs[-1].digest)
        if blobs:
            self._latest = stripes.next_checkpoint(self._run, model.step)
            self._unsaved = self._latest, blobs
        return blobs[-1].digest if complete else None

    def tidy(self, keep_from: int) -> None:
        """Write what was taken, while the model stands still. Pruning goes first, since it makes room."""
        with self._pruning:
            self._keep_from = keep_from
            self._leftovers.expire()
            self._prune(keep_from)
        self._record_lowest()
        if self._unsaved:
            self._store.write_pack("checkpoint", *self._unsaved)
            self._unsaved = None

    def give_way(self) -> None:
        """The disk is full within my limit, so I take half as much until I restart. Call from any thread."""
        with self._pruning, suppress(OSError):
            if self.disk_bytes is not None and self._keep_from is not None:
                self.disk_bytes = min(self.disk_bytes, self._store.size() // 2)
                self._prune(self._keep_from)

    def _prune(self, keep_from: int) -> None:
        """Drop the oldest history first, a checkpoint's worth at a time, until the next writes fit too.

        The step with the lowest loss stays, and so does my last model until a sound one has replaced it.
        """
        if self.disk_bytes is None:
            return
        store, run, coming = self._store, self._run, self._coming()
        steps = [step for step, _ in store.packs("checkpoint")]
        kept = {kind: set(packs) for kind, packs in self._contest.lowest.packs(run).items()}
        last = max((step for step in steps if step <= keep_from), default=-1)
        whole = self._spare_last_whole(steps, kept, self._is_whole) if self._downloading else None
        # By count, so that a peer that returns keeps its old checkpoints until it has newer ones.
        old = steps[: -max(2, ceil(HISTORY_STEPS / run.rules.checkpoint_steps))]
        aged = max((step for step in old if step <= keep_from), default=-1)
        for step in (step for step in steps if aged <= step <= keep_from):
            if step > aged and store.size() + coming <= self.disk_bytes:
                return
            if (
                step == last
                and whole is None
                and any(o < step and o not in kept["checkpoint"] for o in steps)
            ):
                whole = self._spare_last_whole(steps, kept, self._is_sound)
            delete = store.delete_packs if step == aged else self._leftovers.prune
            for kind, below in first_needed(run, step).items():
                delete(kind, below, kept[kind])
            if (saved := self._librarian.saved) and (whole is None or step <= whole):
                # On a full disk, the packs that go next make the room that this takes.
                with suppress(OSError, Invalid):
                    self._horizon.advance(saved, step, self._contest.lowest)

    def _spare_last_whole(
        self, steps: list[int], kept: dict[str, set[int]], is_whole: Callable[[int], bool]
    ) -> int | None:
        """It is kept with the steps that lead from it to the next checkpoint."""
        if (whole := next(filter(is_whole, reversed(steps)), None)) is not None:
            first = first_needed(self._run, whole)["aggregate"]
            kept["checkpoint"].add(whole)
            kept["aggregate"].update(range(first, whole + self._run.rules.checkpoint_steps + 1))
        return whole

    def _is_sound(self, step: int) -> bool:
        """Whether it is still whole once every byte that it needs has been hashed."""
        store, first = self._store, first_needed(self._run, step)["aggregate"]
        packs = [("checkpoint", step), *(("aggregate", number) for number in range(first, step + 1))]
        for digest in (digest for pack in packs for digest in store.pack_digests(*pack)):
            store.read(digest)
        return self._is_whole(step)

    def _is_whole(self, step: int) -> bool:
        with suppress(Invalid):
            stored, first = self._history.published(step), stripes.first_step(self._run, step)
            return bool(stored and not stored.missing() and self._history.holds(first + 1, step))
        return False

    def _coming(self) -> int:
        """The bytes that will be written before the next pruning."""
        run, unsaved = self._run, self._unsaved[1] if self._unsaved else ()
        steps = 1 + stripes.first_step(run, self._latest + run.rules.checkpoint_steps) - self._latest
        aggregate = sum(size for _, size in self._store.packs("aggregate")[-1:])
        return sum(len(blob.data) for blob in unsaved) + steps * aggregate

    def restore(self, step: int, manifest: bytes) -> BoundedModel | list[bytes]:
        """The model, or the pieces that the store lacks for it: none, if it lacks only aggregates."""
        self._unsaved, self._latest = None, step
        self._leftovers.published(step, manifest)
        target = Checkpoint(self._store, self._run, step, manifest)
        # First, since it is the load that finds a damaged piece.
        model = target.load(self._history.replay)
        if not model and target.missing() and (source := self._best_source(target)):
            self._carry(source, target)
            target = Checkpoint(self._store, self._run, step, manifest)
            model = target.load(self._history.replay)
        self._downloading = not model
        return model or target.missing()

    def _best_source(self, target: Checkpoint) -> Checkpoint | None:
        """Of the older checkpoints that my aggregates connect to `target`, the one that adds most to it."""
        lacking = set(stripes.due(self._run, self._run.start)) - target.held()
        best, most, reach = None, 0, target.step
        for step in reversed([step for step in self._history.checkpoint_steps() if step < target.step]):
            first = stripes.first_step(self._run, step)
            if most == len(lacking) or not self._history.holds(first + 1, reach):
                break
            reach, source = first, self._history.published(step)
            if source and step and source.missing() and not stripes.are_independent(self._run):
                continue
            if source and (gain := len(lacking & source.held() if step else lacking)) > most:
                best, most = source, gain
        return best

    def _carry(self, source: Checkpoint, target: Checkpoint) -> None:
        """Bring stripes forward: those of an unfinished download, or those that a crash kept off the disk."""
        history, cutter = self._history, Cutter(self._run)
        model, right = (
            source.assemble(history.replay)
            if source.step
            else (history.checkpoint(self._run.start), set(stripes.due(self._run, self._run.start)))
        )
        wanted = right - target.held()
        while model and model.step < target.step and history.replay(model):
            if model.step >= stripes.first_step(self._run, target.step):
                taken = cutter.take(model)
                blobs = [piece for number in wanted.intersection(taken) for piece in taken[number]]
                if (manifest := cutter.manifest(target.step)).digest == target.manifest:
                    blobs.append(manifest)
                if blobs:
                    self._store.write_pack("checkpoint", target.step, blobs)
