"""Adds up the inputs of one column into its slice."""

from collections.abc import Sequence

from swarmgrad.crypto.hashing import Blob
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.threads import blob_of

MOST_RADII = 4
"""An input is clipped only where it would move the slice by about this many radii all by itself.

That is far outside the ball that the slice is projected into, so the slice still shows how much room the
input needed. Tighter clipping only lost true gradients (journal/slices.md).
"""


def compute_slice(
    codec: Codec,
    radii: Radii,
    name: bytes,
    column: int,
    inputs: Sequence[Blob],
    batches: Sequence[int],
    divisor: int,
) -> Blob:
    """The sum of the inputs by the run's robust rule, each weighted by its `batches` over `divisor`.

    `name` is the name of the slice's job, which seeds the rounding. The blob's digest is the slice's root.
    """
    if not batches or min(batches) < 1 or sum(batches) > divisor:
        raise ValueError("each input needs a batch, and together they may have no more than the divisor")
    distance = MOST_RADII * radii.of_column(codec, column) * divisor / max(batches)
    packed = [blob.data for blob in inputs]
    return blob_of(codec.slice(column, packed, batches, distance, name, divisor))
