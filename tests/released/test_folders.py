"""Folders that 00a47b9d wrote open unchanged, and this release computes the gradients that they confirmed."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from msgspec import msgpack

from swarmgrad.cli.main import main
from swarmgrad.node.compute.calculator import Calculator
from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.training import confirmations, gradients
from swarmgrad.tasks.founding.calibrate import self_test

ARCHIVE = Path(__file__).parents[1] / "migration/format6.tar.xz"
RUNS = "synthetic text hf custom script float64 rounds script_rounds hf_rounds muon few successor"


@pytest.fixture
def home(name, tmp_path, monkeypatch):
    subprocess.run(["tar", "--extract", "--file", ARCHIVE, "--directory", tmp_path], check=True)
    monkeypatch.syspath_prepend(tmp_path)
    yield tmp_path / name / "peers/0"
    for module in tmp_path.glob("*.py"):
        sys.modules.pop(module.stem, None)


@pytest.mark.parametrize("name", [*RUNS.split(), "migrated"])
def test_a_folder_verifies_and_exports_the_same_bytes(name, home, tmp_path):
    assert msgpack.decode(Home(home).run().encode()) == msgpack.decode(Home(home).run_file.read_bytes())
    assert (
        main(["verify", str(home)]) == main(["export", str(home), str(tmp_path / "again.safetensors")]) == 0
    )
    assert (tmp_path / "again.safetensors").read_bytes() == (tmp_path / f"{name}.safetensors").read_bytes()


@pytest.mark.parametrize("name", RUNS.split())
def test_each_confirmed_gradient_has_the_same_root(name, home):
    """The migrated run is plain, so its gradients depend on the processor."""
    with closing(Reader(Home(home))) as reader:
        run, task, view, repeated = reader.run, reader.task, reader.genesis(), 0
        assert run.task.arithmetic != "plain"
        first = None if run.start_is_prunable else reader.model_at(run.start).parameters
        self_test(task, first, run.calibration, run.seed)
        calculator = Calculator(run, None, lambda at, of: task.mean(at, of.batch_seeds, of.effort, of.step))
        for commit in list(commits(reader.store)):
            block, after = ledger.accept(view, commit)
            for peer, root in confirmations.of_step(view, block.work).items() if block.work else ():
                spec, model = gradients.due(view, peer, block.state_hash), reader.model_at(block.hashed_step)
                assert calculator.repeat(model.parameters, spec).root == root
                repeated += 1
            view = after
    assert repeated >= view.state.training.step - run.start > 0
