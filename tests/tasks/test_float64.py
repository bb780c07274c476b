"""A task that cannot be exact computes in float64, where honest machines agree and no bias counts."""

import math
import os
import pickle
import subprocess
import sys
from functools import partial

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402

from swarmgrad.crypto.keys import Identity  # noqa: E402
from swarmgrad.errors import UserError  # noqa: E402
from swarmgrad.lab.attacks.skirmish import Skirmish  # noqa: E402
from swarmgrad.node.compute.updates import packed  # noqa: E402
from swarmgrad.node.setup.founding import Charter, found  # noqa: E402
from swarmgrad.numeric.specs import OptimizerSpec  # noqa: E402
from swarmgrad.protocol.types.signing import member_of  # noqa: E402
from swarmgrad.tasks import Machine, Setup  # noqa: E402
from swarmgrad.tasks.exact.plain import PlainMode  # noqa: E402
from swarmgrad.tasks.founding.calibrate import self_test  # noqa: E402
from swarmgrad.tasks.pytorch.float64 import widening  # noqa: E402
from swarmgrad.tasks.torch_task import TorchTask  # noqa: E402
from swarmgrad.tasks.twin import OLD_PROCESSOR  # noqa: E402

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
    assert skirmish.checker.view.membership.banned == {6}


def test_a_gross_lie_is_convicted_in_float64_too():
    skirmish = Skirmish("sign-flip", 7, 8, task="text", task_options=RELU).run()
    assert skirmish.checker.view.state.workers.notices.keys() == {6}


ILL = """
import torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

MODELS = {
    "tie": lambda: nn.Sequential(nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 10)),
    "raw": lambda: nn.Sequential(nn.Linear(16, 33), nn.BatchNorm1d(33), nn.ReLU(), nn.Linear(33, 10)),
}

@task_factory
def make(setup):
    kind, rarity = setup.options["kind"], setup.options["rarity"]
    def loss(model, batch=None):
        x = torch.randint(-64, 64, (30, 16)) / 30
        if torch.randint(rarity, ()) == 0:
            x[:, 3] = 0.7
            x += 2000 * (kind == "raw")
        return nn.functional.cross_entropy(model(x), torch.arange(30) % 10)
    return TorchTask(setup, MODELS[kind], loss, loss)
"""
ANSWERS = """
import sys, pickle
from swarmgrad.node.compute.updates import packed
from swarmgrad.tasks import Machine, registry, shaking
run, first = pickle.load(sys.stdin.buffer)
task = registry.load_task(run.task, Machine(str, threads=int(sys.argv[1])))
def answer(seed):
    gradient = (compute := lambda: task.gradient(first, seed, 1))().copy()
    is_steady = shaking.shaken_error(gradient, compute) <= shaking.MOST_USUAL_ERROR
    return packed(run, gradient, seed, 1).root, is_steady
pickle.dump([answer(b"%d" % number) for number in range(100)], sys.stdout.buffer)
"""


@pytest.fixture
def found_ill(founder, install):
    """In one batch of so many a feature is the same in all rows, and perhaps as large as a year."""

    def run(kind, rarity):
        install("ill.py", ILL)
        spec = founder.prepare("ill:make", kind=kind, rarity=rarity, arithmetic="float64")
        charter = Charter("test", 1, 10, spec, OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    return run


def test_unlike_machines_agree_on_every_batch_that_does_not_blow_rounding_errors_up(founder, found_ill):
    def answers(threads, variables):
        environment = {**os.environ, **variables, "PYTHONPATH": os.pathsep.join(sys.path)}
        command = [sys.executable, "-c", ANSWERS, str(threads)]
        return pickle.loads(subprocess.check_output(command, input=given, env=environment))

    run = found_ill("tie", 12)
    given = pickle.dumps((run, founder.load(run.task).initial()))
    ours, theirs = answers(1, {}), answers(2, OLD_PROCESSOR)
    steady = [(one[0], other[0]) for one, other in zip(ours, theirs, strict=True) if one[1] and other[1]]
    print("Roots that differ:", sum(one[0] != other[0] for one, other in zip(ours, theirs, strict=True)))
    assert len(steady) > 60 and all(one == other for one, other in steady)


def test_a_task_whose_every_batch_does_so_is_not_founded_in_float64(found_ill):
    with pytest.raises(UserError, match="even in float64"):
        found_ill("raw", 1)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ties-convict-in-float64.md")
def test_unlike_machines_sign_one_root_despite_a_tie_in_a_numpy_task(founder, install):
    install("wide_line.py", LINE)
    charter = Charter("test", 1, 10, founder.prepare("wide_line:make", narrow=False), OptimizerSpec())
    run = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    def root(total):
        """A ReLU behind a norm, on a feature that is the same in all rows. Machines add in other orders."""
        rows = np.full(10, 0.1)
        return packed(run, np.full(2000, 1 + (rows[0] > total(rows) / 10), np.float32), b"job", 1).root

    assert root(math.fsum) == root(lambda rows: rows.cumsum()[-1])
