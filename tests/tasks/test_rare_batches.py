"""A weight that only one batch in two hundred moves, with a gradient 35 times as long, is still learnt."""

from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules.order import seed_at
from swarmgrad.protocol.types.run import Rules, Workload

PEERS, STEPS = 8, 300
TASK = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Rare(Task):
    def initial(self):
        return np.zeros(64, np.float32)
    def gradient(self, parameters, seed, share):
        random = np.random.default_rng(list(seed))
        slope = random.integers(-8, 9, 64) / 1024
        slope[0] = random.random() < 1 / 200
        return np.float32(slope)
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Rare()
"""


def test_a_rare_long_gradient_counts_nearly_whole(install, monkeypatch):
    install("seldom.py", TASK)
    sgd = OptimizerSpec("sgd", 1.0, 0, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: sgd)
    profiles = [Profile() for _ in range(PEERS)]
    swarm = Simulation(
        profiles,
        steps=STEPS,
        task="seldom:make",
        options={},
        precision=Precision(),
        rules=Rules(workload=Workload(PEERS, PEERS)),
    )
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= STEPS, 3600)
    model, due = swarm.hosts[0].engine.model, (seed_at(swarm.run, place) for place in range(STEPS * PEERS))
    whole = sum(swarm.task.gradient(model.parameters, seed, 1)[0] for seed in due) / PEERS
    # The first is cut, and so is any that comes while the radius still grows.
    assert -model.parameters[0] > whole - 3 / PEERS > 0
