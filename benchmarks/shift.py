"""How far does each attack move a committed slice, as a share of the published radius?

    python benchmarks/shift.py --peers 8 20 100
    python benchmarks/shift.py --peers 1000 --simulate --attacks all-at-once --steps 4
    python benchmarks/shift.py --peers 20 100 --simulate --blind --steps 60

15% of peers attack from the first step. Each slice is compared with the same rule on its honest inputs alone.
Checks keep every lie out, so `--blind` switches them off to show what clipping does by itself.
Exits with 1 if any shift exceeds the radius.
"""

import argparse
import statistics
import sys
import tempfile
from collections import Counter
from contextlib import nullcontext
from pathlib import Path
from typing import Any

from launching import run_swarm, table

from swarmgrad.lab import weakened
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.records import Records, open_records, simulated_records
from swarmgrad.lab.shift import Shift, shifts
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.quorums import most_hostile

FLOATS = 20_000
PLAIN = "sign-flip label-flip stale little-is-enough inner-product mimic backdoor not-finite garbage bad-tile"
ATTACKS: dict[str, tuple[str, dict[str, Any]]] = {
    "none": ("imprecise", {}),  # A bit-exact task tolerates no bias, so these peers tell the truth.
    **{name: (name, {}) for name in PLAIN.split()},
    "sign-flip-1000": ("sign-flip", {"scale": 1000}),
    "constant-1000": ("constant", {"scale": 1000}),
    "drift-100%": ("drift", {"share": 1}),
}
ALL_AT_ONCE = "all-at-once"


def deal(attack: str, peers: int) -> dict[int, str]:
    """The attack of each hostile peer. They take the highest numbers, as in `swarmgrad local`."""
    kinds = list(ATTACKS)[1:] if attack == ALL_AT_ONCE else [attack]
    count = max(1, most_hostile(peers))
    return dict(enumerate(sorted(kinds[place % len(kinds)] for place in range(count)), peers - count))


def measure(records: Records, hostile: dict[int, str]) -> list[Shift]:
    return [shift for record in records.steps() for shift in shifts(record, hostile)]


def on_processes(args: argparse.Namespace, peers: int, hostile: dict[int, str], seed: int) -> list[Shift]:
    scenario = "".join(
        table("attack", ATTACKS[kind][1], name=ATTACKS[kind][0], count=count)
        for kind, count in Counter(hostile.values()).items()
    )
    task = ("--data", args.text) if args.text else ("--task", "synthetic", "--floats", FLOATS)
    with tempfile.TemporaryDirectory() as name:
        folder, size = Path(name, "run"), ("--peers", peers, "--steps", args.steps, "--seed", seed)
        run_swarm(folder, *task, *size, "--archive", scenario=scenario)
        with open_records(folder) as records:
            return measure(records, hostile)


def in_simulator(args: argparse.Namespace, peers: int, hostile: dict[int, str], seed: int) -> list[Shift]:
    profiles = [Profile() for _ in range(peers)]
    for number, kind in hostile.items():
        attack, settings = ATTACKS[kind]
        profiles[number].parts = parts_for(attack, first_step=1, settings=settings, allies=list(hostile))
    simulation = Simulation(profiles, seed, steps=args.steps, options={"floats": FLOATS}, archive=True)
    with weakened.checkers(0) if args.blind else nullcontext():
        if not simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) >= args.steps, 3600):
            raise RuntimeError("the swarm stalled")
    return measure(simulated_records(simulation), hostile)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs="+", default=[8, 20, 100])
    names = [*ATTACKS, ALL_AT_ONCE]
    parser.add_argument("--attacks", nargs="+", default=names, choices=names, metavar="NAME")
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--seeds", type=int, default=1, help="runs of each attack, taken together")
    parser.add_argument("--text", type=Path, help="on real processes, train on this file and not the bowl")
    parser.add_argument("--simulate", action="store_true")
    parser.add_argument(
        "--blind", action="store_true", help="in the simulator, let gradients count unchecked"
    )
    args = parser.parse_args()
    if (args.blind and not args.simulate) or (args.text and args.simulate):
        parser.error("--blind needs --simulate, and --text needs real processes")
    run, worst = in_simulator if args.simulate else on_processes, 0.0
    for peers in args.peers:
        for attack in args.attacks:
            hostile = deal(attack, peers)
            found = [shift for seed in range(args.seeds) for shift in run(args, peers, hostile, seed)]
            ratio = max(shift.distance / shift.radius for shift in found)
            spreads = [shift.radius / shift.spread for shift in found]
            attacked = sum(shift.hostile_inputs > 0 for shift in found)
            print(
                f"{peers} peers, {attack}: worst shift {ratio:.3f} of the radius, "
                f"{attacked} of {len(found)} slices had hostile inputs, "
                f"radius {statistics.median(spreads):.1f} honest spreads (at most {max(spreads):.1f})",
                flush=True,
            )
            worst = max(worst, ratio)
    sys.exit(0 if worst <= 1 else 1)


if __name__ == "__main__":
    main()
