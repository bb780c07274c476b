"""A run file means for a successor what it meant at `init`, whatever `init` chose or converted."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.setup.runfile import RunFile

TOP = 'name = "n"\nsteps = 640\nvalidation_steps = 100\n'
SYNTHETIC = '[task]\nname = "synthetic"\nfloats = 50_000\n'
TEXT = '[task]\nname = "text"\nwidth = 32\nlayers = 1\ncontext = 16\nbatch = 16\n'
REST = """
[expect]
peers = 16
gradient_seconds = 0.01
upload_mbit = 0.02
[optimizer]
schedule = "wsd"
warmup_steps = 70
cooldown_steps = 130
average_decay = 0.999
learning_rate = 0.003
"""


@pytest.mark.parametrize(
    ("first", "later"),
    [(SYNTHETIC, SYNTHETIC), (SYNTHETIC, ""), (f"{SYNTHETIC}local_steps = 32", "")],
    ids=["the same file", "without its task", "without a task that gave the length"],
)
def test_editing_only_the_rate_changes_only_the_rate(cli, tmp_path, first, later):
    file, home = tmp_path / "run.toml", Home(tmp_path / "organizer")
    file.write_text(TOP + first + REST)
    cli("init", file, "--home", home.path, "--address", "127.0.0.1:1")
    assert home.run().task.local_steps == 32
    for old, new in ("0.003", "0.002"), ("0.002", "0.001"):
        before = home.run()
        file.write_text(TOP + later + REST.replace("0.003", new))
        said = cli("init", file, "--from", home.path)
        changes = [line.strip() for line in said.splitlines() if line.startswith("  ")]
        assert changes == [f"optimizer.learning_rate: {old} becomes {new}"]
        assert replace(home.run().task, local_optimizer=None) == replace(before.task, local_optimizer=None)


def charters(folder, *texts):
    pytest.importorskip("torch")
    earlier = None
    for text in texts:
        (folder / "run.toml").write_text(text)
        yield (last := RunFile(folder / "run.toml").charter(folder / "shards", earlier=earlier))
        earlier = SimpleNamespace(**vars(last), epochs_since=0, keeps_data=lambda *_: True)
        earlier.task, earlier.optimizer = replace(last.task, local_optimizer=last.optimizer), last.outer


@pytest.mark.parametrize("length", ["steps = 640", "epochs = 4"])
def test_joined_batches_and_their_trainers_stay_as_they_were(tmp_path, length):
    text = TOP.replace("steps = 640", length) + TEXT + REST
    first, second = charters(tmp_path, text, text)
    assert first.task.has_rounds and first.task.options["batch"] == 64 and second == first


def test_an_edited_batch_is_joined_too(tmp_path):
    _, second = charters(tmp_path, TOP + TEXT + REST, TOP + TEXT.replace("batch = 16", "batch = 24") + REST)
    assert second.task.options["batch"] == 72
