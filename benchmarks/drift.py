"""How far can 15% of colluders drag the model with a small bias, and how many lies does each get committed?

    python benchmarks/drift.py curves --seeds 4 --plot journal/drift.png
    python benchmarks/drift.py lies --peers 100 --starts together alone sacrifice --trials 40

Both run the real protocol and arithmetic in the simulator, on an exact task. backdoor.py attacks one that is
not.
"""

import argparse
import json
import math
import statistics
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from swarmgrad.lab.attacks import Scene, drift_direction, parts_for
from swarmgrad.lab.attacks.gradients import Drift
from swarmgrad.lab.attacks.harness import Workshop
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.compute.history import commits
from swarmgrad.node.shell import Parts
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol import jobs
from swarmgrad.protocol.effects import Effect, Perform
from swarmgrad.protocol.rules.parts.grid import most_hostile
from swarmgrad.protocol.rules.state import audits
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.trials import claims
from swarmgrad.protocol.step import audit_policy
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Finding, decode_block
from swarmgrad.protocol.types.statements import Input, read_as
from swarmgrad.tasks.base import Vector

BIASES = (1.0, 0.1, 0.01, 0.001)
FLAT_BOWL = {"floats": 16_384, "noise": 1e4}
"""So much noise that the bowl pulls nothing back, as in the many flat directions of a real model."""
FIRST_LIE = 6
"""Late enough that peers have learned how long a step takes."""
NEVER = 1 << 30
IDLE_SECONDS, BUSY_SECONDS = 0.02, 0.5
"""The time for one gradient. The rest of a simulated step takes about 0.1 seconds."""


class Sleeper(Drift):
    """Covers for its allies from the start, and lies at every step from `begin` on."""

    begin: int = 1

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return super().gradient(honest, scene) if scene.step >= self.begin else honest


def swarm(peers: int, begins: list[int], bias: float, slices: int = 0, busy: bool = False) -> list[Profile]:
    allies, profiles = (
        frozenset(range(len(begins))),
        [Profile(BUSY_SECONDS if busy else IDLE_SECONDS) for _ in range(peers)],
    )
    for profile, begin in zip(profiles, begins, strict=False):
        workshop = Workshop(lambda begin=begin: Sleeper(share=bias, slices=slices, begin=begin), 1, allies)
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
    check = claims.check if audited else lambda _: Finding.INNOCENT
    # A small swarm would audit more than a large one. It is held to the large one's share.
    with (
        patch.multiple(audits, MIN_EXPECTED_AUDITS=0, SAFE_DUTY=0),
        patch.multiple(audit_policy, LARGE_VOTERS=0, SAFE_DUTY=0),
        patch.object(claims, "check", check),
    ):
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


@dataclass(frozen=True)
class Trial:
    peers: int
    start: str
    seed: int
    slices: int
    busy: bool
    gap: int


def begins_for(trial: Trial) -> list[int]:
    hostile = most_hostile(trial.peers)
    return {
        "together": [FIRST_LIE] * hostile,
        "alone": [FIRST_LIE] + [NEVER] * (hostile - 1),
        "in-turn": [FIRST_LIE + trial.gap * place for place in range(hostile)],
        # The last of them is the false accuser. The others wait until it has been banned.
        "sacrifice": [2 * FIRST_LIE] * (hostile - 1) + [NEVER],
        "sacrifice-alone": [2 * FIRST_LIE] + [NEVER] * (hostile - 1),
    }[trial.start]


def count_lies(trial: Trial) -> dict[str, Any]:
    begins, work, suspected = begins_for(trial), Counter[str](), dict[int, int]()
    checked = set[tuple[int, int]]()
    profiles = swarm(trial.peers, begins, 0.1, trial.slices, trial.busy)
    if trial.start.startswith("sacrifice"):
        profiles[len(begins) - 1].parts = parts_for(
            "cry-wolf", first_step=2, settings={}, allies=range(len(begins))
        )
    simulation = Simulation(profiles, trial.seed, steps=NEVER, options={"floats": 2048})
    witness, liars = simulation.hosts[-1], {peer for peer, begin in enumerate(begins) if begin != NEVER}
    witness.store.keeps_blocks = True

    def counted(engine: Engine, parameters: Vector, spec: GradientSpec) -> Vector:
        state = witness.peer.ctx.view.state
        if not (state.trials.cases or state.membership.banned):
            work["calm_gradients" if simulation.hosts[spec.peer].engine is engine else "calm_audits"] += 1
        return compute(engine, parameters, spec)

    def observe(host: Host, effect: Effect) -> None:
        if (
            isinstance(effect, Perform)
            and isinstance(job := effect.job, jobs.Check)
            and job.claim.expected is not None
        ):
            signed = job.claim.accusation.statement
            step = read_as(signed, Input).step
            if host.number >= len(begins):
                checked.add((step, signed.signer))
            if host.number >= len(begins) and signed.signer in liars and step >= begins[signed.signer]:
                suspected.setdefault(signed.signer, step)

    simulation.observers.append(observe)
    compute = Engine.gradient
    with patch.object(Engine, "gradient", counted):
        if not simulation.run_until(lambda: liars <= witness.peer.ctx.view.state.membership.banned, 3600):
            raise RuntimeError(f"a liar was never banned in {trial}")
    state, unseen = witness.peer.ctx.view.state, range(min(begins) - 1, min(suspected.values()) + 1)
    used = {(step, peer) for step, peers in contributors(witness.store) if step in unseen for peer in peers}
    return {
        "used": len(used),
        "checked": len(used & checked),
        **asdict(trial),
        "lies": lies_of(witness.store, begins),
        "lies_once_suspected": sum(
            lies_of(witness.store, [suspected.get(p, NEVER) for p in range(len(begins))])
        ),
        "blocks_without_a_step": state.height - state.training.step,
        "honest_banned": sum(peer >= len(begins) for peer in state.membership.banned),
        **work,
    }


def summarize(found: list[dict[str, Any]]) -> str:
    """A lone liar's count varies by as much as its mean. The share of gradients checked is far steadier."""
    means = [statistics.mean(trial["lies"]) for trial in found]
    total, liars = Counter[str](), sum(len(trial["lies"]) for trial in found)
    for trial in found:
        total.update({key: value for key, value in trial.items() if isinstance(value, int)})
    return (
        f"{found[0]['peers']} peers, {found[0]['start']}: {statistics.mean(means):.2f} "
        f"+- {statistics.stdev(means) / math.sqrt(len(means)):.2f} lies per liar in {len(means)} trials, "
        f"{total['lies_once_suspected'] / liars:.2f} of them once audited, "
        f"{total['checked'] / total['used']:.1%} of gradients checked at first, "
        f"{total['blocks_without_a_step'] / len(means):.1f} blocks without a step per trial, audits "
        f"{total['calm_audits'] / (total['calm_audits'] + total['calm_gradients']):.1%} of calm compute, "
        f"{total['honest_banned']} honest peers banned"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["curves", "lies"])
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--steps", type=int, default=5000, help="curves: the length of each run")
    parser.add_argument("--plot", type=Path, help="curves: the picture to write")
    starts = ["together", "alone", "in-turn", "sacrifice", "sacrifice-alone"]
    parser.add_argument(
        "--starts", nargs="+", default=starts[:2], choices=starts, help="lies: how liars begin"
    )
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0, help="lies: of the first trial")
    parser.add_argument("--seeds", type=int, default=1, help="curves: draws of the largest bias with audits")
    parser.add_argument("--gap", type=int, default=40, help="lies: steps between liars that start in turn")
    parser.add_argument("--slices", type=int, default=0, help="lies: lie in only this many slices")
    parser.add_argument("--busy", action="store_true", help="lies: gradients take most of each step")
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        if args.what == "lies":
            for start in args.starts:
                trials = [
                    Trial(args.peers, start, seed, args.slices, args.busy, args.gap)
                    for seed in range(args.seed, args.seed + args.trials)
                ]
                print(summarize(list(pool.map(count_lies, trials))), flush=True)
            return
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
