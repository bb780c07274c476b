"""What `export` writes is the run's model, whatever has happened to the run or to this machine."""

import math
import shutil
from types import SimpleNamespace

import pytest
from safetensors.numpy import load_file

from swarmgrad.errors import Diverged
from swarmgrad.node.compute.divergence import Watch


def test_two_exports_of_one_step_are_the_same_file_and_leave_nothing_else(collective, cli, tmp_path):
    collective.found()
    (models := tmp_path / "models").mkdir()
    (models / "m.safetensors.swarmgrad-partial").mkdir()
    shutil.copy(__file__, models / "m.safetensors.swarmgrad-partial" / "draft")  # As a killed export leaves.
    contents = set()
    for _ in range(3):
        cli("export", collective.folder / "organizer", models / "m.safetensors")
        contents.add((models / "m.safetensors").read_bytes())
    assert len(contents) == 1
    assert [path.name for path in models.iterdir()] == ["m.safetensors"]


CLIFF = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Cliff(Task):
    "Each step adds about the rate to every parameter. The loss falls until they reach 0.02."
    def __init__(self, kind):
        self.kind = kind
    def initial(self):
        return np.zeros(500, np.float32)
    def gradient(self, parameters, seed, share):
        broken = self.kind == "no gradient" and parameters.mean() > 0.02
        return np.full(500, np.nan if broken else -1, np.float32)
    def loss(self, parameters):
        beyond = 1e6 if self.kind == "huge loss" else np.nan
        return beyond if parameters.mean() > 0.02 else float(1 - parameters.mean())

@task_factory
def make(setup):
    return Cliff(setup.options["kind"])
"""


@pytest.mark.parametrize(("kind", "steps"), [("huge loss", 100_000), ("no loss", 50), ("no gradient", 100)])
def test_a_run_that_diverges_stops_says_so_and_exports_its_last_good_step(collective, kind, steps):
    (collective.folder / "cliff.py").write_text(CLIFF)
    collective.found(task={"name": "cliff:make", "kind": kind}, steps=steps)
    peer, target = collective.join("organizer"), collective.folder / "m.safetensors"
    assert peer.wait() == 2 and "has diverged" in peer.output
    said = collective.succeed("export", peer.home, target)
    # A peer computes a gradient ahead, so the lack of one can stop it before the bad step is committed.
    assert "its last good step" in said or kind == "no gradient"
    assert 0.018 < load_file(target)["parameters"].mean() <= 0.02


def test_a_local_swarm_that_diverges_fails(collective):
    (collective.folder / "cliff.py").write_text(CLIFF)
    (scenario := collective.folder / "s.toml").write_text('[task]\nkind = "huge loss"')
    words = "--task", "cliff:make", "--scenario", scenario, "--dir", collective.folder / "run"
    done = collective.command("local", "--peers", 3, "--steps", 50, *words)
    assert done.returncode == 2 and "has diverged" in done.stderr


def test_a_spike_that_passes_does_not_stop_the_run():
    watch = Watch(SimpleNamespace(steps=1000, calibration=SimpleNamespace(initial_loss=2.0)))
    for step, loss in (1, 19), (100, 1e9), (131, math.nan), (132, 3), (200, 1e9):
        watch.check(step, loss)
    with pytest.raises(Diverged, match="from 2 to 21 by step 232"):
        watch.check(232, 21)


TIED = """
import torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

def build():
    shared = nn.Linear(4, 4)
    model = nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.BatchNorm1d(4), shared, shared)
    model.register_buffer("unsaved", torch.ones(2), persistent=False)
    return model

@task_factory
def make(setup):
    loss = lambda model, batch=None: model(torch.randn(8, 4)).square().mean()
    return TorchTask(setup, build, loss, loss)
"""


def test_editing_a_task_does_not_change_its_export(collective):
    pytest.importorskip("torch")
    (source := collective.folder / "tied.py").write_text(TIED)
    collective.found(task={"name": "tied:make"}, steps=5)
    peer, before, after = collective.join("organizer"), collective.folder / "a", collective.folder / "b"
    assert peer.wait() == 0, peer.output
    collective.succeed("export", peer.home, before)
    source.write_text(TIED.replace("Linear(4, 4)", "Linear(9, 9)"))
    assert "differs from the run's" in collective.succeed("export", peer.home, after)
    assert before.read_bytes() == after.read_bytes()
