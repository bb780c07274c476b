"""A few steps with a known outcome. A peer that computed other bytes would sign them, and be banned."""

import numpy as np
from blake3 import blake3

from swarmgrad.errors import UserError
from swarmgrad.numeric.codec import Codec, Floats
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.pieces import BLOCK_FLOATS, Shape
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.numeric.trees import top_and_paths

EXPECTED = "32815e7588d3fbe6", "ec15ffa6a07cc5ca", "20fbe0a3273bbc9a"
EXPECTED_TOP = "871187cd08701bbc"
_CASES = (
    (Precision(3, 4, 8), OptimizerSpec(warmup_steps=2, decay_steps=4)),
    (Precision(2, 2, 2), OptimizerSpec("sgd", nesterov=True)),
    (Precision(2, 2, 2), OptimizerSpec("sgd", nesterov=True, short_momentum=True)),
)
_RADII = (1e9, 30.0, 0.25, 1e9)


def check_arithmetic() -> None:
    """Call once before signing anything. It takes a few milliseconds."""
    steps = tuple(transcript(Codec(4201, 2, bits), spec) for bits, spec in _CASES)
    if steps != EXPECTED or top_of_pieces() != EXPECTED_TOP:
        raise UserError(
            "this build's arithmetic differs from other peers': reinstall swarmgrad with CFLAGS unset"
        )


def transcript(codec: Codec, spec: OptimizerSpec) -> str:
    """A digest of all that is computed in four steps with six honest inputs and one of random bytes."""
    floats, columns, record = codec.floats, codec.columns, blake3()
    model = Model(spec, floats - floats // 10, _awkward_vector(floats, b"initial", 1))
    for step, radius in enumerate(_RADII):
        gradients = [_awkward_vector(floats, b"%d %d" % (step, peer), peer + 1) for peer in range(6)]
        inputs = [codec.encode(gradient, b"%d" % peer) for peer, gradient in enumerate(gradients)]
        slices = []
        for j in range(columns):
            held = [packed[j] for packed in inputs] + [blake3(b"%d" % j).digest(codec.size("input"))]
            tiles = [codec.tile(j, row, radius, b"tile") for row in (held[:1], held[1:3], held[3:])]
            final = codec.slice(j, [tile.data for tile in tiles], [1, 2, 4], radius, b"slice")
            carry = b"".join(held[3:])[: codec.size("carry")]
            kept = codec.tile(j, held[:3], radius, b"kept", carry, keep=True)
            for result in (*tiles, final, kept):
                record.update(bytes(result.data) + bytes(result.residue or b""))
                record.update(np.array([*result.lengths, result.norm], "<f8").tobytes())
            record.update(b"".join(held))
            slices.append(final.data)
        record.update(model.apply(codec, slices, radius))
    for array in model.arrays:
        record.update(array.tobytes())
    return record.hexdigest(8)


def top_of_pieces() -> str:
    """Of the tree over 19 pieces, each of three chunks of BLAKE3."""
    codec = Codec(100_000, 1, Precision(4, 4, 4), cut=lambda floats, _: Shape(floats, 1, 19, BLOCK_FLOATS))
    return top_and_paths(codec.leaves(0, [blake3().digest(codec.size("input"))]), ())[0][:8].hex()


def _awkward_vector(floats: int, label: bytes, scale: int) -> Floats:
    """Heavy tails, zeros, subnormal numbers and some that are not finite, from no library's random stream."""
    values: Floats = np.frombuffer(blake3(label).digest(2 * floats), "<i2") / np.float32(32768)
    values *= values * values * scale
    values[1000:1700] = 0
    bits = values.view(np.uint32)
    bits[2000:2700] &= 0x807FFFFF
    bits[3000:3020] |= 0x7F800000
    values[3020:3021] = np.inf
    return values
