import os
import subprocess
import sys
import tracemalloc

import msgspec
import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.tasks.calibrate import calibrate, self_test
from swarmgrad.tasks.synthetic import SyntheticOptions, SyntheticTask


class Altered(SyntheticTask):
    """A smooth task whose gradients pass through `alter`."""

    bit_reproducible = False

    def __init__(self, alter=lambda task, gradient, parameters: gradient):
        super().__init__(SyntheticOptions(floats=5000), 1)
        self.alter, self.calls, self.factor = alter, 0, np.random.default_rng().random()

    def gradient(self, parameters, seed, share):
        self.calls += 1
        return self.alter(self, super().gradient(parameters, seed, share), parameters)


def gaps(sent, recomputed, precision):
    codec = Codec(len(sent), 4, precision)
    return [codec.gap(j, recomputed, packed, b"seed") for j, packed in enumerate(codec.encode(sent, b"seed"))]


@pytest.mark.parametrize("noise", [0, 1, 10])
def test_the_radius_covers_the_noise_and_the_mean(founder, noise):
    task = founder.task("synthetic", floats=200_000, noise=noise)
    gradients = np.array([task.gradient(task.initial(), b"%d" % n, 1).copy() for n in range(40)])
    mean = gradients.mean(axis=0)
    wanted = max(2 * np.median(np.linalg.norm(gradients - mean, axis=1)), 2.5 * np.linalg.norm(mean))
    found = calibrate(task, Precision(), 1)
    assert 0.75 * wanted < found.radius < 1.6 * wanted
    assert 100 * found.radius_floor <= found.radius <= found.radius_cap / 10
    assert found.suspend_gap == 0 < found.ban_gap


def test_calibration_holds_no_gradients(founder):
    task = founder.task("synthetic", floats=10_000_000)
    tracemalloc.start()
    calibrate(task, Precision(), 1)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 2.25 * 40_000_000, "the parameters and the task's output"


@pytest.mark.parametrize(
    ("alter", "cause"),
    [
        (lambda task, g, p: g * np.random.default_rng().random(), "gradient uses unseeded"),
        (lambda task, g, p: g * task.factor, "factory uses unseeded"),
        (lambda task, g, p: g * task.calls, "keeps state"),
        (lambda task, g, p: g * np.inf, "not finite"),
        (lambda task, g, p: g * 0, "is zero"),
        (lambda task, g, p: g[1:], "5000 floats"),
        (lambda task, g, p: g.astype(float), "float32"),
        (lambda task, g, p: np.add(p, 1, out=p), "writes to the parameters"),
    ],
)
def test_a_task_that_cannot_be_audited_is_refused_with_the_cause(alter, cause):
    with pytest.raises(UserError, match=cause):
        calibrate(Altered(alter), Precision(), 1, rebuild=lambda: Altered(alter))


def test_the_self_test_allows_rounding_but_not_one_wrong_float():
    calibration, initial = calibrate(Altered(), Precision(), 1), Altered().initial()
    assert len(calibration.reference) <= 4096
    self_test(Altered(lambda task, g, p: np.nextafter(g, 9e9)), initial, calibration, 1)
    for wrong in 0.1, np.nan:
        task = Altered(lambda task, g, p, x=wrong: g + np.float32(x) * (np.arange(5000) == 77))
        with pytest.raises(UserError, match="off the run's reference"):
            self_test(task, initial, calibration, 1)


def test_a_bit_reproducible_task_may_not_differ_at_all(founder):
    task = founder.task("synthetic", floats=5000)
    calibration = calibrate(task, Precision(), 1)
    self_test(task, task.initial(), calibration, 1)
    with pytest.raises(UserError, match="does not reproduce"):
        self_test(founder.task("synthetic", floats=5000, noise=1.000001), task.initial(), calibration, 1)


def test_kinks_behind_a_layer_of_zeros_are_found():
    torch = pytest.importorskip("torch")
    from swarmgrad.tasks import Machine, Setup
    from swarmgrad.tasks.torch_task import TorchTask

    def build():
        model = torch.nn.Sequential(torch.nn.Linear(8, 64), torch.nn.ReLU(), torch.nn.Linear(64, 1))
        torch.nn.init.zeros_(model[2].weight)
        return model

    def loss(model, batch=None):
        return (model(torch.randn(32, 8)) - torch.randn(32, 1)).square().mean()

    task = TorchTask(Setup({}, 1, (), Machine(None)), build, loss, loss)
    assert calibrate(task, Precision(), 1).suspend_gap > 0.01


OTHER_MACHINE = """
import sys, pathlib, msgspec, numpy as np
from swarmgrad.protocol.run import Calibration, TaskSpec
from swarmgrad.tasks import Machine, calibrate, registry
spec, calibration = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[TaskSpec, Calibration])
task = registry.load_task(spec, Machine(lambda digest: pathlib.Path(sys.argv[1], digest.hex()), threads=2))
calibrate.self_test(task, task.initial(), calibration, 1)
sys.stdout.buffer.write(task.initial().tobytes() + task.gradient(task.initial(), b"batch", 1).tobytes())
"""


@pytest.mark.parametrize("activation", ["gelu", "relu"])
def test_another_machine_passes_audits_and_lies_do_not(founder, activation):
    pytest.importorskip("torch")
    spec = founder.prepare("text", width=64, layers=2, activation=activation, dropout=0.1)
    task = founder.load(spec)
    found = calibrate(task, Precision(), 1)
    portable = {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE", "ONEDNN_MAX_CPU_ISA": "SSE41"}
    output = subprocess.check_output(
        [sys.executable, "-c", OTHER_MACHINE, founder.folder],
        input=msgspec.msgpack.encode((spec, found)),
        env=os.environ | portable,
    )
    initial, theirs = np.frombuffer(output, np.float32).reshape(2, -1)
    assert initial.tobytes() == task.initial().tobytes()
    ours = task.gradient(task.initial(), b"batch", 1)
    bias = np.random.default_rng(0).standard_normal(len(ours), np.float32) * ours.std()
    for precision in Precision(), Precision(input_bits=8):
        assert max(gaps(theirs, ours, precision)) < found.suspend_gap / 10
        assert min(gaps(-ours, ours, precision) + gaps(0 * ours, ours, precision)) > 2 * found.ban_gap
        if activation == "gelu":
            assert min(gaps(ours + bias / 1000, ours, precision)) > 2 * found.suspend_gap
    assert (found.suspend_gap > 0.01) == (activation == "relu")
