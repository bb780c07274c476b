"""The swarm's Muon step on a member's device, with the bytes that NumPy gives on the host."""

import math
import warnings
from functools import cached_property

import numpy as np
import torch
from torch import Tensor

from swarmgrad.errors import describe
from swarmgrad.numeric.muon import MEAN_BITS, TINY, Arithmetic, Array, Move, move_on_host
from swarmgrad.tasks.draws import draw_integers

TESTED_SHAPES = (96, 300), (300, 96)


class DeviceArithmetic(Arithmetic):
    """It divides only by tensors, since PyTorch would multiply by the reciprocal of a number."""

    def sqrt(self, x: Array) -> Array:
        """PyTorch's own float32 root is not always the nearest."""
        return x.double().sqrt().float()

    def mean(self, x: Array, axes: tuple[int, ...]) -> Array:
        unit = x.abs().amax(axes, keepdim=True).clamp(min=TINY) * 2.0**-30
        sums = (x / unit).int().sum(axes, keepdim=True)
        return sums.float() * (unit * (sums.numel() / x.numel()))

    def whole_rows(self, x: Array) -> tuple[Array, Array]:
        """It follows numeric/native/wholes.h line by line."""
        count, peak = x.shape[1], x.abs().amax(1, keepdim=True)
        top = peak.clamp(min=TINY)
        unit, scaled = (peak / top * (peak / top)).clamp(min=TINY) * 2.0**-30, x / top
        sums = (scaled * scaled / unit).int().sum(1, keepdim=True)
        squares = sums.float() * (unit * (1 / count)) * count
        scale = torch.full_like(top, max(4080 - math.sqrt(count) / 2, 1)) / self.sqrt(squares.clamp(min=1))
        return (scaled * scale).round(), (top / scale)[:, 0]

    def whole_product(self, left: Array, right: Array) -> Array:
        """A task may have let the device cut the operands of float32 products. The rows' sums show that."""
        result, wide = left @ right, left.double()
        if torch.equal(result.sum(1, dtype=torch.float64), wide @ right.sum(1, dtype=torch.float64)):
            return result
        return (wide @ right.double()).float()


class DeviceMover:
    """The host takes over each matrix for which the device fails, and all if its bytes differ in a test."""

    def __init__(self, device: str) -> None:
        self._device = device

    def __call__(self, move: Move, out: Array) -> None:
        try:
            weights = self._new_weights(move) if self._is_sound else None
        except Exception as error:
            weights = None
            warnings.warn(f"Muon runs slowly on the host, since {describe(error)}", stacklevel=1)
        if weights is None:
            move_on_host(move, out)
        else:
            torch.from_numpy(out).copy_(weights)

    def _new_weights(self, move: Move) -> Tensor:
        weights, moments, gradient = (torch.from_numpy(array).to(self._device) for array in move[:3])
        mean = (moments.view(torch.int32) & MEAN_BITS).view(torch.float32)
        result: Tensor = move._replace(weights=weights, gradient=gradient).new_weights(
            mean, DeviceArithmetic()
        )
        return result

    @cached_property
    def _is_sound(self) -> bool:
        for shape in TESTED_SHAPES:
            draws = draw_integers("muon on a device", 0, 3 * math.prod(shape), 1 << 20).reshape(3, *shape)
            weights, moments, gradient = (draws / 2**19 - 1).astype(np.float32)
            move, expected = Move(weights, moments, gradient, 0.9, 0.7, 0.99, 0.1), np.empty_like(weights)
            move_on_host(move, expected)
            if self._new_weights(move).cpu().numpy().tobytes() != expected.tobytes():
                warnings.warn("Muon runs slowly on the host, since the device's bits differ", stacklevel=1)
                return False
        return True
