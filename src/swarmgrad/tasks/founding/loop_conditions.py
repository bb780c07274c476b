"""Finds a loop whose course depends on its results, or whose training changes after some number of steps.

A short test of such a loop proves nothing about its later steps. Variables and attributes count by their
last name, in all of the script's functions alike.
"""

import ast
from collections import defaultdict
from collections.abc import Iterator
from typing import Literal, NamedTuple

Guards = tuple[ast.expr, ...]
"""The conditions under which a statement runs."""

_PLAIN_CALLS = {"len", "min", "max", "int"}
_SAFEGUARDS = {"isnan", "isinf", "isfinite"}
_LIMITS = ast.Lt, ast.LtE, ast.Gt, ast.GtE


class Assignment(NamedTuple):
    kind: Literal["increment", "range", "place", "other"]
    """A "place" is what `enumerate` gives."""
    value: ast.expr
    guards: Guards
    function: ast.AST
    line: int


class Assignments:
    """Those that are made within the script's loops."""

    def __init__(self) -> None:
        self._of: defaultdict[str, list[Assignment]] = defaultdict(list)

    def add(self, target: ast.expr, value: ast.expr, guards: Guards, function: ast.AST) -> None:
        """`x += 1` comes as `x = x + 1`."""
        for part in _targets(target):
            adds = isinstance(value, ast.BinOp) and isinstance(value.op, ast.Add) and value
            counts = adds and isinstance(adds.right, ast.Constant) and last_name(adds.left) == last_name(part)
            self._of[last_name(part)].append(
                Assignment("increment" if counts else "other", value, guards, function, part.lineno)
            )

    def add_loop(self, loop: ast.For, guards: Guards, function: ast.AST) -> None:
        calls = {last_name(x.func) for x in ast.walk(loop.iter) if isinstance(x, ast.Call)}
        first, *others = _targets(loop.target)
        if calls & {"enumerate", "range", "trange", "count"}:
            kind: Literal["range", "place"] = "place" if "enumerate" in calls else "range"
            self._of[last_name(first)].append(Assignment(kind, loop.iter, guards, function, loop.lineno))
        else:
            others.append(first)
        for target in others:
            self.add(target, ast.Constant(None), guards, function)

    def depends_on_results(self, test: ast.expr, within: frozenset[str] = frozenset()) -> bool:
        """Whether more than counts and settings decide it. A stop at values that are not finite is none."""
        calls = {last_name(x.func) for x in ast.walk(test) if isinstance(x, ast.Call)}
        if calls & _SAFEGUARDS or (
            isinstance(test, ast.Compare) and isinstance(test.ops[0], ast.Is | ast.IsNot)
        ):
            return False
        names = set(_names(test))
        return bool(calls - _PLAIN_CALLS or names & within) or not all(self._counts(x, within) for x in names)

    def _counts(self, name: str, within: frozenset[str]) -> bool:
        """A count that is ever set back, such as that of epochs without progress, is none."""
        others = [x.value for x in self._of.get(name, ()) if x.kind == "other"]
        return all(
            self._of.keys() & _names(value) and not self.depends_on_results(value, within | {name})
            for value in others
        )

    def threshold_in(self, guards: Guards, tests: tuple[type[ast.cmpop], ...] = _LIMITS) -> str | None:
        """A count of steps that one of these holds against a limit."""
        nodes = (node for guard in guards for node in ast.walk(guard) if isinstance(node, ast.Compare))
        names = (name for x in nodes if isinstance(x.ops[0], tests) for name in _names(x))
        return next((name for name in names if self._is_only(name, "increment", "range")), None)

    def may_turn(self, test: ast.expr) -> bool:
        """Whether it holds a count against a number, or a result against a limit."""
        limits = (x for x in ast.walk(test) if isinstance(x, ast.Compare) and isinstance(x.ops[0], _LIMITS))
        by_result = any(self._of.keys() & _names(x) and self.depends_on_results(x) for x in limits)
        return by_result or bool(self.threshold_in((test,), (*_LIMITS, ast.Eq, ast.NotEq)))

    def count_behind(self, loss: ast.expr, guards: Guards, function: ast.AST) -> str | None:
        """A count of steps on which this loss depends."""
        reads = [(name, loss.lineno) for name in _names(loss)]
        for name, line in reads:
            if self._is_only(name, "increment"):
                return name
            for assignment in self._reaching(name, line, guards, function):
                own = tuple(x for x in assignment.guards if x not in guards)
                if found := self.threshold_in(own) or self._rare_step_in(own):
                    return found
                reads += sorted({(x, assignment.line) for x in _names(assignment.value)} - set(reads))
        return None

    def _rare_step_in(self, guards: Guards) -> str | None:
        """The test of the loop passes through the epochs, so only a count of steps can hide a value."""
        name = self.threshold_in(guards, (ast.Eq,))
        return name if name and self._is_only(name, "increment") else None

    def _reaching(self, name: str, line: int, guards: Guards, function: ast.AST) -> Iterator[Assignment]:
        """Backwards from this line and around the loop, as far as one that always replaces the value."""
        own = (x for x in self._of.get(name, ()) if x.function is function)
        for assignment in sorted(own, key=lambda x: (x.line <= line, x.line))[::-1]:
            yield assignment
            is_sure = assignment.line <= line and all(x in guards for x in assignment.guards)
            if is_sure and name not in _names(assignment.value):
                return

    def _is_only(self, name: str, *kinds: str) -> bool:
        return name in self._of and all(assignment.kind in kinds for assignment in self._of[name])


def last_name(node: ast.AST) -> str:
    if isinstance(node, ast.Subscript):
        return ast.unparse(node.slice if isinstance(node.slice, ast.Constant) else node.value)
    return node.id if isinstance(node, ast.Name) else node.attr if isinstance(node, ast.Attribute) else ""


def _names(value: ast.expr) -> Iterator[str]:
    return filter(None, map(last_name, ast.walk(value)))


def _targets(target: ast.expr) -> list[ast.expr]:
    if isinstance(target, ast.Tuple | ast.List):
        return [each for part in target.elts for each in _targets(part)]
    return [target]
