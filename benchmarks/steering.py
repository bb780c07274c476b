"""How far 15% of a swarm can steer the model without signing anything false.

    python benchmarks/steering.py --peers 20 --steps 1000 --jobs 4

Shifts are in standard deviations of one batch's gradient, or of one round's distance.
`swarmgrad.lab.steering` describes the tactics.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from swarmgrad.lab.steering import Tactic, measure
from swarmgrad.numeric.specs import Precision


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--bits", type=int, default=0, help="of inputs and slices, in place of the default")
    parser.add_argument("--local-steps", type=int, default=1, help="in a round, or 1 for single steps")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    given = parser.parse_args()
    precision = Precision(input_bits=given.bits, slice_bits=given.bits)
    manners = (0.03, False), (1.0, True)
    tactics = [Tactic(aim, *manner) for aim, manner in product(("lean", "rounding"), manners)]
    with ProcessPoolExecutor(given.jobs) as pool:
        runs = [
            pool.submit(measure, given.peers, given.steps, each, precision, given.seed, given.local_steps)
            for each in tactics
        ]
        for tactic, run in zip(tactics, runs, strict=True):
            print(f"{tactic}: {run.result().vetoes} vetoes")
            for name, shift in (run.result().shifts | {"chosen": run.result().chosen}).items():
                totals = ", ".join(f"{total:.3f}" for total in shift.totals)
                print(
                    f"  {name:6} {shift.each_step:8.5f} ± {shift.error:.5f} a step; totals {totals}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
