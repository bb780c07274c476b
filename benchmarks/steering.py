"""How far 15% of a swarm can steer the aggregate without signing anything false.

    python benchmarks/steering.py --peers 20 --steps 600

It prints the mean of (aggregate - mean of all true gradients) along the attackers' direction, in standard
deviations of one batch's gradient along it.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from swarmgrad.lab.attacks import drift_direction
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol import jobs
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.rules import gradients
from swarmgrad.protocol.types.run import FULL_EFFORT

SMALL_TEXT = {"width": 16, "layers": 1, "context": 16, "batch": 16}
ATTACKS = [None, "withhold", "sift", "cherry-pick", "censor", "drop-inputs"]


def measure(options: argparse.Namespace, attack: str | None) -> str:
    settings = {"interval": options.foresight} if attack == "cherry-pick" else {}
    task = {"task": "text", "task_options": SMALL_TEXT} if options.task == "text" else {}
    skirmish = Skirmish(attack, options.peers, options.steps, settings=settings, **task)
    run, witness = skirmish.simulation.run, skirmish.simulation.hosts[0]
    direction, shifts, variances = drift_direction(run), [], []

    views = {}

    def watch(host, effect) -> None:
        if isinstance(effect, Perform) and isinstance(effect.job, jobs.Contribute):
            views[effect.job.view.state.step + 1] = effect.job.view
        if host is witness and isinstance(effect, Perform) and isinstance(job := effect.job, jobs.Apply):
            engine, work = host.engine, job.work
            view, model = views[job.step], engine.model
            specs = (
                gradients.due(view, peer, model.state_hash(), FULL_EFFORT) for peer in range(options.peers)
            )
            true = [engine.gradient(model.parameters, spec) @ direction for spec in specs]
            codec = Codec(run.calibration.floats, len(work.slices), run.precision)
            aggregate = codec.aggregate([engine.store.read(name).data for name in work.digests], work.radius)
            shifts.append(aggregate @ direction - np.mean(true))
            variances.append(np.var(true, ddof=1))

    skirmish.simulation.observers.append(watch)
    skirmish.run()
    settled = slice(options.steps // 10, None)
    scaled = np.array(shifts[settled]) / np.sqrt(np.mean(variances[settled]))
    error = scaled.std() / np.sqrt(len(scaled))
    return f"{attack or 'calm':12} {scaled.mean():+.3f} +- {error:.3f}  banned {len(skirmish.banned)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--task", choices=["text", "synthetic"], default="text")
    parser.add_argument("--attacks", nargs="+", default=ATTACKS)
    parser.add_argument("--foresight", type=int, default=16, help="the steps that cherry-pick studies")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(partial(measure, options), options.attacks):
            print(line, flush=True)


if __name__ == "__main__":
    main()
