"""Notices when a custom task draws on a clock, the system's randomness, or a file that is not the run's."""

import functools
import os
import random
import secrets
import site
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from types import FrameType
from typing import Any

from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.folder import Folder

_CLOCKS = "time", "monotonic", "perf_counter", "process_time"
_SOURCES = [
    *((time, clock + unit) for clock in _CLOCKS for unit in ("", "_ns")),
    (os, "getpid"),
    (os, "urandom"),
    (random, "_urandom"),
]
_ON_BEHALF = {"random", "secrets", "uuid"}
"""Modules that draw for whoever calls them."""
_PLUMBING = "importlib", "triton", "torch._", "linecache", "swarmgrad.node", "swarmgrad.tasks.exact"
"""Modules whose own files are no part of a task's data."""
_SYSTEM = "/proc", "/sys", "/dev", "/etc", "/usr", sys.prefix, sys.base_prefix, site.getusersitepackages()
_ZONE_MINUTES = 13 * 60 + 30


@dataclass
class Call:
    """What one call of a task may read, and what it has drawn on."""

    packages: frozenset[str]
    """The task's own, with its helpers."""
    folder: Folder | None
    shards: Callable[[Path], bool]
    shift: int = 0
    """Added to each reading of a clock, so that a result which depends on one cannot repeat by luck."""
    drawn: set[str] = field(default_factory=set)
    strays: list[str] = field(default_factory=list)

    def afresh(self, *, shifted: bool) -> "Call":
        return Call(self.packages, self.folder, self.shards, 1 + secrets.randbelow(1 << 30) if shifted else 0)


_thread = threading.local()


@contextmanager
def watched(call: Call | None) -> Iterator[None]:
    """Without a call it only sets the tripwires, so that a module imported meanwhile keeps them."""
    _install_hook()
    with ExitStack() as undo:
        for module, name in _SOURCES:
            undo.callback(setattr, module, name, real := getattr(module, name))
            setattr(module, name, _tripwire(real))
        undo.callback(setattr, _thread, "call", getattr(_thread, "call", None))
        _thread.call = call
        yield
    if call and call.strays:
        raise HiddenState(
            f"the task reads {call.strays[0]!r}, which may differ between peers: name it under `data`"
        )


def zone_with_another_date() -> str:
    """`datetime.now` reads a clock that no tripwire can see. A POSIX zone counts minutes to the west."""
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


@functools.cache
def _tripwire(real: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(real)
    def draw(*arguments: Any) -> Any:
        value, call = real(*arguments), getattr(_thread, "call", None)
        if call is None or next(_callers(_ON_BEHALF), "").partition(".")[0] not in call.packages:
            return value
        call.drawn.add(real.__name__)
        if real.__name__.endswith("_ns"):
            return value + call.shift * 1_000_000_007
        return value if isinstance(value, bytes) else value + type(value)(call.shift * 1.000_000_007)

    return real if hasattr(real, "__wrapped__") else draw


def _callers(skipped: set[str]) -> Iterator[str]:
    """The modules on the stack from the innermost outwards, as far as the guard."""
    frame: FrameType | None = sys._getframe()
    while frame and (module := frame.f_globals.get("__name__", "")) != "swarmgrad.tasks.guard":
        if module != __name__ and module not in skipped:
            yield module
        frame = frame.f_back


@functools.cache
def _install_hook() -> None:
    sys.addaudithook(_audit)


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
