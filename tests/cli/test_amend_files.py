"""An edited file changes what was edited, and means the same to `amend`, `init --from` and `init`."""

import random
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.amending.drafting import drafts, read_change
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.node.succession.changes import settings_of
from swarmgrad.node.succession.swap import share_shards
from swarmgrad.protocol.types.amendments import Edition, with_edition
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Origin, Workload
from tests.cli.test_amend import SCRIPT

RECORDS = '[task]\nname = "records:make"\ndata = "records"\nlocal_steps = 1\n'
FITTED = '[task]\nname = "fitted_line:make"\ndata = "rows.txt"\nwithout_loop = true\n'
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

    def write_script(self, rows):
        pytest.importorskip("torch")
        (self.folder / "fitted_line.py").write_text(SCRIPT)
        (self.folder / "rows.txt").write_text("\n".join(f"{n % 7} {n % 5} {n % 3}" for n in range(rows)))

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


def test_a_run_is_held_to_the_epochs_of_its_amendment(desk):
    desk.found(f"epochs = 1\n{RECORDS}{TWO}")
    assert desk.amended(f"epochs = 3\n{RECORDS}{TWO}").rules.workload.total_batches == 600


def test_the_size_of_a_step_changes_only_if_the_file_names_it(desk):
    text = f"epochs = 2\n{RECORDS}"
    assert desk.found(text + TWO).rules.workload == Workload(2, 2, 400)
    assert desk.amended(f"{text}[expect]\npeers = 30").rules.workload == Workload(2, 2, 400)
    larger = desk.amended(f"{text}{TWO}[rules]\nstep_batches = 8")
    assert (larger.rules.workload, larger.steps, larger.optimizer.decay_steps) == (
        Workload(8, 8, 400),
        50,
        50,
    )
    assert desk.charter(text, larger).rules.workload == larger.rules.workload


def test_a_script_keeps_its_steps_however_many_train_unless_the_file_shares_them(desk):
    desk.write_script(80)
    for peers, rules, steps in (2, "", 90), (100, "", 90), (4, "step_batches = 4", 23):
        divided = "batch_is_divided = true\n" * bool(rules)
        run = desk.found(f"{FITTED}{divided}[expect]\npeers = {peers}\n[rules]\n{rules}", str(peers))
        assert (run.rules.workload.total_batches, run.steps, run.optimizer.decay_steps) == (90, steps, steps)


def test_an_amendment_cannot_give_a_step_more_of_a_scripts_batches(desk):
    desk.write_script(80)
    text = f"{FITTED}batch_is_divided = true\n[rules]\nstep_batches = "
    desk.found(f"{text}2")
    with pytest.raises(UserError, match=r"divide the script's batch size.*init --from"):
        desk.amended(f"{text}4")
    assert desk.amended(f"{text}1").rules.workload.step_batches == 1


def test_a_successor_can_do_so_only_with_a_divided_batch(desk):
    def successor(task, **expectation):
        file = desk.write(f"{task}[rules]\nstep_batches = 2")
        return desk.cli("init", file, "--from", desk.home.path, **expectation)

    desk.write_script(80)
    desk.found(FITTED)
    assert "divide the script's batch size by 2" in successor(FITTED, fails=True)
    assert "as many batches as before" in successor(f"{FITTED}batch_is_divided = true\n", fails=True)
    (desk.folder / "halved_line.py").write_text(SCRIPT.replace("batch_size=8", "batch_size=4"))
    successor(halved := f"{FITTED.replace('fitted', 'halved')}batch_is_divided = true\n")
    successor(halved)
    assert desk.home.run().rules.workload.step_batches == 2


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


def test_a_script_keeps_the_length_of_its_present_data(desk):
    desk.write_script(80)
    first = desk.found(FITTED)
    desk.write_script(240)
    charter = desk.charter("", run := desk.amended(FITTED))
    assert charter.steps == run.steps == 3 * first.steps and charter.optimizer == run.optimizer


def test_a_migrated_run_of_rounds_does_not_guess_its_files_units(desk):
    task = '[task]\nname = "synthetic"\n'
    run = desk.found(f"steps = 10\n{task}local_steps = 8")
    migrated = replace(run, origin=Origin(bytes(32), 1), nonce=b"")
    with pytest.raises(UserError, match="only local_steps = 8"):
        desk.charter("steps = 80", migrated)
    for text, steps in (
        (f"steps = 80\n{task}", 10),
        ("steps = 10", 10),
        ("steps = 80\n[task]\nlocal_steps = 8", 80),
    ):
        assert desk.charter(text, migrated).steps == steps


def test_sgd_can_lose_its_momentum_and_is_told_why_it_cannot_gain_one(desk):
    text = 'steps = 10\n[task]\nname = "synthetic"\n[optimizer]\nname = "sgd"\nmomentum = '
    desk.found(f"{text}0.9")
    assert desk.amended(f"{text}0").optimizer.momentum == 0
    desk.cli("init", desk.file, "--from", desk.home.path)
    with pytest.raises(UserError, match="`momentum`"):
        desk.amended(f"{text}0.9")


def test_no_amendment_gives_a_group_its_own_rate_at_two_bits(desk):
    text = 'steps = 10\n[task]\nname = "synthetic"\nfloats = 50000\nlocal_steps = 2\n'
    text = f'{text}[precision]\ninput_bits = 2\nslice_bits = 2\n[[optimizer.groups]]\ntensors = ["*"]\n'
    assert desk.found(text).precision.input_bits == 2
    with pytest.raises(UserError, match="at one rate"):
        desk.amended(f"{text}learning_rate = 0.5")


SLOW = "[expect]\npeers = 16\nupload_mbit = 0.02\ngradient_seconds = 0.01\n"
TEXT = '[task]\nname = "text"\nwidth = 32\nlayers = 1\ncontext = 16\n'
LLAMA = """
[task]
name = "hf"
tokenizer = "tokenizer"
data = "rows.txt"
context = 16
local_steps = 2
[task.config]
model_type = "llama"
hidden_size = 32
intermediate_size = 32
num_hidden_layers = 1
num_attention_heads = 2
"""
KINDS = {
    "steps": 'steps = 640\n[task]\nname = "synthetic"\nfloats = 2000\n[rules]\nmin_peers = 7\n',
    "epochs": f"epochs = 640\n{RECORDS}{TWO}",
    "epochs on slow links": f"epochs = 640\n{RECORDS}{SLOW}",
    "chosen rounds": f"steps = 64000\n{TEXT}{SLOW}",
    "a script": f"steps = 640\n{FITTED}",
    "a script's rounds": f"steps = 640\n{FITTED}local_steps = 2\n",
    "rounds with a gain": f"steps = 640\n{LLAMA}[optimizer]\nmuon_gain = 0.5\n",
}


@pytest.mark.parametrize("kind", KINDS)
def test_an_amendment_a_successor_and_a_fresh_run_agree(desk, any_rounds, kind):
    desk.write_script(2000)
    if LLAMA in (text := KINDS[kind]):
        pytest.importorskip("tests.tasks.test_hf_architectures").save(desk.folder / "tokenizer", "llama")
    first = desk.found(text)
    assert settings_of(desk.amended(text)) == settings_of(first)
    fresh = settings_of(desk.found(longer := text.replace("640", "700"), "fresh"))
    fresh["optimizer.warmup_steps"] = settings_of(first)["optimizer.warmup_steps"]
    assert fresh["steps"] > first.steps and settings_of(desk.amended(longer)) == fresh
    desk.cli("init", desk.file, "--from", desk.home.path)
    assert settings_of(desk.home.run()) == fresh


@pytest.mark.parametrize("name", ["adam", "sgd"])
def test_the_decay_of_adamw_becomes_no_penalty_unless_the_run_began_with_it(desk, name):
    text = f'steps = 100\n{RECORDS}[optimizer]\nname = "{name}"\n'
    run = desk.found(text)
    assert run.optimizer.weight_decay == desk.amended(text).optimizer.weight_decay == 0
    stored = replace(run, optimizer=replace(run.optimizer, weight_decay=0.01))
    assert desk.charter(text, stored).optimizer.weight_decay == 0.01
    assert desk.charter(f"{text}weight_decay = 0.2", run).optimizer.weight_decay == 0.2
