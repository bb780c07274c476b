"""What faults cost in the simulator's time: killing a tenth of the swarm, and a restart.

python benchmarks/recovery.py --peers 100 --seeds 10
"""

import argparse
import random
from itertools import pairwise
from statistics import median

from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.protocol.types import bitmap

WARM_UP, WINDOW, AIM_STEPS = 6, 6, 3


def measure(peers: int, mesh_peers: int, delay: float, seed: int, power: bool) -> tuple[float, list[int]]:
    """The step times lost to the kill, and for each victim the step after its restart that it is in."""
    chance = random.Random(seed)
    profiles = [Profile(gradient_seconds=0.2, delay_seconds=delay) for _ in range(peers)]
    simulation = Simulation(profiles, seed, steps=1000, rules=Rules(mesh_peers=mesh_peers))
    checker, times = Checker(simulation), []

    def advance(steps: int) -> None:
        for _ in range(steps):
            if not simulation.run_until(lambda: checker.view.state.training.step > len(times), 600):
                raise SystemExit(f"seed {seed} stalled")
            times.append(simulation.now)

    advance(WARM_UP)
    normal = median(later - earlier for earlier, later in pairwise(times))
    victims = chance.sample(simulation.hosts, peers // 10)
    for host in victims:
        simulation.at(
            0.9 * normal * random.Random(seed).random(), lambda h=host: simulation.crash(h, power=power)
        )
    advance(WINDOW)
    lost = (times[-1] - times[-1 - WINDOW]) / normal - WINDOW

    simulation.run_until(lambda: False, 0.9 * normal * chance.random())
    height, step = checker.view.state.height, checker.view.state.training.step
    for host in victims:
        simulation.start(host)
    advance(WINDOW)

    def first_step(peer: int) -> int:
        used = (
            block.step - step
            for block in checker.blocks[height:]
            if block.work and any(bitmap.contains(result.contributors, peer) for result in block.work.slices)
        )
        return next(used, WINDOW + 1)

    return lost, [first_step(host.number) for host in victims]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--mesh-peers", type=int, default=100)
    parser.add_argument("--delay", type=float, default=0.02, help="one way, in seconds")
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--power", action="store_true", help="victims do not close their links")
    options = parser.parse_args()
    costs, returns = [], []
    for seed in range(options.seeds):
        lost, steps = measure(options.peers, options.mesh_peers, options.delay, seed, options.power)
        print(
            f"seed {seed}: the kill cost {lost:.2f} steps; victims were back in step {sorted(steps)}",
            flush=True,
        )
        costs.append(lost)
        returns += steps
    print(
        f"steps lost: median {median(costs):.1f}, {min(costs):.1f} to {max(costs):.1f};",
        f"{sum(step <= AIM_STEPS for step in returns)} of {len(returns)} restarts were in one of the next",
        f"{AIM_STEPS} steps, and the latest in step {max(returns)}",
    )


if __name__ == "__main__":
    main()
