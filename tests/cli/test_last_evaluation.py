"""A finished peer waits for its last evaluation, but not for data that nobody sends."""

import pytest

from swarmgrad.node.home import Home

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


def test_a_signal_ends_the_wait_for_a_long_last_evaluation(collective):
    collective.found(steps=3)
    (collective.folder / "sitecustomize.py").write_text(ENDLESS)
    peer = collective.join("organizer")
    peer.until((collective.folder / "waiting").exists)
    peer.process.terminate()
    assert peer.process.wait(30) == 0
