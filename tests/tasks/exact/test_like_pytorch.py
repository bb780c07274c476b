"""Exact arithmetic trains the model that plain PyTorch trains, or says that it cannot."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from swarmgrad.errors import Inexact  # noqa: E402
from swarmgrad.tasks.exact import ExactMode, mode, operators, products  # noqa: E402
from swarmgrad.tasks.exact.plain import PlainMode  # noqa: E402

TASK = """
import functools, torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

def positions(length):
    return (torch.arange(length)[:, None] * torch.exp(torch.arange(16) * -0.4)).sin()

remembered = functools.lru_cache(1)(positions)

class Model(nn.Linear):
    kept = None
    def cached(self, length, like=None):
        if self.kept is None or len(self.kept) != length:
            self.kept = positions(length) if like is None else like.new_ones(length, 16).cumsum(0).tanh()
        return self.kept

@task_factory
def make(setup):
    def loss(model, length=50):
        x = torch.randn(length, 16)
        return (EXPRESSION).square().mean()

    return TorchTask(setup, lambda: Model(16, 16), lambda model, batch: loss(model, 50 + batch.seed[0]), loss)
"""
FIFTY, SIXTY = bytes(32), b"\x0a" * 32


@pytest.fixture
def task_of(founder, install):
    def load(expression, **options):
        install("written.py", TASK.replace("EXPRESSION", expression))
        return founder.task("written:make", **{"arithmetic": "exact"} | options)

    return load


@pytest.fixture
def restored_tables():
    yield
    mode._exact_version.cache_clear()


@pytest.mark.parametrize("local_steps", [1, 2])
@pytest.mark.parametrize(
    "cache", ["model.cached(length)", "remembered(length)", "model.cached(length, model(x))"]
)
def test_a_cache_that_the_held_out_loss_filled_changes_no_gradient(task_of, cache, local_steps):
    task = task_of(f"model(x + {cache})", local_steps=local_steps)
    inner, initial = getattr(task, "inner", task), task.initial()
    first = inner.gradient(initial, FIFTY, 1).tobytes()
    for evaluate in task.loss, task.metrics:
        inner.gradient(initial, SIXTY, 1)
        evaluate(initial)
        assert inner.gradient(initial, FIFTY, 1).tobytes() == first


def test_the_held_out_loss_is_pytorchs_own_and_may_use_any_operator(task_of):
    expression = "model(torch.eye(16) * 0.3).atan().exp() + torch.ones(3, dtype=torch.float64).sum()"
    exact, plain = task_of(expression), task_of(expression, arithmetic="plain")
    assert exact.loss(exact.initial()) == plain.loss(exact.initial())


@pytest.mark.parametrize("training", [False, True])
def test_batch_norm_takes_an_empty_input(training):
    """In a process of its own, since the fault was a signal."""
    program = f"""
import torch
from swarmgrad.tasks.exact import ExactMode
layer, x = torch.nn.BatchNorm1d(3).train({training}), torch.ones(0, 3, requires_grad=True)
with ExactMode():
    layer(x).sum().backward()
assert not layer.weight.grad.any() and not layer.running_mean.any()
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_a_mask_may_select_nothing(task_of):
    task = task_of("model(x) + model(x)[x[:, 0] > 99].sum()")
    same = task.gradient(task.initial(), FIFTY, 1).copy()
    task.set_arithmetic(exact=False)
    assert same == pytest.approx(task.gradient(task.initial(), FIFTY, 1), abs=1e-4)


@pytest.mark.parametrize(
    ("stand_in", "cause"), [(lambda x: x[999], "fails with IndexError"), (lambda x: x / 0, "is not finite")]
)
def test_a_batch_that_fails_only_in_exact_arithmetic_is_no_bad_record(
    task_of, monkeypatch, restored_tables, stand_in, cause
):
    monkeypatch.setitem(operators.FLOAT32, "expm1", stand_in)
    mode._exact_version.cache_clear()
    task = task_of("model(x).expm1()")
    with pytest.raises(Inexact, match=f"works in plain arithmetic then {cause}"):
        task.gradient(task.initial(), FIFTY, 1)


def test_a_batch_that_fails_in_both_is_a_bad_record(task_of):
    task = task_of("model(x)[55] / (length < 60)")
    with pytest.raises(IndexError):
        task.gradient(task.initial(), FIFTY, 1)
    assert not np.isfinite(task.gradient(task.initial(), SIXTY, 1)).any()


@pytest.mark.parametrize(
    "draw",
    [
        lambda: torch.zeros(4000).bernoulli_(0.5),
        lambda: torch.ones(4000).bernoulli_(),
        lambda: nn.Dropout2d()(torch.ones(40, 100, 1, 1)) / 2,
    ],
)
def test_a_coin_of_one_half_is_fair(draw):
    torch.manual_seed(0)
    with ExactMode():
        assert float(draw().mean()) == pytest.approx(0.5, abs=0.03)


@pytest.mark.parametrize(
    "add",
    [
        lambda x, at: x.cumsum(0),
        lambda x, at: x.new_zeros(50).index_add(0, at, x),
        lambda x, at: x.new_zeros(50).scatter_add(0, at, x),
        lambda x, at: x.new_zeros(50).index_put((at,), x, accumulate=True),
        lambda x, at: torch.ops.aten.embedding_dense_backward(x[:, None], at, 50, -1, False),
    ],
)
def test_a_small_sum_owes_nothing_to_large_ones_beside_it(add):
    x, at = 5 ** torch.arange(-50.0, 50), torch.arange(100) // 2
    with ExactMode():
        found = add(x, at)
    torch.testing.assert_close(found, add(x, at), rtol=1e-6, atol=0)


@pytest.mark.parametrize(
    "multiply",
    [
        lambda y: y @ y[0].cumsum(0),
        lambda y: y @ y.T,
        lambda y: y.view(2, 20, 70) @ y.view(2, 70, 20),
        lambda y: nn.functional.conv2d(y[None], torch.ones(1, 1, 3, 3), torch.ones(1)),
        lambda y: torch.ones_like(y)[:, :41].mean(1),
    ],
)
def test_products_of_labels_and_masks_are_whole(multiply):
    labels = (torch.rand(40, 70, generator=torch.Generator().manual_seed(0)) < 0.2).float()
    with ExactMode():
        found = multiply(labels)
    assert found.equal(multiply(labels))


@pytest.mark.parametrize("name", ["sin", "product"])
def test_founding_notices_a_gradient_of_the_right_length_in_a_wrong_direction(
    task_of, monkeypatch, restored_tables, name
):
    task = task_of("model(x) - ((x > 0).float() @ torch.eye(16)).floor() * 4 - x.sin()")
    task.test_accuracy(task.initial())
    if name == "sin":
        monkeypatch.setitem(operators.FLOAT32, "sin", lambda x: x.flip(1).sin())
    else:
        monkeypatch.setattr(products, "whole_product", lambda left, right: None)
    mode._exact_version.cache_clear()
    with pytest.raises(Inexact, match="% off"):
        task.test_accuracy(task.initial())


def test_founding_checks_a_fresh_text_model_too_and_with_its_dropout(founder, monkeypatch):
    task = founder.task("text", width=32, layers=2, context=16, batch=6, dropout=0.3, arithmetic="exact")
    exact, plain = (task._gradient_in(task.initial(), FIFTY, kind).copy() for kind in (ExactMode, PlainMode))
    assert 0 < np.linalg.norm(exact - plain) < 0.01 * np.linalg.norm(plain)
    honest = mode.product
    monkeypatch.setattr(mode, "product", lambda a, b, quick: honest(a, b).flip(1))
    with pytest.raises(Inexact, match="% off"):
        task.test_accuracy(task.initial())


@pytest.mark.parametrize("part", range(4))
def test_every_covered_operator_matches_pytorch_on_its_own_samples(part):
    pytest.importorskip("expecttest")
    program = Path(__file__).with_name("samples.py")
    assert subprocess.check_output([sys.executable, program, str(part), "4"], text=True) == ""


@pytest.mark.parametrize("padding", [0, 100, 10_000])
@pytest.mark.parametrize("offset", [0, 30])
def test_distances_owe_nothing_to_far_points_or_to_the_origin(padding, offset):
    x, y = torch.randn(2, 3, 40, 8, generator=torch.Generator().manual_seed(0)) + offset
    y[:, 20:] += padding

    def nearest(points, others):
        points = points.clone().requires_grad_()
        distances = torch.cdist(points, others).amin(-1)
        return distances, *torch.autograd.grad(distances.sum(), points)

    with ExactMode():
        found = nearest(x, y)
        assert not torch.cdist(y, y).diagonal(0, 1, 2).any()
    for ours, true, most in zip(found, nearest(x.double(), y.double()), (1e-4, 0.02), strict=True):
        assert (ours - true).norm() < most * true.norm()


@pytest.mark.parametrize(
    "write",
    [
        lambda x, at, values: x.scatter(1, at, values),
        lambda x, at, values: x.scatter_add(1, at, values),
        lambda x, at, values: x.index_put((at[:, :1] % 4, at), values),
        lambda x, at, values: x.index_put((at[:, :1] % 4, at), values, accumulate=True),
        lambda x, at, values: x.index_copy(1, at[0], values),
        lambda x, at, values: x.index_add(1, at[0], values),
    ],
)
def test_a_few_writes_to_a_large_tensor_need_little_more_memory_than_the_result(write):
    x, at, values = torch.ones(4, 100_000), torch.tensor([[7, 99_999, 7]] * 4), torch.arange(12.0).view(4, 3)
    with torch.profiler.profile(profile_memory=True) as profile, ExactMode():
        found = write(x, at, values)
    assert found.equal(write(x, at, values))
    assert sum(max(event.self_cpu_memory_usage, 0) for event in profile.events()) < 3 * x.nbytes


def true_distances(x, y):
    return (x.unsqueeze(-2) - y.unsqueeze(-3)).norm(dim=-1)


@pytest.mark.parametrize("create_graph", [False, True])
@pytest.mark.parametrize(("offset", "gap"), [(1000, 1), (0, 1e-4), (30, 1e-2)])
def test_distances_pull_rightly_in_far_clusters_and_between_near_duplicates(offset, gap, create_graph):
    x, noise = torch.randn(2, 2, 40, 8, generator=torch.Generator().manual_seed(0))
    x[:, 20:] += offset

    def slopes(distances, *points):
        points = [part.clone().requires_grad_() for part in points]
        return torch.autograd.grad((-distances(*points)).exp().sum(), points, create_graph=create_graph)

    y = x + gap * noise
    with ExactMode():
        found = slopes(torch.cdist, x, y)
    for ours, true in zip(found, slopes(true_distances, x.double(), y.double()), strict=True):
        assert (ours - true).norm() < 2e-3 * true.norm()


@pytest.mark.parametrize("dims", [(0, 0), (0, None), (None, 0)])
def test_distances_between_few_points_work_under_vmap(dims):
    x, y = torch.randn(2, 3, 5, 4, generator=torch.Generator().manual_seed(0))
    y[:, 0] = x[:, 0]
    points = [(z[0] if dim is None else z).requires_grad_() for z, dim in zip((x, y), dims, strict=True)]

    def results():
        lengths = torch.func.vmap(torch.cdist, dims)(*points)
        return lengths, *torch.autograd.grad((-lengths).exp().sum(), points)

    with ExactMode():
        found = results()
    for ours, true in zip(found, results(), strict=True):
        assert ours.shape == true.shape and (ours - true).norm() < 1e-4 * true.norm()


@pytest.mark.parametrize(
    "transform",
    [
        lambda f: f,
        lambda f: lambda x: torch.autograd.grad(f(x), x, create_graph=True)[0],
        torch.func.grad,
        torch.func.vmap,
        lambda f: torch.func.vmap(torch.func.grad(f)),
    ],
    ids=["none", "autograd", "grad", "vmap", "both"],
)
def test_distances_work_under_transforms_and_have_a_second_derivative(transform):
    x, y = torch.randn(3, 30, 4, generator=torch.Generator().manual_seed(0)).split(2)

    def slope(distances):
        points = x.clone().requires_grad_()
        force = transform(lambda z: (-distances(z, y[0])).exp().sum())(points)
        return torch.autograd.grad(force.square().sum(), points)[0]

    with ExactMode():
        found = slope(torch.cdist)
    assert (found - (true := slope(true_distances))).norm() < 0.01 * true.norm()
