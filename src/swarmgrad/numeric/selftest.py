"""A few steps with a known outcome. A peer that computed other bytes would sign them, and be convicted."""

import numpy as np
from blake3 import blake3

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Codec, Floats
from swarmgrad.numeric.inputs import pack_update
from swarmgrad.numeric.pieces import BLOCK_FLOATS, Shape
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.slices import compute_slice
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.numeric.trees import top_and_paths

EXPECTED = "fe718d7bc3997367", "d9063ce3f12494a9", "b71ba71ccec61011"
EXPECTED_TOP = "871187cd08701bbc"
_CASES = (
    (Precision(3, 8), OptimizerSpec(warmup_steps=2, decay_steps=4)),
    (Precision(2, 2), OptimizerSpec("sgd", nesterov=True)),
    (Precision(2, 2), OptimizerSpec("sgd", nesterov=True, short_momentum=True)),
)
_FIRST_RADIUS, _SCALES = 30.0, (1, 2.0**-6, 2.0**10, 1)
"""The updates of the four steps fit the radii, fall far short of them, and are clipped and projected."""


def check_arithmetic() -> None:
    """Call once before signing anything. It takes a few milliseconds."""
    steps = tuple(transcript(Codec(4201, 2, bits), spec) for bits, spec in _CASES)
    if steps != EXPECTED or top_of_pieces() != EXPECTED_TOP:
        raise UserError(
            "this build's arithmetic differs from other peers': reinstall swarmgrad with CFLAGS unset"
        )


def transcript(codec: Codec, spec: OptimizerSpec) -> str:
    """A digest of all that is computed in four steps with three updates. The last has random bytes too."""
    floats, record = codec.floats, blake3()
    initial, radii = _awkward_vector(floats, b"initial", 1), Radii.initial(floats, _FIRST_RADIUS)
    model = BoundedModel(spec, floats - floats // 10, initial, radii)
    for step, scale in enumerate(_SCALES):
        names = [b"%d %d" % (step, crew) for crew in range(3)]
        updates = [pack_update(codec, name, _awkward_vector(floats, name, scale)) for name in names]
        slices = []
        for column in range(codec.columns):
            inputs = [update.inputs[column] for update in updates]
            inputs += [Blob.of(blake3(b"%d" % column).digest(codec.size("input")))] * (step == 3)
            batches = [3, 2, 2, 1][: len(inputs)]
            slices.append(compute_slice(codec, model.radii, names[0], column, inputs, batches, 8).data)
        record.update(b"".join([*(update.root for update in updates), *slices]))
        record.update(model.take_step(codec, slices) + model.radii.to_bytes())
    for array in model.arrays:
        record.update(array.tobytes())
    return record.hexdigest(8)


def top_of_pieces() -> str:
    """Of the tree over 19 pieces, each of three chunks of BLAKE3."""
    codec = Codec(100_000, 1, Precision(4, 4), cut=lambda floats, _: Shape(floats, 1, 19, BLOCK_FLOATS))
    return top_and_paths(codec.leaves(0, [blake3().digest(codec.size("input"))]), ())[0][:8].hex()


def _awkward_vector(floats: int, label: bytes, scale: float) -> Floats:
    """Heavy tails, zeros, subnormal numbers and some that are not finite, from no library's random stream."""
    values: Floats = np.frombuffer(blake3(label).digest(2 * floats), "<i2") / np.float32(32768)
    values *= values * values * scale
    values[1000:1700] = 0
    bits = values.view(np.uint32)
    bits[2000:2700] &= 0x807FFFFF
    bits[3000:3020] |= 0x7F800000
    values[3020:3021] = np.inf
    return values
