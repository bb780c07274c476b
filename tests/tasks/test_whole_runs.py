"""What a run makes of its task over many steps: its buffers, its evaluations and its verdict."""

from types import SimpleNamespace

import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.divergence import has_blown_up, require_success
from swarmgrad.node.compute.evaluation import Evaluator
from swarmgrad.node.compute.figures import to_export
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.protocol.effects import Milestone, Reached
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.builtin.synthetic import SyntheticTask
from swarmgrad.tasks.founding.flags import find_flags

SCRIPT = """
import torch
from torch import nn
from torch.utils.data import DataLoader, Subset, TensorDataset
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

def deep():
    block = lambda inputs: [nn.Linear(inputs, 32, bias=False), nn.BatchNorm1d(32), nn.ReLU()]
    return nn.Sequential(*(layer for inputs in [8] + 5 * [32] for layer in block(inputs)), nn.Linear(32, 2))

class Flagged(nn.Linear):
    def __init__(self):
        super().__init__(8, 2)
        self.register_buffer("fresh", torch.ones(()))
    def forward(self, x):
        if self.training and self.fresh:
            self.fresh.zero_()
        return super().forward(x)

def doubled():
    (model := Flagged()).fresh.fill_(2)
    return model

class Late(Flagged):
    def forward(self, x):
        if self.training and x[0, 0] > 1.8:
            self.fresh.zero_()
        return nn.Linear.forward(self, x)

class Counting(nn.Linear):
    def __init__(self):
        super().__init__(8, 2)
        self.register_buffer("seen", torch.zeros(129))
    def forward(self, x):
        self.seen[(x[0, 0] * 32).long()] += self.training
        return super().forward(x)

@training_script
def main(setup):
    x = torch.randint(-64, 65, (2048, 8), generator=torch.Generator().manual_seed(0)) / 32
    data, model = TensorDataset(x, (x[:, 0] * x[:, 1] > 0).long()), MODEL()
    loss = lambda batch: nn.functional.cross_entropy(model(batch[0]), batch[1])
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9, weight_decay=0.02)
    loaders = DataLoader(data, 64, shuffle=True), DataLoader(Subset(data, range(256)), 256)
    return ScriptTask(setup, model, loss, *loaders, optimizer, epochs=20, average_decay=0.9995)
"""
FULL_STEPS = {"workload": Workload(2, 2)}


@pytest.fixture
def swarm_of(install, tmp_path, monkeypatch):
    """One simulated peer, which trains a model with the script's optimizer."""
    pytest.importorskip("torch")

    def start(model):
        install("whole.py", SCRIPT.replace("MODEL", model))
        (tmp_path / "run.toml").write_text('name = "n"\n[task]\nname = "whole:main"')
        charter = RunFile(tmp_path / "run.toml").charter(tmp_path / "shards")
        monkeypatch.setattr(simulation, "default_optimizer", lambda *_: charter.optimizer)
        return WatchedSwarm(1, task="whole:main", options={"arithmetic": "plain"}, rules=FULL_STEPS)

    return start


def test_a_lagging_average_does_not_end_a_healthy_run(swarm_of):
    swarm = swarm_of("deep")
    engine = swarm.hosts[0].engine
    evaluator = Evaluator(engine, None, None)
    for _ in range(20):
        swarm.advance(16, swarm.hosts)
        assert not has_blown_up(swarm.run, swarm.task.loss(engine.model.parameters))
        evaluator.measure()
        exported, _ = to_export(swarm.run, engine.model, swarm.task)
        assert not has_blown_up(swarm.run, swarm.task.loss(exported))


@pytest.mark.parametrize(("model", "steps"), [("Flagged", 8), ("Late", 80)])
def test_a_flag_that_a_batch_clears_is_zero_afterwards(swarm_of, model, steps):
    swarm = swarm_of(model)
    swarm.advance(steps, swarm.hosts)
    assert swarm.task.tensors(swarm.hosts[0].engine.model.parameters)["fresh"] == 0


def test_a_flag_with_another_first_value_is_refused(swarm_of):
    with pytest.raises(UserError, match="sets 'fresh' to zero"):
        swarm_of("doubled")


def test_a_table_of_rare_counts_is_no_flag(swarm_of):
    swarm = swarm_of("Counting")
    assert not swarm.run.optimizer.flags
    swarm.advance(60, swarm.hosts)
    model = swarm.hosts[0].engine.model
    seen = swarm.task.tensors(model.parameters)["seen"]
    assert seen.max() > 1.5 and seen.sum() == pytest.approx(model.step, rel=0.1)  # Steps have four bits here.


def test_a_buffer_that_was_trained_beyond_one_is_no_flag(swarm_of):
    task = swarm_of("Flagged").task
    trained = task.initial().copy()
    assert find_flags(task, 0, trained)
    trained[-1] = 7
    assert not find_flags(task, 0, trained)


def test_only_buffers_of_zeros_and_ones_count_as_flags(swarm_of):
    assert not swarm_of("deep").run.optimizer.flags


@pytest.mark.parametrize("part", ["loss", "metrics"])
def test_an_evaluation_that_fails_at_one_step_does_not_end_the_peer(monkeypatch, part):
    swarm = WatchedSwarm(1)
    swarm.advance(2, swarm.hosts)
    evaluator = Evaluator(swarm.hosts[0].engine, None, None)
    with monkeypatch.context() as patch:
        patch.setattr(SyntheticTask, part, lambda *_: 1 / 0)
        evaluator.measure()
    swarm.advance(1, swarm.hosts)
    assert "loss" in evaluator.measure()[1]


def test_a_member_of_a_crew_evaluates_after_its_round():
    jobs, swarm = [], WatchedSwarm(1, options={"local_steps": 2})
    evaluator = Evaluator(swarm.hosts[0].engine, SimpleNamespace(submit=jobs.append), None)
    evaluator.consider(Reached(Milestone.APPLIED, 1))
    assert not jobs
    evaluator.consider(Reached(Milestone.COMPUTED, 2))
    assert len(jobs) == 1


@pytest.mark.parametrize(("start", "jitter", "worse"), [(0, 2.009, 2.1), (100, 2.1, 2.4), (190, 2.4, 3.1)])
def test_a_run_that_ends_a_little_worse_than_it_began_is_no_success(start, jitter, worse):
    run = SimpleNamespace(start=start, steps=200, calibration=SimpleNamespace(initial_loss=2.0))
    require_success(run, 200, jitter)
    with pytest.raises(UserError, match="worse than it began"):
        require_success(run, 200, worse)


@pytest.mark.parametrize(("start", "steps"), [(0, 20), (100, 200)])
@pytest.mark.parametrize("loss", [2.0, 2.1])
def test_a_run_that_passes_although_its_loss_rose_says_so(start, steps, loss, capsys):
    run = SimpleNamespace(start=start, steps=steps, calibration=SimpleNamespace(initial_loss=2.0))
    require_success(run, steps, loss)
    assert ("rose in this run, from 2 to 2.1" in capsys.readouterr().out) == (loss > 2)
