"""Goodput in the simulator, with every attacker dialable and 85% of the honest peers behind NAT."""

import argparse
from concurrent.futures import ProcessPoolExecutor

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.rules.grid import most_hostile

ATTACKS = ["purge", "lurk", "drop-inputs", "last-moment", "sign-flip"]
NETWORKS = {
    "fast": ({}, 1),
    # Blobs take as long as those of a million floats.
    "home": ({"delay_seconds": 0.05, "upload_bytes_per_second": 50e6 / 8, "gradient_seconds": 0.5}, 10),
}


def measure(attack, network, peers, steps, seed):
    """Honest gradients a simulated second, and the number of bans."""
    honest, (machine, scale) = peers - most_hostile(peers), NETWORKS[network]
    hostile = range(honest, peers)
    profiles = [Profile(dialable=n < round(0.15 * honest) or n in hostile, **machine) for n in range(peers)]
    for number in hostile if attack else ():
        profiles[number].parts = parts_for(attack, first_step=3, settings={}, allies=hostile)
    options = {"floats": 100_000 if scale > 1 else 300}
    simulation = Simulation(profiles, seed, steps=steps + 100, options=options, scale=scale)
    checker = Checker(simulation, frozenset(hostile))
    simulation.run_until(lambda: checker.view.state.step >= steps, 60 * steps)
    used = sum(block.work.share_of(peer) for block in checker.blocks if block.work for peer in range(honest))
    return used / simulation.now, len(checker.view.state.banned)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attacks", nargs="*", default=ATTACKS)
    parser.add_argument("--network", choices=NETWORKS, default="fast")
    for name, default in {"peers": 20, "steps": 100, "seed": 0, "jobs": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    with ProcessPoolExecutor(given.jobs) as pool:
        setting = given.network, given.peers, given.steps, given.seed
        runs = {attack: pool.submit(measure, attack, *setting) for attack in ["", *given.attacks]}
        for attack, run in runs.items():
            goodput, banned = run.result()
            share = goodput / runs[""].result()[0]
            print(f"{attack or 'calm':12} {goodput:7.1f} a second {share:5.0%}, {banned} banned", flush=True)


if __name__ == "__main__":
    main()
