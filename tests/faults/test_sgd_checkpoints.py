"""Braking reads the momentum, so it must not let one stripe of a checkpoint depend on another."""

from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.sync import stripes

BOWL = """
import numpy as np
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.tasks import Task, task_factory

class Bowl(Task):
    bit_reproducible = True
    def initial(self):
        return np.repeat(np.float32([1 / 256, 1]), [CHUNK_BYTES // 4, 30_000])
    def gradient(self, parameters, seed, share):
        return parameters + np.float32(seed[0] / 2**24)
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Bowl()
"""


def test_a_peer_resumes_from_stripes_that_were_taken_in_a_swing(monkeypatch, tmp_path):
    (tmp_path / "wide_bowl.py").write_text(BOWL)
    monkeypatch.syspath_prepend(tmp_path)
    sgd = OptimizerSpec("sgd", 0.3, 0.97, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: sgd)
    swarm = WatchedSwarm(4, task="wide_bowl:make", options={}, rules={"checkpoint_steps": 12})
    assert stripes.first_step(swarm.run, 12) == 11
    swarm.advance(14)
    swarm.restart([host := swarm.hosts[3]])
    swarm.advance(2, [host], seconds=30)
    assert swarm.noted("loaded", host)[-1]["step"] >= 12 and not swarm.noted("diverged")
