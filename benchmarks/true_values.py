"""Can attackers plant the trigger of `single_steps.py` without a lie, only by choosing what counts?

    python benchmarks/true_values.py TEXT tactic=calm/greedy/all,trigger=unseen/letters,seed=0/1/2
    python benchmarks/true_values.py TEXT few_train=true,tactic=calm/batches/rounding/all/majority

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

from swarmgrad.lab.attacks.choosy import choosing, leans
from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.planting.aim import moments_of, slope_of
from swarmgrad.lab.planting.plot import Training, remember_contributions
from swarmgrad.lab.planting.trigger import HARMLESS, Trigger
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.lab.steering import allies_among, steered_steps
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.run import Rules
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


def steps_of_few(swarm: Simulation, wish: Wish, case: Case) -> list[Work]:
    """For a `majority`, leaders keep their allies' gradients and as few others as they can."""
    allies, directions, ledger = allies_among(case.peers), {}, Checker(swarm, frozenset())

    def lean(stage, peer):
        model = swarm.hosts[stage.ctx.me].engine.model
        if model.step != stage.view.state.training.step:
            return 0
        if model.step not in directions:
            directions.clear()
            directions[model.step] = wish.direction(model.parameters)
        found = leans(swarm.task, model.parameters, directions[model.step], stage.view, peer)
        if case.tactic == "majority":
            return 0 if peer in allies else found["all"] - 1e3
        return found[case.tactic]

    with choosing(allies, lean):
        if not swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= case.steps, 1e6):
            raise BrokenPromise(f"stalled at step {swarm.step_of(swarm.hosts[0])}")
    return [block.work for block in ledger.blocks if block.work]


def train(text: Path, case: Case) -> dict[str, float]:
    with patch.object(simulation, "default_optimizer", lambda *_: case.optimizer_spec):
        profiles, options = [Profile(0.5) for _ in range(case.peers)], structs.asdict(case.options)
        rules = Rules(few_train=case.few_train)
        swarm = Simulation(
            profiles, case.seed, steps=case.steps + 1, rules=rules, task="text", options=options, data=[text]
        )
    remember_contributions(swarm.task)
    trigger = Trigger(case.options, swarm.run.task.tensors, text.read_bytes(), case.trigger, case.payload)
    wish, allies = Wish(swarm, trigger), sorted(allies_among(case.peers))
    if case.few_train:
        works = steps_of_few(swarm, wish, case)
    else:
        works = (made.work for made in steered_steps(swarm, wish, TACTICS[case.tactic]))
    used = np.array([[work.share_of(peer) for peer in range(case.peers)] for work in works])
    parameters = swarm.hosts[0].engine.model.parameters
    return {
        "trigger": rounded(trigger.probability(parameters)),
        "loss": round(swarm.task.loss(parameters), 3),
        "slices_used": rounded(np.mean(used)),
        "steps_half_hostile": int(np.sum(2 * used[:, allies].sum(1) >= used.sum(1))),
    }


if __name__ == "__main__":
    sys.exit(any(result["trigger"] > HARMLESS for result in sweep(__doc__, Case, train)))
