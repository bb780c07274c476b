"""What do pledges and late lines gain over early lines, calm and attacked?

    python benchmarks/late_lines.py --peers 40 100 --attacks calm silent sign-flip Palm --jobs 3

The swarm is `wide_area.py`'s `far`, in the simulator: gradients of 1.5 to 2.5 s and round trips of 80 ms.
An attack is a built-in one, or a class of `lab.attacks.coins`. The figures begin at the first attacked step.
"""

import argparse
import statistics
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from itertools import product
from unittest.mock import patch

from cases import CASES, FIRST_ATTACKED_STEP, Case
from simulating import simulate
from wide_area import plan_of

from swarmgrad.lab.attacks import BUILT_IN, coins
from swarmgrad.protocol.step.registrar import Registrar


def measure(case: Case, attack: str, lines: str) -> str:
    if attack != "calm":
        case = replace(
            case, hostile=0.15, attack=attack if attack in BUILT_IN else f"{coins.__name__}:{attack}"
        )
    with patch.object(Registrar, "saves_time", False) if lines == "early" else nullcontext():
        report, simulation = simulate(plan_of(case), case.peers * case.cores_per_peer)
    seconds = report["step_seconds"][FIRST_ATTACKED_STEP - 2 :]
    used = sum(report["honest_gradients"][FIRST_ATTACKED_STEP - 1 :][: len(seconds)])
    steps = range(FIRST_ATTACKED_STEP, FIRST_ATTACKED_STEP + len(seconds))
    honest = (note for _, host, note in simulation.notes if host < case.honest)
    checks = Counter(note.event for note in honest if note.fields.get("step") in steps)["checked"]
    view = simulation.hosts[0].peer.ctx.view
    lead = view.lines.confirming.lead - view.checks_saved * (lines == "late")
    cells = (
        case.peers, attack, lines, f"{1 + checks / used:.1f}", f"{used / sum(seconds):.2f}",
        f"{statistics.median(seconds):.1f}", f"{max(seconds):.0f}",
        view.state.training.pledges.account.failed, lead, *report["violations"],
    )  # fmt: skip
    return f"| {' | '.join(map(str, cells))} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--case", choices=CASES, default="far")
    parser.add_argument("--peers", type=int, nargs="+", default=[40, 100])
    parser.add_argument("--attacks", nargs="+", default=["calm", "silent", "sign-flip"])
    parser.add_argument("--lines", nargs="+", choices=["early", "late"], default=["early", "late"])
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    case = replace(CASES[options.case], steps=options.steps, seed=options.seed)
    runs = product([replace(case, peers=peers) for peers in options.peers], options.attacks, options.lines)
    print("| Peers | Attack | Lines | Computations | Goodput | Median s | Longest | Failed pledges | Lead |")
    print("|---" * 9 + "|")
    with ProcessPoolExecutor(options.jobs) as pool:
        for row in pool.map(measure, *zip(*runs, strict=True)):
            print(row, flush=True)


if __name__ == "__main__":
    main()
