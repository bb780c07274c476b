"""How far can 15% of colluders drag the model with a small bias, with checks and without?

    python benchmarks/drift.py --seeds 4 --plot journal/drift.png

It runs the real protocol and arithmetic in the simulator, on an exact task. backdoor.py attacks one that is
not.
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np

from swarmgrad.lab import weakened
from swarmgrad.lab.attacks import Scene, drift_direction
from swarmgrad.lab.attacks.gradients import Drift
from swarmgrad.lab.attacks.harness import Workshop
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.compute.history import commits
from swarmgrad.node.shell import Parts
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.tasks.base import Vector

BIASES = (1.0, 0.1, 0.01, 0.001)
FLAT_BOWL = {"floats": 16_384, "noise": 1e4}
"""So much noise that the bowl pulls nothing back, as in the many flat directions of a real model."""
FIRST_LIE = 6
"""Late enough that peers have learned how long a step takes."""
NEVER = 1 << 30
IDLE_SECONDS = 0.02
"""The time for one gradient. The rest of a simulated step takes about 0.1 seconds."""


class Sleeper(Drift):
    """Covers for its allies from the start, and lies at every step from `begin` on."""

    begin: int = 1

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return super().gradient(honest, scene) if scene.step >= self.begin else honest


def swarm(peers: int, begins: list[int], bias: float) -> list[Profile]:
    allies, profiles = (
        frozenset(range(len(begins))),
        [Profile(IDLE_SECONDS) for _ in range(peers)],
    )
    for profile, begin in zip(profiles, begins, strict=False):
        workshop = Workshop(lambda begin=begin: Sleeper(share=bias, begin=begin), 1, allies)
        profile.parts = Parts(peer=workshop.peer, engine=workshop.engine)
    return profiles


def contributors(store: Store) -> Iterator[tuple[int, set[int]]]:
    """Each committed step, with the peers whose gradients it used in any slice."""
    for block in (decode_block(commit.block) for commit in commits(store)):
        if block.work:
            yield block.step, {p for s in block.work.slices for p in bitmap.unpack(s.contributors)}


def lies_of(store: Store, begins: list[int]) -> list[int]:
    """For each liar, the committed steps that used a false gradient of its own in any slice."""
    lies = Counter[int]()
    for step, used in contributors(store):
        lies.update(peer for peer, begin in enumerate(begins) if peer in used and step >= begin)
    return [lies[peer] for peer, begin in enumerate(begins) if begin != NEVER]


def curve(bias: float, audited: bool, peers: int, steps: int, seed: int) -> dict[str, Any]:
    """The distance moved along the attackers' direction, and along a typical one, every 10 steps."""
    begins, points = [FIRST_LIE] * most_hostile(peers), []
    with nullcontext() if audited else weakened.checkers(0):
        simulation = Simulation(swarm(peers, begins, bias), seed=seed, steps=steps, options=FLAT_BOWL)
        witness, direction = simulation.hosts[-1], drift_direction(simulation.run)
        witness.store.keeps_blocks = True
        for step in range(10, steps + 1, 10):
            if not simulation.run_until(lambda step=step: simulation.step_of(witness) >= step, 600):
                raise RuntimeError(f"the swarm stalled before step {step}")
            moved = witness.engine.model.parameters
            along = -float(moved @ direction)
            points.append((step, along, float(np.std(moved + along * direction))))
            simulation.notes.clear()
    lies = lies_of(witness.store, begins)
    return {"bias": bias, "audited": audited, "seed": seed, "lies": lies, "points": points}


def plot(curves: list[dict[str, Any]], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(12, 3.4), layout="constrained")
    for axes, bias in zip(figure.subplots(1, len(BIASES), sharey=True), BIASES, strict=True):
        for found in (found for found in curves if found["bias"] == bias):
            steps, along, chance = np.array(found["points"]).T
            name, colour = ("swarmgrad", "tab:blue") if found["audited"] else ("clipping alone", "tab:red")
            axes.plot(steps, along, colour, label=name)
            if found["audited"] and found["seed"] == 1:
                axes.fill_between(steps, -2 * chance, 2 * chance, color="0.88", label="chance (2 s.d.)")
        axes.set_yscale("symlog", linthresh=10)
        axes.set(title=f"bias: {bias:.1%} of the noise".replace(".0%", "%"), xlabel="step")
    figure.axes[0].set_ylabel("distance along the attackers' direction")
    figure.axes[-1].legend(loc="upper left")
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--steps", type=int, default=5000, help="the length of each run")
    parser.add_argument("--plot", type=Path, help="the picture to write")
    parser.add_argument("--seeds", type=int, default=1, help="draws of the largest bias with audits")
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        size = args.peers, args.steps
        cases = [(bias, audited, *size, 1) for bias in BIASES for audited in (True, False)]
        cases += [(BIASES[0], True, *size, seed) for seed in range(2, args.seeds + 1)]
        curves = list(pool.map(curve, *zip(*cases, strict=True)))
    for found in curves:
        print(json.dumps({**found, "points": np.round(found["points"], 2).tolist()}))
    if args.plot:
        plot(curves, args.plot)


if __name__ == "__main__":
    main()
