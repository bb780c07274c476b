"""Writes the folders that the tests of migration open, in the format of the swarmgrad that is installed.

Commits a9ad0b6, dad6e3a, 5bb052e and 00a47b9d wrote the archives of formats 3 to 6. Each folder is a small
`swarmgrad local` run, beside what that release exported from its first peer. Give the format's number.
With `_rounds` after it, this writes an archive with only a custom task's local rounds, which are not exact.
"""

import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import GPT2Config, GPT2LMHeadModel, PreTrainedTokenizerFast

FORMAT = int(sys.argv[1])
TASK = """
import torch
from torch import nn

from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask


def network():
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Tanh(), nn.Linear(8, 1))
    model[0].weight.data = torch.eye(4)
    model[0].bias.data.zero_()
    model[0].requires_grad_(False)
    return model


def loss(model, count):
    inputs = torch.rand(count, 4)
    return (model(inputs)[:, 0] - inputs.sum(1)).square().mean()


@task_factory
def make(setup):
    return TorchTask(setup, network, lambda model, batch: loss(model, batch.size(32)), lambda m: loss(m, 64))
"""
RUNS = {
    "synthetic": (
        "--task synthetic --floats 300 --peers 7 --attack sign-flip:1 --steps 21",
        '[rules]\ncheckpoint_steps = 8\n[[event]]\naction = "join"\nstep = 2\nnumber = 7\n'
        '[[event]]\naction = "kill"\nstep = 11\nnumber = 3\n'
        "[[peer]]\nnumbers = [0, 1, 2, 4, 5]\ndelay_ms = 5\n",
    ),
    "text": ("--peers 2 --steps 5 --data LICENSE", "[task]\nwidth = 16\nlayers = 1\ncontext = 16\n"),
    "hf": (
        "--task hf --peers 2 --steps 3 --data LICENSE",
        '[task]\nmodel = "./model"\ncontext = 16\nfreeze = ["transformer.wpe.*"]\n',
    ),
    "custom": ("--task normed:make --peers 2 --steps 4", '[optimizer]\nname = "sgd"\n'),
}
TINY_TEXT = "[task]\nwidth = 16\nlayers = 1\ncontext = 8\nbatch = 4\n"
RUNS_OF_FORMAT_4 = {
    "rounds": (
        "--peers 7 --attack sign-flip:1 --steps 36 --data LICENSE",
        TINY_TEXT + 'local_steps = 2\n[[event]]\naction = "leave"\nstep = 9\nnumber = 4\n',
    ),
    "diverged": (
        "--task synthetic --floats 30 --peers 1 --steps 12",
        '[optimizer]\nname = "sgd"\nlearning_rate = 1e9\n',
    ),
    "successor": ("--task synthetic --floats 30 --peers 1 --steps 4", ""),
}
SCRIPT = """
import json
import os
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from layers import network
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask


@training_script
def main(setup):
    width = json.loads(Path(__file__).with_name("sizes.json").read_text())["width"]
    classes = sorted((setup.folder / "points").iterdir())
    rows = [torch.tensor(json.loads((each / "rows.json").read_text())) for each in classes]
    data = TensorDataset(torch.cat(rows), torch.arange(len(rows)).repeat_interleave(len(rows[0])))
    model = network(width, len(classes))
    optimizer = torch.optim.AdamW(model.parameters(), float(os.environ.get("RATE", 0.01)))
    loaders = DataLoader(data, 16, shuffle=True), DataLoader(data, 32)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 8)

    def loss(batch):
        return nn.functional.cross_entropy(model(batch[0]), batch[1])

    return ScriptTask(setup, model, loss, *loaders, optimizer, scheduler, epochs=8, average_decay=0.9)
"""
LAYERS = """
from torch import nn


def network(width, classes):
    return nn.Sequential(nn.Linear(2, width), nn.Tanh(), nn.Dropout(0.1), nn.Linear(width, classes))
"""
INEXACT = 'arithmetic = "plain"\nlocal_steps = 4\n'
RUNS_OF_FORMAT_5 = {
    "script": ("--task points:main --data points --peers 2 --steps 6", ""),
    "inexact_script": ("--task points:main --data points --peers 2 --steps 6", "[task]\n" + INEXACT),
    "inexact_text": ("--peers 2 --steps 6 --data LICENSE", TINY_TEXT + INEXACT),
}
POINTS = "--task points:main --data points --peers 2 --steps 6"
RUNS_OF_FORMAT_6 = {
    "script": (POINTS, ""),
    "script_rounds": (POINTS, "[task]\nlocal_steps = 3\n"),
    "float64": (POINTS, '[task]\narithmetic = "float64"\n'),
    "rounds": ("--peers 3 --steps 4 --data LICENSE", TINY_TEXT + "local_steps = 2\n"),
    "hf_rounds": (RUNS["hf"][0], '[task]\nmodel = "./model"\ncontext = 16\nlocal_steps = 2\n'),
    "muon": (RUNS["text"][0], TINY_TEXT + '[optimizer]\nname = "muon"\n[rules]\ncheckpoint_steps = 2\n'),
    "few": ("--peers 7 --steps 4 --data LICENSE", TINY_TEXT + "[rules]\nfew_train = true\n"),
    "successor": RUNS_OF_FORMAT_4["successor"],
}


def swarmgrad(*words, check=True):
    subprocess.run([sys.executable, "-m", "swarmgrad", *words], check=check, stdin=subprocess.DEVNULL)


def write_model():
    vocabulary = {symbol: number for number, symbol in enumerate(sorted(pre_tokenizers.ByteLevel.alphabet()))}
    tokenizer = Tokenizer(models.BPE(vocabulary, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel()
    PreTrainedTokenizerFast(tokenizer_object=tokenizer).save_pretrained("model")
    sizes = {"vocab_size": 256, "n_positions": 32, "n_embd": 8, "n_layer": 1, "n_head": 1}
    GPT2LMHeadModel(GPT2Config(bos_token_id=0, eos_token_id=0, **sizes)).save_pretrained("model")


def write_script(archive):
    """With a helper module, a configuration file, and an empty folder that format 5 left out."""
    script = SCRIPT if FORMAT == 5 else SCRIPT.replace("(optimizer, 8)", "(optimizer, 32)")
    for name, text in ("points.py", script), ("layers.py", LAYERS), ("sizes.json", '{"width": 8}'):
        Path(name).write_text(text)
        archive.add(name)
    Path("points/empty" if FORMAT == 5 else "points").mkdir(parents=True)
    for name, sign in ("left", -1), ("right", 1):
        Path("points", name).mkdir()
        Path("points", name, "rows.json").write_text(str([[sign * n / 16, n % 5 / 4] for n in range(32)]))


def write_continued_runs(here):
    """A successor that has trained, and runs that were migrated and trained on, whose names it returns."""
    Path("more.toml").write_text('name = "more"\nsteps = 7\n[rules]\nmin_peers = 1\n')
    home = "successor/peers/0"
    swarmgrad("init", "more.toml", "--from", home, "--home", home, "--address", "127.0.0.1:22433")
    swarmgrad("join", "--home", home)
    migrations = [(3, "custom", "migrated", 6), (4, "migrated", "twice_migrated", 8)][: FORMAT - 3]
    for release, source, name, steps in migrations:
        with tarfile.open(here / f"format{release}.tar.xz") as archive:
            archive.extractall(f"released{release}")
        Path(f"released{release}", source).rename(name)
        swarmgrad("migrate", name)
        swarmgrad("local", "--dir", name, "--steps", str(steps))
    return [name for _, _, name, _ in migrations]


if __name__ == "__main__":
    here = Path(__file__).resolve().parent
    runs = RUNS | (RUNS_OF_FORMAT_4 if FORMAT >= 4 else {}) | (RUNS_OF_FORMAT_5 if FORMAT >= 5 else {})
    runs = RUNS_OF_FORMAT_6 | RUNS if FORMAT == 6 else runs
    if suffix := "".join(sys.argv[2:]):
        scenario = "[task]\n" + (INEXACT if FORMAT > 3 else "local_steps = 4\n")
        runs = {"custom": ("--task normed:make --peers 2 --steps 4", scenario)}
    with (
        tempfile.TemporaryDirectory() as folder,
        tarfile.open(here / f"format{FORMAT}{suffix}.tar.xz", "w:xz") as archive,
    ):
        os.chdir(folder)
        os.environ["PYTHONPATH"] = folder
        shutil.copy(here.parents[1] / "LICENSE", ".")
        Path("normed.py").write_text(TASK.replace("nn.BatchNorm1d(8), ", "") if suffix else TASK)
        archive.add("normed.py")
        write_model()
        if FORMAT >= 5:
            write_script(archive)
        for name, (options, scenario) in runs.items():
            Path("scenario.toml").write_text(scenario)
            words = *options.split(), "--scenario", "scenario.toml", "--dir", name
            swarmgrad("local", *words, check=name != "diverged")
        for name in *runs, *(write_continued_runs(here) if FORMAT >= 4 and not suffix else ()):
            swarmgrad("export", f"{name}/peers/0", f"{name}.safetensors")
            archive.add(name)
            archive.add(f"{name}.safetensors")
