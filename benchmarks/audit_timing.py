"""What audits cost a swarm whose gradients take nearly all of a step, in the simulator.

python benchmarks/audit_timing.py --peers 8 16 32 --steps 200
"""

import argparse

import numpy as np

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol import bitmap

SETTLING_STEPS = 3
"""Peers audit after their own gradients until they have timed a step."""


def measure(peers: int, steps: int, seconds: float, attack: str | None) -> str:
    skirmish = Skirmish(attack, peers, steps, gradient_seconds=seconds).run()
    times = np.diff([skirmish.applied_at[step] for step in range(SETTLING_STEPS, steps + 1)]) / seconds
    slices = [result for block in skirmish.checker.blocks if block.work for result in block.work.slices]
    used = np.mean([bitmap.count(result.contributors) for result in slices]) / peers
    rounds = sum(block.round for block in skirmish.checker.blocks)
    return (
        f"{peers} peers: a step takes {np.median(times):.2f} gradients, p99 {np.percentile(times, 99):.2f}, "
        f"mean {times.mean():.2f}; {used:.0%} of peers contribute; {rounds} rounds lost"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs="+", default=[8, 16, 32])
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=3, help="for one gradient, give or take a fifth")
    parser.add_argument("--attack")
    args = parser.parse_args()
    for peers in args.peers:
        print(measure(peers, args.steps, args.seconds, args.attack), flush=True)


if __name__ == "__main__":
    main()
