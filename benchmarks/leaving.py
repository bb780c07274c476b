"""Time mass leaves in simulated swarms with slow steps: `python benchmarks/leaving.py --count 200`.

Each seed draws 2 to 12 uneven peers, of which so many leave at once that the others can just go on, or fewer.
"""

import argparse
import multiprocessing
import random
import sys
from functools import partial

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.quorums import fewest_voters, most_hostile, quorum

PROMPT_SECONDS = 10


def attempt(gradient_seconds: float, local_steps: int, seed: int) -> tuple[float, int, str]:
    """How long the last leaver stayed, the seed, and what went wrong."""
    chance = random.Random(seed)
    peers, patience = chance.randint(2, 12), 40 * gradient_seconds + 120
    swarm = WatchedSwarm(
        peers,
        hidden=range(1, chance.choice([0, 0, peers // 2])),
        delay=chance.choice([0.005, 0.1]),
        seed=seed,
        rules={"mesh_peers": chance.choice([100, 100, 4])},
        options={"floats": 64, "local_steps": local_steps},
    )
    for host in swarm.hosts:
        host.profile.gradient_seconds = gradient_seconds * chance.choice([0.3, 1, 1, 2])
    most = peers - quorum(fewest_voters(most_hostile(peers)))
    leavers = chance.sample(swarm.hosts[1:], chance.choice([most, chance.randint(1, most)]))
    seconds = patience
    try:
        swarm.advance(chance.randint(1, 3), seconds=patience)
        swarm.wait(gradient_seconds * chance.random() ** 3)
        seconds = swarm.leave(leavers, patience)
        swarm.advance(2, seconds=patience)
    except BrokenPromise as error:
        return seconds, seed, str(error)
    return seconds, seed, ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--gradient-seconds", type=float, default=1200)
    parser.add_argument("--local-steps", type=int, default=1)
    options = parser.parse_args()
    with multiprocessing.Pool(options.processes) as pool:
        seeds = range(options.first, options.first + options.count)
        results = sorted(pool.map(partial(attempt, options.gradient_seconds, options.local_steps), seeds, 1))
    slow = [f"{seconds:.0f} s (seed {seed})" for seconds, seed, _ in results if seconds > PROMPT_SECONDS]
    failures = [f"seed {seed}: {failure}" for _, seed, failure in results if failure]
    print(f"Median {results[len(results) // 2][0]:.1f} s, longest {results[-1][0]:.1f} s")
    print(f"{len(slow)} of {len(results)} took over {PROMPT_SECONDS} s:", ", ".join(slow))
    print(*failures, f"{len(failures)} failed", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
