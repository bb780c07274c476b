"""Whole recipes on running swarms, from `init` to a model that its own library loads."""

import gzip
import json
import random

import pytest

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")

PRETRAINING = """
name = "small-llama"
steps = 40
validation_steps = 10
[task]
name = "hf"
tokenizer = "tokenizer"
data = "corpus"
validation = "corpus/9.jsonl.gz"
context = 16
[task.config]
model_type = "llama"
hidden_size = 32
intermediate_size = 64
num_hidden_layers = 1
num_attention_heads = 2
[optimizer]
schedule = "wsd"
learning_rate = 0.005
clip_norm = 1.0
[rules]
min_peers = 2
"""
SCRIPT = """
import csv, torch
from torch import nn
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

def collate(rows):
    values = torch.tensor(rows)
    return values[:, :2], values[:, 2].long()

def build():
    return nn.Sequential(nn.Linear(2, 32), nn.ReLU(), nn.Linear(32, 2))

def accuracy(model, loader):
    return torch.cat([model(x).argmax(1) == y for x, y in loader]).float().mean()

def loaders(path):
    rows = [list(map(float, row)) for row in csv.reader(open(path))]
    return [DataLoader(part, 16, shuffle=True, collate_fn=collate) for part in (rows[:480], rows[480:])]

@training_script
def main(setup):
    (train, held_out), model = loaders(setup.folder / "points.csv"), build()
    groups = [{"params": model[0].parameters(), "lr": 0.05}, {"params": model[2].parameters()}]
    optimizer = torch.optim.AdamW(groups, 0.02)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 4 * len(train))
    loss = lambda batch: nn.functional.cross_entropy(model(batch[0]), batch[1])
    return ScriptTask(
        setup, model, loss, train, held_out, optimizer, scheduler, epochs=4, clip_norm=1, average_decay=0.9,
        metrics=lambda model: {"accuracy": accuracy(model, held_out)},
    )
"""


def found(collective, text, *words):
    (collective.folder / "run.toml").write_text(text)
    home = "--home", collective.folder / "organizer"
    return collective.succeed("init", collective.folder / "run.toml", *home, *words)


def test_a_llama_is_pretrained_from_its_configuration_extended_and_loaded(collective):
    from tokenizers import ByteLevelBPETokenizer, Tokenizer

    folder, texts = collective.folder, [f"Line {n} tells of a café." for n in range(3000)]
    (trainer := ByteLevelBPETokenizer()).train_from_iterator(
        texts, 300, special_tokens=["<end>"], show_progress=False
    )
    backend = Tokenizer.from_str(trainer.to_str())
    transformers.PreTrainedTokenizerFast(tokenizer_object=backend, eos_token="<end>").save_pretrained(
        folder / "tokenizer"
    )
    random.Random(0).shuffle(texts)  # Or the held-out file would have every number that ends in 9.
    (folder / "corpus").mkdir()
    for part in range(10):
        lines = "".join(json.dumps({"text": text}) + "\n" for text in texts[part::10])
        (folder / f"corpus/{part}.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
    assert "Read 9 files" in found(collective, PRETRAINING, "--address", collective.address())
    (invite,) = collective.invite()
    peers = [collective.join("organizer"), collective.join("friend", invite)]
    assert [peer.wait() for peer in peers] == [0, 0]
    assert {10, 20, 30, 40} <= {event["step"] for event in peers[0].events("loss")}
    before = peers[0].events("loss")[-1]["loss"]

    longer = 'name = "longer"\nsteps = 70\n[optimizer]\nlearning_rate = 0.004\n[rules]\nmin_peers = 2\n'
    link = next(
        word for word in found(collective, longer, "--from", peers[0].home).split() if "swarmgrad1" in word
    )
    peers = [collective.join("organizer"), collective.join("friend", link)]
    assert [peer.wait() for peer in peers] == [0, 0]
    assert peers[1].events("loss")[-1]["loss"] < before
    collective.succeed("export", peers[1].home, folder / "model")
    written = transformers.pipeline("text-generation", str(folder / "model"))(
        "Line 17 tells", do_sample=False
    )
    assert " of a café." in written[0]["generated_text"]


def test_a_script_trains_and_a_latecomer_exports_the_same_moving_average(collective, monkeypatch):
    from safetensors.torch import load_file

    folder, points = (
        collective.folder,
        torch.randn(640, 2, generator=torch.Generator().manual_seed(0)).tolist(),
    )
    (folder / "points.csv").write_text("".join(f"{x},{y},{int(x * y > 0)}\n" for x, y in points))
    (folder / "quadrants.py").write_text(SCRIPT)
    run = 'name = "a"\n[task]\nname = "quadrants:main"\ndata = "points.csv"\nwithout_loop = true\n'
    assert "for about 120 steps" in found(collective, run, "--address", collective.address())
    organizer = collective.join("organizer", "--stay", "--tensorboard", folder / "board")
    organizer.until(lambda: organizer.step >= 70)
    latecomer = collective.join("latecomer", *collective.invite())
    assert latecomer.wait() == 0
    organizer.leave()

    for name, words in (
        ("one", [organizer.home]),
        ("other", [latecomer.home]),
        ("last", [latecomer.home, "--last"]),
    ):
        collective.succeed("export", words[0], folder / f"{name}.safetensors", *words[1:])
    one, other, last = ((folder / f"{name}.safetensors").read_bytes() for name in ("one", "other", "last"))
    assert one == other and one[-100:] != last[-100:]
    monkeypatch.syspath_prepend(folder)
    script = __import__("quadrants")
    (model := script.build()).load_state_dict(load_file(folder / "one.safetensors"))
    accuracy = float(script.accuracy(model, script.loaders(folder / "points.csv")[1]))
    x, y = script.collate(script.loaders(folder / "points.csv")[1].dataset)
    # The export comes from a checkpoint, and the peer's own figure from its memory.
    loss = torch.nn.functional.cross_entropy(model(x), y).item()
    assert organizer.events("loss")[-1]["loss"] == pytest.approx(loss, rel=1e-5)
    shown = json.loads(collective.succeed("status", organizer.home, "--json"))["metrics"]["accuracy"]
    assert shown[-1] == [120, pytest.approx(accuracy)]
    # Which points near an axis come out right depends on the batches drawn, with or without a swarm. In 600
    # runs of plain PyTorch no wrong one was over 0.11 away, and the loss was 0.155 +- 0.012.
    clear = x.abs().amin(1) > 0.2
    assert clear.sum() > 100 and (model(x).argmax(1) == y)[clear].all() and loss < 0.23
    assert f"accuracy {accuracy:.4g} at step 120" in collective.succeed("status", organizer.home)
    assert b"metrics/accuracy" in next((folder / "board").iterdir()).read_bytes()
    collective.succeed("verify", latecomer.home)
