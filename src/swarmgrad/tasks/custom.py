"""Finds the code behind `module:factory`, and decides whether to run it before any of it has run.

The name comes from a stranger's run file, and importing a module already executes it. So the source is
located and parsed first: it must mark the function with `@task_factory`, and match the run's digest.
"""

import ast
import importlib
import importlib.util
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.tasks.extras import missing_module
from swarmgrad.tasks.factory import TaskFactory, task_factory, training_script
from swarmgrad.tasks.outside import watched


def code_digest(name: str) -> bytes:
    """The digest of the installed source of a marked factory: its module, or the whole package around it."""
    module, _, function = name.partition(":")
    if not all(part.isidentifier() for part in (*module.split("."), function)):
        raise UserError(f"there is no task {name!r}: use synthetic, text, hf or module:factory")
    sources = _sources_on_the_way_to(module)
    if not _is_marked(sources[-1], function):
        raise UserError(f"{name} is not a task factory: it must be a top-level def marked @task_factory")
    outermost = sources[0]
    files = outermost.parent.rglob("*.py") if outermost.name == "__init__.py" else [outermost]
    named = sorted((path.relative_to(outermost.parent).as_posix(), path) for path in files)
    # A checkout on Windows changes line ends, and not what the code does.
    parts = [(label.encode(), path.read_bytes().replace(b"\r\n", b"\n")) for label, path in named]
    return derive("task code", *(part for pair in parts for part in pair))


def check_code(name: str, expected_digest: bytes) -> None:
    if code_digest(name) != expected_digest:
        raise UserError(f"the installed code of {name} differs from the run's: install the founder's version")


def import_factory(name: str, expected_digest: bytes) -> TaskFactory:
    check_code(name, expected_digest)
    module, _, function = name.partition(":")
    try:
        with watched(None):
            factory = getattr(importlib.import_module(module), function, None)
    except ModuleNotFoundError as error:
        raise missing_module(str(error.name)) from error
    if not isinstance(factory, TaskFactory):
        raise UserError(f"{name} is not a task factory: mark it with swarmgrad.tasks.task_factory")
    return factory


def _sources_on_the_way_to(module: str) -> list[Path]:
    """The files that importing `module` would run: each enclosing `__init__.py`, then its own."""
    top, *rest = module.split(".")
    try:
        specs = [importlib.util.find_spec(top)]
    except ValueError:  # `__main__` has no spec.
        specs = [None]
    for part in rest:
        # `find_spec` on a dotted name would import the parents.
        folders = specs[-1].submodule_search_locations if specs[-1] else None
        specs.append(PathFinder.find_spec(part, list(folders or ())))
    if specs[-1] is None:
        # The organizer chose this name, and may own a package that has it. So nobody is told to install it.
        raise UserError(
            f"the module {module} is not installed. Its code could read and change all your files: "
            "if you trust the run's organizer, get it from them and add it to PYTHONPATH"
        )
    if _source(specs[-1]) is None:
        raise UserError(f"the module {module} has no Python source, so it cannot hold a task factory")
    return [source for spec in specs if spec and (source := _source(spec))]


def _source(spec: ModuleSpec) -> Path | None:
    return Path(spec.origin) if spec.origin and spec.origin.endswith(".py") else None


def _is_marked(source: Path, function: str) -> bool:
    try:
        tree = ast.parse(source.read_bytes())
    except SyntaxError as error:
        raise UserError(f"fix line {error.lineno} of {source}: {error.msg}") from error
    return any(
        ast.unparse(decorator).rpartition(".")[2] in (task_factory.__name__, training_script.__name__)
        for node in tree.body
        if isinstance(node, ast.FunctionDef) and node.name == function
        for decorator in node.decorator_list
    )
