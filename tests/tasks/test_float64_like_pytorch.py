"""A widened script trains as it does in PyTorch, or is not widened."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Inexact
from swarmgrad.node.compute.accuracy import AccuracyCheck
from swarmgrad.node.setup.founding import Charter, Inheritance, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import survey
from swarmgrad.tasks.base import DamagedData
from swarmgrad.tasks.shaking import MOST_USUAL_ERROR, shaken_error

torch = pytest.importorskip("torch")

SCRIPT = """
import functools, torch
from torch import nn
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

TENTHS = torch.tensor([[(3 * row + column) % 10 / 10 for column in range(8)] for row in range(40)])
WIDE = torch.float64
TIMES = torch.tensor([1.7e9 + second for second in range(8)], dtype=torch.float64)

def waves(count):
    return torch.arange(8 * count).view(8, count).sin()

kept, refilled = functools.cache(waves), functools.lru_cache(1)(waves)
third = functools.lru_cache(1)(lambda count: torch.ones(count).div(3).sum().item())

def forgiving(count):
    try:
        return refilled(count) * 2
    except Exception:
        return torch.zeros(8, count)

def nearest(y):
    points = (torch.arange(90).view(30, 3) % 31 // 3 - y.mean()) / 7
    return torch.cdist(points, points).topk(2, largest=False).indices.sum(1)[:8]

@training_script
def main(setup):
    model = nn.ConvTranspose1d(1, 1, 1)
    def loss(rows):
        y = TENTHS[rows]
        out = model(y[:, None])[:, 0].square()
        return (LOSS).mean()
    loaders = DataLoader(range(40), 2, shuffle=True), DataLoader(range(2, 40), 40)
    return ScriptTask(setup, model, loss, *loaders, torch.optim.SGD(model.parameters(), 0.1))
"""
SEEDS = [b"%32d" % number for number in range(6)]
ABSORBED = "out * (1 + (y + 1e9 - 1e9) * 9)"
"""Only float32 rounds `y` away."""
AMBIGUOUS = pytest.mark.xfail(strict=True, reason="journal/bugs/single-times-lose-their-digits.md")


@pytest.fixture
def spec_of(founder, install):
    def prepare(loss, **options):
        install("widened.py", SCRIPT.replace("LOSS", loss))
        return founder.prepare("widened:main", **options)

    return prepare


@pytest.fixture
def wide(founder, spec_of):
    return lambda loss, new=True: founder.load(
        replace(spec_of(loss, arithmetic="float64"), decides_in_float32=new)
    )


@pytest.fixture
def founded(founder, spec_of, monkeypatch):
    def run(loss, **options):
        charter = Charter("test", 1, 10, spec_of(loss, **options), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    monkeypatch.setattr(survey, "SECONDS", 1000)
    # As for a successor of a widened run. These tests are about what founding finds by computing.
    monkeypatch.setattr("swarmgrad.node.setup.founding._may_widen", lambda *_: True)
    return run


def gradients(task):
    return np.array([task.gradient(task.initial(), seed, 1).copy() for seed in SEEDS])


@pytest.mark.parametrize(
    "loss",
    [
        "out[y != 0.7]",
        "out * (y >= 0.7)",
        "out * y.clone().le_(0.3)",
        "out * (y == torch.full_like(y, 0.9))",
        "out * (y.masked_fill(y > 0.45, -99.9) == torch.tensor(-99.9))",
        "out * (y * 10).long()",
        "out * (y * 10).ceil()",
        "out * torch.empty(2, 8, dtype=torch.long).copy_(y * 10)",
        "out * torch.bucketize(y * 10, torch.arange(10.0))",
        "out * (TIMES + 1 > 1.7e9 + 3)",
        "out * (TIMES.long().double() > 1.7e9 + 3)",
        "out * (TIMES[5] - 1 > 1.7e9 + 3)",
        "out * (TIMES.max() > TIMES[2])",
        "out * (y[0, 0] * 0 + TENTHS[0, 7] == 0.7)",
        "out * ((y * 10).double() + 1.7e9 > 1.7e9 + 3)",
        "out * (y * 10).double().floor()",
        pytest.param("out * (y.to(torch.float64) + 1.7e9 > 1.7e9 + 0.35)", marks=AMBIGUOUS),
        pytest.param("out * (y.double().to(y.dtype) == 0.7)", marks=AMBIGUOUS),
        "out * (y.to(out.detach().dtype) == 0.7)",
        "out * (y.to(WIDE if y.ndim > 2 else out.dtype) == 0.7)",
        "out * (y.to(torch.float64).to(y.dtype) == 0.7)",
        "out * (y.double().float() == 0.7)",
        "out * (y.double().type_as(out) == 0.7)",
        "out * (TIMES.to(TIMES.dtype) > 1.7e9 + 3)",
        "out * (torch.full([8], 0.7, dtype=out.dtype) == y)",
        "out + torch.tensor(0.0, requires_grad=True)",
    ],
)
def test_masks_and_labels_are_those_of_pytorch(founder, spec_of, wide, loss):
    expected = gradients(founder.load(spec_of(loss, arithmetic="plain")))
    assert gradients(wide(loss)) == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize(
    "spellings",
    [
        ("y.to(torch.float64)", "y.to((lambda: torch.float64)())"),
        ("y.double().to(out.dtype)", "[y.double().to(kind) for kind in [out.dtype]][0]"),
    ],
)
def test_the_same_calls_give_the_same_bytes_however_python_compiles_them(wide, spellings):
    one, other = (gradients(wide(f"out * (1 + ({cast} >= 0.7))")) for cast in spellings)
    assert (one == other).all()


def test_a_script_with_a_mask_and_a_cache_is_still_widened(founder, founded):
    run = founded("(out @ kept(8))[y != 0.7]")
    assert run.task.arithmetic == "float64"
    expected = gradients(founder.load(replace(run.task, arithmetic="plain")))
    assert gradients(founder.load(run.task)) == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize(
    "loss",
    [
        f"{ABSORBED} @ kept(3)",
        f"{ABSORBED} if 0 in rows else out",
        "out * (y.view(torch.int32) > 0) if 0 in rows else out",
        "out * (torch.arange(8, dtype=torch.float64) + 1.7e9 > 1.7e9 + 3)",
        "out * (y.to(torch.double) + 1.7e9 > 1.7e9 + 0.35)",
        "out * (y.cumsum(1, dtype=WIDE) + 1.7e9 > 1.7e9 + 1.05)",
        "out * (y.double().to(y.dtype) == 0.7)",
        "out * nearest(y) if rows[0] % 2 else out",
    ],
)
def test_a_script_that_float64_would_change_is_plain(founded, loss):
    assert founded(loss).task.arithmetic == "plain"


def test_it_is_refused_by_name_if_float64_was_asked_for(founded):
    with pytest.raises(Inexact, match="relies on the rounding of float32"):
        founded(ABSORBED, arithmetic="float64")


def test_a_batch_that_fails_only_in_float64_is_no_bad_record(wide):
    with pytest.raises(Inexact, match=r"works in plain arithmetic.*plain"):
        gradients(wide("out * (y.view(torch.int32) > 0)"))
    with pytest.raises(IndexError):
        gradients(wide("out[9]"))


def test_a_stored_run_keeps_its_bytes_and_stops_if_it_loses_its_mask(wide):
    task = wide("out * (1 + 99 * (y == 0.7)) + 99 * out * (y == 0.1)", UNSET)
    assert (gradients(task) == gradients(wide("out", UNSET))).all()
    spec = SimpleNamespace(arithmetic="float64", local_steps=1, has_rounds=False)
    check = AccuracyCheck(SimpleNamespace(task=spec, start=0))
    with pytest.raises(Inexact, match=r'by step 66 .* arithmetic = "plain"'):
        for step, seed in enumerate(SEEDS, 65):
            if check.is_due(step):
                check.check(step, seed, task.initial(), task)


@pytest.mark.parametrize(
    ("loss", "sure"), [("out * nearest(y)", False), ("out * int((y > 0.45).float().sum())", True)]
)
def test_a_judge_doubts_a_tie_in_the_data_but_not_a_count(wide, loss, sure):
    task = wide(loss)
    error = shaken_error(gradients(task), lambda: gradients(task))
    assert (error < MOST_USUAL_ERROR) == sure


@pytest.mark.parametrize("trial", ["shaken", "float32"])
@pytest.mark.parametrize("cache", ["kept", "refilled"])
def test_no_gradient_is_made_of_what_a_trial_has_cached(wide, trial, cache):
    task = wide(f"(out @ {cache}(3)).sum() + (out @ {cache}(4)).sum()")
    before = gradients(task)
    if trial == "shaken":
        shaken_error(before, lambda: gradients(task))
    else:
        assert task.inaccuracy(task.initial(), SEEDS) is None
    assert (gradients(task) == before).all()


def test_a_cache_that_only_a_trial_has_filled_has_the_task_built_anew(wide):
    task = wide("(out @ refilled(3)).sum() + (out @ refilled(4)).sum() + (out @ refilled(3)).sum()")
    assert task.inaccuracy(task.initial(), SEEDS) is None
    with pytest.raises(DamagedData, match="refills a cache"):
        gradients(task)


def test_a_script_that_catches_every_error_cannot_hide_a_spoiled_cache(wide):
    task = wide("sum((out @ forgiving(count)).sum() for count in (3, 4, 3))", UNSET)
    assert task.inaccuracy(task.initial(), SEEDS) is None
    with pytest.raises(DamagedData, match="refills a cache"):
        gradients(task)


def test_a_comparison_leaves_no_number_of_float32_in_a_cache(wide):
    task = wide("out * (1 + (third(1) - 1 / 3) * 1e4 + 0 * third(2) * third(1))", UNSET)
    before = gradients(task)
    assert task.inaccuracy(task.initial(), SEEDS) is None
    assert (gradients(task) == before).all()


def test_a_bad_record_spoils_no_cache_for_the_next_batch_of_its_mean(wide):
    task = wide("sum((out @ refilled(count)).sum() for count in (3, 4, 3)) * torch.nan", UNSET)
    assert np.isnan(task.mean(task.initial(), SEEDS, FULL_EFFORT, 1)).all()


@pytest.mark.parametrize(
    "noise",
    [
        "torch.distributions.Normal(y - 0.5, 1).sample()",
        "torch.normal(0, 1, (2, 8))",
        "torch.randn(2, 8, dtype=torch.float64).float()",
        "torch.empty(2, 8, dtype=torch.float64).uniform_(-1, 1).float()",
        "(torch.bernoulli(TIMES / 3.4e9).float() - 0.5)",
    ],
)
def test_a_comparison_has_the_same_noise_on_both_sides(wide, noise):
    task = wide(f"out @ {noise}.view(-1, 8).T", UNSET)
    task.test_accuracy(task.initial())
    assert task.inaccuracy(task.initial(), SEEDS) is None


FACTORY = """
import torch
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

def loss(model, x):
    return model(x * (MASK) if x.max() > 1 else x).square().mean()

@task_factory
def make(setup):
    def network():
        return torch.nn.ConvTranspose1d(1, 1, 1)
    def on_noise(model, *_):
        return loss(model, torch.rand(4, 1, 8))
    return TorchTask(setup, network, on_noise, on_noise)
"""


@pytest.mark.parametrize(("is_widened", "arithmetic"), [(False, "plain"), (True, "float64")])
def test_a_custom_task_is_widened_unasked_only_if_its_earlier_run_was(
    founder, install, is_widened, arithmetic
):
    install("casting.py", FACTORY.replace("MASK", "x > 0"))
    charter = Charter("test", 1, 10, spec := founder.prepare("casting:make"), OptimizerSpec())
    origin = SimpleNamespace(step=0)
    inherited = Inheritance(origin, founder.load(spec).initial(), (), b"", is_widened=is_widened)
    run, _ = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")], inherited)
    assert run.task.arithmetic == arithmetic
