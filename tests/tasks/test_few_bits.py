"""No way to found a run gives running statistics so few bits that the loss spikes."""

import pytest

from swarmgrad.cli.main import main

TASK = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Averaging(Task):
    buffer_floats = 4
    def initial(self):
        return np.ones(100, np.float32)
    def gradient(self, parameters, seed, share):
        return parameters - np.random.default_rng(list(seed)).random(100, np.float32)
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Averaging()
"""
FEW_BITS = "[precision]\nslice_bits = 4\n"


@pytest.fixture(autouse=True)
def task(install):
    install("averaging.py", TASK)


def test_a_successor_is_refused_them(tmp_path, capsys):
    (file := tmp_path / "run.toml").write_text('name = "n"\nsteps = 9\n[task]\nname = "averaging:make"\n')
    assert main(["init", str(file), f"--home={tmp_path / 'home'}", "--address=127.0.0.1:7433"]) == 0
    file.write_text(file.read_text() + FEW_BITS)
    assert main(["init", str(file), f"--from={tmp_path / 'home'}"]) == 2
    assert "need 8 bits" in capsys.readouterr().err


def test_so_is_a_local_swarm(tmp_path, capsys):
    (file := tmp_path / "scenario.toml").write_text(FEW_BITS)
    options = "--task=averaging:make", f"--scenario={file}", f"--dir={tmp_path / 'run'}"
    assert main(["local", *options, "--peers=1", "--steps=1"]) == 2
    assert "need 8 bits" in capsys.readouterr().err
