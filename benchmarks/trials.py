"""What does each mechanism of the courts gain? It switches them off in turn, in the simulator.

    python benchmarks/trials.py --peers 20 100 --seeds 4 --jobs 4

15% of the peers attack: all lie together (`drift`), all accuse falsely (`cry-wolf`), or a third of them
lie behind the false cases of the others (`storm`). It prints the means and standard errors of the goodput,
of the longest step, and of each liar's lies that were committed.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import pairwise, product
from statistics import fmean, stdev
from unittest.mock import patch

from swarmgrad.lab.attacks import Attack
from swarmgrad.lab.attacks.accusers import CryWolf
from swarmgrad.lab.attacks.gradients import Drift
from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.protocol.disputes import juror
from swarmgrad.protocol.rules import cases, juries

STORM_STEPS = 5
"""The liars begin so long after the accusers."""
SWITCHES = {
    "nothing": [],
    "examiners": [(juries, "call_examiners", lambda *_: None), (juries, "_needs_hearing", lambda *_: False)],
    "first-jurors": [(juries, "BENCH_SIZE", 1000), (juries, "BENCH_VOTES", 26)],
    "rota": [(juror, "ROTA_BLOCKS", 1)],
    "vetoes": [(cases, "MAX_VETOES", 0)],
    "least-veto": [(cases, "VOTERS_PER_VETOING_CASE", 10_000)],
}


def liars_of(allies: set[int]) -> list[int]:
    return sorted(allies)[: len(allies) // 3]


class Storm(Attack):
    def start(self) -> None:
        lying = self.ctx.me in liars_of(set(self.allies))
        self._parts = [Attack(), Drift()] if lying else [CryWolf()] * 2
        for part in self._parts:
            part.enlist(self.ctx, self.allies, self._emit)

    def current(self) -> Attack:
        return self._parts[self.ctx.view.state.step + 1 >= FIRST_STEP + STORM_STEPS]


def measure(options: argparse.Namespace, case: tuple[int, str, str, int]) -> tuple[float, float, float]:
    peers, attack, off, seed = case
    with ExitStack() as patches:
        for switch in (switch for name in off.split("+") for switch in SWITCHES[name]):
            patches.enter_context(patch.object(*switch))
        name = f"{__name__}:Storm" if attack == "storm" else attack
        skirmish = Skirmish(name, peers, 10_000, seed, gradient_seconds=options.gradient_seconds)
        skirmish.simulation.run_until(lambda: options.steps in skirmish.applied_at, 1e4)
    liars = {"storm": liars_of(skirmish.attackers), "drift": skirmish.attackers}.get(attack, [])
    first = FIRST_STEP + STORM_STEPS * (attack == "storm")
    works = [block.work for block in skirmish.checker.blocks if block.work and block.step >= first]
    lies = sum(work.share_of(liar) for work in works for liar in liars) / max(1, len(liars))
    longest = max(later - earlier for earlier, later in pairwise(sorted(skirmish.applied_at.values())))
    return skirmish.goodput_through(options.steps), longest, lies


def summary(values: tuple[float, ...]) -> str:
    error = stdev(values) / len(values) ** 0.5 if len(values) > 1 else float("nan")
    return f"{fmean(values):.2f} ± {error:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs="+", default=[20])
    parser.add_argument("--attacks", nargs="+", default=["drift", "cry-wolf", "storm"])
    parser.add_argument("--off", nargs="+", default=list(SWITCHES), help="join several with +")
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--gradient-seconds", type=float, default=1.0)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    rows = list(product(options.peers, options.attacks, options.off))
    print("| Peers | Attack | Off | Goodput | Longest step | Lies |")
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = [(*row, seed) for row in rows for seed in range(options.seeds)]
        results = pool.map(partial(measure, options), runs)
        for row in rows:
            columns = zip(*(next(results) for _ in range(options.seeds)), strict=True)
            print("|", " | ".join([*map(str, row), *map(summary, columns)]), "|", flush=True)


if __name__ == "__main__":
    main()
