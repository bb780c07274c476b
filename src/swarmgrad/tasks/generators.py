"""Makes the usual sources of random numbers a function of a seed."""

import random
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any

import numpy as np

from swarmgrad.crypto.hashing import derive


@contextmanager
def seeded_generators(seed: bytes) -> Iterator[None]:
    """Seed Python's `random`, NumPy's global generator and torch's.

    They belong to the whole process, so swarmgrad's other threads draw only from generators of their own.
    """
    with ExitStack() as undo:
        undo.callback(random.setstate, random.getstate())
        random.seed(derive("python", seed))
        undo.callback(np.random.set_state, np.random.get_state())
        np.random.seed(np.frombuffer(derive("numpy", seed), "<u4"))
        if torch := sys.modules.get("torch"):
            undo.callback(torch.set_rng_state, torch.get_rng_state())
            torch.default_generator.manual_seed(torch_seed(seed))
        yield


@contextmanager
def seeded_build(seed: bytes, *, one_thread: bool = False) -> Iterator[None]:
    """The same for code that may be the first to import torch.

    It is not imported here, since a task may do without it, or set its variables first.
    With `one_thread`, torch adds up the data in one order everywhere, until the task is given its threads.
    """
    finder = _TorchSeeder(seed, one_thread)
    if one_thread and (torch := sys.modules.get("torch")):
        torch.set_num_threads(1)
    sys.meta_path = [finder, *sys.meta_path]  # A new list, since another thread may be going through it.
    try:
        with seeded_generators(seed):
            yield
    finally:
        sys.meta_path = [other for other in sys.meta_path if other is not finder]


class _TorchSeeder:
    """Finds torch as the finders after it do, and seeds it as soon as it is imported."""

    def __init__(self, seed: bytes, one_thread: bool) -> None:
        self._seed, self._one_thread, self._asking = seed, one_thread, False

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name != "torch" or self._asking or self not in (finders := sys.meta_path):
            return None
        later = (finder for finder in finders[finders.index(self) + 1 :] if hasattr(finder, "find_spec"))
        self._asking = True  # Another hook may ask all finders in its turn.
        try:
            spec = next(filter(None, (finder.find_spec(name, path, target) for finder in later)), None)
        finally:
            self._asking = False
        if spec and isinstance(loader := spec.loader, SourceFileLoader):
            run = loader.exec_module

            def run_and_seed(torch: ModuleType) -> None:
                run(torch)
                if self in sys.meta_path:
                    torch.default_generator.manual_seed(torch_seed(self._seed))
                    if self._one_thread:
                        torch.set_num_threads(1)

            vars(loader)["exec_module"] = run_and_seed
        return spec


def torch_seed(seed: bytes) -> int:
    return int.from_bytes(derive("torch", seed)[:8], "little")
