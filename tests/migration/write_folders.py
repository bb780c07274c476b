"""Writes the folders that the tests of migration open, in the format of the swarmgrad that is installed.

Commit a9ad0b6 wrote format3.tar.xz, and commit dad6e3a wrote format4.tar.xz. Each folder is a small
`swarmgrad local` run, beside what that release exported from its first peer.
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

from swarmgrad.protocol.types.run import FORMAT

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


def swarmgrad(*words, check=True):
    subprocess.run([sys.executable, "-m", "swarmgrad", *words], check=check, stdin=subprocess.DEVNULL)


def write_model():
    vocabulary = {symbol: number for number, symbol in enumerate(sorted(pre_tokenizers.ByteLevel.alphabet()))}
    tokenizer = Tokenizer(models.BPE(vocabulary, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel()
    PreTrainedTokenizerFast(tokenizer_object=tokenizer).save_pretrained("model")
    sizes = {"vocab_size": 256, "n_positions": 32, "n_embd": 8, "n_layer": 1, "n_head": 1}
    GPT2LMHeadModel(GPT2Config(bos_token_id=0, eos_token_id=0, **sizes)).save_pretrained("model")


def write_continued_runs(here):
    """A successor that has trained, and a run of format 3 that was migrated and trained on."""
    Path("more.toml").write_text('name = "more"\nsteps = 7\n[rules]\nmin_peers = 1\n')
    home = "successor/peers/0"
    swarmgrad("init", "more.toml", "--from", home, "--home", home, "--address", "127.0.0.1:17433")
    swarmgrad("join", "--home", home)
    with tarfile.open(here / "format3.tar.xz") as archive:
        archive.extractall("released")
    Path("released/custom").rename("migrated")
    swarmgrad("migrate", "migrated")
    swarmgrad("local", "--dir", "migrated", "--steps", "6")


if __name__ == "__main__":
    here, runs = Path(__file__).resolve().parent, RUNS | (RUNS_OF_FORMAT_4 if FORMAT == 4 else {})
    with (
        tempfile.TemporaryDirectory() as folder,
        tarfile.open(here / f"format{FORMAT}.tar.xz", "w:xz") as archive,
    ):
        os.chdir(folder)
        os.environ["PYTHONPATH"] = folder
        shutil.copy(here.parents[1] / "LICENSE", ".")
        Path("normed.py").write_text(TASK)
        archive.add("normed.py")
        write_model()
        for name, (options, scenario) in runs.items():
            Path("scenario.toml").write_text(scenario)
            words = *options.split(), "--scenario", "scenario.toml", "--dir", name
            swarmgrad("local", *words, check=name != "diverged")
        if FORMAT == 4:
            write_continued_runs(here)
        for name in *runs, *["migrated"] * (FORMAT == 4):
            swarmgrad("export", f"{name}/peers/0", f"{name}.safetensors")
            archive.add(name)
            archive.add(f"{name}.safetensors")
