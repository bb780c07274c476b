"""Leaves a script at its `yield`, so that nothing after it ever runs.

Closing the generator would run its `finally` clauses and the ends of its `with` blocks, which often save the
model over its owner's checkpoint.
"""

import ast
import ctypes
import gc
from collections.abc import Generator
from contextlib import chdir, redirect_stderr, redirect_stdout
from pathlib import Path
from typing import Any


def abandon(script: Any) -> None:
    """`script` is a generator. One that would run code on closing keeps its variables' memory for good."""
    if script.gi_frame is None or not _is_within_a_block(script):
        script.close()
        return
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(script))  # Python closes even what is left at its exit.
    _end_modes(script)


def _is_within_a_block(script: Any) -> bool:
    source, line = Path(script.gi_code.co_filename), script.gi_frame.f_lineno
    if script.gi_yieldfrom is not None or not source.is_file():
        return True
    blocks = (
        x for x in ast.walk(ast.parse(source.read_bytes())) if isinstance(x, ast.Try | ast.TryStar | ast.With)
    )
    return any(block.lineno <= line <= (block.end_lineno or line) for block in blocks)


def _end_modes(script: Any) -> None:
    """A block such as `torch.autocast` sets a mode of the whole thread, which must not outlast the build."""
    if isinstance(script.gi_yieldfrom, Generator):
        _end_modes(script.gi_yieldfrom)
    # Each open block has left its manager's `__exit__` on the generator's stack.
    for held in reversed(gc.get_referents(script)):
        if callable(held) and getattr(held, "__name__", "") == "__exit__" and _sets_a_mode(held.__self__):
            held(None, None, None)


def _sets_a_mode(manager: Any) -> bool:
    frame = getattr(getattr(manager, "gen", None), "gi_frame", None)  # As `contextmanager` makes them.
    module = frame.f_globals["__name__"] if frame else type(manager).__module__
    is_library = module.partition(".")[0] in ("torch", "numpy", "warnings")
    return is_library or isinstance(manager, chdir | redirect_stdout | redirect_stderr)
