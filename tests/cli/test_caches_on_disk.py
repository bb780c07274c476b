"""A script keeps an index with its machine's own paths, and reads it if it is there."""

import subprocess
import sys

import pytest

SCRIPT = """
import os, pathlib, time
import numpy as np
from swarmgrad.tasks import Task, training_script

index = pathlib.Path(__file__).with_name("index")
def write(moment):
    if moment == MOMENT and not index.exists():
        time.sleep(0.05)  # Files are dated by a coarse clock.
        WRITE

class Bowl(Task):
    def initial(self):
        return np.ones(5, np.float32)
    def gradient(self, parameters, seed, share):
        return parameters * 2
    def loss(self, parameters):
        write("in an evaluation")
        return 1.0

@training_script
def main(setup):
    write("before reading")
    index.exists() and index.read_text()
    write("instead of reading")
    return Bowl()
"""
IN_PYTHON = "index.write_text(__file__)"
UNSEEN = "os.system(f'echo {__file__} > {index}')"
"""Python sees as little of `torch.save`."""
START = """
import pathlib, pickle
from msgspec.structs import replace
from swarmgrad.tasks import Machine, registry
from swarmgrad.tasks.custom import custom

run, shards = pathlib.Path("../run"), pathlib.Path("../shards").resolve()
if founding := not run.exists():
    spec, home = registry.prepare_task("caching:main", {}, [], shards, 0), {}
else:
    spec, home = pickle.loads(run.read_bytes()), {x: pathlib.Path(x).resolve() for x in ("files", "times")}
task = registry.load_task(spec, Machine(lambda name: shards / name.hex(), **home))
task.loss(task.initial())
if founding:
    spec = replace(spec, needed_files=custom.files_needed_by(spec.name))
    run.write_bytes(pickle.dumps(replace(spec, configuration=custom.configuration_of(spec.name))))
"""


class TurnedAway(Exception):
    pass


def start(folder, write, moment="before reading"):
    """The first start founds the run."""
    folder.mkdir(exist_ok=True)
    (folder / "caching.py").write_text(SCRIPT.replace("WRITE", write).replace("MOMENT", repr(moment)))
    done = subprocess.run([sys.executable, "-c", START], cwd=folder, capture_output=True, text=True)
    if "differs from the founder's" in done.stderr:
        raise TurnedAway
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("tried_before", [False, True])
@pytest.mark.parametrize("moment", ["before reading", "instead of reading", "in an evaluation"])
@pytest.mark.parametrize("write", [IN_PYTHON, UNSEEN], ids=["in Python", "unseen"])
def test_a_volunteer_starts_again_with_the_cache_of_its_first_start(tmp_path, write, moment, tried_before):
    if tried_before:
        start(tmp_path / "founder", write, moment)
        (tmp_path / "run").unlink()
    for peer in "founder", "volunteer", "volunteer":
        start(tmp_path / peer, write, moment)


def test_but_not_with_a_file_of_that_name_which_the_script_never_wrote(tmp_path):
    for peer in "founder", "volunteer":
        (tmp_path / peer).mkdir()
        (tmp_path / peer / "index").write_text(peer)
    start(tmp_path / "founder", IN_PYTHON)
    for _ in range(2):
        with pytest.raises(TurnedAway):
            start(tmp_path / "volunteer", IN_PYTHON)
    (tmp_path / "volunteer/index").write_text("founder")
    start(tmp_path / "volunteer", IN_PYTHON)
    (tmp_path / "volunteer/index").write_text("edited")
    with pytest.raises(TurnedAway):
        start(tmp_path / "volunteer", IN_PYTHON)


def test_a_real_peer_starts_again_and_exports_beside_its_own_checkpoint(collective):
    script = SCRIPT.replace("WRITE", UNSEEN).replace("MOMENT", "'instead of reading'")
    (collective.folder / "caching.py").write_text(script)
    (collective.folder / "index").write_text("the founder's")
    collective.found(task={"name": "caching:main"}, steps=3)
    (collective.folder / "index").unlink()
    for _ in range(2):
        peer = collective.join("organizer")
        assert peer.wait() == 0, peer.output
    collective.succeed("export", peer.home, collective.folder / "model.safetensors")


def test_a_file_without_which_the_machine_failed_its_test_must_still_be_the_founders(collective):
    script = SCRIPT.replace("WRITE", "pass").replace("MOMENT", "None")
    script = script.replace("def write(", "SCALE = 1 + index.exists()\ndef write(").replace("* 2", "* SCALE")
    (collective.folder / "caching.py").write_text(script)
    (index := collective.folder / "index").write_text("the founder's")
    collective.found(task={"name": "caching:main"}, steps=3)
    index.unlink()
    peer = collective.join("organizer")
    assert peer.wait() and "built with the file 'index'" in peer.output
    index.write_text("another version")
    peer = collective.join("organizer")
    assert peer.wait() and "differs from the founder's" in peer.output
