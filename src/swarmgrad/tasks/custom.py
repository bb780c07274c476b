"""Loads the factory behind `module:factory`."""

from swarmgrad.errors import UserError
from swarmgrad.plugins import Plugins
from swarmgrad.tasks.extras import missing_module
from swarmgrad.tasks.factory import TaskFactory, task_factory, training_script
from swarmgrad.tasks.outside import watched

_FACTORIES = Plugins(
    "task factory", "synthetic, text, hf or module:factory", (task_factory.__name__, training_script.__name__)
)
code_digest, check_code = _FACTORIES.digest, _FACTORIES.check


def import_factory(name: str, expected_digest: bytes) -> TaskFactory:
    try:
        with watched(None):
            factory = _FACTORIES.load(name, expected_digest)
    except ModuleNotFoundError as error:
        raise missing_module(str(error.name)) from error
    if not isinstance(factory, TaskFactory):
        raise UserError(f"{name} is not a task factory: mark it with swarmgrad.tasks.task_factory")
    return factory
