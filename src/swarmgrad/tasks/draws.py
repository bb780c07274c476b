"""Random numbers that no library upgrade can change."""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import derive


def draw_integers(purpose: str, seed: bytes | int, count: int, below: int) -> NDArray[np.int64]:
    """`count` integers in [0, below). Asking for fewer gives a prefix of the same ones."""
    stream = blake3(derive(purpose, seed)).digest(8 * count)
    return np.asarray(np.frombuffer(stream, "<u8") % np.uint64(below), np.int64)
