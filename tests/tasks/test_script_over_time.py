"""What a script does only in a rare batch, or late in its loop, takes effect or is refused."""

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.tasks.custom.guard import rehearse

torch = pytest.importorskip("torch")

SCRIPT = """
import torch
from torch import nn
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

class Timed:
    epoch = 0
    def set_epoch(self, epoch):
        self.epoch = epoch
    def __len__(self):
        return 400

class Sampler(Timed):
    def __iter__(self):
        chance = torch.Generator().manual_seed(self.epoch)
        return iter(({order}).tolist())

class Rows(Timed):
    def __getitem__(self, row):
        return {example}

class Wrapper:
    def __init__(self, inner):
        self.inner = inner
    def __getitem__(self, row):
        return self.inner[row]

model = nn.Linear(2, 2, bias=False)
model.stack, model.head = nn.Parameter(torch.ones(3, 2, 2)), nn.Linear(2, 1)
view = model.weight.t()
optimizer = torch.optim.SGD(model.parameters(), 0.1)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.1, 4000)

def loss(rows):
    rare, x = model.training and 7 in rows, torch.ones(3, 1, 2)
    return (model(x) * ({factor})).sum()

@training_script
def main(setup):
    loaders = DataLoader(Wrapper(Rows()), 1, sampler=Sampler()), DataLoader(range(2), 2)
    return ScriptTask(setup, model, loss, *loaders, optimizer, scheduler, epochs=10)
"""
SEEDS = [b"%32d" % number for number in range(2000)]


@pytest.fixture
def task_of(founder, install):
    def load(factor=1, order="torch.arange(400)", example="row", arithmetic="exact"):
        source = SCRIPT.format(factor=factor, order=order, example=example)
        install("timed.py", source)
        return founder.load(replace(founder.prepare("timed:main", arithmetic=arithmetic), revised=True))

    return load


@pytest.fixture
def rare(task_of):
    """The seed of a batch that founding does not meet."""
    task = task_of("rare", arithmetic="plain")
    return next(seed for seed in SEEDS if task.gradient(task.initial(), seed, 1).any())


@pytest.mark.parametrize("arithmetic", ["exact", "plain"])
def test_a_view_that_only_a_rare_batch_reads_follows_training(task_of, rare, arithmetic):
    task = task_of("x @ view if rare else 1", arithmetic=arithmetic)
    rehearse(task, first := task.initial())
    point = np.arange(len(first), dtype=np.float32)
    weight, x = torch.arange(4.0).view(2, 2).requires_grad_(), torch.ones(3, 2)
    (x @ weight.t()).square().sum().backward()
    assert task.gradient(point, rare, 1)[:4] == pytest.approx(weight.grad.flatten(), rel=0.02)
    assert (task.initial() == first).all()


READINGS = ["scheduler.last_epoch", "scheduler.get_last_lr()[0]", "optimizer.param_groups[0]['lr']"]


@pytest.mark.parametrize("reading", READINGS)
def test_a_rare_batch_that_follows_the_schedule_gives_no_gradient(task_of, rare, reading):
    task = task_of(f"{reading} if rare else print({reading}) or 1")
    rehearse(task, task.initial())
    with pytest.raises(UserError, match=r"through `.*scheduler"):
        task.gradient(task.initial(), rare, 1)


def test_a_loss_that_differs_only_in_the_middle_of_the_schedule_is_refused(task_of):
    task = task_of("1 + (500 < scheduler.last_epoch < 3500)")
    with pytest.raises(UserError, match=r"scheduler\.last_epoch"):
        rehearse(task, task.initial())


@pytest.mark.parametrize("example", ["row + self.epoch", "row * (self.epoch != 4)", "row % 20 or self.epoch"])
def test_examples_that_change_in_any_epoch_are_refused_within_any_wrapper(task_of, monkeypatch, example):
    monkeypatch.setattr("swarmgrad.tasks.survey.SECONDS", 1000)
    with pytest.raises(UserError, match=r"Rows\.set_epoch"):
        task_of(example=example)


@pytest.mark.parametrize(
    "order",
    [
        "torch.randint(min(400, 80 * (1 + self.epoch)), [400], generator=chance)",
        "torch.arange(400) // (1 + (self.epoch == 6))",
    ],
)
def test_a_sampler_that_favours_other_rows_in_some_epochs_is_refused(task_of, order):
    with pytest.raises(UserError, match="Sampler favours other rows"):
        task_of(order=order)


@pytest.mark.parametrize(
    "order",
    [
        "torch.randint(400, [400], generator=chance)",
        "torch.randperm(400, generator=chance)[:390]",
        "torch.multinomial(1 / torch.arange(1.0, 401), 400, True, generator=chance)",
        "torch.arange(self.epoch % 4, 400, 4).repeat(4)",
    ],
)
def test_a_sampler_that_only_draws_anew_in_each_epoch_is_accepted(task_of, order):
    assert task_of(order=order).table()


@pytest.mark.parametrize(
    ("use", "kind"),
    [
        ("x @ model.stack[1]", "stack"),
        ("x @ model.stack[rows % 3]", "stack"),
        ("torch.bmm(x, model.stack.mT)", "stack"),
        ("x @ model.stack.transpose(-1, -2)", "stack"),
        ("sum(x @ each for each in model.stack)", "stack"),
        ("torch.einsum('bd,edh->beh', x[0], model.stack)", "stack"),
        ("torch.einsum('db,dhk->bhk', x[:, 0], model.stack).sum()", True),
        ("nn.functional.conv1d(torch.ones(2, 2), model.stack).sum()", True),
    ],
)
def test_experts_are_known_under_any_name(task_of, use, kind):
    assert [tensor.hidden for tensor in task_of(use).table() if tensor.name == "stack"] == [kind]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="founding compares only 512 batches")
def test_an_example_that_changes_in_one_epoch_only_is_refused(task_of):
    with pytest.raises(UserError, match=r"Rows\.set_epoch"):
        task = task_of(example="row + (row == 399 and self.epoch == 4)")
        rehearse(task, task.initial())


@pytest.fixture
def long_task(founder, install, monkeypatch):
    monkeypatch.setattr("swarmgrad.tasks.survey.SECONDS", 1000)

    def load(order):
        source = SCRIPT.format(factor=1, order=order, example="row")
        install("timed.py", source.replace("epochs=10", "epochs=100").replace("4000", "40_000"))
        return founder.load(replace(founder.prepare("timed:main"), revised=True))

    return load


def test_a_sampler_that_favours_other_rows_in_one_of_many_epochs_is_refused(long_task):
    with pytest.raises(UserError, match="Sampler favours other rows"):
        long_task("torch.arange(400) // (1 + (self.epoch == 51))")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="chance could explain that epoch")
def test_so_is_one_that_draws_with_replacement(long_task):
    with pytest.raises(UserError, match="Sampler favours other rows"):
        long_task("torch.randint(400, [400], generator=chance) // (1 + (self.epoch == 51))")


FEW_DRAWS = pytest.mark.xfail(strict=True, raises=UserError, reason="no far epoch drew a row twice")


@pytest.mark.parametrize(
    "order",
    [
        "torch.multinomial(1 / torch.arange(1.0, 401), 400, True, generator=chance)",
        pytest.param("torch.randint(400, [8], generator=chance).repeat(50)", marks=FEW_DRAWS),
        "torch.arange(self.epoch % 20, 400, 20).repeat(20)",
    ],
)
def test_no_epoch_of_many_stands_out_by_chance(long_task, order):
    assert long_task(order).table()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file's shared memory is never written")
def test_a_view_of_a_weight_that_is_mapped_from_a_file_follows_training(founder, install, tmp_path):
    np.save(file := tmp_path / ".weight.npy", np.ones((2, 2), np.float32))
    mapped = f"model.weight.data = torch.from_numpy(__import__('numpy').load({str(file)!r}, 'r+'))\nview ="
    source = SCRIPT.format(factor="x @ view", order="torch.arange(400)", example="row")
    install("timed.py", source.replace("view =", mapped))
    task = founder.load(replace(founder.prepare("timed:main", arithmetic="plain"), revised=True))
    rehearse(task, first := task.initial())
    weight, x = torch.arange(4.0).view(2, 2).requires_grad_(), torch.ones(3, 2)
    (x @ weight.t()).square().sum().backward()
    gradient = task.gradient(np.arange(len(first), dtype=np.float32), SEEDS[0], 1)
    assert gradient[:4] == pytest.approx(weight.grad.flatten(), rel=0.02)
