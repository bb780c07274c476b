import re
import sys
import tomllib
from pathlib import Path

import msgspec
import pytest
from safetensors.numpy import save_file

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import Rules, TaskSpec
from swarmgrad.tasks.custom.custom import code_digest
from swarmgrad.tasks.founding.calibrate import calibrate

ROOT = Path(__file__).parents[2]
FACTORY = """
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.builtin.synthetic import SyntheticOptions, SyntheticTask

@task_factory
def make(setup):
    task = SyntheticTask(SyntheticOptions(), 0)
    task.setup = setup
    return task

def unmarked(setup): ...
"""


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("synthetic", {"flaots": 3}, "'flaots'.*floats, noise"),
        ("synthetic", {"floats": 0}, "floats"),
        ("synthetic", {"noise": float("nan")}, "noise"),
        ("text", {"width": 50}, "width"),
        ("text", {"activation": "tanh"}, "activation"),
        ("hf", {}, "model"),
        ("hf", {"model": "x"}, "needs text"),
        ("txet", {}, "no task 'txet'"),
        ("absent_module:make", {}, "not installed"),
    ],
)
def test_bad_options_are_named(founder, name, options, message):
    with pytest.raises(UserError, match=message):
        founder.prepare(name, **options)


def test_a_missing_library_gets_its_install_command(founder, monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", None)
    with pytest.raises(UserError, match=re.escape("pip install '.[torch]'")):
        founder.load(TaskSpec("text"))


def test_a_custom_task_gets_its_options_seed_and_files(founder, install, story):
    install("mine.py", FACTORY)
    setup = founder.task("mine:make", story, seed=7, colour="red").setup
    assert (setup.options, setup.seed, setup.shard(0)) == ({"colour": "red"}, 7, story.read_bytes())


def test_a_sharder_cuts_the_data_within_the_size_limit(founder, install, story):
    install(
        "mine.py", FACTORY + "@make.sharder\ndef cut(files):\n    yield from [b'a', b'b' * SIZE]\nSIZE = 2"
    )
    assert founder.task("mine:make", story).setup.shard(1) == b"bb"
    sys.modules["mine"].SIZE = 4_000_001
    with pytest.raises(UserError, match="4,000,000 or fewer"):
        founder.prepare("mine:make", story)


@pytest.mark.parametrize(
    "name", ["os:getcwd", "sys:exit", "json:loads", "pack.mine:unmarked", "pack.mine.x:make", "__main__:make"]
)
def test_a_run_file_cannot_name_an_unmarked_function(founder, install, name):
    install("pack/__init__.py", "")
    install("pack/mine.py", FACTORY)
    with pytest.raises(UserError, match=r"task factory|not installed"):
        founder.load(TaskSpec(name, code_digest=code_digest("pack.mine:make")))
    assert "pack" not in sys.modules


@pytest.mark.parametrize("changed", ["pack/mine.py", "pack/__init__.py", "pack/inner/helper.py"])
def test_changed_code_is_refused_before_it_runs(founder, install, changed):
    install("pack/__init__.py", "")
    install("pack/mine.py", FACTORY)
    spec = TaskSpec("pack.mine:make", code_digest=code_digest("pack.mine:make"))
    install(changed, FACTORY + "# edited")
    with pytest.raises(UserError, match="differs from the run's"):
        founder.load(spec)
    assert "pack" not in sys.modules


def test_line_ends_do_not_change_the_code(founder, install):
    install("mine.py", FACTORY)
    before = code_digest("mine:make")
    install("mine.py", FACTORY.replace("\n", "\r\n"))
    assert code_digest("mine:make") == before


@pytest.mark.parametrize("module", ["line", "wave_fit"])
def test_the_manuals_tasks_calibrate_as_smooth_and_learn(founder, install, train, module):
    if module == "wave_fit":
        pytest.importorskip("torch")
    manual = (ROOT / "docs/tasks.md").read_text()
    install(f"{module}.py", re.search(rf"# {module}\.py\n(.*?)```", manual, re.DOTALL)[1])
    task = founder.task(f"{module}:make")
    assert calibrate(task, 1).references
    assert task.loss(train(task, 200, 0.003)) < task.loss(task.initial()) / 2


@pytest.mark.parametrize("example", ["language-model", "image-classifier"])
def test_the_examples_calibrate_and_learn(founder, install, train, example):
    pytest.importorskip("torch")
    install("shapes.py", (ROOT / "examples/shapes.py").read_text())
    run = tomllib.loads((ROOT / f"examples/{example}.toml").read_text())
    msgspec.convert(run["rules"], Rules)
    rate = msgspec.convert(run["optimizer"], OptimizerSpec).learning_rate
    options = run["task"] | ({"batch": 1} if example == "language-model" else {})
    task = founder.task(options.pop("name"), *options.pop("data"), **options)
    assert calibrate(task, 1).radius > 0
    assert task.loss(train(task, 50, rate)) < 0.7 * task.loss(task.initial())


def test_the_data_of_the_fine_tuning_example_can_be_read(founder):
    task = tomllib.loads((ROOT / "examples/fine-tune.toml").read_text())["task"]
    assert founder.prepare("text", *(ROOT / "examples" / name for name in task["data"])).dataset


def test_the_manuals_code_loads_a_text_model_and_writes(founder, tmp_path, monkeypatch, capsys):
    pytest.importorskip("torch")
    task = founder.task("text")
    save_file(task.tensors(task.initial()), tmp_path / "model.safetensors")
    monkeypatch.chdir(tmp_path)
    exec(re.search(r"# write\.py\n(.*?)```", (ROOT / "docs/tasks.md").read_text(), re.DOTALL)[1], {})
    assert len(written := capsys.readouterr().out) > 100 and written.startswith("The ")
