"""The native kernels, whose source is in native/. A size or setting that does not fit raises ValueError."""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric.codec import Aggregate, Floats
from swarmgrad.numeric.model import Update
from swarmgrad.numeric.pieces import Shape

def measure(shape: Shape, bits: int, /) -> tuple[int, int, int]:
    """The floats in a block, the blocks in a slice and the bytes in a packed slice."""

def encode(
    shape: Shape, bits: int, vector: Floats, key: int, columns: tuple[int, ...], /
) -> list[Buffer]: ...
def mix(
    shape: Shape, column: int, parts: tuple[tuple[Buffer, int, float], ...], bits: int, key: int, /
) -> tuple[bytes, bytes]:
    """Pack the sum of some parts, each given as packed bytes, their bits and their share.

    After it come doubles: each part's square and its product with the sum, then the sum's square.
    """

def decode(shape: Shape, column: int, bits: int, packed: Buffer, out: Floats, /) -> None: ...
def lengths(shape: Shape, bits: int, slices: tuple[Buffer, ...], by_piece: bool, /) -> bytes:
    """A double for each slice, or for each piece."""

def aggregate(aggregate: Aggregate, start: int, stop: int, out: Floats, /) -> None: ...
def length(aggregate: Aggregate, floats: int, /) -> float:
    """The norm of its first so many floats."""

def update(
    updates: tuple[Update, ...], on_piece: Callable[[memoryview], object] | None, summed: bool, /
) -> tuple[int, int, int]:
    """Make all the updates to one piece of the vector after another.

    `on_piece` is shown each piece's new parameters, in memory that it must not keep. Without it the pieces
    are shared among threads. If `summed`, it returns the checksums that native/kernels.h calls `Sums`.
    """

def leaves(shape: Shape, first: int, bits: int, inputs: tuple[tuple[Buffer, bytes], ...], /) -> bytes:
    """The BLAKE3 digest of each piece in the inputs to the columns from `first` on, under its input's key."""

def nodes(pairs: bytes, key: bytes, /) -> bytes:
    """The keyed BLAKE3 digest of each 64 bytes."""

def checksum(words: Buffer, first: int, /) -> int:
    """Of 32-bit words, numbered from `first`. Those of a vector's parts add up to its own, modulo 2**64."""

def all_within(values: Floats, limit: float, /) -> bool: ...
def add(total: Floats, part: Floats, begins: bool, divisor: float, /) -> bool:
    """Returns whether the part holds a value that is not finite."""

def threads(count: int, /) -> int:
    """Set how many threads a kernel may use, unless `count` is 0, and return that number."""

def wholes(x: Floats, rows: int, columns: int, by_rows: bool, out: Floats, units: Floats, /) -> None:
    """Round each row or each column of a flattened matrix to whole numbers, about 4,080 long together."""

def builds() -> list[str]:
    """The builds that this processor can run. The last is the fastest, and the default."""

def use_build(name: str, /) -> None:
    """Switch the whole process to another build, for tests and benchmarks."""
