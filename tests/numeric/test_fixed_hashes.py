"""Peers agree only if these digests are the same on every machine. Changing one changes the run format."""

import struct

import numpy as np
import pytest
from blake3 import blake3

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision

CASES = {
    (1, 3, (4, 4, 8), "adamw"): "54100cd94cb941fb",
    (100, 2, (4, 4, 4), "sgd"): "6776f804c6807cd6",
    (40_001, 3, (4, 4, 8), "adamw"): "412b9254c8e570e1",
    (40_001, 1, (8, 8, 8), "sgd"): "99c7d0770107c4e2",
}


def vector(floats, label):
    """Heavy tails, a run of zeros and a run of subnormal numbers, from no library's random stream."""
    values = np.frombuffer(blake3(label).digest(2 * floats), "<i2").astype(np.float32) / 32768
    values *= values * values
    values[1000:1700] = 0
    values[2000:2700] *= np.float32(2.0**-130)
    return values


def transcript(floats, columns, bits, optimizer):
    codec, record = Codec(floats, columns, Precision(*bits)), blake3()
    spec = OptimizerSpec(optimizer, warmup_steps=2, decay_steps=4)
    model = Model(spec, floats - floats // 10, vector(floats, b"initial"))
    for step, radius in enumerate([1e9, 30.0, 0.25, 1e9]):
        gradients = [vector(floats, b"%d %d" % (step, peer)) * np.float32(peer + 1) for peer in range(6)]
        inputs = [codec.encode(gradient, b"%d" % peer) for peer, gradient in enumerate(gradients)]
        slices = []
        for j in range(columns):
            held = [packed[j] for packed in inputs] + [blake3(b"%d" % j).digest(codec.size("input"))]
            tiles = [codec.tile(j, row, radius, b"tile") for row in (held[:1], held[1:3], held[3:])]
            final = codec.slice(j, [tile.data for tile in tiles], [1, 2, 4], radius, b"slice")
            for result in (*tiles, final):
                record.update(bytes(result.data) + struct.pack("<dd", result.spread, result.norm))
            record.update(b"".join(held) + struct.pack("<d", codec.gap(j, gradients[1], held[0], b"0")))
            slices.append(final.data)
        record.update(model.apply(codec, slices, radius))
    for array in model.arrays:
        record.update(array.astype("<f4").tobytes())
    return record.hexdigest(8)


@pytest.mark.parametrize("case", CASES, ids=str)
def test_four_steps_give_the_published_bytes(case):
    assert transcript(*case) == CASES[case]
