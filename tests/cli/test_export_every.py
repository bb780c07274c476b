"""Chosen steps are exported, by hand or while the peer runs."""

import json
import shlex
import shutil
import sys
import time
from contextlib import closing

import pytest
from safetensors import safe_open
from safetensors.numpy import save_file

from swarmgrad.cli.exporter import RECORD, Exporter
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.storage.store import Store


def facts(path):
    with safe_open(path, "numpy") as file:
        return int(file.metadata()["step"]), file.metadata()["state_hash"]


def hashes(peer):
    return {event["step"]: event["state_hash"] for event in peer.events("applied")}


def test_any_held_step_is_exported_with_the_hash_that_the_peer_had(collective, cli, tmp_path):
    collective.found(steps=40, checkpoint_steps=16)
    peer, target = collective.join("organizer"), tmp_path / "m.safetensors"
    assert peer.wait() == 0
    for step in 40, 39, 1, 16, 23:
        cli("export", peer.home, target, "--step", step)
        assert facts(target) == (step, hashes(peer)[step])

    assert "only step 40" in cli("export", peer.home, target, "--step", 41, fails=True)
    with closing(Store(peer.home)) as store:
        store.delete_packs("checkpoint", 32)
        store.delete_packs("aggregate", 17)
    assert "the next that it holds is 32" in cli("export", peer.home, target, "--step", 20, fails=True)
    assert facts(target)[0] == 23


def test_each_nth_step_and_the_last_reach_the_command_although_it_fails(collective, tmp_path):
    collective.found(steps=25)
    folder, seen = tmp_path / "new" / "my models", tmp_path / "seen"
    script = f'echo "$SWARMGRAD_STEP $(basename "$0")" >> {seen}; exit 3'
    peer = collective.join(
        "organizer", "--export-every", 10, folder, "--then", f"sh -c {shlex.quote(script)}"
    )
    assert peer.wait() == 0, peer.output
    paths = sorted(folder.glob("step-*"))
    assert [facts(path) for path in paths] == [(step, hashes(peer)[step]) for step in (10, 20, 25)]
    assert seen.read_text().splitlines() == [f"{facts(path)[0]} {path.name}" for path in paths]
    assert peer.output.count("failed with exit code 3") == 3


def test_a_command_that_hangs_holds_up_no_step_or_export_and_runs_again_at_the_next_start(
    collective, tmp_path
):
    collective.found(steps=30)
    folder, sent = tmp_path / "models", tmp_path / "sent"
    hang = shlex.join([sys.executable, "-c", "import signal; signal.pause()"])
    peer = collective.join("organizer", "--export-every", 15, folder, "--then", hang, "--stay")
    peer.until(lambda: peer.step == 30 and json.loads((folder / RECORD).read_text()).get("exported") == 30)
    peer.leave()

    sent.mkdir()
    for _ in range(2):
        again = collective.join("organizer", "--export-every", 15, folder, "--then", f"mv {{}} {sent}")
        assert again.wait() == 0, again.output
        assert "Exported" not in again.output
        assert "failed" not in again.output
    assert [facts(path)[0] for path in sorted(sent.iterdir())] == [15, 30]


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["--then", "true"], "needs --export-every"),
        (["--export-every", "models", "10"], "the steps, then the folder"),
        (["--export-every", "0", "models"], "from 1 to"),
        (["--export-every", "5", "models", "--then", "no-such-program"], "no-such-program"),
        (["--export-every", "5", "models", "--then", "echo 'open"], "check its quotes"),
    ],
)
def test_bad_options_are_refused_before_anything_is_written(cli, tmp_path, monkeypatch, words, complaint):
    monkeypatch.chdir(tmp_path)
    assert complaint in cli("join", "--home", tmp_path / "home", *words, fails=True)
    assert not any(tmp_path.iterdir())


def runs_in(folder):
    def run(path):
        with safe_open(path, "numpy") as file:
            return file.metadata()["run"]

    return {facts(path)[0]: run(path) for path in folder.glob("step-*.safetensors")}


@pytest.mark.parametrize("named", [True, False], ids=["this release's record", "one that names no run"])
def test_a_folder_with_another_runs_exports_is_refused(collective, tmp_path, named):
    collective.found(steps=20)
    options = "--export-every", 10, (folder := tmp_path / "models")
    assert collective.join("organizer", *options).wait() == 0
    if not named:
        (folder / RECORD).write_text('{"exported":20,"unhandled":[]}')
    rehearsal = runs_in(folder)
    shutil.rmtree(tmp_path / "organizer")
    collective.found(steps=20)
    peer = collective.join("organizer", *options)
    assert peer.wait() == 2 and "exports of another run" in peer.output
    assert runs_in(folder) == rehearsal and not peer.events("applied")


def test_a_successor_exports_the_steps_that_it_takes_again_and_keeps_those_given_up(collective, tmp_path):
    collective.found(steps=30)
    options = "--export-every", 10, (folder := tmp_path / "models")
    assert collective.join("organizer", *options, "--steps", 15).wait() == 0
    home = Home(shutil.copytree(tmp_path / "organizer", tmp_path / "heir"))
    assert collective.join("organizer", *options).wait() == 0
    old = home.run_blob().digest.hex()
    reports = [folder / f"step-00000020.{ending}" for ending in ("json", "log", "txt", "safetensors.gz")]
    for report in reports:
        report.write_text("as from --then")
    step = stored_view(home).state.training.step
    collective.succeed("init", tmp_path / "run.toml", "--from", home.path, "--at-step", step)
    assert collective.join("heir", *options, "--moved").wait() == 0
    new = home.run_blob().digest.hex()
    assert runs_in(folder) == {10: old, 20: new, 30: new}
    assert runs_in(folder / f"given-up-{old[:12]}") == {20: old, 30: old}
    assert all((folder / f"given-up-{old[:12]}" / report.name).exists() for report in reports)


@pytest.mark.parametrize("again", [False, True], ids=["back in the run", "in a second successor"])
def test_exports_go_on_after_a_successor_that_was_left(collective, cli, tmp_path, again):
    collective.found(steps=30)
    options = "--export-every", 10, (folder := tmp_path / "models")
    assert collective.join("organizer", *options, "--steps", 15).wait() == 0
    home = Home(tmp_path / "organizer")
    old = home.run_blob().digest.hex()
    cli("init", tmp_path / "run.toml", "--from", home.path)
    Exporter(home, 10, folder, [], str(tmp_path), print)._save()  # As a missed export does.
    cli("switch", old, "--home", home.path)
    if again:
        cli("init", tmp_path / "run.toml", "--from", home.path)
    peer, new = collective.join("organizer", *options), home.run_blob().digest.hex()
    assert peer.wait() == 0, peer.output
    assert runs_in(folder) == {10: old, 20: new, 30: new}


def test_an_interrupted_first_export_is_made_up_and_runs_no_module_of_the_working_folder(
    collective, tmp_path
):
    collective.found(steps=25)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    (work := tmp_path / "work").mkdir()
    (work / "tokenize.py").write_text("open('ran', 'w')")
    for step in 10, 25:
        exporter = Exporter(Home(peer.home), 10, tmp_path / "models", [], str(work), print)
        if step == 10:
            exporter.stop()
        exporter({"event": "applied", "step": step})
        exporter.finish()
    assert runs_in(tmp_path / "models").keys() == {10, 20} and not (work / "ran").exists()


def test_a_step_of_the_run_before_a_successor_is_exported(collective, cli, tmp_path):
    collective.found(steps=12)
    peer = collective.join("organizer", "--steps", 8)
    assert peer.wait() == 0
    old = Home(peer.home).run_blob().digest.hex()
    collective.succeed("init", tmp_path / "run.toml", "--from", peer.home)
    cli("export", peer.home, target := tmp_path / "step-5.safetensors", "--step", 5)
    assert facts(target) == (5, hashes(peer)[5]) and runs_in(tmp_path) == {5: old}


@pytest.mark.parametrize("event", ["replayed", "loaded"])
def test_a_missed_export_is_made_up_although_no_new_step_comes(collective, tmp_path, event):
    collective.found(steps=12)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    for name, step in ("applied", 1), (event, 10):
        exporter = Exporter(Home(peer.home), 10, tmp_path / "models", [], str(tmp_path), print)
        exporter({"event": name, "step": step})
        exporter.finish()
    assert runs_in(tmp_path / "models").keys() == {10}


@pytest.mark.parametrize("known_from", ["the record", "the file"])
def test_exports_of_another_course_move_aside_as_their_steps_come_again(collective, tmp_path, known_from):
    """As after a restore. A command may have taken the file away, and 0.3.0 recorded no hash."""
    collective.found(steps=25)
    (folder := tmp_path / "models").mkdir()
    record = {"run": Home(tmp_path / "organizer").run_blob().digest.hex(), "exported": 25}
    record["hashes"], stale = ({10: "ab"}, [20, 25]) if known_from == "the record" else ({}, [10, 20, 25])
    (folder / RECORD).write_text(json.dumps(record))
    for step in stale:
        save_file({}, folder / f"step-{step:08}.safetensors", {"step": str(step), "state_hash": "ab"})
    peer = collective.join("organizer", "--export-every", 10, folder)
    assert peer.wait() == 0
    right = {step: hashes(peer)[step] for step in (10, 20, 25)}
    assert dict(map(facts, folder.glob("step-*"))) == right
    assert dict(map(facts, folder.glob("given-up-ab/*"))) == dict.fromkeys(stale, "ab")
    assert list(json.loads((folder / RECORD).read_text())["hashes"].values()) == list(right.values())


def exporter_without(collective, tmp_path, *words):
    """Of a finished peer whose steps 9 to 16 are out of its folder, until the last result is called."""
    collective.found(steps=40, checkpoint_steps=8)
    peer = collective.join("organizer", *words)
    assert peer.wait() == 0
    shutil.copytree(packs := Home(peer.home).packs, backup := tmp_path / "backup")
    with closing(Store(peer.home)) as store:
        for kind in "checkpoint", "aggregate":
            store.delete_packs(kind, 17, range(9))

    def start():
        return Exporter(Home(peer.home), 10, tmp_path / "models", [], str(tmp_path), told.append)

    told = []
    exporter = start()
    for step in 1, 40:
        exporter({"event": "applied", "step": step})
    return peer, exporter, start, told, lambda: shutil.copytree(backup, packs, dirs_exist_ok=True)


@pytest.mark.parametrize("restarted", [False, True])
def test_an_archive_makes_up_the_exports_whose_steps_come_later(collective, tmp_path, restarted):
    peer, exporter, start, told, fetch = exporter_without(collective, tmp_path, "--archive")
    if restarted:
        exporter.finish()
        exporter.stop()
        with pytest.raises(UserError, match="the exports of steps 10, 20 are still due"):
            exporter.require_all()
    deadline = time.monotonic() + 120
    while not told and time.monotonic() < deadline:
        time.sleep(0.05)
    fetch()
    if restarted:
        start()({"event": "loaded", "step": 40})
    while len(runs_in(tmp_path / "models")) < 4 and time.monotonic() < deadline:
        time.sleep(0.05)
    right = {step: hashes(peer)[step] for step in (10, 20, 30, 40)}
    assert dict(map(facts, (tmp_path / "models").glob("step-*"))) == right


def test_exports_whose_steps_are_pruned_are_named_once_and_hold_up_no_other(collective, tmp_path):
    _, exporter, start, _, _ = exporter_without(collective, tmp_path)
    exporter.finish()
    exporter.stop()
    with pytest.raises(UserError, match="this folder lacks steps 10, 20 for its exports"):
        exporter.require_all()
    assert runs_in(tmp_path / "models").keys() == {30, 40}
    start().require_all()


def test_join_fails_if_its_last_export_does_and_makes_it_at_the_next_start(collective, tmp_path):
    collective.found(steps=12)
    options = "--export-every", 10, (folder := tmp_path / "models")
    folder.mkdir()
    (obstacle := folder / "step-00000012.safetensors").write_text("somebody else's")
    peer = collective.join("organizer", *options)
    assert peer.wait() == 2 and "the exports of step 12 are still due" in peer.output
    obstacle.unlink()
    assert collective.join("organizer", *options).wait() == 0
    assert runs_in(folder).keys() == {10, 12}
