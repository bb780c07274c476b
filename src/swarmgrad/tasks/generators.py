"""Makes the usual sources of random numbers a function of a seed."""

import random
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any
from unittest.mock import patch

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
def seeded_build(seed: bytes, *, one_thread: bool = False, tunes: bool = True) -> Iterator[None]:
    """The same for code that may be the first to import torch.

    It is not imported here, since a task may do without it, or set its variables first.
    With `one_thread`, torch adds up the data in one order everywhere, until the task is given its threads.
    Unless it `tunes`, TorchScript does not rewrite a function after its first calls, which changes its bits.
    """

    def prepare(torch: Any) -> None:
        torch._C._jit_set_profiling_mode(tunes)
        if one_thread:
            torch.set_num_threads(1)

    finder, lenient = _TorchSeeder(seed, prepare), None
    if torch := sys.modules.get("torch"):
        prepare(torch)
        # Torch allows this once in a process, and a task may be built again.
        lenient = _ignoring_refusal()(torch.set_num_interop_threads)
    sys.meta_path = [finder, *sys.meta_path]  # A new list, since another thread may be going through it.
    try:
        with (
            seeded_generators(seed),
            patch.object(torch, "set_num_interop_threads", lenient) if torch else nullcontext(),
        ):
            yield
    finally:
        sys.meta_path = [other for other in sys.meta_path if other is not finder]


@contextmanager
def _ignoring_refusal() -> Iterator[None]:
    with suppress(RuntimeError):
        yield


class _TorchSeeder:
    """Finds torch as the finders after it do, and seeds it as soon as it is imported."""

    def __init__(self, seed: bytes, prepare: Callable[[ModuleType], None]) -> None:
        self._seed, self._prepare, self._asking = seed, prepare, False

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
                    self._prepare(torch)

            vars(loader)["exec_module"] = run_and_seed
        return spec


def torch_seed(seed: bytes) -> int:
    return int.from_bytes(derive("torch", seed)[:8], "little")
