"""The small runs that are stored, and how one is written. Only the commands of a release are used here."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from functools import partial
from glob import glob
from pathlib import Path

from swarmgrad.node.home import Home

HERE = Path(__file__).resolve().parent
LEFT_OUT = "output.log", "pid", "trouble", "report.json", "marks", "__pycache__"
SCRIPT = """
import json

import torch
from torch import nn
from torch.utils.data import DataLoader, Sampler, TensorDataset, WeightedRandomSampler

from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask


class Backwards(Sampler):
    def __iter__(self):
        return iter(range(63, -1, -1))

    def __len__(self):
        return 64


def task(setup, first_layer=None, **loading):
    rows = torch.tensor(json.loads((setup.folder / "rows" / "rows.json").read_text()))
    data = TensorDataset(rows, (rows[:, 0] > 0).long())
    layers = first_layer or nn.Linear(2, 8), nn.BatchNorm1d(8), nn.Tanh(), nn.Dropout(0.1), nn.Linear(8, 2)
    model = nn.Sequential(*layers)
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 0.01)
    loaders = DataLoader(data, 12, **loading), DataLoader(data, 32)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 48)

    def loss(batch):
        return nn.functional.cross_entropy(model(batch[0]), batch[1])

    return ScriptTask(setup, model, loss, *loaders, optimizer, scheduler, epochs=8)


@training_script
def shuffled(setup):
    return task(setup, shuffle=True)


@training_script
def in_order(setup):
    return task(setup)


@training_script
def weighted(setup):
    return task(setup, sampler=WeightedRandomSampler([1.0 + row % 3 for row in range(64)], 64))


@training_script
def own_sampler(setup):
    return task(setup, sampler=Backwards())


@training_script
def frozen(setup):
    backbone = nn.Sequential(nn.Linear(2, 8), nn.BatchNorm1d(8), nn.Dropout(0.2)).requires_grad_(False)
    return task(setup, backbone.eval(), shuffle=True, drop_last=True)
"""
WIDE_TASK = """
import torch
from torch import nn

from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask


def network():
    return nn.ParameterList([torch.zeros(2_200_000)])


def loss(model, count):
    return (model[0][::200_000] - torch.rand(count, 11)).square().mean()


@task_factory
def make(setup):
    return TorchTask(setup, network, lambda model, batch: loss(model, batch.size(8)), lambda m: loss(m, 8))
"""
TINY_TEXT = "[task]\nwidth = 16\nlayers = 1\ncontext = 8\nbatch = 4\n"
SYNTHETIC = "--task synthetic --floats 30"
SLOW = "[[peer]]\ngradient_seconds = 1\n"
CHAT_TEMPLATE = (
    "{% for m in messages %}<start>{{ m.role }}\n{{ m.content }}<end>\n{% endfor %}"
    "{% if add_generation_prompt %}<start>assistant\n{% endif %}"
)


def command(*words):
    return [sys.executable, "-m", "swarmgrad", *map(str, words)]


def swarmgrad(*words, **options):
    done = subprocess.run(
        command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True, **options
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def local(options, scenario="", meanwhile=lambda: None, **settings):
    Path("scenario.toml").write_text(scenario)
    words = command("local", *options.split(), "--scenario", "scenario.toml", "--dir", "run")
    with subprocess.Popen(words, stdin=subprocess.DEVNULL, **settings) as swarm:
        try:
            meanwhile()
        except BaseException:
            swarm.terminate()
            raise
    assert swarm.returncode == 0


def await_event(text):
    log, deadline = Path("run/peers/0/events.jsonl"), time.monotonic() + 180
    while not (log.exists() and text in log.read_text().replace(" ", "")):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def amend(after_step, text, *options):
    await_event(f'"applied","step":{after_step},')
    run = Home(Path("run/peers/0")).run()
    Path("amended.toml").write_text(f'name = "{run.name}"\nsteps = {run.steps}\n{text}')
    swarmgrad("amend", "amended.toml", *options, "--home", "run/peers/0")


def script(function, scenario=""):
    Path("stored_script.py").write_text(SCRIPT)
    Path("rows").mkdir()
    Path("rows/rows.json").write_text(str([[(row * 37 % 64 - 31.5) / 16, row % 5 / 4] for row in range(64)]))
    local(f"--task stored_script:{function} --data rows --peers 2 --steps 8", scenario)


def chat(options=""):
    from tokenizers import Tokenizer, models, pre_tokenizers
    from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

    symbols = ["<end>", "<start>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    tokenizer = Tokenizer(models.BPE({symbol: number for number, symbol in enumerate(symbols)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.add_special_tokens(symbols[:2])
    PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, eos_token="<end>", chat_template=CHAT_TEMPLATE
    ).save_pretrained("model")
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    config = LlamaConfig(vocab_size=len(symbols), eos_token_id=0, tie_word_embeddings=True, **sizes)
    LlamaForCausalLM(config).save_pretrained("model")
    with Path("chats.jsonl").open("w") as file:
        for number in range(120):
            turns = [("user", f"Twice {number}?"), ("assistant", str(2 * number))] * (1 + number % 3)
            print(json.dumps({"messages": [{"role": r, "content": text} for r, text in turns]}), file=file)
    scenario = f'[task]\nmodel = "./model"\nfield = "messages"\ncontext = 64\nbatch = 2\n{options}'
    local("--task hf --data chats.jsonl --peers 2 --steps 4", scenario)


def amended_rate():
    """The second change comes after the last stored state."""

    def twice():
        amend(4, "[optimizer]\nlearning_rate = 0.02\n")
        amend(34, "[optimizer]\nlearning_rate = 0.005\nmomentum = 0.8\n")

    local(f"{SYNTHETIC} --peers 4 --steps 46", SLOW, twice)


def paused():
    """The rate changes as a pause ends."""

    def pause_and_change():
        await_event('"applied","step":2,')
        swarmgrad("amend", "--pause", "--home", "run/peers/0")
        await_event('"amended"')
        amend(2, "[optimizer]\nlearning_rate = 0.02\n", "--resume")

    local(f"{SYNTHETIC} --peers 2 --steps 14", SLOW, pause_and_change)


def records(name="records.bin", period=251):
    """Writes 600 batches for the example of a streaming task. Returns the options that train on them."""
    shutil.copy(HERE.parents[1] / "examples/records.py", "stored_records.py")
    Path(name).write_bytes(bytes(number % period for number in range(601 * 2048)))
    return f"--task stored_records:make --data {name}"


def amended_data(checkpoint_steps):
    """The data changes after step 20. With checkpoints every 16 steps, no stored state knows of that."""
    records("other.bin", 101)
    rules = f"[rules]\ncheckpoint_steps = {checkpoint_steps}\n"
    task = '[task]\nname = "stored_records:make"\ndata = "other.bin"\n'
    local(f"{records()} --peers 2 --steps 26", rules + SLOW, partial(amend, 2, task + rules, "--at-step", 20))


def streamed():
    """Only peer 0 has all the data. The run stops in its first epoch."""
    Path("long.txt").write_text("".join(f"Line {number % 977}.\n" for number in range(4000)))
    local("--peers 4 --steps 12 --data long.txt", TINY_TEXT + "[rules]\ncheckpoint_steps = 8\n")
    return "run/peers/0", "run/peers/2"


def admitted():
    """Peers 4 and 5 come, and peer 2 leaves, after the last stored state."""
    events = ("join", 34, 4), ("leave", 36, 2), ("join", 38, 5)
    scenario = "".join(f'[[event]]\naction = "{a}"\nstep = {step}\nnumber = {n}\n' for a, step, n in events)
    local(f"{SYNTHETIC} --peers 4 --steps 50", SLOW + scenario)
    return "run/peers/0", "run/peers/2", "run/peers/5"


def pruned():
    """Peer 0 deletes its first blocks. Peer 1 comes after that, and so begins with a stored state."""
    local(f"{SYNTHETIC} --peers 1 --steps 1190", '[[event]]\naction = "join"\nstep = 1125\nnumber = 1\n')
    return "run/peers/0", "run/peers/1"


def successor():
    """Its folder keeps the earlier run."""
    rules, home = "[rules]\ncheckpoint_steps = 8\n", "run/peers/0"
    local(f"{records()} --peers 1 --steps 10", rules)
    Path("more.toml").write_text(f'name = "more"\nsteps = 15\n{rules}min_peers = 1\n')
    swarmgrad("init", "more.toml", "--from", home, "--home", home, "--address", "127.0.0.1:27433")
    swarmgrad("join", "--home", home)


def striped():
    """Its checkpoint is taken over three steps. Nearly all of its weights stay zero, so it packs well."""
    Path("stored_wide.py").write_text(WIDE_TASK)
    local("--task stored_wide:make --peers 1 --steps 14", "[rules]\ncheckpoint_steps = 12\n")


def sha256(data):
    return hashlib.sha256(data).hexdigest()


def exported_sha256(path):
    swarmgrad("verify", path)
    swarmgrad("export", path, exported := Path("exported.safetensors"))
    weights = sha256(exported.read_bytes())
    exported.unlink()
    return weights


def without_machine(member):
    """Leaves out what says nothing about the run, and the names of this machine's users."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if Path(member.name).name in LEFT_OUT else member


def store(path, said_path, run, answers):
    """An archive that exists is kept, and only its answers are written again."""
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ["PYTHONPATH"], os.environ["HOME"] = folder, folder
        sys.path.insert(0, folder)
        if path.exists():
            shutil.unpack_archive(path)
            homes = json.loads(said_path.read_text()) if said_path.exists() else sorted(glob("*/peers/0"))
        else:
            shutil.copy(HERE.parents[1] / "LICENSE", ".")
            homes = run() or ["run/peers/0"]
            with tarfile.open(path, "w:xz") as archive:
                for each in "run", *Path().glob("*.py"):
                    archive.add(each, filter=without_machine)
        said = {home: answers(Path(home)) for home in homes}
        lines = (
            f' "{home}": {{\n' + ",\n".join(f'  "{k}": {json.dumps(v)}' for k, v in each.items()) + "\n }"
            for home, each in said.items()
        )
        said_path.write_text("{\n" + ",\n".join(lines) + "\n}\n")
