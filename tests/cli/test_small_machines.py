"""A peer that is short of memory keeps its model in files, and one short of disk keeps less history."""

import gc
import re
import sys
import tomllib
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.storage.mapped import Mapper
from swarmgrad.node.storage.store import file_bytes
from swarmgrad.node.succession.following import follow
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import Origin

SHORT = """
from swarmgrad.node.setup import capacity
capacity.free_memory = lambda: 25 * 500_000
"""


def is_mapped(array):
    return not array.flags.owndata


def test_files_are_mapped_up_to_their_limit_and_go_with_their_arrays(tmp_path):
    mapper = Mapper(tmp_path, 1000)
    first, second = mapper.zeros(200, np.float32), mapper.zeros(200, np.uint16)
    assert is_mapped(first) and not is_mapped(second) and not first.any() and not list(tmp_path.iterdir())
    gc.disable()
    try:
        cycle = [first]
        cycle.append(cycle)
        del first, cycle
        assert is_mapped(mapper.zeros(250, np.float32))
    finally:
        gc.enable()


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_a_small_machine_gets_the_same_model_within_its_disk_and_restarts(collective):
    task = {"name": "synthetic", "floats": 500_000, "local_steps": 2}
    collective.found(task=task, min_peers=2, checkpoint_steps=4)
    (short := collective.folder / "short").mkdir()
    (short / "sitecustomize.py").write_text(SHORT)
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    limit = capacity.history_needed(Home(organizer.home).run(), Settings(mapped=True)) + 3_000_000
    words = collective.invite()[0], "--disk-gb", (limit + capacity.LEAST_LEDGER_ROOM) / 1e9
    small = collective.join("small", *words, PYTHONPATH=str(short))
    small.until(lambda: small.step >= 24)
    assert f"{small.home}/#" in Path(f"/proc/{small.process.pid}/maps").read_text()
    small.process.kill()
    small.wait()
    mapped = capacity.mapped_bytes(Home(small.home).run(), Home(small.home).settings())
    assert mapped and mapped + file_bytes(small.home, "packs/*.pack") <= limit
    assert "No fault found" in collective.succeed("verify", small.home)
    small = collective.join("small", PYTHONPATH=str(short)).takes_part()
    small.until(lambda: len(small.events("applied")) >= 8)
    organizer.until(lambda: organizer.step >= small.step - 1)
    ours, theirs = ({e["step"]: e["state_hash"] for e in p.events("applied")} for p in (small, organizer))
    shared = ours.keys() & theirs.keys()
    assert shared and all(ours[step] == theirs[step] for step in shared)


def test_the_pretraining_example_fits_a_gaming_pc(collective, monkeypatch):
    example = tomllib.loads((Path(__file__).parents[2] / "examples/pretrain-1.3b.toml").read_text())
    task = {"name": "synthetic", "floats": 500, "local_steps": 2}
    collective.found(task=task, checkpoint_steps=example["rules"]["checkpoint_steps"])
    run, floats = Home(collective.folder / "organizer").run(), 1_317_277_696
    calibration = replace(run.calibration, floats=floats, trainable=floats)
    run = replace(run, calibration=calibration, precision=Precision(2, 2))
    libraries, first_weights = 1_500_000_000, 2 * floats
    monkeypatch.setattr(capacity, "free_memory", lambda: 16 * 10**9 - libraries)
    settings = capacity.fit_memory(run, Settings(device="cuda"))
    assert settings.mapped and capacity.history_needed(run, settings) + first_weights < 53.5e9
    successor = replace(run, origin=Origin(bytes(32), 100, (), ()), steps=7000)
    assert capacity.history_needed(successor, settings) == capacity.history_needed(run, settings)
    # Its first test holds a copy of the parameters and a gradient, however little its steps need.
    rules = replace(run.rules, workload=replace(run.rules.workload, job_batches=1))
    assert capacity.memory_needed(replace(run, rules=rules), settings) >= 8 * floats


def test_a_successor_stays_within_the_disk_of_the_run_before(collective, capsys):
    folder, task = collective.folder, {"name": "synthetic", "floats": 500_000, "local_steps": 2}
    collective.found(steps=14, task=task, min_peers=2, checkpoint_steps=4)
    home = Home(folder / "small")
    limit = capacity.history_needed(Home(folder / "organizer").run(), Settings()) + 2_000_000
    words = collective.invite()[0], "--disk-gb", (limit + capacity.LEAST_LEDGER_ROOM) / 1e9
    peers = collective.join("organizer"), collective.join("small", *words)
    assert [peer.wait() for peer in peers] == [0, 0]

    def history():
        return file_bytes(home.path, "**/packs/*.pack")

    (folder / "more.toml").write_text('name = "test"\nsteps = 27\n[rules]\ncheckpoint_steps = 4\n')
    told = collective.succeed("init", folder / "more.toml", "--from", folder / "organizer")
    link = re.search(r"swarmgrad join (swarmgrad1-\S+)", told)[1]
    follow(home, Home(folder / "organizer").run_file.read_bytes(), print)
    (excess,) = re.findall(r"can exceed its disk limit by (\d+) MB", capsys.readouterr().out)
    assert history() <= limit
    collective.succeed("switch", home.run().origin.run_id.hex(), "--home", home.path)
    assert "No fault found" in collective.succeed("verify", home.path)
    with closing(Reader(home)) as reader:
        assert reader.latest_model(reader.view()).step == 14

    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    assert [peer.wait() for peer in (collective.join("small", link), organizer)] == [0, 0]
    # One of the first two may have stayed for its low loss.
    # The earlier run's last checkpoint stays too, and nothing else may exceed the limit.
    assert len(list(home.path.glob("earlier/*/packs/checkpoint.*.pack"))) == 1
    assert history() - file_bytes(home.path, "earlier/*/packs/checkpoint.*.pack") <= limit
    assert history() <= limit + int(excess) * 1e6
    assert not all(file_bytes(home.packs, f"checkpoint.{n}.*") for n in (14, 18))
    assert "No fault found" in collective.succeed("verify", home.path)
    again = collective.join("small", "--stay")
    again.until(lambda: again.events("loaded"))
    assert not again.events("downloading")
