"""The models to export that may lie in a run's predecessors, of any format."""

from contextlib import closing, suppress

from swarmgrad.errors import Diverged, UserError
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import course_of
from swarmgrad.node.migration.procedure import open_source
from swarmgrad.node.succession.lineage import held_ancestors, lineage_of
from swarmgrad.numeric.model import Model
from swarmgrad.tasks.base import Task


def last_good_model(reader: Reader, latest: Model, task: Task | None) -> tuple[bytes, Model]:
    """With the id of its run, which is an earlier one if the folder's own holds no good step."""
    try:
        return reader.run_id, course_of(reader, task).last_good(latest)
    except Diverged:
        for folder in held_ancestors(reader.home):
            with suppress(UserError), closing(open_source(folder, reader.home)) as source:
                return folder.run_blob().digest, source.best_model(task, reader.run.calibration.initial_loss)
        raise


def model_of_step(reader: Reader, step: int) -> tuple[bytes, Model]:
    """With the id of its run. A step that a successor has left out is not this run's."""
    kept = lineage_of(reader.home)
    for folder in held_ancestors(reader.home) if step < reader.run.start else ():
        if step <= kept.get(run_id := folder.run_blob().digest, -1):
            with closing(open_source(folder, reader.home)) as source:
                if model := source.model_at(step):
                    return run_id, model
    return reader.run_id, reader.model_at(step)
