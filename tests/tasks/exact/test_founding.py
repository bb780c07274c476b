"""A run is exact wherever its task allows, and says what stood in the way if not."""

from pathlib import Path

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from swarmgrad.cli.main import main  # noqa: E402
from swarmgrad.crypto.keys import Identity  # noqa: E402
from swarmgrad.errors import Inexact, UserError  # noqa: E402
from swarmgrad.node.compute.failures import attempt  # noqa: E402
from swarmgrad.node.setup.founding import Charter, found  # noqa: E402
from swarmgrad.node.setup.runfile import RunFile  # noqa: E402
from swarmgrad.numeric.specs import OptimizerSpec, Precision  # noqa: E402
from swarmgrad.protocol.types.signing import member_of  # noqa: E402
from swarmgrad.tasks.founding.calibrate import self_test  # noqa: E402
from swarmgrad.tasks.pytorch import torch_task  # noqa: E402

SMALL = {"width": 16, "layers": 1, "context": 16, "batch": 6}
TASK = """
import os, torch
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

@task_factory
def make(setup):
    local = 1 + 1e-6 * ("ATEN_CPU_CAPABILITY" in os.environ)

    def loss(model, seldom=False):
        x = torch.randn(64, 40)
        return (model(x) - TARGET).square().mean()

    build = lambda: torch.nn.Linear(40, 40)
    return TorchTask(setup, build, lambda model, batch: loss(model, batch.seed[0] < 20), loss)
"""


@pytest.fixture
def found_run(founder):
    def run(name, **options):
        charter = Charter("test", 1, 10, founder.prepare(name, **options), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    return run


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("text", SMALL | {"activation": "relu", "dropout": 0.1, "local_steps": 2}),
        ("shapes:classifier", {"batch": 4}),
    ],
)
def test_a_run_is_exact_by_default_and_a_peer_proves_its_device(
    found_run, founder, monkeypatch, name, options
):
    monkeypatch.syspath_prepend(Path(__file__).parents[3] / "examples")
    run = found_run(name, **options)
    assert (run.task.arithmetic, run.task.obstacle, run.task.arithmetic == "exact") == ("exact", "", True)
    peer = founder.load(run.task)
    self_test(peer, peer.initial(), run.calibration, run.seed)

    def refuse(device):
        raise UserError(f"{device} fails")

    monkeypatch.setattr(torch_task, "prove", refuse)
    with pytest.raises(UserError, match="cpu fails"):
        self_test(peer, peer.initial(), run.calibration, run.seed)


@pytest.mark.parametrize(
    ("target", "obstacle"),
    [
        ("x.atan()", "aten.atan has no exact version"),
        ("(x.atan() if seldom else x)", "aten.atan has no exact version"),
        ("x * local", "another processor gets other bytes"),
    ],
)
def test_a_task_that_cannot_be_exact_is_plain_and_the_run_says_why(
    found_run, founder, install, target, obstacle
):
    install("curve.py", TASK.replace("TARGET", target))
    run = found_run("curve:make")
    assert run.task.arithmetic == "plain" and run.task.obstacle.startswith(obstacle)
    assert not (task := founder.load(run.task)).in_float64 and not task.bit_reproducible


CANCELLING = """
import torch
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

@task_factory
def make(setup):
    def build():  # Pairs of units whose outputs cancel, and are huge if GAIN is.
        first, second = torch.nn.Linear(128, 256, bias=False), torch.nn.Linear(256, 128, bias=False)
        with torch.no_grad():
            first.weight[128:] = first.weight[:128] * 3
            second.weight[:, :128] *= GAIN
            second.weight[:, 128:] = second.weight[:, :128] / -3
        return torch.nn.Sequential(first, second).requires_grad_(False).append(torch.nn.Linear(128, 128))

    def loss(model):
        x = torch.nn.functional.dropout(torch.randn(4, 1, 64, 128), 0.5)
        y = torch.nn.functional.scaled_dot_product_attention(x, x, x, dropout_p=0.5)
        return (model(x) - y).square().mean()

    return TorchTask(setup, build, lambda model, batch: loss(model), loss)
"""


def test_a_custom_model_that_magnifies_exact_rounding_cannot_found_an_exact_run(found_run, install):
    install("mild.py", CANCELLING.replace("GAIN", "1"))
    install("wild.py", CANCELLING.replace("GAIN", "1e5"))
    assert found_run("mild:make").task.arithmetic == "exact"
    with pytest.raises(Inexact, match="magnifies their rounding"):
        found_run("wild:make", arithmetic="exact")


def test_a_founder_may_insist_on_either_arithmetic(found_run, install):
    assert found_run("text", **SMALL, arithmetic="plain").task.arithmetic != "exact"
    install("curve.py", TASK.replace("TARGET", "x.atan()"))
    with pytest.raises(Inexact, match=r"aten\.atan"):
        found_run("curve:make", arithmetic="exact")
    with pytest.raises(UserError, match='give "exact", "float64" or "plain"'):
        found_run("text", arithmetic="fast")


def test_the_run_fixes_the_micro_batch_and_its_size_changes_only_rounding(founder):
    assert founder.prepare("text", context=512, batch=6).options["micro_batch"] == 4
    tasks = [founder.task("text", **SMALL, arithmetic="exact", micro_batch=rows) for rows in (6, 4)]
    whole, split = (task.gradient(task.initial(), b"batch", 1) for task in tasks)
    assert 0 < np.linalg.norm(whole - split) < 0.01 * np.linalg.norm(whole)


def slow_swarm(folder, task, earlier=None, line=""):
    """The run of a file that names no length, where rounds of five steps would pay."""
    expect = "[expect]\npeers = 8\nupload_mbit = 0.01\ngradient_seconds = 0.01"
    (folder / "run.toml").write_text(f'name = "n"\nsteps = 100\n{expect}\n[task]\nname = "{task}"\n{line}')
    charter = RunFile(folder / "run.toml").charter(folder / "shards", earlier=earlier)
    return found(charter, folder / "shards", [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]


@pytest.mark.parametrize("target", ["(x.atan() if seldom else x)", "x * local"])
def test_init_never_chooses_rounds_that_could_only_be_sampled(tmp_path, install, target):
    install("curve.py", TASK.replace("TARGET", target).replace("[0] < 20", "[0] in range(1, 40)"))
    run = slow_swarm(tmp_path, "curve:make")
    assert (run.task.local_steps, run.steps, run.task.arithmetic == "exact") == (1, 100, False)


def test_init_chooses_no_rounds_for_a_task_that_may_have_a_long_tail(tmp_path, install):
    install("line.py", TASK.replace("TARGET", "x"))
    run = slow_swarm(tmp_path, "line:make")
    assert (run.task.local_steps, run.steps, run.task.arithmetic) == (1, 100, "exact")


def test_an_operator_that_one_batch_in_a_million_needs_is_named_and_stops_no_peer(
    found_run, founder, install
):
    rare = TASK.replace("TARGET", "(x.atan() if seldom else x)").replace("[0] < 20", "[:3] == b'odd'")
    install("curve.py", rare)
    run = found_run("curve:make")
    task = founder.load(run.task)
    failure = attempt(lambda: task.gradient(task.initial(), b"odd".ljust(32), 1))
    assert "atan" in failure.reason and not failure.by_machine
    assert attempt(lambda: task.gradient(task.initial(), bytes(32), 1)).any()


def test_a_successor_does_not_inherit_exact_rounds_as_sampled_ones(tmp_path, install, any_rounds):
    install("line.py", TASK.replace("TARGET", "x"))
    install("curve.py", TASK.replace("TARGET", "x.atan()"))
    run = slow_swarm(tmp_path, "line:make", line="local_steps = 5")
    assert (run.task.local_steps, run.task.arithmetic == "exact") == (5, True)
    with pytest.raises(Inexact, match="atan"):
        slow_swarm(tmp_path, "curve:make", run)


WIDE = """
import datetime, numpy as np
from swarmgrad.tasks import Task, task_factory

class Wide(Task):
    def initial(self):
        return np.zeros(20_000, np.float32)
    def gradient(self, parameters, seed, share):
        return parameters - np.float32(1 + seed[0] / 256) * SCALE
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Wide()
"""


def test_a_custom_tasks_gradients_get_eight_bits_since_nobody_has_measured_what_fewer_cost_it(
    found_run, install
):
    install("wide.py", WIDE.replace("SCALE", "1"))
    assert found_run("wide:make").precision == Precision(8, 8)
    assert found_run("synthetic", floats=20_000).precision == Precision(8, 8)


def test_a_custom_tasks_rounds_get_eight_bits_too(found_run, install):
    install("wide.py", WIDE.replace("SCALE", "1").replace("(Task):", "(Task):\n    bit_reproducible = True"))
    assert found_run("wide:make", local_steps=2).precision == Precision(8, 8)
    assert found_run("synthetic", floats=20_000, local_steps=2).precision == Precision(8, 8)


def test_init_refuses_fewer_bits_for_running_statistics(install, tmp_path, capsys):
    install("wide.py", WIDE.replace("SCALE", "1").replace("(Task):", "(Task):\n    buffer_floats = 4"))
    file = tmp_path / "run.toml"
    file.write_text('name = "n"\nsteps = 9\n[task]\nname = "wide:make"\n[precision]\nslice_bits = 4')
    assert main(["init", str(file), f"--home={tmp_path / 'home'}", "--address=127.0.0.1:7433"]) == 2
    assert "need 8 bits" in capsys.readouterr().err


def test_a_task_that_reads_the_local_date_is_refused(found_run, install):
    install("dated.py", WIDE.replace("SCALE", "(1 + datetime.datetime.now().weekday())"))
    with pytest.raises(UserError, match="local date"):
        found_run("dated:make")


def test_an_exact_task_that_reads_the_local_hour_is_told_to_name_a_zone(found_run, install):
    code = WIDE.replace("(Task):", "(Task):\n    bit_reproducible = True")
    install("hourly.py", code.replace("SCALE", "(1 + datetime.datetime.fromtimestamp(1e9).hour)"))
    with pytest.raises(UserError, match=r"time zone.*timezone\.utc"):
        found_run("hourly:make")
