"""Every tensor of a model is trained, averaged, or fixed and hashed, or the model is refused by name."""

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks import Machine, Setup
from swarmgrad.tasks.base import HiddenState

torch = pytest.importorskip("torch")
nn = torch.nn


def wrap(extend, act=lambda model: None):
    """A small layer with whatever `extend` adds. `act` runs in each batch, and may scale its loss."""
    from swarmgrad.tasks.torch_task import TorchTask

    def build():
        model = nn.Module()
        model.layer = nn.Linear(4, 4)
        extend(model)
        return model

    def loss(model):
        return model.layer(torch.randn(8, 4)).square().mean()

    def batch_loss(model, batch):
        factor = act(model)
        return loss(model) * (1 if factor is None else factor)

    return TorchTask(Setup({}, 1, (), Machine(None)), build, batch_loss, loss)


def buffer(value, **options):
    return lambda model: model.register_buffer("extra", torch.tensor(value), **options)


def attribute(make):
    return lambda model: setattr(model, "extra", make(model))


def frozen_copy(model):
    return nn.Parameter(model.layer.bias.detach().clone(), requires_grad=False)


def follow(model):
    model.extra.data.lerp_(model.layer.bias.detach(), 0.1)


def count(model):
    model.extra += 1


def seldom(act, chance=0.1):
    return lambda model: act(model) if torch.rand(()) < chance else None


def replace_with(make):
    return lambda model: setattr(model, "extra", make())


def remember_the_last_batch(model):
    before, model.extra = model.extra, torch.rand(())
    return before


@pytest.mark.parametrize(
    ("extend", "act", "role"),
    [
        (buffer([0.0, -np.inf]), lambda model: None, "fixed"),
        (attribute(lambda model: torch.rand(3)), lambda model: None, "fixed"),
        (attribute(lambda model: torch.eye(3).to_sparse()), lambda model: None, "fixed"),
        (attribute(frozen_copy), lambda model: None, "fixed"),
        (attribute(frozen_copy), follow, "averaged"),
        (buffer([0.0] * 4), seldom(follow), "averaged"),
        (buffer(0.0), count, "averaged"),
        (buffer([0.0]), replace_with(lambda: torch.rand(1)), "averaged"),
        (buffer([0.0], persistent=False), replace_with(lambda: torch.arange(9.0)), "scratch"),
    ],
)
def test_a_tensors_role_follows_from_what_batches_do_to_it(extend, act, role):
    task = wrap(extend, act)
    *_, row = task.table()
    assert (row.name, row.role, bool(row.digest)) == ("extra", role, role == "fixed")
    assert task.buffer_floats == (row.size if role == "averaged" else 0)
    assert np.isfinite(task.gradient(task.initial(), b"a", 1)).all()


def test_a_frozen_moving_average_moves_as_in_torch_and_is_exported():
    task = wrap(attribute(frozen_copy), follow)
    parameters = task.initial()
    assert (parameters[-4:] == parameters[-8:-4]).all()
    parameters[-8:-4] += 1
    parameters[-4:] -= task.gradient(parameters, b"a", 1)[-4:]
    tensors = task.tensors(parameters)
    np.testing.assert_allclose(tensors["layer.bias"] - tensors["extra"], 0.9, rtol=1e-5)


def test_the_table_lists_ties_and_the_statistics_of_a_layer_that_no_trial_batch_reaches():
    def extend(model):
        model.twin, model.norm = model.layer, nn.BatchNorm1d(2, affine=False)

    assert [(row.name, row.shape, row.role, row.aliases) for row in wrap(extend).table()] == [
        ("layer.weight", (4, 4), "trained", ("twin.weight",)),
        ("layer.bias", (4,), "trained", ("twin.bias",)),
        ("norm.running_mean", (2,), "averaged", ()),
        ("norm.running_var", (2,), "averaged", ()),
        ("norm.num_batches_tracked", (), "scratch", ()),
    ]


@pytest.mark.parametrize(
    "wrapper", [nn.utils.spectral_norm, nn.utils.weight_norm, nn.utils.parametrizations.spectral_norm]
)
@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_layers_that_recompute_their_weight_are_taken(wrapper):
    task = wrap(lambda model: wrapper(model.layer))
    first = task.gradient(task.initial(), b"a", 1).copy()
    assert first.any() and (task.gradient(task.initial(), b"a", 1) == first).all()


def test_buffers_may_be_views_as_a_loaded_checkpoints_are():
    def extend(model):
        model.norm = nn.BatchNorm1d(2)
        model.norm.running_mean, model.norm.running_var = torch.ones(4).split(2)

    task = wrap(extend, lambda model: model.norm(torch.randn(8, 2)).exp().mean())
    assert task.gradient(task.initial(), b"a", 1)[-4:].all()


def clamp(model):
    with torch.no_grad():
        model.layer.weight.clamp_(-9, 9)


def halve(model):
    model.layer.weight.data.mul_(0.5)


@pytest.mark.parametrize(
    ("extend", "act", "message"),
    [
        (buffer(0), count, "'extra' carries"),
        (buffer(0), seldom(count), "'extra' carries"),
        (buffer([0.0] * 4, persistent=False), follow, "'extra' carries"),
        (attribute(lambda model: torch.ones(())), remember_the_last_batch, "'extra' carries"),
        (
            attribute(lambda model: nn.BatchNorm1d(2, momentum=None)),
            lambda model: model.extra(torch.randn(8, 2)).exp().mean(),
            "'extra.num_batches_tracked' carries",
        ),
        (attribute(lambda model: nn.Parameter(model.layer.weight.t())), lambda model: None, "'extra' and"),
        (attribute(lambda model: model.layer.weight.detach()[1]), lambda model: None, "and 'extra'"),
        (buffer(0), clamp, "writes to its parameter 'layer.weight'"),
        (buffer(0), halve, "writes to its parameter 'layer.weight'"),
    ],
)
def test_any_other_change_is_refused_by_name(extend, act, message):
    task = wrap(extend, act)
    with pytest.raises(HiddenState, match=message):
        task.gradient(task.initial(), b"a", 1)


@pytest.mark.parametrize("extend", [attribute(frozen_copy), buffer([0.0] * 4)])
def test_a_write_too_rare_for_the_trial_yields_no_gradient_then_or_later(extend):
    writing = []
    task = wrap(extend, lambda model: follow(model) if writing else None)
    parameters = task.initial() + np.float32(1)
    task.gradient(parameters, b"a", 1)
    for writing[:] in [True], []:
        with pytest.raises(HiddenState, match="changed 'extra'"):
            task.gradient(parameters, b"a", 1)


BACKBONE = """
import os, torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

def build():
    model = nn.Sequential(nn.Linear(2000, int(os.environ["WIDTH"])).requires_grad_(False), nn.LazyLinear(1))
    model(torch.ones(2000))
    model[0].bias += float(os.environ["RELEASE"])
    model[0].weight += float(os.environ["RELEASE"])
    return model

@task_factory
def make(setup):
    loss = lambda model, batch=None: model(torch.randn(4, 2000)).square().mean()
    return TorchTask(setup, build, loss, loss)
"""


def test_every_peer_has_the_founders_frozen_weights(founder, install, monkeypatch):
    from swarmgrad.tasks.table import with_table

    def load(spec, release, width=600):
        monkeypatch.setenv("RELEASE", str(release))
        monkeypatch.setenv("WIDTH", str(width))
        return founder.load(spec)

    install("backbone.py", BACKBONE)
    spec = founder.prepare("backbone:make")
    first = load(spec, 0)
    spec, initial = with_table(spec, first, founder.folder), first.initial()
    assert spec.fixed_shards == 2 and not spec.data_shards

    load(spec, 0)
    assert not founder.fetched
    other = load(spec, 1)
    assert other.gradient(initial, b"a", 1).tobytes() == first.gradient(initial, b"a", 1).tobytes()
    np.testing.assert_equal(other.tensors(initial), first.tensors(initial))
    with pytest.raises(UserError, match=r"'0\.weight' is not as in the run"):
        load(spec, 0, width=8)


def test_a_migrated_models_counter_is_reset_before_each_batch():
    task = wrap(buffer(0), count)
    task.lenient = True
    assert task.table()[-1].role == "scratch"
    task.gradient(task.initial(), b"a", 1)
    assert task.tensors(task.initial())["extra"] == 0
