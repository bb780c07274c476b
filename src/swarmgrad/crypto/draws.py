"""Random choices that every peer repeats from a shared seed.

Ledgers record what these functions chose, so their results must never change. They read nothing
but BLAKE3's extendable output of the seed.
"""

from collections.abc import Sequence
from typing import TypeVar

from blake3 import blake3

T = TypeVar("T")

_SPARE_BYTES = 12
"""A draw reads this much more than its bound needs, which keeps the bias of `%` under 2**-96."""
_POSITION_BYTES = 4 + _SPARE_BYTES


def sample(items: Sequence[T], count: int, seed: bytes) -> list[T]:
    """The first `count` items of `shuffled(items, seed)`, in time proportional to `count`."""
    size = len(items)
    count = max(0, min(count, size))
    stream = _stream(seed, count * _POSITION_BYTES)
    # A Fisher-Yates shuffle that records only the places it has disturbed.
    moved: dict[int, int] = {}
    chosen = []
    for place in range(count):
        word = stream[place * _POSITION_BYTES : (place + 1) * _POSITION_BYTES]
        other = place + int.from_bytes(word) % (size - place)
        chosen.append(items[moved.get(other, other)])
        moved[other] = moved.get(place, place)
    return chosen


def shuffled(items: Sequence[T], seed: bytes) -> list[T]:
    return sample(items, len(items), seed)


def below(bound: int, seed: bytes) -> int:
    """A whole number from 0 to `bound` - 1."""
    if bound < 1:
        raise ValueError(f"no whole number lies in [0, {bound})")
    return int.from_bytes(_stream(seed, (bound.bit_length() + 7) // 8 + _SPARE_BYTES)) % bound


def fraction(seed: bytes) -> float:
    """A number in [0, 1). It has 53 random bits, so the division is exact."""
    return (int.from_bytes(_stream(seed, 8)) >> 11) / 2**53


def _stream(seed: bytes, size: int) -> bytes:
    return blake3(seed, derive_key_context="swarmgrad draws 1").digest(size)
