"""A Merkle tree over equal leaves, any subtree of which can be named, sent and checked on its own.

A *part* is the 2**level leaves under one node. Its name is as long as a digest and serves as one: it is
enough to check the encoded part, which holds the name, the sizes, the leaves and the hashes beside the path
to the root.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from blake3 import blake3

from swarmgrad.crypto.hashing import Buffer

ROOT_BYTES = 22
"""What a name has room for. Forging a part takes a second preimage of these 176 bits."""
_TAG = b"\0mkl"
_HEAD = struct.Struct("<32sII")
"""The name, the size of a leaf, and how many leaves follow."""
EMPTY = bytes(32)
"""The hash of a node without leaves."""
NODE_KEY = b"swarmgrad merkle tree node, v. 1"
MAX_OVERHEAD = _HEAD.size + 40 * 32
"""The most that an encoded part holds beside its leaves."""


class Part(NamedTuple):
    root: bytes
    level: int
    number: int

    @property
    def name(self) -> bytes:
        return _TAG + bytes([self.level]) + self.number.to_bytes(5) + self.root

    def within(self, level: int) -> "Part":
        """The part at a higher level that holds this one."""
        return Part(self.root, level, self.number >> (level - self.level))


def part_named(name: bytes) -> Part | None:
    """None for an ordinary digest."""
    return Part(name[10:], name[4], int.from_bytes(name[5:10])) if name.startswith(_TAG) else None


def hash_leaf(data: Buffer) -> bytes:
    return blake3(data, key=b"swarmgrad merkle tree leaf, v. 1").digest()


def _node(left: bytes, right: bytes) -> bytes:
    return blake3(left + right, key=NODE_KEY).digest()


class Tree:
    def __init__(self, hashes: Sequence[bytes], height: int | None = None) -> None:
        """`hashes` are its lowest nodes. By default it is as low as they allow."""
        self._layers = [hashes]
        for _ in range((len(hashes) - 1).bit_length() if height is None else height):
            below = [*self._layers[-1], EMPTY]
            self._layers.append([_node(below[at], below[at + 1]) for at in range(0, len(below) - 1, 2)])

    @classmethod
    def over(cls, leaves: Buffer, leaf_bytes: int, height: int) -> "Tree":
        data = memoryview(leaves)
        return cls([hash_leaf(data[at : at + leaf_bytes]) for at in range(0, len(data), leaf_bytes)], height)

    @property
    def top(self) -> bytes:
        return self._layers[-1][0]

    def path(self, number: int) -> bytes:
        """The hashes beside the way up from one of the lowest nodes."""
        places = ((layer, (number >> up) ^ 1) for up, layer in enumerate(self._layers[:-1]))
        return b"".join(layer[place] if place < len(layer) else EMPTY for layer, place in places)


def head(part: Part, leaf_bytes: int, leaves: int) -> bytes:
    """How an encoded part begins. Its leaves follow, and then its path."""
    return _HEAD.pack(part.name, leaf_bytes, leaves)


def leaf_of(data: Buffer, place: int) -> bytes:
    """One leaf of an encoded part, unchecked."""
    _, leaf_bytes, _ = _HEAD.unpack_from(data)
    return bytes(data[_HEAD.size + place * leaf_bytes : _HEAD.size + (place + 1) * leaf_bytes])


def _open(part: Part, data: Buffer) -> tuple[Tree, int, int, bytes] | None:
    """The tree within `data`, the size and number of its leaves, and its path, if it is that part."""
    if len(data) < _HEAD.size:
        return None
    name, leaf_bytes, leaves = _HEAD.unpack_from(data)
    end = _HEAD.size + leaf_bytes * leaves
    fits = leaf_bytes and 0 < leaves <= 1 << part.level and end <= len(data) <= end + MAX_OVERHEAD
    if name != part.name or not fits or (len(data) - end) % 32:
        return None
    tree, path = Tree.over(memoryview(data)[_HEAD.size : end], leaf_bytes, part.level), bytes(data[end:])
    node, number = tree.top, part.number
    for at in range(0, len(path), 32):
        node = _node(path[at : at + 32], node) if number & 1 else _node(node, path[at : at + 32])
        number >>= 1
    return (tree, leaf_bytes, leaves, path) if number == 0 and node[:ROOT_BYTES] == part.root else None


def is_part(part: Part, data: Buffer) -> bool:
    return _open(part, data) is not None


def extract(leaf: Part, whole: Part, data: Buffer) -> bytes | None:
    """The encoded part for one leaf of `whole`. None unless `data` is that whole, and has such a leaf."""
    place = leaf.number - (whole.number << whole.level)
    if (opened := _open(whole, data)) is None or place >= opened[2]:
        return None
    tree, leaf_bytes, _, path = opened
    return head(leaf, leaf_bytes, 1) + leaf_of(data, place) + tree.path(place) + path
