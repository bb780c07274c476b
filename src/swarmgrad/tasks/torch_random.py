"""Makes a PyTorch model's randomness a function of a seed, on any device."""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor
from torch.nn import functional

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks.generators import seeded_generators, torch_seed


@contextmanager
def seeded(seed: bytes, device: torch.device) -> Iterator[None]:
    """Seed the usual generators for the length of the block, and make dropout portable.

    Torch draws dropout masks with a different generator on x86, on ARM and on each kind of GPU, so an
    auditor would get another gradient from the same seed. `functional.dropout` is replaced, rather than the
    `nn.Dropout` layers, because many attention layers call it directly.
    """
    original = functional.dropout
    with seeded_generators(seed):
        # `torch.manual_seed` also records a stack trace for each kind of device that is not in use.
        if device.type != "cpu":
            torch.manual_seed(torch_seed(seed))
        functional.dropout = _portable_dropout
        try:
            yield
        finally:
            functional.dropout = original


def _portable_dropout(input: Tensor, p: float = 0.5, training: bool = True, inplace: bool = False) -> Tensor:
    if not training or p == 0:
        return input
    # The key comes from torch's CPU generator, which activation checkpointing rewinds for its second pass.
    key = int(torch.randint(1 << 62, (), device="cpu"))
    draws = np.frombuffer(blake3(derive("dropout", key)).digest(2 * input.numel()), "<u2")
    keep = torch.from_numpy(draws >= round(p * (1 << 16))).to(input.device).view(input.shape)
    scale = keep.to(input.dtype).mul_(1 / (1 - p) if p < 1 else 0)
    return input.mul_(scale) if inplace else input * scale
