"""A task that cannot be exact computes in float64, where honest machines agree and no bias counts."""

import os
from functools import partial

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402

from swarmgrad.crypto.keys import Identity  # noqa: E402
from swarmgrad.errors import UserError  # noqa: E402
from swarmgrad.lab.attacks.skirmish import Skirmish  # noqa: E402
from swarmgrad.node.setup.founding import Charter, found  # noqa: E402
from swarmgrad.numeric.specs import OptimizerSpec  # noqa: E402
from swarmgrad.protocol.types.signing import member_of  # noqa: E402
from swarmgrad.tasks import Machine, Setup  # noqa: E402
from swarmgrad.tasks.exact.plain import PlainMode  # noqa: E402
from swarmgrad.tasks.founding.calibrate import self_test  # noqa: E402
from swarmgrad.tasks.pytorch.float64 import widening  # noqa: E402
from swarmgrad.tasks.torch_task import TorchTask  # noqa: E402

RELU = {"width": 16, "layers": 1, "context": 16, "batch": 8, "activation": "relu", "arithmetic": "float64"}
DATA = torch.from_numpy(np.random.default_rng(0).standard_normal((8, 4, 16), np.float32))


class Then(nn.Linear):
    def __init__(self, function):
        super().__init__(16, 16)
        self.function = function

    def forward(self, x):
        return self.function(super().forward(x))


def filled(x):
    kept = torch.zeros(x.shape, dtype=torch.float32)
    kept[:, 1:] += x[:, 1:].float()
    return kept * torch.arange(16).div(7).exp()


class Checkpointed(nn.Sequential):
    def forward(self, x):
        return checkpoint(super().forward, x, use_reentrant=False)


LAYERS = {
    "transposed": lambda: nn.Sequential(nn.ConvTranspose1d(4, 4, 3), nn.BatchNorm1d(4), nn.ReLU(True)),
    "recurrent": lambda: nn.LSTM(16, 16, 2, dropout=0.2),
    "attention": lambda: nn.TransformerEncoderLayer(16, 2, 32, 0.2, norm_first=True),
    "frozen": lambda: nn.Sequential(nn.Linear(16, 16), nn.Conv1d(4, 4, 3).requires_grad_(False)),
    "spectrum": partial(Then, lambda x: torch.fft.rfft(x).abs().atan()),
    "factors": partial(Then, torch.linalg.svdvals),
    "draws": partial(Then, lambda x: x * torch.randn_like(x) * torch.empty(16).uniform_() + torch.rand(16)),
    "casts": partial(Then, filled),
    "default epsilon": lambda: nn.Sequential(Then(lambda x: x / 1000), nn.RMSNorm(16)),
    "checkpointed": lambda: Checkpointed(nn.Conv1d(4, 4, 1), LAYERS["default epsilon"]()),
    "own epsilon": partial(Then, lambda x: x / (x.abs() + torch.finfo(x.dtype).eps ** 0.25)),
    "beside data": partial(Then, lambda x: torch.linalg.vecdot(x, DATA[:6]) + torch.inner(x, DATA[0, 0])),
}


def task_of(layer):
    def loss(model, _=None):
        output = model(DATA[:6])
        return (output[0] if isinstance(output, tuple) else output).sub(1).square().mean()

    return TorchTask(Setup({}, 1, (), Machine(os.fspath)), LAYERS[layer], loss, loss)


@pytest.mark.parametrize("layer", LAYERS)
def test_a_widened_gradient_is_pytorchs_own(layer):
    plain, wide = task_of(layer), task_of(layer)
    plain.set_arithmetic(exact=True)
    wide.widen()
    expected = plain._gradient_in(point := plain.initial(), b"batch", PlainMode)
    gradient = wide.gradient(wide.initial(), b"batch", 1)
    assert gradient.dtype == np.float32
    assert 0 < np.linalg.norm(gradient - expected) < 1e-5 * np.linalg.norm(expected)
    with wide.evaluating():
        held_out = wide.loss(point)
    assert held_out == pytest.approx(wide.loss(point), rel=1e-5)
    assert np.dtype(float) not in {x.dtype for x in wide.tensors(point).values()}


def test_nothing_is_rounded_to_float32_on_the_way():
    with widening():
        results = [torch.arange(3) / 7, torch.linspace(0, 2 / 7, 3), torch.tensor([0.0, 1, 2]).div(7).float()]
    assert all(x.tolist() == pytest.approx([0, 1 / 7, 2 / 7], rel=1e-14) for x in results)


@pytest.mark.parametrize("attack", ["whisper", "imprecise"])
def test_a_slight_bias_in_a_plain_task_is_banned(attack):
    skirmish = Skirmish(attack, 7, 14, task="text", task_options=RELU | {"arithmetic": "plain"}).run()
    assert skirmish.banned == {6: "wrong gradient"}


def test_a_gross_lie_is_still_tried():
    skirmish = Skirmish("sign-flip", 7, 8, task="text", task_options=RELU).run()
    assert skirmish.checker.view.state.trials.convicted.keys() == {6}


LINE = """
import os, numpy as np
from swarmgrad.tasks import Task, task_factory

class Line(Task):
    in_float64 = True
    def initial(self):
        return np.ones(2000, np.float32)
    def gradient(self, parameters, seed, share):
        x = np.random.default_rng(list(seed)).standard_normal((8, 2000))
        return (x.T @ (x @ parameters) * self.error).astype(np.float32)
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    line = Line()
    line.error = 1 + 1e-7 * (setup.options["narrow"] and "ATEN_CPU_CAPABILITY" in os.environ)
    return line
"""


def test_a_numpy_task_may_promise_float64_and_each_machine_is_held_to_that(founder, install):
    def found_run(narrow):
        charter = Charter("test", 1, 10, founder.prepare("wide_line:make", narrow=narrow), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    install("wide_line.py", LINE)
    run = found_run(narrow=False)
    assert run.task.arithmetic == "float64"
    self_test(peer := founder.load(run.task), peer.initial(), run.calibration, run.seed)
    peer.error = 1 + 1e-7
    with pytest.raises(UserError, match="does not reproduce"):
        self_test(peer, peer.initial(), run.calibration, run.seed)
    with pytest.raises(UserError, match="rounds a part of it differently"):
        found_run(narrow=True)
