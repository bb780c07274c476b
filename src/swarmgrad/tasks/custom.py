"""Loads the factory behind `module:factory`."""

import sys
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import ModuleType

from swarmgrad.errors import UserError
from swarmgrad.plugins import LIBRARIES, Plugins, helpers_in
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.configuration import Files, files_read, noting_files
from swarmgrad.tasks.extras import missing_module
from swarmgrad.tasks.factory import BUILDING, Setup, TaskFactory, task_factory, training_script
from swarmgrad.tasks.outside import watched

_FACTORIES = Plugins(
    "task factory", "synthetic, text, hf or module:factory", (task_factory.__name__, training_script.__name__)
)
code_digest, check_code = _FACTORIES.digest, _FACTORIES.check
_BEFORE_BUILD: dict[str, frozenset[str]] = {}
_BEFORE_IMPORT: dict[str, frozenset[str]] = {}


def is_script(name: str) -> bool:
    """Such a module may need its data just to be imported."""
    return _FACTORIES.marker(name) == training_script.__name__


def configuration_of(name: str) -> Files:
    """What the task has read so far from around its code."""
    return files_read(name, _FACTORIES.roots(name))


def has_code(name: str, digest: bytes) -> bool:
    """A digest from an earlier release names no helpers."""
    return digest == code_digest(name, helpers_in(digest))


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


def forget_modules(name: str, own: Collection[str], *, wholly: bool) -> dict[str, ModuleType]:
    """Have a task's own modules run anew, since they hold what an earlier build made of its files.

    Those are the ones in the packages `own` or beside it that were imported after the first call of this,
    or `wholly` also those that came with the factory before it. Returns them.
    """
    earlier = _BEFORE_BUILD.setdefault(name, frozenset(sys.modules))
    if wholly:
        earlier &= _BEFORE_IMPORT.get(name, earlier)
    beside, forgotten = _FACTORIES.roots(name)[0], {}
    for module in sys.modules.keys() - earlier:
        path = Path(getattr(sys.modules[module], "__dict__", {}).get("__file__") or "")
        near = path.is_relative_to(beside) and not any(map(path.is_relative_to, LIBRARIES))
        package = module.partition(".")[0]
        if path.suffix in (".py", "") and package != "swarmgrad" and (near or package in own):
            forgotten[module] = sys.modules.pop(module)
    return forgotten


def run_factory(name: str, expected_digest: bytes, setup: Setup) -> Task:
    with _without_command_line(name), noting_files(name):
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
    _BEFORE_IMPORT.setdefault(name, frozenset(sys.modules))
    try:
        with watched(None), _without_command_line(name), noting_files(name):
            factory = _FACTORIES.load(name, expected_digest)
    except ModuleNotFoundError as error:
        raise missing_module(str(error.name)) from error
    if not isinstance(factory, TaskFactory):
        raise UserError(f"{name} is not a task factory: mark it with swarmgrad.tasks.task_factory")
    return factory
