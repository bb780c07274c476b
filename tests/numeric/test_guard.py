"""A guarded model takes the same steps as any other, and notices a changed bit on each path of the update."""

import numpy as np
import pytest

from swarmgrad.numeric import _kernels
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Rotten, checksum_of
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.specs import OptimizerSpec, Precision, Span

BUFFERS = 6
SPECS = {
    "adamw": lambda _: OptimizerSpec(average_decay=0.9),
    "short": lambda _: OptimizerSpec("sgd", short_momentum=True, brakes=True),
    "muon": lambda trainable: OptimizerSpec("muon", spans=(Span(64, rows=8), Span(trainable))),
    "flags": lambda trainable: OptimizerSpec("adam", flags=((trainable, trainable + 2),)),
}


@pytest.fixture(params=[(77, 1), (200_001, 1), (2_200_001, 2)], ids=["tiny", "pieces", "threads"])
def floats(request):
    before = _kernels.threads(0)
    _kernels.threads(request.param[1])
    yield request.param[0]
    _kernels.threads(before)


def model_of(name, floats):
    trainable, values = floats - BUFFERS, np.random.default_rng(0).standard_normal(floats, np.float32)
    return BoundedModel(SPECS[name](trainable), trainable, values, Radii.initial(floats, 10))


@pytest.mark.parametrize("name", SPECS)
def test_only_a_changed_bit_stops_a_guarded_model(name, floats):
    codec, plain, guarded = Codec(floats, 2, Precision(4, 4)), model_of(name, floats), model_of(name, floats)
    slices = codec.encode(np.random.default_rng(1).standard_normal(floats, np.float32), b"")
    guarded.guard(checksum_of(guarded.parameters))
    spare = np.empty(floats, np.float32)
    for _ in range(3):
        guarded.prepare_step(codec, slices, spare)  # As in a try that fails.
        step, spare = guarded.prepare_step(codec, slices, spare), guarded.parameters
        guarded.finish_step(step)
        assert step.preview.state_hash == plain.take_step(codec, slices)
    assert all(
        ours.tobytes() == true.tobytes() for ours, true in zip(guarded.arrays, plain.arrays, strict=True)
    )
    guarded.require_intact()
    guarded.arrays[1].view(np.uint8)[-1] ^= 1
    with pytest.raises(Rotten):
        guarded.prepare_step(codec, slices, spare)
