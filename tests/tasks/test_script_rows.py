"""Each row of a script counts once in each epoch. Its weights count how often, and at what rate."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.node.setup.runfile import RunFile

pytest.importorskip("torch")

SCRIPT = """
import torch
from torch.utils.data import *
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    rows, model = torch.eye(100), torch.nn.Linear(100, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, {decay})
    return ScriptTask(
        setup, model, lambda x: -model(x).sum(), DataLoader(rows, {loader}), DataLoader(rows, 100),
        optimizer, scheduler, epochs=3, schedule_by_epoch=True, accumulate={accumulate},
        metrics=lambda m: dict(least=m.weight.min(), most=m.weight.max(), total=m.weight.sum()),
    )
"""


@pytest.fixture
def dealt(founder, install):
    """How often each row counts in each of the batches that the ledger would deal."""

    def count(loader, accumulate=1, batches=None):
        install("counting.py", SCRIPT.format(loader=loader, accumulate=accumulate, decay=1))
        task = founder.load(spec := founder.prepare("counting:main"))
        assert batches or spec.dataset.batches == spec.script_optimizer.decay_steps
        seeds = (number.to_bytes(32) for number in range(batches or spec.dataset.batches))
        return np.array([-accumulate * task.gradient(task.initial(), seed, 1) for seed in seeds])

    return count


@pytest.mark.parametrize("accumulate", [1, 4])
@pytest.mark.parametrize(
    ("loader", "each", "shuffles"),
    [
        ("8, shuffle=True", 1, True),
        ("8, shuffle=True, generator=torch.Generator().manual_seed(1)", 1, True),
        ("8", 1, False),
        ("8, sampler=SubsetRandomSampler(range(100))", 1, True),
        ("8, sampler=WeightedRandomSampler(range(1, 101), 100, replacement=False)", 1, True),
        ("8, sampler=DistributedSampler(rows, 2, 1)", 1 / 2, True),
        ("batch_sampler=[list(range(at, 100, 7)) for at in range(7)]", 1, False),
    ],
)
def test_each_row_counts_once_in_each_epoch(dealt, loader, each, shuffles, accumulate):
    first, second, third = np.split(dealt(loader, accumulate), 3)
    assert all((epoch.sum(0) == each).all() for epoch in (first, second, third))
    assert (first != second).any() == shuffles


def test_other_rows_are_dropped_in_each_epoch(dealt):
    first, second, _ = (epoch.sum(0) for epoch in np.split(dealt("8, shuffle=True, drop_last=True"), 3))
    assert sorted(first) == sorted(second) == [0] * 4 + [1] * 96 and (first != second).any()


def test_a_weighted_sampler_keeps_its_weights(dealt):
    counts = dealt("20, sampler=WeightedRandomSampler([9] * 10 + [1] * 90, 100)", batches=200).sum(0)
    assert counts.all() and counts[:10].sum() / counts.sum() == pytest.approx(0.5, abs=0.03)


def test_a_run_file_cannot_give_a_script_other_epochs(install, tmp_path):
    install("counting.py", SCRIPT.format(loader=8, accumulate=1, decay=1))
    (tmp_path / "run.toml").write_text('name = "n"\nepochs = 2\n[task]\nname = "counting:main"\n')
    with pytest.raises(UserError, match="counts its own epochs"):
        RunFile(tmp_path / "run.toml").charter(tmp_path / "shards")


def local(task, peers, code, folder):
    command = [sys.executable, "-m", "swarmgrad", "local", f"--task={task}", f"--peers={peers}", "--dir=run"]
    paths = os.pathsep.join(filter(None, [str(code), os.environ.get("PYTHONPATH")]))
    return subprocess.check_output(command, cwd=folder, env=os.environ | {"PYTHONPATH": paths}, text=True)


def figures(folder, peers, decay):
    (folder / "counting.py").write_text(SCRIPT.format(loader="10, shuffle=True", accumulate=1, decay=decay))
    output = local("counting:main", peers, folder, folder)
    return {name: float(last) for name, last in re.findall(r"(least|most|total) \S+ -> (-?[\d.]+)", output)}


def test_a_lone_peer_trains_on_each_row_as_often_as_the_script(tmp_path):
    found = figures(tmp_path, 1, decay=1)
    assert [found["least"], found["most"]] == pytest.approx([0.3, 0.3], abs=0.03)


def test_a_swarm_trains_on_a_scripts_rows_at_its_rates(tmp_path):
    found = figures(tmp_path, 2, decay=0.5)
    assert found["least"] > 0.01
    assert found["total"] == pytest.approx(100 * (0.1 + 0.05 + 0.025), rel=0.1)


def test_the_example_matches_its_loop_and_learns(tmp_path):
    output = local("train_digits:main", 4, Path(__file__).parents[2] / "examples", tmp_path)
    assert "The task matches the script's loop for 60 steps, in 3 of 3 epochs." in output
    assert json.loads((tmp_path / "run/report.json").read_text())["last_loss"] < 0.7
    assert [path.name for path in tmp_path.iterdir()] == ["run"]
