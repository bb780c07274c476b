"""`init` changes nothing about a script's training, and skips no test of it, unless the run file says so."""

import sys

import pytest

pytest.importorskip("torch")

SCRIPT = """
import torch
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    assert not setup.options
    model, batches = torch.nn.Linear(2, 1), list(torch.eye(2)[:, None])
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    yield ScriptTask(setup, model, lambda x: model(x).square().mean(), batches, batches, optimizer)
"""
LOOP = "    for x in batches:\n        model(x).square().mean().backward()\n        optimizer.step()\n"


@pytest.fixture
def dry_run(cli, tmp_path, monkeypatch):
    def run(script, top="", tail="", **expectation):
        (tmp_path / "brief.py").write_text(script)
        (tmp_path / "run.toml").write_text(f'name = "n"\n{top}\n[task]\nname = "brief:main"\n{tail}')
        return cli("init", tmp_path / "run.toml", "--dry-run", **expectation)

    monkeypatch.syspath_prepend(tmp_path)
    yield run
    sys.modules.pop("brief", None)


def test_a_script_without_a_loop_needs_the_organizers_word(dry_run):
    assert "set without_loop = true" in dry_run(SCRIPT, fails=True)
    assert "for about 2 steps" in dry_run(SCRIPT, tail="without_loop = true")


def test_the_loop_may_be_in_a_function_from_which_the_script_yields(dry_run):
    inner = SCRIPT.replace("@training_script\ndef main", "def train") + LOOP
    assert "for about 2 steps" in dry_run(
        f"{inner}\n@training_script\ndef main(setup): yield from train(setup)"
    )


def test_steps_alone_leave_a_scripts_step_as_it_is(dry_run):
    assert "for 9 steps of 1 batch." in dry_run(SCRIPT + LOOP, "steps = 9", "[expect]\npeers = 16")


def test_a_shared_step_needs_a_divided_batch(dry_run):
    rules = "[rules]\nstep_batches = 2"
    assert "divide the script's batch size by 2" in dry_run(SCRIPT + LOOP, tail=rules, fails=True)
    assert "of 2 batches" in dry_run(SCRIPT + LOOP, tail=f"batch_is_divided = true\n{rules}")
