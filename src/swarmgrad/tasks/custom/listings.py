"""Lists a folder by name while a task's code runs, since each file system has an order of its own."""

import glob
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from os import listdir, scandir
from pathlib import Path
from typing import Any

from swarmgrad.tasks.factory import BUILDING

_SORTING = ContextVar("whether folders are listed by name", default=False)
_SORTING_GLOBS = ContextVar("whether that holds for Path.glob under Python 3.13 too", default=False)
_TRIAL: ContextVar["Trial | None"] = ContextVar("the build whose listings are tried", default=None)


@dataclass
class Trial:
    """Of a build of a script, to see whether the order in which it finds its data matters."""

    backwards: bool
    has_listed: bool = False


@contextmanager
def trial(*, backwards: bool) -> Iterator[Trial]:
    token = _TRIAL.set(own := Trial(backwards))
    try:
        yield own
    finally:
        _TRIAL.reset(token)


def _is_backwards(path: Any) -> bool:
    if not ((own := _TRIAL.get()) and (script := BUILDING.get(None))) or isinstance(path, int):
        return False
    is_data = Path(os.fsdecode(path or ".")).resolve().is_relative_to(script.folder.resolve())
    own.has_listed |= is_data
    return is_data and own.backwards


def intercept_listings() -> None:
    """For good, and before the task is imported, since its modules may keep the functions."""
    vars(os).update(listdir=_listdir, scandir=_scandir)
    os.supports_fd.update(own for real, own in _OWN.items() if real in os.supports_fd)
    # Under Python 3.13, `Path.glob` has kept the original function.
    globber: Any = getattr(glob, "_StringGlobber", None)
    if getattr(globber, "scandir", None) is scandir:
        globber.scandir = staticmethod(_scandir_for_globs)


@contextmanager
def listings(*, by_name: bool, strict: bool = False) -> Iterator[None]:
    """A run that is not `strict` may have numbered its classes in the order of Python 3.13's `Path.glob`."""
    token, globs_token = _SORTING.set(by_name), _SORTING_GLOBS.set(strict)
    try:
        yield
    finally:
        _SORTING.reset(token)
        _SORTING_GLOBS.reset(globs_token)


def _listdir(path: Any = None) -> list[Any]:
    return sorted(listdir(path), reverse=_is_backwards(path)) if _SORTING.get() else listdir(path)


def _scandir(path: Any = None) -> Iterator[os.DirEntry[Any]]:
    return _SortedEntries(path) if _SORTING.get() else scandir(path)


def _scandir_for_globs(path: Any) -> Iterator[os.DirEntry[Any]]:
    return _scandir(path) if _SORTING_GLOBS.get() else scandir(path)


_OWN: dict[Any, Any] = {listdir: _listdir, scandir: _scandir}


class _SortedEntries(Iterator[os.DirEntry[Any]], AbstractContextManager[Any]):
    def __init__(self, path: Any) -> None:
        with scandir(path) as entries:
            self._entries = iter(sorted(entries, key=lambda entry: entry.name, reverse=_is_backwards(path)))

    def __next__(self) -> os.DirEntry[Any]:
        return next(self._entries)

    def close(self) -> None:
        self._entries = iter(())

    def __exit__(self, *_: object) -> None:
        self.close()
