"""A stored run, as a member reads it to found a successor or to check one."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import closing, suppress
from itertools import islice

from msgspec.structs import astuple

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits
from swarmgrad.node.compute.lowest import read_lowest
from swarmgrad.node.compute.upkeep import first_needed
from swarmgrad.node.events import EventLog
from swarmgrad.node.formats.hand_on import HandOn, Heir, Roll
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.storage.pruning import mark_pruned
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.node.succession.changes import changed_records, changed_settings, dropped_amendment
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership import census
from swarmgrad.protocol.rules.membership.inheritance import bequest
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId, Run, TaskSpec
from swarmgrad.tasks.base import Vector


class Source(ABC):
    """Each run format has one. Only `prune` changes the folder."""

    saved: int
    """The last step that the peer is known to have saved, even if damage now hides it."""
    roll: Roll

    @abstractmethod
    def first_arrays(self, successor: Run) -> Sequence[Vector]:
        """The model and the optimizer's state at the successor's first step, if the folder has them."""

    @abstractmethod
    def changes(self, successor: Run) -> Iterable[str]:
        """What the successor changes, in words."""

    @abstractmethod
    def prune(self, successor: Run) -> None:
        """Delete the history that neither the last step, nor the best, nor the one handed on needs."""

    @abstractmethod
    def close(self) -> None: ...


Opener = Callable[[Home, Home], Source]
"""It is given a run's folder, and the peer's folder that holds the data."""


class Current(Source):
    """A run of today's format. Its changes count from the version that the owner has `accepted`."""

    def __init__(
        self, folder: Home, home: Home, accepted: Callable[[View], Run] = lambda view: view.run
    ) -> None:
        self._reader, self._accepted = Reader(folder, home.shards), accepted
        self.saved = max(self._reader.saved_step(), last_logged_step(folder))
        self._view = self._reader.despite_damage(self._reader.view)
        self.roll = roll_of(self._view)

    def close(self) -> None:
        self._reader.close()

    def first_arrays(self, successor: Run) -> Sequence[Vector]:
        with suppress(Invalid):
            reached = successor.start <= self._view.state.training.step
            if reached and (model := self._reader.history.model_at(successor.start)):
                return model.arrays
        return ()

    def changes(self, successor: Run) -> Iterable[str]:
        view = self._view
        yield from changed_settings(self._accepted(view), successor)
        yield from changed_records(view.run, successor, view.state)
        yield from dropped_amendment(view, self._handed_on(successor))

    def _handed_on(self, successor: Run) -> int:
        lineage = successor.origin.lineage if successor.origin else {}
        return lineage.get(self._reader.run_id, self.saved)

    def prune(self, successor: Run) -> None:
        reader = self._reader
        last = min(self._handed_on(successor), self._view.state.training.step)
        steps = [step for step in reader.history.checkpoint_steps() if reader.run.start < step <= last]
        if behind := next(filter(reader.history.checkpoint, reversed(steps)), None):
            prune_to(
                reader.home, first_needed(reader.run, behind), read_lowest(reader.store).packs(reader.run)
            )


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


def roll_of(view: View, founder: int | None = None, without: Collection[int] = ()) -> Roll:
    """The `founder` gets a seat in any case, and the members in `without` are taken off the roll."""
    state = view.state.draft()
    if not state.follows(2):
        census.begin(view.run, state)
    known = state.membership
    others = set(map(PeerId, range(len(known.members)))) - known.banned - {founder}
    former = (others - roll.members(state)) | others.intersection(without)
    # A successor seats its founders without a roll call, so a newcomer must first show that it is there.
    absent = (others - former) - (set(known.layout.seats) - known.away)
    return Roll(
        members=[Heir(*astuple(member)) for member in known.members],
        banned=sorted(known.banned),
        absent=roll.latest_first(absent, known.away_since, known.layout.seats),
        former=sorted(former),
        admitted=view.run.admitted + len(known.invitations),
        invited=roll.expected(state) - len(known.awaited or ()),
        counted=known.census.size if known.census else 0,
    )


def hand_on(
    view: View,
    then: View,
    task: TaskSpec,
    seed: int,
    model: Model,
    founder: int,
    without: Collection[int] = (),
) -> HandOn:
    """What a successor with this task and seed takes over. New data begins at its first batch.

    The members and their credit are those of the last `view`. The place in the data is that of `then`, the
    ledger at the model's step, so the batches of any later steps are dealt again.
    """
    run, state, step = view.run, view.state.draft(), model.step
    state.membership.probation.pop(PeerId(founder), None)
    records = bequest(run, state, task, seed, step, without)
    place = records if then is view else bequest(then.run, then.state, task, seed, step)
    apart = "dealt", "returned", "credit", "checked", "census", "expired_invitations"
    return HandOn(
        run_id=view.domain.run_id,
        ancestors=tuple(run.origin.lineage.items()) if run.origin else (),
        step=step,
        arrays=model.arrays,
        roll=roll_of(view, founder, without),
        data_since=min(then.run.epochs_since, step) if then.run.keeps_data(task, seed) else step,
        dealt=place.get("dealt", 0),
        unused=place.get("returned", b""),
        credit=records.get("credit", b""),
        checked=records.get("checked", b""),
        records={name: value for name, value in records.items() if name not in apart},
    )


def view_after(reader: Reader, step: int) -> View | None:
    """The ledger as it was after that step, or None if the blocks that lead to it are pruned or damaged."""
    with suppress(Invalid, UserError):
        store, view = reader.store, reader.genesis()
        last = reader.history.height_of(step) if step > reader.run.start else 0
        based = (bases.state_at(store, height) for height in reversed(bases.heights(store)) if height <= last)
        if state := next(filter(None, based), None):
            view = View(view.run, view.domain, view.verifier, state)
        for commit in islice(commits(store, view.height), last - view.state.height):
            view = ledger.accept(view, commit, vouched=True)[1]
        return view if view.state.height == last else None
    return None
