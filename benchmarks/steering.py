"""How far 15% of a swarm can steer the aggregate without signing anything false.

    python benchmarks/steering.py --peers 20 --steps 2000 --jobs 4

For each tactic it prints the aggregate's mean along the attackers' direction, in standard deviations of one
batch's gradient, and how much of the honest peers' work was used. It exits with 1 if a shift is over 0.04.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.steering import measure_shift

TARGET = 0.04


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--settling", type=int, default=20, help="steps at the start that do not count")
    parser.add_argument("--tactics", nargs="+", choices=TACTICS, default=list(TACTICS))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    measure = partial(
        measure_shift, options.peers, options.steps, seed=options.seed, settling=options.settling
    )
    worst = 0.0
    with ProcessPoolExecutor(options.jobs) as pool:
        for name, found in zip(
            options.tactics, pool.map(measure, map(TACTICS.get, options.tactics)), strict=True
        ):
            used = f"honest work used {found.honest_share:.0%}, at least {found.least_share:.0%}"
            print(f"{name:16} {found.shift:+.3f} +- {found.error:.3f}   {used}", flush=True)
            worst = max(worst, found.shift)
    sys.exit(worst > TARGET)


if __name__ == "__main__":
    main()
