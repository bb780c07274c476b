"""Where a successor starts when the loss is high, and what its folder holds and shows from then on."""

import errno
import json
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.succession import swap
from swarmgrad.node.succession.following import follow

RAMP = """
import numpy as np
from swarmgrad.tasks import BatchData, Task, task_factory

class Ramp(Task):
    "Each step adds about 0.001 to every parameter, and the loss blows up after step 10."
    portable_initial = True
    def initial(self):
        return np.zeros(500, np.float32)
    def gradient(self, parameters, seed, share):
        return np.full(500, -1, np.float32)
    def loss(self, parameters):
        return 1e6 if parameters.mean() > 0.0105 else float(1 - parameters.mean())

@task_factory
def make(setup):
    return Ramp()

@make.sharder
def cut(files):
    yield from (BatchData(word * 1000) for path in files for word in path.read_bytes().split())
"""


class Lone:
    """A run that its organizer trains alone."""

    def __init__(self, collective):
        self.collective, self.home = collective, Home(collective.folder / "organizer")
        (collective.folder / "ramp.py").write_text(RAMP)
        self.init("--home", self.home.path)

    def init(self, *words, rate=0.001, batches=50, steps=1000, epochs=None):
        length = f"epochs = {epochs}" if epochs else f"steps = {steps}"
        (self.collective.folder / "data").write_text(" ".join(f"{each:04}" for each in range(batches)))
        (file := self.collective.folder / "run.toml").write_text(
            f'name = "n"\n{length}\nvalidation_steps = 1\n'
            '[task]\nname = "ramp:make"\ndata = ["data"]\n'
            f"[optimizer]\nlearning_rate = {rate}\nwarmup_steps = 0\naverage_decay = 0"
            + "\n[expect]\npeers = 1"
            * bool(epochs)
        )
        return self.collective.succeed("init", file, "--address", self.collective.address(), *words)

    def successor(self, *words, **changes):
        return self.init("--from", self.home.path, *words, **changes)

    def go_back(self):
        self.collective.succeed("switch", self.home.run().origin.run_id.hex(), "--home", self.home.path)

    def train(self, *words):
        return self.collective.join("organizer", *words).wait()

    def copy(self):
        return Home(Path(shutil.copytree(self.home.path, self.collective.folder / "copy")))

    def status(self):
        return json.loads(self.collective.succeed("status", self.home.path, "--json"))


@pytest.fixture
def lone(collective, monkeypatch):
    monkeypatch.syspath_prepend(collective.folder)
    return Lone(collective)


def test_a_lone_peer_commits_no_step_beyond_the_one_that_its_owner_names(lone):
    for last in 3, 3, 6:
        peer = lone.collective.join("organizer", "--steps", last)
        assert peer.wait() == 0
        assert lone.status()["step"] == last_logged_step(lone.home) == last


def test_a_spike_costs_no_step_without_the_owners_word(lone):
    lone.train("--steps", 20)
    member = lone.copy()
    before = lone.home.run_file.read_bytes()
    with pytest.raises(AssertionError, match=r"blown up.*--at-step 10.*--at-step 20"):
        lone.successor()
    assert lone.home.run_file.read_bytes() == before
    assert "lacks" not in lone.successor("--at-step", 20) and lone.home.run().start == 20
    lone.go_back()
    assert "(steps 11 to 20" in lone.successor("--at-step", 10)
    with pytest.raises(UserError, match="with --at-step 10"):
        follow(member, lone.home.run_file.read_bytes(), print)


@pytest.mark.parametrize("logged", [True, False])
def test_a_member_that_stopped_as_the_loss_rose_follows_a_diverged_run_on_its_owners_word(lone, logged):
    lone.train("--steps", 14)
    member = lone.copy()
    assert lone.train() == 2
    last = last_logged_step(lone.home)
    if not logged:
        lone.home.events_file.unlink()
    assert "(steps 11 to " in lone.successor() and last > 42
    with pytest.raises(UserError, match="with --at-step 10"):
        follow(member, lone.home.run_file.read_bytes(), print)
    follow(member, lone.home.run_file.read_bytes(), (told := []).extend, at_step=10)
    assert member.run().start == 10 and "it lacks 4 of this peer's steps (steps 11 to 14)" in " ".join(told)


def test_the_batches_of_steps_that_are_given_up_are_dealt_again(lone):
    def place(home):
        return (place := home.run().origin.place).next - len(place.returned)

    lone.train("--steps", 10)
    lone.init("--from", (sound := lone.copy()).path)
    assert lone.train("--moved") == 2  # Its copy has gone on to a successor.
    lone.successor()
    assert lone.home.run().start == 10 and place(lone.home) == place(sound) > 0


def test_epochs_of_new_data_count_from_the_best_step_of_a_diverged_run(lone):
    assert lone.train() == 2
    lone.successor(batches=70, epochs=1)
    run = lone.home.run()
    assert (run.start, (run.steps - 10) * run.rules.workload.step_batches) == (10, 70)


def test_a_successor_shows_its_own_loss_and_a_switch_the_earlier_one(lone):
    assert lone.train() == 2
    before = lone.status()
    lone.successor()
    assert lone.status()["condition"] == "stopped"
    lone.go_back()
    assert lone.status()["losses"] == before["losses"]
    lone.successor(rate=1e-6, steps=15)  # Only at a run's end does a peer wait for its last measurement.
    assert lone.train() == 0
    now = lone.status()
    assert now["losses"][-1][0] == 15 and max(loss for _, loss in now["losses"]) <= 1
    assert last_logged_step(lone.home) == 15


def test_the_swap_itself_shares_out_the_disk_for_the_new_data(lone):
    member = lone.copy()
    before = member.settings()
    lone.successor(batches=500)
    follow(member, lone.home.run_file.read_bytes(), print)
    assert member.settings().data_bytes == member.run().task.disk_bytes > before.data_bytes
    assert member.settings().disk_limit == before.disk_limit


@pytest.mark.parametrize("successors", [1, 2])
def test_a_switch_that_met_a_full_disk_is_finished_when_it_is_repeated(lone, cli, successors):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    for _ in range(successors):
        before = lone.home.run_blob()
        lone.successor()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(swap, "_move_store", fail)
        assert "No space" in cli("switch", before.digest.hex(), "--home", lone.home.path, fails=True)
    assert "is now in run" in cli("switch", before.digest.hex(), "--home", lone.home.path)
    assert lone.home.run_blob() == before


def test_the_draft_of_a_successor_that_was_killed_takes_no_room_once_the_peer_runs(lone):
    (draft := lone.home.path / swap.DRAFT).mkdir()
    shutil.copy(lone.home.run_file, draft)
    assert lone.train("--steps", 1) == 0 and not draft.exists()


@pytest.mark.parametrize("share", [0, 1])
def test_a_peer_whose_limit_is_too_low_for_the_run_that_it_followed_says_so(collective, share):
    (collective.folder / "ramp.py").write_text(RAMP)
    (collective.folder / "data").write_text("aaaa bbbb cccc dddd")
    collective.found(task={"name": "ramp:make", "data": ["data"]}, steps=3, min_peers=2)
    peers = [collective.join("organizer"), collective.join("a", *collective.invite())]
    assert [peer.wait() for peer in peers] == [0, 0]
    member = Home(peers[1].home)
    member.save_settings(replace(member.settings(), disk_bytes=1, data_bytes=share, ledger_bytes=1))
    refused = collective.join("a")
    assert refused.wait() == 2 and "raise --disk-gb" in refused.output
