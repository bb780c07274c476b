"""Sets of small numbers as bytes."""

import itertools
from collections.abc import Iterable
from typing import cast

from swarmgrad.protocol.types.run import PeerId

_FLAGS = [bytes(byte >> bit & 1 for bit in range(8)) for byte in range(256)]


def pack(numbers: Iterable[int]) -> bytes:
    members = list(numbers)
    packed = bytearray(max(members, default=-1) // 8 + 1)
    for number in members:
        packed[number >> 3] |= 1 << (number & 7)
    return bytes(packed)


def unpack(bitmap: bytes) -> list[PeerId]:
    flags = b"".join(map(_FLAGS.__getitem__, bitmap))
    return cast(list[PeerId], list(itertools.compress(itertools.count(), flags)))


def count(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little").bit_count()


def contains(bitmap: bytes, number: int) -> bool:
    return number // 8 < len(bitmap) and bool(bitmap[number // 8] >> number % 8 & 1)


def among(bitmap: bytes, numbers: Iterable[PeerId]) -> list[PeerId]:
    """Those of `numbers` that the bitmap contains."""
    bits = int.from_bytes(bitmap, "little")
    return [number for number in numbers if bits >> number & 1]
