"""Compares the configuration files that a custom task reads while it is imported and built.

They are known by name and content, since each peer keeps them where it likes.
"""

import functools
import os
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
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


@contextmanager
def noting_files(task: str) -> Iterator[None]:
    _install_hook()
    token = _OPENED.set(opened := set[str]())
    try:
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

    return tuple(sorted({(path.name, found) for path, found in _READ[task].items() if counts(path)}))


def check_files(task: str, founders: Files) -> None:
    for name, expected in founders:
        own = {path: found for path, found in _READ[task].items() if path.name == name}
        if own and expected not in own.values():
            raise UserError(f"the task read {min(own)}, which differs from the founder's: get their version")


@functools.cache
def _install_hook() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and (opened := _OPENED.get()) is not None:
        name, _, flags = arguments
        if not (isinstance(name, int) or flags & os.O_WRONLY) and os.fsdecode(name).endswith(SUFFIXES):
            with suppress(OSError):
                opened.add(os.path.abspath(os.fsdecode(name)))
