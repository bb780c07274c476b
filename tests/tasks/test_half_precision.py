"""No task computes in 16 bits, in which honest peers would be suspended."""

import pytest
from msgspec.structs import replace

from swarmgrad.cli.main import main

torch = pytest.importorskip("torch")

TASK = """
import torch
from torch.utils.checkpoint import checkpoint
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

mixed = torch.autocast("cpu", torch.bfloat16)

def loss(model, batch=None):
    x = torch.randint(-8, 8, (8, 4)) / 8
    return (OUTPUT).float().square().mean()

@task_factory
def make(setup):
    return TorchTask(setup, lambda: torch.nn.Linear(4, 4), loss, loss)
"""


@pytest.mark.parametrize(
    ("output", "refused"),
    [
        ("mixed(model)(x)", False),
        ("mixed(lambda: model(x.half()[:4]))()", False),
        ("model(x).bfloat16()", True),
        ("model(x.half().float())", False),
        ("torch.autocast('cpu', enabled=False)(model)(x)", False),
    ],
)
def test_only_data_may_have_16_bits(install, tmp_path, capsys, output, refused):
    install("narrow.py", TASK.replace("OUTPUT", output))
    (file := tmp_path / "run.toml").write_text(
        'name = "n"\nsteps = 9\n[task]\nname = "narrow:make"\narithmetic = "plain"'
    )
    code = main(["init", str(file), "--home", str(tmp_path / "home"), "--address", "127.0.0.1:1"])
    assert (code == 2, "computes in bfloat16" in capsys.readouterr().err) == (refused, refused)


@pytest.mark.parametrize("migrated", [False, True])
@pytest.mark.parametrize(
    "output",
    [
        "mixed(model)(x)",
        "mixed(model)(x.bfloat16())",
        "mixed(lambda: model(x).to(torch.get_autocast_dtype('cpu')))()",
        "checkpoint(mixed(model), x, use_reentrant=False)",
    ],
)
def test_autocast_changes_no_bit_of_a_gradient_or_a_loss(install, founder, output, migrated):
    def results(module, output):
        install(f"{module}.py", TASK.replace("OUTPUT", output))
        task = founder.load(replace(founder.prepare(f"{module}:make"), lenient=migrated))
        return task.gradient(point := task.initial(), bytes(32), 1).tobytes(), task.loss(point)

    assert results("narrow", output) == results("wide", "model(x)")
    with torch.autocast("cpu"):
        assert (torch.eye(2) @ torch.eye(2)).dtype == torch.bfloat16


@pytest.mark.filterwarnings("ignore:.*CUDA")
def test_a_gpus_autocast_is_to_float32_too(install, founder):
    output = "model(x) * torch.autocast('cuda')(torch.get_autocast_dtype)('cuda').itemsize"
    install("narrow.py", TASK.replace("OUTPUT", f"{output} - model(x) * 4"))
    task = founder.load(founder.prepare("narrow:make"))
    assert task.loss(task.initial()) == 0


OWN_TASK = """
import numpy as np, torch
from swarmgrad.tasks import Task, task_factory

class Narrow(Task):
    def initial(self):
        return np.ones(4, np.float32)
    def gradient(self, parameters, seed, share):
        weights = torch.tensor(parameters, requires_grad=True)
        with torch.autocast("cpu", torch.bfloat16):
            out = torch.tensor(list(seed)).view(8, 4).div(256) @ weights[:, None]
        assert out.dtype == torch.bfloat16, "autocast was widened"
        out.float().square().mean().backward()
        return weights.grad.numpy()
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Narrow()
"""


@pytest.mark.parametrize("narrow", [True, False])
def test_a_task_that_calls_pytorch_itself_is_not_founded_in_16_bits(install, tmp_path, capsys, narrow):
    wide = OWN_TASK.replace("torch.bfloat16):", "enabled=False):").replace("bfloat16", "float32")
    install("narrow.py", OWN_TASK if narrow else wide)
    (file := tmp_path / "run.toml").write_text('name = "n"\nsteps = 9\n[task]\nname = "narrow:make"')
    code = main(["init", str(file), "--home", str(tmp_path / "home"), "--address", "127.0.0.1:1"])
    assert (code, "computes in bfloat16" in capsys.readouterr().err) == (2 * narrow, narrow)
