"""Simulated goodput where processors, round trips or uplinks set the pace, calm and under attack.

python benchmarks/check_cost.py --peers 7 20 100
python benchmarks/check_cost.py --peers 7 20 100 --unchecked
"""

import argparse
from contextlib import nullcontext
from itertools import product

from swarmgrad.lab import weakened
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile

LIMITS = {"processors": (1.0, 0.01, 1e9), "round-trips": (0.02, 0.05, 1e9), "uplinks": (1.0, 0.02, 20e6 / 8)}
"""Seconds for a gradient, seconds one way, and bytes a second."""
FLOATS, MODEL_FLOATS = 20_000, 10_000_000


def goodput(peers: int, limit: str, attack: str, steps: int, seed: int) -> float:
    gradient, delay, upload = LIMITS[limit]
    machines = [Profile(gradient, delay_seconds=delay, upload_bytes_per_second=upload) for _ in range(peers)]
    sizes = {"task_options": {"floats": FLOATS}, "scale": MODEL_FLOATS / FLOATS}
    skirmish = Skirmish(attack if attack != "calm" else None, peers, steps, seed, machines=machines, **sizes)
    # The trials of 150 liars go on for minutes after the last step.
    if not skirmish.simulation.run_until(lambda: steps in skirmish.applied_at, 600 * steps):
        raise SystemExit(f"stalled at step {max(skirmish.applied_at, default=0)}")
    return skirmish.goodput


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs="+", default=[20])
    parser.add_argument("--limits", nargs="+", choices=list(LIMITS), default=list(LIMITS))
    parser.add_argument("--attacks", nargs="+", default=["calm", "sign-flip", "idle"])
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--unchecked", action="store_true", help="authors compute twice, and nobody checks")
    given = parser.parse_args()
    with weakened.checkers(0) if given.unchecked else nullcontext():
        for case in product(given.peers, given.limits, given.attacks):
            print(*case, f"{goodput(*case, given.steps, given.seed):.2f}", flush=True)


if __name__ == "__main__":
    main()
