"""An edited file changes what was edited, and means the same to `amend`, `init --from` and `init`."""

import random
from contextlib import closing
from pathlib import Path

import pytest

from swarmgrad.errors import UserError
from swarmgrad.node.amending.drafting import drafts, read_change
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.node.succession.swap import share_shards
from swarmgrad.protocol.rules import revisions
from swarmgrad.protocol.types.amendments import Edition, with_edition
from swarmgrad.protocol.types.blocks import encode

RECORDS = '[task]\nname = "records:make"\ndata = "records"\nlocal_steps = 1\n'
TWO = "[expect]\npeers = 2\n"


class Desk:
    """An organizer's folder and file, without a running peer."""

    def __init__(self, folder, cli):
        self.folder, self.cli = folder, cli
        self.home, self.file = Home(folder / "organizer"), folder / "run.toml"

    def write(self, text):
        self.file.write_text(f'name = "test"\n{text}')
        return self.file

    def write_records(self, held_out, batches):
        parts = random.Random(held_out).randbytes(2048), random.Random(batches).randbytes(2048 * batches)
        (self.folder / "records").write_bytes(b"".join(parts))

    def found(self, text, name="organizer"):
        self.cli("init", self.write(text), "--home", self.folder / name, "--address", "127.0.0.1:1")
        return Home(self.folder / name).run()

    def amended(self, text, after=0):
        with closing(Reader(self.home)) as reader, drafts(self.home) as draft:
            change = read_change(self.write(text), reader, draft, after, print)
            share_shards(draft, self.home)
        return with_edition(self.home.run(), Edition(1, after, encode(change)))

    def charter(self, text, earlier):
        return RunFile(self.write(text)).charter(self.home.shards, earlier=earlier, taken=1000)


@pytest.fixture
def desk(tmp_path, cli, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    monkeypatch.syspath_prepend(tmp_path)
    (desk := Desk(tmp_path, cli)).write_records(0, 200)
    return desk


def test_other_held_out_data_is_refused_where_it_would_begin_the_epoch_again(desk, monkeypatch):
    monkeypatch.setattr(revisions, "KNOWN", 1)
    desk.found(text := f"epochs = 1\n{RECORDS}{TWO}")
    desk.write_records(1, 200)
    with pytest.raises(UserError, match="begin the epoch again"):
        desk.amended(text)


def test_epochs_count_from_the_last_change_of_the_batches(desk):
    desk.found(text := f"epochs = 1\n{RECORDS}{TWO}")
    for batches, steps in (200, 100), (300, 40 + 150):
        desk.write_records(1, batches)
        assert (run := desk.amended(text, after=40)).steps == desk.charter(text, run).steps == steps


def test_epochs_of_new_data_need_the_step_of_the_change(desk, monkeypatch):
    desk.found(f"epochs = 1\n{RECORDS}{TWO}")
    desk.write_records(0, 300)
    monkeypatch.setattr("swarmgrad.cli.amend.find_process", lambda _: True)
    monkeypatch.setattr("swarmgrad.cli.amend._hand_over", lambda *_: None)
    words = "amend", desk.file, "--home", desk.home.path
    assert "--at-step" in desk.cli(*words, fails=True)
    assert "steps: 100 becomes 190" in desk.cli(*words, "--at-step", 40)
