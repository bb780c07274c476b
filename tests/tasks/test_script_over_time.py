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


NO_TIME = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="founding's time is bounded")


@pytest.mark.parametrize("seconds", [1000, pytest.param(0.01, marks=NO_TIME)])
def test_an_example_that_changes_in_one_epoch_only_is_refused(task_of, monkeypatch, seconds):
    monkeypatch.setattr("swarmgrad.tasks.survey.SECONDS", seconds)
    with pytest.raises(UserError, match=r"Rows\.set_epoch"):
        task = task_of(example="row + (row == 399 and self.epoch == 4)")
        rehearse(task, task.initial())


@pytest.fixture
def long_task(founder, install, monkeypatch):
    monkeypatch.setattr("swarmgrad.tasks.survey.SECONDS", 1000)

    def load(order):
        source = SCRIPT.format(factor=1, order=order, example="row").replace("Wrapper(Rows())", "range(400)")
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


@pytest.fixture
def mapped(founder, install, tmp_path):
    """Founds the script, after a line that takes its weights from the file `AT`."""

    def found(line, factor=1, keeps_view=False):
        source = SCRIPT.format(factor=factor, order="torch.arange(400)", example="row")
        line = f"import numpy\nAT = {str(tmp_path / '.weights.bin')!r}\n{line}\n"
        view = "view = model.weight.t()"
        install("timed.py", source.replace(view, line + view * keeps_view))
        task = founder.load(replace(founder.prepare("timed:main", arithmetic="plain"), revised=True))
        rehearse(task, task.initial())
        return task

    np.ones(4, np.float32).tofile(tmp_path / ".weights.bin")
    return found


def in_numpy(mode):
    return f"model.weight.data = torch.from_numpy(array := numpy.memmap(AT, 'f', {mode!r}, shape=(2, 2)))"


@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
@pytest.mark.parametrize("line", [in_numpy("r+"), in_numpy("r")])
def test_a_view_of_a_weight_that_cannot_be_written_privately_is_refused(mapped, line):
    mapped(line)
    with pytest.raises(UserError, match="view of 'weight'"):
        mapped(line, "x @ view", keeps_view=True)


@pytest.mark.parametrize("reader", ["safetensors.torch.load_file(AT)", "torch.load(AT, mmap=True)"])
def test_a_script_may_keep_the_checkpoint_that_its_weights_are_mapped_from(mapped, tmp_path, reader):
    save = pytest.importorskip("safetensors.torch").save_file if "safe" in reader else torch.save
    save({"weight": torch.ones(2, 2)}, tmp_path / ".weights.bin")
    line = f"import safetensors.torch\nkept = {reader}\nmodel.load_state_dict(kept, False, assign=True)"
    assert mapped(line).left_behind() == ["weight"]


def test_a_script_may_keep_the_state_of_a_pretrained_model(mapped, tmp_path):
    library = pytest.importorskip("transformers")
    config = library.GPT2Config(vocab_size=8, n_positions=4, n_embd=4, n_layer=1, n_head=1)
    library.GPT2Model(config).save_pretrained(folder := tmp_path / ".model")
    line = f"model.part = __import__('transformers').AutoModel.from_pretrained({str(folder)!r})"
    task = mapped(f"{line}\nkept = model.state_dict()", "model.part(torch.tensor([[1]]))[0].square().sum()")
    assert "part.wte.weight" in task.left_behind()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="torch does not know who holds it")
def test_the_array_that_a_weight_was_made_from_may_not_be_read(mapped):
    with pytest.raises(UserError, match="view of 'weight'"):
        mapped(in_numpy("c"), "float(array[0, 0])")
