"""Finds the training loop that a script keeps after it has handed over its task."""

import __future__

import ast
import inspect
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple

from swarmgrad.errors import UserError


def has_loop(source: Path, function: str) -> bool:
    """Whether the function goes on after a `yield`, leaves that to another, or loops after its `return`."""
    definition = _definition(source, function)
    if any(isinstance(node, ast.YieldFrom) for node in _own_nodes(definition)):
        return True
    lines = [node.lineno for node in ast.walk(definition) if isinstance(node, ast.Yield)]
    later = (node for node in ast.walk(definition) if isinstance(node, ast.stmt))
    goes_on = bool(lines) and any(node.lineno > min(lines) for node in later)
    return goes_on or _return_before_loop(definition) is not None


def refuse_return_within_block(source: Path, function: str) -> None:
    """The block's clean-up would run on every peer with an untrained model, and often saves that."""
    for block in _own_nodes(_definition(source, function)):
        is_guarded = isinstance(block, ast.With) or (isinstance(block, ast.Try) and block.finalbody)
        if is_guarded and any(isinstance(x, ast.Return) and x.value for x in _own_nodes(block)):
            raise UserError(
                f"the script returns within the block of line {block.lineno}, so every peer would run its "
                "clean-up before any training: write `yield` in place of `return`"
            )


def _own_nodes(node: Any) -> Iterator[Any]:
    """Without the bodies of the functions that it defines."""
    for child in ast.iter_child_nodes(node):
        if not isinstance(child, ast.FunctionDef | ast.Lambda):
            yield child
            yield from _own_nodes(child)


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


class Loops(NamedTuple):
    """Line numbers in a function that is running a loop."""

    outermost: range
    counter: range
    """The head of that loop if it counts through a `range`. Otherwise this is empty."""
    last: int
    """The last line of the function's last loop."""


def loops_of(frame: FrameType) -> Loops | None:
    """None unless this frame is within a loop."""
    try:
        tree = ast.parse(Path(frame.f_code.co_filename).read_bytes())
    except OSError:  # Some code has no file.
        return None
    first, last = frame.f_code.co_firstlineno, max(line or 0 for *_, line in frame.f_code.co_lines())
    loops = [x for x in ast.walk(tree) if isinstance(x, ast.For | ast.While) and first <= x.lineno <= last]
    # The walk comes to a loop before those within it.
    if not (outermost := next((loop for loop in loops if frame.f_lineno in _lines(loop)), None)):
        return None
    counter = range(0)
    if isinstance(outermost, ast.For) and "range(" in ast.unparse(outermost.iter):
        counter = range(outermost.lineno, _lines(outermost.iter).stop)
    return Loops(_lines(outermost), counter, max(_lines(loop)[-1] for loop in loops))


def _lines(node: ast.stmt | ast.expr) -> range:
    return range(node.lineno, (node.end_lineno or node.lineno) + 1)


def _definition(source: Path, function: str) -> ast.FunctionDef:
    tree = ast.parse(source.read_bytes())
    return [node for node in tree.body if isinstance(node, ast.FunctionDef) and node.name == function][-1]


def _return_before_loop(definition: ast.FunctionDef) -> int | None:
    for at, statement in enumerate(definition.body):
        if isinstance(statement, ast.Return):
            rest = (node for later in definition.body[at + 1 :] for node in ast.walk(later))
            return at if any(isinstance(node, ast.For | ast.While) for node in rest) else None
    return None
