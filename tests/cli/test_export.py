"""What `export` writes is the run's model, whatever has happened to the run or to this machine."""

import math
import shutil
import sqlite3
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from safetensors.numpy import load_file

from swarmgrad.errors import Diverged, UserError
from swarmgrad.node.compute.divergence import Watch
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import offline
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.storage.store import Store, file_bytes
from swarmgrad.node.succession.following import follow


def test_two_exports_of_one_step_are_the_same_file_and_leave_nothing_else(collective, cli, tmp_path):
    collective.found()
    (models := tmp_path / "models").mkdir()
    (models / "m.safetensors.swarmgrad-partial").mkdir()
    shutil.copy(__file__, models / "m.safetensors.swarmgrad-partial" / "draft")  # As a killed export leaves.
    contents = set()
    for _ in range(3):
        cli("export", collective.folder / "organizer", models / "m.safetensors")
        contents.add((models / "m.safetensors").read_bytes())
    assert len(contents) == 1
    assert [path.name for path in models.iterdir()] == ["m.safetensors"]


@pytest.fixture
def trained(collective):
    """The folder of a peer that has taken a run of 40 steps to its end."""
    collective.found(steps=40, checkpoint_steps=16)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    return peer.home


def test_an_export_says_when_its_step_is_not_the_runs_last(trained, cli, tmp_path):
    assert "not the run's last" not in cli("export", trained, tmp_path / "m")
    with closing(Store(trained)) as store:
        store.truncate(36)
    assert "has reached step 40" in cli("export", trained, tmp_path / "older")
    (trained / "events.jsonl").unlink()
    assert "not the run's last step, 40" in cli("export", trained, tmp_path / "earlier")


@pytest.mark.parametrize("moment", ["task_at", "latest_model"])
def test_an_export_beside_a_peer_that_prunes_is_of_its_latest_step(trained, cli, monkeypatch, moment):
    """The newest checkpoint appears, and all before it goes, while the command is under way."""
    (later := trained.parent / "later").mkdir()
    for path in trained.glob("packs/checkpoint.32.*"):
        path.rename(later / path.name)
    original = getattr(offline.Reader, moment)

    def prune(reader, *arguments):
        for path in later.iterdir():
            path.rename(trained / "packs" / path.name)
        with closing(Store(trained)) as store:
            store.delete_packs("checkpoint", 32)
            store.delete_packs("aggregate", 33)
        return original(reader, *arguments)

    monkeypatch.setattr(offline.Reader, moment, prune)
    assert "Wrote step 40" in cli("export", trained, trained.parent / "m")


def test_a_restored_backup_replaces_a_later_export_only_if_its_step_is_named(collective, cli, tmp_path):
    collective.found(steps=20)
    peer = collective.join("organizer", "--steps", 10)
    assert peer.wait() == 0
    backup, step = shutil.copytree(peer.home, tmp_path / "backup"), peer.step
    assert collective.join("organizer").wait() == 0
    cli("export", peer.home, target := tmp_path / "m.safetensors")
    good = target.read_bytes()
    assert "holds step 20" in cli("export", backup, target, fails=True) and target.read_bytes() == good
    assert f"Wrote step {step}" in cli("export", backup, target, "--step", step)


def test_a_folder_that_has_lost_steps_replaces_no_later_export(trained, cli, tmp_path):
    cli("export", trained, target := tmp_path / "m.safetensors")
    good = target.read_bytes()
    next(trained.glob("packs/aggregate.35.*")).unlink()
    assert "holds step 40" in cli("export", trained, target, fails=True)
    assert "has reached step 40" in cli("export", trained, tmp_path / "older")
    shutil.rmtree(trained / "packs")
    assert "none of the run's 40 steps" in cli("export", trained, tmp_path / "untrained", fails=True)
    assert target.read_bytes() == good and not (tmp_path / "untrained").exists()


@pytest.mark.parametrize(("step", "said"), [(1, "Wrote step 40"), (37, "has reached step 40")])
def test_a_ledger_with_a_damaged_block_exports_what_it_can(trained, cli, tmp_path, step, said):
    with closing(offline.Reader(Home(trained))) as reader:
        height = reader.history.height_of(step)
    with closing(sqlite3.connect(trained / "ledger.sqlite")) as database, database:
        database.execute("UPDATE ledger SET checksum = x'00' WHERE height = ?", (height,))
    assert said in cli("export", trained, tmp_path / "m")


def test_a_folder_between_two_runs_is_neither_exported_nor_verified(trained, cli, tmp_path):
    (ready := trained / ".successor").mkdir()
    shutil.copy(trained / "run.bin", ready)
    assert "between two runs" in cli("export", trained, tmp_path / "m", fails=True)
    assert "between two runs" in cli("verify", trained, fails=True)


CLIFF = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Cliff(Task):
    "Each step adds about the rate to every parameter. The loss falls until they reach 0.02."
    def __init__(self, kind):
        self.kind = kind
    def initial(self):
        return np.zeros(500, np.float32)
    def gradient(self, parameters, seed, share):
        broken = self.kind == "no gradient" and parameters.mean() > 0.02
        return np.full(500, np.nan if broken else -1, np.float32)
    def loss(self, parameters):
        beyond = 1e6 if self.kind == "huge loss" else np.nan
        return beyond if parameters.mean() > 0.02 else float(1 - parameters.mean())

@task_factory
def make(setup):
    return Cliff(setup.options["kind"])
"""


@pytest.mark.parametrize(("kind", "steps"), [("huge loss", 100_000), ("no loss", 50), ("no gradient", 100)])
def test_a_run_that_diverges_stops_says_so_and_exports_its_last_good_step(collective, kind, steps):
    (collective.folder / "cliff.py").write_text(CLIFF)
    collective.found(task={"name": "cliff:make", "kind": kind}, steps=steps)
    peer, target = collective.join("organizer"), collective.folder / "m.safetensors"
    assert peer.wait() == 2 and "has diverged" in peer.output
    said = collective.succeed("export", peer.home, target)
    # A peer computes a gradient ahead, so the lack of one can stop it before the bad step is committed.
    assert "the best step" in said or kind == "no gradient"
    assert 0.018 < load_file(target)["parameters"].mean() <= 0.02


def test_a_run_that_slowly_gets_worse_keeps_its_best_step_within_the_least_disk(collective):
    """Its loss is five times the first for 150 steps, and then blows up."""
    folder, home = collective.folder, Home(collective.folder / "organizer")
    source = CLIFF.replace("1e6", "(1e6 if parameters.mean() > 0.17 else 5)").replace("500", "100_000")
    (folder / "cliff.py").write_text(source.replace("> 0.02", "> 0.0205"))
    (run := folder / "run.toml").write_text(
        'name = "n"\nsteps = 100_000\nvalidation_steps = 1\n[task]\nname = "cliff:make"\nkind = "huge loss"\n'
        "[rules]\ncheckpoint_steps = 8\n[optimizer]\nlearning_rate = 0.001\nwarmup_steps = 0"
    )
    collective.succeed("init", run, "--home", home.path, "--address", collective.address())
    peer = collective.join("organizer", "--disk-gb", (capacity.least_disk(home.run(), Settings()) + 9) / 1e9)
    assert peer.wait() == 2 and "has diverged" in peer.output
    assert file_bytes(home.path, "packs/*.pack") <= home.settings().disk_bytes
    assert "No fault found" in collective.succeed("verify", home.path)
    best = min(peer.events("loss"), key=lambda event: event["loss"])["step"]
    assert best > 15 and f"Wrote step {best}," in collective.succeed("export", home.path, folder / "m")
    collective.succeed("init", run, "--from", home.path)
    assert home.run().start == best


def test_the_untrained_model_does_not_stand_in_for_good_steps_that_are_pruned(collective, cli, monkeypatch):
    (collective.folder / "pruned_cliff.py").write_text(CLIFF)
    monkeypatch.syspath_prepend(collective.folder)
    collective.found(task={"name": "pruned_cliff:make", "kind": "huge loss"}, steps=50, checkpoint_steps=32)
    peer = collective.join("organizer")
    assert peer.wait() == 2
    with closing(Store(peer.home)) as store:
        store.delete_packs("aggregate", 33)
    member = Home(shutil.copytree(peer.home, collective.folder / "copy"))
    assert "holds no good step" in cli("export", peer.home, collective.folder / "m", fails=True)
    again = "init", collective.folder / "run.toml", "--from", peer.home
    assert "give up all its steps with --at-step 0" in collective.command(*again).stderr
    assert "lacks 50 of this peer's steps" in collective.succeed(*again, "--at-step", 0)
    with pytest.raises(UserError, match="with --at-step 0"):
        follow(member, Home(peer.home).run_file.read_bytes(), print)


def test_a_local_swarm_that_diverges_fails(collective):
    (collective.folder / "cliff.py").write_text(CLIFF)
    (scenario := collective.folder / "s.toml").write_text('[task]\nkind = "huge loss"')
    words = "--task", "cliff:make", "--scenario", scenario, "--dir", collective.folder / "run"
    done = collective.command("local", "--peers", 3, "--steps", 50, *words)
    assert done.returncode == 2 and "has diverged" in done.stderr


@pytest.mark.parametrize("command", ["join", "local"])
def test_a_run_that_ends_with_five_times_its_first_loss_is_no_success(collective, command):
    (collective.folder / "cliff.py").write_text(CLIFF.replace("1e6", "5"))
    if command == "local":
        (scenario := collective.folder / "s.toml").write_text('[task]\nkind = "huge loss"')
        words = "--task", "cliff:make", "--scenario", scenario, "--dir", collective.folder / "run"
        done = collective.command("local", "--peers", 3, "--steps", 50, *words)
        assert done.returncode == 2 and "worse than it began" in done.stderr
        return
    collective.found(task={"name": "cliff:make", "kind": "huge loss"}, steps=50)
    peer = collective.join("organizer")
    assert peer.wait() == 2 and "worse than it began" in peer.output
    assert "Wrote step 50" in collective.succeed("export", peer.home, collective.folder / "m.safetensors")


def test_a_peer_that_stays_gives_that_verdict_at_its_exit_and_not_at_a_break(collective, cli):
    (collective.folder / "cliff.py").write_text(CLIFF.replace("1e6", "5"))
    collective.found(task={"name": "cliff:make", "kind": "huge loss"}, steps=50)
    peer = collective.join("organizer", "--stay")
    peer.until(lambda: peer.events("lingering"))
    peer.until(lambda: any(event["step"] == 50 for event in peer.events("loss")))
    cli("pause", peer.home)
    peer.until(lambda: "Taking a break" in peer.output)
    assert "worse than it began" not in peer.output
    resumed = time.time()
    cli("resume", peer.home)
    peer.until(lambda: len(peer.events("lingering")) == 2)
    peer.until(lambda: max(event["time"] for event in peer.events("loss") if event["step"] == 50) > resumed)
    peer.process.terminate()
    assert peer.wait() == 2 and "worse than it began" in peer.output


def test_a_peer_gives_up_on_a_diverged_run_that_the_other_has_left(collective):
    """The second sees the loss blow up eight steps later, so its own patience cannot run out."""
    cliff = CLIFF.replace("beyond if parameters.mean() > 0.02", "beyond if parameters.mean() > EDGE")
    (collective.folder / "cliff.py").write_text(f"{cliff}import os\nEDGE = float(os.getenv('EDGE', 0.02))")
    settings = '[task]\nname = "cliff:make"\nkind = "huge loss"\n[rules]\nmin_peers = 2\n'
    (run := collective.folder / "run.toml").write_text(
        f'name = "n"\nsteps = 100_000\nvalidation_steps = 1\n{settings}'
        "[optimizer]\nlearning_rate = 0.001\nwarmup_steps = 0\naverage_decay = 0"
    )
    collective.succeed(
        "init", run, "--home", collective.folder / "organizer", "--address", collective.address()
    )
    peers = collective.join("organizer"), collective.join("a", *collective.invite(), EDGE="0.028")
    assert all(peer.wait() == 2 and "has diverged" in peer.output for peer in peers)


def test_an_average_that_is_worse_than_the_start_gives_way_to_the_steps_own_parameters(collective):
    lagging = CLIFF.replace("if parameters.mean() > 0.02 else", "if 0 < parameters.mean() < 0.02 else")
    (collective.folder / "cliff.py").write_text(lagging)
    settings = '[task]\nname = "cliff:make"\nkind = "huge loss"\n[optimizer]\naverage_decay = 0.999\n'
    (run := collective.folder / "run.toml").write_text(
        f'name = "n"\nsteps = 50\n{settings}learning_rate = 0.01'
    )
    collective.succeed(
        "init", run, "--home", collective.folder / "organizer", "--address", collective.address()
    )
    peer, target = collective.join("organizer"), collective.folder / "m.safetensors"
    assert peer.wait() == 0
    assert "step's own parameters" in collective.succeed("export", peer.home, target)
    assert load_file(target)["parameters"].mean() > 0.02


def watch_of():
    return Watch(SimpleNamespace(steps=1000, calibration=SimpleNamespace(initial_loss=2.0)))


def test_a_spike_that_passes_does_not_stop_the_run():
    watch = watch_of()
    for step, loss in (1, 19), (100, 1e9), (131, math.nan), (132, 3), (200, 1e9):
        watch.check(step, loss)
    with pytest.raises(Diverged, match="from 2 to 21 by step 232"):
        watch.check(232, 21)


TIED = """
import torch
from torch import nn
from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask

def build():
    shared = nn.Linear(4, 4)
    model = nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.BatchNorm1d(4), shared, shared)
    model.register_buffer("unsaved", torch.ones(2), persistent=False)
    return model

@task_factory
def make(setup):
    loss = lambda model, batch=None: model(torch.randn(8, 4)).square().mean()
    return TorchTask(setup, build, loss, loss)
"""


def test_editing_a_task_does_not_change_its_export(collective):
    pytest.importorskip("torch")
    (source := collective.folder / "tied.py").write_text(TIED)
    collective.found(task={"name": "tied:make"}, steps=5)
    peer, before, after = collective.join("organizer"), collective.folder / "a", collective.folder / "b"
    assert peer.wait() == 0, peer.output
    collective.succeed("export", peer.home, before)
    source.write_text(TIED.replace("Linear(4, 4)", "Linear(9, 9)"))
    assert "differs from the run's" in collective.succeed("export", peer.home, after)
    assert before.read_bytes() == after.read_bytes()
