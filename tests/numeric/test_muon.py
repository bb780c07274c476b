"""Muon as the swarm's optimizer, with one gradient for each exchange."""

import numpy as np
import pytest

from swarmgrad.crypto.hashing import digest
from swarmgrad.numeric import muon
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.muon import ADAM_RMS, Arithmetic, orthogonalized
from swarmgrad.numeric.rates import with_spans
from swarmgrad.numeric.specs import OptimizerSpec, Precision, TensorSpec
from swarmgrad.tasks.draws import draw_integers

TABLE = [
    TensorSpec("embedding", (30, 24), "trained"),
    TensorSpec("up", (96, 24), "trained", hidden=True),
    TensorSpec("down", (24, 32, 3), "trained", hidden=True),
    TensorSpec("bias", (24,), "trained"),
]
FLOATS = sum(tensor.size for tensor in TABLE)
CODEC = Codec(FLOATS, 3, Precision(8, 8))
SPEC = with_spans(OptimizerSpec("muon", learning_rate=0.01, weight_decay=0.1), TABLE)


def uniform(seed, *shape):
    draws = draw_integers("test", seed, int(np.prod(shape)), 1 << 20).reshape(shape)
    return (draws / 2**19 - 1).astype(np.float32)


def slices(step):
    return CODEC.encode(uniform(step, FLOATS), b"")


def trained(steps):
    model = Model(SPEC, FLOATS, uniform(99, FLOATS))
    for step in range(steps):
        model.apply(CODEC, slices(step), 1e9)
    return model


@pytest.mark.parametrize("shape", [(40, 200), (200, 40), (2, 9000)])
@pytest.mark.parametrize("scale", [1e-9, 1, 1e12])
def test_every_singular_value_comes_out_near_one(shape, scale):
    x = uniform(0, *shape) * np.float32(scale)
    y = orthogonalized(x, Arithmetic()) / (ADAM_RMS * max(shape) ** 0.5)
    left, _, right = np.linalg.svd(x.astype(float), full_matrices=False)
    assert np.abs(left.T @ y @ right.T - np.eye(min(shape))).max() < 0.35


@pytest.mark.parametrize("scale", [0, 1e-30, 1e-15])
def test_a_vanishing_momentum_takes_no_longer_step_than_any_other(scale):
    y = orthogonalized(uniform(0, 40, 200) * np.float32(scale), Arithmetic())
    assert np.sqrt(np.square(y).mean()) < 1.3 * ADAM_RMS


def test_a_product_does_not_depend_on_the_order_of_its_sums():
    left, right, order = uniform(0, 50, 5000) + 1, uniform(1, 5000, 60) + 1, np.arange(5000)[::-1]
    product = Arithmetic().product(left, right)
    assert product.tobytes() == Arithmetic().product(left[:, order], right[order]).tobytes()
    assert np.allclose(product, left @ right, rtol=1e-3)


def test_it_moves_the_weights_as_torch_does():
    torch = pytest.importorskip("torch")
    if not hasattr(torch.optim, "Muon"):
        pytest.skip("this PyTorch has no Muon")
    torch.set_num_threads(1)

    def parts(vector):
        pieces = torch.tensor(vector).split([tensor.size for tensor in TABLE])
        return [piece.view(tensor.shape[0], -1).clone() for piece, tensor in zip(pieces, TABLE, strict=True)]

    start, weights = parts(uniform(99, FLOATS)), parts(uniform(99, FLOATS))
    optimizers = (
        torch.optim.Muon(weights[1:3], 0.01, 0.1, 0.9, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(weights[::3], 0.01, (0.9, 0.95), weight_decay=0.1),
    )
    for step in range(8):
        for weight, slope in zip(weights, parts(CODEC.aggregate(slices(step), 1e9)), strict=True):
            weight.grad = slope
        for optimizer in optimizers:
            optimizer.step()
    for first, theirs, ours in zip(start, weights, parts(trained(8).parameters), strict=True):
        assert (ours - theirs).norm() < 0.03 * (theirs - first).norm()


def test_previews_give_the_same_bytes():
    model, expected = trained(0), trained(4)
    for step in range(4):
        model.preview(CODEC, slices(step + 50), 1e9, np.empty(FLOATS, np.float32))
        model.adopt(preview := model.preview(CODEC, slices(step), 1e9, np.empty(FLOATS, np.float32)))
    assert preview.state_hash == expected.state_hash()
    assert [x.tobytes() for x in model.arrays] == [x.tobytes() for x in expected.arrays]


def test_its_bytes_are_pinned():
    assert digest(trained(3).parameters.tobytes()).hex()[:16] == "de49dd8f0fd52a06"


def devices():
    torch = pytest.importorskip("torch")
    return ["cpu", *["cuda"] * torch.cuda.is_available()]


def device_mover(device):
    from swarmgrad.tasks.pytorch.device_muon import DeviceMover

    return DeviceMover(device)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("shape", [(40, 200), (600, 300), (2, 9000), (1, 7), (64, 64)])
@pytest.mark.parametrize("scale", [0, 1e-30, 1e-9, 1, 1e12])
def test_a_device_gives_the_bytes_of_the_host(shape, scale):
    weights, moments, gradient = (uniform(seed, *shape) ** 5 * np.float32(scale) for seed in range(3))
    gradient[0] = moments[0] = 0
    move, expected = muon.Move(weights, moments, gradient, 0.95, 0.3, 0.999, 0.02), np.empty_like(weights)
    muon.move_on_host(move, expected)
    for device in devices():
        device_mover(device)(move, found := np.empty_like(weights))
        assert found.tobytes() == expected.tobytes()


@pytest.mark.filterwarnings("error")
def test_a_device_that_cuts_its_products_gives_the_same_bytes(monkeypatch):
    torch, expected = pytest.importorskip("torch"), trained(2).state_hash()

    def cut(left, right):
        short = left.dtype == torch.float32
        return torch.matmul(left.bfloat16().float() if short else left, right)

    monkeypatch.setattr(torch.Tensor, "__matmul__", cut)
    monkeypatch.setattr(muon, "mover", device_mover("cpu"))
    assert trained(2).state_hash() == expected


def full(x):
    raise RuntimeError("out of memory")


@pytest.mark.parametrize("root", [full, lambda x: x**0.499])
def test_the_host_takes_over_from_a_device_that_fails_or_differs(monkeypatch, root):
    torch, expected = pytest.importorskip("torch"), trained(2).state_hash()
    monkeypatch.setattr(torch.Tensor, "sqrt", lambda x: root(x))
    monkeypatch.setattr(muon, "mover", device_mover("cpu"))
    with pytest.warns(UserWarning, match="slowly on the host"):
        assert trained(2).state_hash() == expected
