"""What audits cost a swarm whose gradients take nearly all of a step.

python benchmarks/audit_timing.py --peers 8 16 32 --steps 200           # in the simulator
python benchmarks/audit_timing.py --peers 8 16 32 --steps 100 --real    # on real processes
"""

import argparse
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from launching import run_swarm, synthetic, table

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol.types import bitmap

SETTLING_STEPS = 3
"""Peers audit after their own gradients until they have timed a step."""
REAL_FLOATS = 100_000
Figures = tuple[Sequence[float], float, int]
"""The seconds of each settled step, the mean number of contributors, and the blocks that lost a round."""


def in_simulator(peers: int, args: argparse.Namespace) -> Figures:
    skirmish = Skirmish(args.attack, peers, args.steps, gradient_seconds=args.seconds).run()
    blocks = skirmish.checker.blocks
    seconds = np.diff([skirmish.applied_at[step] for step in range(SETTLING_STEPS, args.steps + 1)])
    used = [bitmap.count(part.contributors) for block in blocks if block.work for part in block.work.slices]
    return list(seconds), np.mean(used), sum(block.round > 0 for block in blocks)


def on_processes(peers: int, args: argparse.Namespace) -> Figures:
    with tempfile.TemporaryDirectory() as folder:
        options, slow = (
            synthetic(peers, REAL_FLOATS, args.steps),
            table("peer", gradient_seconds=args.seconds),
        )
        report = run_swarm(Path(folder, "run"), *options, scenario=slow)
    seconds = report["step_seconds"][SETTLING_STEPS - 1 :]
    return seconds, np.mean(report["honest_gradients"]), report["late_rounds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs="+", default=[8, 16, 32])
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=3, help="for one gradient; simulated ones vary")
    either = parser.add_mutually_exclusive_group()
    either.add_argument("--attack", help="by 15%% of the simulated peers")
    either.add_argument("--real", action="store_true", help="run each peer as a process")
    args = parser.parse_args()
    for peers in args.peers:
        seconds, contributors, late = (on_processes if args.real else in_simulator)(peers, args)
        times = np.array(seconds) / args.seconds
        print(
            f"{peers} peers: a step takes {np.median(times):.2f} gradients,",
            f"p99 {np.percentile(times, 99):.2f}, mean {times.mean():.2f};",
            f"{contributors / peers:.0%} of peers contribute; {late} blocks lost a round",
            flush=True,
        )


if __name__ == "__main__":
    main()
