"""A volunteer's disk limit holds, and its terminal can neither stop its peer nor be written to by others."""

import io
import json
import subprocess
import sys
import threading
from contextlib import closing
from itertools import pairwise

import pytest
from msgspec.structs import replace

from swarmgrad.cli import volunteer
from swarmgrad.cli.narrator import Narrator
from swarmgrad.cli.outlet import outlet_of
from swarmgrad.cli.preview import costs
from swarmgrad.errors import UserError
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node import events
from swarmgrad.node.breaks import Breaks
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.overview.log import Log
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.shell import Parts
from swarmgrad.node.storage.store import Store, file_bytes
from swarmgrad.protocol.types.run import Origin


def test_the_disk_limit_leaves_room_for_the_steps_until_the_next_checkpoint():
    limit, sizes = 300_000, []
    swarm = WatchedSwarm(1, options={"floats": 2000})
    limited = Parts(engine=lambda run, store, task, _, files: Engine(run, store, task, limit, files))
    (host,) = swarm.hosts
    host.profile.parts = limited
    swarm.restart([host])
    for _ in range(300):
        swarm.advance(1)
        sizes.append(host.store.size())
    assert max(sizes) <= limit


def test_the_ledger_gets_no_more_room_than_the_whole_disk_limit(tmp_path):
    with (tmp_path / "ledger.sqlite").open("wb") as ledger:
        ledger.truncate(24_000_000)
    assert Breaks(Home(tmp_path), Settings(disk_bytes=10_000_000)).reason()


def test_the_log_keeps_to_half_of_the_ledgers_room(tmp_path):
    with closing(EventLog(tmp_path / "events.jsonl", 40_000)) as log:
        for step in range(2000):
            log.write("applied", {"step": step})
            assert file_bytes(tmp_path, "*") < 20_200


@pytest.mark.parametrize("name", ["ledger.sqlite", "packs/evidence.1.pack", "packs/aggregate.1.pack"])
def test_what_an_earlier_run_keeps_for_good_counts_towards_the_limit(tmp_path, name):
    (folder := tmp_path / "earlier" / "run").joinpath("packs").mkdir(parents=True)
    (folder / name).write_bytes(bytes(2000))
    assert bool(Breaks(Home(tmp_path), Settings(disk_bytes=1000)).reason()) == ("aggregate" not in name)


@pytest.mark.parametrize("name", ["model.safetensors", "earlier/run/model.safetensors"])
def test_an_owners_files_in_the_folder_cost_no_history_and_force_no_break(tmp_path, name):
    with closing(Store(tmp_path)) as store:
        before = store.size()
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(bytes(2 * before))
        assert store.size() == before and not Breaks(Home(tmp_path), Settings(disk_bytes=before)).reason()


def test_a_successor_leaves_room_for_the_checkpoint_that_the_run_before_keeps():
    run = WatchedSwarm(1).hosts[0].engine.run
    run = replace(run, origin=Origin(bytes(32), 100, (), ()), steps=7000)
    run = replace(run, calibration=replace(run.calibration, floats=10**7, trainable=10**7))
    checkpoint, least = capacity._state_bytes(run), capacity.least_disk(run, Settings())
    history = capacity.history_needed(run, Settings())
    for spare in 0, checkpoint // 2, checkpoint:
        settings = capacity.with_disk_limit(Settings(), run, least + spare)
        assert settings.disk_bytes == history + spare and settings.disk_limit == least + spare


@pytest.mark.parametrize("spare", [0, 1_000_000, 100_000_000, 10**10])
def test_a_peer_stands_aside_before_history_and_ledger_pass_its_limit(tmp_path, spare):
    run = WatchedSwarm(1).hosts[0].engine.run
    history, limit = capacity.history_needed(run, Settings()), capacity.least_disk(run, Settings()) + spare
    with pytest.raises(UserError, match="ledger and log: raise --disk-gb"):
        capacity.with_disk_limit(Settings(), run, limit - spare - 1)
    settings = capacity.with_disk_limit(Settings(), run, limit)
    assert dict(costs(run, settings))["Disk"].endswith(f"up to {capacity.amount(limit)}")
    watch = Breaks(Home(tmp_path), settings, pruned_bytes=history)
    with (tmp_path / "ledger.sqlite").open("wb") as ledger:
        ledger.truncate(limit - history)
        assert not watch.reason()
        ledger.truncate(limit - history + 1)
        assert "larger --disk-gb" in watch.reason()


def test_a_terminal_that_takes_no_output_holds_up_nothing():
    flowing = threading.Event()

    class Stopped(io.StringIO):
        def write(self, text):
            flowing.wait()
            return super().write(text)

    loop = threading.Thread(target=Narrator(Stopped(), Settings()).say, args=["Taking part."])
    loop.start()
    loop.join(60)
    held_up = loop.is_alive()
    flowing.set()
    loop.join()
    assert not held_up


BUILD = """
import contextlib, sys
from swarmgrad.tasks.builtin.hf_model import build_model
with contextlib.suppress(ValueError):
    build_model({"config.json": sys.argv[1].encode()}, {})
"""


def test_a_models_configuration_writes_no_control_codes():
    pytest.importorskip("transformers")
    config = {"model_type": "gpt2", "n_embd": 16, "n_layer": 1, "n_head": 2}
    config["rope_parameters"] = {"rope_type": "\x1b[2J"}
    built = subprocess.run([sys.executable, "-c", BUILD, json.dumps(config)], capture_output=True, check=True)
    assert b"\x1b[2J" not in built.stdout + built.stderr


def test_the_news_of_a_break_waits_for_no_terminal(monkeypatch):
    flowing = threading.Event()

    class Stopped(io.StringIO):
        def write(self, text):
            flowing.wait(30)
            return super().write(text)

    monkeypatch.setattr(sys, "stdout", terminal := Stopped())
    volunteer._tell("Taking a break.")
    assert not terminal.getvalue()
    flowing.set()
    outlet_of(terminal).flush(30)
    assert terminal.getvalue() == "Taking a break.\n"


def test_a_volunteers_log_stays_short_and_keeps_the_whole_curve(tmp_path, monkeypatch):
    monkeypatch.setattr(events, "SUMMARY_BYTES", 10_000)
    with closing(EventLog(path := tmp_path / "events.jsonl", 80_000)) as log:
        for step in range(5000):
            log.write("loss", {"step": step, "loss": 1.0})
            if step > 10 and not path.stat().st_size:
                assert events.recent_events(path, 1000)[-1]["step"] == step
    assert sum(file.stat().st_size for file in tmp_path.iterdir()) < 51_000
    (reader := Log(path)).refresh()
    steps = [step for step, _ in reader.curve.points()]
    assert (steps[0], steps[-1]) == (0, 4999) and max(b - a for a, b in pairwise(steps)) <= 64
