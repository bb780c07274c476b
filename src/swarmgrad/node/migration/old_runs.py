"""What a migration needs of a run of an earlier format."""

from abc import abstractmethod
from collections.abc import Iterator, Mapping
from math import inf, isfinite
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.formats.folder import OldFolder
from swarmgrad.node.formats.records import convert
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.inspect.salvage import Course
from swarmgrad.node.migration.origin import members_of, origin_from
from swarmgrad.node.setup import workload
from swarmgrad.node.succession.source import Source
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.types.run import Calibration, Origin, Rules, Run, TaskSpec
from swarmgrad.tasks.base import Task, Vector

FOLLOW = "follow a member who has migrated, with `swarmgrad join` and its line"
CATCH_UP = f"{FOLLOW}, or first catch up with the earlier release"
OPEN_RUNS_MEMBERS = 100_000
LAB_RUN = "local"
"""The name of every run of `swarmgrad local`, which can always be resumed with more steps."""
_PARTS: dict[str, type[Struct]] = {
    "task": TaskSpec,
    "calibration": Calibration,
    "optimizer": OptimizerSpec,
    "precision": Precision,
    "rules": Rules,
}
S = TypeVar("S", bound=Struct)


class ModelIsBehind(UserError):
    pass


class OldRun(Source):
    """Opening one checks every certificate of its ledger."""

    def __init__(self, home: Home, folder: OldFolder, run: Run) -> None:
        """`run` has the old settings in today's types, with their amendments."""
        self.home, self.folder, self.run, self.run_id = home, folder, run, folder.run_id
        self.start, self.steps, self.has_rounds = run.start, folder.steps, run.task.has_rounds
        self.saved = max(folder.steps, folder.damage.saved if folder.damage else 0, last_logged_step(home))
        roll = folder.roll()
        self.members = members_of(roll)
        # Each member gave a batch to a step, and the rates were chosen for that. Rounds had fewer trainers.
        trainers = len(roll.members) - len(roll.banned) - len(roll.former) + len(roll.waiting)
        trainers += 0 if folder.steps else roll.invited
        most = folder.fields["rules"].get("trainers", trainers) if self.has_rounds else trainers
        batches, kept = max(1, min(trainers, most)), run.rules
        kept = replace(kept, open_ended=run.name == LAB_RUN)
        if kept.admission == "open":  # The cap did not hold for those who came without an invitation.
            kept = replace(kept, max_invitations=OPEN_RUNS_MEMBERS)
        self.rules = replace(
            kept, workload=workload.of_single_steps(kept, max(1, trainers), step_batches=batches)
        )

    def close(self) -> None:
        self.folder.close()

    @property
    @abstractmethod
    def task(self) -> Task: ...

    def task_of(self, run: Run) -> Task:
        """That of one of the run's versions."""
        return self.task

    @abstractmethod
    def _latest(self) -> Model | None: ...

    def latest_model(self) -> Model:
        """That of the last step which the stored files reach."""
        if (model := self._latest()) is None:
            raise ModelIsBehind(f"{self.home.path} holds no model: {CATCH_UP}")
        return model

    @abstractmethod
    def course(self, task: Task | None, first_loss: float | None = None) -> Course[Model]: ...

    def best_model(self, task: Task | None, first_loss: float) -> Model:
        return self.course(task, first_loss).best()

    @abstractmethod
    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        """The run that continues it, and the first checkpoint if that must be stored.

        `at_step` is the owner's choice, where a loss that has blown up leaves one.
        """

    def origin(self, step: int, task: TaskSpec, seed: int) -> Origin:
        """A migration changes no data, so of the successor only the length of a round matters."""
        given, own = self.folder.hand_on(step), replace(self.run.task, local_steps=task.local_steps)
        return origin_from(given, own, self.run.seed, self.rules.workload.step_batches)

    def dropped(self, successor: Run, *, only_agreed: bool = False) -> Iterator[str]:
        """The pending amendment, unless it may have taken effect in steps that this folder lacks."""
        yield from ()

    def unaccepted(self, successor: Run) -> list[str]:
        """What the successor keeps of amendments that the folder's owner has not agreed to."""
        return []

    def end_of_rounds(self, successor: Run) -> Iterator[str]:
        if self.has_rounds and not successor.task.has_rounds:
            yield f"it goes on without local rounds, in single steps up to step {successor.steps:,}"

    def may_prune_for(self, successor: Run) -> bool:
        """A run that is damaged, or that has later steps than its successor, may need its older ones."""
        return not self.folder.damage and successor.start >= self.steps

    def last_saved_model(self) -> Model:
        """A successor that started from an earlier model would lose the later steps for good."""
        if (model := self.latest_model()).step != self.saved:
            raise ModelIsBehind(
                f"{self.home.path} holds the model only up to step {model.step:,}, "
                f"and has saved step {self.saved:,}: {CATCH_UP}"
            )
        return model


def todays_run(fields: Mapping[str, Any]) -> Run:
    """An old run file in today's types. Of its origin, it keeps only where the run and its data began."""
    parts: dict[str, Any] = {name: _carried(kind, fields[name]) for name, kind in _PARTS.items()}
    if old := fields.get("origin"):
        parts["origin"] = Origin(old["run_id"], old["step"], data_since=old.get("data_since", 0))
    return _carried(Run, {**fields, **parts})


def _carried(kind: type[S], fields: Mapping[str, Any]) -> S:
    """The settings that still exist, with today's defaults for the others."""
    found: S = convert({key: fields[key] for key in kind.__struct_fields__ if key in fields}, kind)
    return found


def measure_first_loss(task: Task, untrained: Vector | None) -> float:
    """Format 3 recorded none. Members must agree on it, so it has two digits, and must repeat."""
    loss, again = (task.loss(task.initial() if untrained is None else untrained) for _ in range(2))
    return float(f"{loss:.2g}") if isfinite(loss) and loss == again else inf
