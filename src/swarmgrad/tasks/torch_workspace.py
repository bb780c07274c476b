"""Keeps a PyTorch model's round on its device."""

from collections.abc import Callable

import torch
from torch import Tensor

from swarmgrad.numeric.muon import Array
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.exact import compute
from swarmgrad.tasks.workspace import Workspace

ROOMY_BYTES_PER_FLOAT = 16
"""A weight, its gradient, its momentum, and as much again as one of them for activations."""
PRODUCT_PARTS = 1
"""Newton-Schulz iterations correct their own errors, so one int8 product is enough."""


class TorchWorkspace(Workspace):
    """Its arithmetic is that of `ExactMode`. Where an array is stowed changes no bit of the result."""

    def __init__(
        self, gradient: Callable[[Tensor, bytes, float, Tensor], None], device: torch.device, floats: int
    ) -> None:
        """`gradient` writes to its last argument, which may be on the host."""
        self._device = device
        self._store = device if is_roomy(device, floats) else torch.device("cpu")
        slope = torch.empty(floats, device=self._store)

        def into_slope(point: Tensor, seed: bytes, share: float) -> Tensor:
            gradient(point, seed, share, slope)
            return slope

        super().__init__(into_slope)

    def load(self, vector: Vector) -> Array:
        return torch.tensor(vector, device=self._device)

    def unload(self, array: Array) -> Vector:
        values: Vector = array.cpu().numpy()
        return values

    def stow(self, array: Array) -> Array:
        return array.to(self._store)

    def fetch(self, array: Array) -> Array:
        return array.to(self._device)

    def sqrt(self, x: Array) -> Array:
        return compute.curve("sqrt", x)

    def mean(self, x: Array, axes: tuple[int, ...]) -> Array:
        return compute.mean(x, axes, keepdim=True)

    def product(self, left: Array, right: Array) -> Array:
        return compute.product(left, right, parts=PRODUCT_PARTS)


def is_roomy(device: torch.device, floats: int) -> bool:
    if device.type != "cuda":
        return True
    total = torch.cuda.get_device_properties(device).total_memory
    allowed: float = total * torch.cuda.get_per_process_memory_fraction(device.index or 0)
    return allowed >= ROOMY_BYTES_PER_FLOAT * floats
