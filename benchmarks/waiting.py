"""What late and silent peers cost, and whom the waits leave out, on several kinds of machine and link.

    python benchmarks/waiting.py --jobs 8
    python benchmarks/waiting.py --swarms home-32 rack-200 --attacks calm silent

All in the simulator. A cell has the honest gradients committed in a second, and then the share of their
gradients that was used: of all honest peers, and of the one that had the least.
"""

import argparse
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from statistics import mean
from unittest.mock import patch

from cases import DELAY_MS, RATE_MBIT

from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.protocol.net import fetch, serving
from swarmgrad.protocol.step import slices, tiles
from swarmgrad.protocol.types import bitmap

CALM = "calm"
ATTACKS = [CALM, "silent", "lurk", "selective", "last-moment", "flood", "idle", "unpunishable"]
FLOATS = 2000
SIZES = [
    (tiles, "SMALL_TILE_BYTES"), (slices, "SMALL_SLICE_BYTES"),
    (fetch, "ROUND_TRIP_BYTES"), (serving, "CHUNK_BYTES"),
]  # fmt: skip


def home(chance: random.Random) -> Profile:
    rate, delay = chance.uniform(*RATE_MBIT) * 1e6 / 8, chance.uniform(*DELAY_MS) / 1e3
    return Profile(0.2, delay_seconds=delay, upload_bytes_per_second=rate)


def rack(chance: random.Random) -> Profile:
    """Machines differ by a factor of two."""
    slowness = chance.uniform(1, 2)
    return Profile(0.1 * slowness, 0.02 * slowness, upload_bytes_per_second=30e6 / slowness)


@dataclass(frozen=True)
class Swarm:
    peers: int
    machine: Callable[[random.Random], Profile]
    steps: int = 40
    seeds: int = 4
    floats: int = FLOATS
    """Each blob takes as long to send as it would with so many."""


SWARMS = {
    "quick-20": Swarm(20, lambda _: Profile(0.05), 200, 3),
    "compute-20": Swarm(20, lambda _: Profile(1.0)),
    "uneven-40": Swarm(40, lambda chance: Profile(chance.uniform(1, 1.6), delay_seconds=0.03), 30, 3),
    "home-8": Swarm(8, home, seeds=8, floats=10_000_000),
    "home-32": Swarm(32, home, 30, 3, 10_000_000),
    "rack-200": Swarm(200, rack, 16, 2, 10_000_000),
}


def shrink_thresholds(scale: float) -> ExitStack:
    """So that peers treat each blob as they would one of the size that it stands for."""
    stack = ExitStack()
    for module, name in SIZES:
        stack.enter_context(patch.object(module, name, getattr(module, name) / scale))
    return stack


def measure(name: str, attack: str, seed: int) -> tuple[float, float, float]:
    swarm, chance = SWARMS[name], random.Random(seed)
    skirmish = Skirmish(
        None if attack == CALM else attack, swarm.peers, swarm.steps, seed, task_options={"floats": FLOATS},
        machines=[swarm.machine(chance) for _ in range(swarm.peers)], scale=swarm.floats / FLOATS,
    )  # fmt: skip
    with shrink_thresholds(skirmish.scale):
        skirmish.run()
    used = Counter[int]()
    slices = [s for b in skirmish.checker.blocks if b.work and b.step >= FIRST_STEP for s in b.work.slices]
    for result in slices:
        used.update(bitmap.unpack(result.contributors))
    shares = sorted(used[peer] / len(slices) for peer in set(range(swarm.peers)) - skirmish.attackers)
    return skirmish.goodput, mean(shares), shares[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--swarms", nargs="+", default=list(SWARMS), choices=SWARMS)
    parser.add_argument("--attacks", nargs="+", default=ATTACKS)
    parser.add_argument("--seed", type=int, default=0, help="the first of each swarm's seeds")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    runs = [
        (name, attack, options.seed + seed)
        for name in options.swarms[::-1]
        for attack in options.attacks
        for seed in range(SWARMS[name].seeds)
    ]
    found = defaultdict(list)
    with ProcessPoolExecutor(options.jobs) as pool:
        for (name, attack, _), figures in zip(runs, pool.map(measure, *zip(*runs, strict=True)), strict=True):
            found[name, attack].append(figures)
    print(f"{'':11}", *(f"{attack:>18}" for attack in options.attacks))
    for name in options.swarms:
        cells = []
        for attack in options.attacks:
            goodput, used, least = map(mean, zip(*found[name, attack], strict=True))
            cells.append(f"{goodput:8.2f} {used:4.0%} {least:4.0%}")
        print(f"{name:11}", *cells)


if __name__ == "__main__":
    main()
