import os
import subprocess
import sys
import tracemalloc

import msgspec
import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks.builtin.synthetic import SyntheticOptions, SyntheticTask
from swarmgrad.tasks.founding.calibrate import calibrate, self_test
from swarmgrad.tasks.sketch import vector_digest
from swarmgrad.tasks.twin import OLD_PROCESSOR, Twin, start_early


class Altered(SyntheticTask):
    """A smooth task whose gradients pass through `alter`."""

    bit_reproducible = False

    def __init__(self, alter=lambda task, gradient, parameters: gradient):
        super().__init__(SyntheticOptions(floats=5000), 1)
        self.alter, self.calls = alter, 0

    def gradient(self, parameters, seed, share):
        self.calls += 1
        return self.alter(self, super().gradient(parameters, seed, share), parameters)


@pytest.mark.parametrize("noise", [0, 1, 10])
def test_the_radius_covers_the_noise_and_the_mean(founder, noise):
    task = founder.task("synthetic", floats=200_000, noise=noise)
    gradients = np.array([task.gradient(task.initial(), b"%d" % n, 1).copy() for n in range(40)])
    mean = gradients.mean(axis=0)
    wanted = max(2 * np.median(np.linalg.norm(gradients - mean, axis=1)), 2.5 * np.linalg.norm(mean))
    found = calibrate(task, 1)
    assert 0.75 * wanted < found.radius < 1.6 * wanted
    assert 100 * found.radius_floor <= found.radius <= found.radius_cap / 10


def test_progress_rises_from_nothing_to_all(founder):
    calibrate(founder.task("synthetic"), 1, progress=(shares := []).append)
    assert shares == sorted(set(shares)) and (shares[0], shares[-1]) == (0, 1) and len(shares) > 4


def test_a_second_process_that_started_early_repeats_the_gradient(founder, story, monkeypatch):
    pytest.importorskip("torch")
    start_early("text")  # An earlier founding has failed, and left its process in another zone.
    monkeypatch.setattr("swarmgrad.tasks.twin.zone_with_another_date", lambda: "FAR+12:00")
    start_early("text")
    spec = founder.prepare("text", story, width=32, layers=1, arithmetic="exact")
    task = founder.load(spec)
    monkeypatch.setattr("subprocess.Popen", None)
    summary, _ = Twin(spec, founder.folder).repeat(task.initial(), bytes(32), 0)
    assert summary.digest == vector_digest(task.gradient(task.initial(), bytes(32), 1))


def test_calibration_holds_no_gradients(founder):
    task = founder.task("synthetic", floats=10_000_000)
    tracemalloc.start()
    calibrate(task, 1)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 3.25 * 40_000_000, "the parameters, the self-test's other point and the task's output"


@pytest.mark.parametrize(
    ("alter", "cause"),
    [
        (lambda task, g, p: g * task.calls, "unseeded randomness or keeps state"),
        (lambda task, g, p: g * np.inf, "not finite"),
        (lambda task, g, p: g * 0, "is zero"),
        (lambda task, g, p: g[1:], "5000 floats"),
        (lambda task, g, p: g.astype(float), "float32"),
        (lambda task, g, p: np.add(p, 1, out=p), "writes to the parameters"),
    ],
)
def test_a_task_that_cannot_be_audited_is_refused_with_the_cause(alter, cause):
    with pytest.raises(UserError, match=cause):
        calibrate(Altered(alter), 1)


FLAWED = """
import os, numpy as np
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.sketch import vector_digest
from swarmgrad.tasks.builtin.synthetic import SyntheticOptions, SyntheticTask

class Flawed(SyntheticTask):
    def gradient(self, parameters, seed, share):
        print("chatter")
        os.environ["CALLS"] += "."
        old = os.environ.get("MKL_CBWR") == "COMPATIBLE"
        gradient = super().gradient(parameters, seed, share)
        gradient *= FLAW
        return gradient

@task_factory
def make(setup):
    task = Flawed(SyntheticOptions(floats=5000), 1)
    os.environ["CALLS"] = ""
    task.weights, task.bit_reproducible = random(), setup.options["exact"]
    return task

def random():
    return np.random.default_rng(list(os.urandom(8))).random(5000, np.float32)
"""


@pytest.fixture
def calibrate_flawed(founder, install):
    def run(flaw, exact=False):
        install("flawed.py", FLAWED.replace("FLAW", flaw))
        spec = founder.prepare("flawed:make", exact=exact)
        return calibrate(founder.load(spec), 1, twin=Twin(spec, founder.folder))

    return run


@pytest.mark.parametrize(
    ("flaw", "exact", "cause"),
    [
        ("random()", False, "gradient uses unseeded"),
        ("self.weights", False, "factory uses unseeded"),
        ("1 + len(os.environ['CALLS']) / 1000", False, "it keeps state"),
        ("1 + 1e-6 * os.sys.argv[0].endswith('_process.py')", False, "second process rounds it differently"),
        ("1 + old * 1e-6", True, "do not declare"),
        ("1 / (1 - old)", True, "second process: ZeroDivisionError"),
    ],
)
def test_a_second_process_tells_the_causes_apart(calibrate_flawed, flaw, exact, cause):
    with pytest.raises(UserError, match=cause):
        calibrate_flawed(flaw, exact)


def test_a_plain_task_may_differ_on_another_kind_of_processor(calibrate_flawed):
    assert calibrate_flawed("1 + old * 1e-4").references


@pytest.mark.parametrize("call", [1, 2, 7, 18])
def test_a_machine_is_turned_away_from_a_plain_task_over_one_last_digit_of_one_batch(call):
    def alter(task, gradient, _):
        gradient[77] = np.nextafter(gradient[77], 9e9) if task.calls == call else gradient[77]
        return gradient

    calibration, initial = calibrate(Altered(), 1), Altered().initial()
    self_test(Altered(), initial, calibration, 1)
    with pytest.raises(UserError, match=r'like the founder.*"float64"'):
        self_test(Altered(alter), initial, calibration, 1)


def test_a_bit_reproducible_task_may_not_differ_at_all(founder):
    task = founder.task("synthetic", floats=5000)
    calibration = calibrate(task, 1)
    self_test(task, task.initial(), calibration, 1)
    with pytest.raises(UserError, match="does not reproduce"):
        self_test(founder.task("synthetic", floats=5000, noise=1.000001), task.initial(), calibration, 1)


@pytest.mark.parametrize("exact", [True, False])
def test_the_self_test_sees_behind_a_layer_that_starts_at_zero(exact, monkeypatch):
    """The other device's fault is multiplied by the parameters, which start at zero."""
    monkeypatch.setattr(Altered, "bit_reproducible", exact)
    monkeypatch.setattr(Altered, "initial", lambda _: np.zeros(5000, np.float32))
    calibration, initial = calibrate(Altered(), 1), Altered().initial()
    self_test(Altered(), initial, calibration, 1)
    with pytest.raises(UserError, match="the run's reference"):
        self_test(Altered(lambda task, g, p: g + p), initial, calibration, 1)


OTHER_MACHINE = """
import sys, pathlib, msgspec, numpy as np
from swarmgrad.protocol.types.run import Calibration, TaskSpec
from swarmgrad.tasks import Machine, registry
from swarmgrad.tasks.founding import calibrate
spec, found, first = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[TaskSpec, Calibration, bytes])
task = registry.load_task(spec, Machine(lambda digest: pathlib.Path(sys.argv[1], digest.hex()), threads=2))
calibrate.self_test(task, np.frombuffer(first, np.float32), found, 1)
"""


@pytest.mark.parametrize(
    ("arithmetic", "old", "admitted"),
    [("plain", False, True), ("plain", True, False), ("float64", True, True)],
)
def test_another_processor_needs_float64_and_more_threads_do_not(founder, arithmetic, old, admitted):
    pytest.importorskip("torch")
    spec = founder.prepare("text", width=64, layers=2, dropout=0.1, arithmetic=arithmetic)
    assert is_admitted(founder, spec, old=old) == admitted


NARROW = """
import torch
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

def loss(model, batch=None):
    return model(torch.randint(-8, 8, (8, 256)) / 8).bfloat16().float().square().mean()

@task_factory
def make(setup):
    return TorchTask(setup, lambda: torch.nn.Linear(256, 256), loss, loss)
"""


def test_a_migrated_cast_to_16_bits_turns_away_a_processor_that_rounds_it_otherwise(install, founder):
    pytest.importorskip("torch")
    install("narrow.py", NARROW)
    spec = msgspec.structs.replace(founder.prepare("narrow:make"), lenient=True, arithmetic="plain")
    assert is_admitted(founder, spec, old=False) and not is_admitted(founder, spec, old=True)


def is_admitted(founder, spec, *, old):
    task = founder.load(spec)
    done = subprocess.run(
        [sys.executable, "-c", OTHER_MACHINE, founder.folder],
        input=msgspec.msgpack.encode((spec, calibrate(task, 1), task.initial().tobytes())),
        env=os.environ | (OLD_PROCESSOR if old else {}) | {"PYTHONPATH": os.pathsep.join(sys.path)},
        capture_output=True,
    )
    assert not done.returncode or b"does not reproduce" in done.stderr
    return not done.returncode


def test_a_model_that_has_fitted_its_data_is_measured_where_it_began():
    fitted = np.linspace(1, 2, 5000, dtype=np.float32)
    task = Altered(lambda _, __, parameters: parameters - fitted)
    with pytest.raises(UserError, match="is zero"):
        calibrate(task, 1, initial=fitted)
    found, first = calibrate(task, 1, initial=fitted, trained=True), calibrate(task, 1)
    assert (found.radius_cap, found.initial_digest) == (first.radius_cap, vector_digest(fitted))
    self_test(task, None if task.portable_initial else fitted, found, 1)


def test_a_trained_model_is_spared_a_refusal_only_if_it_is_fitted():
    def alter(task, gradient, parameters):
        level = parameters[0] and (parameters == parameters[0]).all()
        return gradient * parameters[0] * task.calls if level else gradient

    calibrate(Altered(alter), 1, initial=np.full(5000, 1e-7, np.float32), trained=True)
    with pytest.raises(UserError, match="could not repeat"):
        calibrate(Altered(alter), 1, initial=np.ones(5000, np.float32), trained=True)


UNDECLARED = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Logistic(Task):
    def initial(self):
        return np.full(64, 0.01, np.float32)
    def gradient(self, parameters, seed, share):
        x = np.random.default_rng(list(seed)).standard_normal((round(32 * share), 64))
        return np.float32(x.T @ (1 / (1 + np.exp(-x @ parameters)) - (x[:, 0] > 0)))
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Logistic()
"""


@pytest.mark.parametrize("old", [False, True])
def test_another_processor_is_turned_away_from_a_plain_task_whose_first_gradients_hide_it(
    install, founder, old
):
    """NumPy computes in float64 by itself, so such a machine would differ only once values have vanished."""
    if not np.show_config("dicts")["SIMD Extensions"].get("found"):
        pytest.skip("NumPy has only its baseline code here")
    install("undeclared.py", UNDECLARED)
    assert is_admitted(founder, founder.prepare("undeclared:make"), old=old) != old
