"""The native kernels, whose source is in native/. A size or setting that does not fit raises ValueError."""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric.codec import Aggregate, Floats
from swarmgrad.numeric.model import Update

_Shape = tuple[int, int]
"""Floats and columns."""

def measure(shape: _Shape, bits: int, /) -> tuple[int, int, int]:
    """The floats in a block, the blocks in a slice and the bytes in a packed slice."""

def encode(shape: _Shape, bits: int, vector: Floats, key: int, /) -> list[Buffer]: ...
def clip(
    shape: _Shape,
    column: int,
    bits: int,
    inputs: tuple[Buffer, ...],
    weights: tuple[int, ...],
    radius: float,
    result_bits: int,
    key: int,
    alike: bool,
    /,
) -> tuple[bytes, float, float]:
    """The packed result, the inputs' median distance from it, and its length.

    `alike` tries the plain mean first, which is quicker if no input turns out to be cut.
    """

def gap(shape: _Shape, column: int, bits: int, packed: Buffer, values: Floats, /) -> tuple[float, float]:
    """The distance of one column's values from the packed intervals, and their length."""

def decode(shape: _Shape, column: int, bits: int, packed: Buffer, out: Floats, /) -> None: ...
def project(shape: _Shape, bits: int, slices: tuple[Buffer, ...], longest: float, /) -> bytes:
    """For each slice, as a double, the factor that shortens it to at most `longest`."""

def aggregate(aggregate: Aggregate, out: Floats, /) -> None: ...
def update(updates: tuple[Update, ...], on_piece: Callable[[memoryview], object], /) -> None:
    """Make all the updates to one piece of the vector after another.

    `on_piece` is shown each piece's new parameters, in memory that it must not keep.
    """

def builds() -> list[str]:
    """The builds that this processor can run. The last is the fastest, and the default."""

def use_build(name: str, /) -> None:
    """Switch the whole process to another build, for tests and benchmarks."""
