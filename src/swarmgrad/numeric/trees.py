"""The Merkle tree over a gradient's pieces. A layer is its digests, joined, so one native call hashes it."""

from collections.abc import Iterable

from swarmgrad.crypto.merkle import EMPTY, NODE_KEY
from swarmgrad.numeric import _kernels

SIZE = len(EMPTY)


def top_and_paths(leaves: bytes, spans: Iterable[range]) -> tuple[bytes, list[bytes]]:
    """Each path has the digests that `top_of` needs beside a range of the leaves."""
    layers = [leaves]
    while len(below := layers[-1]) > SIZE:
        layers.append(_above(below))
    return layers.pop(), [_around(layers, span) for span in spans]


def top_of(leaves: bytes, start: int, count: int, path: bytes) -> bytes | None:
    """Of a tree with `count` leaves, from some at `start`. None if the path has another length."""
    layer, used = leaves, 0
    while count > 1:
        stop = start + len(layer) // SIZE
        middle = used + SIZE * (start & 1)
        if (end := middle + SIZE * (stop & 1 and stop < count)) > len(path):
            return None
        layer = _above(path[used:middle] + layer + path[middle:end])
        used, start, count = end, start >> 1, count + 1 >> 1
    return layer if used == len(path) else None


def _above(layer: bytes) -> bytes:
    return _kernels.nodes(layer + EMPTY[: len(layer) % (2 * SIZE)], NODE_KEY)


def _around(layers: list[bytes], span: range) -> bytes:
    found, start, stop = b"", span.start, span.stop
    for layer in layers if span else ():
        found += layer[SIZE * (start & ~1) : SIZE * start] + layer[SIZE * stop : SIZE * (stop + (stop & 1))]
        start, stop = start >> 1, stop + 1 >> 1
    return found
