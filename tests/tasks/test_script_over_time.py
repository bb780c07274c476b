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
        return iter((torch.randint(400, [400]) // (1 + (self.epoch == 51))).tolist())

class Rows(Timed):
    def __getitem__(self, row):
        return row + (row == 399 and self.epoch == 51)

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
    loaders = DataLoader({loader}), DataLoader(range(2), 2)
    return ScriptTask(setup, model, loss, *loaders, optimizer, scheduler, epochs=10)
"""
SEEDS = [number.to_bytes(32) for number in range(400)]


@pytest.fixture
def task_of(founder, install):
    def load(factor=1, loader="range(400)", arithmetic="exact"):
        source = SCRIPT.format(factor=factor, loader=loader)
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


@pytest.mark.parametrize(
    ("reading", "name"),
    [
        ("scheduler.last_epoch", "scheduler's `last_epoch`"),
        ("scheduler.get_last_lr()[0]", "scheduler's `_last_lr`"),
        ("optimizer.param_groups[0]['lr']", "optimizer's `param_groups`"),
    ],
)
def test_a_rare_batch_that_follows_the_schedule_gives_no_gradient(task_of, rare, reading, name):
    task = task_of(f"{reading} if rare else 1")
    rehearse(task, task.initial())
    with pytest.raises(UserError, match=name):
        task.gradient(task.initial(), rare, 1)


@pytest.mark.parametrize("rows", ["Rows()", "Wrapper(Rows())", "torch.utils.data.Subset(Rows(), range(400))"])
def test_a_data_set_that_is_told_the_epoch_is_refused_within_any_wrapper(task_of, rows):
    with pytest.raises(UserError, match=r"never calls Rows\.set_epoch"):
        task_of(loader=f"{rows}, sampler=range(400)")


@pytest.mark.parametrize(
    "sampler", ["sampler=Sampler()", "batch_sampler=torch.utils.data.BatchSampler(Sampler(), 2, False)"]
)
def test_a_sampler_of_the_scripts_own_is_refused(task_of, sampler):
    with pytest.raises(UserError, match="cannot tell how Sampler would choose rows"):
        task_of(loader=f"range(400), {sampler}")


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


@pytest.fixture
def mapped(founder, install, tmp_path):
    """Founds the script, after a line that takes its weights from the file `AT`."""

    def found(line, factor=1):
        source = SCRIPT.format(factor=factor, loader="range(400)")
        line = f"import numpy\nAT = {str(tmp_path / '.weights.bin')!r}\n{line}\n"
        view = "view = model.weight.t()"
        install("timed.py", source.replace(view, line))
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
    with pytest.raises(UserError, match="view of 'weight'"):
        mapped(line, "float(array[0, 0])")


@pytest.mark.parametrize(
    "line", [in_numpy("c"), "model.weight.data = torch.from_numpy(array := numpy.eye(2, dtype='f'))"]
)
def test_the_array_that_a_weight_was_made_from_follows_training(mapped, line):
    task = mapped(line, "float(array[0, 0])")
    assert task.gradient(np.full_like(task.initial(), 5), bytes(32), 1)[:4].tolist() == [15] * 4


@pytest.mark.parametrize("reader", ["safetensors.torch.load_file(AT)", "torch.load(AT, mmap=True)"])
def test_a_script_may_keep_the_checkpoint_that_its_weights_are_mapped_from(mapped, tmp_path, reader):
    save = pytest.importorskip("safetensors.torch").save_file if "safe" in reader else torch.save
    save({"weight": torch.ones(2, 2)}, tmp_path / ".weights.bin")
    line = f"import safetensors.torch\nkept = {reader}\nmodel.load_state_dict(kept, False, assign=True)"
    task = mapped(line, "float(kept['weight'][0, 0])")
    assert task.gradient(np.full_like(task.initial(), 5), bytes(32), 1)[:4].tolist() == [15] * 4


def test_a_script_may_keep_the_state_of_a_pretrained_model(mapped, tmp_path):
    library = pytest.importorskip("transformers")
    config = library.GPT2Config(vocab_size=8, n_positions=4, n_embd=4, n_layer=1, n_head=1)
    library.GPT2Model(config).save_pretrained(folder := tmp_path / ".model")
    line = f"model.part = __import__('transformers').AutoModel.from_pretrained({str(folder)!r})"
    task = mapped(f"{line}\nkept = model.state_dict()", "model.part(torch.tensor([[1]]))[0].square().sum()")
    assert task.gradient(task.initial(), bytes(32), 1).any()
