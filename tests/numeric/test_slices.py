"""The arithmetic of a step: inputs under one root, slices, and the radii that bound them."""

import numpy as np
import pytest
from blake3 import blake3

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.aggregation import aggregation_rule, mean, trimmed_mean
from swarmgrad.numeric.braking import with_brakes
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.inputs import input_opens, pack_update
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.radii import CAP, FLOOR, Radii
from swarmgrad.numeric.slices import compute_slice
from swarmgrad.numeric.specs import OptimizerSpec, Precision

PLAIN = OptimizerSpec("sgd", 1.0, 0.0, weight_decay=0)
norm = np.linalg.norm


def codec_of(floats, columns, bits=8, rule=None):
    return Codec(floats, columns, Precision(bits, bits), rule)


def noise(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def slices_of(codec, radii, updates, batches, divisor, step=0):
    packed = [pack_update(codec, derive("update", step, n), update) for n, update in enumerate(updates)]
    columns = enumerate(zip(*(update.inputs for update in packed), strict=True))
    made = [
        compute_slice(codec, radii, derive("slice", step, j), j, at, batches, divisor) for j, at in columns
    ]
    assert all(blob.digest == digest(blob.data) for blob in made)
    return [blob.data for blob in made]


def take_step(model, codec, radii, slices):
    model.apply(codec, slices, radii.published(codec, model.spec))
    return radii.after(codec, slices)


@pytest.mark.parametrize(("floats", "bits"), [(17, 8), (4001, 4), (100_003, 2)])
def test_an_update_has_one_root_for_any_number_of_columns_and_each_input_opens(floats, bits):
    roots, update = set(), noise(floats)
    for columns in 1, 2, 7, codec_of(floats, 1).shape.pieces:
        root, inputs, paths = pack_update(codec := codec_of(floats, columns, bits), b"job", update)
        assert all(input_opens(codec, b"job", root, j, paths[j], inputs[j].data) for j in range(columns))
        roots.add(root)
    assert len(roots) == 1


def test_nothing_but_the_true_input_opens():
    codec = codec_of(1000, 3, 4)
    root, inputs, paths = pack_update(codec, b"job", noise(1000))
    assert len(codec.shape.span(0)) < codec.shape.widest, "the first column should have padding"
    path, data = paths[0], bytes(inputs[0].data)

    def changed(text):
        flips = (text[:at] + bytes([text[at] ^ 1]) + text[at + 1 :] for at in range(len(text)))
        return [b"", text[:-1], text + bytes(32), *flips]

    assert not any(input_opens(codec, b"job", root, 0, path, other) for other in changed(data))
    assert not any(input_opens(codec, b"job", root, 0, other, data) for other in changed(path))
    assert not any(input_opens(codec, b"job", root, column, path, data) for column in (-1, 1, 2, 3))
    assert not input_opens(codec, b"another job", root, 0, path, data)


@pytest.mark.parametrize("rule", [None, mean])
@pytest.mark.parametrize("divisor", [8, 32, 1 << 16])
def test_a_slice_weighs_each_input_by_its_batches_over_the_divisor(divisor, rule):
    codec, updates, batches = codec_of(4001, 3, rule=rule), noise(3, 4001), [4, 3, 1]
    slices = slices_of(codec, Radii.initial(4001, 200), updates, batches, divisor)
    expected = batches @ updates / divisor
    assert norm(codec.aggregate(slices, 1e9) - expected) < 0.04 * norm(expected)


@pytest.mark.parametrize("batches", [[], [0], [5]])
def test_batches_that_do_not_fit_the_divisor_are_refused(batches):
    codec = codec_of(64, 1)
    inputs = pack_update(codec, b"", noise(64)).inputs[: len(batches)]
    with pytest.raises(ValueError, match="divisor"):
        compute_slice(codec, Radii.initial(64, 1), b"", 0, inputs, batches, 4)


def test_a_loud_input_keeps_its_weight_if_the_slice_has_room_for_it():
    codec, radii, updates = codec_of(4001, 3), Radii.initial(4001, 200), noise(64, 4001)
    updates[0] *= 64
    slices = slices_of(codec, radii, updates, [1] * 64, 64)
    applied = codec.aggregate(slices, radii.published(codec, PLAIN))
    assert applied @ updates[0] / (updates.mean(0) @ updates[0]) == pytest.approx(1, abs=0.01)


@aggregation_rule
def median(values, weights, radius):
    return np.median(values, axis=0)


@pytest.mark.parametrize(("rule", "least"), [(None, 0.04), (trimmed_mean, 0.99), (median, 0.99)])
def test_a_robust_rule_lets_no_single_input_erase_the_others(rule, least):
    codec, radii, updates = codec_of(4096, 2, rule=rule), Radii.initial(4096, 200), np.ones((8, 4096), "f4")
    updates[0] = 1e9 * (-1) ** np.arange(4096)
    slices = slices_of(codec, radii, updates, [1] * 8, 8)
    assert least < codec.aggregate(slices, radii.published(codec, PLAIN)).mean() < 1.01


@pytest.mark.parametrize(("floats", "bits"), [(9, 8), (4001, 4), (100_003, 2)])
def test_the_radii_follow_each_pieces_length_whatever_the_columns(floats, bits):
    vector, found = noise(floats) * (np.arange(floats) > 0), set()
    for columns in 1, 4, 9:
        slices = (codec := codec_of(floats, columns, bits)).encode(vector, b"")
        piece = np.arange(floats) // codec.shape.width % codec.shape.pieces
        expected = np.sqrt(np.bincount(piece, codec.aggregate(slices, 1e9) ** 2))
        assert codec.piece_lengths(slices) == pytest.approx(expected, rel=1e-5, abs=0)
        found.add(Radii.initial(floats, 100).after(codec, slices).to_bytes())
    assert len(found) == 1


@pytest.mark.parametrize("spec", [PLAIN, with_brakes(OptimizerSpec("sgd", 1.0, 0.5, weight_decay=0))])
def test_forged_slices_stay_within_half_the_published_radii_which_change_by_a_quarter_at_most(spec):
    radii = Radii.initial(1000, 1.0)
    for step in range(400):
        codec = codec_of(1000, 1 + step % 5)
        forged = [blake3(b"%d %d" % (step, j)).digest(codec.size("slice")) for j in range(codec.columns)]
        slices = forged if step < 150 else codec.encode(1e-14 * noise(1000), b"")
        model, published = Model(spec, 900, np.zeros(1000, np.float32)), radii.published(codec, spec)
        before, radii = radii.present, take_step(model, codec, radii, slices)
        assert np.all(norm(codec.take_all(model.parameters), axis=1) <= 0.50001 * np.array(published))
        assert np.all((0.7999 * before <= radii.present) & (radii.present <= 1.2501 * before))
        assert np.all((FLOOR * radii.first <= radii.present) & (radii.present <= CAP * radii.first))


def radii_after(radii, vectors):
    codec = codec_of(4096, 4)
    for vector in vectors:
        radii = radii.after(codec, codec.encode(vector, b""))
    return radii


def test_one_forged_step_widens_the_radii_eight_times_at_most():
    calm = radii_after(Radii.initial(4096, 200), noise(50, 4096))
    later = radii_after(calm, [1e9 * noise(4096), *noise(30, 4096)])
    assert 7 < (later.present / calm.present).max() <= 8


def test_loud_floats_do_not_keep_the_other_slices_radii_wide():
    vectors = noise(300, 4096)
    vectors[:, :4] *= 1e6
    loud, *quiet = radii_after(Radii.initial(4096, 4e6), vectors).published(codec_of(4096, 4), PLAIN)
    assert loud > 4e6 and quiet == pytest.approx([4.4 * 32] * 3, rel=0.1)


def test_zeros_leave_the_radii_as_they_are():
    radii = Radii.initial(4096, 1.0)
    assert radii_after(radii, np.zeros((3, 4096), np.float32)).to_bytes() == radii.to_bytes()


def test_radii_come_back_from_a_checkpoint_and_damaged_ones_are_refused():
    radii, more = radii_after(Radii.initial(4096, 50), noise(5, 4096)), noise(5, 4096, seed=1)
    restored = Radii.from_bytes(4096, data := radii.to_bytes())
    assert radii_after(restored, more).to_bytes() == radii_after(radii, more).to_bytes() != data
    for damaged in b"", data[:-1], data[:-8], data[:-8] + bytes(8), data[:-8] + b"\xff" * 8:
        with pytest.raises(ValueError, match=r"radii|multiple"):
            Radii.from_bytes(4096, damaged)


def trained(spec, initial, radius, gradient, steps):
    """Through slices whose number changes in every step, with four updates in each."""
    model, radii = Model(spec, len(initial), initial.copy()), Radii.initial(len(initial), radius)
    for step in range(steps):
        codec, updates = codec_of(len(initial), 1 + step % 3), gradient(model.parameters, step)
        radii = take_step(model, codec, radii, slices_of(codec, radii, updates, [1] * 4, 4, step))
    return model.parameters


def test_a_batch_that_is_rare_and_loud_is_learnt():
    """One batch in 200 weighs 200 times as much and pulls towards 1, so the optimum is about a half."""

    def gradient(weights, step):
        updates = weights + 0.1 * noise(4, 16, seed=step)
        if step % 50 == 25:
            updates[0] = 200 * (weights - 1)
        return updates

    spec, alone = OptimizerSpec("sgd", 0.003, 0.0, weight_decay=0), np.zeros(16, np.float32)
    ours = trained(spec, alone, 0.8, gradient, 1000)
    for step in range(1000):
        alone -= spec.learning_rate * gradient(alone, step).mean(0)
    assert alone.mean() > 0.45 and ours == pytest.approx(alone, rel=0.02)


@pytest.mark.parametrize(("momentum", "rate"), [(0.9, 2.8), (0.98, 0.44)])
def test_sgd_with_momentum_converges_near_its_highest_stable_rate(momentum, rate):
    def gradient(weights, step):
        return weights * np.float32([1] + [1 / 16] * 8) + 0.001 * noise(4, 9, seed=step)

    spec = with_brakes(OptimizerSpec("sgd", rate, momentum, weight_decay=0))
    assert norm(trained(spec, np.ones(9, np.float32), 2.5, gradient, 500)) < 0.05


@pytest.mark.parametrize("build", _kernels.builds())
def test_every_build_gives_the_published_bytes(build):
    """Changing this digest changes the run format."""
    record, radii = blake3(), Radii.initial(4201, 30.0)
    model = Model(OptimizerSpec(), 4000, np.zeros(4201, np.float32))
    _kernels.use_build(build)
    try:
        for step, (columns, rule) in enumerate([(1, None), (5, None), (2, trimmed_mean), (17, None)] * 2):
            whole = np.frombuffer(blake3(b"%d" % step).digest(6 * 4201), "<i2").reshape(3, -1)
            updates = whole / np.float32([[32768], [16384], [1 << 2 * step]])
            codec = codec_of(4201, columns, (8, 4)[step % 2], rule)
            slices = slices_of(codec, radii, updates, [3, 2, 1], 8, step)
            radii = take_step(model, codec, radii, slices)
            root = pack_update(codec, b"job", updates[0]).root
            record.update(b"".join([root, *slices, radii.to_bytes(), model.state_hash()]))
    finally:
        _kernels.use_build(_kernels.builds()[-1])
    assert record.hexdigest(8) == "70e9b71dd4a6bfce"
