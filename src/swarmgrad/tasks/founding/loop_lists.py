"""Lets the test of a script's loop see which batch the loop takes from a plain list."""

import ctypes
import gc
import sys
from collections.abc import Callable, Iterator, Sequence
from types import CellType, GeneratorType
from typing import Any


def redirect(batches: Sequence[Any], iterate: Callable[[], Iterator[Any]]) -> None:
    """From now on, the script's loops over `batches` get what `iterate` yields.

    A list's own `__iter__` cannot be replaced, so each of the script's names for it gets a stand-in.
    """

    class StandIn(list[Any]):
        def __iter__(self) -> Iterator[Any]:
            return iterate()

    stand_in = StandIn(batches)
    holders = gc.get_referrers(batches)
    for holder in holders:
        if isinstance(holder, GeneratorType) and (frame := holder.gi_frame):
            _replace(frame.f_locals, batches, stand_in)
            if sys.version_info < (3, 13):  # Until then, `f_locals` is only a copy.
                ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), ctypes.c_int(0))
        elif isinstance(holder, CellType):
            holder.cell_contents = stand_in
        else:
            _replace(
                holder if isinstance(holder, dict) else getattr(holder, "__dict__", {}), batches, stand_in
            )


def _replace(names: Any, old: object, new: object) -> None:
    for name in [name for name, value in names.items() if value is old]:
        names[name] = new
