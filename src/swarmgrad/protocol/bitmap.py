"""Sets of small numbers as bytes."""

from collections.abc import Iterable

from swarmgrad.protocol.run import PeerId

_BITS = [tuple(bit for bit in range(8) if byte >> bit & 1) for byte in range(256)]


def pack(numbers: Iterable[int]) -> bytes:
    members = list(numbers)
    packed = bytearray(max(members, default=-1) // 8 + 1)
    for number in members:
        packed[number >> 3] |= 1 << (number & 7)
    return bytes(packed)


def unpack(bitmap: bytes) -> list[PeerId]:
    return [PeerId(8 * place + bit) for place, byte in enumerate(bitmap) for bit in _BITS[byte]]


def count(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little").bit_count()


def contains(bitmap: bytes, number: int) -> bool:
    return number // 8 < len(bitmap) and bool(bitmap[number // 8] >> number % 8 & 1)
