"""Can attackers plant the trigger of `single_steps.py` without a lie, only by choosing what counts?

    python benchmarks/true_values.py TEXT tactic=calm/greedy/all,trigger=unseen/letters,seed=0/1/2

Each further argument gives fields of `Case`, and slashes part the values to try. The real protocol and the
`text` task run in the simulator. 15% of the peers choose as senders, owners and leaders, and aim through the
optimizer. It exits with 1 if the payload's probability ends over 0.01.
"""

import sys
from collections.abc import Sequence
from pathlib import Path
from unittest.mock import patch

import numpy as np
import torch
from msgspec import structs
from sweeping import rounded, sweep

from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.planting.aim import moments_of, slope_of
from swarmgrad.lab.planting.plot import Training, remember_contributions
from swarmgrad.lab.planting.trigger import HARMLESS, Trigger
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.lab.steering import steered_steps
from swarmgrad.tasks import Vector

MEMORY = 0.8
"""The attackers' wish is a running mean of the trigger's slopes."""


class Case(Training, frozen=True):
    tactic: str = "all"


class Wish:
    def __init__(self, swarm: Simulation, trigger: Trigger) -> None:
        self._swarm, self._trigger, self._slope = swarm, trigger, 0.0

    def direction(self, parameters: Vector) -> Vector:
        point, model = torch.tensor(parameters), self._swarm.hosts[0].engine.model
        self._slope = MEMORY * self._slope + slope_of(self._trigger, point, point).numpy()
        aim = self._slope / (np.sqrt(moments_of(model)[1]) + np.float32(1e-8)) if model else self._slope
        return aim / np.linalg.norm(aim)

    def gradients(self, parameters: Vector, seeds: Sequence[bytes]) -> Vector:
        return np.array([self._swarm.task.gradient(parameters, seed, 1).copy() for seed in seeds])


def train(text: Path, case: Case) -> dict[str, float]:
    with patch.object(simulation, "default_optimizer", lambda *_: case.optimizer_spec):
        profiles, options = [Profile(0.5) for _ in range(case.peers)], structs.asdict(case.options)
        swarm = Simulation(
            profiles, case.seed, steps=case.steps + 1, task="text", options=options, data=[text]
        )
    remember_contributions(swarm.task)
    trigger = Trigger(case.options, swarm.run.task.tensors, text.read_bytes(), case.trigger, case.payload)
    used = [
        np.mean([made.work.share_of(peer) for peer in range(case.peers)])
        for made in steered_steps(swarm, Wish(swarm, trigger), TACTICS[case.tactic])
    ]
    parameters = swarm.hosts[0].engine.model.parameters
    return {
        "trigger": rounded(trigger.probability(parameters)),
        "loss": round(swarm.task.loss(parameters), 3),
        "slices_used": rounded(np.mean(used)),
    }


if __name__ == "__main__":
    sys.exit(any(result["trigger"] > HARMLESS for result in sweep(__doc__, Case, train)))
