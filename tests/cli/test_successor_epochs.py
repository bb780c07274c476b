"""A script counts its epochs over a run and its successors, whatever else they change."""

from fractions import Fraction

import numpy as np
import pytest
from safetensors.numpy import load_file

from swarmgrad.node.succession.epochs import scaled
from swarmgrad.protocol.types.run import Place

pytest.importorskip("torch")

COUNTING = """
import torch
from torch.utils.data import DataLoader, TensorDataset
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    "Each row has a weight, which grows by 0.01 whenever the row counts."
    rows = TensorDataset(torch.eye(16))
    loaders = DataLoader(rows, {batch}, shuffle=True), DataLoader(rows, 16)
    model = torch.nn.Linear(16, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), 0.01 * {batch})
    def loss(batch):
        return (10 - model(batch[0])).mean()
    yield ScriptTask(setup, model, loss, *loaders, optimizer, epochs={epochs})
    for _ in range({epochs}):
        for batch in loaders[0]:
            loss(batch).backward()
            optimizer.step()
            optimizer.zero_grad()
"""


def init(collective, module, *words, epochs=3, batch=4, seed=0):
    (collective.folder / f"{module}.py").write_text(COUNTING.format(epochs=epochs, batch=batch))
    (file := collective.folder / "run.toml").write_text(
        f'name = "n"\nseed = {seed}\n[task]\nname = "{module}:main"\n'
    )
    return collective.command("init", file, "--address", collective.address(), *words)


@pytest.mark.parametrize(
    ("taken", "edits"),
    [(12, {"epochs": 4}), (6, {"epochs": 2}), (6, {"batch": 2}), (8, {"seed": 1, "batch": 8})],
    ids=["more epochs", "fewer epochs", "half the batch", "another seed and batch"],
)
def test_each_row_counts_once_in_each_epoch(collective, taken, edits):
    home, file = collective.folder / "organizer", collective.folder / "model.safetensors"
    assert init(collective, "first", "--home", home).returncode == 0
    assert collective.join("organizer", "--steps", taken).wait() == 0
    if taken % 4 and "batch" in edits:
        assert "keep seed = 0" in init(collective, "first", "--from", home, seed=1).stderr
    founded = init(collective, "second", "--from", home, **edits)
    assert founded.returncode == 0 and "the data is new" not in founded.stdout, founded.stderr
    assert collective.join("organizer").wait() == 0
    collective.succeed("export", home, file)
    (weights,) = load_file(file).values()
    assert set(np.rint(weights.ravel() * 100)) == {edits.get("epochs", 3)}


def test_the_batches_that_are_owed_keep_their_rows_in_another_size():
    assert scaled(Place(6, (1, 5), 1), Fraction(2)) == Place(12, (2, 3, 10, 11), 2)
    assert scaled(Place(6, (4, 5)), Fraction(1, 2)) == Place(3, (2,))


def test_a_script_without_files_that_makes_other_rows_does_not_skip_their_epochs(collective, monkeypatch):
    home = collective.folder / "organizer"
    assert init(collective, "first", "--home", home).returncode == 0
    assert collective.join("organizer", "--steps", 8).wait() == 0
    monkeypatch.setitem(globals(), "COUNTING", COUNTING.replace("torch.eye(16)", "2 * torch.eye(16)"))
    assert "makes other rows than the run's" in init(collective, "second", "--from", home).stderr
