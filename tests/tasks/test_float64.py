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
from swarmgrad.node.compute.counting import counts, without_noise  # noqa: E402
from swarmgrad.node.compute.engine import Engine  # noqa: E402
from swarmgrad.node.setup.founding import Charter, found  # noqa: E402
from swarmgrad.numeric.codec import Codec  # noqa: E402
from swarmgrad.numeric.specs import OptimizerSpec, Precision  # noqa: E402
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


def test_a_bias_before_a_norm_gets_a_true_zero():
    (task := task_of("transposed")).widen()
    gradient = without_noise(task.gradient(task.initial(), b"batch", 1), 60)
    assert gradient[:48].all() and not gradient[48:52].any()


def accepts(codec, gradient, inputs):
    return counts(codec, gradient, codec.floats, inputs, b"seed", lambda: 1.0)


@pytest.mark.parametrize("bits", [4, 8])
def test_a_last_digit_counts_and_a_bias_of_ten_millionths_does_not(bits):
    draws, codec = np.random.default_rng(0), Codec(1 << 23, 3, Precision(bits, bits, bits))
    true, wish = draws.standard_normal((2, codec.floats), np.float32)

    def packed(size, seed=b"seed"):
        return [bytes(each) for each in codec.encode(true * (1 + np.float32(size) * np.sign(wish)), seed)]

    assert packed(2**-23) != packed(0)
    assert accepts(codec, true, packed(2**-23))
    assert not accepts(codec, true, [*packed(0)[:2], packed(1e-5)[2]])
    assert not accepts(codec, true, packed(0, b"other"))


def test_a_vanished_gradient_has_room_for_lasting_errors_but_not_for_a_lie():
    draws, codec = np.random.default_rng(0), Codec(1 << 16, 1, Precision(8, 8, 8))
    true, error = draws.standard_normal((2, codec.floats), np.float32) / np.float32(256)
    true *= np.float32(1e-11)
    rounded = without_noise(true + np.float32(1e-14) * error, codec.floats)
    assert accepts(codec, true, codec.encode(rounded, b"seed"))
    assert not accepts(codec, true, codec.encode(rounded * np.float32(1.02), b"seed"))


def test_machines_that_differ_in_every_last_digit_all_count(monkeypatch):
    usual = Engine.gradient

    def rounded_otherwise(engine, *arguments):
        number = [host.engine for host in skirmish.simulation.hosts].index(engine)
        return usual(engine, *arguments) * np.float32(1 + 2**-23 * (number == 3))

    monkeypatch.setattr(Engine, "gradient", rounded_otherwise)
    skirmish = Skirmish(None, 7, 12, task="text", task_options=RELU)
    assert not skirmish.run().checker.view.state.trials.suspensions


def test_a_step_in_which_all_honest_machines_differ_still_ends_and_punishes_nobody(monkeypatch):
    usual = Engine.gradient

    def rounded_otherwise(engine, parameters, spec):
        number = [host.engine for host in skirmish.simulation.hosts].index(engine)
        return usual(engine, parameters, spec) * np.float32(1 + 1e-4 * number * (spec.step == 3))

    monkeypatch.setattr(Engine, "gradient", rounded_otherwise)
    skirmish = Skirmish(None, 7, 6, task="text", task_options=RELU)
    assert skirmish.run().checker.view.state.trials.suspensions["author"] and not skirmish.suspended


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
    assert run.task.arithmetic == "float64" and run.calibration.in_float64
    self_test(peer := founder.load(run.task), peer.initial(), run.calibration, run.seed)
    peer.error = 1 + 1e-7
    with pytest.raises(UserError, match="off the run's reference"):
        self_test(peer, peer.initial(), run.calibration, run.seed)
    with pytest.raises(UserError, match="rounds a part of it differently"):
        found_run(narrow=True)
