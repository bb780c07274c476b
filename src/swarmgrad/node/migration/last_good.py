"""The models to export that may lie in a run's predecessors, of any format."""

from contextlib import closing, suppress

from swarmgrad.errors import Diverged, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import course_of
from swarmgrad.node.migration.from_format3 import Format3
from swarmgrad.node.migration.old_models import course_of_old, open_models
from swarmgrad.node.succession.lineage import held_ancestors, lineage_of
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.types.run import format_of
from swarmgrad.tasks.base import Task


def last_good_model(reader: Reader, latest: Model, task: Task | None) -> tuple[bytes, Model]:
    """With the id of its run, which is an earlier one if the folder's own holds no good step."""
    try:
        return reader.run_id, course_of(reader, task).last_good(latest)
    except Diverged:
        for folder in held_ancestors(reader.home):
            with suppress(UserError):
                return folder.run_blob().digest, _best_of(folder, reader, task)
        raise


def model_of_step(reader: Reader, step: int) -> tuple[bytes, Model]:
    """With the id of its run. A step that a successor has left out is not this run's."""
    kept = lineage_of(reader.home)
    for folder in held_ancestors(reader.home) if step < reader.run.start else ():
        run_id = folder.run_blob().digest
        if step <= kept.get(run_id, -1) and (model := _step_of(folder, reader, step)) and model.step == step:
            return run_id, model
    return reader.run_id, reader.model_at(step)


def _step_of(folder: Home, reader: Reader, step: int) -> Model | None:
    run, number = reader.run, format_of(bytes(folder.run_blob().data))
    if number == Format3.format:
        with closing(Format3(folder, reader.home.shards)) as oldest:
            state = oldest.state_at(step)
        return (
            Model(run.optimizer, run.calibration.trainable, state.parameters, state.step) if state else None
        )
    with open_models(folder.path, number, reader.home.shards) as models:
        return models.latest(step)


def _best_of(folder: Home, reader: Reader, task: Task | None) -> Model:
    run, number = reader.run, format_of(bytes(folder.run_blob().data))
    first_loss = run.calibration.initial_loss  # One that came from format 3 has none of its own.
    if number == Format3.format:
        with closing(Format3(folder, reader.home.shards)) as oldest:
            state = oldest.course(first_loss).best()
        return Model(run.optimizer, run.calibration.trainable, state.parameters, state.step)
    with open_models(folder.path, number, reader.home.shards) as models:
        last = max(models.published.aggregates, default=models.start)
        return course_of_old(models, task, run.seed, first_loss, last).best()
