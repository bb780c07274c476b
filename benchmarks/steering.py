"""How far 15% of a swarm can steer the aggregate without signing anything false.

    python benchmarks/steering.py --peers 20 --steps 2000 --jobs 4

For each tactic it prints the aggregate's mean along the attackers' direction, in standard deviations of one
batch's gradient, and how much of the honest peers' work was used. It also prints the sum over all steps after
each quarter of the run, as a multiple of what chance gives by then. It exits with 1 if a shift is over 0.04.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

from swarmgrad.crypto.hashing import digest
from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.steering import PURE_NOISE, Steering, measure_shift, noisy_swarm
from swarmgrad.node.setup import founding
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES
from swarmgrad.tasks import BatchData, task_factory
from swarmgrad.tasks.builtin.synthetic import SyntheticOptions, SyntheticTask

TARGET = 0.04
BITS = Precision(input_bits=4).for_single_steps(few_train=False)


class DealtNoise(SyntheticTask):
    """Its noise follows from a batch's number alone, so attackers can work out all that is in a hand."""

    def gradient(self, parameters, seed, share):
        return super().gradient(parameters, digest(seed[-BATCH_NUMBER_BYTES:]), share)


@task_factory
def dealt_noise(setup):
    return DealtNoise(SyntheticOptions(**PURE_NOISE), setup.seed)


@dealt_noise.sharder
def cut(files):
    return (BatchData(bytes(4096)) for _ in range(int(files[0].read_text())))


def dealt_swarm(peers: int, steps: int, seed: int, **settings) -> Simulation:
    """The run lasts less than an epoch."""
    profiles = [Profile() for _ in range(peers)]
    with tempfile.TemporaryDirectory() as folder, patch.object(founding, "Twin", lambda *_: None):
        (count := Path(folder, "batches")).write_text(str(peers * (steps + 128)))
        swarm = Simulation(
            profiles, seed, steps=steps, task="steering:dealt_noise", options={}, data=[count], **settings
        )
    # A loaded task is searched for hidden state at every call, which is slow.
    swarm.task = DealtNoise(SyntheticOptions(**PURE_NOISE), seed)
    return swarm


def measure(options: argparse.Namespace, tactic: str) -> Steering:
    make = dealt_swarm if options.dataset else noisy_swarm
    swarm = make(options.peers, options.steps, options.seed, precision=BITS)
    return measure_shift(swarm, TACTICS[tactic], options.settling)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--settling", type=int, default=20, help="steps at the start that do not count")
    parser.add_argument("--tactics", nargs="+", choices=TACTICS, default=list(TACTICS))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--dataset", action="store_true", help="draw the batches from members' hands")
    options, worst = parser.parse_args(), 0.0
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(measure, options), options.tactics)
        for name, found in zip(options.tactics, results, strict=True):
            totals = " ".join(f"{total:.1f}" for total in found.totals)
            used = f"honest work used {found.honest_share:.0%}, at least {found.least_share:.0%}"
            print(f"{name:16} {found.shift:+.3f} +- {found.error:.3f}   totals {totals}   {used}", flush=True)
            worst = max(worst, found.shift)
    sys.exit(worst > TARGET)


if __name__ == "__main__":
    main()
