"""Loads the factory behind `module:factory`."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager

from swarmgrad.errors import UserError
from swarmgrad.plugins import Plugins
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.extras import missing_module
from swarmgrad.tasks.factory import BUILDING, Setup, TaskFactory, task_factory, training_script
from swarmgrad.tasks.outside import watched

_FACTORIES = Plugins(
    "task factory", "synthetic, text, hf or module:factory", (task_factory.__name__, training_script.__name__)
)
code_digest, check_code = _FACTORIES.digest, _FACTORIES.check


def is_script(name: str) -> bool:
    """Such a module may need its data just to be imported."""
    return _FACTORIES.marker(name) == training_script.__name__


@contextmanager
def _without_command_line(name: str) -> Iterator[None]:
    """A peer's own arguments are not the task's, and differ between peers. A parser gets its defaults."""
    own, sys.argv = sys.argv, [name]
    try:
        yield
    except SystemExit as error:
        raise UserError(
            f"{name} exited while it was loaded. It gets no command line: give each argument a default, "
            "or take it from `setup.options`"
        ) from error
    finally:
        sys.argv = own


def run_factory(name: str, expected_digest: bytes, setup: Setup) -> Task:
    with _without_command_line(name):
        return import_factory(name, expected_digest)(setup)


def run_script(name: str, expected_digest: bytes, setup: Setup) -> Task:
    """Its module runs anew, since a task takes over the model that the module has built."""
    sys.modules.pop(name.partition(":")[0], None)
    token = BUILDING.set(setup)
    try:
        return run_factory(name, expected_digest, setup)
    finally:
        BUILDING.reset(token)


def import_factory(name: str, expected_digest: bytes) -> TaskFactory:
    try:
        with watched(None), _without_command_line(name):
            factory = _FACTORIES.load(name, expected_digest)
    except ModuleNotFoundError as error:
        raise missing_module(str(error.name)) from error
    if not isinstance(factory, TaskFactory):
        raise UserError(f"{name} is not a task factory: mark it with swarmgrad.tasks.task_factory")
    return factory
