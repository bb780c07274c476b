"""What went into each committed step, read from a swarm whose peers kept archives. See docs/records.md.

No peer stores its inputs. A job is deterministic, so they are computed again and held to the signed root.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.crypto.keys import Word
from swarmgrad.errors import UserError
from swarmgrad.node.compute import bases, updates
from swarmgrad.node.compute.engine import regenerate
from swarmgrad.node.compute.history import History, commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.braking import widening
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.inputs import PackedUpdate
from swarmgrad.numeric.radii import Radii
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import blocks as ledger_records
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.entries import Result, Slice, Step, Tally
from swarmgrad.protocol.types.jobs import Plan, Update
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId, Run
from swarmgrad.tasks.base import Task, Vector

if TYPE_CHECKING:
    from swarmgrad.lab.simulator import Simulation


@dataclass(frozen=True)
class UpdateRecord:
    """One crew's gradient, or its local round."""

    of: "StepRecord"
    update: Update
    tallies: list[Tally]
    """The signatures on its root, as the ledger has them."""

    @property
    def signers(self) -> list[PeerId]:
        return sorted({signer for tally in self.tallies for signer in tally.signed.signers})

    def check_signatures(self) -> None:
        """Raises `Invalid` unless all its signers have signed this root for this job.

        A hostile leader can swap the signatures within its block. Their sum then still proves each of them.
        """
        view = self.of.view
        name, result = self.update.job.name(view.domain.run_id), Result("root", self.update.root)
        for tally in self.tallies:
            message = view.domain.share(tally.try_number, name, result)
            keys = tuple(view.state.roll.members[signer].bls_key for signer in tally.signed.signers)
            word = Word(keys, message, tally.signed.signature)
            sums = chain([[word]], self.of.sums_with(word))
            require(any(map(view.verifier.bls_verify_all, sums)), "a bad BLS signature")

    @cached_property
    def repeated(self) -> PackedUpdate:
        view, job = self.of.view, self.update.job
        task, name = self.of.task_of(view.run.at(self.of.step)), job.name(view.domain.run_id)
        return updates.compute_update(view.run, task, self.of.parameters, job, name, self.of.plan.columns)

    @property
    def sound(self) -> bool:
        """Whether the crew has signed the true result. Otherwise its inputs show what it should have sent."""
        return self.repeated.root == self.update.root


@dataclass(frozen=True)
class InputRecord:
    """One column of an update."""

    update: UpdateRecord
    column: int

    @property
    def signers(self) -> list[PeerId]:
        return self.update.signers

    @property
    def peer(self) -> PeerId:
        """The first of its signers."""
        return self.signers[0]

    @property
    def packed(self) -> Buffer:
        return self.update.repeated.inputs[self.column].data

    @property
    def values(self) -> Vector:
        return self.update.of.codec.decode("input", self.column, self.packed)


@dataclass(frozen=True)
class SliceRecord:
    of: "StepRecord"
    column: int
    result: Slice
    """Its root and its signers."""
    packed: Buffer

    @property
    def inputs(self) -> list[InputRecord]:
        return [InputRecord(update, self.column) for update in self.of.updates]

    def repeat(self, kept: Sequence[UpdateRecord]) -> Buffer:
        """The slice that these of the step's updates make, with the same rule, radii and rounding."""
        step, column = self.of, self.column
        name = step.plan.slice_names(step.view.domain.run_id)[column]
        plan = Plan(tuple(each.update for each in kept), step.plan.columns, step.plan.divisor)
        inputs = [each.repeated.inputs[column] for each in kept]
        return updates.slice_of(step.view.run, step.piece_radii, plan, name, column, inputs).data

    @property
    def sound(self) -> bool:
        return bytes(self.repeat(self.of.updates)) == bytes(self.packed)


class StepRecord:
    def __init__(
        self,
        view: View,
        plan: Plan,
        entry: Step,
        slices: Sequence[Buffer],
        blocks: Sequence[tuple[View, Block]],
        model: BoundedModel,
        task_of: Callable[[Run], Task],
    ) -> None:
        """`blocks` hold the tallies since the last step. Each comes after the view in which it was made."""
        self.view, self.step, self.plan, self.task_of = view, view.step + 1, plan, task_of
        """The view is the swarm as it stood while the step was made."""
        self.codec: Codec = view.codec(plan.columns)
        self.parameters: Vector = model.parameters.copy()
        """Before the step."""
        self.piece_radii: Radii = model.radii
        self.radii = model.radii.published(self.codec, model.spec)
        """The published radius of each slice."""
        self._blocks = blocks
        tallies = defaultdict[tuple[bytes, Result], list[Tally]](list)
        for each in (each for _, block in blocks for each in block.entries):
            if isinstance(each, Tally) and each.try_number == entry.try_number:
                tallies[each.job, each.result].append(each)
        self.updates = [
            UpdateRecord(
                self, update, tallies[update.job.name(view.domain.run_id), Result("root", update.root)]
            )
            for update in plan.updates
        ]
        self.slices = [SliceRecord(self, at, each, slices[at]) for at, each in enumerate(entry.slices)]

    def sums_with(self, word: Word) -> Iterator[list[Word]]:
        """For each block that holds this signature, all that the ledger has checked in one sum with it."""
        for view, block in self._blocks:
            words = ledger.enter_block(view, view.draft(block.round), block)
            if any(set(keys) == set(word.bls_keys) and (*rest,) == word[1:] for keys, *rest in words):
                yield words

    @cached_property
    def aggregate(self) -> Vector:
        """The whole vector that the optimizer received."""
        return self.codec.aggregate([part.packed for part in self.slices], self.radii)

    @cached_property
    def unbraked(self) -> Vector:
        """What SGD with plain momentum took of that in any case. It takes more only to brake."""
        slices, wider = [part.packed for part in self.slices], widening(self.view.run.optimizer)
        return self.codec.aggregate(slices, [radius / wider for radius in self.radii])


class Records:
    def __init__(self, genesis: View, stores: Sequence[Store], task_of: Callable[[Run], Task]) -> None:
        """`task_of` gives the task, with the data of a run."""
        self.run, self._genesis, self._task_of = genesis.run, genesis, task_of
        self._stores = sorted(stores, key=lambda store: (store.first(), -store.height()))

    def steps(self, first: int = 1) -> Iterator[StepRecord]:
        """Each committed step from `first` on. The ledger's signatures and hashes are checked on the way."""
        model: BoundedModel | None = None
        blocks: list[tuple[View, Block]] = []
        for view, block, after in self._ledger():
            if any(isinstance(entry, Tally) for entry in block.entries):
                blocks.append((view, block))
            if not (work := block.work):
                continue
            if work.number >= (first := max(first, self.run.start + 1)):
                history = self._history(view, self._stores[0])
                model = model or self._model_at(view, first - 1)
                slices, codec = self._slices(work), history.tune(model, work)
                entry, plan = next(each for each in block.entries if isinstance(each, Step)), plan_of(after)
                require(model.state_hash() == entry.before.state_hash, f"step {view.step} has another hash")
                yield StepRecord(view, plan, entry, slices, blocks, model, self._task_of)
                model.take_step(codec, slices)
            blocks = []

    def works(self) -> Iterator[tuple[View, Plan]]:
        """Each step's plan, after the view in which it was made. This needs no archive."""
        return ((view, plan_of(after)) for view, block, after in self._ledger() if block.work)

    def blocks(self) -> Iterator[tuple[View, Block]]:
        """From the first, or from the oldest stored state if every peer has pruned."""
        return ((view, block) for view, block, _ in self._ledger())

    def _ledger(self) -> Iterator[tuple[View, Block, View]]:
        view, longest = self._genesis, self._stores[0]
        if longest.first() > 1 and (state := bases.oldest(longest)):
            view = bases.view_with(longest, view, state)
        for store in self._stores:
            for commit in commits(store, view.height):
                after = ledger.accept(view, commit)
                yield view, decode_block(commit.block), after
                view = after

    def _history(self, view: View, store: Store) -> History:
        return History(store, view.run, lambda: regenerate(self._task_of(self.run), self.run))

    def _model_at(self, view: View, step: int) -> BoundedModel:
        for store in self._stores if step == view.step else ():
            if model := self._history(view, store).model_at(step):
                return model
        raise _lacking(step + 1)

    def _slices(self, work: ledger_records.StepRecord) -> list[Buffer]:
        found = [
            next(filter(None, (store.read(root) for store in self._stores)), None) for root in work.roots
        ]
        if not all(found):
            raise _lacking(work.number)
        return [blob.data for blob in found if blob]


def plan_of(view: View) -> Plan:
    """That of the step in the view's last block."""
    attempt = view.state.training.previous
    assert attempt and attempt.plan, "a step ends its try"
    return attempt.plan


def _lacking(step: int) -> UserError:
    return UserError(f"the peers no longer hold step {step}: run with --archive, or begin at a later step")


@contextmanager
def open_records(directory: str | Path) -> Iterator[Records]:
    """The records of `swarmgrad local --archive --dir DIRECTORY`."""
    homes = [Home(file.parent) for file in sorted(Path(directory).glob("peers/*/ledger.sqlite"))]
    if not homes:
        raise UserError(f"{directory} holds no swarm: give the --dir of `swarmgrad local --archive`")
    with ExitStack() as opened:
        readers = [opened.enter_context(closing(Reader(home))) for home in homes]
        source = max(readers, key=lambda reader: sum(1 for _ in reader.home.shards.glob("*")))
        yield Records(source.genesis(), [reader.store for reader in readers], source.task_of)


def simulated_records(simulation: "Simulation") -> Records:
    """The records of a `Simulation(archive=True)`."""
    stores = [host.store for host in simulation.hosts]
    return Records(simulation.genesis, stores, lambda run: simulation._task_for(run.task))
