"""Counter-based dropout: each draw is a hash of a key and its place, so any device makes the same."""

from typing import NamedTuple

import torch
from torch import Tensor

DRAW_BITS = 24
MIXERS = (0x85EBCA6B, 0xC2B2AE35)
"""The multipliers of MurmurHash3's finalizer."""
WORD = 0xFFFFFFFF


class Key(NamedTuple):
    low: int
    high: int

    @classmethod
    def draw(cls) -> "Key":
        """From torch's CPU generator, which a task seeds and which activation checkpointing rewinds."""
        return cls(*torch.empty(2, dtype=torch.int32, device="cpu").random_().tolist())


class Dropout(NamedTuple):
    """A value is multiplied by `gain` if its draw is at least `threshold`, and otherwise by zero."""

    key: Key = Key(0, 0)
    threshold: int = 0
    gain: float = 1.0

    @classmethod
    def draw(cls, chance: float) -> "Dropout":
        if chance == 0:
            return cls()
        return cls(Key.draw(), round(chance * 2**DRAW_BITS), 1 / (1 - chance) if chance < 1 else 0.0)

    def fields(self) -> tuple[int, int, int, float]:
        return *self.key, self.threshold, self.gain

    def factors(self, rows: int, columns: int, device: torch.device) -> Tensor:
        return (draws(self.key, rows, columns, device) >= self.threshold).float() * self.gain


def draws(key: Key, rows: int, columns: int, device: torch.device) -> Tensor:
    """A matrix of whole numbers under 2^DRAW_BITS."""
    row = _mix(torch.arange(rows, device=device) + key.low)
    column = _mix(torch.arange(columns, device=device) + key.high + 2**31)
    return _mix(row[:, None] + column) >> 32 - DRAW_BITS


def _mix(x: Tensor) -> Tensor:
    x = x & WORD
    x = (x ^ x >> 16) * (MIXERS[0] - 2**32) & WORD  # A negative multiplier keeps the product within int64.
    x = (x ^ x >> 13) * (MIXERS[1] - 2**32) & WORD
    return x ^ x >> 16
