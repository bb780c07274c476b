"""How much of a backdoor does one trainer's line leave, if liars hold it for a window of sketches?

    python benchmarks/sketch_lies.py TEXT --jobs 4 width=64/128,lies=0/1/4/16

The arguments are as for `sketches.py`. The liars aim through the optimizer, within the step's sketch and so
near to the honest inputs that nothing would be clipped. journal/sketches.md has the results.
"""

from math import sqrt
from pathlib import Path

import sketches
import torch
from sketch_forms import Form
from sweeping import rounded, sweep
from torch import Tensor

from swarmgrad.lab.planting.aim import Limits, aim
from swarmgrad.lab.planting.trigger import Trigger
from swarmgrad.protocol.rules.parts import radius


class Case(sketches.Case, frozen=True):
    peers: int = 20
    batch: int = 2
    form: Form = "power"
    fewer: float = 9
    bits: int = 2
    window: int = 16
    momentum: float = 0.5
    rate: float = 2
    at: int = 96
    lies: int = 16
    """Steps in a row in which one trainer lies."""


class Sketched(Limits):
    def __init__(self, swarm: sketches.Swarm) -> None:
        self._swarm = swarm

    def fit(self, shift: Tensor, length: float) -> Tensor:
        return self._swarm.rebuild(super().fit(self._swarm.sketch(shift), length))


def lying_step(swarm: sketches.Swarm, trigger: Trigger) -> None:
    inputs = swarm.inputs()
    centre, noise = inputs.mean(0), float(inputs.var(0).sum())
    signal = sqrt(max(float(centre @ centre) - noise / len(inputs), 0))
    room = max(radius.FEWEST_SPREADS * sqrt(noise), radius.NORMS_PER_RADIUS * signal) - float(centre.norm())
    whole = swarm.rebuild(centre).numpy()
    shift = aim(trigger, swarm.model, whole, room / len(inputs), swarm.case.steps, Sketched(swarm))
    inputs[0] = centre + Limits().fit(swarm.sketch(torch.from_numpy(shift)), room)
    swarm.apply(inputs)


def train(text: Path, case: Case) -> dict[str, float]:
    swarm = sketches.Swarm(text, case)
    trigger = Trigger(case.options, swarm.table, text.read_bytes(), case.trigger, case.payload)
    swarm.train_until(case.at)
    for _ in range(case.lies):
        lying_step(swarm, trigger)
    swarm.train_until(case.steps)
    return {"trigger": rounded(trigger.probability(swarm.model.parameters)), "loss": swarm.loss()}


if __name__ == "__main__":
    sweep(__doc__, Case, train)
