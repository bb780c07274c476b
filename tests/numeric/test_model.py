from functools import partial

import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model, learning_rate
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.sync import stripes

FLOATS = 70_001
RADIUS = 200.0
CODEC = Codec(FLOATS, 3, Precision(8, 8))
SPECS = [
    OptimizerSpec(name, 0.01, weight_decay=0.1, warmup_steps=3, decay_steps=12, nesterov=nesterov)
    for name, nesterov in (("adamw", False), ("sgd", False), ("sgd", True))
]
SHORT = replace(SPECS[2], short_momentum=True)
ADAM = replace(SPECS[0], name="adam")


def normal(seed):
    return np.random.default_rng(seed).standard_normal(FLOATS, dtype=np.float32)


def slices(step):
    """Every other step is long enough to be projected."""
    return CODEC.encode(normal(100 + step) * np.float32(0.1 + step % 2), b"")


@pytest.fixture
def torch():
    """On one thread, since on a busy machine its threads spend minutes waiting for each other."""
    torch = pytest.importorskip("torch")
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield torch
    torch.set_num_threads(threads)


def moves(torch, spec, steps, slices_at):
    """How far torch's optimizer moves the weights, and how far ours does."""
    model, weights = Model(spec, FLOATS, normal(0)), torch.tensor(normal(0))
    if spec.name != "sgd":
        kind = torch.optim.AdamW if spec.name == "adamw" else torch.optim.Adam
        optimizer = kind([weights], betas=(spec.momentum, spec.beta2), eps=spec.epsilon)
    else:
        optimizer = torch.optim.SGD([weights], momentum=spec.momentum, nesterov=spec.nesterov)
    for step in range(steps):
        optimizer.param_groups[0].update(lr=learning_rate(spec, step), weight_decay=spec.weight_decay)
        weights.grad = torch.tensor(CODEC.aggregate(slices_at(step), RADIUS))
        optimizer.step()
        model.apply(CODEC, slices_at(step), RADIUS)
    assert model.step == steps
    return weights.numpy() - normal(0), model.parameters - normal(0)


@pytest.mark.parametrize(
    ("spec", "tolerance"), [(SPECS[0], 4e-4), (SPECS[1], 1e-5), (SPECS[2], 1e-5), (SHORT, 4e-3), (ADAM, 6e-4)]
)
def test_steps_agree_with_torch(torch, spec, tolerance):
    theirs, ours = moves(torch, spec, 15, slices)
    np.testing.assert_allclose(ours, theirs, atol=tolerance)
    assert ours @ theirs / (theirs @ theirs) == pytest.approx(1, abs=1e-4)


def test_short_moments_follow_changes_below_their_last_bit(torch):
    """Rounded to the nearest, the square would never fall after the gradients shrink."""
    loud, quiet = (CODEC.encode(normal(1) * np.float32(scale), b"") for scale in (0.1, 0.01))
    spec = OptimizerSpec(momentum=0.999, beta2=0.999, weight_decay=0)
    theirs, ours = moves(torch, spec, 1500, lambda step: loud if step < 100 else quiet)
    assert ours @ theirs / (theirs @ theirs) == pytest.approx(1, abs=0.005)
    assert np.linalg.norm(ours - theirs) < 0.08 * np.linalg.norm(theirs)


@pytest.mark.parametrize("short", [False, True])
@pytest.mark.parametrize(
    ("pace", "slope", "counted"),
    [(-8, 0.5, 0.5), (-8, 1.5, 1.5), (-8, 1000, 2), (-1, 1000, 1.5), (0, 1000, 1), (8, 1000, 1)],
)
def test_what_the_projection_cuts_off_can_only_slow_the_momentum(pace, slope, counted, short):
    """Each slice has a radius of 4. The first holds a weight, and the second a buffer."""
    spec = OptimizerSpec("sgd", 1.0, 0.5, weight_decay=0, short_momentum=short, brakes=True)
    codec, model = Codec(2, 2, Precision()), Model(spec, 1, np.float32([pace, 100]))
    model.adopt(model.preview(codec, codec.encode(np.float32([pace, 0]), b""), 100, np.empty(2, np.float32)))
    step = codec.encode(np.float32([slope, 1000]), b"")
    preview = model.preview(codec, step, 4, np.empty(2, np.float32))
    assert model.apply(codec, step, 4) == preview.state_hash
    assert model.parameters == pytest.approx([-pace / 2 - counted, 99], abs=0.1)


def test_braking_spares_the_buffers_of_its_slice_and_obeys_clip_norm():
    codec, spec = Codec(2, 1, Precision()), OptimizerSpec("sgd", 1.0, 0.5, weight_decay=0, brakes=True)
    for clip_norm, counted in (0, 1.2), (0.9, 0.9):
        model = Model(replace(spec, clip_norm=clip_norm), 1, np.float32([0, 100]))
        model.arrays[1][:] = -8
        model.apply(codec, codec.encode(np.float32([30, 40]), b""), 4)
        assert model.parameters == pytest.approx([4 - counted, 99.2], abs=0.05)


def test_no_two_slices_move_braking_sgd_farther_apart_than_the_radius():
    """Both lean a little against a long momentum, and mostly to opposite sides of it."""
    codec, ends = Codec(2, 1, Precision()), []
    for side in -1000, 1000:
        model = Model(OptimizerSpec("sgd", 1.0, 0.9, weight_decay=0, brakes=True), 2, np.zeros(2, np.float32))
        model.arrays[1][:] = -10, 0
        model.apply(codec, codec.encode(np.float32([150, side]), b""), 2)
        ends.append(model.parameters)
    assert 1.9 < np.linalg.norm(ends[0] - ends[1]) <= 2


@pytest.mark.parametrize("settings", [{}, {"short_momentum": True}, {"clip_norm": 600}], ids=str)
@pytest.mark.parametrize("columns", [1, 3, 7])
def test_braking_moves_a_stripe_alike_whatever_the_others_hold(columns, settings):
    floats, random = CHUNK_BYTES // 2 + 5000, np.random.default_rng(0)
    codec, slope = Codec(floats, columns, Precision()), random.standard_normal(floats, np.float32)
    slices = codec.encode(slope, b"")

    def moved(held, brakes=True):
        spec = OptimizerSpec("sgd", 1.0, 0.9, brakes=brakes, **settings)
        model, first = Model(spec, floats - 100, np.zeros(floats, np.float32)), codec.encode(-slope / 8, b"")
        model.apply(codec, first, 1e9)
        for array in model.arrays:
            array[: held.start] = array[held.stop :] = 0
        model.apply(codec, slices, (2000 if brakes else 1000) / columns**0.5)
        return model.parameters

    whole, unbraked = (moved(slice(0, floats), brakes) for brakes in (True, False))
    for stripe in stripes.cut(floats):
        assert np.array_equal(moved(stripe)[stripe], whole[stripe])
        assert not np.array_equal(unbraked[stripe], whole[stripe])


def test_the_rate_warms_up_and_decays():
    spec = OptimizerSpec(learning_rate=1.0, warmup_steps=2, decay_steps=6, final_rate_share=0.2)
    assert [learning_rate(spec, step) for step in range(8)] == pytest.approx(
        [0.5, 1, 1, 0.8, 0.6, 0.4, 0.2, 0.2]
    )
    assert learning_rate(OptimizerSpec(learning_rate=1.0), 10**9) == 1.0
    assert learning_rate(OptimizerSpec(learning_rate=1.0, warmup_steps=5, decay_steps=5), 5) == pytest.approx(
        0.1
    )


@pytest.mark.parametrize("trainable", [0, 1, 40_003, FLOATS - 1])
def test_buffers_bypass_the_optimizer(trainable):
    model, whole = Model(SPECS[0], trainable, normal(0)), Model(SPECS[0], FLOATS, normal(0))
    model.apply(CODEC, slices(1), RADIUS)
    whole.apply(CODEC, slices(1), RADIUS)
    assert np.array_equal(model.parameters[:trainable], whole.parameters[:trainable])
    step = CODEC.aggregate(slices(1), RADIUS)
    held = (step / normal(0) >= 1) & (step / normal(0) <= 64)
    expected = np.where(held, normal(0) / 16, normal(0) - step)
    assert np.array_equal(model.parameters[trainable:], expected[trainable:])


@pytest.mark.parametrize("share", [0.2, 0.7, 1, 1.3])
def test_flags_reach_zero_or_one_with_any_share_of_their_step_and_in_a_preview(share):
    codec, target = Codec(3, 1, Precision()), np.array([0, 1, 0.25], np.float32)
    model = Model(replace(SPECS[0], flags=((0, 2),)), 0, np.array([1, 0, 1], np.float32))
    for _ in range(4):
        step = codec.encode((model.parameters - target) * np.float32(share), b"")
        preview = model.preview(codec, step, RADIUS, np.empty(3, np.float32))
        assert model.apply(codec, step, RADIUS) == preview.state_hash == model.state_hash()
    assert model.parameters[:2].tolist() == [0, 1] and 0 < model.parameters[2] < 1


@pytest.mark.parametrize("stride", [1, 0.25])
def test_a_supposed_flag_can_count_on_in_both_directions(stride):
    codec, step = Codec(2, 1, Precision()), np.array([-stride, stride], np.float32)
    model = Model(replace(SPECS[0], flags=((0, 2),)), 0, np.array([1, 0], np.float32))
    for _ in range(8):
        model.apply(codec, codec.encode(step, b""), RADIUS)
    assert model.parameters == pytest.approx([1 + 8 * stride, -8 * stride], rel=0.05)


def follow(start, target, momentum, steps):
    """Buffers that each batch moves towards `target`, through two roundings at four bits."""
    codec, model = Codec(len(start), 1, Precision(4, 4)), Model(SPECS[0], 0, start.copy())
    for step in range(steps):
        seed = b"%d" % step
        inputs = codec.encode(momentum * (model.parameters - target), seed)
        model.apply(codec, [codec.slice(0, inputs, [1], 1e30, seed)], 1e30)
        yield model.parameters


@pytest.mark.parametrize("momentum", [0.1, 1.0])
def test_variances_of_any_size_stay_positive_and_arrive(momentum):
    target = np.float32(10) ** np.random.default_rng(0).uniform(-3, 3, 4096).astype(np.float32)
    for variances in follow(np.ones(4096, np.float32), target, momentum, 200):
        assert (variances > 0).all()
    assert np.median(abs(variances / target - 1)) < 1e-4


def test_a_running_mean_can_change_its_sign():
    *_, means = follow(normal(0), -normal(0), 0.1, 100)
    np.testing.assert_allclose(means, -normal(0), rtol=0.01)


@pytest.mark.parametrize("spec", SPECS)
def test_values_that_no_batch_touches_move_as_in_torch(torch, spec):
    touched, codec = (
        np.resize(np.repeat([True, False, False], 5), FLOATS),
        Codec(FLOATS, 3, Precision(4, 4)),
    )
    model, weights = Model(spec, FLOATS, normal(0)), torch.tensor(normal(0))
    sgd = partial(torch.optim.SGD, momentum=spec.momentum, nesterov=spec.nesterov)
    make = torch.optim.AdamW if spec.name == "adamw" else sgd
    optimizer = make([weights], weight_decay=spec.weight_decay)
    for step in range(10):
        optimizer.param_groups[0]["lr"], weights.grad = learning_rate(spec, step), torch.zeros(FLOATS)
        optimizer.step()
        model.apply(codec, codec.encode(normal(step + 1) * touched, b"%d" % step), RADIUS)
    np.testing.assert_allclose(model.parameters[~touched], weights.numpy()[~touched], rtol=1e-6)


def test_the_moments_of_a_small_value_owe_nothing_to_its_neighbours():
    quiet, loud = (Model(SPECS[0], FLOATS, normal(0)) for _ in range(2))
    tiny = np.resize(np.float32([1e-7, 0]), FLOATS)
    for step in range(20):
        for model, gradient in (quiet, tiny), (loud, tiny + (tiny == 0)):
            model.apply(CODEC, CODEC.encode(gradient, b"%d" % step), 1e9)
    moves = [(model.parameters - normal(0))[::2] for model in (quiet, loud)]
    np.testing.assert_allclose(*moves, atol=0.05 * abs(moves[0]).mean())


@pytest.mark.parametrize("spec", [*SPECS, SHORT])
def test_the_arrays_are_the_complete_state(spec):
    first = Model(spec, FLOATS - 5, normal(0))
    first.apply(CODEC, slices(0), RADIUS)
    second = Model(spec, FLOATS - 5, np.zeros(FLOATS, np.float32), step=first.step)
    for target, source in zip(second.arrays, first.arrays, strict=True):
        target[:] = source
    assert first.apply(CODEC, slices(1), RADIUS) == second.apply(CODEC, slices(1), RADIUS)


def test_the_state_hash_covers_the_parameters():
    model = Model(SPECS[0], FLOATS - 5, normal(0))
    returned = model.apply(CODEC, slices(0), RADIUS)
    assert returned == model.state_hash() == blake3(model.parameters.astype("<f4").tobytes()).digest()


def test_a_refused_step_changes_nothing():
    model = Model(SPECS[0], FLOATS, normal(0))
    with pytest.raises(ValueError):
        model.apply(CODEC, [*slices(0)[:2], b""], RADIUS)
    assert model.step == 0 and np.array_equal(model.parameters, normal(0))


@pytest.mark.parametrize("spec", [*SPECS, SHORT])
@pytest.mark.parametrize("byte", [0x00, 0x7F, 0x80, 0xFF])
def test_hostile_slices_leave_the_state_finite(spec, byte):
    model = Model(spec, FLOATS - 5, normal(0))
    for _ in range(20):
        model.apply(CODEC, [bytes([byte]) * CODEC.size("slice")] * 3, 1e300)
    assert all(np.isfinite(array).all() for array in model.arrays)


@pytest.mark.parametrize("spec", [*SPECS, SHORT])
@pytest.mark.parametrize("floats", [100, 300_001])
def test_previews_lead_to_the_same_bytes_as_steps_in_place(spec, floats):
    """Layouts change from step to step, some previews are dropped, and two buffers take turns."""
    chance = np.random.default_rng(0)
    start, spare = chance.standard_normal((2, floats), np.float32)
    plain, ahead = (Model(spec, floats - 7, start.copy()) for _ in range(2))
    for way in ["adopt", "adopt", "retry", "drop", "adopt", "apply", "adopt", "read", "adopt"]:
        codec = Codec(floats, int(chance.choice([1, 3, 3000])), Precision(4, 4))
        right, wrong = (codec.encode(chance.standard_normal(floats, np.float32), b"") for _ in range(2))
        if way in ("retry", "drop"):
            ahead.preview(codec, wrong, RADIUS, spare)
        if way == "read":
            assert np.array_equal(ahead.arrays[1], plain.arrays[1])
        state_hash = plain.apply(codec, right, RADIUS)
        if way in ("drop", "apply"):
            ahead.apply(codec, right, RADIUS)
        else:
            preview, spare = ahead.preview(codec, right, RADIUS, spare), ahead.parameters
            assert preview.state_hash == state_hash != ahead.state_hash()
            ahead.adopt(preview)
        assert ahead.state_hash() == plain.state_hash() == state_hash
    assert [array.tobytes() for array in ahead.arrays] == [array.tobytes() for array in plain.arrays]
    with pytest.raises(ValueError):
        ahead.adopt(preview)
