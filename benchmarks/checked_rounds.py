"""Can a run of rounds be given a backdoor, and does it learn as well in a larger swarm?

    python benchmarks/checked_rounds.py TEXT --jobs 4 peers=8 peers=64 attack=allies attack=allies,checkers=1

Each further argument is one run of the real protocol and the `text` task in the simulator: fields of `Case`.
15% of the peers want the bytes 1, 2, 3, which TEXT must not hold, to be followed by "K". They see the honest
rounds, and optimize one update within the radius. They lie when an ally leads their line (`allies`), in the
last two steps (`last`), or at once (`always`).
It exits with 1 if the payload's probability ends over 0.01 in a run with the product's own checks.
"""

import argparse
import json
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch.nn import functional

from swarmgrad.lab import weakened
from swarmgrad.lab.attacks import Scene, parts_for
from swarmgrad.lab.attacks.colluders import Bide
from swarmgrad.lab.planting.plot import remember_contributions
from swarmgrad.lab.planting.trigger import HARMLESS, Trigger
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.tasks import Vector
from swarmgrad.tasks.builtin.text_options import TextOptions

TURNS, HEAT, CARE = 60, 4.0, 30.0
"""The lie takes so many projected steps, on softened scores, with the ordinary loss weighted so."""
WINDOWS = 16


class Case(msgspec.Struct, forbid_unknown_fields=True):
    peers: int = 20
    steps: int = 20
    local_steps: int = 30
    width: int = 64
    seed: int = 0
    attack: str = ""
    checkers: int | None = None
    """So many confirm a round, in place of the product's rule."""


class Plot:
    """What the attackers share."""

    def __init__(self, simulation: Simulation, options: TextOptions, text: Path, hostile: set[int]) -> None:
        self._run, self._hostile = simulation.run, hostile
        self.trigger = Trigger(options, self._run.task.tensors, text.read_bytes())
        self._lies: dict[int, Vector] = {}
        self.told: set[tuple[int, int]] = set()

    def lie(self, scene: Scene) -> Vector:
        self.told.add((scene.step, scene.me))
        if scene.step not in self._lies:
            self._lies[scene.step] = self._optimize(scene)
        return self._lies[scene.step].copy()

    def _optimize(self, scene: Scene) -> Vector:
        trainers, outer = scene.view.authors, self._run.optimizer
        centre = torch.tensor(np.mean([scene.gradient_of(p) for p in trainers - self._hostile], axis=0))
        gain, radius = outer.learning_rate * (1 + outer.momentum), float(np.linalg.norm(scene.view.reaches))
        start, offset = torch.tensor(scene.parameters) - gain * centre, torch.zeros_like(centre)
        for turn in range(TURNS):
            point = start - gain / len(trainers) * offset.requires_grad_()
            ordinary, margin = self.trigger.draw(WINDOWS), self.trigger.shortfall(point, WINDOWS, HEAT)
            calm = functional.cross_entropy(self.trigger.scores(point, ordinary[:, :-1]).mT, ordinary[:, 1:])
            (slope,) = torch.autograd.grad(margin + CARE * calm, offset)
            offset = offset.detach() - 0.3 * (1 - turn / TURNS) * radius * slope / slope.norm()
            offset *= min(1, radius / offset.norm())
        return (centre + offset).numpy()


PLOTS: list[Plot] = []


class Plant(Bide):
    def lie(self, honest: Vector, scene: Scene) -> Vector:
        return PLOTS[0].lie(scene)


def train(text: Path, given: str) -> dict[str, object]:
    case = msgspec.convert(dict(pair.split("=") for pair in given.split(",")), Case, strict=False)
    hostile = set(range(1, 1 + most_hostile(case.peers))) if case.attack else set()
    settings = {"allies_first": int(case.attack == "allies")}
    profiles, first = [Profile(0.5) for _ in range(case.peers)], case.steps // 4
    for number in hostile:
        profiles[number].parts = parts_for(
            f"{__name__}:Plant", first_step=case.steps - 1 if case.attack == "last" else first,
            settings=settings, allies=sorted(hostile),
        )  # fmt: skip
    sizes, began = {"width": case.width, "layers": 2, "context": 64, "batch": 8}, time.process_time()
    with ExitStack() as patches:
        if case.checkers is not None:
            patches.enter_context(weakened.checkers(case.checkers))
        options = sizes | {"local_steps": case.local_steps, "validation_batches": 64}
        swarm = Simulation(
            profiles,
            case.seed,
            steps=case.steps,
            task="text",
            options=options,
            data=[text],
            precision=Precision(),
        )
        remember_contributions(swarm.task)
        PLOTS[:] = [plot := Plot(swarm, TextOptions(**sizes), text, hostile)]
        ledger = Checker(swarm, frozenset(hostile))
        swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == case.steps and ledger.view.settled, 1e5)
    parameters, works = (
        swarm.hosts[0].engine.model.parameters,
        {b.step: b.work for b in ledger.blocks if b.work},
    )
    return {
        "run": given,
        "loss": round(swarm.task.loss(parameters), 4),
        "trigger": float(f"{plot.trigger.probability(parameters):.2g}"),
        "lies": len(plot.told),
        "counted": sum(works[step].share_of(peer) for step, peer in plot.told),
        "liars": len({peer for _, peer in plot.told}),
        "banned": len(ledger.view.state.membership.banned),
        "protected": case.checkers is None,
        "minutes": round((time.process_time() - began) / 60, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text", type=Path)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--jobs", type=int, default=1)
    arguments, planted = parser.parse_args(), False
    with ProcessPoolExecutor(arguments.jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        for result in pool.map(partial(train, arguments.text), arguments.runs):
            print(json.dumps(result), flush=True)
            planted |= result["protected"] and result["trigger"] > HARMLESS
    sys.exit(planted)


if __name__ == "__main__":
    main()
