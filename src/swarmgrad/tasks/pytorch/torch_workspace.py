"""Keeps a PyTorch model's round on its device, and on the host whatever does not fit there."""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate

import torch
from torch import Tensor

from swarmgrad.errors import is_machines_fault
from swarmgrad.numeric.muon import Array
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.exact import compute
from swarmgrad.tasks.exact.formulas import Formula
from swarmgrad.tasks.pytorch.device_memory import Footprint
from swarmgrad.tasks.workspace import Workspace

LASTING_BYTES_PER_FLOAT = 8
"""A gradient and its moments, most of which are Muon's."""
PRODUCT_PARTS = 1
"""Newton-Schulz iterations correct their own errors, so one int8 product is enough."""

Gradient = Callable[[Tensor, bytes, float, Sequence[Tensor] | None], None]
"""It adds to each tensor's part of the gradient, which may be on the host. With none it only tries a pass."""


class TorchWorkspace(Workspace):
    """Its arithmetic is that of `ExactMode`. Where an array is kept changes no bit of the result.

    The gradient has the first claim to the device, since each pass adds to it.
    """

    def __init__(
        self, gradient: Gradient, device: torch.device, sizes: Sequence[int], footprint: Footprint
    ) -> None:
        """`sizes` are those of the vector's tensors."""
        self._gradient, self._device, self._sizes, self._footprint = gradient, device, sizes, footprint
        self._starts = [0, *accumulate(sizes)]
        self._slabs: list[Tensor] = []
        self._parts: list[Tensor] = []
        self._room = 0.0

    def gradient(self, point: Array, seed: bytes, share: float) -> Array:
        try:
            if not self._slabs:
                self._lay_out(partial(self._gradient, point, seed, 1.0, None))
            for slab in self._slabs:
                slab.zero_()
            self._gradient(point, seed, share, self._parts)
        except Exception as error:
            if is_machines_fault(error):
                self._footprint.widen()
            raise
        return self._parts

    def _lay_out(self, one_pass: Callable[[], None]) -> None:
        sizes, floats = self._sizes, self._starts[-1]
        room = self._footprint.room(one_pass, 4 * max(sizes), LASTING_BYTES_PER_FLOAT * floats)
        count = bisect_right(self._starts, room / 4) - 1
        near = torch.empty(self._starts[count], device=self._device)
        self._slabs, self._room = [near, torch.empty(floats - len(near))], room - near.nbytes
        self._parts = [*torch.split(near, [*sizes[:count]]), *torch.split(self._slabs[1], [*sizes[count:]])]

    def part(self, gradient: Array, span: slice) -> Array:
        return gradient[bisect_right(self._starts, span.start) - 1].to(self._device)

    def load(self, vector: Vector) -> Array:
        return torch.tensor(vector, device=self._device)

    def unload(self, array: Array) -> Vector:
        self._slabs, self._parts = [], []
        values: Vector = array.cpu().numpy()
        return values

    def stow(self, array: Array, earlier: Array | None, *, short: bool = False) -> Array:
        array = array.bfloat16() if short else array
        if earlier is not None:
            return array if earlier.device == array.device else earlier.copy_(array)
        if array.nbytes > self._room:
            return array.cpu()
        self._room -= array.nbytes
        return array

    def fetch(self, array: Array) -> Array:
        return array.to(self._device)

    def evaluate(self, formula: Formula, *arrays: Array, into: Sequence[Array] = ()) -> Sequence[Array]:
        return compute.evaluate(formula, *arrays, into=into)

    def sqrt(self, x: Array) -> Array:
        return compute.curve_of("sqrt", x)

    def mean(self, x: Array, axes: tuple[int, ...]) -> Array:
        return compute.mean(x, axes, keepdim=True)

    def iterated(self, x: Array) -> Array:
        fused = compute.kernels_for(x).iterated(x, PRODUCT_PARTS)
        return super().iterated(x) if fused is None else fused

    def product(self, left: Array, right: Array) -> Array:
        return compute.product(left, right, parts=PRODUCT_PARTS)
