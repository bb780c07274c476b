"""Makes the usual sources of random numbers a function of a seed."""

import random
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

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


def torch_seed(seed: bytes) -> int:
    return int.from_bytes(derive("torch", seed)[:8], "little")
