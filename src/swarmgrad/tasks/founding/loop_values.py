"""The objects that an expression in a script may stand for, found without running it.

It starts from the script's live variables at its `yield`. What a call computes is unknown, unless it only
hands on its arguments or views of them.
"""

import ast
import inspect
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache
from itertools import islice
from pathlib import Path
from types import CodeType, FunctionType, MethodType
from typing import Any

import numpy as np
from torch import Tensor, nn

from swarmgrad.tasks.custom.reach import MOST_ITEMS, attributes, closure_of

Values = list[Any]
Definition = ast.FunctionDef | ast.Lambda

DEEPEST = 3
"""An optimizer's groups are a list of dictionaries of lists."""

_HAND_ON = {"list", "tuple", "dict", "iter", "reversed", "sorted", "filter", "chain"}
_HAND_ON |= {"tqdm", "compile", "DataParallel", "DistributedDataParallel"}
_SAME = {"to", "cpu", "cuda", "train", "eval", "detach", "view", "view_as", "flatten", "items", "values"}
_PARTS = {"parameters": "parameters", "buffers": "buffers", "modules": "modules", "children": "children"}
_PARTS |= {f"named_{name}": name for name in _PARTS} | {"state_dict": "parameters"}
"""A module's methods, each with one that gives the same objects."""


@dataclass
class Scope:
    """One call of a function."""

    definition: Definition
    file: str
    globals: dict[str, Any]
    variables: dict[str, Values]
    shared: set[str] = field(default_factory=set)
    """Its variables that other functions see too."""

    def lookup(self, name: str) -> Values:
        return self.variables.get(name, [self.globals[name]] if name in self.globals else [])


@dataclass(frozen=True, eq=False)
class Local:
    """A function that is defined only after the `yield`."""

    definition: Definition
    scope: Scope


@dataclass(frozen=True, eq=False)
class Made:
    """An object of one of the script's own classes that is made only after the `yield`."""

    kind: type
    fields: dict[str, Values] = field(default_factory=dict)


@dataclass(frozen=True, eq=False)
class Row:
    """A tuple, with what may be in each of its places."""

    places: list[Values]


@dataclass(frozen=True, eq=False)
class Gradient:
    """A tensor's `grad`, or a view of that."""

    of: Tensor


def scope_of(function: FunctionType | Local) -> Scope | None:
    """None if the function has no source."""
    if isinstance(function, Local):
        outer = function.scope
        return Scope(function.definition, outer.file, outer.globals, dict(outer.variables))
    return scope_in(function.__code__, function.__globals__, closure_of(function))


def scope_in(code: CodeType, module: dict[str, Any], variables: dict[str, object]) -> Scope | None:
    if not (definition := _definitions(code.co_filename).get((code.co_name, code.co_firstlineno))):
        return None
    values = {name: [value] for name, value in variables.items()}
    return Scope(definition, code.co_filename, module, values, {*code.co_cellvars, *code.co_freevars})


@cache
def _definitions(file: str) -> dict[tuple[str, int], Definition]:
    found: dict[tuple[str, int], Definition] = {}
    for node in ast.walk(ast.parse(Path(file).read_bytes())) if Path(file).is_file() else ():
        if isinstance(node, ast.Lambda):
            found["<lambda>", node.lineno] = node
        elif isinstance(node, ast.FunctionDef):
            found[node.name, node.decorator_list[0].lineno if node.decorator_list else node.lineno] = node
    return found


def attribute_of(holders: Values, name: str) -> Values:
    return distinct(value for holder in holders for value in _attribute(holder, name))


def _attribute(holder: Any, name: str) -> Values:
    if isinstance(holder, Tensor) and name == "grad":
        return [Gradient(holder)]
    if isinstance(holder, Tensor | Gradient):
        return [holder] if name in ("data", "T") else []
    if isinstance(holder, Made) and name in holder.fields:
        return holder.fields[name]
    own = attributes(holder)
    for table in own, *(own.get(key, {}) for key in ("_modules", "_parameters", "_buffers")):
        if name in table:
            return [table[name]]
    found = inspect.getattr_static(holder.kind if isinstance(holder, Made) else holder, name, None)
    if isinstance(found, FunctionType):
        return [found if isinstance(holder, type) else MethodType(found, holder)]
    return [found.__func__ if isinstance(found, staticmethod) else found]


def items_of(holders: Values, key: object = None) -> Values:
    """What they hold under a constant `key`, or else all that they hold. A tensor's items are views of it."""
    return distinct(islice((item for holder in holders for item in _items(holder, key)), MOST_ITEMS))


def distinct(values: Iterable[Any]) -> Values:
    return list({id(value): value for value in values}.values())


def _items(holder: Any, key: object) -> Iterable[Any]:
    if isinstance(holder, nn.Module):
        holder = {**holder._modules, **holder._parameters}
        return [holder[str(key)]] if str(key) in holder else holder.values()
    if isinstance(holder, dict):
        return holder.values() if key is None else [holder.get(key)]
    if isinstance(holder, Row):
        return (value for place in holder.places for value in place)
    if isinstance(holder, Tensor | Gradient | np.ndarray):
        return [holder]
    return holder if isinstance(holder, list | tuple | set | deque) else ()


def unpacked(values: Values, place: int, length: int) -> Values:
    """What one of `length` targets gets from these."""
    rows = [x for x in values if isinstance(x, Row) and len(x.places) == length]
    others = [x for x in values if not any(x is row for row in rows)]
    return [*(value for row in rows for value in row.places[place]), *leaves_of(others)]


def leaves_of(values: Values) -> Values:
    """The values and whatever plain containers among them hold."""
    found = level = values
    for _ in range(DEEPEST):
        level = items_of([value for value in level if isinstance(value, list | tuple | dict | Row)])
        found = found + level
    return [value for value in distinct(found) if not isinstance(value, int | float | str)]


def result_of(name: str, receivers: Values, arguments: list[Values]) -> Values:
    """Of a library's function or method."""
    if name in _PARTS:
        return [list(getattr(nn.Module, _PARTS[name])(x)) for x in receivers if isinstance(x, nn.Module)]
    if name in _SAME:
        return receivers
    if name in ("zip", "enumerate"):
        places = list(map(items_of, arguments))
        return [[Row(places if name == "zip" else [[], *places[:1]])]]
    if name in _HAND_ON:
        return [value for argument in arguments for value in argument]
    if name in ("getattr", "get_submodule", "get_parameter"):
        modules = (x for x in (*receivers, *(arguments or [[]])[0]) if isinstance(x, nn.Module))
        return [part for module in modules for part in (*module.modules(), *module.parameters())]
    return items_of(arguments[0]) if name == "next" and arguments else []
