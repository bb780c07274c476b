"""Loads the factory behind `module:factory`."""

import sys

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


def run_script(name: str, expected_digest: bytes, setup: Setup) -> Task:
    """Its module runs anew, since a task takes over the model that the module has built."""
    sys.modules.pop(name.partition(":")[0], None)
    token = BUILDING.set(setup)
    try:
        return import_factory(name, expected_digest)(setup)
    finally:
        BUILDING.reset(token)


def import_factory(name: str, expected_digest: bytes) -> TaskFactory:
    try:
        with watched(None):
            factory = _FACTORIES.load(name, expected_digest)
    except ModuleNotFoundError as error:
        raise missing_module(str(error.name)) from error
    if not isinstance(factory, TaskFactory):
        raise UserError(f"{name} is not a task factory: mark it with swarmgrad.tasks.task_factory")
    return factory
