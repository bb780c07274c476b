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
    else:
        monkeypatch.setattr(Home, "owner_of_new_files", lambda _: 0)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    before = sorted(home.path.rglob("*"))
    for words in ("init", collective.folder / "run.toml", "--from"), ("migrate",), ("switch", "0", "--home"):
        assert "sudo -u" in cli(*words, home.path, fails=True)
    assert sorted(home.path.rglob("*")) == before
    monkeypatch.setattr(Home, "owner_of_new_files", lambda _: home.key_file.stat().st_uid)
    assert "sudo -u" not in cli("switch", "0", "--home", home.path, fails=True)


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


def test_a_pause_or_a_later_end_does_not_take_back_a_pending_change(collective):
    collective.found()
    (peer := collective.join("organizer")).advances()
    amend(collective, edited(collective, "100000", "200000"), "--at-step", 50_000)
    for words in ("--pause",), ("--end", "--at-step", 60_000):
        assert "would drop" in collective.command("amend", *words, "--home", peer.home).stderr
    (notice,) = status(collective)["amendments"]
    assert "steps: 100000 becomes 200000" in notice["changes"]
    amend(collective, "--end", "--at-step", 50_000)
    assert "would drop" in collective.command("amend", "--pause", "--home", peer.home).stderr
    amend(collective, "--withdraw")
    amend(collective, "--pause")


def by_epochs(collective, *words, epochs, more="", task='name = "ramp:make"', data="a b c d e f"):
    (collective.folder / "ramp.py").write_text(RAMP.replace("> 0.0105", "> 1e9"))
    (collective.folder / "data").write_text(data)
    (file := collective.folder / "run.toml").write_text(
        f'name = "n"\nepochs = {epochs}\n{more}\n[task]\n{task}\ndata = ["data"]\n'
    )
    return collective.command("init", file, "--address", collective.address(), *words)


def test_a_run_by_epochs_whose_steps_are_short_takes_amendments_for_all_of_them(collective):
    rules = "[rules]\nstep_batches = 8\njob_batches = 1\nmin_peers = 1"
    assert not by_epochs(
        collective, "--home", collective.folder / "organizer", epochs=10_000, more=rules
    ).returncode
    collective.join("organizer").advances()
    amend(collective, "--pause", "--at-step", 50_000)


def test_a_successor_with_another_seed_does_not_take_its_epochs_again(collective):
    home = collective.folder / "organizer"
    assert not by_epochs(collective, "--home", home, epochs=2).returncode
    assert collective.join("organizer").wait() == 0
    assert "keep seed = 0" in by_epochs(collective, "--from", home, epochs=3, more="seed = 1").stderr
    assert not by_epochs(collective, "--from", home, epochs=3).returncode


def test_a_successor_with_another_batch_does_not_take_its_epochs_again(collective):
    pytest.importorskip("torch")
    home, data = collective.folder / "organizer", "\n\n".join(f"Line {each} of many." for each in range(2000))

    def init(*words, batch):
        task = f'name = "text"\nwidth = 32\nlayers = 1\ncontext = 16\nlocal_steps = 1\nbatch = {batch}'
        return by_epochs(collective, *words, epochs=2, task=task, data=data)

    assert not init("--home", home, batch=4).returncode
    assert collective.join("organizer", "--steps", 2).wait() == 0
    assert "keep `batch` and `context`" in init("--from", home, batch=2).stderr
    assert not init("--from", home, batch=4).returncode


def test_a_custom_task_that_cuts_its_files_anew_does_not_take_its_epochs_again(collective):
    home = Home(collective.folder / "organizer")
    by_epochs(collective, "--home", home.path, epochs=2).check_returncode()
    collective.join("organizer").wait()
    (collective.folder / "halves.py").write_text(RAMP.replace("word * 1000", "word * 500"))
    founded = by_epochs(collective, "--from", home.path, epochs=3, task='name = "halves:make"')
    assert "cut them as before, or give `steps`" in founded.stderr and not home.run().origin
    by_epochs(
        collective, "--from", home.path, epochs=1, task='name = "halves:make"', data="g h i"
    ).check_returncode()
    assert home.run().data_since
