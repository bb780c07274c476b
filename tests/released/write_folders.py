"""Writes the archives in `folders/`, each with the release's own answers about it in a JSON file.

Commit 8c65cc67 wrote the stored ones. Run this file with the Python of a checkout of that commit, and give
the names of the runs to write. The run `upgraded` also needs the path of commit 00a47b9d's `src` in
`REVISION_1`. The answers come from the installed release's rules, so never write them with a later one.
"""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from contextlib import closing
from functools import partial
from pathlib import Path

from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.rules.training import confirmations, credit, gradients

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


def local(options, scenario=""):
    Path("scenario.toml").write_text(scenario)
    swarmgrad("local", *options.split(), "--scenario", "scenario.toml", "--dir", "run")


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


RUNS = {
    "script": partial(script, "shuffled"),
    "script_in_order": partial(script, "in_order"),
    "script_weighted": partial(script, "weighted"),
    "script_own_sampler": partial(script, "own_sampler"),
    "script_frozen": partial(script, "frozen"),
    "script_rounds": partial(script, "shuffled", "[task]\nlocal_steps = 3\n"),
    "chat": chat,
    "chat_rounds": partial(chat, "local_steps = 2\n"),
}


def sha256(data):
    return hashlib.sha256(data).hexdigest()


def confirmed_gradients(reader):
    """What the task needs to compute each gradient of the first steps again, with the hash of the result."""
    view = reader.genesis()
    for commit in list(commits(reader.store)):
        block, after = ledger.accept(view, commit)
        for peer in confirmations.of_step(view, block.work) if block.work else ():
            spec, model = gradients.due(view, peer, block.state_hash), reader.model_at(block.hashed_step)
            gradient = reader.task_at(spec.step).mean(
                model.parameters, spec.batch_seeds, spec.effort, spec.step
            )
            yield {
                "parameters_of_step": model.step,
                "seeds": [seed.hex() for seed in spec.batch_seeds],
                "effort": spec.effort,
                "step": spec.step,
                "sha256": sha256(gradient.tobytes()),
            }
        view = after


def answers(path, with_gradients):
    """What the installed release says of one peer's folder."""
    swarmgrad("verify", path)
    swarmgrad("export", path, exported := Path("exported.safetensors"))
    weights = sha256(exported.read_bytes())
    exported.unlink()
    with closing(Reader(Home(path))) as reader:
        view, model, _ = reader.latest()
        state, run = view.state, view.run
        members, training = state.membership.members, state.training
        unused = batches.inherited(run, batches.unused(state))
        return {
            "run_id": reader.run_id.hex(),
            "revisions": [run.revision, state.revision.applied],
            "heights": [reader.store.first(), state.height],
            "step": model.step,
            "last_step": run.steps,
            "learning_rate": run.optimizer.learning_rate,
            "state_hash": model.state_hash().hex(),
            "arrays_sha256": [sha256(array.tobytes()) for array in model.arrays],
            "export_sha256": weights,
            "members": [[member.key.hex(), member.address] for member in members],
            "voters": sorted(view.grid.voters),
            "away": sorted(state.membership.away),
            "banned": sorted(state.membership.banned),
            "marked": sorted(state.trials.marks),
            "credit": credit.batches(training.credit, len(members)).tolist(),
            "checked": credit.batches(training.checked, len(members)).tolist(),
            "data_since": run.epochs_since,
            "dealt_shards": training.dealt,
            "unused_batches": [int.from_bytes(unused[at : at + 4]) for at in range(0, len(unused), 4)],
            "gradients": list(confirmed_gradients(reader)) if with_gradients else [],
        }


def without_machine(member):
    """Leaves out what says nothing about the run, and the names of this machine's users."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if Path(member.name).name in LEFT_OUT else member


def write(name):
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ["PYTHONPATH"], os.environ["HOME"] = folder, folder
        sys.path.insert(0, folder)
        shutil.copy(HERE.parents[1] / "LICENSE", ".")
        homes = RUNS[name]() or ["run/peers/0"]
        with tarfile.open(HERE / "folders" / f"{name}.tar.xz", "w:xz") as archive:
            for path in "run", *Path().glob("*.py"):
                archive.add(path, filter=without_machine)
        said = {home: answers(Path(home), name.startswith(("script", "chat"))) for home in homes}
        lines = (
            f' "{home}": {{\n' + ",\n".join(f'  "{k}": {json.dumps(v)}' for k, v in each.items()) + "\n }"
            for home, each in said.items()
        )
        (HERE / "folders" / f"{name}.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    for name in sys.argv[1:]:
        write(name)
