"""An ordinary training script as a task: its optimizer, its loaders and its files."""

import multiprocessing
import os
import re
import subprocess
import sys
import textwrap

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.numeric.rates import learning_rate, momentum
from swarmgrad.tasks.base import DamagedData, HiddenState
from swarmgrad.tasks.registry import default_optimizer

torch = pytest.importorskip("torch")
from torch.optim import lr_scheduler as schedulers  # noqa: E402

from swarmgrad.tasks.pytorch.script_optimizer import describe  # noqa: E402

SCRIPT = """
import torch
from torch.utils.data import *
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

class Numbers(Dataset):
    def __init__(self, folder):
        self.files = sorted(folder.glob("*.txt"))
    def __len__(self):
        return len(self.files)
    def __getitem__(self, at):
        return float(self.files[at].read_text())

@training_script
def main(setup):
    data = Numbers(FOLDER)
    model = torch.nn.Linear(1, 1)
    collate = lambda numbers: {"x": torch.tensor(numbers)[:, None]}
    loader = DataLoader(data, collate_fn=collate, LOADER)
    optimizer = torch.optim.SGD([model.weight], 0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
    return ScriptTask(
        setup, model, lambda batch: model(batch["x"]).mean(), loader, DataLoader(data, 3, collate_fn=collate),
        optimizer, scheduler, epochs=3, schedule_by_epoch=True,
        metrics=lambda model: {"slope": model.weight.item()},
    )
"""


@pytest.fixture
def prepare(founder, install, tmp_path):
    (numbers := tmp_path / "numbers").mkdir()
    for number in range(8):
        (numbers / f"{number}.txt").write_text(str(number))

    def run(loader="batch_size=2, shuffle=True", folder='setup.folder / "numbers"'):
        install("ported.py", SCRIPT.replace("LOADER", loader).replace("FOLDER", folder))
        return founder.prepare("ported:main", numbers)

    return run


def means(task, count=150):
    """The task's gradient is the mean of its batch."""
    return [float(task.gradient(task.initial(), b"%32d" % seed, 1)[0]) for seed in range(count)]


@pytest.mark.parametrize(
    ("loader", "mean"),
    [
        ("batch_size=2, shuffle=True", 3.5),
        ("batch_size=2", 3.5),
        ("batch_size=2, shuffle=True, generator=torch.Generator().manual_seed(1)", 3.5),
        ("batch_size=2, sampler=WeightedRandomSampler([1, 0, 0, 0, 0, 0, 0, 9], 8)", 6.3),
        ("batch_sampler=[[0, 1], [2, 3], [6, 7]]", 9.5 / 3),
    ],
)
def test_batches_follow_the_loaders_own_distribution_and_repeat_elsewhere(founder, prepare, loader, mean):
    spec = prepare(loader)
    one, other = founder.load(spec), founder.load(spec)
    one.set_arithmetic(exact=True)
    seen = means(one)
    assert np.mean(seen) == pytest.approx(mean, abs=0.5) and len(set(seen)) > 2
    assert seen[:9] == pytest.approx(means(other, 9), abs=1e-3)


def test_the_script_gives_the_runs_optimizer_length_and_metrics(founder, prepare):
    spec = prepare()
    assert spec.script_optimizer.decay_steps == 12
    rates = [learning_rate(default_optimizer(spec, 12), step) for step in range(12)]
    assert rates == pytest.approx([0.1] * 4 + [0.05] * 4 + [0.025] * 4)
    assert learning_rate(default_optimizer(spec, 120), 55) == pytest.approx(0.05)
    task = founder.load(spec)
    assert [row.name for row in task.table() if row.role == "trained"] == ["weight"]
    found, bias = task.metrics(np.float32([2])), task.tensors(task.initial())["bias"][0]
    assert found == pytest.approx({"loss": 7 + bias, "slope": 2})


def test_a_script_may_build_everything_at_its_top_level(founder, install, prepare, tmp_path):
    inside, body = founder.load(prepare()), SCRIPT.replace("LOADER", "batch_size=2, shuffle=True")
    head, rest = body.replace("FOLDER", 'setup.folder / "numbers"').split(
        "@training_script\ndef main(setup):\n"
    )
    build, last = rest.split("    return ScriptTask")
    top = "from swarmgrad.tasks import script_setup\nsetup = script_setup()\n" + textwrap.dedent(build)
    install("flat.py", f"{head}{top}@training_script\ndef main(setup):\n    return ScriptTask{last}")
    spec = founder.prepare("flat:main", tmp_path / "numbers")
    for task in founder.load(spec), founder.load(spec):
        assert means(task, 5) == means(inside, 5) and task.initial() == inside.initial()


@pytest.mark.parametrize("where", ["class Numbers", "    data = Numbers"])
def test_a_leftover_parser_gets_its_defaults(founder, install, prepare, tmp_path, monkeypatch, where):
    monkeypatch.setattr("sys.argv", ["swarmgrad", "join", "--size", "8"])
    prepare()
    source = SCRIPT.replace("LOADER", "batch_size=size").replace("FOLDER", 'setup.folder / "numbers"')

    def steps(module, argument):
        parser = "import argparse; parser = argparse.ArgumentParser(); "
        parser += f"parser.add_argument('--size', type=int, {argument}); size = parser.parse_args().size\n"
        install(f"{module}.py", source.replace(where, "    " * where[0].isspace() + parser + where))
        return founder.prepare(f"{module}:main", tmp_path / "numbers").script_optimizer.decay_steps

    assert steps("optional", "default=4") == 6
    with pytest.raises(UserError, match="gets no command line: give each argument a default"):
        steps("demanding", "required=True")


def test_local_runs_for_the_scripts_epochs_and_shows_its_metrics(prepare, tmp_path, capfd):
    prepare()
    for path in (tmp_path / "numbers").iterdir():  # So it does not matter which batches the run draws.
        path.write_text("3.5")
    words = [
        sys.executable,
        "-m",
        "swarmgrad",
        "local",
        "--task",
        "ported:main",
        "--peers",
        "2",
        "--dir",
        "run",
    ]

    def local(*more):
        paths = os.pathsep.join(filter(None, ["site", os.environ.get("PYTHONPATH")]))
        return subprocess.check_output(
            [*words, *more], cwd=tmp_path, env=os.environ | {"PYTHONPATH": paths}, text=True
        )

    output = local("--data", "numbers")
    first, last = map(
        float, re.search(r"^12 steps, .*\nslope (\S+) -> (\S+)$", output, re.MULTILINE).groups()
    )
    assert first - last == pytest.approx(4 * (0.1 + 0.05 + 0.025) * 3.5, rel=0.1)
    with pytest.raises(subprocess.CalledProcessError):
        local("--steps", "15")
    assert "ends with its script's epochs, which take 12 steps" in capfd.readouterr().err
    assert "\n12 steps, " in local()
    assert "\n15 steps, " in local("--dir", "longer", "--data", "numbers", "--steps", "15")


def test_a_script_that_writes_to_its_data_is_refused(founder, install, prepare, tmp_path):
    prepare()
    source = SCRIPT.replace("LOADER", "batch_size=2").replace("FOLDER", 'setup.folder / "numbers"')
    install("writing.py", source.replace("return float(", 'return self.files[at].write_text("1") + float('))
    with pytest.raises(DamagedData, match=r"'numbers/\d.txt' in the script's data folder changed"):
        means(founder.task("writing:main", tmp_path / "numbers"), 1)


def test_a_script_that_rewrites_a_file_while_it_is_built_is_told_so(prepare):
    with pytest.raises(DamagedData, match=r"numbers/3\.txt.*may only add files"):
        prepare(folder='((setup.folder / "numbers/3.txt").write_text("99") and setup.folder / "numbers")')


def test_a_script_may_add_files_while_it_is_built(founder, prepare):
    copy = '__import__("shutil").copytree(setup.folder / "numbers", setup.folder / "cache")'
    assert means(founder.load(prepare(folder=copy)), 5) == means(founder.load(prepare()), 5)


def test_damage_gives_no_result_and_a_new_task_has_sound_files(founder, prepare, tmp_path):
    spec = prepare()
    before = means(founder.load(spec), 20)
    for harm in lambda path: path.write_text("99"), lambda path: path.unlink():
        task = founder.load(spec, files=tmp_path / "files")
        assert means(task, 20) == before
        harm(tmp_path / "files/numbers/3.txt")
        for call in lambda: means(task, 1), lambda: task.metrics(task.initial()), task.check_files:  # noqa: B023
            with pytest.raises(DamagedData):
                call()
    assert means(founder.load(spec, files=tmp_path / "files"), 20) == before


def test_a_file_that_is_not_the_runs_stops_the_task(founder, prepare, tmp_path):
    task = founder.load(prepare(folder=f"__import__('pathlib').Path({str(tmp_path / 'numbers')!r})"))
    with pytest.raises(HiddenState, match=r"reads '.*numbers/\d.txt'.*name it under `data`"):
        means(task, 1)


@pytest.mark.parametrize(
    "make",
    [
        lambda o: schedulers.OneCycleLR(o, [0.01, 0.1], 3000),
        lambda o: schedulers.CosineAnnealingWarmRestarts(o, 700, eta_min=1e-5),
        lambda o: schedulers.LambdaLR(o, [lambda step: min(step / 50, 1), lambda step: 0.999**step]),
    ],
)
def test_any_schedule_of_the_step_is_recorded_in_few_points(make):
    def build():
        model = torch.nn.Linear(2, 2)
        groups = [{"params": [model.weight], "lr": 0.001}, {"params": [model.bias], "weight_decay": 0}]
        optimizer = torch.optim.AdamW(groups, 0.02, weight_decay=0.1)
        return model, optimizer, make(optimizer)

    spec, (_, optimizer, scheduler) = describe(*build(), 3000, 1), build()
    (group,) = spec.groups
    assert (group.tensors, group.weight_decay, spec.weight_decay) == (("weight",), 0.1, 0)
    assert len(spec.schedule) < 600
    own = type(spec)(learning_rate=group.learning_rate, schedule=group.schedule)
    for step in range(3000):
        ours = learning_rate(own, step), learning_rate(spec, step), momentum(spec, step)
        theirs = *scheduler.get_last_lr(), optimizer.param_groups[0]["betas"][0]
        assert ours == pytest.approx(theirs, rel=1.1e-3)
        optimizer.step()
        scheduler.step()


@pytest.mark.parametrize(
    ("kind", "options", "message"),
    [
        ("SGD", {"dampening": 0.5}, "dampening"),
        ("AdamW", {"amsgrad": True}, "amsg"),
    ],
)
def test_an_optimizer_that_a_swarm_would_run_differently_is_refused(kind, options, message):
    model = torch.nn.Linear(2, 2)
    with pytest.raises(UserError, match=message):
        describe(model, getattr(torch.optim, kind)(model.parameters(), **options), None, 10, 1)


def test_a_script_may_set_its_start_method_at_its_top_level(founder, install, prepare, tmp_path):
    source = SCRIPT.replace("LOADER", "batch_size=2").replace("FOLDER", 'setup.folder / "numbers"')
    install("spawning.py", f"{source}\ntorch.multiprocessing.set_start_method('spawn')\n")
    before = multiprocessing.get_start_method(allow_none=True)
    try:
        assert len(set(means(founder.load(founder.prepare("spawning:main", tmp_path / "numbers")), 20))) == 4
        founder.load(prepare())
        assert multiprocessing.get_start_method() == "spawn"
    finally:
        multiprocessing.set_start_method(before, force=True)


def test_a_build_that_reads_the_founders_own_copy_of_the_data_is_refused(prepare, tmp_path):
    with pytest.raises(UserError, match=r"reads .*3\.txt in its place .* under `setup.folder`"):
        prepare(folder=f"open({str(tmp_path / 'numbers/3.txt')!r}).close() or setup.folder / 'numbers'")
