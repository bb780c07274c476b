"""Notices when a custom task draws on its surroundings, or on a file that is not the run's."""

import ctypes
import functools
import gc
import os
import pkgutil
import secrets
import site
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from types import FrameType
from typing import Any

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.custom.configuration import SYSTEM
from swarmgrad.tasks.custom.folder import Folder
from swarmgrad.tasks.custom.surroundings import CLASS_METHODS, FUNCTIONS, PERSONAL_VARIABLES, Source, renamed

_ON_BEHALF = {
    "random",
    "secrets",
    "uuid",
    "os",
    "collections.abc",
    "_collections_abc",
    "multiprocessing.context",
}
_ON_BEHALF |= {"pathlib", "pathlib._abc", "pathlib._local"}
"""Modules that draw for whoever calls them."""
_PLUMBING = "importlib", "triton", "torch._", "linecache", "swarmgrad.node", "swarmgrad.tasks.exact"
"""Modules whose own files are no part of a task's data."""
_SYSTEM = *SYSTEM, site.getusersitepackages()
_ZONE_MINUTES = 13 * 60 + 30
_LEAST_SHIFT = ((410 * 24 + 7) * 60 + 11) * 60 + 13
"""It changes every field of a date."""
_SLEEP, _LONGEST_SLEEP = Source(time, "sleep", lambda *_: None), 24 * 60 * 60
_DRAWN: defaultdict[str, set[str]] = defaultdict(set)
"""By package, all that its code has drawn on in this process. A variable's name follows a dollar sign."""
_thread = threading.local()
_process = os.getpid
"""Without its tripwire."""
_displacement = 0


@dataclass
class Call:
    """What one call of a task may read, and what it has drawn on."""

    packages: frozenset[str]
    """The task's own, with its helpers."""
    folder: Folder | None
    shards: Callable[[Path], bool]
    variables: Collection[bytes] | None = None
    """Those of the environment that the machine's test covers. None allows all."""
    shift: int = 0
    """Added to each reading of a clock, so that a result which depends on one cannot repeat by luck.

    With any shift, the host, the user and the like are others too.
    """
    drawn: set[str] = field(default_factory=set)
    strays: list[str] = field(default_factory=list)

    def afresh(self, *, shifted: bool) -> "Call":
        """A false date is always past, or a task that deletes its old files would take new ones for old."""
        shift = -_LEAST_SHIFT - secrets.randbelow(1 << 24) if shifted else _displacement
        return replace(self, shift=shift, drawn=set(), strays=[])


def displace() -> None:
    """From now on, tasks in this process find themselves on another date, host and account."""
    global _displacement
    _displacement = -_LEAST_SHIFT


def is_shifted() -> bool:
    """Whether the call in progress gets false readings of the clock."""
    return bool((call := getattr(_thread, "call", None)) and call.shift)


def is_watching() -> bool:
    """Whether this thread is within a task's build or gradient, and not in a worker that it has forked."""
    return getattr(_thread, "call", None) is not None and _thread.process == _process()


def is_called_by_task() -> bool:
    """Whether the function that asks was called by the task's own code."""
    call, caller = getattr(_thread, "call", None), sys._getframe(2).f_globals.get("__name__", "")
    return call is not None and caller.partition(".")[0] in call.packages


def drawn_by(packages: Collection[str]) -> set[str]:
    return {name for package in packages for name in _DRAWN[package]}


def variables_of(packages: Collection[str]) -> tuple[bytes, ...]:
    return tuple(sorted(_tag(name) for name in drawn_by(packages) if name.startswith("$")))


def settings_digest(variables: Collection[bytes] | None) -> bytes:
    """Of this machine's name, and of its values for these results of `variables_of`. None stands for all."""
    used = [
        pair for pair in sorted(os.environ.items()) if variables is None or _tag(f"${pair[0]}") in variables
    ]
    return derive("settings", os.fsencode(repr((os.uname().nodename, used))))


def _tag(name: str) -> bytes:
    return derive("variable", os.fsencode(name))[:8]


def building(packages: frozenset[str]) -> AbstractContextManager[None]:
    """Any file may be read. A module that is imported meanwhile keeps the tripwires.

    A displaced build lies long before its calls, which shows a schedule by the time that has elapsed.
    """
    return watched(Call(packages, None, lambda _: True, shift=2 * _displacement))


@contextmanager
def watched(call: Call) -> Iterator[None]:
    _install_hooks()
    with ExitStack() as undo:
        for source in *FUNCTIONS, _SLEEP:
            if (real := getattr(source.owner, source.name, None)) and not isinstance(real, _Tripwire):
                undo.callback(setattr, source.owner, source.name, real)
                setattr(source.owner, source.name, _tripwire(source, real))
        undo.callback(setattr, _thread, "call", getattr(_thread, "call", None))
        _thread.call, _thread.process = call, _process()
        yield
    if call.strays:
        raise HiddenState(
            f"the task reads {call.strays[0]!r}, which may differ between peers: name it under `data`, "
            "and read it through `setup`"
        )


def zone_with_another_date() -> str:
    """Libraries read the zone where no tripwire sees it. A POSIX zone counts minutes to the west."""
    now = time.localtime()
    west = -now.tm_gmtoff // 60 + (_ZONE_MINUTES if now.tm_hour < 12 else -_ZONE_MINUTES)
    hours, minutes = divmod(min(abs(west), 24 * 60 - 1), 60)
    return f"FAR{'-' if west < 0 else '+'}{hours}:{minutes:02}"


@contextmanager
def on_another_date() -> Iterator[None]:
    """For the whole process, so only while a run is founded."""
    before, os.environ["TZ"] = os.environ.get("TZ"), zone_with_another_date()
    time.tzset()
    try:
        yield
    finally:
        del os.environ["TZ"]
        os.environ.update({} if before is None else {"TZ": before})
        time.tzset()


class _Tripwire:
    """Not a function, which would become a method in a class that keeps it, unlike the real one."""

    def __init__(self, source: Source, real: Callable[..., Any]) -> None:
        functools.update_wrapper(self, real, updated=())
        self._source, self._real = source, real

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        value, source = self._real(*arguments, **options), self._source
        if len(arguments) > source.most_arguments or not (call := _noted(name := source.name.lstrip("_"))):
            return value
        call.drawn.add(name)
        return source.elsewhere(value, call.shift, arguments) if call.shift else value

    def __reduce__(self) -> tuple[Any, ...]:
        return pkgutil.resolve_name, (f"{self._source.owner.__name__}:{self._source.name}",)


class _Sleep(_Tripwire):
    """By a clock that is set back, a time that has passed is months away."""

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        if not (is_shifted() and arguments and arguments[0] > _LONGEST_SLEEP):
            self._real(*arguments, **options)


@functools.cache
def _tripwire(source: Source, real: Callable[..., Any]) -> _Tripwire:
    return (_Sleep if source is _SLEEP else _Tripwire)(source, real)


def _noted(name: str) -> Call | None:
    """The call in progress, if it is the task's own code that draws on this."""
    call: Call | None = getattr(_thread, "call", None)
    if call is None or (package := next(_callers(_ON_BEHALF), "").partition(".")[0]) not in call.packages:
        return None
    _DRAWN[package].add(name)
    return call


def _watch_class_method(source: Source) -> None:
    """A class that is written in C refuses `setattr`, so this writes to the dictionary behind it."""
    (methods,) = gc.get_referents(vars(source.owner))
    real = methods[source.name]

    def draw(cls: type, *arguments: Any, **options: Any) -> Any:
        return _Tripwire(source, real.__get__(None, cls))(*arguments, **options)

    methods[source.name] = classmethod(functools.wraps(real)(draw))
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(source.owner))


def _watch_variables(kind: Any) -> None:
    get, put = kind.__getitem__, kind.__setitem__

    def read(variables: Any, key: Any) -> Any:
        call = variables is os.environ and _noted(name := f"${key}")
        value = get(variables, key)
        if not call:
            return value
        if key in PERSONAL_VARIABLES:
            call.drawn.add(name)
            return renamed(value) if call.shift else value
        if call.variables is not None and _tag(name) not in call.variables:
            call.drawn.add(name)
            if call.shift:
                raise KeyError(key)
        return value

    def write(variables: Any, key: Any, value: Any) -> None:
        _noted(f"${key}")
        put(variables, key, value)

    kind.__getitem__, kind.__setitem__ = read, write


def _callers(skipped: set[str]) -> Iterator[str]:
    """The modules on the stack from the innermost outwards, as far as the guard."""
    frame: FrameType | None = sys._getframe()
    while frame and (module := frame.f_globals.get("__name__", "")) != "swarmgrad.tasks.custom.guard":
        if module != __name__ and module not in skipped:
            yield module
        frame = frame.f_back


@functools.cache
def _install_hooks() -> None:
    sys.addaudithook(_audit)
    _watch_variables(type(os.environ))
    for source in CLASS_METHODS:
        _watch_class_method(source)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "open" or (call := getattr(_thread, "call", None)) is None:
        return
    name, _, flags = arguments
    if isinstance(name, int) or flags & (os.O_WRONLY | os.O_TRUNC | os.O_APPEND | os.O_EXCL):
        return
    _thread.call = None
    try:
        path = Path(os.path.abspath(os.fsdecode(name)))
        known = (call.folder and call.folder.holds(path)) or call.shards(path)
        if known or not path.is_file() or any(map(path.is_relative_to, _SYSTEM)):
            return
        if not any(module.startswith(_PLUMBING) for module in _callers(set())):
            call.strays.append(str(path))
    finally:
        _thread.call = call
