"""The stored folders of format 7 at revision 1 open whole, and their swarms train on."""

import json
import os
import subprocess
import sys
from contextlib import closing
from hashlib import sha256
from pathlib import Path

import pytest

from swarmgrad.cli.main import main
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader

ANSWERS = sorted(Path(__file__).parent.glob("format7/*.json"))
FOLDERS = [(path.stem, home) for path in ANSWERS for home in json.loads(path.read_text())]


def command(*words, folder):
    environment = os.environ | {"PYTHONPATH": str(folder)}
    subprocess.run([sys.executable, "-m", "swarmgrad", *map(str, words)], check=True, env=environment)


@pytest.mark.parametrize(("name", "folder"), FOLDERS)
def test_a_folder_of_format_7_verifies_and_exports_what_its_release_did(name, folder, unpack, tmp_path):
    home, file = Home(tmp_path / folder), tmp_path / "now.safetensors"
    said = unpack(name, "format7")[home.path]
    assert main(["verify", str(home.path)]) == 0
    assert main(["export", str(home.path), str(file)]) == 0
    assert sha256(file.read_bytes()).hexdigest() == said["export_sha256"]
    with closing(Reader(home)) as reader:
        view, model, _ = reader.latest()
        assert reader.run_id.hex() == said["run_id"]
        assert [reader.store.first(), view.state.height] == said["heights"]
    assert (model.step, model.state_hash().hex()) == (said["step"], said["state_hash"])
    assert [sha256(array.tobytes()).hexdigest() for array in model.arrays] == said["arrays_sha256"]
    workers = view.state.workers
    assert (sorted(view.state.roll.banned), sorted(workers.notices)) == (said["banned"], said["convicted"])
    assert workers.credit == dict(said["credit"])


@pytest.mark.parametrize("name", [path.stem for path in ANSWERS if path.stem != "successor"])
def test_a_swarm_of_format_7_trains_on_from_the_same_model(name, unpack, tmp_path):
    home = Home(tmp_path / "run/peers/0")
    said = unpack(name, "format7")[home.path]
    command("local", "--dir", tmp_path / "run", "--steps", said["step"] + 6, folder=tmp_path)
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert report["steps"] == said["step"] + 6 and set(said["banned"]) <= set(report["banned"])
    assert main(["verify", str(home.path)]) == 0
    with closing(Reader(home)) as reader:
        assert reader.model_at(said["step"]).state_hash().hex() == said["state_hash"]


def test_a_successor_of_format_7_trains_on_in_a_further_one(unpack, tmp_path):
    ((home, said),) = unpack("successor", "format7").items()
    (file := tmp_path / "longer.toml").write_text(f'name = "longer"\nsteps = {said["step"] + 4}\n')
    command("init", file, "--from", home, "--home", home, folder=tmp_path)
    command("join", "--moved", "--home", home, folder=tmp_path)
    with closing(Reader(Home(home))) as reader:
        assert (reader.run.start, reader.latest().model.step) == (said["step"], said["step"] + 4)
    assert main(["verify", str(home)]) == 0


def test_a_ledger_is_read_from_the_founded_run_again_after_its_amendments_are_known(unpack):
    (home,) = unpack("larger_steps", "format7")
    with closing(Reader(Home(home))) as reader:
        first = reader.genesis()
        assert reader.view().rules.workload != first.rules.workload
        assert reader.genesis().run == first.run
