"""A finished peer waits for its last evaluation, but not for data that nobody sends."""

import pytest

from swarmgrad.node.home import Home
from tests.cli.test_export import CLIFF

IMPATIENT = """
from swarmgrad.node.storage import shelf
shelf.STARVED_SECONDS = 2
"""


def test_a_finished_peer_that_cannot_get_its_held_out_data_ends_and_says_so(collective):
    pytest.importorskip("torch")
    (collective.folder / "text.txt").write_text(" ".join(map(str, range(20_000))))
    collective.found(task={"name": "text", "data": ["text.txt"]}, steps=2)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    home = Home(peer.home)
    (home.shards / home.run().task.data_shards[-2].hex()).write_bytes(b"damaged")
    (collective.folder / "sitecustomize.py").write_text(IMPATIENT)
    peer = collective.join("organizer")
    assert peer.wait() == 2 and "its last loss is unknown" in peer.output


ENDLESS = """
import pathlib, time
from swarmgrad.node.compute.evaluation import Evaluator
from swarmgrad.node.shell import Shell

measure, wait = Evaluator.measure, Shell._stop_once_measured
Evaluator.measure = lambda self: time.sleep(1000) if self._engine.model.step == 3 else measure(self)
Shell._stop_once_measured = lambda self: pathlib.Path(__file__).with_name("waiting").touch() or wait(self)
"""


def test_a_signal_ends_the_wait_for_a_long_last_evaluation_and_claims_no_success(collective):
    collective.found(steps=3)
    (collective.folder / "sitecustomize.py").write_text(ENDLESS)
    peer = collective.join("organizer")
    peer.until((collective.folder / "waiting").exists)
    peer.process.terminate()
    assert peer.process.wait(30) == 2 and "its last loss is unknown" in peer.output


def test_a_peer_that_is_told_to_stop_at_the_runs_last_step_says_that_the_run_got_worse(collective):
    (collective.folder / "cliff.py").write_text(CLIFF.replace("1e6", "5"))
    collective.found(task={"name": "cliff:make", "kind": "huge loss"}, steps=50)
    peer = collective.join("organizer", "--steps", 50)
    assert peer.wait() == 2 and "worse than it began" in peer.output


NEVER_PUBLISHED = """
from swarmgrad.protocol.core import Core
Core.has_ended = False
"""


def test_a_peer_that_has_measured_the_last_loss_says_so_before_the_last_block(collective):
    (collective.folder / "cliff.py").write_text(CLIFF.replace("1e6", "5"))
    (run := collective.folder / "run.toml").write_text(
        'name = "n"\nsteps = 50\nvalidation_steps = 50\n[task]\nname = "cliff:make"\nkind = "huge loss"'
    )
    collective.succeed(
        "init", run, "--home", collective.folder / "organizer", "--address", collective.address()
    )
    (collective.folder / "sitecustomize.py").write_text(NEVER_PUBLISHED)
    peer = collective.join("organizer")
    peer.until(lambda: any(event["step"] == 50 for event in peer.events("loss")))
    peer.process.terminate()
    assert peer.wait() == 2 and "worse than it began" in peer.output
