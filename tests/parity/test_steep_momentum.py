"""SGD with momentum converges in a calm swarm wherever it does on the plain mean of the same batches."""

from pathlib import Path

import numpy as np
import pytest

from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules.training import gradients

PEERS = 2


@pytest.mark.parametrize(
    ("momentum", "share", "steps"), [(0.9, 0.25, 100), (0.9, 0.73, 100), (0.98, 0.11, 250)]
)
def test_sgd_converges_at_a_share_of_its_highest_stable_rate(momentum, share, steps, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)
    sgd = OptimizerSpec("sgd", share * 2 * (1 + momentum), momentum, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: sgd)
    profiles = [Profile() for _ in range(PEERS)]
    swarm = Simulation(profiles, steps=steps, task="steep:make", options={}, precision=Precision())
    if not swarm.run_until(lambda: any(note.event == "finished" for *_, note in swarm.notes[-8:]), 3600):
        pytest.fail("the run stalled")
    task, velocity = swarm.task, 0
    alone = task.initial()
    for view, _ in simulated_records(swarm).works():
        seeds = [gradients.due(view, peer, b"").batch_seed for peer in range(PEERS)]
        velocity = momentum * velocity + np.mean([task.gradient(alone, seed, 1) for seed in seeds], 0)
        alone = alone - sgd.learning_rate * velocity
    assert task.loss(max(swarm.hosts, key=swarm.step_of).engine.model.parameters) < 2 * task.loss(alone)
