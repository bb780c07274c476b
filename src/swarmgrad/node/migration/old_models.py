"""The models of an earlier run of any format. They are read without today's rules, but with its task."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from swarmgrad.node.compute.lowest import read_lowest
from swarmgrad.node.formats.format4 import folder as format4
from swarmgrad.node.formats.format6 import folder as format6
from swarmgrad.node.formats.models import Models
from swarmgrad.node.formats.records import convert
from swarmgrad.node.inspect.salvage import Course
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import Task, Vector


@contextmanager
def open_models(path: Path, number: int, shards: Path) -> Iterator[Models]:
    """Those in a folder of format 4, 5 or 6. `shards` holds the task's data."""

    def initial(task: dict[str, Any]) -> Vector:
        return Shelf(shards).load_task(convert(task, TaskSpec)).initial()

    folder = (
        format6.Folder(path, initial) if number == format6.Folder.format else format4.Folder(path, initial)
    )
    with closing(folder):
        yield folder.models


def course_of_old(models: Models, task: Task | None, seed: int, first_loss: float, end: int) -> Course[Model]:
    """`end` is the step at which the run was to end."""
    checkpoints, lowest = models.checkpoint_steps(), read_lowest(models.store)
    return Course(task, seed, first_loss, models.start, end, checkpoints, models.models_from, lowest)
