"""All that some of a task's functions and objects can read, found without running them.

The task's own code reads only the variables, attributes and keys that it names. A library's object may read
all of its own.
"""

import dis
import sys
from collections import deque
from collections.abc import Collection, Iterator, Mapping
from functools import partial
from itertools import islice
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

MOST_ITEMS = 4096
"""Of a container. Data sets must not make this slow."""
_SCALARS = int, float, complex, str, bytes, type(None)
_CALLED = "forward", "train", "eval", "__call__", "__getitem__", "__getitems__", "__len__", "__iter__"
_EXPORTED = "_modules", "_parameters", "_buffers"
_KEEPS_BOOKS = sys.stdlib_module_names | {"swarmgrad"}
"""Their objects, such as a namespace of arguments, only hold what others read."""


class Reach:
    def __init__(self, roots: Mapping[str, object], packages: Collection[str]) -> None:
        """`packages` are the task's own."""
        self._packages = packages
        self._names = {*_CALLED, *_EXPORTED}
        self._read_whole: set[int] = set()
        self._unnamed: dict[str, list[tuple[str, object]]] = {}
        """By attribute or key, the values that no code has named so far."""
        self.objects: dict[int, tuple[str, Any]] = {}
        """By id, each with its shortest name."""
        self.captured: set[str] = set()
        """The variables of enclosing functions that are read."""
        self.globals: set[tuple[str, str]] = set()
        """Likewise, the modules' variables."""
        self._queue = deque((name, value, True) for name, value in roots.items())
        while self._queue:
            name, value, whole = self._queue.popleft()
            if not isinstance(value, _SCALARS) and id(value) not in self.objects:
                self.objects[id(value)] = name, value
                self._visit(name, value, whole)

    def reads(self, holder: object, key: str | None = None) -> bool:
        """Whether this attribute or key of `holder` is read, or without one, any part of it."""
        if id(holder) not in self.objects:
            return False
        if key is None or key in self._names or any(key in attributes(holder).get(x, ()) for x in _EXPORTED):
            return True
        return id(holder) in self._read_whole and (isinstance(holder, dict) or hasattr(holder, key))

    def is_own(self, module: str | None) -> bool:
        return (module or "").partition(".")[0] in self._packages

    def _visit(self, name: str, value: Any, whole: bool) -> None:
        if isinstance(value, FunctionType):
            self._visit_function(name, value)
        elif isinstance(value, MethodType):
            self._add(name, value.__self__, value.__func__)
        elif isinstance(value, partial):
            self._add(name, value.func, *value.args, *value.keywords.values())
        elif isinstance(value, property):
            self._add(name, value.fget)
        elif isinstance(value, staticmethod | classmethod):
            self._add(name, value.__func__)
        elif isinstance(value, dict):
            self._add_parts(name, value, value, whole=whole or name.endswith(_EXPORTED))
        elif isinstance(value, list | tuple | set | deque):
            self._queue.extend((name, item, whole) for item in islice(value, MOST_ITEMS))
        elif isinstance(value, ModuleType | type):
            if self.is_own(value.__name__ if isinstance(value, ModuleType) else value.__module__):
                self._add_parts(name, value, vars(value), whole=False)
                self._add(name, *getattr(value, "__bases__", ()))
        else:
            module = type(value).__module__
            is_library = not self.is_own(module) and module.partition(".")[0] not in _KEEPS_BOOKS
            self._add_parts(name, value, attributes(value), whole=is_library)
            self._add(name, type(value))

    def _visit_function(self, name: str, function: FunctionType) -> None:
        self._add(name, getattr(function, "__wrapped__", None))
        if not self.is_own(function.__globals__.get("__name__")):
            return
        self._add(name, *function.__defaults__ or ())
        for variable, value in closure_of(function).items():
            self.captured.add(variable)
            self._add(variable, value)
        for kind, word in _loads(function.__code__):
            if kind == "LOAD_GLOBAL":
                self.globals.add((function.__globals__["__name__"], word))
                self._add(word, function.__globals__.get(word))
            else:
                self._names.add(word)
                self._queue.extend((*part, False) for part in self._unnamed.pop(word, ()))

    def _add(self, name: str, *values: object) -> None:
        self._queue.extend((name, value, False) for value in values)

    def _add_parts(self, name: str, holder: object, parts: Mapping[Any, object], *, whole: bool) -> None:
        if whole:
            self._read_whole.add(id(holder))
        for key, part in islice(parts.items(), MOST_ITEMS):
            if whole or key in self._names or not isinstance(key, str):
                self._queue.append((f"{name}.{key}", part, whole))
            else:
                self._unnamed.setdefault(key, []).append((f"{name}.{key}", part))


def attributes(value: object) -> Mapping[str, Any]:
    """Without asking an object's own `__getattr__`."""
    try:
        found: Mapping[str, Any] = object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}
    return found


def closure_of(function: FunctionType) -> dict[str, object]:
    """A variable that has no value yet counts as None."""
    found: dict[str, object] = dict.fromkeys(function.__code__.co_freevars)
    for name, cell in zip(found, function.__closure__ or (), strict=True):
        try:
            found[name] = cell.cell_contents
        except ValueError:
            continue
    return found


def _loads(code: CodeType) -> Iterator[tuple[str, str]]:
    """The names and the strings that this code and the functions within it load."""
    for instruction in dis.get_instructions(code):
        if isinstance(value := instruction.argval, CodeType):
            yield from _loads(value)
        elif instruction.opname in ("LOAD_GLOBAL", "LOAD_ATTR", "LOAD_METHOD", "LOAD_CONST"):
            yield from [(instruction.opname, value)] if isinstance(value, str) else ()
