"""How far 15% of a swarm can steer the model without signing anything false.

    python benchmarks/steering.py --peers 20 --steps 1000 --jobs 4

Shifts are in standard deviations of one batch's gradient, or of one round's distance.
`swarmgrad.lab.steering` describes the tactics.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from swarmgrad.lab.regrouping import shift
from swarmgrad.lab.steering import Tactic, measure
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.revisions import KNOWN


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--bits", type=int, default=0, help="of inputs and slices, in place of the default")
    parser.add_argument("--local-steps", type=int, default=1, help="in a round, or 1 for single steps")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--revision", type=int, default=KNOWN, help="of the rules")
    parser.add_argument("--jobs", type=int, default=1)
    given = parser.parse_args()
    precision = Precision(input_bits=given.bits, slice_bits=given.bits)
    for is_rationed in True, False:
        has_rounds, ration = given.local_steps > 1, "with" if is_rationed else "without"
        gain = shift(
            given.peers, given.steps, has_rounds=has_rounds, is_rationed=is_rationed, seed=given.seed
        )
        print(f"Coming and going, {ration} the ration of widths: {gain:.5f} a step", flush=True)
    manners = (0.03, False, False), (1.0, True, False), (1.0, False, True)
    tactics = [Tactic(aim, *manner) for aim, manner in product(("lean", "rounding"), manners)]
    with ProcessPoolExecutor(given.jobs) as pool:
        runs = [
            pool.submit(
                measure,
                given.peers,
                given.steps,
                each,
                precision,
                given.seed,
                given.local_steps,
                given.revision,
            )
            for each in tactics
        ]
        for tactic, run in zip(tactics, runs, strict=True):
            print(f"{tactic}: {run.result().vetoes} of {run.result().attempts} vetoes took effect")
            for name, each in (run.result().shifts | {"chosen": run.result().chosen}).items():
                totals = ", ".join(f"{total:.3f}" for total in each.totals)
                print(
                    f"  {name:6} {each.each_step:8.5f} ± {each.error:.5f} a step; totals {totals}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
