"""Finds the training loop that a script keeps after it has handed over its task."""

import __future__

import ast
import inspect
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import Any


def has_loop(source: Path, function: str) -> bool:
    """Whether the function goes on after a `yield`, or has a loop after its `return`."""
    definition = _definition(source, function)
    lines = [node.lineno for node in ast.walk(definition) if isinstance(node, ast.Yield)]
    later = (node for node in ast.walk(definition) if isinstance(node, ast.stmt))
    goes_on = bool(lines) and any(node.lineno > min(lines) for node in later)
    return goes_on or _return_before_loop(definition) is not None


def with_loop(function: Callable[..., Any]) -> Callable[..., Any]:
    """If the function returns just before its loop, this is a copy that yields there instead."""
    plain = inspect.unwrap(function)
    definition = _definition(source := Path(plain.__code__.co_filename), plain.__name__)
    if (at := _return_before_loop(definition)) is None:
        return function
    returning = definition.body[at]
    assert isinstance(returning, ast.Return)
    definition.body[at] = ast.copy_location(ast.Expr(ast.Yield(returning.value)), returning)
    definition.decorator_list = []
    module, names = ast.fix_missing_locations(ast.Module([definition], [])), dict[str, Any]()
    exec(compile(module, source, "exec", __future__.annotations.compiler_flag), plain.__globals__, names)
    copy: Callable[..., Any] = names[plain.__name__]
    return copy


def end_of_loops(frame: FrameType) -> int | None:
    """If this frame is within a loop, the last line of the last loop in its function."""
    try:
        tree = ast.parse(Path(frame.f_code.co_filename).read_bytes())
    except OSError:  # Some code has no file.
        return None
    first, last = frame.f_code.co_firstlineno, max(line or 0 for *_, line in frame.f_code.co_lines())
    loops = [x for x in ast.walk(tree) if isinstance(x, ast.For | ast.While) and first <= x.lineno <= last]
    spans = [(loop.lineno, loop.end_lineno or loop.lineno) for loop in loops]
    return max(end for _, end in spans) if any(a <= frame.f_lineno <= b for a, b in spans) else None


def _definition(source: Path, function: str) -> ast.FunctionDef:
    tree = ast.parse(source.read_bytes())
    return [node for node in tree.body if isinstance(node, ast.FunctionDef) and node.name == function][-1]


def _return_before_loop(definition: ast.FunctionDef) -> int | None:
    for at, statement in enumerate(definition.body):
        if isinstance(statement, ast.Return):
            rest = (node for later in definition.body[at + 1 :] for node in ast.walk(later))
            return at if any(isinstance(node, ast.For | ast.While) for node in rest) else None
    return None
