"""A short linear summary of a vector that keeps lengths and distances to about one percent.

Calibration compares many gradients. Sketches let it do so without holding any of them, and unlike a
sample of coordinates they cannot miss the few busy ones that make up much of a gradient's length.
"""

from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import digest
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.draws import draw_integers

WIDTH = 1 << 14
WINDOWS = 1 << 16
FLOAT64_TOLERANCE = 1e-8
"""Between machines. A few values' last digits stay under this, and any part in float32 does not."""

Sketch = NDArray[np.float64]


class Summary(NamedTuple):
    """What is kept of a gradient."""

    sketch: Sketch
    digest: bytes
    """Empty for a task in float64, whose last digits may differ."""

    def difference(self, other: "Summary") -> float:
        """The distance to `other`, relative to its length."""
        return length(self.sketch - other.sketch) / (length(other.sketch) or 1)


def is_wide(task: Task) -> bool:
    return task.in_float64 and not task.bit_reproducible


def summarize(task: Task, gradient: Vector) -> Summary:
    return Summary(sketch(gradient), b"" if is_wide(task) else vector_digest(gradient))


def reference_of(gradient: Summary, floats: int) -> bytes:
    """What a run file keeps of it."""
    if not np.isfinite(gradient.sketch).all():
        return b""  # Machines differ in the bytes of a NaN.
    return gradient.digest or gradient.sketch.reshape(-1, floats).sum(0).astype("<f4").tobytes()


def matches(task: Task, reference: bytes, other: bytes) -> bool:
    if reference == other or len(reference) != len(other) or not is_wide(task):
        return reference == other
    ours, theirs = (np.frombuffer(data, "<f4").astype(np.float64) for data in (reference, other))
    return relative_distance(ours, theirs) <= FLOAT64_TOLERANCE


def vector_digest(vector: Vector) -> bytes:
    return digest(np.ascontiguousarray(vector).data.cast("B"))


def sketch(vector: Vector) -> Sketch:
    """The sum of the vector's chunks, with each float's sign flipped at random."""
    total = np.zeros(WIDTH)
    with np.errstate(invalid="ignore"):  # Opposite infinities give NaN, which the caller looks for.
        for span, signs in signed_chunks("sketch", len(vector)):
            total[: len(signs)] += vector[span] * signs
    return total


def length(values: Sketch | Vector) -> float:
    return float(np.sqrt(np.square(values).sum()))


def signed_chunks(purpose: str, floats: int) -> Iterator[tuple[slice, Vector]]:
    """Spans that cover a vector, each with signs that `purpose` fixes."""
    starts = range(0, floats, WIDTH)
    for start, window in zip(starts, draw_integers(purpose, 0, len(starts), WINDOWS).tolist(), strict=True):
        size = min(WIDTH, floats - start)
        yield slice(start, start + size), _signs()[window : window + size]


@cache
def _signs() -> Vector:
    return np.asarray(2 * draw_integers("signs", 0, WINDOWS + WIDTH, 2) - 1, np.float32)


def relative_distance(values: Sketch | Vector, reference: Sketch | Vector) -> float:
    return length(values - reference) / (length(reference) or 1)
