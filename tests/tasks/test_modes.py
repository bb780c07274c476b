"""Parts of a model in evaluation mode, in new runs and in those from earlier releases."""

import msgspec
import pytest

from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.custom.custom import code_digest
from tests.tasks.runs import founded

torch = pytest.importorskip("torch")

SCRIPT = """
import torch
from torch import nn
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

class Attention(nn.MultiheadAttention):
    def forward(self, x):
        return super().forward(x, x, x)[0]

class Cached(nn.Module):
    def __init__(self, inner):
        super().__init__()
        self.inner, self.outputs = inner, {}

    def forward(self, x):
        key = x.numpy().tobytes()
        if key not in self.outputs:
            self.outputs[key] = self.inner(x).tolist()
        return torch.tensor(self.outputs[key])

@training_script
def main(setup):
    model = nn.Sequential(PART.requires_grad_(False).eval(), nn.Linear(8, 1))
    loader = DataLoader((torch.arange(64.0) % 7).view(2, 4, 8), 2)
    optimizer = torch.optim.SGD(model[1].parameters(), 0.1)
    return ScriptTask(setup, model, lambda x: model(x).mean(), loader, loader, optimizer, epochs=10)
"""
ENCODER = "nn.TransformerEncoder(nn.TransformerEncoderLayer(8, 2, 16, batch_first=True), 1)"
NORM = "nn.BatchNorm1d(4)"
SEED = bytes(32)


def as_released(spec):
    """The run files of formats 3 and 4 do not have the key."""
    fields = msgspec.structs.asdict(spec)
    fields.pop("keeps_modes", None)
    return TaskSpec(**fields)


def statistics_move(task):
    return task.gradient(task.initial(), SEED, 1)[-8:].any()


def test_a_run_from_an_earlier_release_goes_on_in_training_mode(install, founder):
    install("modes.py", SCRIPT.replace("PART", NORM))
    spec = founder.prepare("modes:main")
    assert not statistics_move(founder.load(spec))
    assert statistics_move(founder.load(as_released(spec)))


@pytest.mark.parametrize("edited", [False, True])
def test_so_does_its_successor_until_the_code_changes(install, founder, tmp_path, edited):
    install("modes.py", SCRIPT.replace("PART", NORM))
    (tmp_path / "run.toml").write_text('name = "n"\n[task]\nname = "modes:main"\n')
    file = RunFile(tmp_path / "run.toml")
    first = file.charter(founder.folder)
    task = as_released(first.task)
    if edited:
        task = msgspec.structs.replace(task, code_digest=bytes(32))
    earlier = msgspec.structs.replace(founded(first), task=task)
    assert statistics_move(founder.load(file.charter(founder.folder, earlier=earlier).task)) != edited


@pytest.mark.parametrize("part", [ENCODER, "Attention(8, 2, batch_first=True)"], ids=["encoder", "attention"])
def test_frozen_attention_in_evaluation_mode_trains_exactly(install, founder, part):
    install("modes.py", SCRIPT.replace("PART", part))
    exact, plain = (founder.task("modes:main", arithmetic=kind) for kind in ("exact", "plain"))
    point = plain.initial()
    assert exact.gradient(point, SEED, 1) == pytest.approx(plain.gradient(point, SEED, 1), abs=0.01)
    assert torch.backends.mha.get_fastpath_enabled()


def test_an_evaluation_leaves_exact_bits_in_a_frozen_encoders_cache(install, founder):
    install("modes.py", SCRIPT.replace("PART", f"Cached({ENCODER})"))
    fresh, evaluated = (founder.task("modes:main", arithmetic="exact") for _ in range(2))
    point = fresh.initial()
    for task in fresh, evaluated:
        with task.model_at(point) as model:
            model[0].outputs.clear()
    evaluated.loss(point)
    assert evaluated.gradient(point, SEED, 1).tobytes() == fresh.gradient(point, SEED, 1).tobytes()


def test_a_helper_that_an_earlier_release_did_not_hash_is_no_new_code(install, founder, tmp_path):
    install("helper.py", "")
    install("modes.py", SCRIPT.replace("PART", NORM) + "import helper")
    (tmp_path / "run.toml").write_text('name = "n"\n[task]\nname = "modes:main"\n')
    first = (file := RunFile(tmp_path / "run.toml")).charter(founder.folder)
    task = msgspec.structs.replace(as_released(first.task), code_digest=code_digest("modes:main", ()))
    earlier = msgspec.structs.replace(founded(first), task=task)
    assert statistics_move(founder.load(file.charter(founder.folder, earlier=earlier).task))
