"""A new run gets rounds only for a built-in task. Stored runs of other tasks go on as they began."""

from itertools import product

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import found
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.numeric.specs import OptimizerSpec, TensorSpec
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import Task
from swarmgrad.tasks.rounds.rounds import Rounds, seed_of_step

ADAM = OptimizerSpec("adamw", 0.02, beta2=0.999, weight_decay=0.0)
LENGTH, SEEDS = 8, [derive("round", number) for number in range(40)]
WEIGHTED = """
import numpy as np
from swarmgrad.numeric.specs import TensorSpec
from swarmgrad.tasks import Task, task_factory

class Outputs(Task):
    bit_reproducible = True
    def initial(self):
        return np.zeros(18, np.float32)
    def table(self):
        shapes = {"body": (4, 2), "head": (2, 4), "bias": (2,)}
        return tuple(TensorSpec(name, shape, "trained") for name, shape in shapes.items())
    def gradient(self, parameters, seed, share):
        noise = (np.float32(list(seed[:18])) - 128) / 512
        return (parameters - 1 + noise) / np.float32([1] * 12 + [1024] * 4 + [1, 1024])
    def loss(self, parameters):
        return float(np.square(parameters - 1).sum())

@task_factory
def make(setup):
    return Outputs()
"""


class Classes(Task):
    """A linear classifier of 300 classes with a long tail. Its last column is a bias."""

    def __init__(self, softmax, bias=0):
        self.softmax, self.bias, self.centres = softmax, bias, np.random.default_rng(0).normal(size=(300, 16))

    def initial(self):
        return np.tile(np.float32([0] * 16 + [self.bias]), 300)

    def table(self):
        return (TensorSpec("head", (300, 17), "trained"),)

    def _errors(self, parameters, seed, count):
        random, shares = np.random.default_rng(list(seed)), 1 / np.arange(1, 301)
        labels = random.choice(300, count, p=shares / shares.sum())
        x = np.c_[self.centres[labels] + random.normal(0, 0.3, (count, 16)), np.ones(count)]
        odds = np.exp(x @ parameters.reshape(300, 17).T)
        return x, odds / (odds.sum(1, keepdims=True) if self.softmax else 1 + odds) - np.eye(300)[labels]

    def gradient(self, parameters, seed, share):
        x, errors = self._errors(parameters, seed, 32)
        return np.float32(errors.T @ x / 32).ravel()

    def loss(self, parameters):
        return float(np.square(self._errors(parameters, b"held out", 4000)[1]).sum(1).mean())


def in_rounds(rounds):
    point = rounds.initial()
    for step, seed in enumerate(SEEDS, 1):
        point = point - rounds.gradient(point, seed, 1, step)
    return point


def in_pytorch(task):
    weights = torch.tensor(task.initial())
    optimizer = torch.optim.Adam([weights], ADAM.learning_rate)
    for seed, number in product(SEEDS, range(LENGTH)):
        weights.grad = torch.tensor(task.gradient(weights.numpy().copy(), seed_of_step(seed, number), 1))
        optimizer.step()
    return weights.numpy()


@pytest.fixture
def found_run(founder, install, tmp_path):
    install("weighted.py", WEIGHTED)
    install("scripted.py", WEIGHTED.replace("task_factory", "training_script"))

    def make(task, optimizer="adamw", earlier=None):
        settings = f'name = "{optimizer}"\nlearning_rate = 0.02\nbeta2 = 0.999\nweight_decay = 0\n'
        settings += "warmup_steps = 0\ndecay_steps = 0"
        (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 40\n[optimizer]\n{settings}\n{task}')
        charter = RunFile(tmp_path / "run.toml").charter(founder.folder, earlier=earlier)
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "")])[0]

    return make


@pytest.mark.parametrize("name", ["weighted:make", "scripted:make"])
def test_init_refuses_rounds_for_a_custom_task_or_a_script(found_run, founder, name):
    with pytest.raises(UserError, match="local_steps is only for the built-in tasks"):
        found_run(f'[task]\nname = "{name}"\nlocal_steps = 8')
    assert not founder.folder.exists()


def test_a_successor_of_single_steps_gets_no_such_rounds(found_run):
    earlier = found_run('[task]\nname = "weighted:make"\nlocal_steps = 1')
    with pytest.raises(UserError, match="local_steps is only for the built-in tasks"):
        found_run('[task]\nname = "weighted:make"\nlocal_steps = 8', earlier=earlier)


def test_local_refuses_them_too(install, tmp_path, capsys):
    install("weighted.py", WEIGHTED)
    (scenario := tmp_path / "scenario.toml").write_text("[task]\nlocal_steps = 8")
    words = f"local --peers 1 --steps 1 --task weighted:make --scenario {scenario} --dir {tmp_path / 'run'}"
    assert main(words.split()) == 2
    assert "local_steps is only for the built-in tasks" in capsys.readouterr().err


@pytest.mark.parametrize("task", ["", '[task]\nname = "weighted:make"\nlocal_steps = 8'])
@pytest.mark.parametrize("name", ["adamw", "muon"])
def test_a_stored_runs_successor_still_learns_an_output_of_little_weight(found_run, founder, name, task):
    single = found_run('[task]\nname = "weighted:make"', name)
    local = replace(single.optimizer, unlike_rows=("head", "bias"))
    stored = replace(single, task=replace(single.task, local_steps=LENGTH, local_optimizer=local))
    successor = found_run(task, name, stored)
    assert successor.task.local_optimizer.unlike_rows == ("head", "bias")
    rounds = founder.load(successor.task)
    assert in_rounds(rounds) == pytest.approx(in_pytorch(rounds.inner), abs=0.12)


@pytest.mark.parametrize(("softmax", "bias"), [(True, 0), (False, 0), (False, -6)])
def test_rare_classes_are_learnt(softmax, bias):
    task = Classes(softmax, bias)
    ours, theirs = task.loss(in_rounds(Rounds(task, LENGTH, ADAM))), task.loss(in_pytorch(task))
    assert ours < 2.4 * theirs  # Rounds still learn a long tail more slowly.
