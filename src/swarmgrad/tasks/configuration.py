"""Compares the configuration files that a custom task reads while it is imported and built.

They are known by name and content, since each peer keeps them where it likes. A file that the task
writes, such as a record of its best score, is no configuration.
"""

import functools
import os
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.plugins import LIBRARIES

SUFFIXES = ".cfg", ".conf", ".gin", ".ini", ".json", ".toml", ".yaml", ".yml"

Files = tuple[tuple[str, bytes], ...]

_READ: defaultdict[str, dict[Path, bytes]] = defaultdict(dict)
"""By the task's name. A module may be imported long before its task is built."""
_OPENED: ContextVar[set[str] | None] = ContextVar("the files that a task is opening", default=None)
_WRITTEN: defaultdict[str, set[Path]] = defaultdict(set)
_ON_WRITE: ContextVar[Callable[[Path], None] | None] = ContextVar("who learns of writes", default=None)


@contextmanager
def noting_writes(task: str, founders: Files = ()) -> Iterator[None]:
    """One of the `founders` gets a mark beside it, for later starts and for other peers that share it."""

    def note(path: Path) -> None:
        _WRITTEN[task].add(path)
        if path in _READ[task] and path.name in dict(founders):
            with suppress(OSError):
                _mark(path).touch()

    _install_hook()
    token = _ON_WRITE.set(note)
    try:
        yield
    finally:
        _ON_WRITE.reset(token)


def _mark(path: Path) -> Path:
    return path.with_name(f".{path.name}.swarmgrad-output")


def _only_read(task: str) -> dict[Path, bytes]:
    unwritten = (path for path in _READ[task].keys() - _WRITTEN[task] if not os.path.exists(_mark(path)))
    return {path: _READ[task][path] for path in unwritten}


@contextmanager
def noting_files(task: str) -> Iterator[None]:
    token = _OPENED.set(opened := set[str]())
    try:
        with noting_writes(task):
            yield
    finally:
        _OPENED.reset(token)
    for path in map(Path, opened):
        with suppress(OSError):
            if path.is_file() and not any(map(path.is_relative_to, LIBRARIES)):
                _READ[task][path] = digest(path.read_bytes().replace(b"\r\n", b"\n"))


def files_read(task: str, folders: Sequence[Path]) -> Files:
    """Those within `folders`. Hidden ones are a machine's own, such as a library's cache."""

    def counts(path: Path) -> bool:
        ways = (path.relative_to(folder).parts for folder in folders if path.is_relative_to(folder))
        return any(not any(part.startswith(".") for part in parts) for parts in ways)

    return tuple(sorted({(path.name, found) for path, found in _only_read(task).items() if counts(path)}))


def check_files(task: str, founders: Files) -> None:
    for name, expected in founders:
        own = {path: found for path, found in _READ[task].items() if path.name == name}
        if own and expected not in own.values() and own.keys() <= _only_read(task).keys():
            raise UserError(f"the task read {min(own)}, which differs from the founder's: get their version")


@functools.cache
def _install_hook() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("open", "os.rename") or (on_write := _ON_WRITE.get()) is None:
        return
    name, flags = (arguments[0], arguments[2]) if event == "open" else (arguments[1], os.O_WRONLY)
    if not isinstance(name, int) and os.fsdecode(name).endswith(SUFFIXES):
        with suppress(OSError):
            path = os.path.abspath(os.fsdecode(name))
            if flags & (os.O_WRONLY | os.O_RDWR):
                on_write(Path(path))
            elif (opened := _OPENED.get()) is not None:
                opened.add(path)
