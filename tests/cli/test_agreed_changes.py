"""No command loses an amendment, credit or the use of a folder without being asked to."""

import os

import pytest

from swarmgrad.node.home import Home
from swarmgrad.node.succession.source import for_task
from swarmgrad.protocol.types.run import Origin, TaskSpec
from tests.cli.test_amend import amend, edited, status
from tests.cli.test_successor_starts import RAMP


def test_a_resumption_waits_for_the_change_that_was_proposed_in_the_pause(collective):
    collective.found()
    (peer := collective.join("organizer")).advances()
    amend(collective, "--pause")
    peer.until(lambda: peer.events("amended"))
    amend(collective, edited(collective, "100000", "200000"))
    amend(collective, "--resume")
    peer.advances()
    (notice,) = status(collective)["amendments"]
    assert notice["in_effect"] and "steps: 100000 becomes 200000" in notice["changes"]


def test_a_run_by_epochs_takes_no_amendment_for_a_step_after_its_end(collective):
    (collective.folder / "ramp.py").write_text(RAMP)
    (collective.folder / "data").write_text("a b c d e f")
    (file := collective.folder / "run.toml").write_text(
        'name = "n"\nepochs = 10\n[task]\nname = "ramp:make"\ndata = ["data"]\n'
        "[rules]\nstep_batches = 2\nmin_peers = 2\n"
    )
    collective.succeed(
        "init", file, "--home", collective.folder / "organizer", "--address", collective.address()
    )
    peer = collective.join("organizer").takes_part()
    refused = collective.command("amend", "--pause", "--at-step", 31, "--home", peer.home)
    assert "end at about step 30" in refused.stderr
    amend(collective, "--pause", "--at-step", 30)


@pytest.mark.parametrize("tokens", [{}, {"batch": 4, "context": 8}])
@pytest.mark.parametrize("length", [2, 16, 1])
def test_credit_is_worth_the_same_work_in_rounds_of_any_length(length, tokens):
    class Source:
        task = TaskSpec("task", tokens, local_steps=2)

        def keeps_data(self, *_):
            return True

    origin = for_task(
        Origin(b"", 40, credit={0: 40}), Source(), TaskSpec("task", tokens, local_steps=length), 0
    )
    assert origin.credit[0] * length == 80


def test_root_leaves_another_users_folder_alone(collective, cli, monkeypatch):
    collective.found()
    home = Home(collective.folder / "organizer")
    if os.getuid() == 0:
        os.chown(home.key_file, 1234, 1234)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    before = sorted(home.path.rglob("*"))
    for words in ("init", collective.folder / "run.toml", "--from"), ("migrate",), ("switch", "0", "--home"):
        assert "sudo -u" in cli(*words, home.path, fails=True)
    assert sorted(home.path.rglob("*")) == before


def test_a_successor_from_before_new_data_counts_the_epochs_of_the_old(collective):
    (collective.folder / "ramp.py").write_text(RAMP.replace("> 0.0105", "> 1e9"))
    (data := collective.folder / "data").write_text("a b c d e f")
    (file := collective.folder / "run.toml").write_text(
        'name = "n"\nepochs = 100_000\n[task]\nname = "ramp:make"\ndata = ["data"]\n'
        "[rules]\nstep_batches = 2\n"
    )
    home = Home(collective.folder / "organizer")
    collective.succeed("init", file, "--home", home.path, "--address", collective.address())
    (peer := collective.join("organizer", "--archive")).advances()
    amend(collective, "--pause")
    peer.until(lambda: peer.events("amended"))
    data.write_text("g h i j")
    amend(collective, file, "--resume")
    peer.advances()
    peer.leave()
    data.write_text("a b c d e f")
    collective.succeed("init", file, "--from", home.path, "--at-step", 3)
    run = home.run()
    assert (run.steps, run.origin.place.next - len(run.origin.place.returned)) == (300_000, 6)
