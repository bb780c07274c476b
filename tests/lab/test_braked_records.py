"""A record's aggregate is what the optimizer took."""

from types import SimpleNamespace

import numpy as np
import pytest

from swarmgrad.lab.records import StepRecord
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision


@pytest.mark.parametrize("brakes", [False, True])
@pytest.mark.parametrize(("momentum", "taken"), [(0, "unbraked"), (-4, "aggregate")])
def test_a_record_has_the_least_and_the_most_that_sgd_takes(brakes, momentum, taken):
    spec, codec = OptimizerSpec("sgd", 1.0, 0.9, weight_decay=0, brakes=brakes), Codec(8, 1, Precision())
    packed = codec.slice(0, codec.encode(np.ones(8, "f"), b"key"), [1], 100.0, b"slice")
    (model := Model(spec, 8, np.zeros(8, "f"), 0)).arrays[1][:] = momentum
    model.apply(codec, [packed], (1.0,))
    view = SimpleNamespace(run=SimpleNamespace(optimizer=spec))
    record = SimpleNamespace(view=view, codec=codec, radii=(1.0,), slices=[SimpleNamespace(packed=packed)])
    expected = getattr(StepRecord, taken).func(record)
    assert -model.parameters - 0.9 * momentum == pytest.approx(expected, rel=0.01)
