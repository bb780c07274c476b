"""The models to export, each with the run that made it, which may be a predecessor of any format."""

from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from typing import NamedTuple

from swarmgrad.errors import Diverged, Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, refuse_unfinished_swap
from swarmgrad.node.inspect.salvage import course_of
from swarmgrad.node.migration.old_runs import OldRun
from swarmgrad.node.migration.procedure import needs_migration, open_old, open_source
from swarmgrad.node.succession.lineage import held_ancestors, lineage_of
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Task

Stored = Reader | OldRun
"""One run of a folder, which may have an earlier format."""


class Held(NamedTuple):
    """All that an export says of a model must come from here."""

    reader: Stored
    model: Model

    @property
    def run(self) -> Run:
        """With the settings and the data of the model's step."""
        return self.reader.run.at(self.model.step)


def lender_of(folder: Home, home: Home) -> Home:
    """Whose shards a run in `folder` reads. A kept run has those that the peer in `home` may have dropped."""
    has_all = folder == home or all((home.shards / path.name).exists() for path in folder.shards.glob("*"))
    return home if has_all else folder


class Runs:
    """A folder's own run and its ancestors, which stay open once a model has been found in them."""

    def __init__(self, home: Home, opened: ExitStack) -> None:
        refuse_unfinished_swap(home)
        self._home, self._opened = home, opened
        self.own = self._open(home)

    def _open(self, folder: Home) -> Stored:
        """Each model is checked against its hash, so a damaged page of other blocks does no harm."""
        lender = lender_of(folder, self._home)
        if needs_migration(folder):
            return self._opened.enter_context(closing(open_old(folder, self._home, lender)))
        return self._opened.enter_context(closing(Reader(folder, lender.shards, every_page=False)))

    def last_good(self, latest: Model, task: Task | None) -> Held:
        """That of an earlier run, if the folder's own holds no good step."""
        own = self.own
        try:
            model = (own.course(task) if isinstance(own, OldRun) else course_of(own, task)).last_good(latest)
        except Diverged:
            for folder in held_ancestors(self._home):
                with suppress(UserError), closing(open_source(folder, self._home)) as source:
                    return Held(self._open(folder), source.best_model(task, own.run.calibration.initial_loss))
            raise
        return self._inherited(model.step) or Held(own, model)

    def at(self, step: int) -> Held:
        if held := self._inherited(step):
            return held
        if (model := self.own.model_at(step)) is None:
            raise UserError(f"{self._home.path} lacks step {step}: only an archive keeps every step")
        return Held(self.own, model)

    def _inherited(self, step: int) -> Held | None:
        """The oldest run that has the step took it. One that a successor has left out is not this run's."""
        kept = lineage_of(self._home)
        for folder in reversed(held_ancestors(self._home)) if 0 < self.own.run.start >= step else ():
            if step <= kept.get(folder.run_blob().digest, -1):
                with suppress(Invalid, UserError):
                    if model := (reader := self._open(folder)).model_at(step):
                        return Held(reader, model)
        return None


@contextmanager
def open_runs(home: Home) -> Iterator[Runs]:
    with ExitStack() as opened:
        yield Runs(home, opened)
