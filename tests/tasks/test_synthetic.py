import subprocess
import sys

import numpy as np
import pytest

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.registry import default_optimizer


def gradients(task, count, share=1):
    at = task.optimum()
    return np.array([task.gradient(at, b"%d" % n, share).copy() for n in range(count)])


@pytest.mark.parametrize("floats", [1, 100, 32768, 70001])
def test_the_loss_falls_within_twenty_steps(founder, train, floats):
    spec = founder.prepare("synthetic", floats=floats, noise=0)
    task = founder.load(spec)
    trained = train(task, 20, default_optimizer(spec, 20).learning_rate)
    assert task.loss(trained) < task.loss(task.initial()) / 2
    assert task.loss(task.optimum()) == 0


def test_the_gradient_is_the_slope_of_the_loss(founder):
    task = founder.task("synthetic", floats=70001, noise=0)
    step = np.float32(0.1) * task.optimum()
    slope = task.gradient(task.initial(), b"", 1) @ step / 70001
    assert (task.loss(step) - task.loss(-step)) / 2 == pytest.approx(slope, rel=1e-3)


def test_noise_is_unbiased_uncorrelated_uneven_and_busy(founder):
    noise = gradients(founder.task("synthetic", floats=100_000), 64)
    spread = noise.std(axis=0)
    assert np.abs(np.corrcoef(noise / spread) - np.eye(64)).max() < 0.03
    assert (noise.mean(axis=0) / spread).std() == pytest.approx(1 / 8, rel=0.1)
    lengths = np.linalg.norm(noise, axis=1)
    assert lengths.max() > 1.5 * lengths.min()
    assert 10 < (spread > 10 * np.median(spread)).sum() < 100


def test_a_quarter_of_a_batch_is_twice_as_noisy(founder):
    task = founder.task("synthetic", floats=50)
    np.testing.assert_allclose(gradients(task, 2, 0.25), 2 * gradients(task, 2))


def test_its_own_mean_has_the_bytes_of_any_other_task(founder):
    task = founder.load(founder.prepare("synthetic", floats=70001))
    arguments = task.initial(), [b"a", b"b", b"c"], FULL_EFFORT, 1
    assert task.mean(*arguments).tobytes() == Task.mean(task, *arguments).tobytes()


def test_every_machine_gets_these_bytes(founder):
    task = founder.task("synthetic", floats=70001)
    assert digest(task.gradient(task.initial(), b"seed", 3 / 8).tobytes()).hex()[:16] == "2c7c632d21a4e99a"


def test_torch_is_not_imported_for_synthetic_or_for_bad_data(tmp_path):
    (tmp_path / "short.txt").write_text("too short")
    script = """
import sys, pathlib, pytest
from swarmgrad.errors import UserError
from swarmgrad.tasks import Machine, registry
from swarmgrad.tasks.founding import calibrate
folder = pathlib.Path(sys.argv[1])
registry.load_task(registry.prepare_task("synthetic", {}, [], folder, 1), Machine(None)).initial()
for name, options in ("text", {}), ("hf", {"model": "x"}):
    with pytest.raises(UserError, match="too short|needs the module"):
        registry.prepare_task(name, options, [folder / "short.txt"], folder, 1)
assert "torch" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True)
