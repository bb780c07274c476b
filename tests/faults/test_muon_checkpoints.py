"""Muon moves a whole matrix at once, so no stripe of its state can be brought forward alone."""

from pathlib import Path

import pytest

from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.specs import OptimizerSpec

LICENCE = Path(__file__).parents[2] / "LICENSE"


@pytest.mark.parametrize("wipe", [False, True])
def test_a_peer_resumes_from_a_checkpoint_of_many_stripes(monkeypatch, wipe):
    monkeypatch.setattr("swarmgrad.protocol.sync.stripes.CHUNK_BYTES", 2048)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: OptimizerSpec(name="muon"))
    options = {"width": 16, "layers": 1, "context": 8, "batch": 2}
    swarm = WatchedSwarm(4, task="text", options=options, rules={"checkpoint_steps": 16}, data=[LICENCE])
    swarm.advance(34 if wipe else 18)
    swarm.restart([host := swarm.hosts[3]], wipe=wipe)
    swarm.advance(2, [host], seconds=10)
    assert swarm.noted("loaded", host)[-1]["step"] >= 16 and not swarm.noted("diverged")
