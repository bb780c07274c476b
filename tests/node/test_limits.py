"""A volunteer's disk limit holds, and its terminal can neither stop its peer nor be written to by others."""

import io
import json
import subprocess
import sys
import threading

import pytest

from swarmgrad.cli import volunteer
from swarmgrad.cli.narrator import Narrator
from swarmgrad.cli.outlet import outlet_of
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.breaks import Breaks
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.shell import Parts


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@known("the ledger gets 201 MB whatever the limit")
def test_the_ledger_gets_no_more_room_than_the_whole_disk_limit(tmp_path):
    with (tmp_path / "ledger.sqlite").open("wb") as ledger:
        ledger.truncate(24_000_000)
    assert Breaks(Home(tmp_path), Settings(disk_bytes=10_000_000)).reason()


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
from swarmgrad.tasks.hf_model import build_model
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
