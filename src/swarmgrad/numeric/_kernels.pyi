"""The native kernels, whose source is in native/. A size or setting that does not fit raises ValueError."""

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric.codec import Floats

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
    /,
) -> tuple[bytes, float, float]:
    """The packed result, the inputs' median distance from it, and its length."""

def gap(shape: _Shape, column: int, bits: int, packed: Buffer, values: Floats, /) -> tuple[float, float]:
    """The distance of one column's values from the packed intervals, and their length."""

def decode(shape: _Shape, column: int, bits: int, packed: Buffer, out: Floats, /) -> None: ...
def aggregate(
    shape: _Shape, bits: int, slices: tuple[Buffer, ...], longest: float, out: Floats, /
) -> None: ...
def apply(
    shape: _Shape,
    bits: int,
    slices: tuple[Buffer, ...],
    longest: float,
    settings: tuple[bool, float, float, float, float, float],
    step: int,
    trainable: int,
    parameters: Floats,
    moments: Floats,
    /,
) -> None:
    """Settings are whether this is AdamW or SGD, then rate, weight decay, momentum, beta2 and epsilon."""

def builds() -> list[str]:
    """The builds that this processor can run. The last is the fastest, and the default."""

def use_build(name: str, /) -> None:
    """Switch the whole process to another build, for tests and benchmarks."""
