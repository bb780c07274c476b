from types import SimpleNamespace

import numpy as np
import pytest

from swarmgrad.node.compute.hardware import use_hardware
from swarmgrad.node.settings import Settings
from swarmgrad.numeric import muon
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.numeric.threads import threads_for, use_threads

RUN = SimpleNamespace(optimizer=OptimizerSpec("muon"))


@pytest.fixture(autouse=True)
def as_before():
    yield
    use_threads(1)
    muon.mover = muon.move_on_host


def test_a_volunteers_threads_share_only_long_passes():
    use_hardware(RUN, Settings(threads=3))
    assert (threads_for(10**9), threads_for(10**6), muon.mover) == (3, 1, muon.move_on_host)


def test_muon_tries_the_volunteers_device_and_outlasts_its_failure():
    pytest.importorskip("torch")
    use_hardware(RUN, Settings(device="cuda:99"))
    weights, moments, gradient, found, expected = np.random.default_rng(0).random((5, 8, 8), np.float32)
    move = muon.Move(weights, moments, gradient, 0.9, 1, 1, 0.1)
    with pytest.warns(UserWarning, match="slowly on the host"):
        muon.mover(move, found)
    muon.move_on_host(move, expected)
    assert np.array_equal(found, expected)
