"""Schedules, groups, clipping and the moving average, each against PyTorch's own."""

import math

import msgspec
import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import for_tensor, learning_rate, with_spans
from swarmgrad.numeric.specs import Group, OptimizerSpec, Precision, TensorSpec

TABLE = [
    TensorSpec("body.weight", (700, 201), "trained"),
    TensorSpec("body.bias", (3,), "trained"),
    TensorSpec("gain", (), "trained"),
    TensorSpec("head.weight", (5, 61), "trained", aliases=("tied",)),
    TensorSpec("head.bias", (5,), "trained"),
    TensorSpec("running_mean", (40,), "averaged"),
]
SIZES = [tensor.size for tensor in TABLE]
FLOATS, TRAINABLE = sum(SIZES), sum(SIZES[:-1])
CODEC = Codec(FLOATS, 3, Precision(8, 8))
RECIPE = {
    "learning_rate": 0.01, "weight_decay": 0.3, "decay_vectors": False, "clip_norm": 100,
    "average_decay": 0.8,
    "schedule": "cosine", "warmup_steps": 2, "decay_steps": 10, "momentum_schedule": ((0, 0.95), (5, 0.8)),
    "groups": (Group(("tied",), 0.03, 0.05), Group(("head.*",), schedule=((0, 2), (10, 0)))),
}  # fmt: skip


def normal(seed):
    return np.random.default_rng(seed).standard_normal(FLOATS, dtype=np.float32)


def slices(step):
    """Every other step is long enough to be clipped. The buffers' part is loud, and must not count."""
    gradient = normal(100 + step) * np.float32(0.1 + step % 2)
    gradient[TRAINABLE:] = -50
    return CODEC.encode(gradient, b"")


def trained(name, *, ahead=False):
    model = Model(with_spans(OptimizerSpec(name, **RECIPE), TABLE), TRAINABLE, np.abs(normal(0)))
    for step in range(12):
        if ahead:
            model.adopt(model.preview(CODEC, slices(step), 1e9, np.empty(FLOATS, np.float32)))
        else:
            model.apply(CODEC, slices(step), 1e9)
    return model


@pytest.mark.parametrize(("name", "tolerance"), [("adamw", 1e-3), ("sgd", 1e-5)])
def test_a_whole_recipe_agrees_with_torch(name, tolerance):
    torch = pytest.importorskip("torch")
    torch.set_num_threads(1)
    weights = torch.nn.ParameterList(torch.tensor(np.abs(normal(0))).split(SIZES)[:-1])
    decays = zip(weights, [0.3, 0, 0, 0.05, 0], strict=True)
    groups = [{"params": [weight], "weight_decay": decay} for weight, decay in decays]
    optimizer = torch.optim.AdamW(groups) if name == "adamw" else torch.optim.SGD(groups)
    swa = torch.optim.swa_utils
    average = swa.AveragedModel(weights, multi_avg_fn=swa.get_ema_multi_avg_fn(0.8))
    for step in range(12):
        share = (step + 1) / 2 if step < 2 else 0.55 + 0.45 * math.cos(math.pi * min(step - 2, 8) / 8)
        rates = [0.01 * share] * 3 + [0.03 * share, 0.01 * max(2 - step / 5, 0)]
        momentum = max(0.95 - 0.03 * step, 0.8)
        gradients = torch.tensor(CODEC.aggregate(slices(step), 1e9)).split(SIZES)
        for group, rate, gradient in zip(optimizer.param_groups, rates, gradients, strict=False):
            group.update(lr=rate, momentum=momentum, betas=(momentum, 0.95))
            group["params"][0].grad = gradient
        torch.nn.utils.clip_grad_norm_(weights.parameters(), 100)
        optimizer.step()
        average.update_parameters(weights)

    model = trained(name)
    for ours, theirs in (model.parameters, weights), (model.averaged(), average):
        flat = torch.nn.utils.parameters_to_vector(theirs.parameters()).detach()
        np.testing.assert_allclose(ours[:TRAINABLE], flat, atol=tolerance)
        np.testing.assert_allclose(ours[TRAINABLE:], np.abs(normal(0))[TRAINABLE:] + 600, rtol=0.02)


def test_every_build_gives_the_same_state_with_and_without_looking_ahead():
    states = set()
    for build in _kernels.builds():
        _kernels.use_build(build)
        for ahead in False, True:
            states.add(b"".join(array.tobytes() for array in trained("adamw", ahead=ahead).arrays))
    assert len(states) == 1


def test_wsd_holds_the_peak_until_the_cooldown():
    spec = OptimizerSpec(learning_rate=1, schedule="wsd", warmup_steps=2, decay_steps=10, final_rate_share=0)
    assert [learning_rate(spec, step) for step in range(11)] == [0.5, *[1] * 8, 0.5, 0]
    longer = msgspec.structs.replace(spec, cooldown_steps=4)
    assert [learning_rate(longer, step) for step in range(6, 11)] == [1, 0.75, 0.5, 0.25, 0]


def test_a_tensor_follows_the_first_group_that_names_it():
    own = [for_tensor(OptimizerSpec(**RECIPE), tensor) for tensor in TABLE[:5]]
    assert [(spec.learning_rate, spec.weight_decay) for spec in own] == [
        (0.01, 0.3), (0.01, 0), (0.01, 0), (0.03, 0.05), (0.01, 0)
    ]  # fmt: skip


def test_a_group_that_names_no_trained_tensor_is_refused():
    with pytest.raises(UserError, match=r"'running_\*'.*'body.weight'"):
        with_spans(OptimizerSpec(groups=(Group(("running_*",)),)), TABLE)


@pytest.mark.parametrize(
    "table",
    [
        {"schedule": []},
        {"schedule": [[3, 1], [3, 0]]},
        {"schedule": [[0, math.nan]]},
        {"schedule": "cos"},
        {"momentum_schedule": [[0, 1]]},
        {"spans": [[5, 0, True]]},
        {"groups": [{"tensors": ["a"], "lr": 1}]},
    ],
)
def test_settings_that_mean_nothing_are_refused(table):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(table, OptimizerSpec)
