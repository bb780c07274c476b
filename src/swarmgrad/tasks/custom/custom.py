"""Loads the factory behind `module:factory`."""

import multiprocessing
import sys
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import replace
from itertools import product
from pathlib import Path
from time import time_ns
from types import ModuleType

from swarmgrad.errors import UserError
from swarmgrad.plugins import LIBRARIES, Plugins, helpers_in, top_of
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import HiddenState, Machine, Task
from swarmgrad.tasks.custom.configuration import Files, Loaded, is_noting, noting_build, noting_files
from swarmgrad.tasks.custom.handlers import intercept_handlers
from swarmgrad.tasks.custom.listings import intercept_listings, listings
from swarmgrad.tasks.custom.loops import has_loop, refuse_return_within_block
from swarmgrad.tasks.custom.outside import building
from swarmgrad.tasks.custom.times import noting_time, spans_in
from swarmgrad.tasks.extras import missing_module
from swarmgrad.tasks.factory import BUILDING, Setup, TaskFactory, task_factory, training_script

_FACTORIES = Plugins(
    "task factory", "synthetic, text, hf or module:factory", (task_factory.__name__, training_script.__name__)
)
code_digest, check_code = _FACTORIES.digest, _FACTORIES.check
_BATCHES = "gradient", "examples_digest", "test_accuracy", "inaccuracy"
_EVALUATIONS = "loss", "metrics"
_OTHER_CALLS = "initial", "table", "optimizer", *_EVALUATIONS
"""The methods that run a task's own code: on training batches that others repeat, and for other ends."""
_BEFORE_BUILD: dict[str, frozenset[str]] = {}
_BEFORE_IMPORT: dict[str, frozenset[str]] = {}
_UNNOTED_SINCE: dict[str, int] = {}
"""When each factory was first imported. `join` does that before it has a folder to note the time in."""


def is_script(name: str) -> bool:
    """Such a module may need its data just to be imported."""
    return _FACTORIES.marker(name) == training_script.__name__


def script_has_loop(name: str) -> bool:
    return has_loop(_FACTORIES.source(name), name.partition(":")[2])


def check_script(name: str) -> None:
    """Refuse what would do harm as soon as the script ran."""
    refuse_return_within_block(_FACTORIES.source(name), name.partition(":")[2])


def configuration_of(name: str) -> Files:
    """The files that the task has read so far, and the modules that its digest lacks."""
    return _loaded(name, code_digest(name)).files()


def files_needed_by(name: str) -> tuple[str, ...]:
    return _loaded(name, code_digest(name)).needed()


def _loaded(name: str, digest: bytes, times: Path | None = None) -> Loaded:
    return Loaded(name, _FACTORIES.roots(name), packages_of(name, digest), spans_in(times))


def timed(name: str, machine: Machine) -> AbstractContextManager[None]:
    """Only a peer writes to its folder."""
    return noting_time(machine.times if machine.files else None, _UNNOTED_SINCE.pop(name, 0))


def hold_to_founders_files(
    layers: Collection[Task], spec: TaskSpec, data: Path | None, machine: Machine
) -> None:
    """Compare what the build has read, and from now on what each call reads. `data` is a script's folder."""
    loaded, founders = _loaded(spec.name, spec.code_digest, machine.times), spec.configuration
    # Nothing has been noted yet while a run is founded, and a migrated run's founder noted no modules.
    complete = spec.variables is not None and not spec.lenient

    @contextmanager
    def comparing(*, batch: bool, evaluation: bool) -> Iterator[None]:
        if is_noting():
            yield
            return
        try:
            with (
                noting_files(spec.name, data, founders, batch=batch) as read,
                timed(spec.name, machine) if evaluation else nullcontext(),
                listings(by_name=spec.sorts_listings is True, strict=spec.strict is True),
            ):
                yield
        except ModuleNotFoundError as error:
            stem = str(error.name).replace(".", "/")
            if any(name == f"{stem}.py" or name.startswith(f"{stem}/") for name, _ in founders):
                raise UserError(f"the task imports {error.name}: get it from the founder") from error
            raise
        finally:
            if read:
                loaded.check(founders)
                if batch and complete:
                    _refuse_modules(loaded.unknown_modules(read, founders))

    loaded.check(founders)
    if complete:
        loaded.refuse_others(set(spec.names_read), machine.times and machine.times.parent)
    for task, name in product(layers, _BATCHES + _OTHER_CALLS):
        vars(task)[name] = comparing(batch=name in _BATCHES, evaluation=name in _EVALUATIONS)(
            getattr(task, name)
        )


def require_founders_files(task: Task, spec: TaskSpec, machine: Machine) -> None:
    """A build that does without a setting may differ only on rare batches, which no test of it meets."""
    loaded = _loaded(spec.name, spec.code_digest, machine.times)
    if not loaded.lacking(spec.needed_files):
        return
    # It may be a checkpoint, which only an evaluation writes.
    task.loss(parameters := task.initial())
    task.metrics(parameters)
    if lacking := replace(loaded, earlier=spans_in(machine.times)).lacking(spec.needed_files):
        raise UserError(
            f"the founder's task was built with the file {lacking[0]!r}, which this one lacks: get theirs"
        )


def _refuse_modules(unknown: list[Path]) -> None:
    """They are forgotten, or the next batch would use them without an import that could be seen."""
    if not unknown:
        return
    for name, module in list(sys.modules.items()):
        if _file_of(module).absolute() in unknown:
            parent, _, own = name.rpartition(".")
            del sys.modules[name]
            getattr(sys.modules.get(parent), "__dict__", {}).pop(own, None)
    raise HiddenState(
        f"a batch loads {str(min(unknown))!r}, which founding never saw and which may differ between peers: "
        "import it while the task is built"
    )


def _file_of(module: object) -> Path:
    return Path(getattr(module, "__dict__", {}).get("__file__") or "")


def packages_of(name: str, digest: bytes) -> frozenset[str]:
    """The task's own, with its helpers."""
    return frozenset({top_of(name), *helpers_in(digest)})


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

    Those are the ones in the packages `own` or beside it that were imported after the first call of this
    for any task that shares them, or `wholly` also those that came with the factory before it. Returns them.
    """
    beside, forgotten, loaded = _FACTORIES.roots(name)[0], {}, frozenset(sys.modules)
    earlier = loaded.intersection(*(_BEFORE_BUILD.setdefault(place, loaded) for place in (str(beside), *own)))
    if wholly:
        earlier &= _BEFORE_IMPORT.get(name, earlier)
    for module in sys.modules.keys() - earlier:
        path = _file_of(sys.modules[module])
        near = path.is_relative_to(beside) and not any(map(path.is_relative_to, LIBRARIES))
        package = module.partition(".")[0]
        if path.suffix in (".py", "") and package != "swarmgrad" and (near or package in own):
            forgotten[module] = sys.modules.pop(module)
    return forgotten


def run_factory(name: str, expected_digest: bytes, setup: Setup) -> Task:
    with _loading(name, expected_digest):
        return import_factory(name, expected_digest)(setup)


@contextmanager
def _loading(name: str, digest: bytes) -> Iterator[None]:
    script = BUILDING.get(None)
    intercept_listings()
    intercept_handlers()
    with (
        building(packages_of(name, digest)),
        _without_command_line(name),
        noting_build(name, script.folder if script else None),
    ):
        yield


def run_script(name: str, expected_digest: bytes, setup: Setup) -> Task:
    """Its module runs anew, since a task takes over the model that the module has built."""
    sys.modules.pop(name.partition(":")[0], None)
    token, method = BUILDING.set(setup), multiprocessing.get_start_method(allow_none=True)
    multiprocessing.set_start_method(None, force=True)  # The script may set it, but only while it is unset.
    try:
        return run_factory(name, expected_digest, setup)
    finally:
        BUILDING.reset(token)
        if not multiprocessing.get_start_method(allow_none=True):
            multiprocessing.set_start_method(method, force=True)


def import_factory(name: str, expected_digest: bytes) -> TaskFactory:
    if name not in _BEFORE_IMPORT:
        _BEFORE_IMPORT[name], _UNNOTED_SINCE[name] = frozenset(sys.modules), time_ns()
    try:
        with _loading(name, expected_digest):
            factory = _FACTORIES.load(name, expected_digest)
    except ModuleNotFoundError as error:
        raise missing_module(str(error.name)) from error
    if not isinstance(factory, TaskFactory):
        raise UserError(f"{name} is not a task factory: mark it with swarmgrad.tasks.task_factory")
    return factory
