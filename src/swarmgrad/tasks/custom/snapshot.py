"""A summary of the Python state that a task can reach, with a name for each part.

Two snapshots tell what a call has changed. The walk follows attributes, containers and closures, and the
globals of the task's own modules. Inside a library's objects it looks only for random generators, since
they may keep any books of their own. A layer's tensors are included unless a table keeps them.
"""

import itertools
import operator
import random
import sys
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from swarmgrad.tasks.base import Task

SAMPLE = 64
"""How many items of a container are looked at. Data sets must not make a snapshot slow."""
ARRAY_SAMPLE = 4096

Snapshot = dict[str, list[object]]
"""The items of a container share one name."""

_SCALARS = (int, float, complex, str, bytes, type(None), np.generic)
_CLOSED = sys.stdlib_module_names | {"swarmgrad"}
_TENSORS = {"_parameters", "_buffers", "_flat_weights", "_flat_weight_refs"}
_FIRST_USE = "._untouched"
"""Where a `TorchTask` notes that it has dropped its first weights."""
_STATISTICS = {"running_mean", "running_var", "num_batches_tracked"}
OUTSIDE = " (outside the model)"
"""Ends the name of a parameter that a `TorchTask` has in no table. It is never a cache."""


def snapshot(task: Task, packages: Collection[str], result: object = None) -> Snapshot:
    """The buffer that holds `result` is left out."""
    packages = set(packages) - _CLOSED
    walk = _Walk(packages, result.ctypes.data if isinstance(result, np.ndarray) else -1)
    walk.add([("self", task)], own=True)
    walk.add(((name, sys.modules[name]) for name in list(sys.modules) if _top(name) in packages), own=True)
    return walk.finish()


def changes(before: Snapshot, after: Snapshot) -> list[str]:
    return [name for name in after if before.get(name) != after[name]]


class _Walk:
    """Breadth first, so that each object gets its shortest name."""

    def __init__(self, packages: set[str], result_address: int) -> None:
        self._packages, self._result_address = packages, result_address
        self._queue: deque[tuple[str, Any, bool]] = deque()
        self._seen: dict[int, object] = {}
        self._found: Snapshot = defaultdict(list)
        self._torch: Any = sys.modules.get("torch")
        self._layers: list[tuple[str, Any]] = []

    def add(self, named: Iterable[tuple[str, object]], *, own: bool) -> None:
        self._queue.extend((name, value, own) for name, value in named)

    def finish(self) -> Snapshot:
        while self._queue:
            name, value, own = self._queue.popleft()
            if isinstance(value, _SCALARS):
                if own:
                    self._found[name].append("nan" if value != value else value)
            elif id(value) not in self._seen:
                self._seen[id(value)] = value
                self._visit(name, value, own)
        if self._layers:
            self._add_tensors()
        return self._found

    def _add_tensors(self) -> None:
        from swarmgrad.tasks.checksums import checksum  # It imports torch.

        tasks = [vars(x) for x in self._seen.values() if issubclass(type(x), Task)]
        tasks = [task for task in tasks if _FIRST_USE[1:] in task]
        slots = [slot for task in tasks for slot in task["_slots"].values()]
        kept = {id(slot.tensor) for slot in slots}
        places = {(id(layer), key) for slot in slots for layer, key in slot.places.values()}
        strict = any(task["revised"] for task in tasks)
        for name, layer in self._layers:
            # In training mode these are only written.
            unread = getattr(layer, "track_running_stats", False) and (layer.training or not tasks)
            for key, x in (*layer._parameters.items(), *layer._buffers.items()):
                if (
                    x is None
                    or id(x) in kept
                    or (id(layer), key) in places
                    or (x.requires_grad and not tasks)
                ):
                    continue  # A task without a table sets its own weights.
                hollow = x.is_meta or x.is_quantized or self._torch.nn.parameter.is_lazy(x)
                values = None if hollow or (unread and key in _STATISTICS) else checksum(x)
                if strict and key in layer._parameters and not (hollow or x.is_inference()):
                    # At the first step, a moving average of the weights stands still.
                    self._found[f"{name}.{key}{OUTSIDE}"].append((values, x._version))
                else:
                    self._found[f"{name}.{key}"].append(values)

    def _visit(self, name: str, value: Any, own: bool) -> None:
        if isinstance(value, dict | list | tuple | set | deque):
            items = value.values() if isinstance(value, dict) else value
            self.add([(f"{name}[]", item) for item in itertools.islice(items, SAMPLE)], own=own)
            if own:
                self._found[name].append(len(value))
        elif (state := self._generator_state(value)) is not None:
            self._found[name].append(state)
        elif (state := self._contents(value)) is not None:
            if own:
                self._found[name].append(state)
        elif isinstance(value, FunctionType):
            self.add(_captured(value), own=self._is_own(value.__module__))
        elif isinstance(value, MethodType):
            self.add([(name, value.__self__)], own=own)
        elif isinstance(value, partial):
            self.add([(name, value.func), (name, value.args), (name, value.keywords)], own=own)
        elif isinstance(value, ModuleType | type):
            if self._is_own(value.__name__ if isinstance(value, ModuleType) else value.__module__):
                self.add(_attributes(name, value), own=True)
        else:
            self._visit_instance(name, value)

    def _visit_instance(self, name: str, value: object) -> None:
        module = type(value).__module__
        layer = self._torch is not None and isinstance(value, self._torch.nn.Module)
        own = layer or self._is_own(module) or isinstance(value, Task | SimpleNamespace)
        if own or _top(module) not in _CLOSED:
            attributes = _attributes(name, value)
            if layer:
                self._layers.append((name, value))
                self.add(((f"{name}.{key}", child) for key, child in value._modules.items()), own=True)  # type: ignore[attr-defined]
                attributes = (pair for pair in attributes if _is_layers_own(*pair))
            self.add((pair for pair in attributes if not pair[0].endswith(_FIRST_USE)), own=own)

    def _is_own(self, module: str | None) -> bool:
        return module is not None and _top(module) in self._packages

    def _generator_state(self, value: object) -> object:
        if isinstance(value, random.SystemRandom):
            return None
        if isinstance(value, random.Random):
            return value.getstate()
        if isinstance(value, np.random.Generator | np.random.RandomState):
            bits = value.bit_generator if isinstance(value, np.random.Generator) else value._bit_generator
            return [_plain(part) for part in bits.state.values()]
        if self._torch and isinstance(value, self._torch.Generator):
            return value.get_state().numpy().tobytes()
        return None

    def _contents(self, value: object) -> object:
        """A sample of an array, or the place of an iterator."""
        if isinstance(value, np.ndarray) and value.ctypes.data != self._result_address:
            return value.shape, value.flat[:: 1 + value.size // ARRAY_SAMPLE].tobytes()
        if self._torch and isinstance(value, self._torch.Tensor):
            if value.is_meta or value.layout != self._torch.strided or not value.is_contiguous():
                return value.shape if value.is_inference() else value._version
            if value.data_ptr() != self._result_address:
                return repr(value.detach().view(-1)[:: 1 + value.numel() // SAMPLE].tolist())
        if isinstance(value, itertools.count):
            return repr(value)
        if isinstance(value, Iterator) and type(value).__module__ == "builtins":
            return operator.length_hint(value)
        return None


def _top(module: str) -> str:
    return module.partition(".")[0]


def _plain(part: object) -> object:
    if isinstance(part, dict):
        return [_plain(item) for item in part.values()]
    return part.tobytes() if isinstance(part, np.ndarray) else part


def _attributes(name: str, value: object) -> Iterator[tuple[str, object]]:
    slots = getattr(type(value), "__slots__", ())
    held = {key: getattr(value, key, None) for key in slots} | dict(getattr(value, "__dict__", {}))
    return ((f"{name}.{key}", item) for key, item in held.items() if not key.startswith("__"))


def _is_layers_own(name: str, value: object) -> bool:
    key = name.rpartition(".")[2]
    return key not in _TENSORS and key != "_modules" and not (isinstance(value, dict) and not value)


def _captured(function: FunctionType) -> Iterator[tuple[str, object]]:
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        try:
            yield name, cell.cell_contents
        except ValueError:  # The variable has no value yet.
            continue
    yield f"the defaults of {function.__name__}", function.__defaults__
