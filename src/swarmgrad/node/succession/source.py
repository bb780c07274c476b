"""A stored run, as a member reads it to found a successor, to check one, or to export one of its steps."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits
from swarmgrad.node.compute.lowest import read_lowest
from swarmgrad.node.compute.upkeep import first_needed
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import course_of
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.storage.pruning import mark_pruned
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.node.succession.changes import changed_settings, dropped_amendment
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import inheritance, ledger
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import Member, Origin, Place, Run, TaskSpec
from swarmgrad.tasks.base import Task, Vector


class FirstModel(NamedTuple):
    arrays: Sequence[Vector]
    """The parameters, and then the optimizer's state."""
    radii: bytes = b""
    skips: Mapping[int, int] = {}


class Source(ABC):
    """Only `prune` changes the folder."""

    start: int
    steps: int
    """The last step of the ledger, as far as it can be read."""
    saved: int
    """The last step that the peer is known to have saved, even if damage now hides it."""
    members: Sequence[Member]

    @abstractmethod
    def model_at(self, step: int) -> Model | None: ...

    @abstractmethod
    def best_model(self, task: Task | None, first_loss: float) -> Model:
        """The step with the lowest loss on this task. Raises `Diverged` if none is good."""

    @abstractmethod
    def first_model(self, successor: Run) -> FirstModel | None:
        """What that run should start with, if the folder holds its first step."""

    @abstractmethod
    def origin(self, step: int, task: TaskSpec, seed: int) -> Origin:
        """What a successor with this task and seed takes over, if it starts after that step.

        The members and their credit are those of the last block. The place in the data is that of the step.
        """

    @abstractmethod
    def changes(self, successor: Run) -> Iterable[str]:
        """How the successor's settings differ, in words."""

    @abstractmethod
    def prune(self, successor: Run) -> None:
        """Delete the history that neither the last step, nor the best, nor the one handed on needs."""

    @abstractmethod
    def close(self) -> None: ...


Opener = Callable[[Home, Home], Source]
"""It is given a run's folder, and the peer's folder that holds the data."""


def for_task(origin: Origin, source: Run, task: TaskSpec, seed: int) -> Origin:
    """New data begins at its first batch. Credit counts batches or rounds, which may have another size."""
    if not source.keeps_data(task, seed):
        origin = replace(origin, data_since=origin.step, place=Place())
    elif task.dataset != source.task.dataset:  # A script's, whose batches have other numbers.
        origin = replace(origin, place=replace(origin.place, remainder=None))
    old, new = source.task.local_steps, task.local_steps
    if source.task.batch_tokens and task.batch_tokens:
        old, new = old * source.task.batch_tokens, new * task.batch_tokens
    return replace(origin, credit={peer: count * old // new for peer, count in origin.credit.items()})


class Current(Source):
    """A run of today's format. Its changes count from the version that the owner has `accepted`."""

    def __init__(
        self, folder: Home, home: Home, accepted: Callable[[Run, bytes], Run] = lambda run, _: run
    ) -> None:
        self.reader, self._accepted = Reader(folder, home.shards), accepted
        self.saved = max(self.reader.saved_step(), last_logged_step(folder))
        self.view = self.reader.despite_damage(self.reader.view)
        self.start, self.steps, self.members = (
            self.view.run.start,
            self.view.step,
            self.view.membership.members,
        )

    def close(self) -> None:
        self.reader.close()

    def model_at(self, step: int) -> Model | None:
        with suppress(Invalid, UserError):
            return self.reader.model_at(step)
        return None

    def best_model(self, task: Task | None, first_loss: float) -> Model:
        return course_of(self.reader, task).best()

    def first_model(self, successor: Run) -> FirstModel | None:
        with suppress(Invalid):
            if successor.start <= self.steps and (model := self.reader.history.model_at(successor.start)):
                return FirstModel(model.arrays, model.radii.to_bytes(), model.skips)
        return None

    def origin(self, step: int, task: TaskSpec, seed: int) -> Origin:
        then = self.view_after(step) or self.view
        last, place = (inheritance.bequest(v.run, v.domain.run_id, v.state) for v in (self.view, then))
        since = min(place.data_since, step)
        origin = replace(last, step=step, batches=place.batches, data_since=since, place=place.place)
        return for_task(origin, then.run, task, seed)

    def view_after(self, step: int) -> View | None:
        """The ledger after that step, or None if the blocks that lead to it are pruned or damaged."""
        if step >= self.steps:
            return self.view
        with suppress(Invalid, UserError):
            store, view = self.reader.store, self.reader.genesis()
            last = self.reader.history.height_of(step) if step > view.run.start else 0
            based = (bases.state_at(store, at) for at in reversed(bases.heights(store)) if at <= last)
            if state := next(filter(None, based), None):
                view = bases.view_with(store, view, state)
            for commit in islice(commits(store, view.height), last - view.last_height):
                view = ledger.accept(view, commit, trust_voters=True)
            return view if view.last_height == last else None
        return None

    def changes(self, successor: Run) -> Iterable[str]:
        view = self.view
        yield from changed_settings(self._accepted(view.run, view.domain.run_id), successor)
        if successor.revision < view.revision:
            yield f"it goes back from revision {view.revision} of the rules to {successor.revision}"
        yield from dropped_amendment(view, self._handed_on(successor))

    def _handed_on(self, successor: Run) -> int:
        lineage = successor.origin.lineage if successor.origin else {}
        return lineage.get(self.reader.run_id, self.saved)

    def prune(self, successor: Run) -> None:
        reader, last = self.reader, min(self._handed_on(successor), self.steps)
        steps = [step for step in reader.history.checkpoint_steps() if reader.run.start < step <= last]
        if behind := next(filter(reader.history.checkpoint, reversed(steps)), None):
            best = read_lowest(reader.store).packs(reader.run)
            prune_to(reader.home, first_needed(reader.run, behind), best)


def prune_to(folder: Home, firsts: dict[str, int], kept: dict[str, range]) -> None:
    """Delete the packs before the first of each kind, and leave the ledger as it is."""
    if folder.events_file.exists():
        with closing(EventLog(folder.events_file)) as log:
            log.write("pruned", {"step": firsts["checkpoint"]})
    packs = Packs(folder.packs, readonly=False)
    for kind, below in firsts.items():
        mark_pruned(folder.path / DATABASE, kind, below)
        packs.delete(kind, below, kept.get(kind, ()))
    packs.delete_spares()
