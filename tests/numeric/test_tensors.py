"""A step skips exactly the weights that carry a mark, and lets only buffers with both signs cross zero."""

import numpy as np
import pytest

from swarmgrad.numeric import tensors
from swarmgrad.numeric.braking import STRIPE_FLOATS
from swarmgrad.numeric.codec import LARGEST, Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision, Span
from swarmgrad.numeric.tensors import Tensors
from swarmgrad.numeric.vectors import add_to_mean, can_be_packed, is_finite

WEIGHTS = (0, 1), (1, 70), (70, 75), (75, 900)


def step(model, update, columns=3):
    codec = Codec(len(update), columns, Precision())
    inputs = codec.encode(tensors.with_marks(update, tensors.unreached(update, model.tensors.weights)), b"")
    slices = [codec.slice(column, [part], [1], np.inf, b"") for column, part in enumerate(inputs)]
    model.apply(codec, slices, np.inf)


@pytest.mark.parametrize("name", ["sgd", "adam", "adamw"])
@pytest.mark.parametrize("idle", WEIGHTS)
def test_only_the_idle_weight_and_its_moments_stay(name, idle):
    values = np.random.default_rng(0).standard_normal(900, np.float32)
    model = Model(OptimizerSpec(name, spans=(Span(70), Span(900, decays=False))), 900, values.copy())
    model.tensors = Tensors(WEIGHTS)
    step(model, values)
    before, update = [array.copy() for array in model.arrays], np.where(np.arange(900) < 75, 0, values * 1e9)
    update[slice(*idle)] = -0.0
    step(model, update)
    for start, stop in WEIGHTS:
        for old, new in zip(before, model.arrays, strict=True):
            assert (old[start:stop].tobytes() == new[start:stop].tobytes()) == ((start, stop) == idle)
    assert model.skips == {idle[0]: 1}


def test_a_weight_is_idle_in_a_job_only_if_it_is_in_every_batch():
    total, parts = np.ones(3, np.float32), np.float32([[-0.0, -0.0, 0], [-0.0, 0, -0.0]])
    for place, part in enumerate(parts):
        add_to_mean(total, part, place, 2)
    assert tensors.unreached(total, [(0, 1), (1, 2), (2, 3), (0, 2)]) == [(0, 1)]


def test_a_variance_stays_positive_while_its_neighbour_crosses_zero():
    model = Model(OptimizerSpec(), 1, np.float32([0, 1, 1, -1, 1, 1, 1]))
    model.tensors = Tensors(buffers=((1, 3), (3, 5), (5, 7)))
    step(model, np.float32([0, 2, 0, -2, 2, 0, 2]), columns=1)
    assert model.parameters == pytest.approx([0, 1 / 16, 1, 1, -1, 1, 1 / 16], abs=0.05)


def test_no_stripe_depends_on_the_signs_in_another():
    values, border = np.ones(STRIPE_FLOATS + 9, np.float32), STRIPE_FLOATS
    values[-1] = -1
    edges = tensors.signed_edges(values, [(5, border + 9)])
    assert np.frombuffer(edges, np.int64).tolist() == [
        border,
        border + 9,
    ]


@pytest.mark.parametrize("place", [0, 98])
def test_the_range_ends_where_the_packing_begins_to_cut(place):
    values = np.zeros(99, np.float32)
    for value, fits in (-LARGEST, True), (1.001 * LARGEST, False), (-np.finfo("f").max, False):
        values[place] = value
        assert is_finite(values) and can_be_packed(values) == fits
