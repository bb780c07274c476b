"""A real peer whose device is full neither stops nor blames a batch, whichever library reports it."""

import pytest

FULL = """
import os, pathlib
from swarmgrad.node.compute import accuracy, failures
from swarmgrad.tasks.founding.calibrate import proven_batches
from swarmgrad.tasks.builtin.synthetic import SyntheticTask

failures.MEMORY_WAITS, accuracy.INTERVAL_BATCHES = (), 4
flag, sound = pathlib.Path(__file__).with_name("full"), SyntheticTask.gradient

class AcceleratorError(RuntimeError):
    pass

def gradient(task, parameters, seed, share):
    if flag.exists() and os.environ["LIBRARY"] == "CUDA":
        raise AcceleratorError("CUDA error: out of memory")
    if flag.exists() and seed[0] % 3 and seed not in proven_batches(0):
        raise RuntimeError("Triton Error [CUDA]: out of memory")
    return sound(task, parameters, seed, share)

def inaccuracy(task, parameters, seeds):
    gradient(task, parameters, seeds[0], 1.0)

SyntheticTask.gradient, SyntheticTask.inaccuracy = gradient, inaccuracy
"""


@pytest.mark.parametrize("library", ["CUDA", "Triton"])
def test_a_peer_sits_out_a_full_device_and_then_trains_again(collective, library):
    collective.found(min_peers=3)
    (site := collective.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(FULL)
    first, second = collective.invite(2)
    others = collective.join("organizer"), collective.join("a", first)
    peer = collective.join("b", second, PYTHONPATH=str(site), LIBRARY=library)
    peer.advances()
    (site / "full").touch()
    peer.until(lambda: peer.events("skipped"))
    peer.advances(12)
    (site / "full").unlink()
    computed = len(peer.events("computed"))
    peer.until(lambda: len(peer.events("computed")) > computed + 2)
    for each in peer, *others:
        assert not any(map(each.events, ("batch_failed", "left_out", "convicted", "banned", "unfit")))
    assert all(library in event["reason"] for event in peer.events("skipped"))
