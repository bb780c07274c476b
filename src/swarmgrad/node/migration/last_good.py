"""The models to export that may lie in a run's predecessors, of any format."""

from contextlib import closing, suppress

from swarmgrad.errors import Diverged, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, refuse_unfinished_swap
from swarmgrad.node.inspect.salvage import course_of
from swarmgrad.node.migration.old_runs import OldRun
from swarmgrad.node.migration.procedure import needs_migration, open_old, open_source
from swarmgrad.node.succession.lineage import held_ancestors, lineage_of
from swarmgrad.numeric.model import Model
from swarmgrad.tasks.base import Task

Stored = Reader | OldRun
"""A folder's own run, which may still have an earlier format."""


def open_stored(home: Home) -> Stored:
    """Each model is checked against its hash, so a damaged page of other blocks does no harm."""
    refuse_unfinished_swap(home)
    return open_old(home, home) if needs_migration(home) else Reader(home, every_page=False)


def last_good_model(reader: Stored, latest: Model, task: Task | None) -> tuple[bytes, Model]:
    """With the id of its run, which is an earlier one if the folder's own holds no good step."""
    try:
        course = reader.course(task) if isinstance(reader, OldRun) else course_of(reader, task)
        return reader.run_id, course.last_good(latest)
    except Diverged:
        for folder in held_ancestors(reader.home):
            with suppress(UserError), closing(open_source(folder, reader.home)) as source:
                return folder.run_blob().digest, source.best_model(task, reader.run.calibration.initial_loss)
        raise


def model_of_step(reader: Stored, step: int) -> tuple[bytes, Model]:
    """With the id of its run. A step that a successor has left out is not this run's."""
    kept = lineage_of(reader.home)
    for folder in held_ancestors(reader.home) if step < reader.run.start else ():
        if step <= kept.get(run_id := folder.run_blob().digest, -1):
            with closing(open_source(folder, reader.home)) as source:
                if model := source.model_at(step):
                    return run_id, model
    if (model := reader.model_at(step)) is None:
        raise UserError(f"{reader.home.path} lacks step {step}: only an archive keeps every step")
    return reader.run_id, model
