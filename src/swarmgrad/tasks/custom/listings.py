"""Lists a folder by name while a task's code runs, since each file system has an order of its own."""

import glob
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from os import listdir, scandir
from typing import Any

_SORTING = ContextVar("whether folders are listed by name", default=False)
_SORTING_GLOBS = ContextVar("whether that holds for Path.glob under Python 3.13 too", default=False)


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
    return sorted(listdir(path)) if _SORTING.get() else listdir(path)


def _scandir(path: Any = None) -> Iterator[os.DirEntry[Any]]:
    return _SortedEntries(path) if _SORTING.get() else scandir(path)


def _scandir_for_globs(path: Any) -> Iterator[os.DirEntry[Any]]:
    return _scandir(path) if _SORTING_GLOBS.get() else scandir(path)


_OWN: dict[Any, Any] = {listdir: _listdir, scandir: _scandir}


class _SortedEntries(Iterator[os.DirEntry[Any]], AbstractContextManager[Any]):
    def __init__(self, path: Any) -> None:
        with scandir(path) as entries:
            self._entries = iter(sorted(entries, key=lambda entry: entry.name))

    def __next__(self) -> os.DirEntry[Any]:
        return next(self._entries)

    def close(self) -> None:
        self._entries = iter(())

    def __exit__(self, *_: object) -> None:
        self.close()
